package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createKey;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.OperatorOrder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Equivocation, key retirement and rebuilds. Alice starts with a deposit of 100 in the zone. */
class KeyRulesTest {
  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone zone = ledger.zones.getFirst();
  private final Address bob = ledger.zones.get(1).getAddress(BOB);

  @BeforeEach
  void fundAlice() {
    ledger.fund(zone, ALICE, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void equivocationRetiresTheKeyAndBooksDoNotStopTheSeal(boolean ofHeaders) {
    ModelZone attacker = zone.stealKey(ledger.genesis);
    DebitEvidence first = zone.signDebit(ALICE, bob, 1).debit();
    DebitEvidence second = attacker.signDebit(ALICE, bob, 2).debit();
    Claim proof =
        ofHeaders
            ? new Claim.HeaderEquivocation(first.inclusion().block(), second.inclusion().block())
            : new Claim.StateEquivocation(first, second);
    ledger.include(proof);
    ledger.assertDone(proof);
    assertThat(ledger.getAccount(0).keys().getLast().retired()).isTrue();

    zone.consume(ledger.blocks);
    Claim books = zone.signBooks();
    ledger.assertRejected(books, "retired");
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getAccount(0).isSealed()).isTrue();
    ledger.assertRejected(signRegistration(1, zone.height, zone.headHash), "sealed");
    ledger.include(books);
  }

  @Test
  void rebuildStopsTheSealCountdown() {
    ledger.retireKey(zone);
    ledger.runBlocks(WINDOW - 1);
    ledger.registerKey(zone);
    ledger.runBlocks(2 * WINDOW);

    assertThat(ledger.getAccount(0).isSealed()).isFalse();
    assertThat(ledger.getAccount(0).getGeneration()).isEqualTo(1);
    ledger.assertDone(ledger.signOrder(zone, new OperatorOrder.RetireKey(0)));
  }

  @Test
  void cutMustIncludeTheSettledBooks() {
    ledger.acknowledge(zone);
    ledger.assertRejected(signRegistration(1, zone.height, zone.headHash), "not retired");
    ledger.retireKey(zone);
    ledger.assertRejected(signRegistration(1, zone.height - 1, zone.headHash), "settled books");
    ledger.assertRejected(signRegistration(1, zone.height, Hash.ZERO), "settled books");
    ledger.assertRejected(signRegistration(2, zone.height, zone.headHash), "expected 1");

    Claim registration = signRegistration(1, zone.height, zone.headHash);
    ledger.include(registration);
    ledger.assertDone(registration);
  }

  @Test
  void evidenceCountsUpToTheCutAndIsVoidAboveIt() {
    StateEvidence released = zone.signDebit(ALICE, bob, 10);
    ModelZone oldReplica = zone.stealKey(ledger.genesis);
    Claim unreleased = ledger.signExit(zone, BOB, null, oldReplica.forgeCredit(BOB, Int128.of(5)));
    assertThat(ledger.submit(unreleased)).isEqualTo(ClaimResult.QUEUED);
    ledger.retireKey(zone);
    assertThat(ledger.reader.findExit(zone.getAddress(BOB))).isNull();
    ledger.assertRejected(ledger.signExit(zone, ALICE, released, null), "retired key");

    ledger.registerKey(zone);
    ledger.assertRejected(unreleased, "cannot sign height");
    ledger.include(ledger.signExit(zone, ALICE, released, null));
  }

  @Test
  void retirementDelaysNoChallengeOfAnOpenWindow() {
    StateEvidence latest = zone.signDebit(ALICE, bob, 60);
    ledger.include(ledger.signExit(zone, ALICE, null, null));
    ledger.include(zone.signBooks());
    CreditEvidence aboveBooks =
        zone.signCredit(zone.signDebit(BOB, zone.getAddress(ALICE), 5).debit());
    ledger.retireKey(zone);
    Claim challenge = new Claim.Challenge(zone.getAddress(ALICE), latest, aboveBooks, null);
    ledger.include(challenge);
    assertThat(ledger.getExit(zone, ALICE).totals().computeBalance()).isEqualTo(Int128.of(40));
    ledger.assertRejected(challenge, "retired key");

    ledger.registerKey(zone);
    ledger.include(challenge);
    assertThat(ledger.getExit(zone, ALICE).totals().computeBalance()).isEqualTo(Int128.of(45));
  }

  @Test
  void retiredKeyGetsOnlyTheWithdrawalsThatTheBooksShow() {
    ModelZone attacker = zone.stealKey(ledger.genesis);
    Claim honest = new Claim.Withdrawal(zone.signDebit(ALICE, toAccount(ALICE), 10).debit());
    ledger.retireKey(zone);
    ledger.registerKey(zone);
    ledger.assertRejected(honest, "only up to 0");
    ledger.acknowledge(zone);
    ledger.include(honest);

    zone.signDebit(ALICE, toAccount(ALICE), 10);
    ledger.acknowledge(zone);
    ledger.assertRejected(
        new Claim.Withdrawal(attacker.signDebit(MALLORY, toAccount(MALLORY), 90, 2).debit()),
        "only up to 1");
  }

  @Test
  void oldKeyCannotRetireItsSuccessor() {
    ModelZone attacker = zone.stealKey(ledger.genesis);
    SignedHeader belowCut = zone.signBooks().block();
    ledger.retireKey(zone);
    ledger.registerKey(zone);
    DebitEvidence forgedBelowCut = attacker.signDebit(ALICE, bob, 2).debit();
    SignedHeader unreleased = attacker.signBooks().block();
    DebitEvidence rebuilt = zone.signDebit(ALICE, bob, 1).debit();

    ledger.assertDone(new Claim.HeaderEquivocation(belowCut, forgedBelowCut.inclusion().block()));
    ledger.assertRejected(
        new Claim.HeaderEquivocation(unreleased, rebuilt.inclusion().block()),
        "cannot sign height");
    ledger.assertRejected(new Claim.StateEquivocation(forgedBelowCut, rebuilt), "expected one key");
  }

  private Claim signRegistration(int generation, long cutHeight, Hash cutHash) {
    return ledger.signOrder(
        zone,
        new OperatorOrder.RegisterKey(
            generation, createKey(99).getPublicKey(), cutHeight, cutHash));
  }
}
