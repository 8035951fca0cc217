package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.codec.Bytes;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What other users see beside one heavy user. */
class FairnessTest {
  private static final long BOND = 1_000_000;
  private static final int MAX_CHANNELS = 400;
  private static final long MINIMUM_WITHDRAWAL = 100;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2)
              .withWatchtowers(6)
              .withBlockIntervalMillis(2_000)
              .withBond(BOND),
          new ZoneOptions(SnapshotPolicy.DEFAULT, 1_000_000, MAX_CHANNELS),
          StoreOptions.DEFAULT);
  private final LedgerView ledger = new LedgerView(cluster);
  private final Account heavyUser = new Account(cluster, 0, BOND);
  private final Account shopper = new Account(cluster, 0, 10_000);
  private final Account merchant = new Account(cluster, 1, 1);

  @Test
  void oneChannelDoesNotFillTheRefusalTable() {
    simulation.getNetwork().partition(cluster.listReplicas(0), cluster.listReplicas(1));
    ledger.runForBlocks(2);
    ChannelView view = heavyUser.readView();
    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      submitBatch(
          heavyUser,
          Stream.generate(
                  () ->
                      heavyUser.sign(
                          shopper.address,
                          BOND + 1,
                          1,
                          view.stateHash(),
                          view.totals(),
                          heavyUser.getTime() + 29_000))
              .limit(1_000)
              .toList());
    }

    assertRefused(shopper.submit(shopper.sign(merchant, 1)), RefusalReason.LINK_DOWN);
    simulation.runFor(Duration.ofSeconds(31));
    assertFinal(heavyUser, shopper, 1);
  }

  @Test
  void paymentOfTheWholeBondDelaysOthersUntilTheNextNetting() {
    assertFinal(heavyUser, new Account(cluster, 1, 0), BOND);
    long startHeight = ledger.readHead().getHeight();

    assertFinal(shopper, merchant, 1);
    assertThat(ledger.readHead().getHeight()).isLessThanOrEqualTo(startHeight + 2);
  }

  @Test
  void oneChannelDoesNotUseTheWholeNetDebitCapAgain() {
    Account recipient = new Account(cluster, 1, 1);
    assertFinal(new Account(cluster, 0, BOND), recipient, BOND);
    ledger.runForBlocks(3);

    assertRefused(heavyUser.submit(heavyUser.sign(recipient, BOND)), RefusalReason.NET_DEBIT_CAP);
    long finalCount = 0;
    for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
      List<Submission> pipeline =
          heavyUser.signPipeline(Collections.nCopies(50, recipient), BOND / 2_000);
      finalCount +=
          submitBatch(heavyUser, pipeline).stream().filter(Outcome.Final.class::isInstance).count();
    }

    assertThat(finalCount).isBetween(1_875L, 1_877L);
    assertFinal(shopper, merchant, 1);
    assertFinal(shopper, merchant, 900);
  }

  @Test
  void waitingAuditRequestsBlockNoOtherAudit() {
    ledger.runForBlocks(3);
    HttpRequest nextAudit =
        new HttpRequest("GET", "/v1/audit", Map.of("after", "now"), Map.of(), Bytes.EMPTY);
    for (int index = 0; index < 64; index++) {
      repeatRequest(NodeId.ofWatchtower(0), nextAudit);
    }

    for (int index = 0; index < 20; index++) {
      simulation.runFor(Duration.ofMillis(730));
      assertThat(ledger.requestAudit(0, Map.of()).status()).isEqualTo(200);
    }
    assertThat(ledger.requestAudit(0, Map.of("after", "now")).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noSenderClosesAZoneToNewCustomers(int zone) {
    openChannelsUntilRefused(heavyUser, zone, 1);
    List<Account> funded = openChannelsUntilRefused(heavyUser, zone, MINIMUM_WITHDRAWAL);
    assertThat(funded).hasSizeBetween(1, 64);
    // Each of these channels passes the same money on to a new one.
    int forwardedCount = 0;
    for (Account sender : funded) {
      forwardedCount +=
          sender.submit(sender.sign(new Account(cluster, zone, 0), MINIMUM_WITHDRAWAL))
                  instanceof Outcome.Final
              ? 1
              : 0;
    }
    assertThat(forwardedCount).isBetween(1, 16);

    assertFinal(shopper, new Account(cluster, zone, 0), MINIMUM_WITHDRAWAL);
  }

  @Test
  void reserveEndsAtOneAndAHalfTimesTheLimit() {
    openChannelsUntilRefused(heavyUser, 1, 1);
    for (int index = 0; index < 5; index++) {
      openChannelsUntilRefused(new Account(cluster, 0, 10_000), 1, MINIMUM_WITHDRAWAL);
    }

    assertThat(cluster.findStatus(cluster.waitForLeader(1)).orElseThrow().channelCount())
        .isEqualTo(MAX_CHANNELS * 3 / 2);
  }

  @Test
  void slowZoneShedsPaymentsToItsHotMerchantAlone() {
    Account neighbor = new Account(cluster, 1, 1);
    List<Account> payers = Stream.generate(() -> new Account(cluster, 0, 0)).limit(12).toList();
    submitBatch(heavyUser, heavyUser.signPipeline(payers, 1_000));
    List<List<Submission>> pipelines =
        payers.stream()
            .map(payer -> payer.signPipeline(Collections.nCopies(100, merchant), 1))
            .toList();
    Submission toNeighbor = shopper.sign(neighbor, 1);
    NodeId leader = cluster.waitForLeader(0);
    cluster.listWatchtowers(1).forEach(Host::pause);
    List<CompletableFuture<List<Outcome>>> responses = new ArrayList<>();
    for (List<Submission> pipeline : pipelines) {
      responses.add(heavyUser.sendBatch(leader, pipeline));
      simulation.runFor(Duration.ofMillis(100));
    }
    CompletableFuture<HttpResponse> neighborResponse = shopper.send(leader, toNeighbor);
    assertFinal(heavyUser, shopper, 1);
    cluster.listWatchtowers(1).forEach(Host::resume);

    assertThat(shopper.decodeOutcome(toNeighbor, cluster.await(neighborResponse)))
        .isInstanceOf(Outcome.Final.class);
    assertThat(cluster.await(responses.getFirst())).allMatch(Outcome.Final.class::isInstance);
    assertThat(cluster.await(responses.getLast()))
        .allMatch(
            outcome ->
                outcome instanceof Outcome.Failed(ApiError error)
                    && error.code() == ErrorCode.OVERLOADED);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(submitBatch(heavyUser, pipelines.getLast()))
        .allMatch(Outcome.Final.class::isInstance);
  }

  @Test
  void neighborPassesThePaymentsThatWaitForAHotMerchant() {
    Submission toNeighbor = shopper.sign(new Account(cluster, 1, 1), 1);
    List<Account> recipients = new ArrayList<>(Collections.nCopies(180, merchant));
    recipients.add(shopper); // It must wait behind its predecessors, although its zone is idle.
    List<Submission> pipeline = heavyUser.signPipeline(recipients, 1);
    NodeId leader = cluster.waitForLeader(0);
    cluster.listWatchtowers(1).forEach(Host::pause);
    var inFlight = heavyUser.sendBatch(leader, pipeline.subList(0, 100));
    simulation.runFor(Duration.ofSeconds(1));
    var waiting = heavyUser.sendBatch(leader, pipeline.subList(100, pipeline.size()));
    simulation.runFor(Duration.ofMillis(50));

    var response = shopper.send(leader, toNeighbor);
    simulation.runFor(Duration.ofMillis(50));
    cluster.listWatchtowers(1).forEach(Host::resume);

    assertThat(shopper.decodeOutcome(toNeighbor, cluster.await(response)))
        .isInstanceOfSatisfying(
            Outcome.Final.class,
            outcome -> assertThat(outcome.receipt().debit().linkSequence()).isEqualTo(101));
    assertThat(cluster.await(inFlight)).allMatch(Outcome.Final.class::isInstance);
    assertThat(cluster.await(waiting)).allMatch(Outcome.Final.class::isInstance);
  }

  @Test
  void burstToOneRecipientOfAHealthyZoneDoesNotWait() {
    List<Outcome> outcomes =
        submitBatch(heavyUser, heavyUser.signPipeline(Collections.nCopies(1_000, shopper), 1));

    assertThat(outcomes)
        .hasSize(1_000)
        .extracting(outcome -> ((Outcome.Final) outcome).receipt().debit().inclusion().block())
        .containsOnly(((Outcome.Final) outcomes.getFirst()).receipt().debit().inclusion().block());
  }

  @Test
  void waitingPaymentsOutlastALongStall() {
    List<Submission> pipeline = heavyUser.signPipeline(Collections.nCopies(300, merchant), 1);
    NodeId leader = cluster.waitForLeader(0);
    cluster.listWatchtowers(1).forEach(Host::pause);
    var _ = heavyUser.sendBatch(leader, pipeline.subList(0, 100));
    simulation.runFor(Duration.ofSeconds(1));
    var waiting = heavyUser.sendBatch(leader, pipeline.subList(100, pipeline.size()));
    simulation.runFor(Duration.ofSeconds(4));
    cluster.listWatchtowers(1).forEach(Host::resume);

    assertThat(cluster.await(waiting)).hasSize(200).noneMatch(Outcome.Failed.class::isInstance);
  }

  @Test
  void waitingPaymentsAreFinalOnceAfterBothLeadersFail() {
    List<Submission> pipeline = heavyUser.signPipeline(Collections.nCopies(300, merchant), 1);
    NodeId leader = cluster.waitForLeader(0);
    cluster.listWatchtowers(1).forEach(Host::pause);
    var _ = heavyUser.sendBatch(leader, pipeline.subList(0, 100));
    simulation.runFor(Duration.ofSeconds(1));
    var _ = heavyUser.sendBatch(leader, pipeline.subList(100, pipeline.size()));
    simulation.runFor(Duration.ofMillis(100));
    simulation.getHost(cluster.waitForLeader(1)).losePower();
    simulation.getHost(leader).losePower();
    cluster.listWatchtowers(1).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(3));

    for (int from = 0; from < pipeline.size(); from += 100) {
      assertThat(submitBatch(heavyUser, pipeline.subList(from, from + 100)))
          .allMatch(Outcome.Final.class::isInstance);
    }
    assertThat(merchant.readBalance()).isEqualTo(301);
  }

  private List<Account> openChannelsUntilRefused(Account sender, int zone, long amount) {
    List<Account> opened = new ArrayList<>();
    while (true) {
      Account recipient = new Account(cluster, zone, 0);
      Outcome outcome = sender.submit(sender.sign(recipient, amount));
      if (!(outcome instanceof Outcome.Final)) {
        assertRefused(outcome, RefusalReason.CHANNEL_LIMIT);
        return opened;
      }
      opened.add(recipient);
    }
  }

  private List<Outcome> submitBatch(Account sender, List<Submission> batch) {
    return cluster.await(sender.sendBatch(cluster.waitForLeader(sender.address.zone()), batch));
  }

  private void repeatRequest(NodeId node, HttpRequest request) {
    var _ =
        cluster
            .send(node, request, Duration.ofSeconds(20))
            .thenRun(() -> repeatRequest(node, request));
  }

  private static void assertFinal(Account sender, Account recipient, long amount) {
    assertThat(sender.submit(sender.sign(recipient, amount))).isInstanceOf(Outcome.Final.class);
  }

  private static void assertRefused(Outcome outcome, RefusalReason expected) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.reason()).isEqualTo(expected));
  }
}
