package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.Environment;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Random faults within the fault model: one replica at a time has an old, empty or corrupt disk.
 */
final class FaultSchedule {
  private static final int STEP_COUNT = 40;
  private static final Duration READMISSION_TIMEOUT = Duration.ofSeconds(2);

  private final ReplicaGroup group;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final Map<Host, DiskImage> images = new HashMap<>();
  private Host damagedHost;

  private FaultSchedule(ReplicaGroup group) {
    this.group = group;
    this.network = group.simulation.getNetwork();
    this.random = group.simulation.getRandom();
  }

  /** Checks safety under faults, then progress after healing. Returns the trace hash. */
  static long run(long seed, UnaryOperator<Environment> decorator) {
    var policy = new SnapshotPolicy(seed % 3 == 0 ? 1000 : 20, seed % 2 == 0 ? 1024 : 16_384);
    ReplicaGroup group = new ReplicaGroup(seed, policy, decorator);
    FaultSchedule schedule = new FaultSchedule(group);
    for (int step = 0; step < STEP_COUNT; step++) {
      group.simulation.runFor(schedule.drawDuration(step % 2 == 0 ? 1500 : 20));
      schedule.injectFault(group.hosts.get(schedule.random.nextInt(group.hosts.size())));
    }
    schedule.heal();
    schedule.network.setConditions(NetworkConditions.RELIABLE);
    for (Host host : group.hosts) {
      host.getDrive().setLatency(Duration.ofMillis(1));
      host.injectDiskFault(Integer.MAX_VALUE, Host::crash); // Replaces a pending fault.
    }
    if (group.hosts.stream().allMatch(group::isCaughtUp)) {
      schedule.expectCommandsWithout(group.hosts.get(schedule.random.nextInt(group.hosts.size())));
    }
    group.waitForProgress(10);
    for (Host host : group.hosts) {
      assertThat(host.listIoFailures()).isEmpty();
    }
    return group.simulation.getTraceHash();
  }

  /**
   * Isolates {@code host} at once. The others may stall only while one excludes a peer, which is a
   * known issue. Every exclusion must then end within 2 s of a heal, and the isolation is repeated.
   */
  private void expectCommandsWithout(Host host) {
    network.isolate(host);
    boolean mayStall = group.listOthers(host).stream().anyMatch(FaultSchedule::isExcluding);
    if (!group.tryWaitForCommands(10)) {
      assertThat(mayStall).as("an exclusion explains the stall without " + host).isTrue();
      heal();
      group.simulation.runUntil(
          () -> group.hosts.stream().noneMatch(FaultSchedule::isExcluding), READMISSION_TIMEOUT);
      network.isolate(host);
      group.waitForCommands(10);
    }
    heal();
  }

  private static boolean isExcluding(Host host) {
    return host.getMetrics().getValue("nereid_raft_excludes_peer") != 0;
  }

  private void injectFault(Host host) {
    if (damagedHost != null && group.isCaughtUp(damagedHost)) {
      damagedHost = null;
    }
    switch (random.nextInt(28)) {
      case 0 -> host.restart();
      case 1 -> {
        host.losePower();
        group.simulation.schedule(drawDuration(800), host::start);
      }
      case 2 -> {
        group.hosts.forEach(Host::losePower);
        group.hosts.forEach(Host::start);
      }
      case 3 -> {
        if (host.isRunning()) {
          host.injectDiskFault(random.nextInt(40), Host::losePower);
        }
      }
      case 4 -> {
        host.pause();
        group.simulation.schedule(drawDuration(1000), host::resume);
      }
      case 5 -> network.isolate(host);
      case 6 -> network.partitionOneWay(List.of(host), group.listOthers(host));
      case 7 -> network.partition(List.of(host), List.of(group.listOthers(host).getFirst()));
      case 8 ->
          network.setConditions(
              NetworkConditions.RELIABLE
                  .withDelay(Duration.ofNanos(50_000), drawDuration(30))
                  .withLoss(random.nextDouble(0.15))
                  .withDuplication(random.nextDouble(0.3))
                  .withReordering(random.nextDouble(0.3)));
      case 9 -> host.getDrive().setLatency(drawDuration(random.nextBoolean() ? 200 : 5));
      case 10 -> images.put(host, host.getDrive().copyImage());
      case 11 -> {
        if (group.isLeading(host) && !host.isPaused()) {
          host.getLoop().execute(() -> group.getReplica(host).log.transferLeadership(() -> {}));
        }
      }
      case 12, 13, 14 -> damageDisk(host);
      case 15 -> {
        // The worst case: the other holder of recent entries is cut off from the one that lacks
        // them.
        damageDisk(host);
        network.heal();
        group.hosts.stream().filter(group::isLeading).findFirst().ifPresent(this::isolateSoon);
      }
      case 16, 17, 18, 19 -> restartCleanly(host);
      case 20 -> group.listOthers(host).forEach(peer -> network.closeConnection(host, peer));
      case 21, 22, 23 -> restartBesideLostPeer(host);
      default -> heal();
    }
  }

  /** The restart follows the loss by up to twice the time that an exclusion takes. */
  private void restartBesideLostPeer(Host host) {
    if (random.nextBoolean()) {
      heal();
    }
    network.isolate(group.listOthers(host).get(random.nextInt(2)));
    group.simulation.runFor(drawDuration(2_000));
    if (random.nextBoolean()) {
      damageDisk(host);
    } else {
      host.losePower();
      host.start();
    }
  }

  /** One peer is often cut off, so that the restart relies on the announced shutdown. */
  private void restartCleanly(Host host) {
    if (!host.isRunning()) {
      return;
    }
    host.getLoop().execute(() -> group.getReplica(host).log.prepareShutdown(() -> {}));
    group.simulation.runFor(drawDuration(100));
    if (random.nextBoolean()) {
      network.isolate(group.listOthers(host).get(random.nextInt(2)));
    }
    host.crash();
    if (random.nextBoolean()) {
      damageDisk(host);
    }
    host.start();
  }

  private void isolateSoon(Host host) {
    group.simulation.runFor(drawDuration(10));
    network.isolate(host);
  }

  private void damageDisk(Host host) {
    if (damagedHost != null && damagedHost != host) {
      return;
    }
    damagedHost = host;
    host.losePower();
    switch (random.nextInt(3)) {
      case 0 -> host.getDrive().wipe();
      case 1 -> host.getDrive().corruptRandomFile();
      default ->
          host.getDrive().restoreImage(images.getOrDefault(host, new DiskImage(new TreeMap<>())));
    }
    host.start();
  }

  private void heal() {
    network.heal();
    group.hosts.forEach(Host::resume);
    group.hosts.forEach(Host::start);
  }

  private Duration drawDuration(int maxMillis) {
    return Duration.ofNanos(random.nextLong(100_000, maxMillis * 1_000_000L));
  }
}
