package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createChallenge;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exits, challenges, windows and payouts. Alice starts with a deposit of 100 in zone A. */
class ExitRulesTest {
  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone zoneA = ledger.zones.get(0);
  private final ModelZone zoneB = ledger.zones.get(1);
  private final Address alice = zoneA.getAddress(ALICE);

  @BeforeEach
  void fundAlice() {
    ledger.fund(zoneA, ALICE, 100);
  }

  /** The blocks from the exit's inclusion to its acknowledgement (0: never) and to its payout. */
  @ParameterizedTest
  @CsvSource({"1, 31, false", "30, 60, false", "31, 60, true", "0, 60, true"})
  void exitIsDueOneWindowAfterItsAcknowledgementOrTheSeal(
      int acknowledgedAfter, int paidAfter, boolean sealed) {
    ledger.include(ledger.signExit(zoneA, ALICE, null, null));
    for (int block = 1; block <= paidAfter; block++) {
      assertThat(ledger.getBalance(ALICE)).isZero();
      if (block == acknowledgedAfter) {
        ledger.acknowledge(zoneA);
      } else {
        ledger.runBlocks(1);
      }
    }

    assertThat(ledger.blocks.getLast())
        .containsExactly(
            new LedgerEvent.ExitPaid(alice, Int128.of(100), Int128.of(100), Int128.of(100)));
    assertThat(ledger.getAccount(0).isSealed()).isEqualTo(sealed);
    assertThat(ledger.getAccount(0).openExitCount()).isZero();
  }

  @Test
  void lateExitFromASealedZoneGetsAWholeWindow() {
    ledger.retireKey(zoneA);
    ledger.runBlocks(5 * WINDOW);
    ledger.include(ledger.signExit(zoneA, ALICE, null, null));
    assertThat(ledger.getExit(zoneA, ALICE).blocksUntilDue()).isEqualTo(WINDOW);

    ledger.runBlocks(WINDOW);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(100);
  }

  @Test
  void challengeInTheLastBlockOfTheWindowCounts() {
    StateEvidence stale = payBob(10);
    StateEvidence latest = payBob(30);
    Claim exit = fileExitFromSealedZone(stale);
    ledger.runBlocks(WINDOW - 1);
    ledger.include(createChallenge(latest));

    assertThat(ledger.getBalance(ALICE)).isEqualTo(60);
    ledger.assertDone(exit);
    ledger.assertDone(createChallenge(stale));
  }

  @Test
  void creditEvidenceCarriesTheSpendingBeforeIt() {
    payBob(90);
    CreditEvidence credit = zoneA.signCredit(zoneA.signDebit(BOB, alice, 50).debit());
    ledger.include(ledger.signExit(zoneA, ALICE, null, credit));
    ledger.runBlocks(2 * WINDOW);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(60);
  }

  @Test
  void laterCreditsAndDepositsAreEachPaidOnce() {
    fileAcknowledgedExit(payBob(40));
    ledger.runBlocks(WINDOW);
    Claim topUp =
        new Claim.Challenge(
            alice, null, zoneA.signCredit(zoneA.signDebit(BOB, alice, 15).debit()), null);
    ledger.include(topUp);
    ledger.assertDone(topUp);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(75);

    ledger.fund(zoneA, ALICE, 7);
    ledger.assertDone(
        new Claim.Challenge(alice, null, zoneA.getChannel(alice).credits.getLast(), null));
    assertThat(ledger.getBalance(ALICE)).isEqualTo(82);
  }

  @Test
  void payeesEvidenceSubtractsItsAmountOnceWhetherOrNotItsStateIsOpened() {
    StateEvidence first = payBob(10);
    StateEvidence second = payBob(30);
    fileExitFromSealedZone(null);
    Claim unopened = new Claim.Challenge(alice, null, null, second.debit());
    ledger.include(unopened);
    ledger.assertDone(unopened);
    assertThat(ledger.getExit(zoneA, ALICE).balance()).isEqualTo(Int128.of(70));

    ledger.include(createChallenge(first));
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(60);
    ledger.include(createChallenge(second));
    assertThat(ledger.getExit(zoneA, ALICE).balance()).isEqualTo(Int128.of(60));
  }

  @Test
  void unchallengedStaleExitCollectsNoWithdrawalOrProvenPayment() {
    StateEvidence lastFinal = payBob(10);
    DebitEvidence withdrawal = zoneA.signDebit(ALICE, toAccount(ALICE), 20).debit();
    DebitEvidence pending = zoneA.signDebit(ALICE, zoneB.getAddress(BOB), 30).debit();
    ledger.include(
        new Claim.Withdrawal(withdrawal), new Claim.Payments(List.of(pending), List.of()));
    fileExitFromSealedZone(lastFinal);
    ledger.runBlocks(WINDOW);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(20 + 40);
  }

  @Test
  void exitWithoutABalanceNeedsAStateAndPaysNothing() {
    ledger.assertRejected(ledger.signExit(zoneA, BOB, null, null), "is 0");
    StateEvidence spent = payBob(100);
    ledger.assertRejected(createChallenge(spent), "no exit");

    assertThat(ledger.submit(ledger.signExit(zoneA, ALICE, null, null)))
        .isEqualTo(ClaimResult.QUEUED);
    ledger.include(createChallenge(spent));
    assertThat(ledger.blocks.getLast())
        .containsExactly(new LedgerEvent.ExitUpdated(alice, Int128.of(100), Int128.ZERO, 1, 1));

    long balance = ledger.getBalance(ALICE);
    ledger.acknowledge(zoneA);
    ledger.runBlocks(2 * WINDOW);
    assertThat(ledger.getExit(zoneA, ALICE).phase()).isEqualTo(ExitView.Phase.PAID);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(balance);
  }

  @Test
  void queuedExitAndItsChallengesTakeOneClaim() {
    StateEvidence first = payBob(10);
    StateEvidence second = payBob(30);
    ledger.include(
        ledger.signExit(zoneA, ALICE, null, null), createChallenge(second), createChallenge(first));

    assertThat(ledger.blocks.getLast())
        .containsExactly(new LedgerEvent.ExitUpdated(alice, Int128.of(40), Int128.ZERO, 2, 2));
  }

  @Test
  void maximalCreditTotalsWaitAndAffectNoOtherZone() {
    Int128 maxTotal = new Int128((1L << 48) - 1, -1);
    ledger.include(
        ledger.signExit(zoneB, MALLORY, null, zoneB.forgeCredit(MALLORY, maxTotal)),
        ledger.signExit(zoneB, BOB, null, zoneB.forgeCredit(BOB, maxTotal)),
        ledger.signExit(zoneA, ALICE, null, null));
    ledger.runBlocks(2 * WINDOW);

    assertThat(ledger.getExit(zoneB, MALLORY).phase()).isEqualTo(ExitView.Phase.DUE);
    assertThat(ledger.getBalance(MALLORY)).isZero();
    assertThat(ledger.getBalance(ALICE)).isEqualTo(100);
  }

  private StateEvidence payBob(long amount) {
    StateEvidence state = zoneA.signDebit(ALICE, zoneA.getAddress(BOB), amount);
    zoneA.signCredit(state.debit());
    return state;
  }

  private Claim fileExitFromSealedZone(@Nullable StateEvidence state) {
    ledger.retireKey(zoneA);
    ledger.runUntilSealed(zoneA);
    Claim exit = ledger.signExit(zoneA, ALICE, state, null);
    ledger.include(exit);
    return exit;
  }

  private Claim fileAcknowledgedExit(@Nullable StateEvidence state) {
    Claim exit = ledger.signExit(zoneA, ALICE, state, null);
    ledger.include(exit);
    ledger.acknowledge(zoneA);
    return exit;
  }
}
