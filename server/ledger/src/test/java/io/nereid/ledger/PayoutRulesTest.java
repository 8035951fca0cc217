package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createChallenge;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.OperatorOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A payout depends on neither the order nor the role of evidence. Alice holds 500 in zone A. */
class PayoutRulesTest {
  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone zoneA = ledger.zones.get(0);
  private final ModelZone zoneB = ledger.zones.get(1);
  private final Address alice = zoneA.getAddress(ALICE);
  private final Address bob = zoneB.getAddress(BOB);

  @BeforeEach
  void fundAlice() {
    ledger.fund(zoneA, ALICE, 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void depositOfADeliveryIsNoCountersignature(boolean isApproved) {
    DebitEvidence debit = zoneA.signDebit(ALICE, bob, 70).debit();
    ledger.include(new Claim.Payments(List.of(debit), List.of()));
    ledger.runUntilSealed(zoneA);
    ledger.acknowledge(zoneB);
    ledger.acknowledge(zoneB);

    ledger.submit(createReceiptClaim(debit, zoneB.getChannel(bob).credits.getLast()));
    ledger.include(ledger.signExit(zoneB, BOB, null, null));
    if (isApproved) {
      ledger.acknowledge(zoneB);
    }
    ledger.runBlocks(2 * WINDOW);
    assertThat(ledger.getBalance(BOB)).isEqualTo(70);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void receiptBetweenACreditAndTheStateThatAbsorbedItCounts(boolean isReceiptFirst) {
    CreditEvidence credit = zoneB.signCredit(zoneA.signDebit(ALICE, bob, 50).debit());
    Claim unread = new Claim.Received(zoneB.signReceipt(zoneA.signDebit(ALICE, bob, 70).debit()));
    StateEvidence state = zoneB.signDebit(BOB, LedgerFixture.toAccount(MALLORY), 5, credit);
    ledger.include(zoneA.signBooks(), zoneB.signBooks());
    seal(zoneB);

    Claim exit = ledger.signExit(zoneB, BOB, state, credit);
    ledger.include(isReceiptFirst ? unread : exit);
    ledger.include(isReceiptFirst ? exit : unread);
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getBalance(BOB)).isEqualTo(115);
  }

  @Test
  void debitOfAnApprovedExitIsDeliveredIfNoBooksFollow() {
    StateEvidence state = zoneA.signDebit(ALICE, zoneA.getAddress(BOB), 70);
    zoneA.signCredit(state.debit());
    ledger.include(ledger.signExit(zoneA, ALICE, state, null));
    zoneA.consume(ledger.blocks);
    ledger.include(ledger.signClosing(zoneA).orElseThrow());
    ledger.fund(zoneA, BOB, 100);

    ledger.include(ledger.signExit(zoneA, BOB, null, null));
    ledger.runBlocks(2 * WINDOW);
    assertThat(List.of(ledger.getBalance(ALICE), ledger.getBalance(BOB)))
        .containsExactly(430L, 170L);
  }

  @Test
  void earlierStateWithAnUnsettledDebitIsNotAnsweredAsDone() {
    StateEvidence earlier = zoneA.signDebit(ALICE, bob, 70);
    ledger.include(ledger.signExit(zoneA, ALICE, zoneA.signDebit(ALICE, bob, 1), null));
    ledger.runUntilSealed(zoneA);

    ledger.include(createChallenge(earlier));
    ledger.assertDone(createChallenge(earlier));
    ledger.acknowledge(zoneB);
    assertThat(ledger.getAccount(1).depositsTotal()).isEqualTo(Int128.of(71));
  }

  @Test
  void revokedApprovalLowersNoPayoutInTheFallback() {
    ledger.include(ledger.signExit(zoneA, ALICE, null, null));
    ledger.include(forgeClosing(500, 0));
    seal(zoneA);
    ledger.runBlocks(WINDOW);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(500);
  }

  @Test
  void creditThatAFalseApprovalExceedsCountsAfterItsRevocation() {
    ledger.include(ledger.signExit(zoneA, ALICE, null, null));
    ledger.include(forgeClosing(900, 400));
    CreditEvidence credit = zoneA.signCredit(zoneB.signDebit(BOB, alice, 20).debit());
    ledger.include(new Claim.Challenge(alice, null, credit, null));
    seal(zoneA);
    ledger.runBlocks(WINDOW);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(520);
  }

  @Test
  void revocationInTheFallbackLeavesAWindowToChallengeAnApprovedStaleExit() {
    StateEvidence state = zoneA.signDebit(ALICE, bob, 400);
    ledger.include(ledger.signExit(zoneA, ALICE, null, null));
    ledger.acknowledge(zoneA);
    ledger.fund(zoneA, BOB, 1);
    ledger.include(ledger.signExit(zoneA, BOB, null, null));
    ledger.runBlocks(2 * WINDOW);
    assertThat(ledger.getDisputes(zoneA).isInFallback()).isTrue();

    ledger.retireKey(zoneA);
    ledger.runBlocks(WINDOW - 1);
    ledger.include(createChallenge(state));
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(100);
  }

  @Test
  void attestationOfALostWatchtowerApprovesNothing() {
    ledger.registerWatchtowers(zoneA);
    ledger.include(ledger.signExit(zoneA, ALICE, null, null), zoneA.signBooks());
    ledger.runUntilSealed(zoneA);
    ledger.include(ledger.signAttestation(zoneA, 0));
    ledger.include(ledger.signOrder(zoneA, new OperatorOrder.DeclareSlotLost(0, 1)));

    ledger.include(ledger.signAttestation(zoneA, 1));
    assertThat(ledger.getDisputes(zoneA).approvedExitCount()).isZero();
    ledger.include(ledger.signAttestation(zoneA, 2));
    assertThat(ledger.getDisputes(zoneA).approvedExitCount()).isEqualTo(1);
  }

  /** Presents {@code credit} as the countersignature of {@code debit}. */
  static Claim createReceiptClaim(DebitEvidence debit, CreditEvidence credit) {
    return new Claim.Received(
        new Receipt(debit, new Countersignature(credit.state().computeHash(), credit.inclusion())));
  }

  private void seal(ModelZone zone) {
    ledger.retireKey(zone);
    ledger.runUntilSealed(zone);
  }

  private Claim forgeClosing(long debitTotal, long creditTotal) {
    ExitTotals totals =
        new ExitTotals(alice.key(), 1, Int128.of(debitTotal), Int128.of(creditTotal));
    return new ClosingTotals(ledger.genesis.computeNetworkId(), 0, 0, 1, 0, List.of(totals))
        .sign(zoneA.key);
  }
}
