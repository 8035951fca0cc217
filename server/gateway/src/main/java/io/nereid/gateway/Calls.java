package io.nereid.gateway;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.peer.gateway.Outbox;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.Environment;
import io.nereid.runtime.net.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Sends this gateway's items to other nodes, and matches the results. Owned by the core loop. */
final class Calls {
  /** Receives the answers to one call, from any node that it was sent to. */
  interface Listener {
    void onResult(NodeId sender, GatewayTopics.Result result);

    void onFailure(NodeId sender, ApiError error);

    void onPart(NodeId sender, GatewayTopics.Part part);
  }

  private final Outbox<GatewayTopics.Request> outbox;
  private final BiConsumer<NodeId, GatewayTopics.Notice> noticeListener;
  private final SplitResult.Budget splitBudget = new SplitResult.Budget();
  private final LongConsumer roundTripTimer;
  private BiConsumer<NodeId, GatewayTopics.PeerLoad> peerLoadListener = (_, _) -> {};
  private final Map<Long, Listener> listeners = new HashMap<>();

  /** Starts at random, so that a result for an earlier process matches no call. */
  private long nextId;

  Calls(Environment env, BiConsumer<NodeId, GatewayTopics.Notice> noticeListener) {
    this.outbox =
        new Outbox<>(
            env.loop(),
            (node, items) ->
                env.network()
                    .send(node, GatewayTopics.REQUESTS, new GatewayTopics.Requests(items)));
    this.noticeListener = noticeListener;
    this.roundTripTimer =
        env.metrics()
            .registerTimer(
                "nereid_gateway_round_trip_seconds",
                "A payment's round trip to its zone's leader, without its time in the zone.");
    this.nextId = env.loop().getRandom().nextLong(1L << 62);
    env.network().subscribe(GatewayTopics.RESPONSES, this::receive);
  }

  Outbox<GatewayTopics.Request> getOutbox() {
    return outbox;
  }

  void setPeerLoadListener(BiConsumer<NodeId, GatewayTopics.PeerLoad> listener) {
    peerLoadListener = listener;
  }

  void recordRoundTrip(long nanos) {
    roundTripTimer.accept(nanos);
  }

  /** Returns the id of a new call, whose answers go to {@code listener} until {@link #close}. */
  long open(Listener listener) {
    listeners.put(nextId, listener);
    return nextId++;
  }

  void close(long id) {
    listeners.remove(id);
  }

  SplitResult createSplitResult(NodeId sender, GatewayTopics.Part first) {
    return new SplitResult(splitBudget, sender, first.execution());
  }

  private void receive(NodeId sender, GatewayTopics.Responses responses) {
    for (GatewayTopics.Response response : responses.items()) {
      switch (response) {
        case GatewayTopics.Result result -> notify(result.id(), it -> it.onResult(sender, result));
        case GatewayTopics.Failure failure ->
            notify(failure.id(), it -> it.onFailure(sender, decodeError(sender, failure)));
        case GatewayTopics.Part part -> notify(part.id(), it -> it.onPart(sender, part));
        case GatewayTopics.Notice notice -> noticeListener.accept(sender, notice);
        case GatewayTopics.PeerLoad peers -> peerLoadListener.accept(sender, peers);
      }
    }
  }

  private void notify(long id, Consumer<Listener> action) {
    Listener listener = listeners.get(id);
    if (listener != null) {
      action.accept(listener);
    }
  }

  /** A newer node can send a code that this release lacks. */
  private static ApiError decodeError(NodeId sender, GatewayTopics.Failure failure) {
    try {
      return Codec.of(ApiError.class).decode(failure.error().array());
    } catch (MalformedException e) {
      return ApiError.of(
          ErrorCode.UNAVAILABLE, "an error from " + sender + " is unreadable: " + e.getMessage());
    }
  }
}
