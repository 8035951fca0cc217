package io.nereid.testkit.simulation;

import io.nereid.harness.SimulatedCluster;
import io.nereid.harness.SimulatedMoves;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.probe.FinalReads;
import io.nereid.testkit.check.probe.LedgerProbe;
import io.nereid.testkit.check.probe.ProbeContext;
import io.nereid.testkit.check.probe.ReadProbe;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed: a start, rounds of faults under a workload, and a healed phase. */
public final class SimulationRun {
  /**
   * The time without faults between two rounds. A round lasts less than half a challenge window, so
   * it ends no watchtower's lease.
   */
  private static final Duration ROUND_GAP = Duration.ofSeconds(3);

  private static final Duration READ_PERIOD = Duration.ofMillis(40);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_ROUNDS = 12;

  /** A fallback begins after 100 blocks, and the ledger may run only in the gaps between rounds. */
  private static final int MAX_ROUNDS_UNTIL_FALLBACK = 24;

  private static final int MAX_FINAL_READS = 5;

  /** What a script acts on. */
  record Controls(
      RunContext context, Supervisor supervisor, Partitions partitions, Wallets wallets) {}

  private final RunContext context;
  private final Simulation simulation;
  private final Supervisor supervisor;
  private final TrafficObserver traffic;
  private final Wallets wallets;
  private final Partitions partitions;
  private final FaultInjector faults;
  private final RollingUpgrade upgrade;
  private final DiskLosses disks;
  private final List<ZoneIncident> incidents = new ArrayList<>();
  private final ProbeContext probes;
  private final LedgerProbe ledger;
  private final @Nullable MovingZones moves;
  private boolean areMovesEnded;
  private boolean isHealed;

  private SimulationRun(
      long seed,
      Function<RandomGenerator, Scenario> scenarioSource,
      boolean allowsMoves,
      Consumer<String> trace) {
    simulation = new Simulation(seed);
    Scenario scenario = scenarioSource.apply(simulation.getRandom());
    trace.accept(scenario.toString());
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            scenario.cluster(),
            scenario.zoneOptions(),
            SharedBucket.configureStore(simulation, scenario.storeOptions(), () -> isHealed));
    HistoryChecker checker =
        new HistoryChecker(cluster.getGenesis(), () -> simulation.getElapsedTime().toMillis());
    context = new RunContext(scenario, cluster, checker, new Coverage(), trace);
    SimulatedMoves gossip = cluster.enableGossip();
    moves =
        allowsMoves && MovingZones.isPossible(scenario) ? new MovingZones(context, gossip) : null;
    traffic = new TrafficObserver(context);
    wallets = new Wallets(context, traffic);
    supervisor = new Supervisor(context);
    upgrade = new RollingUpgrade(context, supervisor, traffic);
    partitions = new Partitions(simulation.getNetwork());
    disks = new DiskLosses(context, supervisor, wallets);
    faults =
        new FaultInjector(context, supervisor, partitions, disks, traffic, wallets.listHosts());
    probes =
        new ProbeContext(context.createClient(cluster.getClientHost()), checker, wallets::getKey);
    Map<List<Integer>, GroupLoss> losses = new HashMap<>();
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      GroupLoss loss =
          losses.computeIfAbsent(
              cluster.getTopology().getGroup(zone),
              zones -> new GroupLoss(context, supervisor, disks, zones));
      TotalLoss totalLoss =
          new TotalLoss(context, supervisor, partitions, wallets, traffic, probes, zone);
      incidents.add(
          new ZoneIncident(context, supervisor, partitions, disks, wallets, loss, totalLoss, zone));
    }

    ledger = new LedgerProbe(probes);
  }

  /** Runs {@code seed} on the calling thread, and describes its events to {@code trace}. */
  public static RunResult runSeed(long seed, Consumer<String> trace) {
    SimulationRun run = new SimulationRun(seed, Scenario::draw, true, trace);
    return run.runPhases(run::injectRandomFaults);
  }

  /** Like {@link #runSeed}, with a scenario in which zones move. An even seed has two groups. */
  static RunResult runMoves(long seed, Consumer<String> trace) {
    Function<RandomGenerator, Scenario> source =
        random ->
            Stream.generate(() -> Scenario.draw(random))
                .filter(MovingZones::isPossible)
                .filter(it -> seed % 2 != 0 || it.cluster().zoneCount() > it.cluster().groupSize())
                .findFirst()
                .orElseThrow();
    SimulationRun run = new SimulationRun(seed, source, true, trace);
    return run.runPhases(run::injectRandomFaults);
  }

  /**
   * Runs {@code script} instead of the random workload and faults, before the same healed phase.
   */
  static RunResult runScript(long seed, Scenario scenario, Consumer<Controls> script) {
    SimulationRun run = new SimulationRun(seed, _ -> scenario, false, _ -> {});
    return run.runPhases(
        () ->
            script.accept(new Controls(run.context, run.supervisor, run.partitions, run.wallets)));
  }

  private RunResult runPhases(Runnable injectFaults) {
    try {
      fundChannels();
      StreamMonitor streams =
          new StreamMonitor(context, probes, context.drawElement(wallets.listChannels()));
      runFaultPhase(injectFaults);
      runHealedPhase(streams);
    } catch (RuntimeException | AssertionError e) {
      StringWriter stackTrace = new StringWriter();
      e.printStackTrace(new PrintWriter(stackTrace));
      context.traceEvent(stackTrace.toString());
      context.checker().reportViolation("P4", "NoException", e.toString());
    }
    return new RunResult(
        simulation.getSeed(),
        simulation.getTraceHash(),
        simulation.getElapsedTime().toMillis(),
        context.checker().listViolations(),
        context.coverage().toMap());
  }

  private void fundChannels() {
    SigningKey treasuryKey = context.cluster().getTreasuryKey();
    Hash networkId = probes.network().getNetworkId();
    List<Claim> deposits =
        wallets.listChannels().stream()
            .map(
                channel ->
                    new DepositOrder(
                        networkId, treasuryKey.getPublicKey(), channel, Wallets.DEPOSIT, Hash.ZERO))
            .<Claim>map(order -> order.sign(treasuryKey))
            .toList();
    context.cluster().await(probes.network().getLedger().submitAll(deposits, TIMEOUT));
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      int fundedZone = zone;
      context
          .cluster()
          .pollUntil(
              "the deposits in zone " + zone,
              TIMEOUT,
              () ->
                  supervisor
                      .findLeader(fundedZone)
                      .map(leader -> NodeId.ofReplica(fundedZone, leader.getNodeId().index()))
                      .flatMap(context.cluster()::findStatus)
                      .filter(it -> it.channelCount() > 0 && it.releasedHeight() == it.height()));
    }
  }

  private void runFaultPhase(Runnable injectFaults) {
    List<Address> channels = wallets.listChannels();
    ReadProbe reads = new ReadProbe(probes);
    List<Cancellable> clients =
        List.of(ledger.start(), reads.start(READ_PERIOD, () -> context.drawElement(channels)));
    context.checker().recordFault();
    injectFaults.run();
    isHealed = true;
    clients.forEach(Cancellable::cancel);
    context.checker().recordHeal();
    context.traceEvent("all faults have ended");
    if (context.coverage().toMap().keySet().stream().anyMatch(it -> it.startsWith("site."))) {
      context.coverage().increment("site.runs");
    }
    context.coverage().add("read.answers", reads.getAnswerCount());
  }

  private void injectRandomFaults() {
    // Few grants are logged once the faults and the exits have begun.
    wallets.addDevices();
    simulation.runFor(Duration.ofMillis(200));
    if (SiteOutage.isSelected(simulation.getSeed(), context.scenario())) {
      new SiteOutage(context, supervisor, partitions, disks, wallets).run();
    }
    Duration roundLength = context.scenario().getChallengeWindow().multipliedBy(2).dividedBy(5);
    wallets.startWorkload(() -> !isHealed, roundLength);
    for (int zone = 0; zone < incidents.size(); zone++) {
      incidents.get(zone).start(roundLength);
      new SealMonitor(context, zone, this::hasFault).start();
      new LostWatchtowerMonitor(context, disks, zone).start();
    }
    if (context.scenario().losesWatchtower()) {
      List<Host> candidates = context.cluster().listWatchtowers(0);
      // That incident needs the challenges of the last one, without which the fallback overpays.
      boolean keepsLast =
          context.scenario().incidents().getFirst() == Scenario.Incident.TWO_WATCHTOWERS_LOST;
      Host watchtower = context.drawElement(keepsLast ? candidates.subList(0, 2) : candidates);
      context.schedule(context.drawDuration(roundLength), () -> disks.loseWatchtower(watchtower));
    }
    if (context.scenario().hasUpgrade()) {
      upgrade.start(roundLength);
    }
    if (moves != null) {
      moves.start(() -> areMovesEnded);
    }
    Map<Host, DiskImage> initialBackups = disks.copyWatchtowerDisks();
    runRounds(roundLength);
    areMovesEnded = true;
    if (moves != null
        && !hasViolation()
        && !simulation.tryRunUntil(() -> !moves.isActive(), TIMEOUT)) {
      context.reportViolation(
          "P4", "Progress", "a move has not finished " + TIMEOUT + " after the faults");
    }
    if (context.scenario().incidents().contains(Scenario.Incident.KEY_ROTATION)) {
      simulation.runFor(ROUND_GAP);
      disks.restoreAfterRotation(initialBackups);
    }
  }

  private void runRounds(Duration roundLength) {
    boolean awaitsFallback =
        context.scenario().incidents().stream().anyMatch(Scenario.Incident::losesWatchtowerQuorum);
    int maxRoundCount = awaitsFallback ? MAX_ROUNDS_UNTIL_FALLBACK : MAX_ROUNDS;
    for (int round = 1; !hasViolation(); round++) {
      faults.startRound(roundLength);
      simulation.runFor(roundLength);
      boolean mayEnd = round >= context.scenario().minRoundCount();
      if (simulation.tryRunUntil(
          () -> mayEnd && incidents.stream().noneMatch(ZoneIncident::isActive), ROUND_GAP)) {
        return;
      }
      if (round == maxRoundCount) {
        context.reportViolation(
            "P4", "Progress", "an incident has not ended after " + round + " rounds");
      }
    }
  }

  private void runHealedPhase(StreamMonitor streams) {
    SimulatedCluster cluster = context.cluster();
    HealedPhase healed =
        new HealedPhase(context, wallets, probes.network(), ledger, traffic, incidents);
    healed.checkProgress();
    if (context.scenario().hasReadFlood() && !hasViolation()) {
      new ReadOverload(context, partitions, probes, wallets).checkProgress();
    }
    if (hasViolation()) {
      return;
    }
    for (int attempt = 1; !tryFinalReads(healed, streams); attempt++) {
      if (attempt == MAX_FINAL_READS) {
        context.reportViolation("P3", "Settlement", "money still moves after the settlement");
        return;
      }
      context.coverage().increment("read.final_repeats");
    }
    streams.finish();
    supervisor.finish();
    if (context.checker().finish().isEmpty()) {
      cluster.await(ledger.readNextAudit(TIMEOUT));
    }
    context.coverage().add("audit.verified", ledger.getAuditCount());
    context.coverage().add("ledger.exits_paid", context.checker().countExitsPaidExactly());
  }

  /**
   * The final checks add up many reads, which agree only if no money moved between them. Returns
   * false if some did: a client's request from the fault phase can arrive seconds after the heal.
   */
  private boolean tryFinalReads(HealedPhase healed, StreamMonitor streams) {
    HealedPhase.Activity settled = healed.checkSettlement();
    context.cluster().await(new FinalReads(probes).readEverything());
    LedgerHead head = context.cluster().await(ledger.readBlocks());
    Int128 supply = healed.readSupply(head);
    streams.checkProgress(head);
    wallets.listHonestWallets().forEach(wallet -> healed.checkVerdicts(wallet, head));
    if (!hasViolation()
        && !healed.getActivity(context.cluster().await(ledger.readBlocks())).equals(settled)) {
      return false;
    }
    healed.checkSupply(supply);
    checkKeys(head);
    if (context.scenario().hasUpgrade()) {
      upgrade.checkCompletion(head);
    }
    return true;
  }

  /** P2: no claim that anyone can make from an honest history retires a key. */
  private void checkKeys(LedgerHead head) {
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      ZoneAccount account = head.getZone(zone);
      context.coverage().add("ledger.fallbacks", head.getDisputes(zone).isInFallback() ? 1 : 0);
      context.coverage().add("ledger.seals", account.isSealed() ? 1 : 0);
      context.coverage().add("zone.rebuilds", account.isSealed() ? 0 : account.getGeneration());
      account.reclaimed().forEach(it -> context.coverage().add("ledger.deliveries", it.count()));
      long retiredCount = account.keys().stream().filter(ZoneKey::retired).count();
      if (retiredCount > incidents.get(zone).getRetirementCount()) {
        context.reportViolation(
            "P2", "NoEquivocationClaim", "zone " + zone + " has the keys " + account.keys());
      }
    }
  }

  private boolean hasFault(int zone) {
    return faults.isRoundActive() || incidents.stream().anyMatch(it -> it.disrupts(zone));
  }

  private boolean hasViolation() {
    return !context.checker().listViolations().isEmpty();
  }
}
