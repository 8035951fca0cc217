package io.nereid.runtime.health;

import io.nereid.runtime.net.NodeId;
import java.util.List;

/**
 * The body of a gateway's or a watchtower's {@code GET /v1/routes}.
 *
 * @param watchtowers those that it needs, and that did not answer its last ping
 */
public record SilentRoutes(List<NodeId> watchtowers) {
  public static final String PATH = "/v1/routes";
}
