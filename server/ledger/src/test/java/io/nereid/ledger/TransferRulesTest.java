package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.BOND;
import static io.nereid.ledger.LedgerFixture.INITIAL_BALANCE;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.OPERATOR;
import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.ZONE_COUNT;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.OperatorOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Deposits, netting and withdrawals. */
class TransferRulesTest {
  private static final Int128 MAX_TOTAL = new Int128((1L << 48) - 1, -1);

  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone zoneA = ledger.zones.get(0);
  private final ModelZone zoneB = ledger.zones.get(1);
  private final ModelZone zoneC = ledger.zones.get(2);

  @Test
  void depositTakesEffectOnce() {
    Claim.Deposit deposit = ledger.signDeposit(zoneA.getAddress(ALICE), 70);
    ledger.include(deposit, deposit);
    ledger.assertDone(deposit);

    assertThat(ledger.blocks.getLast())
        .containsExactly(
            new LedgerEvent.Credited(
                zoneA.getAddress(ALICE), deposit.order().computeId(), 70, null));
    assertThat(ledger.getSlice(0)).isEqualTo(70);
    assertThat(ledger.getBalance(TREASURY)).isEqualTo(INITIAL_BALANCE - 70);
  }

  @Test
  void queuedDepositsCannotOverdrawTheirAccount() {
    Claim second = ledger.signDeposit(toAccount(BOB), INITIAL_BALANCE);
    ledger.include(ledger.signDeposit(toAccount(ALICE), INITIAL_BALANCE), second);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(INITIAL_BALANCE);
    assertThat(ledger.getBalance(BOB)).isZero();
    ledger.assertRejected(second, "holds 0");
  }

  @Test
  void booksMoveEachSentAmountOnceAndOnlyOnTheSourcesSignature() {
    ledger.fund(zoneA, ALICE, 500);
    Claim older = zoneA.signBooks();
    zoneB.signCredit(zoneA.signDebit(ALICE, zoneB.getAddress(BOB), 120).debit());
    ledger.include(zoneB.signBooks());
    assertThat(listSlices()).containsExactly(500L, 0L, 0L);

    ledger.include(zoneA.signBooks());
    ledger.include(zoneA.signBooks());
    ledger.assertDone(older);
    assertThat(listSlices()).containsExactly(380L, 120L, 0L);
  }

  @Test
  void moneyThatPassedThroughAZoneSettlesWhenItsSourcesBooksArrive() {
    ledger.fund(zoneC, ALICE, 5_000);
    zoneB.signCredit(zoneC.signDebit(ALICE, zoneB.getAddress(BOB), 5_000).debit());
    zoneA.signCredit(zoneB.signDebit(BOB, zoneA.getAddress(BOB), 5_000).debit());
    ledger.include(zoneB.signBooks());
    assertThat(listSlices()).containsExactly(BOND, -BOND, 5_000L);
    assertThat(ledger.reader.getCursors(1).links().getFirst().unsettled())
        .isEqualTo(Int128.of(4_000));

    ledger.include(zoneC.signBooks());
    assertThat(listSlices()).containsExactly(5_000L, 0L, 0L);
  }

  @Test
  void cycleOfDebtsSettlesWithoutFunds() {
    LinkTotals sent = new LinkTotals(1, MAX_TOTAL, 0, Int128.ZERO);
    ledger.include(zoneA.forgeBooks(1, sent), zoneB.forgeBooks(2, sent), zoneC.forgeBooks(0, sent));

    assertThat(listSlices()).containsOnly(0L);
    assertThat(ledger.reader.getCursors(0).links().get(1).unsettled()).isEqualTo(Int128.ZERO);
  }

  @Test
  void stolenKeysReachOnlyTheSlicesAndBondsOfTheirZones() {
    ledger.fund(zoneA, ALICE, 300);
    ledger.fund(zoneC, BOB, 50_000);
    ledger.include(
        zoneA.forgeBooks(
            1, new LinkTotals(Long.MAX_VALUE, MAX_TOTAL, Long.MAX_VALUE, Int128.ZERO)));
    ledger.include(
        new Claim.Withdrawal(zoneB.signDebit(MALLORY, toAccount(MALLORY), 300 + 2 * BOND).debit()),
        new Claim.Withdrawal(zoneB.signDebit(MALLORY, toAccount(MALLORY), 1).debit()),
        new Claim.Withdrawal(zoneC.signDebit(BOB, toAccount(BOB), 50_000).debit()));

    assertThat(ledger.getBalance(MALLORY)).isEqualTo(300 + 2 * BOND);
    assertThat(ledger.getBalance(BOB)).isEqualTo(50_000);
  }

  @Test
  void cursorsNeverFall() {
    LinkTotals high = new LinkTotals(5, Int128.of(50), 7, Int128.of(70));
    ledger.include(zoneA.forgeBooks(1, high));
    ledger.include(zoneA.forgeBooks(1, LinkTotals.ZERO));
    ledger.include(zoneA.forgeBooks(1, high));

    assertThat(ledger.reader.getCursors(0).links().get(1).totals()).isEqualTo(high);
    assertThat(listSlices()).containsExactly(-50L, 50L, 0L);
  }

  @Test
  void withdrawalsArePaidOnceInAnyOrder() {
    ledger.fund(zoneA, ALICE, 100);
    Claim first = new Claim.Withdrawal(zoneA.signDebit(ALICE, toAccount(BOB), 30).debit());
    Claim second = new Claim.Withdrawal(zoneA.signDebit(ALICE, toAccount(BOB), 5).debit());
    ledger.include(second, second);
    assertThat(ledger.reader.getCursors(0).nextWithdrawalSequence()).isEqualTo(1);
    ledger.include(first);
    ledger.assertDone(first);
    ledger.assertDone(second);

    assertThat(ledger.getBalance(BOB)).isEqualTo(35);
    assertThat(ledger.reader.getCursors(0).nextWithdrawalSequence()).isEqualTo(3);
  }

  @Test
  void uncoveredPayoutsWaitInOrder() {
    ledger.fund(zoneA, ALICE, 5_000);
    zoneB.signCredit(zoneA.signDebit(ALICE, zoneB.getAddress(BOB), 5_000).debit());
    ledger.include(
        new Claim.Withdrawal(zoneB.signDebit(BOB, toAccount(BOB), 4_000).debit()),
        new Claim.Withdrawal(zoneB.signDebit(BOB, toAccount(ALICE), 1).debit()));
    assertThat(ledger.getAccount(1).payoutsWaiting()).isEqualTo(Int128.of(4_001));
    assertThat(ledger.reader.findWithdrawal(1, 2)).isEqualTo(new WithdrawalView(1, 2, 2, false));

    ledger.include(zoneA.signBooks());
    assertThat(ledger.getBalance(BOB)).isEqualTo(4_000);
    assertThat(ledger.reader.findWithdrawal(1, 2)).isEqualTo(new WithdrawalView(1, 2, 2, true));
  }

  @Test
  void bondTopUpTakesEffectOnceAndReleasesWaitingPayouts() {
    ledger.include(
        new Claim.Withdrawal(zoneA.signDebit(ALICE, toAccount(ALICE), BOND + 1).debit()));
    Claim topUp = ledger.signOrder(zoneA, new OperatorOrder.TopUpBond(1, Hash.ZERO));
    ledger.include(topUp);
    ledger.assertDone(topUp);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(BOND + 1);
    assertThat(ledger.getBalance(OPERATOR)).isEqualTo(INITIAL_BALANCE - 1);
  }

  @Test
  void closeRequestIsAnsweredOnlyByBooksThatConsumedIt() {
    DebitEvidence pending = zoneA.signDebit(ALICE, zoneB.getAddress(BOB), 1).debit();
    ledger.include(new Claim.Close(pending));
    ledger.include(zoneB.signBooks());
    assertThat(ledger.getAccount(1).unacknowledgedSince()).isEqualTo(1);

    zoneB.signCredit(pending);
    ledger.runBlocks(WINDOW - 2);
    ledger.acknowledge(zoneB);
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getAccount(1).isSealed()).isFalse();
    ledger.assertDone(new Claim.Close(pending));
  }

  private List<Long> listSlices() {
    return IntStream.range(0, ZONE_COUNT).mapToObj(ledger::getSlice).toList();
  }
}
