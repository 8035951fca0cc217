package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.RestartMemory;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.SimulatedRestartMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Random restarts while a peer is cut off, on the same machine or another. A machine that a replica
 * has left keeps its disk and its restart memory. One replica at a time has an old or empty disk.
 */
final class RestartSchedule {
  private static final int STEP_COUNT = 40;

  /** A replica's disk at a stop, and the memory of its machine with the value at that time. */
  private record Backup(DiskImage disk, RestartMemory memory, Bytes memoryValue) {}

  private final ReplicaGroup group;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final boolean restoresMemory;
  private final Map<Host, List<Backup>> backups = new HashMap<>();
  private Host target;
  private Host damagedHost;

  private RestartSchedule(long seed, boolean restoresMemory) {
    this.group = new ReplicaGroup(seed, new SnapshotPolicy(seed % 2 == 0 ? 1000 : 20, 16_384));
    this.network = group.simulation.getNetwork();
    this.random = group.simulation.getRandom();
    this.restoresMemory = restoresMemory;
    this.target = group.hosts.getFirst();
  }

  /** With {@code restoresMemory}, backups hold the restart record, as if it were on the disk. */
  static void run(long seed, boolean restoresMemory) {
    RestartSchedule schedule = new RestartSchedule(seed, restoresMemory);
    schedule.group.waitForProgress(1);
    if (seed % 3 == 0) {
      schedule.network.setConditions(
          NetworkConditions.RELIABLE
              .withDelay(Duration.ofNanos(50_000), Duration.ofMillis(30))
              .withLoss(0.05)
              .withDuplication(0.2)
              .withReordering(0.3));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      schedule.restartTarget();
    }
    schedule.network.heal();
    schedule.network.setConditions(NetworkConditions.RELIABLE);
    schedule.group.waitForProgress(10);
  }

  private void restartTarget() {
    if (random.nextInt(5) == 0) {
      target = drawElement(group.hosts);
    }
    if (damagedHost != null && group.isCaughtUp(damagedHost)) {
      damagedHost = null;
    }
    stopTarget();
    RestartMemory memory = target.getRestartMemory();
    List<Backup> earlier = backups.computeIfAbsent(target, _ -> new ArrayList<>());
    earlier.add(new Backup(target.getDrive().copyImage(), memory, memory.read()));
    changeMachine(earlier.get(Math.max(0, earlier.size() - random.nextInt(2, 5))));
    isolateRandomPeer();
    target.start();
    runRandomTime(random.nextInt(4) == 0 ? 5 : 1_500);
    if (random.nextBoolean()) {
      isolateRandomPeer();
      runRandomTime(1_500);
    }
  }

  private void stopTarget() {
    switch (random.nextInt(8)) {
      case 0 -> target.losePower();
      case 1, 2, 3 -> {
        ReplicatedLog log = group.getReplica(target).log;
        target.getLoop().execute(() -> log.prepareShutdown(() -> {}));
        runRandomTime(300);
      }
      default -> {}
    }
    target.crash();
  }

  private void changeMachine(Backup backup) {
    int change = random.nextInt(12);
    if (change < 2) {
      target.setRestartMemory(new SimulatedRestartMemory());
    } else if (change == 2) {
      // A release without the record, or a failure to open it, leaves the machine's record as is.
      target.setRestartMemory(RestartMemory.NONE);
    } else if (change == 3) {
      target.setRestartMemory(backup.memory);
    } else if (change < 9 && (damagedHost == null || damagedHost == target)) {
      damagedHost = target;
      target.getDrive().restoreImage(backup.disk);
      if (change == 4) {
        target.getDrive().wipe();
      } else if (change > 5) {
        target.setRestartMemory(backup.memory);
        if (restoresMemory) {
          backup.memory.write(backup.memoryValue);
        }
      }
    }
  }

  private void isolateRandomPeer() {
    network.heal();
    if (random.nextInt(3) > 0) {
      network.isolate(drawElement(group.listOthers(target)));
    }
  }

  private Host drawElement(List<Host> hosts) {
    return hosts.get(random.nextInt(hosts.size()));
  }

  private void runRandomTime(int maxMillis) {
    group.simulation.runFor(Duration.ofNanos(random.nextLong(100_000, maxMillis * 1_000_000L)));
  }
}
