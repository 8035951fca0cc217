package io.nereid.cluster.operator;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.node.ClusterException;
import io.nereid.protocol.api.HeldKey;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.metrics.HealthChecks;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a zone's replicas could start its next key generation, which needs all three. Owned
 * by the event loop.
 */
final class ReplicaChecks {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int PEER_COUNT = NodeId.REPLICAS_PER_ZONE - 1;

  private final NetworkClient network;
  private final int zone;
  private final LedgerHead head;
  private final int generation;
  private final @Nullable PublicKey nextKey;
  private List<String> problems = List.of();

  /** With a null {@code nextKey}, the replicas' key files are not checked. */
  ReplicaChecks(NetworkClient network, int zone, LedgerHead head, @Nullable PublicKey nextKey) {
    this.network = network;
    this.zone = zone;
    this.head = head;
    this.generation = head.getZone(zone).getGeneration() + 1;
    this.nextKey = nextKey;
  }

  CompletableFuture<?> requireReady(Deadline deadline) {
    return network
        .getLedger()
        .pollUntilFound(
            _ -> updateProblems().thenApply(_ -> Optional.of(problems).filter(List::isEmpty)),
            Deadline.after(network.getLoop(), deadline.clamp(TIMEOUT)))
        .thenApply(passed -> passed.orElseThrow(this::describeRefusal));
  }

  private ClusterException describeRefusal() {
    return new ClusterException(
        ("zone %d resumes under a new key only with all three replicas, but %s. No key was"
                + " retired. If the current key is stolen, use 'operator rebuild --no-wait'.")
            .formatted(zone, String.join("; ", problems)));
  }

  private CompletableFuture<?> updateProblems() {
    List<NodeId> replicas = NodeId.listReplicas(zone);
    var keys = NodeProbes.fetchAll(network, replicas, "/v1/keys/" + generation, HeldKey.class);
    var heads = NodeProbes.fetchAll(network, replicas, "/v1/ledger/head", LedgerHead.class);
    var reports = NodeProbes.fetchAll(network, replicas, "/v1/node", NodeReport.class);
    var statuses = NodeProbes.fetchStatuses(network, replicas, ReplicaStatus.class);
    return CompletableFuture.allOf(keys, heads, reports, statuses)
        .thenRun(
            () -> {
              problems = listProblems(keys.join(), heads.join(), reports.join());
              problems.addAll(listLogProblems(statuses.join()));
            });
  }

  /** A new log starts only once each replica has heard from both of its peers. */
  private List<String> listLogProblems(Map<NodeId, ReplicaStatus> statuses) {
    List<String> found = new ArrayList<>();
    for (NodeId replica : NodeId.listReplicas(zone)) {
      ReplicaStatus status = statuses.get(replica);
      if (status == null || !status.caughtUp() || status.leaderUrl() == null) {
        found.add(replica + " has not caught up with a leader");
      } else if (status.reportingPeerCount() != null && status.reportingPeerCount() < PEER_COUNT) {
        found.add(
            "%s hears %d of its %d peers"
                .formatted(replica, status.reportingPeerCount(), PEER_COUNT));
      }
    }
    if (found.isEmpty()
        && statuses.values().stream().map(ReplicaStatus::leaderUrl).distinct().count() > 1) {
      found.add(statuses.keySet() + " follow different leaders");
    }
    return found;
  }

  private List<String> listProblems(
      Map<NodeId, HeldKey> keys, Map<NodeId, LedgerHead> heads, Map<NodeId, NodeReport> reports) {
    List<String> found = new ArrayList<>();
    for (NodeId replica : NodeId.listReplicas(zone)) {
      HeldKey held = keys.get(replica);
      LedgerHead seen = heads.get(replica);
      if (held == null) {
        found.add(replica + " does not answer");
      } else if (nextKey != null && !nextKey.equals(held.key())) {
        found.add("%s cannot read the prepared signing-%d.key".formatted(replica, generation));
      } else if (seen == null || seen.getHeight() < head.getHeight()) {
        found.add(replica + " has not seen ledger block " + head.getHeight());
      }
      Optional.ofNullable(reports.get(replica)).stream()
          .flatMap(report -> report.failures().stream())
          .filter(HealthChecks.Failure::disqualifying)
          .forEach(failure -> found.add(replica + " fails a check: " + failure.message()));
    }
    return found;
  }
}
