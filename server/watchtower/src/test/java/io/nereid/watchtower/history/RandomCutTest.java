package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.acceptor.PeerTopics;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.read.ArchiveStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random partitions, restarts and leaders around a key's retirement. Watchtower 1 loses its disk in
 * even seeds. In odd ones it is replaced, and its old process runs on.
 */
class RandomCutTest {
  private static final int STEP_COUNT = 24;
  private static final Duration REPORT_PERIOD = Duration.ofMillis(25);

  /** What the operator may read from a watchtower, and combine with any earlier or later one. */
  private record Report(int slot, long height, List<Long> numbers) {
    boolean isNamedBy(Report other) {
      return numbers.get(slot) != 0 && numbers.get(slot).equals(other.numbers.get(slot));
    }
  }

  private final Map<Host, WatchtowerStore> stores = new LinkedHashMap<>();
  private final Set<Report> reports = new LinkedHashSet<>();
  private final List<Host> hosts = new ArrayList<>();
  private final List<Host> withoutLedger = new ArrayList<>();
  private StoreFixture fixture;
  private SimulatedNetwork network;
  private RandomGenerator random;
  private Leader leader;
  private DiskImage oldDisk;
  private long finalHeight;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("nereid.seeds", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noCutOrReadOmitsAReleasedBlock(long seed) {
    fixture = new StoreFixture(seed);
    Simulation simulation = fixture.simulation;
    network = simulation.getNetwork();
    random = simulation.getRandom();
    leader = fixture.startLeader();
    oldDisk = fixture.watchtowers.get(1).getDrive().copyImage();
    fixture.watchtowers.forEach(this::addWatchtower);
    hosts.addAll(fixture.watchtowers);
    hosts.add(simulation.getHost(NodeId.LEDGER));
    NodeId.listReplicas(0).forEach(it -> hosts.add(simulation.getHost(it)));

    int replacementStep = seed % 2 == 1 ? random.nextInt(STEP_COUNT / 3) : -1;
    int retirementStep = random.nextInt(STEP_COUNT / 3, STEP_COUNT / 2);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == replacementStep) {
        hosts.add(fixture.startReplacement(1, 2));
        addWatchtower(hosts.getLast());
        splitNetwork();
      } else if (step == retirementStep) {
        healNetwork();
        simulation.runFor(Duration.ofSeconds(1));
        withoutLedger.addAll(stores.keySet());
        withoutLedger.remove(drawElement(withoutLedger));
        healNetwork();
        fixture.retireKey();
        stores.keySet().stream().filter(it -> !it.isPaused()).forEach(this::observeWatchtower);
        withoutLedger.addAll(stores.keySet());
        healNetwork();
      }
      injectFault(seed % 2 == 0);
      leader.appendBlocks(random.nextInt(2));
      for (int count = random.nextInt(1, drawElement(List.of(4, 40, 60))); count > 0; count--) {
        simulation.runFor(REPORT_PERIOD);
        stores.keySet().stream().filter(it -> !it.isPaused()).forEach(this::observeWatchtower);
      }
    }

    for (Report first : reports) {
      assertThat(reports)
          .filteredOn(it -> it.slot != first.slot && it.isNamedBy(first) && first.isNamedBy(it))
          .as("seed %d: the partners of %s, with block %d released", seed, first, finalHeight)
          .allMatch(it -> Math.max(it.height, first.height) >= finalHeight);
    }
  }

  private void addWatchtower(Host host) {
    stores.put(host, fixture.getStore(host.getNodeId().index()));
  }

  private void observeWatchtower(Host host) {
    var reader = stores.get(host).listReaders().getFirst();
    ArchiveStatus status = reader.getArchive().getStatus();
    finalHeight = Math.max(finalHeight, Math.max(leader.releasedHeight, status.actionableHeight()));
    if (status.retired() && !status.recovering()) {
      reports.add(
          new Report(host.getNodeId().index(), status.stored().height(), status.incarnations()));
    }
    long priorHeight = finalHeight;
    if (random.nextInt(4) == 0) {
      reader.awaitCurrent(
          isCurrent -> {
            if (isCurrent) {
              assertThat(reader.getArchive().getStatus().actionableHeight())
                  .as("the height of a current read at %s", host)
                  .isGreaterThanOrEqualTo(priorHeight);
            }
          });
    }
  }

  private void injectFault(boolean losesDisks) {
    Host watchtower = drawElement(List.copyOf(stores.keySet()));
    switch (random.nextInt(17)) {
      case 0, 1, 2 -> splitNetwork();
      case 3 -> network.partitionOneWay(List.of(drawElement(hosts)), List.of(drawElement(hosts)));
      case 4 -> network.dropMessages(it -> it.topicId() == PeerTopics.REPAIR_RESPONSES.id());
      case 5 ->
          network.setConditions(
              drawElement(hosts),
              watchtower,
              NetworkConditions.RELIABLE
                  .withDelay(Duration.ofMillis(1), Duration.ofMillis(random.nextInt(1, 200)))
                  .withReordering(0.3));
      case 6, 7, 8 -> restartWatchtower(watchtower, losesDisks);
      case 9, 10 -> {
        leader.releaser.stop();
        finalHeight = Math.max(finalHeight, leader.releasedHeight);
        leader = fixture.new Leader(leader.zone, random.nextInt(3), leader.releasedHeight);
      }
      case 11 -> fixture.moveAddress(watchtower);
      case 12 -> {
        watchtower.pause();
        fixture.simulation.schedule(Duration.ofMillis(random.nextInt(2_000)), watchtower::resume);
      }
      case 13 -> {
        withoutLedger.removeAll(List.of(watchtower));
        healNetwork();
      }
      default -> healNetwork();
    }
  }

  private void restartWatchtower(Host host, boolean losesDisks) {
    host.losePower();
    if (losesDisks && host.getNodeId().index() == 1) {
      if (random.nextBoolean()) {
        host.getDrive().wipe();
      } else {
        host.getDrive().restoreImage(oldDisk);
      }
    }
    fixture.keyGenerations.put(host.getNodeId(), fixture.watchtowers.contains(host) ? 1 : 2);
    host.start();
    addWatchtower(host);
  }

  private void healNetwork() {
    network.heal();
    network.partition(List.of(fixture.simulation.getHost(NodeId.LEDGER)), withoutLedger);
  }

  private void splitNetwork() {
    healNetwork();
    Host ledger = fixture.simulation.getHost(NodeId.LEDGER);
    List<Host> others = new ArrayList<>(hosts);
    others.remove(ledger);
    List<Host> side = others.stream().filter(_ -> random.nextInt(3) == 0).toList();
    others.removeAll(side);
    network.partition(side, others);
    fixture.moveAddress(drawElement(List.copyOf(stores.keySet())));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
