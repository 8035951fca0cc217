package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.watchtower.acceptor.PeerTopics;
import io.nereid.zone.replica.ReplicaKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Carries out one {@link Scenario.Incident}, including the operator's part. */
final class ZoneIncident {
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);
  private static final Duration OPERATOR_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration MAX_REACTION_TIME = Duration.ofSeconds(2);

  /** 20 s, so that the seal and the fallback follow within the rounds of a run. */
  private static final int MAX_POLLS_BEFORE_RETIREMENT = 80;

  private final RunContext context;
  private final Supervisor supervisor;
  private final Partitions partitions;
  private final DiskLosses disks;
  private final Wallets wallets;
  private final GroupLoss groupLoss;
  private final TotalLoss totalLoss;
  private final int zone;
  private final Scenario.Incident incident;
  private final List<Host> replicas;
  private final NetworkClient operatorClient;

  /** The keys of generations 1 and later that the operator has set out to register. */
  private final List<SigningKey> newKeys = new ArrayList<>();

  private int openStepCount;

  /** The parts of the incident that now keep the zone from answering the ledger. */
  private int outageCount;

  private List<Host> cutOffHosts = List.of();
  private boolean isDecommissioned;
  private boolean isCommandRunning;

  /** Whether the running command names a lost watchtower. */
  private boolean isLossDeclared;

  ZoneIncident(
      RunContext context,
      Supervisor supervisor,
      Partitions partitions,
      DiskLosses disks,
      Wallets wallets,
      GroupLoss groupLoss,
      TotalLoss totalLoss,
      int zone) {
    this.context = context;
    this.supervisor = supervisor;
    this.partitions = partitions;
    this.disks = disks;
    this.wallets = wallets;
    this.groupLoss = groupLoss;
    this.totalLoss = totalLoss;
    this.zone = zone;
    this.incident = context.scenario().incidents().get(zone);
    this.replicas = context.cluster().listReplicas(zone);
    this.operatorClient = context.createClient(context.cluster().getClientHost());
  }

  void start(Duration maxDelay) {
    context.coverage().increment("incident", incident);
    scheduleStep(context.drawDuration(maxDelay), this::beginIncident);
  }

  boolean isActive() {
    return openStepCount > 0;
  }

  /** Returns how many of the zone's keys the operator may have retired. */
  int getRetirementCount() {
    return newKeys.size() + (isDecommissioned ? 1 : 0);
  }

  /** Returns whether this incident may now keep {@code anyZone} from answering the ledger. */
  boolean disrupts(int anyZone) {
    boolean isAbandoned = incident.destroysReplicas() && incident != Scenario.Incident.REBUILD;
    return (anyZone == zone && (outageCount > 0 || isRebuildBlocked()))
        || (outageCount > 0
            && !isAbandoned
            && context.cluster().listReplicas(anyZone).equals(replicas))
        || context.cluster().listWatchtowers(anyZone).stream().anyMatch(cutOffHosts::contains);
  }

  /**
   * Returns whether the zone cannot answer without the operator's command, and that command waits
   * for a lost watchtower: either directly, or through a restarted peer that has no other source.
   */
  private boolean isRebuildBlocked() {
    NodeId lost = disks.findLostWatchtower(zone).orElse(null);
    return isCommandRunning
        && lost != null
        && (incident != Scenario.Incident.KEY_ROTATION
            || context.isGaugeSet(context.getLedgerHost(), "nereid_ledger_zone_key_retired", zone))
        && (!isLossDeclared
            || context.cluster().listWatchtowers(zone).stream()
                .anyMatch(host -> context.isGaugeSet(host, "nereid_watchtower_recovering", zone)));
  }

  /** Retires the key of a lost zone that owes nothing, since no exit would ever seal it. */
  void decommissionZone(int generation) {
    if (!isDecommissioned) {
      isDecommissioned = true;
      context.coverage().increment("incident.decommissioning");
      context.cluster().submitClaim(signRetirement(generation));
    }
  }

  private void beginIncident() {
    context.traceEvent(incident + " of zone " + zone);
    switch (incident) {
      case NONE -> {}
      case KEY_ROTATION -> rotateKey(this::maybeRotateAgain);
      case REBUILD -> destroyZone(this::rebuildZone);
      case OLD_REPLICAS_RETURN -> replaceUnreachableZone();
      case DESTRUCTION -> destroyZone(this::abandonZone);
      case LEDGER_CUTOFF -> cutOffLedger();
      case LONE_WATCHTOWER -> destroyZoneWithOneCopy();
      case TWO_WATCHTOWERS_LOST -> destroyZoneUntilFallback(2);
      case ALL_WATCHTOWERS_LOST -> destroyZoneUntilFallback(3);
      case ALL_DISKS_LOST -> loseAllDisks();
    }
  }

  private void loseAllDisks() {
    outageCount++;
    openStepCount++;
    totalLoss.start(() -> openStepCount--);
  }

  private void destroyZone(Runnable onDestroyed) {
    if (groupLoss.tryDestroy(zone)) {
      outageCount++;
      onDestroyed.run();
    } else {
      scheduleStep(POLL_PERIOD, () -> destroyZone(onDestroyed));
    }
  }

  /** The holder of the last blocks reaches no peer until its disk is lost, after the seal. */
  private void destroyZoneWithOneCopy() {
    List<Host> peers = new ArrayList<>(context.cluster().listWatchtowers(zone));
    Host holder = peers.remove(context.getRandom().nextInt(peers.size()));
    // Other zones share these watchtowers, so only the copying of this zone's blocks stops.
    Cancellable partition =
        partitions.dropMessages(
            message ->
                peers.stream().map(Host::getNodeId).anyMatch(message.destination()::equals)
                    && (message.source().isReplicaOf(zone) || isRepairOfZone(message, holder)));
    outageCount++;
    Duration window = context.scenario().getChallengeWindow();
    Runnable loseHolder =
        () -> {
          if (disks.isLossAllowed(holder) && supervisor.tryHold(holder)) {
            context.traceEvent(holder + " loses its disk");
            holder.losePower();
            disks.loseDisk(holder, Fault.EMPTY_DISK);
            supervisor.release(holder);
          }
          partition.cancel();
        };
    scheduleStep(
        context.drawDuration(MAX_REACTION_TIME.dividedBy(2)),
        () ->
            destroyZone(
                () -> {
                  wallets.exitZone(zone);
                  scheduleStep(window.plus(context.drawDuration(window.dividedBy(2))), loseHolder);
                }));
  }

  /**
   * With one watchtower left, its challenges make the fallback exact. With none, a stale exit would
   * be overpaid, so the owners wait for their return. The operator retires the key at some time.
   */
  private void destroyZoneUntilFallback(int awayCount) {
    List<Host> watchtowers = new ArrayList<>(context.cluster().listWatchtowers(zone));
    // The watchtower that stays is not the one that the run loses.
    watchtowers.sort(
        Comparator.comparing(
            host -> !disks.findLostWatchtower(zone).equals(Optional.of(host.getNodeId()))));
    List<Host> away = watchtowers.subList(0, awayCount);
    List<Host> cutOff = new ArrayList<>(away);
    cutOff.addAll(replicas);
    Cancellable cutoff = partitions.block(cutOff, context.cluster().listLedgerHosts());
    outageCount++;
    Runnable endIncident =
        () -> {
          cutoff.cancel();
          wallets.exitZone(zone);
        };
    scheduleStep(
        context.drawDuration(MAX_REACTION_TIME),
        () ->
            destroyZone(
                () -> {
                  if (away.size() < watchtowers.size()) {
                    wallets.exitZone(zone);
                  }
                  runAfterFallback(endIncident, 0);
                }));
  }

  private void runAfterFallback(Runnable step, int pollCount) {
    if (context.isGaugeSet(context.getLedgerHost(), "nereid_ledger_zone_in_fallback", zone)) {
      scheduleStep(context.drawDuration(MAX_REACTION_TIME), step);
      return;
    }
    // Unless an exit or a peer's claim seals the zone first.
    if (context.getRandom().nextInt(30) == 0 || pollCount >= MAX_POLLS_BEFORE_RETIREMENT) {
      isDecommissioned = true;
      Futures.observe(
          operatorClient.getLoop(),
          operatorClient.getLedger().submit(signRetirement(0), OPERATOR_TIMEOUT),
          _ -> {},
          _ -> {});
    }
    scheduleStep(POLL_PERIOD.multipliedBy(5), () -> runAfterFallback(step, pollCount + 1));
  }

  private Claim signRetirement(int generation) {
    return new OperatorOrder(
            operatorClient.getNetworkId(), zone, new OperatorOrder.RetireKey(generation))
        .sign(context.cluster().getOperatorKey());
  }

  private boolean isRepairOfZone(SentMessage message, Host source) {
    return message.source().equals(source.getNodeId())
        && message
            .decode(PeerTopics.REPAIR_RESPONSES)
            .filter(it -> it.request().zone() == zone)
            .isPresent();
  }

  /** If the owners are slow, a watchtower's close request starts the seal countdown. */
  private void abandonZone() {
    Duration maxDelay =
        context.getRandom().nextInt(3) == 0
            ? context.scenario().getChallengeWindow()
            : MAX_REACTION_TIME;
    scheduleStep(context.drawDuration(maxDelay), () -> wallets.exitZone(zone));
  }

  /** The empty replicas may start before the key is retired, and still hold that key. */
  private void rebuildZone() {
    outageCount--;
    for (Host replica : replicas) {
      scheduleRepair(
          context.drawDuration(MAX_REACTION_TIME), () -> groupLoss.replaceReplica(replica));
    }
    scheduleRepair(
        context.drawDuration(MAX_REACTION_TIME.multipliedBy(3)),
        () -> replaceKey(this::maybeRotateAgain));
  }

  private void maybeRotateAgain() {
    if (context.getRandom().nextInt(4) == 0) {
      scheduleStep(context.drawDuration(MAX_REACTION_TIME), () -> rotateKey(this::finishRotations));
    } else {
      finishRotations();
    }
  }

  private void finishRotations() {
    if (incident == Scenario.Incident.KEY_ROTATION) {
      disks.recordLastRotation(zone, newKeys.size());
    }
  }

  /** The old replicas come back to everyone but the ledger first, so they keep the old key. */
  private void replaceUnreachableZone() {
    List<Host> others = new ArrayList<>(context.listServers());
    others.removeAll(replicas);
    Cancellable isolation = partitions.block(replicas, others);
    Cancellable ledgerCutoff = partitions.block(replicas, context.cluster().listLedgerHosts());
    scheduleRepair(context.drawDuration(MAX_REACTION_TIME), isolation::cancel);
    outageCount++;
    replaceKey(
        () -> {
          outageCount--;
          scheduleRepair(context.drawDuration(MAX_REACTION_TIME), ledgerCutoff::cancel);
        });
  }

  /** An exit that the zone cannot acknowledge seals it one challenge window later. */
  private void cutOffLedger() {
    List<Host> watchtowers = context.cluster().listWatchtowers(zone);
    List<Host> side =
        context.drawElement(
            List.of(
                replicas,
                watchtowers,
                Stream.concat(replicas.stream(), watchtowers.stream()).toList()));
    Cancellable cutoff = partitions.block(side, context.cluster().listLedgerHosts());
    wallets.fileStaleExit(zone);
    Duration window = context.scenario().getChallengeWindow();
    Duration duration =
        context.getRandom().nextBoolean()
            ? context.drawDuration(window)
            : window.plus(context.drawDuration(window.dividedBy(2)));
    context.traceEvent(side + " lose the ledger for " + duration.toMillis() + " ms");
    cutOffHosts = side;
    scheduleRepair(
        duration,
        () -> {
          cutoff.cancel();
          cutOffHosts = List.of();
        });
  }

  private void rotateKey(Runnable onDone) {
    newKeys.add(SigningKey.generate(context.getRandom()));
    runOperatorCommand(true, onDone);
  }

  private void replaceKey(Runnable onDone) {
    newKeys.add(SigningKey.generate(context.getRandom()));
    runOperatorCommand(false, onDone);
  }

  /** Repeats the command until the newest key is registered, or the zone is sealed. */
  private void runOperatorCommand(boolean isRotation, Runnable onDone) {
    openStepCount++;
    ZoneOperator operator =
        new ZoneOperator(
            operatorClient, context.cluster().getOperatorKey(), zone, context::traceEvent);
    NodeId lost = disks.findLostWatchtower(zone).orElse(null);
    Supplier<CompletableFuture<ZoneAccount>> command =
        isRotation
            ? () -> operator.rotateKey(this::installKey, lost, OPERATOR_TIMEOUT)
            : () -> operator.replaceKey(this::installKey, lost, OPERATOR_TIMEOUT);
    isCommandRunning = true;
    isLossDeclared = lost != null;
    Futures.observe(
        operatorClient.getLoop(),
        operator
            .readAccount(OPERATOR_TIMEOUT)
            .thenCompose(
                account ->
                    account.isSealed() || account.getGeneration() == newKeys.size()
                        ? CompletableFuture.completedFuture(account)
                        : command.get()),
        _ -> {
          openStepCount--;
          isCommandRunning = false;
          onDone.run();
        },
        failure -> {
          openStepCount--;
          context.traceEvent("the operator's command failed: " + failure);
          if (!(failure instanceof ClusterException)) {
            context.requireApiError("replaceKey", failure);
          }
          disks.replaceWatchtower();
          scheduleStep(POLL_PERIOD, () -> runOperatorCommand(isRotation, onDone));
        });
  }

  /** A repeated command may find its earlier order executed, and go on to the next generation. */
  private PublicKey installKey(int generation) {
    if (generation > newKeys.size()) {
      newKeys.add(SigningKey.generate(context.getRandom()));
    }
    SigningKey key = newKeys.get(generation - 1);
    if (incident == Scenario.Incident.REBUILD && generation == 1) {
      context.cluster().installZoneKey(zone, generation, new ReplicaKey(key, 1));
    } else {
      context.cluster().installZoneKey(zone, generation, key);
    }
    return key.getPublicKey();
  }

  /** Schedules a step without which the zone cannot recover. */
  private void scheduleRepair(Duration delay, Runnable step) {
    outageCount++;
    scheduleStep(
        delay,
        () -> {
          outageCount--;
          step.run();
        });
  }

  private void scheduleStep(Duration delay, Runnable step) {
    openStepCount++;
    context.schedule(
        delay,
        () -> {
          openStepCount--;
          step.run();
        });
  }
}
