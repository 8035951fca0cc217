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
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private NodeProbes() {}

  /** Returns the {@code GET /v1/status} of each of {@code nodes} that answers, in their order. */
  static <T> CompletableFuture<Map<NodeId, T>> fetchStatuses(
      NetworkClient network, List<NodeId> nodes, Class<T> type) {
    return fetchAll(network, nodes, "/v1/status", type);
  }

  /** Like {@link #fetchStatuses}, for {@code path}. A node without that route is left out. */
  static <T> CompletableFuture<Map<NodeId, T>> fetchAll(
      NetworkClient network, List<NodeId> nodes, String path, Class<T> type) {
    CompletableFuture<Map<NodeId, T>> result =
        CompletableFuture.completedFuture(new LinkedHashMap<>());
    for (NodeId node : nodes) {
      CompletableFuture<Optional<T>> status =
          Futures.emptyOn(
                  ErrorCode.NOT_FOUND,
                  Futures.emptyOn(
                      ErrorCode.UNAVAILABLE,
                      network.getServer(node).getJson(path, Map.of(), type, TIMEOUT)))
              .thenApply(found -> found.flatMap(body -> body));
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
