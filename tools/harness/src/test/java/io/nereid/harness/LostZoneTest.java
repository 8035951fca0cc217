package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.simulator.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the surviving watchtowers do for the owners of a destroyed zone and for their payees. */
class LostZoneTest extends ZoneFixture {
  @Test
  void payersZoneFilesTheReceiptsThatAPayeeNeverRead() {
    Account payer = new Account(cluster, 1, 1_000);
    pay(payer, alice, 200);
    Claim exit = ledger.signExit(alice);
    IntStream.range(0, 70).forEach(_ -> pay(payer, alice, 1));
    pay(payer, bob, 30);
    IntStream.range(0, 70).forEach(_ -> pay(payer, bob, 1));
    ledger.runForBlocks(10);
    replicas.forEach(Host::crash);
    watchtowers.forEach(Host::crash);

    cluster.submitClaim(exit);
    waitForFallback();
    ledger.runForBlocks(WINDOW);
    assertThat(ledger.readBalance(alice)).isEqualTo(10_270);

    // Bob has neither a deposit nor any evidence, and exits after the first scan.
    cluster.submitClaim(
        new ExitOrder(cluster.getGenesis().computeNetworkId(), bob.address)
            .sign(bob.key, null, null));
    ledger.runForBlocks(2 * WINDOW);
    assertThat(ledger.readBalance(bob)).isEqualTo(100);
  }

  @Test
  void exitFromAnOldBackupIsPaidItsLaterCreditsLessItsLaterDebits() {
    Claim exit = ledger.signExit(alice);
    Account partner = new Account(cluster, 1, 1_000);
    for (int round = 0; round < 3; round++) {
      pay(partner, alice, 700);
      pay(alice, partner, 690);
    }
    ledger.runForBlocks(10);
    replicas.forEach(Host::crash);
    watchtowers.forEach(Host::crash);

    cluster.submitClaim(exit);
    waitForFallback();
    ledger.runForBlocks(WINDOW);
    assertThat(ledger.readBalance(alice)).isEqualTo(10_030);
  }

  /**
   * Without its receipt, a payment within the lost zone changes neither the books nor a claim, so
   * no rule can pay the first two histories differently.
   */
  @ParameterizedTest
  @CsvSource({"false, false, 10700", "true, false, 10700", "true, true, 10010"})
  void paymentWithinTheZoneLowersAnOldBackupsExitOnlyIfItIsFiled(
      boolean paysWithinZone, boolean isFiled, long expectedPayout) {
    Claim exit = ledger.signExit(alice);
    pay(new Account(cluster, 1, 1_000), alice, 700);
    Hash booksHash = getNewestBooksHash();
    List<Claim> claims = new ArrayList<>(List.of(exit));
    if (paysWithinZone) {
      Outcome.Final payment = (Outcome.Final) alice.submit(alice.sign(bob, 690));
      if (isFiled) {
        claims.add(new Claim.Received(payment.receipt()));
      }
    }
    ledger.runForBlocks(10);
    assertThat(getNewestBooksHash()).isEqualTo(booksHash);
    replicas.forEach(Host::crash);
    watchtowers.forEach(Host::crash);

    claims.forEach(cluster::submitClaim);
    waitForFallback();
    ledger.runForBlocks(WINDOW);
    assertThat(ledger.readBalance(alice)).isEqualTo(expectedPayout);
  }

  @Test
  void olderReceiptOnTheLedgerHidesNoUnreadCreditOfAnEmptyChannel() {
    Account payer = new Account(cluster, 1, 1_000);
    Outcome.Final first = (Outcome.Final) payer.submit(payer.sign(bob, 30));
    pay(bob, alice, 30);
    Claim exit = ledger.signExit(bob);
    pay(payer, bob, 70);
    Claim otherExit = ledger.signExit(alice);
    ledger.runForBlocks(10);
    replicas.forEach(Host::crash);
    watchtowers.forEach(Host::crash);
    cluster.submitClaim(otherExit);
    ledger.runForBlocks(2);
    cluster.submitClaim(new Claim.Received(first.receipt()));
    waitForFallback();
    ledger.runForBlocks(WINDOW);

    cluster.submitClaim(exit);
    assertThat(ledger.waitForPayout(bob, 0)).isEqualTo(70);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliveredTransferOfASealedZoneReadsAsDelivered(boolean recipientIsSealed) {
    Claim exit = ledger.signExit(alice);
    // A zone that has never led has given no allowance, and a transfer to it would be refused.
    waitForLeader(1);
    ledger.runForBlocks(1);
    cluster.listReplicas(1).forEach(Host::crash);
    assertThat(alice.submit(alice.sign(carol, 700))).isInstanceOf(Outcome.Pending.class);
    ledger.runForBlocks(2);
    replicas.forEach(Host::crash);
    cluster.submitClaim(exit);
    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    assertThat(readStatusOfAlice()).isEqualTo(StateRecord.Status.PENDING);

    if (!recipientIsSealed) {
      cluster.listReplicas(1).forEach(Host::start);
    }
    ledger.waitUntil("the delivery", () -> !ledger.readZone(0).reclaimed().isEmpty());
    assertThat(ledger.readZone(1).isSealed()).isEqualTo(recipientIsSealed);
    assertThat(readStatusOfAlice()).isEqualTo(StateRecord.Status.DELIVERED);
  }

  @Test
  void attestsLaterExitsAlthoughTheLedgersAnswersNeverArrive() {
    pay(alice, bob, 700);
    List<Claim> exits = List.of(ledger.signExit(alice), ledger.signExit(bob));
    ledger.runForBlocks(10);
    replicas.forEach(Host::crash);
    network.dropMessages(
        message ->
            message.decode(LedgerTopics.RESPONSES).orElse(null)
                instanceof LedgerTopics.ClaimResults);

    cluster.submitClaim(exits.get(0));
    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_300);
    cluster.submitClaim(exits.get(1));
    assertThat(ledger.waitForPayout(bob, 0)).isEqualTo(700);
    assertThat(ledger.readHead().getDisputes(0).isInFallback()).isFalse();
  }

  @Test
  void challengesAStaleExitWhoseApprovalIsRevoked() {
    Claim staleExit = ledger.signExit(alice);
    pay(alice, bob, 700);
    ledger.runForBlocks(10);
    replicas.forEach(Host::crash);
    watchtowers.forEach(Host::crash);
    cluster.submitClaim(staleExit);
    ledger.runForBlocks(2);
    ExitTotals totals = new ExitTotals(alice.address.key(), 1, Int128.of(700), Int128.ZERO);
    cluster.submitClaim(
        new ClosingTotals(cluster.getGenesis().computeNetworkId(), 0, 0, 1, 0, List.of(totals))
            .sign(cluster.getZoneKey(0, 0)));
    ledger.runForBlocks(2);
    watchtowers.getFirst().start();
    ledger.runForBlocks(10);

    cluster.submitClaim(
        new OperatorOrder(
                cluster.getGenesis().computeNetworkId(), 0, new OperatorOrder.RetireKey(0))
            .sign(cluster.getOperatorKey()));
    waitForFallback();
    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_300);
  }

  private Hash getNewestBooksHash() {
    return sentBlocks.lastEntry().getValue().header().booksHash();
  }

  private void waitForFallback() {
    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    ledger.waitUntil("the fallback", () -> ledger.readHead().getDisputes(0).isInFallback());
  }

  private StateRecord.Status readStatusOfAlice() {
    return alice
        .readAt(cluster.getTopology().getWatchtowers(0).getFirst(), "/states", Map.of())
        .decodeJson(StatePage.class)
        .states()
        .getLast()
        .status();
  }
}
