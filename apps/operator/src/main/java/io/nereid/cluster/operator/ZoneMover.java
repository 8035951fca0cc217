package io.nereid.cluster.operator;

import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.ZoneMoveFiles;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.api.MoveStatus;
import io.nereid.zone.replica.ReplicaKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves a zone to another group. The nodes hand it over by themselves, so this only prepares them
 * and signs three revisions of the topology. The topology and a record of the plan are its whole
 * state, so a repeated call finishes an interrupted one. Calls block.
 */
public final class ZoneMover implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /** A server finds a new replica within a second, and then it needs an election. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(3);

  /** The points at which a move can be interrupted. */
  public enum Step {
    /** The target's directories have the key. The move can still be cancelled. */
    STAGED,
    /** The revision that names the move is signed. */
    ANNOUNCED,
    /** The revision that lets the nodes hand the zone over is signed. */
    STARTED,
    /** The target serves the zone. */
    ARRIVED,
    /** The revision without the move is signed. */
    FINISHED
  }

  /** Follows a move. */
  public interface Listener {
    void onProgress(String text);

    default void onStep(Step step) {}
  }

  private final Deployment deployment;
  private final ZoneMoveFiles files;
  private final ProcedureRecord<MovePlan> record;
  private final StatusClient client;
  private final MoveChecks checks;
  private final Duration timeout;
  private final Listener listener;

  /** {@code timeout} applies to each wait. */
  public ZoneMover(Deployment deployment, Duration timeout, Listener listener) {
    this.deployment = deployment;
    this.timeout = timeout;
    this.listener = listener;
    files = new ZoneMoveFiles(deployment);
    record = openRecord(deployment);
    client = new StatusClient(deployment.readNetwork(), REQUEST_TIMEOUT);
    checks = new MoveChecks(client);
  }

  /** Returns the move that an earlier call has left, in the topology or in this directory. */
  public Optional<MovePlan> findUnfinished() {
    return findUnfinished(deployment);
  }

  public static Optional<MovePlan> findUnfinished(Deployment deployment) {
    Topology topology = deployment.readNetwork().topology();
    ZoneMove move = topology.move();
    if (move == null) {
      return openRecord(deployment).findUnfinished();
    }
    int target = topology.getGroup(move.zone()).getFirst();
    List<NodeId> added = target == move.zone() ? NodeId.listReplicas(target) : List.of();
    return Optional.of(
        new MovePlan(move.zone(), target, added.stream().map(topology::getNode).toList()));
  }

  /** Fails unless the network allows {@code plan} now. It changes nothing. */
  public void checkPlan(MovePlan plan) {
    WatchtowerDrain.requireFinished(deployment);
    Topology topology = getTopology();
    var _ = readKey(plan, requireHead());
    List<String> problems = checks.listSourceProblems(topology, plan.zone());
    if (plan.addedReplicas().isEmpty()) {
      Map<NodeId, MoveStatus> statuses =
          checks.fetchStatuses(topology, plan.targetGroup(), plan.zone(), 0);
      NodeId.listReplicas(plan.targetGroup()).stream()
          .filter(replica -> !statuses.containsKey(replica))
          .forEach(replica -> problems.add(replica + " does not answer"));
    }
    if (!problems.isEmpty()) {
      throw new ClusterException(
          "cannot move " + plan.describe() + ": " + String.join("; ", problems));
    }
  }

  /** Starts {@code plan}, or continues it if it is the unfinished one. */
  public void moveZone(MovePlan plan) {
    while (!isAnnounced(plan)) {
      announceMove(plan);
    }
    if (findMove(plan).filter(move -> !move.started()).isPresent()) {
      waitUntil(() -> checks.listUninformedNodes(deployment.readNetwork()));
      changeMove(plan, move -> Optional.of(move.start()));
      listener.onStep(Step.STARTED);
    }
    if (findMove(plan).isPresent()) {
      waitUntil(() -> listArrivalProblems(plan));
      listener.onStep(Step.ARRIVED);
      changeMove(plan, _ -> Optional.empty());
      listener.onStep(Step.FINISHED);
    }
    client.publishTopology(getTopology(), deployment.readNetwork());
    waitUntil(
        () ->
            checks.fetchHead(getTopology()).isPresent()
                ? List.of()
                : List.of("the ledger does not answer"));
    int generation = requireHead().getZone(plan.zone()).getGeneration();
    runExclusively(
        () -> {
          if (record.findUnfinished().filter(it -> it.zone() != plan.zone()).isEmpty()
              && getTopology().move() == null) {
            files.deleteOtherKeys(plan.zone(), generation);
            record.recordCompletion();
          }
        });
  }

  /** Removes the files of {@code plan}, unless the nodes may know of it. */
  public void cancelMove(MovePlan plan) {
    int generation = requireHead().getZone(plan.zone()).getGeneration();
    runExclusively(
        () -> {
          if (isAnnounced(plan)) {
            throw new ClusterException(
                "the move of "
                    + plan.describe()
                    + " is announced, so it can only be finished. Then move the zone back");
          }
          files.unstageTarget(
              getTopology()
                  .withAnnouncedMove(
                      new ZoneMove(
                          0,
                          plan.zone(),
                          getTopology().getGroup(plan.zone()).getFirst(),
                          generation,
                          false),
                      plan.targetGroup(),
                      plan.addedReplicas()));
          record.recordCompletion();
        });
  }

  /** Returns each zone's block entries a second, measured for {@code period}. */
  public List<Double> measureLoads(Duration period) {
    long startNanos = System.nanoTime();
    List<Long> startCounts = countEntries();
    LockSupport.parkNanos(period.toNanos());
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    List<Long> endCounts = countEntries();
    return IntStream.range(0, startCounts.size())
        .mapToObj(zone -> Math.max(0, endCounts.get(zone) - startCounts.get(zone)) / seconds)
        .toList();
  }

  /** Returns the zones that are sealed or not registered yet, which neither move nor count. */
  public Set<Integer> listIdleZones() {
    LedgerHead head = requireHead();
    return IntStream.range(0, getTopology().getZoneCount())
        .filter(zone -> !head.hasZone(zone) || head.isSealed(zone))
        .boxed()
        .collect(Collectors.toSet());
  }

  @Override
  public void close() {
    client.close();
  }

  private List<Long> countEntries() {
    Topology topology = getTopology();
    Set<Integer> idleZones = listIdleZones();
    List<Long> counts = new ArrayList<>();
    for (int zone = 0; zone < topology.getZoneCount(); zone++) {
      long count =
          checks
              .fetchStatuses(topology, topology.getGroup(zone).getFirst(), zone, 0)
              .values()
              .stream()
              .filter(MoveStatus::caughtUp)
              .mapToLong(MoveStatus::entryCount)
              .max()
              .orElse(0);
      if (count == 0 && !idleZones.contains(zone)) {
        throw new ClusterException(
            "no replica reports the load of zone " + zone + "; see 'nereid status'");
      }
      counts.add(count);
    }
    return counts;
  }

  /** Signs nothing if the zone's key, or the target's log, has changed meanwhile. */
  private void announceMove(MovePlan plan) {
    LedgerHead head = requireHead();
    int generation = head.getZone(plan.zone()).getGeneration();
    SigningKey key = readKey(plan, head);
    int logGeneration = readLogGeneration(plan, head);
    runExclusively(
        () -> {
          requireOnlyMove(plan);
          record.recordStart(plan);
          files.stageTarget(
              planTopology(plan, generation), new ReplicaKey(key, logGeneration, true));
        });
    listener.onStep(Step.STAGED);
    waitUntil(
        () ->
            Stream.concat(
                    checks
                        .listTargetProblems(planTopology(plan, generation), key.getPublicKey())
                        .stream(),
                    checks.listSourceProblems(getTopology(), plan.zone()).stream())
                .toList());
    runExclusively(
        () -> {
          requireOnlyMove(plan);
          if (record.findUnfinished().isEmpty()) {
            throw new ClusterException("the move of " + plan.describe() + " was cancelled");
          }
          if (plan.addedReplicas().isEmpty()) {
            KeyReplacement.requireNoLogChange(
                deployment, getTopology().getGroup(plan.targetGroup()), this::requireHead);
          }
          LedgerHead current = requireHead();
          if (current.getZone(plan.zone()).getGeneration() == generation
              && readLogGeneration(plan, current) == logGeneration) {
            files.signTopology(planTopology(plan, generation));
          }
        });
    listener.onStep(Step.ANNOUNCED);
  }

  private List<String> listArrivalProblems(MovePlan plan) {
    ClientConfig network = deployment.readNetwork();
    Topology topology = network.topology();
    // Each poll repeats it, for a node that was down or has lost its disk.
    client.publishTopology(topology, network);
    List<MoveStatus> statuses =
        List.copyOf(checks.fetchStatuses(topology, plan.targetGroup(), plan.zone(), 0).values());
    if (MoveStatus.hasArrived(statuses)
        || checks.fetchHead(topology).filter(head -> head.isSealed(plan.zone())).isPresent()) {
      return List.of();
    }
    return List.of(
        statuses.stream().anyMatch(MoveStatus::serving)
            ? "the target serves zone "
                + plan.zone()
                + ", and copies its recent blocks into its journals"
            : "the target copies zone " + plan.zone());
  }

  private void requireOnlyMove(MovePlan plan) {
    WatchtowerDrain.requireFinished(deployment);
    Optional<MovePlan> other = findUnfinished().filter(it -> !it.equals(plan) || isAnnounced(plan));
    if (other.isPresent() || isAnnounced(plan)) {
      throw new ClusterException("another command is moving " + other.orElse(plan).describe());
    }
  }

  private Topology planTopology(MovePlan plan, int generation) {
    ClientConfig network = deployment.readNetwork();
    return plan.announce(network.topology(), network.getRevision() + 1, generation);
  }

  private boolean isAnnounced(MovePlan plan) {
    return getTopology().getGroup(plan.zone()).getFirst() == plan.targetGroup();
  }

  private Optional<ZoneMove> findMove(MovePlan plan) {
    return Optional.ofNullable(getTopology().findMove(plan.zone())).filter(_ -> isAnnounced(plan));
  }

  private void changeMove(MovePlan plan, Function<ZoneMove, Optional<ZoneMove>> change) {
    runExclusively(
        () ->
            findMove(plan)
                .ifPresent(
                    move ->
                        files.signTopology(
                            getTopology().withMove(change.apply(move).orElse(null)))));
  }

  private SigningKey readKey(MovePlan plan, LedgerHead head) {
    for (int zone : List.of(plan.zone(), plan.targetGroup())) {
      if (!head.hasZone(zone)) {
        throw new ClusterException(
            "zone " + zone + " is not registered; see 'operator register-zone'");
      }
    }
    ZoneAccount account = head.getZone(plan.zone());
    if (account.isSealed() || account.isKeyRetired()) {
      throw new ClusterException(
          "zone %d %s, so it cannot move"
              .formatted(plan.zone(), account.isSealed() ? "is sealed" : "awaits a rebuild"));
    }
    return readRegisteredKey(plan.zone(), head).signingKey();
  }

  /** The keys of the target's zones name its log. */
  private int readLogGeneration(MovePlan plan, LedgerHead head) {
    if (!plan.addedReplicas().isEmpty()) {
      return 0;
    }
    return getTopology().getGroup(plan.targetGroup()).stream()
        .filter(zone -> !head.isSealed(zone))
        .mapToInt(zone -> readRegisteredKey(zone, head).logGeneration())
        .max()
        .orElseThrow(
            () ->
                new ClusterException(
                    "every zone of the group of zone " + plan.targetGroup() + " is sealed"));
  }

  private ReplicaKey readRegisteredKey(int zone, LedgerHead head) {
    ZoneAccount account = head.getZone(zone);
    ReplicaKey key = deployment.findZoneKey(zone, account.getGeneration());
    if (key == null || !key.signingKey().getPublicKey().equals(account.keys().getLast().key())) {
      throw new ClusterException(
          "%s lacks the registered key of zone %d, generation %d; copy it from a replica"
              .formatted(
                  deployment.getNodeDirectory(NodeId.ofReplica(zone, 0)).path(),
                  zone,
                  account.getGeneration()));
    }
    return key;
  }

  private LedgerHead requireHead() {
    return checks
        .fetchHead(getTopology())
        .orElseThrow(() -> new ClusterException("the ledger does not answer"));
  }

  private static ProcedureRecord<MovePlan> openRecord(Deployment deployment) {
    return ProcedureRecord.of(deployment, "move-zone", MovePlan.class);
  }

  private Topology getTopology() {
    return deployment.readNetwork().topology();
  }

  /** The lock is free during each wait, so that a lost machine can be replaced meanwhile. */
  private void runExclusively(Runnable change) {
    deployment.runExclusively(
        () -> {
          change.run();
          return true;
        });
  }

  private void waitUntil(Supplier<List<String>> listProblems) {
    long startNanos = System.nanoTime();
    Set<String> reported = new HashSet<>();
    for (List<String> problems = listProblems.get();
        !problems.isEmpty();
        problems = listProblems.get()) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(timeout) > 0) {
        throw new ClusterException(
            "after %d s, %s. Run the command again to continue"
                .formatted(timeout.toSeconds(), String.join("; ", problems)));
      } else if (elapsed.compareTo(REPORT_DELAY) > 0) {
        problems.stream()
            .filter(reported::add)
            .forEach(it -> listener.onProgress("Waiting: " + it));
      }
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }
}
