package io.nereid.gateway;

import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.runtime.Environment;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.util.HashMap;
import java.util.Map;

/** Sends requests to other nodes, and matches their responses. Owned by the core loop. */
final class Tunnel {
  /** Receives the parts of one response, in order. */
  interface Listener {
    void onPart(NodeId sender, TunnelTopics.ResponsePart part);
  }

  private final Network network;
  private final SplitResponse.Budget splitBudget = new SplitResponse.Budget();
  private final Map<Long, Listener> listeners = new HashMap<>();

  /** Starts at random, so that a response to an earlier process matches no request. */
  private long nextId;

  Tunnel(Environment env) {
    this.network = env.network();
    this.nextId = env.loop().getRandom().nextLong(1L << 62);
    network.subscribe(TunnelTopics.RESPONSES, this::receive);
  }

  /** Returns {@code request} with a new id, whose responses go to {@code listener}. */
  TunnelTopics.Request open(HttpRequest request, Listener listener) {
    listeners.put(nextId, listener);
    return new TunnelTopics.Request(
        nextId++,
        request.method(),
        request.path(),
        TunnelTopics.Field.listOf(request.query()),
        TunnelTopics.Field.listOf(request.headers()),
        request.body());
  }

  void send(NodeId destination, TunnelTopics.Request request) {
    network.send(destination, TunnelTopics.REQUESTS, request);
  }

  SplitResponse createSplitResponse() {
    return new SplitResponse(splitBudget);
  }

  void close(TunnelTopics.Request request) {
    listeners.remove(request.id());
  }

  private void receive(NodeId sender, TunnelTopics.ResponsePart part) {
    Listener listener = listeners.get(part.id());
    if (listener != null) {
      listener.onPart(sender, part);
    }
  }
}
