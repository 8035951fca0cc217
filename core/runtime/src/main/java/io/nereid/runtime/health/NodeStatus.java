package io.nereid.runtime.health;

import io.nereid.protocol.codec.Json;
import io.nereid.runtime.metrics.HealthChecks;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A node's {@code GET /v1/status} and {@code GET /v1/node}, or the {@code error} instead. */
public record NodeStatus(
    NodeId name,
    String url,
    @Nullable JsonNode status,
    @Nullable NodeReport report,
    @Nullable String error) {
  /** Returns true if the node answers and is not recovering. */
  public boolean isReady() {
    return status != null
        && status.path("caught_up").asBoolean(true)
        && !status.path("recovering").asBoolean(false);
  }

  public boolean isLeader() {
    return status != null && isReady() && status.path("leader").asBoolean(false);
  }

  /** Returns true if the node is a ledger that runs without copies. */
  public boolean isSingleLedger() {
    return name.role() == NodeId.Role.LEDGER && status != null && !status.has("leader");
  }

  public List<HealthChecks.Failure> listFailures() {
    return report == null ? List.of() : report.failures();
  }

  /** Returns the status as {@code type}, if the node is ready and has {@code role}. */
  <T> Optional<T> findStatus(NodeId.Role role, Class<T> type) {
    return Optional.ofNullable(status)
        .filter(_ -> name.role() == role && isReady())
        .map(tree -> Json.MAPPER.treeToValue(tree, type));
  }
}
