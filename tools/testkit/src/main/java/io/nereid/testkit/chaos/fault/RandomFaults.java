package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Overlapping faults. Each round takes at most one for a zone's replicas, one for the watchtowers,
 * one for the ledger, one for the network and one for the clocks. So no group of three loses more
 * than one disk before it has recovered, which is the fault model.
 */
public final class RandomFaults implements Scenario {
  private static final List<Fault> DISK_FAULTS =
      List.of(
          DiskFaults::emptyDisk,
          DiskFaults::restoreOldDisk,
          DiskFaults::corruptDisk,
          DiskFaults::fillDisk);
  private static final List<Fault> REPLICA_FAULTS =
      List.of(ProcessFaults::killLeader, ProcessFaults::pauseLeader, ProcessFaults::killZone);
  private static final List<Fault> NETWORK_FAULTS =
      List.of(NetworkFaults::partitionNodes, NetworkFaults::partitionOneWay);

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
    return Agents.install(ClockAgent.class, NetworkFaults.addWatchtowers(options), directory);
  }

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    do {
      runConcurrently(drawFaults(run), run.getRandom());
      run.waitUntilHealthy();
    } while (!run.isDurationElapsed());
  }

  private static List<Runnable> drawFaults(ChaosRun run) {
    Random random = run.getRandom();
    if (random.nextInt(12) == 0) {
      return List.of(bindFault(run, ProcessFaults::killAll, 0, 0));
    }
    List<Runnable> faults = new ArrayList<>();
    while (faults.isEmpty()) {
      for (int zone : chooseZonePerTriple(run)) {
        if (random.nextBoolean()) {
          Fault fault = chooseFault(random, random.nextBoolean() ? DISK_FAULTS : REPLICA_FAULTS);
          faults.add(bindFault(run, fault, zone, 2 * random.nextInt(6)));
        }
      }
      Fault watchtowerFault =
          random.nextBoolean() ? chooseFault(random, DISK_FAULTS) : ProcessFaults::loseWatchtower;
      addSometimes(run, faults, 0.4, watchtowerFault, 2 * random.nextInt(6) + 1);
      addSometimes(run, faults, 0.2, ProcessFaults::stopLedger, random.nextInt(12));
      addSometimes(run, faults, 0.5, chooseFault(random, NETWORK_FAULTS), random.nextInt(12));
      addSometimes(run, faults, 0.2, ClockFaults::skewClocks, random.nextInt(12));
    }
    return faults;
  }

  /** Zones on the same servers share their processes, so only one of them gets a fault. */
  private static List<Integer> chooseZonePerTriple(ChaosRun run) {
    Map<Set<String>, List<Integer>> zonesByProcesses = new LinkedHashMap<>();
    for (int zone = 0; zone < run.getOptions().zoneCount(); zone++) {
      Set<String> processes =
          NodeId.listReplicas(zone).stream()
              .map(replica -> run.getCluster().getNode(replica).getProcessName())
              .collect(Collectors.toSet());
      zonesByProcesses.computeIfAbsent(processes, _ -> new ArrayList<>()).add(zone);
    }
    return zonesByProcesses.values().stream()
        .map(
            zones ->
                zones.size() == 1
                    ? zones.getFirst()
                    : zones.get(run.getRandom().nextInt(zones.size())))
        .toList();
  }

  private static void addSometimes(
      ChaosRun run, List<Runnable> faults, double probability, Fault fault, int variant) {
    if (run.getRandom().nextDouble() < probability) {
      faults.add(
          bindFault(run, fault, run.getRandom().nextInt(run.getOptions().zoneCount()), variant));
    }
  }

  private static Fault chooseFault(Random random, List<Fault> faults) {
    return faults.get(random.nextInt(faults.size()));
  }

  private static Runnable bindFault(ChaosRun run, Fault fault, int zone, int variant) {
    Round round = new Round(run, zone, variant, false, new Random(run.getRandom().nextLong()));
    return () -> fault.inject(round);
  }

  private static void runConcurrently(List<Runnable> faults, Random random) {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> running = new ArrayList<>();
      for (Runnable fault : faults) {
        long delay = random.nextInt(3_000);
        running.add(
            CompletableFuture.runAsync(
                fault, CompletableFuture.delayedExecutor(delay, TimeUnit.MILLISECONDS, threads)));
      }
      CompletableFuture.allOf(running.toArray(CompletableFuture<?>[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
