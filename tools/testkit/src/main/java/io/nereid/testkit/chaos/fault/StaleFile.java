package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.StoreSettings;
import io.nereid.node.config.ZoneSettings;
import io.nereid.protocol.core.Address;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.check.probe.DirectClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Gives each kind of file of one replica and one watchtower each {@link FileFault}, while the node
 * runs and while it is stopped. After each, the zone depends on that node and rotates its key.
 * After each pass over the kinds, the watchtower serves a whole history, and the zone is rebuilt.
 */
public final class StaleFile implements Scenario {
  /**
   * Small enough that every kind of file exists, in several versions, after a few seconds of load.
   */
  private static final ZoneSettings ZONE_SETTINGS =
      new ZoneSettings(new SnapshotPolicy(200, 64 << 10), 200L, null, null);

  private static final StoreSettings STORE_SETTINGS =
      new StoreSettings(500, null, 64L << 10, 128 << 10, 2, 1L << 20);

  /** The kinds that appear last. The scenario also covers any other that exists by then. */
  private static final List<String> LATE_KINDS =
      List.of(
          "generation-N/snapshot-N-N",
          "archive/network-N/zone-N/N/N-N-N-N.pack",
          "archive/network-N/index/watchtower-N/N-N.part",
          "snapshots/zone-N/N-N-N",
          "totals/zone-N");

  private static final int MAX_ELECTIONS = 20;

  private record Target(DamagedNode node, String kind) {}

  private final List<FileFault> faults;

  public StaleFile(List<FileFault> faults) {
    this.faults = faults;
  }

  /** Each key change waits for several blocks, and no process lives long enough to gain from C2. */
  @Override
  public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
    return Agents.install(
        DiskAgent.class,
        options
            .withBlockInterval(Duration.ofMillis(250))
            .withChallengeWindow(3_600)
            .withJvmOptions(_ -> List.of("-XX:TieredStopAtLevel=1")),
        directory);
  }

  @Override
  public void run(ChaosRun run) {
    Round round =
        new Round(run, run.getOptions().workload().findBusiestZone(), 0, true, run.getRandom());
    List<NodeId> replicas = round.listReplicas();
    // A zone's downloads start at this watchtower.
    List<NodeId> watchtowers = new ArrayList<>(round.listWatchtowers(round.zone()));
    Collections.rotate(watchtowers, -round.zone());
    run.waitUntilHealthy();
    Stream.concat(replicas.stream(), watchtowers.stream()).forEach(node -> shrinkFiles(run, node));
    try (var _ = run.beginFault("restart", "every node")) {
      run.getCluster().killAll();
      run.getCluster().listProcesses().forEach(run.getCluster()::start);
      run.waitUntilHealthy();
    }
    // Always the same two, since damage that nothing has read may remain.
    List<DamagedNode> nodes =
        Stream.of(replicas, watchtowers)
            .map(group -> new DamagedNode(round, group.get(0), group.get(1)))
            .toList();
    Waits.waitUntil(
        "the files " + LATE_KINDS,
        () -> listTargets(nodes).stream().map(Target::kind).toList().containsAll(LATE_KINDS));
    List<Target> targets = listTargets(nodes);
    run.recordMeasurement("file_kinds", targets.size());

    for (FileFault fault : faults) {
      for (boolean isRunning : List.of(true, false)) {
        damageEachKind(round, targets, fault, isRunning);
        if (isRunning) {
          // A start reads the files that the running process did not.
          nodes.forEach(node -> restartNode(run, node.getNode()));
        }
        expectRepair(round, watchtowers.getFirst());
        rebuildGroup(round);
      }
    }
    Agents.writeSetting(DiskAgent.class, round, watchtowers.getFirst(), DiskAgent.Faults.NONE);
  }

  private static List<Target> listTargets(List<DamagedNode> nodes) {
    return nodes.stream()
        .flatMap(node -> node.listKinds().stream().map(kind -> new Target(node, kind)))
        .toList();
  }

  private static void damageEachKind(
      Round round, List<Target> targets, FileFault fault, boolean isRunning) {
    Iterator<DiskImage> copies = targets.stream().map(it -> it.node.copyFiles(it.kind)).iterator();
    DiskImage nextCopy = copies.next();
    round.holdFault();
    for (Target target : targets) {
      // Each copy is taken one step ahead, so that it is old but recent.
      DiskImage earlier = nextCopy;
      nextCopy = copies.hasNext() ? copies.next() : earlier;
      NodeId node = target.node.getNode();
      target.node.injectFault(target.kind, fault, isRunning, earlier);
      round.run().waitUntilHealthy();
      DiskFaults.expectQuorumMember(round, node);
      if (node.role() == NodeId.Role.ZONE) {
        electLeader(round, node);
      }
      try (var _ = round.run().beginFault("rotate-key", "zone " + round.zone())) {
        round.run().waitUntilHealthy();
        round.run().replaceKeys(ZoneOperator.KeyChange.ROTATION, List.of(round.zone()));
        round.run().waitUntilHealthy();
      }
    }
  }

  private static void shrinkFiles(ChaosRun run, NodeId node) {
    NodeDirectory directory = run.getCluster().getDeployment().getNodeDirectory(node);
    NodeDirectory.Settings settings = directory.readSettings();
    boolean isReplica = node.role() == NodeId.Role.ZONE;
    JsonFiles.write(
        directory.path().resolve("node.json"),
        new NodeDirectory.Settings(
            settings.version(),
            node,
            settings.bindAddress(),
            settings.workerCount(),
            isReplica ? ZONE_SETTINGS : null,
            isReplica ? null : STORE_SETTINGS,
            settings.fallbackWindow(),
            null));
  }

  private static void restartNode(ChaosRun run, NodeId node) {
    try (var _ = run.beginFault("restart", node)) {
      run.getCluster().restart(node);
    }
    run.waitUntilHealthy();
  }

  private static void electLeader(Round round, NodeId node) {
    for (int count = 0; count < MAX_ELECTIONS; count++) {
      NodeId leader = round.findLeader();
      if (leader.equals(node)) {
        round.expectPayments();
        return;
      }
      DiskFaults.expectPaymentsWithout(round, leader);
      round.run().waitUntilHealthy();
    }
    throw new ScenarioFailure(node + " won none of " + MAX_ELECTIONS + " elections");
  }

  /** The hot merchant has a credit in nearly every segment and index run. */
  private static void expectRepair(Round round, NodeId watchtower) {
    ChaosRun run = round.run();
    Address merchant = LoadPhases.getHotMerchant(run);
    DirectClient client = new DirectClient(run.getClients().getProbeContext());
    AtomicLong readCount = new AtomicLong();
    long creditCount = run.getChecker().beginRead(merchant).creditSequence();
    Waits.waitUntil(
        watchtower + " serves the " + creditCount + " credits of " + merchant,
        () -> {
          int pageSize =
              run.getClients()
                  .call(
                      _ ->
                          client
                              .readCredits(watchtower, merchant, readCount.get() + 1)
                              .handle((page, _) -> page == null ? 0 : page.credits().size()));
          return readCount.addAndGet(pageSize) >= creditCount;
        });
    run.waitUntilChecksPass();
  }

  private static void rebuildGroup(Round round) {
    ChaosRun run = round.run();
    LocalCluster cluster = round.getCluster();
    try (var _ = run.beginFault("rebuild", "zone " + round.zone())) {
      round.listReplicas().forEach(cluster::kill);
      round.listReplicas().forEach(node -> Directories.deleteTree(cluster.getDataDirectory(node)));
      round.listReplicas().forEach(cluster::start);
      run.waitUntilListening(round.listReplicas());
      run.replaceKeys(
          ZoneOperator.KeyChange.REVOCATION,
          cluster.getClientConfig().topology().getGroup(round.zone()));
      run.waitUntilHealthy();
    }
  }
}
