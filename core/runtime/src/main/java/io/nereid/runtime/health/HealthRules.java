package io.nereid.runtime.health;

import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges the nodes' answers: their own checks, and what only a comparison shows. No I/O. */
public final class HealthRules {
  /** How long the ledger, or a node that follows it, may make no progress. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(15);

  /** A healthy zone answers a countdown within about 6 blocks. */
  private static final int MIN_DELAY_BLOCKS = 7;

  /** The start of a node's error if the probe has rejected its certificate as expired. */
  static final String EXPIRY_ERROR = "its certificate has expired";

  private static final String LAGGING = HealthCheck.LAGGING.getLabel();

  private final Genesis genesis;
  private final Topology topology;
  private final long maxDelayBlocks;

  HealthRules(Genesis genesis, Topology topology) {
    this.genesis = genesis;
    this.topology = topology;
    maxDelayBlocks =
        Math.max(MIN_DELAY_BLOCKS, MAX_DELAY.toMillis() / genesis.blockIntervalMillis());
  }

  /** Returns the nodes that are not ready and the zones without a leader, except sealed ones. */
  public static List<Problem> listReadinessProblems(List<NodeStatus> nodes) {
    return listUnready(dropIdleReplicas(null, nodes));
  }

  /**
   * Assesses the whole network.
   *
   * @param head read before {@code nodes}, or null if the ledger did not answer
   * @param requiredHeights by zone, a block that was released seconds before a lagging watchtower's
   *     last answer
   */
  NetworkHealth assess(
      @Nullable LedgerHead head,
      List<NodeStatus> allNodes,
      Map<Integer, Long> requiredHeights,
      List<String> clockWarnings) {
    List<Integer> sealedZones = listSealedZones(head, allNodes);
    List<NodeStatus> nodes = dropIdleReplicas(head, allNodes);
    List<Problem> problems = listUnready(nodes);
    for (NodeStatus node : nodes) {
      if (node.status() != null && node.error() != null) {
        problems.add(
            Problem.ofNode(node.name(), "health_unknown", "GET /v1/node failed: " + node.error()));
      }
      node.listFailures().stream()
          .map(it -> new Problem(node.name(), null, it.check(), it.disqualifying(), it.message()))
          .forEach(problems::add);
      node.findStatus(NodeId.Role.LEDGER, LedgerStatus.class)
          .filter(_ -> node.isSingleLedger() || node.isLeader())
          .ifPresent(status -> checkLedger(node, status, problems));
      node.findStatus(NodeId.Role.ZONE, ReplicaStatus.class)
          .ifPresent(status -> checkLedgerLag(node.name(), status.ledgerHeight(), head, problems));
      node.findStatus(NodeId.Role.WATCHTOWER, WatchtowerStatus.class)
          .ifPresent(
              status -> {
                checkLedgerLag(node.name(), status.ledgerHeight(), head, problems);
                problems.addAll(listStorageProblems(node.name(), status, requiredHeights));
              });
    }
    problems.addAll(listUnexplained(ConnectivityRules.listProblems(nodes), problems));
    checkAgreement(nodes, problems);
    TreeSet<String> warnings = new TreeSet<>(clockWarnings);
    if (topology.hasLedgerCopies() && nodes.stream().anyMatch(NodeStatus::isSingleLedger)) {
      warnings.add(
          "the ledger still runs without its copies; install its directory, and restart it");
    }
    ZoneMove move = topology.move();
    if (move != null) {
      warnings.add(
          "zone %d is moving; if no command runs, finish with 'nereid operator move-zone %d'"
              .formatted(move.zone(), move.zone()));
    }
    if (head != null && head.getZoneCount() != topology.getZoneCount()) {
      warnings.add(
          "the ledger has %d zones, and this topology %d; %s"
              .formatted(
                  head.getZoneCount(),
                  topology.getZoneCount(),
                  head.getZoneCount() < topology.getZoneCount()
                      ? "finish with 'nereid operator register-zone'"
                      : "use the current client.json to check them all"));
    }
    for (int zone = 0;
        head != null && head.hasZone(zone) && zone < topology.getZoneCount();
        zone++) {
      checkAccount(zone, head, problems);
      warnings.addAll(listSlotWarnings(zone, head));
      long storedHeight = findStoredHeight(zone, nodes);
      if (head.getDisputes(zone).isInFallback()
          && storedHeight < head.getZone(zone).booksHeight()) {
        warnings.add(
            "no watchtower that answers has the history of zone %d after block %d"
                .formatted(zone, storedHeight));
      }
      long since = head.getDisputes(zone).unattestedSince();
      if (since > 0 && head.getHeight() - since > genesis.challengeWindow()) {
        warnings.add(
            "zone %d has lacked two watchtowers' attestations since ledger block %d"
                .formatted(zone, since));
      }
    }
    return new NetworkHealth(problems, List.copyOf(warnings), sealedZones, allNodes);
  }

  /** Returns the nodes whose next answer may clear a problem that can be transient. */
  static Set<NodeId> listSuspects(
      @Nullable LedgerHead head, List<NodeStatus> nodes, Map<Integer, Long> requiredHeights) {
    Set<NodeId> suspects = new HashSet<>();
    nodes.stream()
        .filter(node -> isBehind(node, requiredHeights))
        .forEach(node -> suspects.add(node.name()));
    // During a drain some nodes stay disconnected, and each of its steps would wait for them.
    boolean isReassigning = isReassigning(nodes);
    for (Problem problem : ConnectivityRules.listProblems(dropIdleReplicas(head, nodes))) {
      NodeId node = Objects.requireNonNull(problem.node());
      if (!isReassigning || node.role() != NodeId.Role.WATCHTOWER) {
        suspects.add(node);
        Stream.ofNullable(problem.zone()).map(NodeId::listReplicas).forEach(suspects::addAll);
      }
    }
    suspects.addAll(ConnectivityRules.listReplicasThatMiss(suspects, nodes));
    return suspects;
  }

  /** Returns whether the nodes differ in the zones' watchtowers, as during a drain. */
  static boolean isReassigning(List<NodeStatus> nodes) {
    return nodes.stream()
            .flatMap(node -> Stream.ofNullable(node.report()))
            .map(NodeReport::assignmentDigest)
            .distinct()
            .count()
        > 1;
  }

  /** Drops a disconnection if the node, or a replica of the same log, is already disqualified. */
  private static List<Problem> listUnexplained(List<Problem> disconnections, List<Problem> known) {
    List<NodeId> disqualified =
        known.stream().filter(Problem::disqualifying).map(Problem::node).toList();
    return disconnections.stream()
        .filter(
            problem -> {
              NodeId node = Objects.requireNonNull(problem.node());
              return Collections.disjoint(
                  disqualified,
                  node.role() == NodeId.Role.ZONE
                      ? NodeId.listReplicas(node.zone())
                      : List.of(node));
            })
        .toList();
  }

  /** Returns by zone the highest block that the ledger or a replica knows to be released. */
  static Map<Integer, Long> findReleasedHeights(@Nullable LedgerHead head, List<NodeStatus> nodes) {
    Map<Integer, Long> heights = new HashMap<>();
    for (int zone = 0; head != null && zone < head.summary().zones().size(); zone++) {
      heights.put(zone, head.getZone(zone).booksHeight());
    }
    nodes.stream()
        .flatMap(node -> node.findStatus(NodeId.Role.ZONE, ReplicaStatus.class).stream())
        .forEach(status -> heights.merge(status.zone(), status.releasedHeight(), Math::max));
    // In the fallback, blocks that no watchtower stores are lost for good, and no exit needs them.
    heights.replaceAll(
        (zone, height) ->
            head != null && head.hasZone(zone) && head.getDisputes(zone).isInFallback()
                ? Math.min(height, findStoredHeight(zone, nodes))
                : height);
    return heights;
  }

  private static long findStoredHeight(int zone, List<NodeStatus> nodes) {
    return nodes.stream()
        .flatMap(node -> node.findStatus(NodeId.Role.WATCHTOWER, WatchtowerStatus.class).stream())
        .flatMap(status -> Stream.ofNullable(status.findZone(zone)))
        .mapToLong(WatchtowerStatus.Zone::storedHeight)
        .max()
        .orElse(0);
  }

  /** Returns true if {@code node} is a watchtower that lacks one of {@code requiredHeights}. */
  private static boolean isBehind(NodeStatus node, Map<Integer, Long> requiredHeights) {
    return node.findStatus(NodeId.Role.WATCHTOWER, WatchtowerStatus.class).stream()
        .flatMap(status -> status.zones().stream())
        .anyMatch(zone -> zone.storedHeight() < requiredHeights.getOrDefault(zone.zone(), 0L));
  }

  private static List<Problem> listUnready(List<NodeStatus> nodes) {
    List<Problem> problems = new ArrayList<>();
    Map<Integer, Boolean> hasLeaderByZone = new TreeMap<>();
    for (NodeStatus node : nodes) {
      if (!node.isReady()) {
        String check =
            node.status() != null || node.error() == null
                ? "recovering"
                : node.error().startsWith(EXPIRY_ERROR)
                    ? HealthCheck.CERTIFICATE_EXPIRED.getLabel()
                    : "unreachable";
        problems.add(
            Problem.ofNode(node.name(), check, Objects.requireNonNullElse(node.error(), check)));
      }
      if (node.name().role() == NodeId.Role.ZONE) {
        hasLeaderByZone.merge(node.name().zone(), node.isLeader(), Boolean::logicalOr);
      }
    }
    hasLeaderByZone.forEach(
        (zone, hasLeader) -> {
          if (!hasLeader) {
            problems.add(Problem.ofZone(zone, "no_leader", "no leader"));
          }
        });
    return problems;
  }

  /** A seal is permanent, so the ledger's or one watchtower's report is enough. */
  private static List<Integer> listSealedZones(@Nullable LedgerHead head, List<NodeStatus> nodes) {
    TreeSet<Integer> zones = new TreeSet<>();
    if (head != null) {
      IntStream.range(0, head.summary().zones().size())
          .filter(zone -> head.getZone(zone).isSealed())
          .forEach(zones::add);
    }
    listZonesInState(nodes, WatchtowerStatus.State.SEALED).forEach(zones::add);
    return List.copyOf(zones);
  }

  private static Stream<Integer> listZonesInState(
      List<NodeStatus> nodes, WatchtowerStatus.State state) {
    return nodes.stream()
        .flatMap(node -> node.findStatus(NodeId.Role.WATCHTOWER, WatchtowerStatus.class).stream())
        .flatMap(status -> status.zones().stream())
        .filter(zone -> zone.state() == state)
        .map(WatchtowerStatus.Zone::zone);
  }

  /**
   * Drops the replicas of the zones that cannot serve: sealed ones, and one that is being added.
   */
  private static List<NodeStatus> dropIdleReplicas(
      @Nullable LedgerHead head, List<NodeStatus> nodes) {
    List<Integer> sealedZones = listSealedZones(head, nodes);
    int registeredCount =
        head != null
            ? head.getZoneCount()
            : listZonesInState(nodes, WatchtowerStatus.State.UNREGISTERED)
                .reduce(Genesis.MAX_ZONES, Math::min);
    return nodes.stream()
        .filter(
            node ->
                node.name().role() != NodeId.Role.ZONE
                    || (node.name().zone() < registeredCount
                        && !sealedZones.contains(node.name().zone())))
        .toList();
  }

  /** Compares two readings of the ledger's own clock, so the caller's may be wrong. */
  private void checkLedger(NodeStatus node, LedgerStatus status, List<Problem> out) {
    NodeReport report = node.report();
    long ageMillis =
        report == null ? 0 : report.time() - Math.max(status.time(), report.startTime());
    if (ageMillis > maxDelayBlocks * genesis.blockIntervalMillis()) {
      String message =
          "its last block, %d, is %d s old".formatted(status.height(), ageMillis / 1000);
      out.add(Problem.ofNode(node.name(), "ledger_stalled", message));
    }
  }

  /** A zone makes a block for each of the ledger's, so this measures an idle zone too. */
  private void checkLedgerLag(
      NodeId node, long ledgerHeight, @Nullable LedgerHead head, List<Problem> out) {
    if (head != null && head.getHeight() - ledgerHeight > maxDelayBlocks) {
      String message =
          "has processed ledger block %d, but the ledger is at block %d"
              .formatted(ledgerHeight, head.getHeight());
      out.add(Problem.ofNode(node, LAGGING, message));
    }
  }

  private static List<Problem> listStorageProblems(
      NodeId node, WatchtowerStatus status, Map<Integer, Long> requiredHeights) {
    List<Problem> problems = new ArrayList<>();
    for (WatchtowerStatus.Zone zone : status.zones()) {
      long required = requiredHeights.getOrDefault(zone.zone(), 0L);
      if (zone.storedHeight() < required) {
        String message =
            "stores zone %d up to block %d, but block %d is released"
                .formatted(zone.zone(), zone.storedHeight(), required);
        problems.add(Problem.ofNode(node, LAGGING, message));
      } else if (zone.state() == WatchtowerStatus.State.RECOVERING
          || zone.state() == WatchtowerStatus.State.LEDGER_STALE) {
        String state = zone.state().name().toLowerCase(Locale.ROOT);
        String message = "accepts no block of zone %d: %s".formatted(zone.zone(), state);
        problems.add(Problem.ofNode(node, state, message));
      }
    }
    return problems;
  }

  /** Two nodes of one role that report the same block of a zone must report the same content. */
  private static void checkAgreement(List<NodeStatus> nodes, List<Problem> out) {
    record Block(NodeId.Role role, int zone, int generation, long height) {}
    Map<Block, Map<Object, NodeId>> nodesByContent = new LinkedHashMap<>();
    for (NodeStatus node : nodes) {
      BiConsumer<Block, Object> addContent =
          (block, content) ->
              nodesByContent
                  .computeIfAbsent(block, _ -> new LinkedHashMap<>())
                  .putIfAbsent(content, node.name());
      NodeId.Role role = node.name().role();
      node.findStatus(NodeId.Role.ZONE, ReplicaStatus.class)
          .ifPresent(
              it ->
                  addContent.accept(
                      new Block(role, it.zone(), it.generation(), it.height()),
                      List.of(it.debitCount(), it.titlesTotal())));
      node.findStatus(NodeId.Role.WATCHTOWER, WatchtowerStatus.class).stream()
          .flatMap(status -> status.zones().stream())
          .forEach(
              it ->
                  addContent.accept(
                      new Block(role, it.zone(), it.generation(), it.storedHeight()),
                      it.storedHash()));
    }
    nodesByContent.forEach(
        (block, holders) -> {
          if (holders.size() > 1) {
            String message = "%s differ at block %d".formatted(holders.values(), block.height);
            out.add(Problem.ofZone(block.zone, HealthCheck.DIVERGED.getLabel(), message));
          }
        });
  }

  private void checkAccount(int zone, LedgerHead head, List<Problem> out) {
    ZoneAccount account = head.getZone(zone);
    long since = account.unacknowledgedSince();
    if (account.isSealed()) {
      return;
    }
    if (account.isKeyRetired()) {
      out.add(Problem.ofZone(zone, "key_retired", "its key is retired, and has no successor"));
    }
    if (since > 0 && head.getHeight() - since > maxDelayBlocks) {
      String message =
          "it is sealed in %d ledger blocks unless it answers first"
              .formatted(since + genesis.challengeWindow() - head.getHeight());
      out.add(Problem.ofZone(zone, "seal_countdown", message));
    }
  }

  private List<String> listSlotWarnings(int zone, LedgerHead head) {
    List<WatchtowerSlot> slots = head.getDisputes(zone).slots();
    return IntStream.range(0, slots.size())
        .filter(slot -> slots.get(slot).key() == null)
        .mapToObj(
            slot ->
                "%s has no key on the ledger, so it cannot attest exits; run '%s'"
                    .formatted(
                        topology.getWatchtowers(zone).get(slot),
                        slots.get(slot).lost() ? "nereid operator replace" : "nereid init upgrade"))
        .toList();
  }
}
