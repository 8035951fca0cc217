package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.BOND;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.OperatorOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Payments that a zone lost with its watchtowers leaves behind. Alice holds 500 in zone A. */
class DeliveryRulesTest {
  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone zoneA = ledger.zones.get(0);
  private final ModelZone zoneB = ledger.zones.get(1);
  private final ModelZone zoneC = ledger.zones.get(2);
  private final Address bob = zoneB.getAddress(BOB);

  @BeforeEach
  void fundAlice() {
    ledger.fund(zoneA, ALICE, 500);
  }

  @Test
  void unnettedDebitStartsItsZonesCountdownAndIsNettedOnceFromTheSeal() {
    Receipt receipt = zoneB.signReceipt(pay(120));
    ledger.include(createClaim(receipt.debit()), zoneB.signBooks());
    assertThat(ledger.getSlice(1)).isZero();
    ledger.runUntilSealed(zoneA);
    assertThat(ledger.getSlice(1)).isEqualTo(120);

    pay(5);
    ledger.include(zoneA.signBooks());
    ledger.assertDone(createClaim(receipt.debit()));
    assertThat(ledger.getSlice(1)).isEqualTo(125);
  }

  @Test
  void claimIsForgottenOnceTheZoneAnswers() {
    DebitEvidence debit = pay(120);
    ledger.include(createClaim(debit));
    ledger.acknowledge(zoneA);
    ledger.runBlocks(2 * WINDOW);

    assertThat(ledger.getAccount(0).isSealed()).isFalse();
    ledger.assertDone(createClaim(debit));
  }

  @Test
  void liveZoneGetsADepositOnlyForWhatItHadNotCreditedWhenItClosedTheLink() {
    DebitEvidence credited = pay(10);
    DebitEvidence pending = pay(25);
    ledger.include(createClaim(credited, pending));
    ledger.runUntilSealed(zoneA);
    assertThat(ledger.blocks.getLast()).contains(new LedgerEvent.LinkClosed(1, 0));
    ledger.include(zoneB.signBooks());
    zoneB.signCredit(credited);
    assertThat(ledger.getAccount(1).depositsTotal()).isEqualTo(Int128.ZERO);

    ledger.acknowledge(zoneB);
    assertThat(ledger.blocks.getLast())
        .contains(new LedgerEvent.Credited(bob, pending.transfer().id(), 25, null));
    ledger.assertDone(createClaim(pending));
    ledger.acknowledge(zoneB);
    assertThat(zoneB.getChannel(bob).totals.computeBalance()).isEqualTo(Int128.of(35));
  }

  @Test
  void zoneThatNeverClosesTheLinkIsSealedOnlyIfADeliveryWaits() {
    ledger.include(createClaim(pay(25)));
    ledger.runUntilSealed(zoneA);
    ledger.runBlocks(WINDOW / 2 + WINDOW - 1);
    assertThat(ledger.getAccount(1).isSealed()).isFalse();

    ledger.runBlocks(1);
    assertThat(ledger.getAccount(1).isSealed()).isTrue();
    assertThat(ledger.getAccount(2).isSealed()).isFalse();
    ledger.runBlocks(WINDOW);
    ledger.include(ledger.signExit(zoneB, BOB, null, null));
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getBalance(BOB)).isEqualTo(25);
  }

  @Test
  void exitsOwnPendingDebitReachesItsPayeeWithNoFurtherClaim() {
    ledger.include(ledger.signExit(zoneA, ALICE, zoneA.signDebit(ALICE, bob, 70), null));
    ledger.runUntilSealed(zoneA);
    ledger.acknowledge(zoneB);
    ledger.runBlocks(WINDOW);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(430);
    assertThat(ledger.getAccount(1).depositsTotal()).isEqualTo(Int128.of(70));
  }

  /** Bob's zone has booked 1, has credited 2 and 4 above its books, and has never seen 8. */
  @ParameterizedTest
  @CsvSource({
    "'', '', 14",
    "0, '', 15",
    "2, '', 14",
    "2 0, '', 15",
    "0 2, 1 2, 15",
    "1, 2, 14",
    "'', 0 1 2, 15"
  })
  void payeeOfAFrozenZoneGetsEachTransferOnce(
      String creditIndices, String receiptIndices, long expected) {
    List<Receipt> receipts = new ArrayList<>(List.of(zoneB.signReceipt(pay(1))));
    ledger.include(zoneB.signBooks());
    receipts.addAll(List.of(zoneB.signReceipt(pay(2)), zoneB.signReceipt(pay(4))));
    DebitEvidence pending = pay(8);
    ledger.include(new Claim.Close(pending), zoneA.signBooks());
    ledger.runUntilSealed(zoneB);
    ledger.include(
        createClaim(
            receipts.get(0).debit(), receipts.get(1).debit(), receipts.get(2).debit(), pending));
    ledger.runBlocks(WINDOW - 1);
    assertThat(ledger.blocks.getLast()).contains(new LedgerEvent.Delivered(0, 1, 4));

    ledger.include(ledger.signExit(zoneB, BOB, null, null));
    for (int index : parseIndices(creditIndices)) {
      ledger.submit(new Claim.Challenge(bob, null, zoneB.getChannel(bob).credits.get(index), null));
      ledger.runBlocks(1);
    }
    parseIndices(receiptIndices)
        .forEach(index -> ledger.submit(new Claim.Received(receipts.get(index))));
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getBalance(BOB)).isEqualTo(expected);
  }

  @Test
  void receiptAddsItsAmountOnlyToEvidenceThatPrecedesIt() {
    Receipt first = zoneB.signReceipt(pay(1));
    Receipt second = zoneB.signReceipt(pay(2));
    ledger.include(zoneA.signBooks(), zoneB.signBooks());
    ledger.include(ledger.signExit(zoneB, BOB, null, zoneB.getChannel(bob).credits.getFirst()));
    ledger.include(new Claim.Payments(List.of(), List.of(first, second)));
    ledger.runBlocks(2 * WINDOW);
    assertThat(ledger.getBalance(BOB)).isEqualTo(3);
  }

  @Test
  void sameZoneDebitAboveTheFrozenBooksMovesFromPayerToPayee() {
    DebitEvidence booked = zoneA.signDebit(ALICE, zoneA.getAddress(BOB), 3).debit();
    CreditEvidence credit = zoneA.signCredit(booked);
    ledger.include(zoneA.signBooks());
    DebitEvidence lost = zoneA.signDebit(ALICE, zoneA.getAddress(BOB), 40).debit();
    ledger.include(
        ledger.signExit(zoneA, ALICE, null, null), ledger.signExit(zoneA, BOB, null, credit));
    ledger.include(createClaim(booked, lost));
    ledger.runBlocks(2 * WINDOW);

    assertThat(List.of(ledger.getBalance(ALICE), ledger.getBalance(BOB)))
        .containsExactly(457L, 43L);
  }

  @Test
  void deliveryWaitsUntilTheSendersZoneHasPaidForIt() {
    DebitEvidence unfunded = pay(500 + BOND + 1);
    ledger.include(createClaim(unfunded));
    ledger.runUntilSealed(zoneA);
    ledger.acknowledge(zoneB);
    assertThat(ledger.getAccount(1).depositsTotal()).isEqualTo(Int128.ZERO);

    ledger.include(ledger.signOrder(zoneA, new OperatorOrder.TopUpBond(1, Hash.ZERO)));
    assertThat(ledger.getAccount(1).depositsTotal())
        .isEqualTo(Int128.of(unfunded.terms().amount()));
  }

  @Test
  void zonesInTheFallbackShareTheirSlices() {
    ledger.fund(zoneA, ALICE, 5 * BOND);
    StateEvidence unproven = zoneA.signDebit(ALICE, bob, 5 * BOND);
    CreditEvidence credit = zoneB.signCredit(unproven.debit());
    StateEvidence latest = zoneA.signDebit(ALICE, zoneC.getAddress(BOB), 1);
    ledger.include(
        ledger.signExit(zoneA, ALICE, latest, null), ledger.signExit(zoneB, BOB, null, credit));
    ledger.runBlocks(2 * WINDOW);

    assertThat(List.of(ledger.getBalance(ALICE), ledger.getBalance(BOB)))
        .containsExactly(499L, 5 * BOND);
  }

  @Test
  void deliversAProvenDebitAlthoughNobodyProvesAnEarlierReceivedOne() {
    zoneB.signCredit(pay(100));
    ledger.include(zoneB.signBooks());
    DebitEvidence pending = pay(25);
    ledger.include(createClaim(pending), new Claim.Close(pending));
    ledger.runBlocks(2 * WINDOW + 1);
    ledger.include(ledger.signExit(zoneB, BOB, null, null));
    ledger.runBlocks(WINDOW);

    assertThat(ledger.getBalance(BOB)).isEqualTo(25);
  }

  @Test
  void retiredKeyDeliversNoMoreThanIsInFlightAndNetsNothing() {
    ledger.fund(zoneB, BOB, 50_000);
    ModelZone forger = zoneA.stealKey(ledger.genesis);
    ledger.include(new Claim.Close(pay(25)), zoneA.signBooks());
    ledger.retireKey(zoneA);
    ledger.registerKey(zoneA);
    ledger.runBlocks(2 * WINDOW);

    Address mallory = zoneB.getAddress(MALLORY);
    ledger.include(
        createClaim(
            forger.signDebit(MALLORY, mallory, 26, 1).debit(),
            forger.signDebit(MALLORY, mallory, 9, 2).debit()));
    ledger.assertRejected(ledger.signExit(zoneB, MALLORY, null, null), "is 0");
    assertThat(ledger.getSlice(0)).isEqualTo(475);
  }

  @Test
  void receiptNeedsTheCountersignatureOfItsOwnTransfer() {
    Receipt first = zoneB.signReceipt(pay(1));
    ledger.assertRejected(new Claim.Received(new Receipt(pay(1), first.credit())), "block");
  }

  private DebitEvidence pay(long amount) {
    return zoneA.signDebit(ALICE, bob, amount).debit();
  }

  private static Claim createClaim(DebitEvidence... debits) {
    return new Claim.Payments(List.of(debits), List.of());
  }

  private static List<Integer> parseIndices(String text) {
    return text.chars().filter(Character::isDigit).mapToObj(Character::getNumericValue).toList();
  }
}
