package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.replica.ReplicaKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Zone 1 leaves the group of the zones 0 and 1, for that of zone 2 or for a new one. */
class ZoneMoveTest {
  private static final int ZONE = 1;
  private static final NodeId GATEWAY = NodeId.ofGateway(0);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MOVE_TOPIC_ID = 235;

  private final Simulation simulation = new Simulation(1);
  private final Map<String, BlockHeader> headersByPosition = new HashMap<>();
  private final List<BlockHeader> conflictingHeaders = new ArrayList<>();
  private final SimulatedCluster cluster = createCluster();
  private final SimulatedMoves moves = cluster.enableGossip();
  private final List<Account> accounts =
      IntStream.range(0, 3).mapToObj(zone -> new Account(cluster, zone, 1_000_000)).toList();
  private final List<Host> source = cluster.listReplicas(0);

  /** Pays through the gateway without a pause, and repeats a payment until it is final. */
  private final class Payer {
    final Account sender;
    final Account recipient;
    Submission payment;
    Duration startTime = simulation.getElapsedTime();
    Duration maxLatency = Duration.ZERO;
    int finalCount;
    boolean isStopping;
    boolean isStopped;

    Payer(int senderZone, int recipientZone) {
      sender = new Account(cluster, senderZone, 1_000_000);
      recipient = new Account(cluster, recipientZone, 0);
      payment = sender.sign(recipient, 1);
    }

    void send() {
      var _ =
          sender
              .send(GATEWAY, payment)
              .whenComplete(
                  (response, _) ->
                      simulation.schedule(Duration.ofMillis(5), () -> onResponse(response)));
    }

    void onResponse(@Nullable HttpResponse response) {
      Outcome outcome =
          response == null || response.status() != 200 ? null : response.decodeJson(Outcome.class);
      assertThat(outcome instanceof Outcome.Refused || outcome instanceof Outcome.Conflict)
          .as("%s", outcome)
          .isFalse();
      if (outcome instanceof Outcome.Final) {
        finalCount++;
        maxLatency =
            Collections.max(List.of(maxLatency, simulation.getElapsedTime().minus(startTime)));
        startTime = simulation.getElapsedTime();
        payment = sender.signAfter(payment, recipient, 1);
        isStopped = isStopping;
      }
      if (!isStopped) {
        send();
      }
    }
  }

  @AfterEach
  void assertOneHeaderPerHeight() {
    assertThat(conflictingHeaders).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {ZONE, 2})
  void stallsForUnder300MillisecondsAndKeepsItsStreams(int target) {
    List<Payer> payers = startPayers();
    CreditStream stream = openStream(payers.get(1).recipient);

    startMove(target);
    finishMove();

    stopPayers(payers, Duration.ofMillis(300));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(stream.listAmounts()).hasSize(payers.get(1).finalCount);
    assertThat(cluster.findStatus(cluster.waitForLeader(ZONE)).orElseThrow().generation()).isZero();
    source.forEach(Host::crash);
    assertPays(ZONE, 2);
  }

  @Test
  void movesBackAndSurvivesRestartsAndEmptyDisks() {
    for (int target : List.of(2, 0, 2, ZONE)) {
      startMove(target);
      finishMove();
      assertPays(ZONE, 0);
      cluster.listPeers().forEach(node -> simulation.getHost(node).restart());
      assertPays(2, ZONE);
      for (int group : List.of(0, 2)) {
        Host replica = cluster.listReplicas(group).getLast();
        ZoneFixture.wipeDisk(replica);
        replica.start();
      }
      simulation.runFor(Duration.ofSeconds(8));
    }

    for (NodeId node : cluster.listPeers()) {
      assertThat(simulation.getHost(node).getMetrics().getHealthChecks().listFailures()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "copying, source", "copying, target", "copying, watchtower",
    "handing_over, source", "handing_over, target", "handing_over, watchtower",
    "handed_over, source", "handed_over, target", "handed_over, watchtower",
    "adopted, source", "adopted, target", "adopted, watchtower"
  })
  void stallsForUnderOneSecondIfANodeIsKilled(String phase, String victim) {
    List<Payer> payers = startPayers();
    startMove(2);
    Host host =
        switch (victim) {
          case "source" -> simulation.getHost(cluster.waitForLeader(0));
          case "target" -> simulation.getHost(cluster.waitForLeader(2));
          default -> cluster.listWatchtowers(ZONE).getFirst();
        };

    runUntilPhase(phase);
    host.crash();
    finishMove();

    stopPayers(payers, Duration.ofSeconds(1));
  }

  @Test
  void staysInTheSourceWhileTheTargetCannotAskForIt() {
    List<Payer> payers = startPayers();
    simulation.getNetwork().dropMessages(message -> message.topicId() == MOVE_TOPIC_ID);
    startMove(2);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(hasPhase("copying")).isTrue();
    cluster.listReplicas(2).getLast().restart();
    simulation.runFor(Duration.ofSeconds(3));

    simulation.getNetwork().heal();
    finishMove();

    stopPayers(payers, Duration.ofSeconds(1));
  }

  @Test
  void adoptsAlthoughTheWatchtowersMissedTheLastRelease() {
    startMove(2);
    runUntilPhase("handing_over");
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                !hasPhase("handed_over")
                    && message.decode(ReleaseTopics.NOTICES).orElse(null)
                        instanceof ReleaseTopics.Notice notice
                    && (notice instanceof ReleaseTopics.Released
                        || notice instanceof ReleaseTopics.Probe));

    runUntilPhase("handed_over");
    simulation.runUntil(() -> hasPhase("adopted"), Duration.ofMillis(100));
    finishMove();

    assertPays(ZONE, 2);
  }

  @Test
  void sourceKeepsTheStateUntilItsLastBlockIsReleased() {
    startMove(2);
    runUntilPhase("handing_over");
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.topicId() == ReleaseTopics.BLOCKS.id() && message.source().zone() == ZONE);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(listPhases()).containsOnly("handing_over", "copying");

    source.forEach(Host::restart);
    simulation.getNetwork().heal();
    finishMove();

    assertPays(ZONE, 2);
  }

  /** The source's state equals the watchtowers' but for the last block, and it may still speak. */
  @Test
  void sourceWithThreeOldDisksSignsNothingWhileTheTargetHasNotSigned() {
    simulation.getNetwork().dropMessages(message -> message.topicId() == MOVE_TOPIC_ID);
    startMove(2);
    simulation.runFor(Duration.ofSeconds(1));
    cluster.listLedgerHosts().forEach(Host::pause);
    simulation.runFor(Duration.ofMillis(500));
    List<DiskImage> images = copyDisks(source);
    simulation.getNetwork().heal();
    runUntilPhase("adopted");
    cluster.listReplicas(2).forEach(Host::pause);

    restoreDisks(source, images);
    cluster.listLedgerHosts().forEach(Host::resume);
    int headerCount = countHeaders();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(countHeaders()).isEqualTo(headerCount);
    cluster.listReplicas(2).forEach(Host::resume);
    finishMove();
    assertPays(ZONE, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetThatLostItsAdoptionSignsNothing(boolean hasEmptyDisks) {
    startMove(ZONE);
    List<Host> target = cluster.listReplicas(ZONE);
    runUntilPhase("handed_over");
    List<DiskImage> images = copyDisks(target);
    assertPays(ZONE, 2);

    if (hasEmptyDisks) {
      target.forEach(ZoneFixture::wipeDisk);
      target.forEach(Host::start);
    } else {
      restoreDisks(target, images);
    }
    int headerCount = countHeaders();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(countHeaders()).isEqualTo(headerCount);
  }

  /** Only the replicas' continuity lets the new leader sign, and so lets the watchtower recover. */
  @Test
  void targetSurvivesAnElectionWithOneWatchtowerLostAndOneRestarted() {
    startMove(2);
    finishMove();
    assertPays(ZONE, 2);
    List<Host> watchtowers = cluster.listWatchtowers(ZONE);

    watchtowers.get(0).losePower();
    simulation.getHost(cluster.waitForLeader(2)).crash();
    watchtowers.get(1).restart();

    assertPays(ZONE, 2);
  }

  /** Only the source's journals have the blocks, and the target's answer under the same names. */
  @ParameterizedTest
  @ValueSource(strings = {"copying", "handing_over", "handed_over", "adopted"})
  void finishesAfterAllWatchtowersReturnFromBackups(String phase) {
    List<Payer> payers = startPayers();
    List<Host> watchtowers = cluster.listWatchtowers(ZONE);
    List<DiskImage> backups = copyDisks(watchtowers);
    simulation.runFor(Duration.ofSeconds(3));
    startMove(2);
    runUntilPhase(phase);

    restoreDisks(watchtowers, backups);

    finishMove();
    stopPayers(payers, TIMEOUT);
  }

  @Test
  void deposedLeaderOfTheSourceAnswersNoRead() {
    Host deposed = simulation.getHost(cluster.waitForLeader(0));
    deposed.pause();
    simulation.getNetwork().partition(List.of(deposed), source);
    startMove(2);
    runUntilPhase("adopted");
    assertPays(ZONE, 2);

    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    Account owner = accounts.get(ZONE);
    cluster
        .getClientHost()
        .getHttpClient()
        .fetch(
            cluster.getTopology().getZoneUrl(deposed.getNodeId(), ZONE),
            owner.createRead("", Map.of(), owner.key, null),
            TIMEOUT,
            response::complete,
            response::completeExceptionally);
    simulation.runFor(Duration.ofMillis(10));
    deposed.resume();

    assertThat(cluster.await(response).status()).isEqualTo(503);
  }

  @Test
  void keyOfALaterGenerationStartsFromItsCutInNoOtherGroup() {
    replaceKey(1);
    assertPays(ZONE, 2);
    moves.announceMove(ZONE, 2, 1);
    publishRevision();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(listPhases()).isEmpty();
    assertThat(cluster.findStatus(NodeId.ofReplica(ZONE, 0)).orElseThrow().height()).isZero();

    moves.startMove();
    publishRevision();
    finishMove();

    assertPays(ZONE, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"copying", "handed_over"})
  void rebuildInTheTargetEndsAMove(String phase) {
    startMove(2);
    runUntilPhase(phase);
    simulation.getNetwork().dropMessages(message -> message.topicId() == MOVE_TOPIC_ID);

    replaceKey(1);
    simulation.getNetwork().heal();
    finishMove();

    assertPays(ZONE, 0);
    simulation.runFor(Duration.ofSeconds(1));
    moves.announceMove(ZONE, 0, 1);
    moves.startMove();
    publishRevision();
    finishMove();
    assertPays(ZONE, 2);
  }

  private void startMove(int target) {
    if (target == ZONE) {
      moves.stageGroup(ZONE);
      simulation.runFor(Duration.ofSeconds(2));
    }
    moves.announceMove(ZONE, target, 0);
    publishRevision();
    simulation.runFor(Duration.ofMillis(500));
    moves.startMove();
    publishRevision();
  }

  private void finishMove() {
    cluster.pollUntil(
        "the zone's arrival",
        TIMEOUT,
        () -> Optional.of(cluster.await(moves.checkArrival())).filter(it -> it));
    moves.finishMove();
    publishRevision();
    simulation.runFor(Duration.ofMillis(500));
  }

  private void publishRevision() {
    for (NodeId node : cluster.listPeers()) {
      var _ = moves.publishTo(node);
    }
  }

  private void runUntilPhase(String phase) {
    simulation.runUntil(() -> hasPhase(phase), TIMEOUT);
  }

  private boolean hasPhase(String phase) {
    return listPhases().contains(phase);
  }

  private List<String> listPhases() {
    return cluster.listPeers().stream()
        .filter(node -> node.role() == NodeId.Role.ZONE)
        .map(node -> cluster.findMovePhase(node, ZONE))
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Payer> startPayers() {
    List<Payer> payers =
        List.of(new Payer(ZONE, 2), new Payer(0, ZONE), new Payer(ZONE, ZONE), new Payer(2, 0));
    for (Payer payer : payers) {
      payer.startTime = simulation.getElapsedTime();
      payer.send();
    }
    simulation.runFor(Duration.ofSeconds(1));
    return payers;
  }

  private void stopPayers(List<Payer> payers, Duration maxLatency) {
    payers.forEach(payer -> payer.isStopping = true);
    simulation.runUntil(() -> payers.stream().allMatch(payer -> payer.isStopped), TIMEOUT);
    for (Payer payer : payers) {
      assertThat(payer.maxLatency)
          .as("from zone %d", payer.sender.address.zone())
          .isLessThan(maxLatency);
      assertThat(payer.recipient.readBalance()).isPositive().isEqualTo(payer.finalCount);
      assertThat(payer.sender.readBalance()).isEqualTo(1_000_000 - payer.finalCount);
    }
  }

  private void assertPays(int senderZone, int recipientZone) {
    cluster.waitForLeader(recipientZone);
    Account sender = accounts.get(senderZone);
    assertThat(sender.submit(sender.sign(accounts.get(recipientZone), 1)))
        .isInstanceOf(Outcome.Final.class);
  }

  private void replaceKey(int generation) {
    submitOrder(new OperatorOrder.RetireKey(generation - 1));
    new LedgerView(cluster).runForBlocks(4);
    long height =
        cluster
            .listWatchtowers(ZONE)
            .getFirst()
            .getMetrics()
            .getValue("nereid_watchtower_synced_height", "zone", "" + ZONE);
    Hash hash = headersByPosition.get(ZONE + "/" + (generation - 1) + "/" + height).computeHash();
    SigningKey key = SigningKey.generate(simulation.getRandom());
    cluster.installZoneKey(ZONE, generation, new ReplicaKey(key, 0));
    submitOrder(new OperatorOrder.RegisterKey(generation, key.getPublicKey(), height, hash));
    new LedgerView(cluster).runForBlocks(4);
  }

  private void submitOrder(OperatorOrder.Action action) {
    cluster.submitClaim(
        new OperatorOrder(cluster.getGenesis().computeNetworkId(), ZONE, action)
            .sign(cluster.getOperatorKey()));
  }

  private static List<DiskImage> copyDisks(List<Host> hosts) {
    return hosts.stream().map(host -> host.getDrive().copyImage()).toList();
  }

  private static void restoreDisks(List<Host> hosts, List<DiskImage> images) {
    hosts.forEach(Host::losePower);
    for (int i = 0; i < hosts.size(); i++) {
      hosts.get(i).getDrive().restoreImage(images.get(i));
      hosts.get(i).start();
    }
  }

  private CreditStream openStream(Account merchant) {
    CreditStream stream = new CreditStream();
    cluster
        .getClientHost()
        .getHttpClient()
        .send(
            cluster.getTopology().getNode(GATEWAY).streamUrl(),
            merchant.createRead("/credits/stream", Map.of("from", "1"), merchant.key, null),
            Duration.ofMinutes(5),
            stream);
    simulation.runUntil(() -> stream.status == 200, TIMEOUT);
    return stream;
  }

  private int countHeaders() {
    return (int) headersByPosition.values().stream().filter(it -> it.zone() == ZONE).count();
  }

  private SimulatedCluster createCluster() {
    simulation
        .getNetwork()
        .addMessageObserver(
            message ->
                message.decode(ReleaseTopics.BLOCKS).ifPresent(it -> recordHeader(it.header())));
    return new SimulatedCluster(
        simulation,
        SimulatedCluster.Options.ofZones(3)
            .withGroupSize(2)
            .withGateways(1)
            .withBlockIntervalMillis(250)
            .withChallengeWindow(200),
        new ZoneOptions(new SnapshotPolicy(20, 1 << 20), 200, 1_000),
        StoreOptions.DEFAULT);
  }

  private void recordHeader(BlockHeader header) {
    BlockHeader first =
        headersByPosition.putIfAbsent(
            header.zone() + "/" + header.generation() + "/" + header.height(), header);
    if (first != null && !first.equals(header)) {
      conflictingHeaders.add(header);
    }
  }
}
