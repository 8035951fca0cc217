package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.read.ArchiveStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults under load: released blocks are never lost, and every watchtower catches up. */
class StoreFaultTest {
  private static final int FAULT_COUNT = 12;

  /** {@code -Dnereid.seeds=N} runs more. Seed 129 restarts a watchtower between two reads. */
  static LongStream listSeeds() {
    return LongStream.concat(
        LongStream.of(129), LongStream.rangeClosed(1, Long.getLong("nereid.seeds", 8)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void releasedBlocksSurviveFaults(long seed) {
    new Scenario(seed).run();
  }

  private static final class Scenario {
    private final StoreFixture fixture;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Leader> leaders = new ArrayList<>();
    private final List<DiskImage> oldImages = new ArrayList<>();

    /** The only watchtower that may lack what it acknowledged. */
    private int faultyDiskIndex;

    Scenario(long seed) {
      fixture = new StoreFixture(seed);

      simulation = fixture.simulation;
      random = simulation.getRandom();
      fixture.zones.forEach(zone -> leaders.add(fixture.new Leader(zone, 0, 0)));
      fixture.watchtowers.forEach(host -> oldImages.add(host.getDrive().copyImage()));
    }

    void run() {
      SimulatedNetwork network = simulation.getNetwork();
      network.setConditions(
          NetworkConditions.RELIABLE.withLoss(0.03).withDuplication(0.03).withReordering(0.1));
      for (int i = 0; i < FAULT_COUNT; i++) {
        injectFault();
        for (int step = random.nextInt(5, 40); step > 0; step--) {
          leaders.get(random.nextInt(leaders.size())).appendBlocks(random.nextInt(4));
          simulation.runFor(Duration.ofMillis(random.nextInt(60)));
          assertReleasedBlocksAreStored();
        }
        network.heal();
        startWatchtowers();
      }
      fixture.watchtowers.forEach(host -> host.getDrive().setLatency(Duration.ofMillis(1)));
      for (int attempt = 0; attempt < FAULT_COUNT; attempt++) {
        leaders.forEach(leader -> leader.appendBlocks(4));
        simulation.runFor(Duration.ofMillis(200));
        startWatchtowers();
      }
      for (Leader leader : leaders) {
        leader.releaseBlocks(1);
        fixture.waitUntilConverged(leader.zone);
      }
      for (int watchtower = 0; watchtower < 3; watchtower++) {
        for (Leader leader : leaders) {
          assertHistory(watchtower, leader.zone);
        }
      }
      assertThat(fixture.equivocations).isEmpty();
    }

    private void injectFault() {
      int index = random.nextInt(3);
      Host host = fixture.watchtowers.get(index);
      List<Host> hosts = simulation.listHosts();
      switch (random.nextInt(8)) {
        case 0 -> host.crash();
        case 1 -> fixture.watchtowers.forEach(Host::losePower);
        case 2 -> host.injectDiskFault(random.nextInt(1, 60), Host::losePower);
        case 3 -> host.getDrive().setLatency(Duration.ofMillis(random.nextInt(1, 200)));
        case 4 ->
            simulation
                .getNetwork()
                .partitionOneWay(
                    hosts.stream()
                        .filter(other -> !other.equals(host) && random.nextBoolean())
                        .toList(),
                    List.of(host));
        case 5 -> replaceLeader(random.nextInt(leaders.size()));
        default -> injectDiskFault(index);
      }
    }

    private void replaceLeader(int zone) {
      Leader previous = leaders.get(zone);
      previous.releaser.stop();
      long knownHeight = Math.max(0, previous.releasedHeight - random.nextInt(20));
      leaders.set(zone, fixture.new Leader(previous.zone, random.nextInt(3), knownHeight));
    }

    private void injectDiskFault(int index) {
      if (index != faultyDiskIndex && !hasRecovered(faultyDiskIndex)) {
        return;
      }
      faultyDiskIndex = index;
      Host host = fixture.watchtowers.get(index);
      host.losePower();
      DiskImage image = host.getDrive().copyImage();
      List<String> paths = host.getDrive().listPaths();
      switch (random.nextInt(6)) {
        case 0 -> host.getDrive().wipe();
        case 1 -> host.getDrive().restoreImage(oldImages.get(index));
        default ->
            host.getDrive()
                .injectFault(
                    FileFault.values()[random.nextInt(FileFault.values().length)],
                    paths.get(random.nextInt(paths.size())),
                    oldImages.get(index),
                    fixture.watchtowers.get((index + 1) % 3).getDrive().copyImage());
      }
      oldImages.set(index, image);
      host.start();
    }

    private boolean hasRecovered(int index) {
      return fixture.watchtowers.get(index).isRunning()
          && leaders.stream()
              .noneMatch(
                  leader -> fixture.getArchive(index, leader.zone.zone).getStatus().recovering());
    }

    /** At most one watchtower that claims to have recovered lacks a block that anyone released. */
    private void assertReleasedBlocksAreStored() {
      for (Leader leader : leaders) {
        List<ArchiveStatus> statuses =
            IntStream.range(0, 3)
                .mapToObj(index -> fixture.getArchive(index, leader.zone.zone).getStatus())
                .toList();
        long released =
            statuses.stream()
                .mapToLong(ArchiveStatus::actionableHeight)
                .reduce(leader.releasedHeight, Math::max);
        assertThat(
                statuses.stream()
                    .filter(status -> !status.recovering() && status.stored().height() < released))
            .as("watchtowers without released block %d", released)
            .hasSizeLessThan(2);
      }
    }

    private void startWatchtowers() {
      fixture.watchtowers.stream().filter(host -> !host.isRunning()).forEach(Host::start);
    }

    private void assertHistory(int watchtower, ScriptedZone zone) {
      for (int index = 0; index < StoreFixture.CHANNEL_COUNT; index++) {
        Address channel = ScriptedZone.getChannel(zone.zone, index);
        List<StateRecord> states = new ArrayList<>();
        // A page ends after 100 ms of reads.
        while (states.addAll(readStates(watchtower, zone, channel, states.size() + 1L))) {
          assertThat(states.getLast().terms().sequence()).isEqualTo(states.size());
        }
        assertThat(states).isEqualTo(zone.listStates(channel, zone.getHeight()));
      }
    }

    /** A read that meets corruption fails, and starts the repair of a block or of the index. */
    private List<StateRecord> readStates(
        int watchtower, ScriptedZone zone, Address channel, long from) {
      PageQuery query = new PageQuery(channel, from, PageQuery.MAX_LIMIT, null);
      List<StatePage> pages = new ArrayList<>();
      for (int attempt = 0; attempt < 2 * FAULT_COUNT && pages.isEmpty(); attempt++) {
        fixture
            .getArchive(watchtower, zone.zone)
            .<StatePage>read(
                history -> history.readStates(query),
                page -> Optional.ofNullable(page).ifPresent(pages::add));
        simulation.tryRunUntil(() -> !pages.isEmpty(), Duration.ofSeconds(2));
        startWatchtowers();
        leaders.forEach(leader -> fixture.waitUntilConverged(leader.zone));
      }
      assertThat(pages).hasSize(1);
      return pages.getFirst().states();
    }
  }
}
