package io.nereid.peer.watchtower;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.SilentRoutes;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tests the routes to watchtowers when the operator asks. No payment uses them, so a broken one
 * would show only in the reads of a zone without a leader. Owned by the event loop.
 */
public final class RoutePings {
  private static final Topic<Message> TOPIC = Topic.ofGateways(236, Message.class);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** Any client of a gateway may ask, so a result is reused for this long. */
  private static final long RESULT_LIFETIME_NANOS = Duration.ofMillis(200).toNanos();

  private static final int MAX_WAITING_REQUESTS = 256;

  private record Message(long nonce, boolean isReply) {}

  private final Environment env;
  private final List<NodeId> watchtowers;
  private final Set<NodeId> silent = new LinkedHashSet<>();
  private final List<HttpExchange> waiting = new ArrayList<>();

  private long nonce;
  private long endNanos;
  private Cancellable timer = () -> {};

  private RoutePings(Environment env, List<NodeId> watchtowers) {
    this.env = env;
    this.watchtowers = watchtowers;
    endNanos = env.loop().nanoTime() - RESULT_LIFETIME_NANOS;
  }

  /** A gateway needs every zone's watchtowers, and a watchtower the others of its zones. */
  public static void start(Environment env, Topology topology) {
    NodeId local = env.network().getLocalNode();
    RoutePings pings =
        new RoutePings(
            env,
            topology.zoneWatchtowers().stream()
                .filter(triple -> local.role() == NodeId.Role.GATEWAY || triple.contains(local))
                .flatMap(List::stream)
                .filter(node -> !node.equals(local))
                .distinct()
                .toList());
    env.network().subscribe(TOPIC, pings::onMessage);
    env.router().addRoute("GET", SilentRoutes.PATH, (exchange, _) -> pings.onRequest(exchange));
  }

  private void onRequest(HttpExchange exchange) {
    if (waiting.size() >= MAX_WAITING_REQUESTS) {
      throw new ApiException(
          ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many requests await the pings", 500));
    } else if (watchtowers.isEmpty() || env.loop().nanoTime() - endNanos < RESULT_LIFETIME_NANOS) {
      Responses.sendJson(exchange, new SilentRoutes(List.copyOf(silent)));
      return;
    }
    waiting.add(exchange);
    if (waiting.size() == 1) {
      nonce = env.loop().getRandom().nextLong(Long.MAX_VALUE);
      silent.addAll(watchtowers);
      watchtowers.forEach(node -> env.network().send(node, TOPIC, new Message(nonce, false)));
      timer = env.loop().schedule(TIMEOUT, this::finishRound);
    }
  }

  private void onMessage(NodeId sender, Message message) {
    if (!message.isReply) {
      env.network().send(sender, TOPIC, new Message(message.nonce, true));
    } else if (message.nonce == nonce && silent.remove(sender) && silent.isEmpty()) {
      finishRound();
    }
  }

  private void finishRound() {
    timer.cancel();
    endNanos = env.loop().nanoTime();
    SilentRoutes result = new SilentRoutes(List.copyOf(silent));
    waiting.forEach(exchange -> Responses.sendJson(exchange, result));
    waiting.clear();
  }
}
