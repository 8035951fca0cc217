package io.nereid.cluster.operator;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.node.ClusterException;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.api.WatchtowerStatus.State;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the block at which a zone's next key generation starts. Owned by the event loop. */
final class CutSelector {
  private static final Duration REACHABILITY_TIMEOUT = Duration.ofSeconds(5);

  /** How long a cut waits for the third watchtower, while the zone is stopped. */
  private static final Duration LAST_HEAD_TIMEOUT = Duration.ofSeconds(4);

  private final NetworkClient network;
  private final int zone;
  private final List<NodeId> watchtowers;
  private final @Nullable NodeId lostWatchtower;
  private Map<NodeId, WatchtowerStatus.Zone> reports = Map.of();
  private List<NodeId> laggingWatchtowers = List.of();
  private long minLedgerHeight;
  private long minCutHeight;

  CutSelector(NetworkClient network, int zone, @Nullable NodeId lostWatchtower) {
    List<NodeId> assigned = network.getTopology().getWatchtowers(zone);
    if (lostWatchtower != null && !assigned.contains(lostWatchtower)) {
      throw new ClusterException(
          "the lost watchtower is " + lostWatchtower + ", expected one of " + assigned);
    }
    this.network = network;
    this.zone = zone;
    this.lostWatchtower = lostWatchtower;
    this.watchtowers = assigned.stream().filter(node -> !node.equals(lostWatchtower)).toList();
  }

  /**
   * Checks that a cut could follow a retirement. Each watchtower must have recovered and have seen
   * block {@code ledgerHeight}, or it would never see the retirement. Their chain must reach {@code
   * releasedHeight}, or the ledger would reject the cut, or it would void final payments. Once the
   * key is retired, two watchtowers are enough.
   */
  CompletableFuture<?> checkFeasible(LedgerHead head, long releasedHeight, Deadline deadline) {
    minLedgerHeight = head.getHeight();
    minCutHeight = releasedHeight;
    ZoneAccount account = head.getZone(zone);
    return waitForHead(
        report -> report.state() != State.RECOVERING,
        _ -> hasPair(reports.values()),
        () -> findQuorumHead(account.getGeneration()).filter(_ -> account.isKeyRetired()),
        Deadline.after(network.getLoop(), deadline.clamp(REACHABILITY_TIMEOUT)));
  }

  /**
   * Waits until each watchtower has seen the retirement of {@code generation}, which makes its head
   * final, and returns the highest head. Every released block is on two of the three watchtowers.
   *
   * <p>That head may be an unreleased block on one disk. A cut can never be lowered, so this also
   * waits until a second watchtower has copied and synced it. If one watchtower fails meanwhile,
   * the common head of the other two is the cut.
   */
  CompletableFuture<WatchtowerStatus.Zone> selectCut(int generation, Deadline deadline) {
    Deadline lastHeadDeadline =
        Deadline.after(
            network.getLoop(),
            Collections.min(List.of(LAST_HEAD_TIMEOUT, deadline.getRemaining().dividedBy(2))));
    return waitForHead(
        report -> isRetired(report, generation),
        head -> isReplicated(head) && hasPair(reports.values()),
        () -> findQuorumHead(generation).filter(_ -> lastHeadDeadline.isExpired()),
        deadline);
  }

  private static boolean isRetired(WatchtowerStatus.Zone report, int generation) {
    return report.state() == State.RETIRED && report.generation() == generation;
  }

  /**
   * Returns a head that two recovered watchtowers report after the retirement. Every released block
   * is on one of them, and the third cannot release another alone.
   */
  private Optional<WatchtowerStatus.Zone> findQuorumHead(int generation) {
    return reports.values().stream()
        .filter(report -> isRetired(report, generation) && report.storedHeight() >= minCutHeight)
        .collect(Collectors.groupingBy(WatchtowerStatus.Zone::storedHash))
        .values()
        .stream()
        .filter(this::hasPair)
        .map(List::getFirst)
        .findAny();
  }

  /**
   * Returns whether two of {@code candidates} name each other's process. A watchtower that restarts
   * after its report may borrow an open fence from its peers, which then name its new process.
   */
  private boolean hasPair(Collection<WatchtowerStatus.Zone> candidates) {
    List<NodeId> nodes =
        reports.keySet().stream().filter(it -> candidates.contains(reports.get(it))).toList();
    return nodes.stream()
        .anyMatch(
            first ->
                nodes.stream()
                    .anyMatch(
                        second ->
                            !first.equals(second)
                                && isNamedBy(first, second)
                                && isNamedBy(second, first)));
  }

  private boolean isNamedBy(NodeId watchtower, NodeId peer) {
    int slot = network.getTopology().getWatchtowers(zone).indexOf(watchtower);
    List<Long> ownNumbers = Objects.requireNonNull(reports.get(watchtower)).processNumbers();
    List<Long> peerNumbers = Objects.requireNonNull(reports.get(peer)).processNumbers();
    return ownNumbers == null // An earlier release, which borrows no fence.
        || peerNumbers == null
        || (ownNumbers.get(slot) != 0 && ownNumbers.get(slot).equals(peerNumbers.get(slot)));
  }

  private CompletableFuture<WatchtowerStatus.Zone> waitForHead(
      Predicate<WatchtowerStatus.Zone> reportCondition,
      Predicate<WatchtowerStatus.Zone> headCondition,
      Supplier<Optional<WatchtowerStatus.Zone>> findFallback,
      Deadline deadline) {
    return network
        .getLedger()
        .pollUntilFound(
            _ ->
                findHead(reportCondition)
                    .thenApply(head -> head.filter(headCondition).or(findFallback)),
            deadline)
        .thenApply(found -> found.orElseThrow(() -> describeTimeout(reportCondition)));
  }

  private CompletableFuture<Optional<WatchtowerStatus.Zone>> findHead(
      Predicate<WatchtowerStatus.Zone> condition) {
    return fetchReports(condition)
        .thenCompose(
            accepted ->
                accepted.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : selectHead(Deadline.after(network.getLoop(), REACHABILITY_TIMEOUT))
                        .thenApply(
                            head ->
                                Optional.of(head).filter(it -> it.storedHeight() >= minCutHeight)));
  }

  private boolean isReplicated(WatchtowerStatus.Zone head) {
    return reports.values().stream().filter(it -> it.storedHash().equals(head.storedHash())).count()
        >= Topology.WATCHTOWER_QUORUM;
  }

  /**
   * Returns the highest head whose chain contains another watchtower's head. A stolen key can leave
   * a longer fork on one watchtower, and a cut on that fork would void final payments.
   */
  private CompletableFuture<WatchtowerStatus.Zone> selectHead(Deadline deadline) {
    List<Map.Entry<NodeId, WatchtowerStatus.Zone>> heads = new ArrayList<>(reports.entrySet());
    heads.sort(Comparator.comparingLong(head -> -head.getValue().storedHeight()));
    CompletableFuture<Optional<WatchtowerStatus.Zone>> selected =
        CompletableFuture.completedFuture(Optional.empty());
    for (int higher = 0; higher < heads.size(); higher++) {
      for (int lower = higher + 1; lower < heads.size(); lower++) {
        Map.Entry<NodeId, WatchtowerStatus.Zone> candidate = heads.get(higher);
        WatchtowerStatus.Zone other = heads.get(lower).getValue();
        selected =
            selected.thenCompose(
                found ->
                    found.isPresent()
                        ? CompletableFuture.completedFuture(found)
                        : containsHead(candidate.getKey(), other, deadline)
                            .thenApply(
                                contains ->
                                    Optional.of(candidate.getValue()).filter(_ -> contains)));
      }
    }
    return selected.thenApply(
        found ->
            found.orElseThrow(
                () ->
                    new ClusterException("the chains of zone " + zone + " conflict: " + reports)));
  }

  private CompletableFuture<Boolean> containsHead(
      NodeId watchtower, WatchtowerStatus.Zone head, Deadline deadline) {
    if (head.storedHeight() == 0) {
      return CompletableFuture.completedFuture(true);
    }
    String path = "/v1/zones/" + zone + "/hashes/" + head.storedHeight();
    return network
        .getServer(watchtower)
        .getJson(path, Map.of(), BlockId.class, deadline.getRemaining())
        .thenApply(block -> block.hash().equals(head.storedHash()));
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
              laggingWatchtowers =
                  statuses.entrySet().stream()
                      .filter(entry -> entry.getValue().ledgerHeight() < minLedgerHeight)
                      .map(Map.Entry::getKey)
                      .toList();
              return Optional.of(accepted)
                  .filter(
                      _ -> accepted.size() == watchtowers.size() && laggingWatchtowers.isEmpty());
            });
  }

  private ClusterException describeTimeout(Predicate<WatchtowerStatus.Zone> condition) {
    List<String> problems = new ArrayList<>();
    for (NodeId node : watchtowers) {
      WatchtowerStatus.Zone report = reports.get(node);
      if (report == null) {
        problems.add(node + " does not answer");
      } else if (!condition.test(report)) {
        problems.add(
            node + " is in state " + report.state() + " at block " + report.storedHeight());
      } else if (laggingWatchtowers.contains(node)) {
        problems.add(node + " has not seen ledger block " + minLedgerHeight);
      }
    }
    if (problems.isEmpty() && !hasPair(reports.values())) {
      return new ClusterException(
          "the cut of zone %d needs two watchtowers that know each other's process, but no two of %s do. Restore the routes between them, and repeat the command."
              .formatted(zone, watchtowers));
    } else if (problems.isEmpty()) {
      List<Long> heights = reports.values().stream().map(it -> it.storedHeight()).toList();
      return new ClusterException(
          "the cut of zone %d must include the released block %d and be on two watchtowers, but %s have stored the heights %s. Let them copy the rest from each other or from the replicas, and repeat the command."
              .formatted(zone, minCutHeight, reports.keySet(), heights));
    }
    boolean awaitsLostPeer =
        lostWatchtower != null
            && reports.values().stream().anyMatch(it -> it.state() == State.RECOVERING);
    String advice =
        awaitsLostPeer
            ? "Without a zone leader, a watchtower recovers only after both peers answer. Replace %s with 'operator replace --force', start it, and repeat the command without naming it as lost."
                .formatted(lostWatchtower)
            : "Name a watchtower as lost only if its disk is gone.";
    return new ClusterException(
        "the cut of zone %d needs the heads of %s, but %s. %s"
            .formatted(zone, watchtowers, String.join(" and ", problems), advice));
  }
}
