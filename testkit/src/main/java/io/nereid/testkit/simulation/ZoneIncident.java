package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.ClusterException;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.Cancellable;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries out the scenario's {@link Scenario.Incident}, including the operator's part. */
final class ZoneIncident {
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);
  private static final Duration OPERATOR_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_REACTION_TIME = Duration.ofSeconds(2);

  private final RunContext context;
  private final Supervisor supervisor;
  private final Partitions partitions;
  private final DiskLosses disks;
  private final Wallets wallets;
  private final int zone;
  private final List<Host> replicas;
  private final NetworkClient operatorClient;
  private final SigningKey nextKey;
  private int openStepCount;
  private boolean isKeyReplaced;

  ZoneIncident(
      RunContext context,
      Supervisor supervisor,
      Partitions partitions,
      DiskLosses disks,
      Wallets wallets) {
    this.context = context;
    this.supervisor = supervisor;
    this.partitions = partitions;
    this.disks = disks;
    this.wallets = wallets;
    this.zone = context.getRandom().nextInt(context.getZoneCount());
    this.replicas = context.cluster().listReplicas(zone);
    this.operatorClient = context.createClient(context.cluster().getClientHost());
    this.nextKey = SigningKey.generate(context.getRandom());
  }

  void start(Duration delay) {
    context.coverage().increment("incident", context.scenario().incident());
    scheduleStep(delay, this::beginIncident);
  }

  boolean isActive() {
    return openStepCount > 0;
  }

  /** Returns whether the operator may have retired the key of {@code otherZone}. */
  boolean isKeyReplaced(int otherZone) {
    return isKeyReplaced && otherZone == zone;
  }

  private void beginIncident() {
    context.traceEvent(context.scenario().incident() + " of zone " + zone);
    switch (context.scenario().incident()) {
      case NONE -> {}
      case KEY_ROTATION -> replaceKey(() -> {});
      case REBUILD -> destroyZone(this::rebuildZone);
      case OLD_REPLICAS_RETURN -> replaceUnreachableZone();
      case DESTRUCTION -> destroyZone(() -> wallets.exitZone(zone));
      case LEDGER_CUTOFF -> cutOffLedger();
    }
  }

  /** Waits for the faults that hold replicas, since their end would start them again. */
  private void destroyZone(Runnable onDestroyed) {
    if (replicas.stream().anyMatch(supervisor::isHeld)) {
      scheduleStep(POLL_PERIOD, () -> destroyZone(onDestroyed));
      return;
    }
    context.traceEvent("zone " + zone + " is destroyed");
    for (Host replica : replicas) {
      supervisor.tryHold(replica);
      replica.losePower();
      replica.getDrive().wipe();
    }
    disks.recordZoneLoss(zone);
    onDestroyed.run();
  }

  /** The empty replicas may start before the key is retired, and still hold that key. */
  private void rebuildZone() {
    for (Host replica : replicas) {
      scheduleStep(context.drawDuration(MAX_REACTION_TIME), () -> supervisor.release(replica));
    }
    scheduleStep(
        context.drawDuration(MAX_REACTION_TIME.multipliedBy(2)), () -> replaceKey(() -> {}));
  }

  /** The old replicas come back to everyone but the ledger first, so they keep the old key. */
  private void replaceUnreachableZone() {
    List<Host> others = new ArrayList<>(context.listServers());
    others.removeAll(replicas);
    Cancellable isolation = partitions.block(replicas, others);
    Cancellable ledgerCutoff = partitions.block(replicas, List.of(context.getLedgerHost()));
    scheduleStep(context.drawDuration(MAX_REACTION_TIME), isolation::cancel);
    replaceKey(() -> scheduleStep(context.drawDuration(MAX_REACTION_TIME), ledgerCutoff::cancel));
  }

  /** An exit that the zone cannot acknowledge seals it one challenge window later. */
  private void cutOffLedger() {
    List<Host> side = new ArrayList<>(replicas);
    if (context.getRandom().nextInt(3) == 0) {
      side.addAll(context.cluster().listWatchtowers(zone));
    }
    Cancellable cutoff = partitions.block(side, List.of(context.getLedgerHost()));
    wallets.fileStaleExit(zone);
    Duration window = context.scenario().getChallengeWindow();
    Duration duration =
        context.getRandom().nextBoolean()
            ? context.drawDuration(window)
            : window.plus(context.drawDuration(window.dividedBy(2)));
    context.traceEvent(side + " lose the ledger for " + duration.toMillis() + " ms");
    scheduleStep(duration, cutoff::cancel);
  }

  /** Repeats the operator's command until the key is replaced, or the zone is sealed. */
  private void replaceKey(Runnable onDone) {
    isKeyReplaced = true;
    openStepCount++;
    ZoneOperator operator =
        new ZoneOperator(
            operatorClient, context.cluster().getOperatorKey(), zone, context::traceEvent);
    Futures.observe(
        operatorClient.getLoop(),
        operator
            .readAccount(OPERATOR_TIMEOUT)
            .thenCompose(
                account ->
                    account.isSealed() || account.getGeneration() > 0
                        ? CompletableFuture.completedFuture(account)
                        : operator.replaceKey(this::installKey, null, OPERATOR_TIMEOUT)),
        _ -> {
          openStepCount--;
          onDone.run();
        },
        failure -> {
          openStepCount--;
          context.traceEvent("the operator's command failed: " + failure);
          if (!(failure instanceof ClusterException)) {
            context.requireApiError("replaceKey", failure);
          }
          scheduleStep(POLL_PERIOD, () -> replaceKey(onDone));
        });
  }

  private PublicKey installKey(int generation) {
    context.cluster().installZoneKey(zone, generation, nextKey);
    return nextKey.getPublicKey();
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
