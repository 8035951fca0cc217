package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kinds of fault that payment channels and replicated logs are prone to (docs/known-faults.md). */
class KnownFaultsTest extends ZoneFixture {
  @AfterEach
  void assertOneHeaderPerHeight() {
    assertThat(conflictingHeaders).isEmpty();
  }

  @Test
  void signsTheSameBytesAgainAfterAPowerLoss() {
    Submission payment = alice.sign(bob, 300);
    network.partitionOneWay(replicas, watchtowers);
    alice.send(cluster.waitForLeader(0), payment);
    simulation.runUntil(() -> findDebitBlock().isPresent(), Duration.ofSeconds(5));
    replicas.forEach(Host::losePower);
    network.heal();
    replicas.forEach(Host::start);

    assertThat(alice.submit(payment))
        .isInstanceOfSatisfying(
            Outcome.Final.class,
            outcome ->
                assertThat(outcome.receipt().debit().inclusion().block())
                    .isEqualTo(findDebitBlock().orElseThrow().signedHeader()));
  }

  @Test
  void fillsTheGapOfALinkMessageThatARestartLost() {
    // Zone 0 signs nothing for a peer that it has not heard from.
    cluster.waitForLeader(1);
    simulation.runFor(Duration.ofMillis(300));
    Submission lost = alice.sign(carol, 100);
    NodeId leader = cluster.waitForLeader(0);
    cluster.listReplicas(1).forEach(Host::crash);
    alice.send(leader, lost);
    simulation.runUntil(() -> findDebitBlock().isPresent(), Duration.ofSeconds(5));
    simulation.runFor(Duration.ofMillis(100));
    cluster.listReplicas(1).forEach(Host::start);
    cluster.waitForLeader(1);

    assertThat(alice.submit(alice.signAfter(lost, carol, 20))).isInstanceOf(Outcome.Final.class);
    assertThat(carol.readBalance()).isEqualTo(120);
  }

  @ParameterizedTest
  @CsvSource({"false, 1024", "true, 2000"})
  void followsTheLargestLedgerBlock(boolean inFallback, int maxPayouts) {
    Hash networkId = cluster.getGenesis().computeNetworkId();
    SigningKey treasury = cluster.getTreasuryKey();
    List<Claim> deposits = new ArrayList<>();
    List<Claim> exits = new ArrayList<>();
    for (int i = 0; i <= maxPayouts; i++) {
      Account owner = new Account(cluster, 0, 0);
      deposits.add(
          new DepositOrder(networkId, treasury.getPublicKey(), owner.address, 1, Hash.ZERO)
              .sign(treasury));
      exits.add(new ExitOrder(networkId, owner.address).sign(owner.key, null, null));
    }
    // One claim of closing totals, or the fallback, then makes the most exits due in one block.
    List<Host> pausedHosts = inFallback ? watchtowers : replicas;
    pausedHosts.forEach(Host::pause);
    submitClaims(deposits);
    submitClaims(exits);
    if (!inFallback) {
      pausedHosts.forEach(Host::resume);
    }

    ledger.waitUntil("the payouts", () -> ledger.readZone(0).exitPayoutsPaid().signum() > 0);
    assertThat(ledger.readZone(0).exitPayoutsPaid()).isEqualTo(Int128.of(maxPayouts));
    pausedHosts.forEach(Host::resume);
    Account newAccount = new Account(cluster, inFallback ? 1 : 0, 7);
    assertThat(newAccount.readBalance()).isEqualTo(7);
    assertThat(ledger.verifyNextCut(0).pool()).isEqualTo(Int128.of(10_007));
  }

  @Test
  void confirmsOnlyWhatWatchtowersWroteBeforeTheirDisksFilled() {
    NodeId leader = cluster.waitForLeader(0);
    List<Host> failing = watchtowers.subList(0, 2);
    failing.forEach(host -> host.getDrive().setFull(true));
    // Writes succeed until the log's preallocated bytes are used up.
    Submission payment = alice.sign(bob, 1);
    while (simulation.tryRunUntil(alice.send(leader, payment)::isDone, Duration.ofSeconds(3))) {
      payment = alice.signAfter(payment, bob, 1);
    }
    assertThat(failing).noneMatch(Host::isRunning);

    replicas.forEach(Host::losePower);
    wipeDisk(watchtowers.getLast());
    failing.forEach(host -> host.getDrive().setFull(false));
    watchtowers.forEach(Host::start);
    ledger.runForBlocks(4);
    // No leader runs to confirm the chain. A stale answer can only be shorter.
    HttpRequest read = alice.createRead("/states", Map.of("consistency", "stale"), alice.key, null);
    StatePage stored =
        cluster.fetch(failing.getFirst().getNodeId(), read).decodeJson(StatePage.class);
    assertThat(stored.headSequence()).isGreaterThanOrEqualTo(payment.terms().sequence() - 1);
  }

  @Test
  void freesTheSequenceOfATransferThatTimedOutOrExpired() {
    Submission unsent = alice.sign(carol, 9_000);
    assertThat(alice.submit(alice.signAfter(unsent, carol, 1_000)))
        .isInstanceOfSatisfying(
            Outcome.Failed.class,
            failed -> assertThat(failed.error().code()).isEqualTo(ErrorCode.UNKNOWN_PRIOR_STATE));
    simulation.runFor(Duration.ofSeconds(21));
    ChannelView before = alice.readView();
    assertThat(alice.submit(unsent))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.EXPIRED));

    assertThat(alice.readView())
        .usingRecursiveComparison()
        .ignoringFields("blockHeight", "zoneTime")
        .isEqualTo(before);
    pay(alice, carol, 1);
    pay(alice, carol, 9_999);
  }

  /** A leader executes the batch that it built, and a follower the one that it decoded. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void creditsEachPaymentOnceWhicheverStepAFailoverInterrupts(int failingZone) {
    int paymentCount = 16;
    for (int index = 0; index < paymentCount; index++) {
      Submission payment = alice.sign(carol, 10);
      Host failing = waitForLeader(failingZone);
      alice.send(cluster.waitForLeader(0), payment);
      simulation.runFor(Duration.ofMillis(index));
      failing.losePower();
      cluster.waitForLeader(failingZone);
      failing.start();
      ledger.waitUntil("the receipt", () -> alice.submit(payment) instanceof Outcome.Final);
      ledger.runForBlocks(4);
    }

    assertThat(carol.readView().creditSequence()).isEqualTo(paymentCount);
    assertThat(carol.readBalance()).isEqualTo(10 * paymentCount);
    assertThat(ledger.verifyNextCut(0).pool()).isEqualTo(Int128.of(10_000));
  }

  @Test
  void firstReadOfANewLeaderShowsTheLastFinalPayment() {
    Submission payment = alice.sign(bob, 300);
    Host leader = waitForLeader(0);
    // Followers learn of a commit with the next message, which this leader never sends.
    assertThat(cluster.await(alice.send(leader.getNodeId(), payment)).status()).isEqualTo(200);
    leader.losePower();

    HttpRequest read = alice.createRead("", Map.of(), alice.key, null);
    List<ChannelView> views = new ArrayList<>();
    for (int millis = 0; millis < 1_500; millis++) {
      for (Host replica : replicas.stream().filter(Host::isRunning).toList()) {
        cluster
            .send(replica.getNodeId(), read, Duration.ofSeconds(5))
            .thenAccept(response -> views.add(response.decodeJson(ChannelView.class)));
      }
      simulation.runFor(Duration.ofMillis(1));
    }
    assertThat(views).isNotEmpty().allMatch(view -> view.sequence() == 1);
  }

  @Test
  void rejectsASignatureThatWasMadeForAnotherNetwork() {
    Submission payment = alice.sign(bob, 300);
    Transfer terms = payment.terms();
    Transfer foreign =
        new Transfer(
            Hash.ZERO,
            terms.sender(),
            terms.recipient(),
            terms.amount(),
            terms.sequence(),
            terms.priorStateHash(),
            terms.nextStateHash(),
            terms.expiresAt(),
            terms.reference());
    Signature signature = SignedTransfer.sign(foreign, alice.key).signature();
    assertThat(
            alice.submit(new Submission(new SignedTransfer(terms, signature), payment.opening())))
        .isInstanceOfSatisfying(
            Outcome.Failed.class,
            failed -> assertThat(failed.error().code()).isEqualTo(ErrorCode.BAD_SIGNATURE));

    Claim exit =
        new Claim.Exit(
            new ExitOrder(terms.networkId(), alice.address),
            new ExitOrder(Hash.ZERO, alice.address).sign(alice.key, null, null).signature(),
            null,
            null);
    assertThat(
            cluster.fetch(NodeId.LEDGER, SimulatedCluster.createPost("/v1/claims", exit)).status())
        .isEqualTo(422);
  }

  private Optional<SignedBlock> findDebitBlock() {
    return sentBlocks.values().stream()
        .filter(block -> block.entries().stream().anyMatch(Entry.Debit.class::isInstance))
        .findFirst();
  }

  private void submitClaims(List<Claim> claims) {
    for (List<Claim> batch :
        claims.stream().gather(Gatherers.windowFixed(Genesis.CLAIMS_PER_BLOCK)).toList()) {
      HttpRequest request =
          new HttpRequest(
              "POST",
              "/v1/claims/batch",
              Map.of(),
              Map.of("content-type", BatchFormat.CONTENT_TYPE),
              new Bytes(ClaimBatchFormat.CLAIMS.encode(batch)));
      assertThat(cluster.fetch(NodeId.LEDGER, request).status()).isEqualTo(200);
      ledger.runForBlocks(1);
    }
    ledger.runForBlocks(2);
  }
}
