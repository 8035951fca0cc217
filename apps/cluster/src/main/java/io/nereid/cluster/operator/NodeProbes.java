package io.nereid.cluster.operator;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the status of several nodes at once. */
final class NodeProbes {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(1);

  private NodeProbes() {}

  /** Returns the {@code GET /v1/status} of each of {@code nodes} that answers, in their order. */
  static <T> CompletableFuture<Map<NodeId, T>> fetchStatuses(
      NetworkClient network, List<NodeId> nodes, Class<T> type) {
    return fetchStatuses(network, nodes, type, DEFAULT_TIMEOUT);
  }

  static <T> CompletableFuture<Map<NodeId, T>> fetchStatuses(
      NetworkClient network, List<NodeId> nodes, Class<T> type, Duration timeout) {
    CompletableFuture<Map<NodeId, T>> result =
        CompletableFuture.completedFuture(new LinkedHashMap<>());
    for (NodeId node : nodes) {
      CompletableFuture<Optional<T>> status =
          Futures.emptyOn(
              ErrorCode.UNAVAILABLE,
              network.getServer(node).getJson("/v1/status", Map.of(), type, timeout));
      result =
          result.thenCombine(
              status,
              (statuses, found) -> {
                found.ifPresent(value -> statuses.put(node, value));
                return statuses;
              });
    }
    return result;
  }
}
