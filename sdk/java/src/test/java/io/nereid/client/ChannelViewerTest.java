package io.nereid.client;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.merchant.IssuedInvoices;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainFeed;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelViewerTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(4);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);
  private final TestWallet shop = new TestWallet(cluster, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscriptionHasNoGapOrDuplicateAcrossLeaderChange(boolean pause) {
    List<Long> sequences = new ArrayList<>();
    ChannelViewer.Subscription<CreditRecord> subscription =
        shop.getViewer().subscribe(Chain.CREDITS, 1);
    assertThat(subscription.poll(Duration.ofSeconds(1))).isEmpty();

    for (int round = 1; round <= 3; round++) {
      // The second round overflows the buffer of a consumer that does not poll.
      int expectedCount = sequences.size() + (round == 2 ? 1_200 : 50);
      List<CompletableFuture<PaymentResult>> started =
          alice.startPayments(shop, round + "-", expectedCount - sequences.size());
      if (round == 2) {
        alice.joinAll(started);
      } else if (round == 3) {
        alice.join(started.getFirst());
        Host leader = simulation.getHost(cluster.waitForLeader(1));
        (pause ? (Runnable) leader::pause : (Runnable) leader::crash).run();
      }
      while (sequences.size() < expectedCount) {
        List<CreditRecord> credits = subscription.poll(Duration.ofSeconds(10));
        assertThat(credits).isNotEmpty();
        credits.forEach(credit -> sequences.add(credit.getCreditSequence()));
      }
    }

    assertThat(sequences).isEqualTo(LongStream.rangeClosed(1, 1_300).boxed().toList());
    assertThat(subscription.getCursor()).isEqualTo(1_301);
  }

  @Test
  void cursorMovesOnlyAfterDelivery() {
    AtomicBoolean isDiskFull = new AtomicBoolean(true);
    ChannelViewer.Subscription<CreditRecord> subscription =
        shop.getViewer()
            .withCreditStore(
                _ -> {
                  if (isDiskFull.get()) {
                    throw new UncheckedIOException(new IOException("no space left"));
                  }
                })
            .subscribe(Chain.CREDITS, 1);
    alice.pay(shop, 5, "order");

    assertThatThrownBy(() -> subscription.poll(TIMEOUT)).hasMessageContaining("no space left");
    isDiskFull.set(false);
    assertThat(subscription.poll(TIMEOUT))
        .extracting(CreditRecord::getCreditSequence)
        .containsExactly(1L);
  }

  @Test
  void waitThatNobodyCollectsConsumesNothing() {
    ChainFeed<CreditRecord> feed = shop.getCore().getReader().openFeed(Chain.CREDITS, 1);
    CompletableFuture<List<CreditRecord>> interrupted = feed.peek(1, TIMEOUT);
    alice.pay(shop, 5, "order");

    List<CreditRecord> uncollected = shop.join(interrupted);
    assertThat(shop.join(feed.peek(1, TIMEOUT))).hasSize(1).isEqualTo(uncollected);
  }

  @Test
  void shortWaitIsNoRequestTimeout() {
    alice.joinAll(alice.startPayments(shop, "p", 50));
    ChannelViewer.Subscription<CreditRecord> subscription =
        shop.getViewer().subscribe(Chain.CREDITS, 1);

    for (int poll = 0; poll < 10_000 && subscription.getCursor() <= 50; poll++) {
      subscription.poll(Duration.ofNanos(100_000));
    }
    assertThat(subscription.getCursor()).isEqualTo(51);
  }

  @Test
  void subscriptionReportsSilentZoneAndMarksLateCredit() {
    Instant expiry =
        Instant.ofEpochMilli(shop.getHost().getLoop().currentTimeMillis()).plusSeconds(5);
    Invoice invoice = shop.getSigner().signInvoice(5, "order", "", expiry);
    ChannelViewer.Subscription<CreditRecord> subscription =
        shop.getViewer().subscribe(Chain.CREDITS, 1);
    alice.pay(shop, 5, "earlier order");
    CreditRecord earlier = subscription.poll(TIMEOUT).getFirst();
    cluster.listReplicas(1).forEach(Host::pause);
    alice.getCore().payInvoice(invoice, TIMEOUT);
    Duration start = simulation.getElapsedTime();

    assertThatThrownBy(() -> subscription.poll(Duration.ofMinutes(1)))
        .isInstanceOf(ApiException.class);
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofSeconds(20));
    cluster.listReplicas(1).forEach(Host::resume);
    assertThat(IssuedInvoices.isLate(invoice, subscription.poll(TIMEOUT).getFirst())).isTrue();
    assertThat(
            IssuedInvoices.isLate(
                shop.getSigner().signInvoice(5, "earlier order", "", expiry), earlier))
        .isFalse();
  }

  @Test
  void everyReadStoresTheCreditsThatItShows() {
    alice.pay(shop, 5, "order");
    List<Long> stored = new ArrayList<>();
    ChannelViewer viewer =
        shop.getViewer()
            .withCreditStore(credits -> stored.add(credits.getLast().getCreditSequence()));

    viewer.getBalance();
    viewer.readPage(Chain.CREDITS, 1, 1);
    viewer.findByReference(Chain.CREDITS, "order", 1);
    viewer.iterate(Chain.CREDITS, 1, 1).forEachRemaining(_ -> {});
    assertThat(stored).containsExactly(1L, 1L, 1L, 1L);
  }

  @Test
  void delegateReadsUntilExpiry() {
    alice.pay(shop, 5, "order");
    TestWallet accountant = new TestWallet(cluster, 0);
    Instant expiry =
        Instant.ofEpochMilli(shop.getHost().getLoop().currentTimeMillis()).plusSeconds(5);
    Delegation delegation = shop.getSigner().signDelegation(accountant.getAddress().key(), expiry);
    ChannelViewer viewer =
        new ChannelViewer(
            accountant,
            ReadCredentials.ofDelegate(delegation, accountant.getSigner().key()),
            TIMEOUT);

    assertThat(viewer.getBalance().balance()).isEqualTo(5);
    assertThat(viewer.findByReference(Chain.CREDITS, "order", 10)).hasSize(1);
    assertThat(viewer.findByReference(Chain.CREDITS, "other", 10)).isEmpty();
    simulation.runFor(Duration.ofSeconds(6));
    assertThatThrownBy(viewer::getBalance).hasMessageContaining("delegation");
  }

  @Test
  void subscriptionOfARevokedDelegateFails() {
    TestWallet accountant = new TestWallet(cluster, 0);
    Delegation delegation =
        shop.getSigner()
            .signDelegation(accountant.getAddress().key(), Instant.ofEpochMilli(Long.MAX_VALUE));
    ChannelViewer.Subscription<CreditRecord> credits =
        new ChannelViewer(
                accountant,
                ReadCredentials.ofDelegate(delegation, accountant.getSigner().key()),
                TIMEOUT)
            .subscribe(Chain.CREDITS, 1);
    alice.pay(shop, 5, "before");
    assertThat(credits.poll(TIMEOUT)).hasSize(1);
    assertThat(credits.poll(Duration.ofSeconds(1))).isEmpty();

    shop.await(
        () ->
            shop.getNetwork()
                .revokeDelegate(
                    shop.getSigner().signRevocation(accountant.getAddress().key()), TIMEOUT));
    alice.pay(shop, 6, "after");

    assertThatThrownBy(() -> credits.poll(TIMEOUT))
        .hasMessageContaining("has revoked the delegate");
  }

  @Test
  void delegateIsRevokedInASealedZone() {
    Delegation delegation =
        alice
            .getSigner()
            .signDelegation(shop.getAddress().key(), Instant.ofEpochMilli(Long.MAX_VALUE));
    ChannelReader reader =
        shop.getNetwork()
            .createWatchtowerReader(ReadCredentials.ofDelegate(delegation, shop.getSigner().key()));
    cluster.listReplicas(0).forEach(Host::crash);
    alice.join(alice.getCore().exit(TIMEOUT));
    alice.waitForExitPhase(ExitView.Phase.PAID);
    assertThat(shop.await(() -> reader.getEvidence(TIMEOUT)).credit()).isNotNull();

    alice.await(
        () ->
            alice
                .getNetwork()
                .revokeReadAccess(
                    alice.getSigner().signRevocation(shop.getAddress().key()), TIMEOUT));

    assertThatThrownBy(() -> shop.await(() -> reader.getEvidence(TIMEOUT)))
        .hasMessageContaining("has revoked the delegate");
  }

  @Test
  void readsTheOutcomeOfAnEarlierTransfer() {
    SignedTransfer transfer = alice.pay(shop, 5, "first").debit().transfer();
    alice.pay(shop, 6, "second");

    Outcome outcome = alice.join(alice.getCore().getReader().getOutcome(transfer, TIMEOUT));

    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Final.class,
            result -> assertThat(result.receipt().debit().transfer()).isEqualTo(transfer));
  }

  @Test
  void rejectsGapsForeignRecordsAndForgedAmounts() {
    alice.joinAll(alice.startPayments(shop, "p", 3));
    ChannelReader reader = shop.getCore().getReader();
    List<CreditRecord> credits = shop.getViewer().readPage(Chain.CREDITS, 1, 10).records();
    CreditState state = credits.getFirst().credit().state();
    CreditRecord forged =
        new CreditRecord(
            new CreditEvidence(
                new CreditState(state.channel(), state.sourceId(), 1_000, state.opening()),
                credits.getFirst().credit().inclusion()),
            CreditRecord.Source.DEPOSIT,
            null);

    assertThatThrownBy(
            () ->
                reader.requireConsecutive(
                    Chain.CREDITS, List.of(credits.get(0), credits.get(2)), 1, null))
        .hasMessageContaining("sequence 3, expected 2");
    assertThatThrownBy(
            () -> reader.requireConsecutive(Chain.CREDITS, credits.subList(1, 3), 2, Hash.ZERO))
        .hasMessageContaining("prior hash");
    assertThatThrownBy(
            () -> shop.join(reader.verifyEvidence(alice.getViewer().getEvidence(), TIMEOUT)))
        .hasMessageContaining("is of channel");
    assertThatThrownBy(
            () -> shop.join(reader.verifyEvidence(new ChannelEvidence(null, forged), TIMEOUT)))
        .isInstanceOf(VerificationException.class);
  }
}
