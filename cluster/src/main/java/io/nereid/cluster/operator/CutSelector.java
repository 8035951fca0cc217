package io.nereid.cluster.operator;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.ClusterException;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.api.WatchtowerStatus.State;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the block at which a zone's next key generation starts. Owned by the event loop. */
final class CutSelector {
  private static final Duration REACHABILITY_TIMEOUT = Duration.ofSeconds(5);

  private final NetworkClient network;
  private final int zone;
  private final List<NodeId> watchtowers;
  private Map<NodeId, WatchtowerStatus.Zone> reports = Map.of();

  CutSelector(NetworkClient network, int zone, @Nullable NodeId lostWatchtower) {
    List<NodeId> assigned = network.getTopology().getWatchtowers(zone);
    if (lostWatchtower != null && !assigned.contains(lostWatchtower)) {
      throw new ClusterException(
          "the lost watchtower is " + lostWatchtower + ", expected one of " + assigned);
    }
    this.network = network;
    this.zone = zone;
    this.watchtowers = assigned.stream().filter(node -> !node.equals(lostWatchtower)).toList();
  }

  CompletableFuture<?> checkReachable(Deadline deadline) {
    return waitForReports(
        report -> report.state() != State.RECOVERING,
        Deadline.after(network.getLoop(), deadline.clamp(REACHABILITY_TIMEOUT)));
  }

  /**
   * Waits until each watchtower has seen the retirement of {@code generation}, which makes its head
   * final, and returns the highest head. Every released block is on two of the three watchtowers.
   */
  CompletableFuture<WatchtowerStatus.Zone> selectCut(int generation, Deadline deadline) {
    return waitForReports(
            report -> report.state() == State.RETIRED && report.generation() == generation,
            deadline)
        .thenApply(this::selectHighest);
  }

  private WatchtowerStatus.Zone selectHighest(List<WatchtowerStatus.Zone> heads) {
    return Collections.max(heads, Comparator.comparingLong(WatchtowerStatus.Zone::storedHeight));
  }

  private CompletableFuture<List<WatchtowerStatus.Zone>> waitForReports(
      Predicate<WatchtowerStatus.Zone> condition, Deadline deadline) {
    return network
        .getLedger()
        .pollUntilFound(_ -> fetchReports(condition), deadline)
        .thenApply(found -> found.orElseThrow(() -> describeTimeout(condition)));
  }

  private CompletableFuture<Optional<List<WatchtowerStatus.Zone>>> fetchReports(
      Predicate<WatchtowerStatus.Zone> condition) {
    return NodeProbes.fetchStatuses(network, watchtowers, WatchtowerStatus.class)
        .thenApply(
            statuses -> {
              reports = new LinkedHashMap<>();
              statuses.forEach(
                  (node, status) -> reports.compute(node, (_, _) -> status.findZone(zone)));
              List<WatchtowerStatus.Zone> accepted =
                  reports.values().stream().filter(condition).toList();
              return Optional.of(accepted).filter(_ -> accepted.size() == watchtowers.size());
            });
  }

  private ClusterException describeTimeout(Predicate<WatchtowerStatus.Zone> condition) {
    List<String> problems = new ArrayList<>();
    for (NodeId node : watchtowers) {
      WatchtowerStatus.Zone report = reports.get(node);
      if (report == null) {
        problems.add(node + " does not answer");
      } else if (!condition.test(report)) {
        problems.add(node + " is in state " + report.state());
      }
    }
    return new ClusterException(
        "the cut of zone %d needs the heads of %s, but %s. Name a watchtower as lost only if its disk is gone."
            .formatted(zone, watchtowers, String.join(" and ", problems)));
  }
}
