package io.nereid.peer.topology;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import java.util.Map;

/**
 * Tells clients with an old {@code client.json} where the nodes run, and takes the operator's
 * changes.
 */
final class TopologyRoutes {
  private TopologyRoutes() {}

  static void add(Router router, TopologyGossip gossip) {
    router.addRoute("GET", "/v1/topology", (exchange, _) -> sendTopology(exchange, gossip));
    router.addRoute("POST", "/v1/topology", (exchange, _) -> receiveTopology(exchange, gossip));
  }

  private static void sendTopology(HttpExchange exchange, TopologyGossip gossip) {
    String after = exchange.getRequest().query().getOrDefault("after", "0");
    long revision = Ranges.parse("after", after, 0, Long.MAX_VALUE);
    SignedTopology signed = gossip.getCurrent().signedTopology();
    if (signed == null || signed.terms().revision() <= revision) {
      throw new ApiException(
          ErrorCode.NOT_FOUND, "this node has no topology after revision " + revision);
    }
    Responses.sendJson(exchange, signed);
  }

  private static void receiveTopology(HttpExchange exchange, TopologyGossip gossip) {
    SignedTopology signed = Json.decode(exchange.getRequest().body().array(), SignedTopology.class);
    try {
      gossip.offer(signed);
    } catch (VerificationException e) {
      throw new ApiException(ErrorCode.BAD_SIGNATURE, String.valueOf(e.getMessage()));
    }
    long revision = gossip.getCurrent().getRevision();
    if (!signed.equals(gossip.getCurrent().signedTopology())) {
      throw new ApiException(
          ErrorCode.MALFORMED,
          "terms.revision is %d, but this node has another topology, with revision %d"
              .formatted(signed.terms().revision(), revision));
    }
    Responses.sendJson(exchange, Map.of("revision", revision));
  }
}
