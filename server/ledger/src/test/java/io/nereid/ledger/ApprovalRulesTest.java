package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.BOND;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.OperatorOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Closing totals, attestations, the fallback and retired keys. Alice has deposited 100 and paid 90
 * of it to Bob, and exits with no evidence.
 */
class ApprovalRulesTest {
  private static final int FALLBACK_WINDOW = 5 * WINDOW;

  private final LedgerFixture ledger = new LedgerFixture(FALLBACK_WINDOW, (_, _) -> List.of());
  private final ModelZone zone = ledger.zones.getFirst();
  private final ModelZone peer = ledger.zones.get(1);
  private final Address alice = zone.getAddress(ALICE);

  @BeforeEach
  void fileStaleExit() {
    ledger.registerWatchtowers(zone);
    ledger.fund(zone, ALICE, 100);
    zone.signCredit(zone.signDebit(ALICE, zone.getAddress(BOB), 90).debit());
    ledger.include(ledger.signExit(zone, ALICE, null, null));
  }

  @Test
  void closingTotalsCorrectAStaleExitWithNoChallenge() {
    ledger.acknowledge(zone);
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(10);
  }

  @Test
  void booksAloneAcknowledgeNoExit() {
    zone.consume(ledger.blocks);
    ledger.include(zone.signBooks());
    ledger.runUntilSealed(zone);
    ledger.assertRejected(ledger.signClosing(zone).orElseThrow(), "retired or sealed");
  }

  @Test
  void closingTotalsNeedTheZonesKeyAndItsExitsInOrder() {
    ledger.fund(zone, MALLORY, 1);
    ledger.include(ledger.signExit(zone, MALLORY, null, null));
    ledger.assertRejected(createClosing(0, ALICE, 0).sign(peer.key), "signature");
    ledger.assertRejected(createClosing(0, BOB, 0).sign(zone.key), "the owner of exit 0");
    ledger.assertRejected(createClosing(1, MALLORY, 0).sign(zone.key), "expected at most 0");
    ledger.assertRejected(createClosing(2, BOB, 0).sign(zone.key), "but zone 0 has 2");
  }

  @Test
  void closingTotalsLowerNoTotalThatTheCurrentKeyProves() {
    ledger.include(
        new Claim.Challenge(
            alice,
            zone.getChannel(alice).states.getLast(),
            zone.forgeCredit(ALICE, Int128.of(5)),
            null));
    ledger.include(createClosing(0, ALICE, 0).sign(zone.key));
    assertThat(ledger.getExit(zone, ALICE).balance()).isEqualTo(Int128.of(15));
  }

  @Test
  void sealedZonePaysOnlyAfterTwoSlotsAttest() {
    ledger.assertRejected(ledger.signAttestation(zone, 0), "not sealed");
    sealWithLastBooks();
    Claim first = ledger.signAttestation(zone, 0);
    ledger.include(first);
    ledger.assertDone(first);
    ledger.runBlocks(2 * WINDOW);
    assertThat(ledger.getExit(zone, ALICE).phase()).isEqualTo(ExitView.Phase.AWAITING_ATTESTATION);
    assertThat(ledger.getDisputes(zone).isFrozen()).isFalse();

    ledger.include(ledger.signAttestation(zone, 2));
    assertThat(ledger.getBalance(ALICE)).isEqualTo(10);
    ledger.assertRejected(zone.signBooks(), "frozen");
    ledger.runBlocks(2 * FALLBACK_WINDOW);
    assertThat(ledger.getDisputes(zone).isInFallback()).isFalse();
  }

  @Test
  void replacementCountsAsItsPredecessorAndALostKeyNotAtAll() {
    sealWithLastBooks();
    ledger.include(ledger.signAttestation(zone, 0));
    SigningKey replacement = LedgerFixture.createKey(77);
    ledger.include(
        registerWatchtower(0, 2, replacement),
        ledger.signOrder(zone, new OperatorOrder.DeclareSlotLost(1, 1)));

    ledger.assertDone(ledger.signAttestation(zone, 0, replacement));
    ledger.assertRejected(ledger.signAttestation(zone, 0), "does not hold slot 0");
    ledger.assertRejected(ledger.signAttestation(zone, 1), "does not hold slot 1");
    ledger.assertRejected(
        registerWatchtower(1, 1, LedgerFixture.createWatchtowerKey(1)), "which is lost");
    ledger.assertRejected(registerWatchtower(1, 2, replacement), "already holds a slot");
    ledger.assertRejected(
        ledger.signOrder(zone, new OperatorOrder.DeclareSlotLost(0, 1)), "at generation 2");
    assertThat(ledger.getDisputes(zone).isFrozen()).isFalse();
  }

  @Test
  void attestationCountsOnlyForTheLedgersHead() {
    sealWithLastBooks();
    ledger.include(ledger.signAttestation(zone, 0));
    Claim laterBooks = zone.signBooks();
    ledger.assertRejected(ledger.signAttestation(zone, 1), "but the books are of block");
    ledger.include(laterBooks);

    ledger.include(ledger.signAttestation(zone, 1));
    assertThat(ledger.getDisputes(zone).isFrozen()).isFalse();
  }

  @Test
  void thirdSlotOutvotesOneWithWrongTotals() {
    sealWithLastBooks();
    SigningKey key = LedgerFixture.createWatchtowerKey(1);
    ledger.include(
        ledger.signAttestation(zone, 0),
        new Attestation(
                ledger.genesis.computeNetworkId(),
                0,
                1,
                key.getPublicKey(),
                zone.height,
                zone.headHash,
                0,
                createClosing(0, ALICE, 0).exits())
            .sign(key));
    ledger.runBlocks(WINDOW);
    assertThat(ledger.getBalance(ALICE)).isZero();

    ledger.include(ledger.signAttestation(zone, 2));
    assertThat(ledger.getBalance(ALICE)).isEqualTo(10);
  }

  @Test
  void attestationWaitsUntilEveryCreditIsNetted() {
    DebitEvidence debit = peer.signDebit(BOB, alice, 7).debit();
    zone.signCredit(debit);
    sealWithLastBooks();
    ledger.assertRejected(ledger.signAttestation(zone, 0), "only 0 are netted");

    ledger.include(new Claim.Payments(List.of(debit), List.of()));
    ledger.include(ledger.signAttestation(zone, 0));
  }

  @Test
  void fallbackBeginsOneWindowAfterTheLastProgressAndPaysOnEvidence() {
    sealWithLastBooks();
    ledger.runBlocks(FALLBACK_WINDOW - 10);
    ledger.include(
        ledger.signExit(zone, BOB, null, zone.getChannel(zone.getAddress(BOB)).credits.getLast()));
    List<Claim> attestations =
        List.of(ledger.signAttestation(zone, 0), ledger.signAttestation(zone, 1));
    ledger.include(
        ledger.signExit(
            zone, MALLORY, null, zone.stealKey(ledger.genesis).forgeCredit(MALLORY, Int128.of(3))));
    ledger.include(attestations.toArray(Claim[]::new));

    ledger.runBlocks(FALLBACK_WINDOW - 1);
    assertThat(ledger.getBalance(MALLORY)).isZero();
    ledger.runBlocks(1);
    assertThat(ledger.getBalance(MALLORY)).isEqualTo(3);
  }

  @Test
  void lastBooksRestartOpenWindows() {
    ledger.assertRejected(signLastBooks(), "only after its seal");
    ledger.runUntilSealed(zone);
    ledger.runBlocks(WINDOW - 2);
    ledger.include(signLastBooks());
    assertThat(ledger.getExit(zone, ALICE).blocksUntilDue()).isEqualTo(WINDOW);
  }

  @Test
  void closingTotalsOverrideARetiredKeyBeforeAndAfterThem() {
    ModelZone forger = zone.stealKey(ledger.genesis);
    zone.signBooks();
    zone.signBooks();
    ledger.include(createClosing(0, ALICE, BOND).sign(forger.key), forgeChallenge(forger, 0, BOND));
    ledger.retireKey(zone);
    ledger.runBlocks(WINDOW - 2);
    ledger.registerKey(zone);
    ledger.runBlocks(WINDOW - 1);
    assertThat(ledger.getBalance(ALICE)).isZero();

    ledger.acknowledge(zone);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(10);
    ledger.assertDone(forgeChallenge(forger, 0, 2 * BOND));
  }

  @Test
  void attestationsOverrideARetiredKey() {
    ModelZone forger = rotateKey();
    ledger.include(forgeChallenge(forger, 0, BOND));
    sealWithLastBooks();
    ledger.include(ledger.signAttestation(zone, 0), ledger.signAttestation(zone, 1));
    ledger.runBlocks(WINDOW);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(10);
    ledger.assertDone(forgeChallenge(forger, 0, 2 * BOND));
  }

  @Test
  void onlyTheOwnersSignatureLowersAPayoutInTheFallback() {
    ModelZone forger = rotateKey();
    ledger.include(
        LedgerFixture.createChallenge(zone.getChannel(alice).states.getLast()),
        forgeChallenge(forger, 500, 1));
    ledger.runBlocks(WINDOW + FALLBACK_WINDOW);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(10);
  }

  /** Returns a forger with the retired key, which can sign two more heights below the cut. */
  private ModelZone rotateKey() {
    ModelZone forger = zone.stealKey(ledger.genesis);
    zone.signBooks();
    ledger.include(zone.signBooks());
    ledger.retireKey(zone);
    ledger.registerKey(zone);
    return forger;
  }

  private Claim forgeChallenge(ModelZone forger, long debitTotal, long creditTotal) {
    Totals totals = new Totals(Int128.of(debitTotal), Int128.of(creditTotal), Int128.ZERO);
    return new Claim.Challenge(alice, null, forger.forgeCredit(ALICE, totals), null);
  }

  private void sealWithLastBooks() {
    ledger.runUntilSealed(zone);
    ledger.include(signLastBooks());
  }

  private Claim signLastBooks() {
    Claim.Settlement books = zone.signBooks();
    return new Claim.LastBooks(books.block(), books.books());
  }

  private Claim registerWatchtower(int slot, int generation, SigningKey key) {
    return ledger.signOrder(
        zone, new OperatorOrder.RegisterWatchtower(slot, generation, key.getPublicKey()));
  }

  /** Returns totals of one exit that omit every debit. */
  private ClosingTotals createClosing(int exitIndex, SigningKey owner, long creditTotal) {
    ExitTotals totals =
        new ExitTotals(owner.getPublicKey(), 0, Int128.ZERO, Int128.of(creditTotal));
    return new ClosingTotals(
        ledger.genesis.computeNetworkId(), 0, 0, zone.height, exitIndex, List.of(totals));
  }
}
