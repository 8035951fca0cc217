package io.nereid.replication;

import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One replica runs on two hosts with any disks, amid long delays and losses of single message
 * types. {@link ReplicaGroup} throws if a commit is replaced.
 */
class RandomOverlapTest extends RunningGroupFixture {
  private static final int STEP_COUNT = 60;

  private final List<Host> hosts = new ArrayList<>();
  private final List<DiskImage> images = new ArrayList<>();
  private RandomGenerator random;
  private Host spare;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("nereid.seeds", 120));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryCommitAndRecovers(long seed) {
    startGroup(seed, new SnapshotPolicy(seed % 2 == 0 ? 1_000 : 20, 1_024));
    group.proposalInterval = Duration.ofMillis(40);
    random = simulation.getRandom();
    spare = simulation.addSpareHost(follower.getNodeId(), env -> group.startReplica(env, 0));
    hosts.addAll(group.hosts);
    hosts.add(spare);
    images.add(spare.getDrive().copyImage());
    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextBoolean()) {
        network.heal();
        network.isolate(drawElement(List.of(leader, otherFollower)));
      }
      injectFault(drawElement(hosts));
      runMillis(random.nextInt(1, drawElement(List.of(4, 100, 1_500, 2_500))));
    }

    spare.crash();
    network.heal();
    network.setConditions(NetworkConditions.RELIABLE);
    follower.crash();
    for (Host host : group.hosts) {
      host.getDrive().setLatency(Duration.ofMillis(1));
      moveAddress(host);
    }
    group.waitForProgress(10);
  }

  private void injectFault(Host host) {
    Host other = drawElement(hosts);
    Host faulty = random.nextBoolean() ? spare : follower;
    switch (random.nextInt(19)) {
      case 0, 1 -> {
        network.heal();
        network.isolate(drawElement(group.hosts));
      }
      case 2 -> network.partitionOneWay(List.of(host), List.of(other));
      case 3 -> {
        network.heal();
        network.partition(List.of(host), List.of(other));
      }
      case 4 -> {
        Class<?> type = drawElement(List.of(Message.class.getPermittedSubclasses()));
        network.dropMessages(
            sent ->
                sent.destination().equals(host.getNodeId())
                    && type.isInstance(ReplicaGroup.decode(sent)));
      }
      case 5 ->
          network.setConditions(
              host,
              other,
              NetworkConditions.RELIABLE
                  .withDelay(Duration.ofNanos(50_000), Duration.ofMillis(random.nextInt(1, 300)))
                  .withDuplication(0.3)
                  .withReordering(0.3));
      case 6 -> network.setConditions(NetworkConditions.RELIABLE);
      case 7 -> {
        host.losePower();
        host.start();
      }
      case 9 -> images.add(faulty.getDrive().copyImage());
      case 8, 10, 11 -> {
        faulty.losePower();
        faulty.getDrive().restoreImage(drawElement(images));
        moveAddress(faulty);
      }
      case 12, 13 -> moveAddress(faulty);
      case 14 -> faulty.pause();
      case 15 -> host.getDrive().setLatency(Duration.ofMillis(random.nextInt(1, 60)));
      case 16 -> faulty.crash();
      case 17 -> {
        host.pause(); // For long enough that it drops the records that it holds.
        runMillis(5_500);
        host.resume();
      }
      default -> network.heal();
    }
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
