package io.nereid.cluster.operator;

import io.nereid.client.Connection;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.ZoneOperator.KeyChange;
import io.nereid.node.ClusterException;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.replica.ReplicaKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One rotation or rebuild of some zones, which proceed in parallel. A rebuild of all the unsealed
 * zones of a group starts a new log, which fences the group's old disks. Calls block.
 */
public final class KeyReplacement {
  /**
   * What to replace.
   *
   * @param lostWatchtower one whose disk is gone, and whose head is not awaited
   * @param timeout for each step
   */
  public record Request(
      KeyChange change, List<Integer> zones, @Nullable NodeId lostWatchtower, Duration timeout) {}

  /** A key that is written to {@code keyFiles}, and not registered yet. */
  public record Prepared(int zone, int generation, PublicKey key, List<String> keyFiles) {}

  /** A key on the ledger. */
  public record Registered(int zone, int generation, PublicKey key, long cutHeight, Hash cutHash) {}

  /**
   * The generation that a run set out to register, and the ledger's height at its start.
   *
   * @param revocationKey the key that a {@link KeyChange#REVOCATION} has generated
   */
  private record Intent(
      int generation, long ledgerHeight, boolean startsLog, @Nullable PublicKey revocationKey) {}

  /**
   * One zone's part.
   *
   * @param isRegistered whether an interrupted run has registered its key
   * @param newKey replaces any prepared key
   */
  private record Step(
      ZoneOperator operator,
      DeploymentKeyStore keys,
      Intent intent,
      boolean isRegistered,
      @Nullable SigningKey newKey) {}

  private final Deployment deployment;
  private final Connection connection;
  private final Topology topology;
  private final Request request;
  private final LedgerHead head;
  private final Consumer<String> progress;
  private final List<Step> steps;
  private final Map<Integer, @Nullable PublicKey> nextKeys = new HashMap<>();

  /** Plans the replacement from the ledger's current head, and changes nothing. */
  public KeyReplacement(
      Deployment deployment, Connection connection, Request request, Consumer<String> progress) {
    this.deployment = deployment;
    this.connection = connection;
    this.request = request;
    this.progress = progress;
    NetworkClient network = connection.getNetwork();
    topology = network.getTopology();
    request.zones.forEach(network::requireZone);
    SigningKey operatorKey = deployment.readOperatorKey();
    head = connection.await(() -> network.getLedger().getHead(request.timeout));
    List<Integer> unsealed = listUnsealed(request.zones);
    // If all are sealed or unregistered, their checks report it.
    steps =
        (unsealed.isEmpty() ? request.zones : unsealed)
            .stream()
                .distinct()
                .map(
                    zone ->
                        planStep(
                            zone,
                            new ZoneOperator(
                                network,
                                operatorKey,
                                zone,
                                text -> progress.accept("Zone " + zone + ": " + text))))
                .toList();
  }

  /** Returns the zones whose keys {@code server} holds, with one that is moving to or from it. */
  public static List<Integer> listServerZones(
      Topology topology, @Nullable MovePlan unfinishedMove, String server) {
    Set<Integer> zones = new TreeSet<>();
    for (Topology.Node replica : topology.getProcess(server)) {
      zones.addAll(topology.listServedZones(replica.name().zone()));
    }
    // The target has the key before the topology names the move.
    if (unfinishedMove != null
        && (zones.contains(unfinishedMove.targetGroup())
            || unfinishedMove.listServers().contains(server))) {
      zones.add(unfinishedMove.zone());
    }
    return List.copyOf(zones);
  }

  /** Checks every precondition without writing a key, and describes the change. */
  public String checkPlan() {
    checkSteps(
        step -> {
          SigningKey key = step.keys.findKey(step.intent.generation);
          return key == null ? null : key.getPublicKey();
        });
    return steps.stream().map(KeyReplacement::describeStep).collect(Collectors.joining("; "));
  }

  /** Writes the keys that {@link #registerKeys} would register. */
  public List<Prepared> prepareKeys() {
    if (request.change == KeyChange.REVOCATION) {
      recordIntents();
    }
    return steps.stream()
        .map(
            step ->
                new Prepared(
                    step.keys.zone(),
                    step.intent.generation,
                    prepareKey(step),
                    step.keys.listKeyFiles(step.intent.generation)))
        .toList();
  }

  /** Retires and registers the keys. It retires none unless the checks of all zones pass. */
  public List<Registered> registerKeys(boolean waitsForLeaders) {
    recordIntents();
    if (request.change == KeyChange.REVOCATION) {
      request.zones.stream().filter(zone -> !head.hasZone(zone)).forEach(this::replaceFirstKey);
    }
    checkSteps(this::prepareKey);
    List<Registered> registered = runSteps(this::registerKey);
    if (waitsForLeaders) {
      runSteps(step -> step.operator.waitForLeader(step.intent.generation, request.timeout));
    }
    steps.forEach(step -> getRecord(step.keys.zone()).recordCompletion());
    return registered;
  }

  /** The key of an unregistered zone may be stolen too, and its registration would follow. */
  private void replaceFirstKey(int zone) {
    new DeploymentKeyStore(deployment, zone, 0)
        .writeKey(0, SigningKey.generate(new SecureRandom()));
    progress.accept(
        "Zone %d is not registered, and has a new signing-0.key. Copy it to the zone's replicas, and restart them."
            .formatted(zone));
  }

  /**
   * Fails while a change may start a new log for {@code group}, which would drop a zone that moves
   * in. The caller holds the deployment's lock. {@code fetchHead} runs after the records are read.
   */
  static void requireNoLogChange(
      Deployment deployment, List<Integer> group, Supplier<LedgerHead> fetchHead) {
    int window = deployment.readNetwork().genesis().challengeWindow();
    for (int zone : group) {
      Optional<Intent> intent = getRecord(deployment, zone).findUnfinished();
      if (intent.isPresent() && intent.get().startsLog) {
        LedgerHead current = fetchHead.get();
        if (intent.get().generation > current.getZone(zone).getGeneration()
            && current.getHeight() - intent.get().ledgerHeight <= window) {
          throw new ClusterException(
              "the change of zone %d to the key of generation %d starts a new log for its group; finish that command, and repeat this one"
                  .formatted(zone, intent.get().generation));
        }
      }
    }
  }

  /** Under the lock, a move is either announced before this or sees the records. */
  private void recordIntents() {
    List<Step> unregistered = steps.stream().filter(step -> !step.isRegistered).toList();
    deployment.runExclusively(
        () -> {
          Topology newest = deployment.readNetwork().topology();
          unregistered.forEach(step -> requireNoArrival(step, newest));
          unregistered.forEach(step -> getRecord(step.keys.zone()).recordStart(step.intent));
          return true;
        });
  }

  private void requireNoArrival(Step step, Topology newest) {
    int firstZone = topology.getGroup(step.keys.zone()).getFirst();
    List<Integer> served = newest.listServedZones(firstZone);
    if (step.intent.startsLog && !topology.listServedZones(firstZone).containsAll(served)) {
      throw new ClusterException(
          "a move has changed the group of zone %d to the zones %s. No key was retired. Repeat the command."
              .formatted(step.keys.zone(), served));
    }
  }

  private Step planStep(int zone, ZoneOperator operator) {
    List<Integer> group = topology.getGroup(zone);
    // A new log would drop a zone that has not left the group yet.
    List<Integer> served = topology.listServedZones(group.getFirst());
    boolean startsLog =
        served.size() == 1
            || (request.change != KeyChange.ROTATION
                && request.zones.containsAll(listUnsealed(served)));
    ZoneAccount account = ZoneOperator.requireAccount(head, zone);
    int window = connection.getNetwork().getGenesis().challengeWindow();
    boolean isRevocation = request.change == KeyChange.REVOCATION;
    // An old record, or a rotation's, must not make a later change of a stolen key do nothing.
    Optional<Intent> unfinished =
        getRecord(zone)
            .findUnfinished()
            .filter(it -> head.getHeight() - it.ledgerHeight <= window && it.startsLog == startsLog)
            .filter(it -> !isRevocation || it.revocationKey != null);
    Optional<Intent> registered =
        unfinished
            .filter(it -> isRegistered(it, account))
            .filter(_ -> request.change != KeyChange.REBUILD || !isLostAgain(zone, account));
    int generation = account.getGeneration() + (registered.isPresent() ? 0 : 1);
    DeploymentKeyStore keys =
        new DeploymentKeyStore(
            deployment, zone, served.size() == 1 ? generation : chooseLog(group, startsLog));
    if (registered.isPresent()) {
      return new Step(operator, keys, registered.get(), true, null);
    } else if (!isRevocation) {
      Intent intent = new Intent(generation, head.getHeight(), startsLog, null);
      return new Step(operator, keys, intent, false, null);
    }
    // A key that another command has prepared may be on the compromised host.
    SigningKey stored = keys.findKey(generation);
    Optional<Intent> resumed =
        unfinished.filter(it -> stored != null && stored.getPublicKey().equals(it.revocationKey));
    if (resumed.isPresent()) {
      return new Step(operator, keys, resumed.get(), false, null);
    }
    SigningKey key = SigningKey.generate(new SecureRandom());
    Intent intent = new Intent(generation, head.getHeight(), startsLog, key.getPublicKey());
    return new Step(operator, keys, intent, false, key);
  }

  private static boolean isRegistered(Intent intent, ZoneAccount account) {
    return !account.isKeyRetired()
        && intent.generation == account.getGeneration()
        && (intent.revocationKey == null
            || intent.revocationKey.equals(account.keys().getLast().key()));
  }

  /**
   * Returns whether the zone has signed blocks with its newest key, and has no leader now. The
   * change to that key has then finished, and only a further key can fence the lost disks.
   */
  private boolean isLostAgain(int zone, ZoneAccount account) {
    long cutHeight = account.keys().getLast().cutHeight();
    boolean hasSigned =
        fetchStatuses(topology.getWatchtowers(zone), WatchtowerStatus.class).stream()
            .map(status -> status.findZone(zone))
            .anyMatch(
                chain ->
                    chain != null
                        && chain.generation() == account.getGeneration()
                        && chain.storedHeight() > cutHeight);
    return hasSigned && !hasLeader(List.of(zone));
  }

  private boolean hasLeader(List<Integer> zones) {
    List<NodeId> replicas =
        zones.stream().flatMap(zone -> NodeId.listReplicas(zone).stream()).toList();
    return fetchStatuses(replicas, ReplicaStatus.class).stream().anyMatch(ReplicaStatus::leader);
  }

  private <T> Collection<T> fetchStatuses(List<NodeId> nodes, Class<T> type) {
    return connection
        .await(() -> NodeProbes.fetchStatuses(connection.getNetwork(), nodes, type))
        .values();
  }

  /** The zones that an interrupted rebuild left in the previous log follow to the newest one. */
  private int chooseLog(List<Integer> group, boolean startsLog) {
    int newest = group.stream().mapToInt(this::readLogGeneration).max().orElseThrow();
    boolean isUniform =
        listUnsealed(group).stream().allMatch(zone -> readLogGeneration(zone) == newest);
    return startsLog && isUniform ? newest + 1 : newest;
  }

  private int readLogGeneration(int zone) {
    ZoneAccount account = head.getZone(zone);
    ReplicaKey key = deployment.findZoneKey(zone, account.getGeneration());
    if (key == null && !account.isSealed()) {
      throw new ClusterException(
          "%s lacks the registered key of zone %d, generation %d, which names its group's log; copy it from a replica"
              .formatted(
                  deployment.getNodeDirectory(NodeId.ofReplica(zone, 0)).path(),
                  zone,
                  account.getGeneration()));
    }
    return key == null ? 0 : key.logGeneration();
  }

  private void checkSteps(Function<Step, @Nullable PublicKey> findKey) {
    for (Step step : steps) {
      if (!step.isRegistered) {
        requireIntactLog(step);
        // The files are synced here, since the event loop must not block.
        nextKeys.put(step.keys.zone(), findKey.apply(step));
      }
    }
    runSteps(
        step ->
            step.isRegistered
                ? CompletableFuture.completedFuture(true)
                : step.operator
                    .checkKeyChange(
                        request.change,
                        _ -> nextKeys.get(step.keys.zone()),
                        findLostWatchtower(step),
                        request.timeout)
                    .thenApply(_ -> true));
  }

  /** Without a new log nothing fences lost disks, so another zone must prove the log intact. */
  private void requireIntactLog(Step step) {
    if (request.change != KeyChange.REBUILD || step.intent.startsLog) {
      return;
    }
    List<Integer> group = topology.getGroup(step.keys.zone());
    if (!hasLeader(group)) {
      throw new ClusterException(
          "the zones %s share a log, and none has a leader. No key was retired. Start their servers, or rebuild all these zones in one command."
              .formatted(group));
    }
  }

  private PublicKey prepareKey(Step step) {
    if (step.isRegistered) {
      return head.getZone(step.keys.zone()).keys().getLast().key();
    }
    return step.newKey == null
        ? step.keys.prepareKey(step.intent.generation)
        : step.keys.writeKey(step.intent.generation, step.newKey);
  }

  private CompletableFuture<Registered> registerKey(Step step) {
    int zone = step.keys.zone();
    ZoneOperator.KeyStore prepared =
        generation -> {
          if (generation != step.intent.generation) {
            throw new ClusterException("another command has replaced the key of zone " + zone);
          }
          return Objects.requireNonNull(nextKeys.get(zone));
        };
    CompletableFuture<ZoneAccount> account =
        step.isRegistered
            ? CompletableFuture.completedFuture(head.getZone(zone))
            : step.operator.changeKey(
                request.change, prepared, findLostWatchtower(step), request.timeout);
    return account
        .thenApply(it -> it.keys().getLast())
        .thenApply(
            key ->
                new Registered(
                    zone, step.intent.generation, key.key(), key.cutHeight(), key.cutHash()));
  }

  /** Passes on a watchtower that guards none of the zones, so that the checks reject it. */
  private @Nullable NodeId findLostWatchtower(Step step) {
    NodeId lost = request.lostWatchtower;
    List<Integer> guarded = lost == null ? List.of() : topology.listAssignedZones(lost);
    return guarded.contains(step.keys.zone()) || Collections.disjoint(guarded, request.zones)
        ? lost
        : null;
  }

  /** Fails only after every step has ended, so that one zone's failure interrupts no other. */
  private <T> List<T> runSteps(Function<Step, CompletableFuture<T>> action) {
    return connection.await(
        () -> {
          List<CompletableFuture<T>> results = steps.stream().map(action).toList();
          return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
              .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
        });
  }

  private static String describeStep(Step step) {
    int generation = step.intent.generation;
    if (step.isRegistered) {
      return "finish the interrupted change of zone %d to generation %d"
          .formatted(step.keys.zone(), generation);
    }
    return "retire the key of zone %d and register generation %d%s"
        .formatted(
            step.keys.zone(),
            generation,
            step.keys.findKey(generation) == null
                ? ", once the replicas hold the key from --prepare"
                : "");
  }

  private List<Integer> listUnsealed(List<Integer> zones) {
    return zones.stream()
        .filter(zone -> head.hasZone(zone) && !head.getZone(zone).isSealed())
        .toList();
  }

  private ProcedureRecord<Intent> getRecord(int zone) {
    return getRecord(deployment, zone);
  }

  private static ProcedureRecord<Intent> getRecord(Deployment deployment, int zone) {
    return ProcedureRecord.of(deployment, "key-of-zone-" + zone, Intent.class);
  }
}
