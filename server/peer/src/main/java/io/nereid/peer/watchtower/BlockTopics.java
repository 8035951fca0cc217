package io.nereid.peer.watchtower;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.Topic;
import java.util.List;

/**
 * The messages with which a watchtower fetches lost blocks from its peers and from a zone's
 * replicas.
 */
public final class BlockTopics {
  public static final Topic<Request> REQUESTS = Topic.of(80, Request.class);
  public static final Topic<Response> RESPONSES = Topic.of(81, Response.class);

  public record Request(long requestId, int zone, long fromHeight, long toHeight) {}

  /**
   * Consecutive released blocks from {@code fromHeight}, possibly none, as payloads of {@link
   * ReleaseTopics#BLOCKS}.
   */
  public record Response(long requestId, List<Bytes> blocks) {}

  private BlockTopics() {}
}
