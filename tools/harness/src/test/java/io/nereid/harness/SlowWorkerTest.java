package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.core.Hash;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A replica's workers verify rounds, encode large entries and hash rows. Here their tasks finish in
 * any order, and outlast elections and a move of zone 1. The whole-system simulation has no entry
 * that is large enough for a worker.
 */
class SlowWorkerTest {
  private static final int ZONE_COUNT = 3;
  private static final int MOVED_ZONE = 1;
  private static final int PIPELINE_LENGTH = 300;
  private static final long DEPOSIT = 1_000_000;
  private static final NodeId GATEWAY = NodeId.ofGateway(0);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private enum Fault {
    NONE,
    PAUSE,
    PARTITION,
    RESTART,
    SHUTDOWN
  }

  private final Map<String, BlockHeader> headersByPosition = new HashMap<>();
  private Simulation simulation;
  private RandomGenerator random;
  private SimulatedCluster cluster;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("nereid.slowWorkerSeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void paysEachValidTransferOnceAndNoForgedCopy(long seed) {
    startCluster(seed);
    SimulatedMoves moves = cluster.enableGossip();
    List<Account> payers = createAccounts(DEPOSIT);
    List<Account> payees = createAccounts(0);
    List<Host> replicas = new ArrayList<>(cluster.listReplicas(0));
    replicas.addAll(cluster.listReplicas(2));
    Submission[] heads = new Submission[ZONE_COUNT];
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      heads[zone] = payers.get(zone).sign(payees.get(zone), 1);
      submitUntilFinal(payers.get(zone), List.of(heads[zone]));
    }
    int roundCount = 4;
    int moveRound = random.nextInt(roundCount);
    moves.announceMove(MOVED_ZONE, 2, 0);
    publishRevision(moves);

    for (int round = 0; round < roundCount; round++) {
      List<List<Submission>> pipelines = new ArrayList<>();
      for (int zone = 0; zone < ZONE_COUNT; zone++) {
        List<Submission> pipeline = new ArrayList<>();
        for (int index = 0; index < PIPELINE_LENGTH; index++) {
          heads[zone] = payers.get(zone).signAfter(heads[zone], payees.get(index % ZONE_COUNT), 1);
          pipeline.add(heads[zone]);
        }
        pipelines.add(pipeline);
      }
      replicas.forEach(host -> host.setMaxWorkerDelay(Duration.ofMillis(1L << random.nextInt(9))));
      Host leader = simulation.getHost(cluster.waitForLeader(2 * random.nextInt(2)));
      if (round == moveRound) {
        moves.startMove();
        publishRevision(moves);
      }
      for (int zone = 0; zone < ZONE_COUNT; zone++) {
        sendInParts(payers.get(zone), pipelines.get(zone));
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(400)));
      injectFault(leader, replicas);
      for (int zone = 0; zone < ZONE_COUNT; zone++) {
        submitUntilFinal(payers.get(zone), pipelines.get(zone));
      }
      simulation.runFor(Duration.ofSeconds(3));
    }

    cluster.pollUntil(
        "the zone's arrival",
        TIMEOUT,
        () -> Optional.of(cluster.await(moves.checkArrival())).filter(it -> it));
    long total = 1 + roundCount * PIPELINE_LENGTH;
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      assertThat(payers.get(zone).readBalance()).isEqualTo(DEPOSIT - total);
      assertThat(payees.get(zone).readBalance()).isEqualTo(total);
    }
    for (Host replica : replicas) {
      assertThat(replica.getMetrics().getHealthChecks().listFailures()).isEmpty();
    }
  }

  /**
   * A large and a small round follow each other. Copies with another salt precede the originals.
   */
  private void sendInParts(Account payer, List<Submission> pipeline) {
    List<Submission> large = new ArrayList<>(pipeline.subList(0, PIPELINE_LENGTH - 20));
    for (int count = 0; count < 5; count++) {
      int index = random.nextInt(large.size());
      Submission original = large.get(index);
      StateOpening opening = new StateOpening(original.opening().totals(), Hash.generate(random));
      large.add(index, new Submission(original.transfer(), opening));
    }
    var _ = payer.sendBatch(GATEWAY, large);
    simulation.schedule(
        Duration.ofMillis(random.nextInt(30)),
        () -> {
          var _ = payer.sendBatch(GATEWAY, pipeline.subList(PIPELINE_LENGTH - 20, PIPELINE_LENGTH));
        });
  }

  private void injectFault(Host leader, List<Host> replicas) {
    Duration duration = Duration.ofMillis(random.nextInt(300, 1_200));
    switch (Fault.values()[random.nextInt(Fault.values().length)]) {
      case NONE -> {}
      case PAUSE -> {
        leader.pause();
        simulation.runFor(duration);
        leader.resume();
      }
      case PARTITION -> {
        simulation.getNetwork().partition(List.of(leader), replicas);
        simulation.runFor(duration);
        simulation.getNetwork().heal();
      }
      case RESTART -> leader.restart();
      case SHUTDOWN -> {
        cluster.shutDownReplica(leader);
        simulation.runUntil(() -> !leader.isRunning(), TIMEOUT);
        leader.start();
      }
    }
  }

  private void submitUntilFinal(Account payer, List<Submission> pipeline) {
    List<Submission> remaining = new ArrayList<>(pipeline);
    cluster.pollUntil(
        "every transfer to be final",
        TIMEOUT,
        () -> {
          CompletableFuture<List<Outcome>> response = payer.sendBatch(GATEWAY, remaining);
          List<Outcome> outcomes = cluster.await(response);
          for (int index = outcomes.size() - 1; index >= 0; index--) {
            switch (outcomes.get(index)) {
              case Outcome.Final _ -> remaining.remove(index);
              case Outcome.Failed failed ->
                  assertThat(failed.error().outcomeKnown()).as("%s", failed).isFalse();
              case Outcome outcome -> assertThat(outcome).isInstanceOf(Outcome.Pending.class);
            }
          }
          return Optional.of(remaining).filter(List::isEmpty);
        });
  }

  private void publishRevision(SimulatedMoves moves) {
    for (NodeId node : cluster.listPeers()) {
      var _ = moves.publishTo(node);
    }
  }

  private List<Account> createAccounts(long deposit) {
    return IntStream.range(0, ZONE_COUNT)
        .mapToObj(zone -> new Account(cluster, zone, deposit))
        .toList();
  }

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    simulation
        .getNetwork()
        .addMessageObserver(
            message -> message.decode(ReleaseTopics.BLOCKS).ifPresent(this::checkBlock));
    cluster =
        new SimulatedCluster(
            simulation,
            SimulatedCluster.Options.ofZones(ZONE_COUNT)
                .withGroupSize(2)
                .withGateways(1)
                .withBlockIntervalMillis(250)
                .withChallengeWindow(200),
            new ZoneOptions(new SnapshotPolicy(20, 1 << 20), 200, 1_000),
            StoreOptions.DEFAULT);
  }

  private void checkBlock(SignedBlock block) {
    BlockHeader header = block.header();
    assertThat(
            headersByPosition.computeIfAbsent(header.zone() + "/" + header.height(), _ -> header))
        .isEqualTo(header);
    for (Entry entry : block.entries()) {
      if (entry instanceof Entry.Debit debit) {
        assertThat(debit.transfer().terms().isOpenedBy(debit.opening())).isTrue();
      }
    }
  }
}
