package io.nereid.peer.api;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells clients with an old {@code client.json} where the nodes run now. */
public final class TopologyRoute {
  private TopologyRoute() {}

  /** {@code source} returns null until the topology has changed for the first time. */
  public static void add(Router router, Supplier<@Nullable SignedTopology> source) {
    router.addRoute(
        "GET",
        "/v1/topology",
        (exchange, _) -> {
          String after = exchange.getRequest().query().getOrDefault("after", "0");
          long revision = Ranges.parse("after", after, 0, Long.MAX_VALUE);
          SignedTopology signed = source.get();
          if (signed == null || signed.terms().revision() <= revision) {
            throw new ApiException(
                ErrorCode.NOT_FOUND, "this node has no topology after revision " + revision);
          }
          Responses.sendJson(exchange, signed);
        });
  }
}
