package io.nereid.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.NodeId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(7);
  private final List<String> events = new ArrayList<>();
  private final Host host = simulation.addClient("host", _ -> {});

  @Test
  void theSeedDeterminesTheTrace() {
    Set<Long> traceHashes = new HashSet<>();
    for (long seed = 0; seed < 30; seed++) {
      long traceHash = runFaultyGossip(seed);
      assertThat(runFaultyGossip(seed)).isEqualTo(traceHash);
      traceHashes.add(traceHash);
    }
    assertThat(traceHashes).hasSize(30);
  }

  @Test
  void aPauseDelaysTasksInOrderAndHonorsCancellation() {
    EventLoop loop = host.getLoop();
    loop.schedule(Duration.ofMillis(2), () -> events.add("second"));
    loop.schedule(Duration.ofMillis(1), () -> events.add("first"));
    Cancellable timer = loop.schedule(Duration.ofMillis(3), () -> events.add("cancelled"));
    host.pause();
    simulation.runFor(SECOND);
    assertThat(events).isEmpty();

    timer.cancel();
    loop.execute(() -> events.add("third"));
    host.resume();
    simulation.runFor(SECOND);
    assertThat(events).containsExactly("first", "second", "third");
  }

  @Test
  void aCrashCancelsTimersAndCallbacks() {
    host.getLoop().schedule(SECOND, () -> events.add("timer"));
    host.getLoop().compute(() -> "compute", events::add);
    host.getLoop().runBlocking(() -> {}, () -> events.add("blocking"));
    host.restart();
    simulation.runFor(SECOND.multipliedBy(2));

    assertThat(events).isEmpty();
  }

  @Test
  void computationsCompleteOutOfOrder() {
    List<Integer> results = new ArrayList<>();
    IntStream.range(0, 20).forEach(index -> host.getLoop().compute(() -> index, results::add));
    simulation.runFor(SECOND);

    List<Integer> indexes = IntStream.range(0, 20).boxed().toList();
    assertThat(results).containsExactlyInAnyOrderElementsOf(indexes).isNotEqualTo(indexes);
  }

  @Test
  void aClockStepLeavesMonotonicTimeAlone() {
    long startNanos = host.getLoop().nanoTime();
    host.setClockSkew(Duration.ofSeconds(5));
    host.stepClock(Duration.ofSeconds(-8));
    simulation.runFor(SECOND);

    assertThat(host.getLoop().currentTimeMillis()).isEqualTo(Host.START_TIME_MILLIS - 2000);
    assertThat(host.getLoop().nanoTime() - startNanos).isEqualTo(SECOND.toNanos());
  }

  @Test
  void anIoFailureStopsOnlyItsHost() {
    host.getDrive().setFull(true);
    host.getLoop().runBlocking(() -> host.getDisk().open("file"), () -> events.add("callback"));
    simulation.runFor(SECOND);

    assertThat(host.isRunning()).isFalse();
    assertThat(host.listIoFailures()).hasSize(1);
    assertThat(events).isEmpty();
  }

  @Test
  void anyOtherExceptionFailsTheRunWithItsSeed() {
    host.getLoop().execute(() -> Integer.parseInt("x"));

    assertThatThrownBy(() -> simulation.runFor(SECOND))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageStartingWith("seed 7 at PT0S: host threw")
        .hasCauseInstanceOf(NumberFormatException.class);
  }

  @Test
  void runUntilFailsOnATimeout() {
    assertThatThrownBy(() -> simulation.runUntil(() -> false, SECOND))
        .hasMessage("seed 7 at PT1S: the condition did not hold within PT1S");
  }

  @Test
  void aLivelockFailsTheRun() {
    host.getLoop().scheduleRepeating(Duration.ZERO, () -> {});

    assertThatThrownBy(() -> simulation.runFor(SECOND)).hasMessageContaining("livelock");
  }

  @Test
  void onlyAPowerLossDropsKeepsOrTearsUnsyncedWrites() {
    Set<String> outcomes = new TreeSet<>();
    for (int i = 0; i < 200; i++) {
      host.getDrive().wipe();
      DiskFile file = host.getDisk().open("file");
      file.write(0, ByteBuffer.wrap("a".repeat(1024).getBytes(StandardCharsets.US_ASCII)));
      file.sync();
      host.getDisk().syncDirectory();
      file.write(0, ByteBuffer.wrap("b".repeat(1024).getBytes(StandardCharsets.US_ASCII)));
      host.restart();
      assertThat(readSectorMarkers()).isEqualTo("bb");

      host.losePower();
      outcomes.add(readSectorMarkers());
    }
    assertThat(outcomes).containsExactly("aa", "ab", "ba", "bb");
  }

  @Test
  void aPowerLossDropsOrKeepsEachUnsyncedDirectoryChange() {
    Set<List<String>> outcomes = new HashSet<>();
    for (int i = 0; i < 200; i++) {
      host.getDrive().wipe();
      Disk disk = host.getDisk();
      disk.open("deleted");
      disk.open("source");
      disk.syncDirectory();
      disk.open("created");
      disk.delete("deleted");
      disk.rename("source", "target");
      host.losePower();
      outcomes.add(host.getDisk().listFiles());
    }
    assertThat(outcomes)
        .hasSize(8)
        .allMatch(names -> names.contains("source") != names.contains("target"));
  }

  @Test
  void restoresAnOldImageAndCorruptsIt() {
    new AtomicFile(host.getDisk().openDirectory("raft"), "term").write(new byte[] {1});
    DiskImage image = host.getDrive().copyImage();
    new AtomicFile(host.getDisk().openDirectory("raft"), "term").write(new byte[] {2});
    host.crash();
    host.getDrive().restoreImage(image);
    host.losePower();

    AtomicFile file = new AtomicFile(host.getDisk().openDirectory("raft"), "term");
    assertThat(file.read()).contains(new byte[] {1});
    assertThat(host.getDrive().corruptRandomFile()).contains("/raft/term");
    assertThatThrownBy(file::read).isInstanceOf(CorruptDataException.class);
  }

  private String readSectorMarkers() {
    byte[] content = host.getDrive().copyImage().files().get("/file").array();
    return "" + (char) content[0] + (char) content[512];
  }

  /** Nodes log and forward random messages while hosts and the network fail. */
  private static long runFaultyGossip(long seed) {
    Simulation simulation = new Simulation(seed);
    List<Topology.Node> nodes = Topologies.create(2, 3).nodes();
    nodes.forEach(node -> simulation.addNode(node, environment -> startGossip(environment, nodes)));
    SimulatedNetwork network = simulation.getNetwork();
    network.setConditions(
        NetworkConditions.RELIABLE.withLoss(0.1).withDuplication(0.1).withReordering(0.1));
    List<Consumer<Host>> faults =
        List.of(
            Host::crash,
            Host::losePower,
            Host::restart,
            Host::start,
            Host::pause,
            Host::resume,
            network::isolate,
            _ -> network.heal());
    RandomGenerator random = simulation.getRandom();
    for (int i = 0; i < 40; i++) {
      Host target = simulation.listHosts().get(random.nextInt(nodes.size()));
      faults.get(random.nextInt(faults.size())).accept(target);
      simulation.runFor(Duration.ofMillis(5));
    }
    return simulation.getTraceHash();
  }

  private static void startGossip(Environment environment, List<Topology.Node> nodes) {
    EventLoop loop = environment.loop();
    RecordLog log = RecordLog.open(loop, environment.disk());
    Consumer<byte[]> forward =
        payload -> {
          NodeId destination = nodes.get(loop.getRandom().nextInt(nodes.size())).name();
          environment.network().sendBytes(destination, 1, payload);
        };
    environment
        .network()
        .subscribeBytes(
            1,
            (_, payload) -> {
              log.append(payload);
              log.flush(() -> loop.compute(() -> payload, forward));
            });
    loop.scheduleRepeating(
        Duration.ofMillis(3), () -> forward.accept(new byte[loop.getRandom().nextInt(100)]));
  }
}
