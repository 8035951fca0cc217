package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.INITIAL_BALANCE;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.ZONE_COUNT;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.OperatorOrder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class InvalidClaimTest {
  private record Case(String name, String expectedMessagePart, Claim claim) {}

  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone zone = ledger.zones.getFirst();
  private final ModelZone peer = ledger.zones.get(1);
  private final Hash networkId = ledger.genesis.computeNetworkId();
  private final Address alice = zone.getAddress(ALICE);

  @TestFactory
  Stream<DynamicTest> invalidClaimIsRejectedAndNotQueued() {
    ledger.fund(zone, ALICE, 100);
    return listCases().stream()
        .map(
            invalid ->
                dynamicTest(
                    invalid.name,
                    () -> {
                      ledger.assertRejected(invalid.claim, invalid.expectedMessagePart);
                      assertThat(ledger.queue.describeLanes())
                          .allMatch(lane -> lane.queueDepth() == 0);
                    }));
  }

  private List<Case> listCases() {
    StateEvidence local = zone.signDebit(ALICE, zone.getAddress(BOB), 1);
    DebitEvidence remote = zone.signDebit(ALICE, peer.getAddress(BOB), 1).debit();
    DebitEvidence withdrawal = zone.signDebit(ALICE, toAccount(BOB), 1).debit();
    CreditEvidence bobsCredit = zone.signCredit(local.debit());
    Claim.Settlement books = zone.signBooks();
    Books unbalanced =
        new Books(
            Int128.of(1), Int128.ZERO, LinkTotals.ZERO, Books.createEmpty(ZONE_COUNT).peers());
    ModelZone zoneWithWrongKey = new ModelZone(ledger.genesis, 0, MALLORY);
    ModelZone fromTheFuture = zone.stealKey(ledger.genesis);
    fromTheFuture.ledgerHeight = 99;
    Address unknownZone = new Address(ZONE_COUNT, ALICE.getPublicKey());
    OperatorOrder retirement = new OperatorOrder(networkId, 0, new OperatorOrder.RetireKey(0));
    return List.of(
        new Case(
            "deposit by another key",
            "signature",
            ledger.signDeposit(alice, 1).order().sign(MALLORY)),
        new Case(
            "deposit of another network",
            "network_id",
            new DepositOrder(Hash.ZERO, TREASURY.getPublicKey(), alice, 1, Hash.ZERO)
                .sign(TREASURY)),
        new Case("overdrawn deposit", "holds", ledger.signDeposit(alice, INITIAL_BALANCE)),
        new Case("deposit to an unknown zone", "zone is 3", ledger.signDeposit(unknownZone, 1)),
        new Case(
            "deposit to a small-order key",
            "not a valid",
            ledger.signDeposit(new Address(0, new PublicKey(Hash.ZERO)), 1)),
        new Case("books by another key", "invalid signature", zoneWithWrongKey.signBooks()),
        new Case(
            "books of another header",
            "do not match",
            new Claim.Settlement(books.block(), unbalanced)),
        new Case("unbalanced books", "do not balance", zone.signBooks(unbalanced)),
        new Case(
            "books with a link to their own zone",
            "do not balance",
            zone.forgeBooks(0, LinkTotals.ZERO.addSent(1))),
        new Case(
            "books that acknowledge a future block",
            "ledger_height is 99",
            fromTheFuture.signBooks()),
        new Case("withdrawal of a payment", "ledger account", new Claim.Withdrawal(remote)),
        new Case(
            "withdrawal under another link sequence",
            "not in block",
            new Claim.Withdrawal(
                new DebitEvidence(withdrawal.transfer(), 2, withdrawal.inclusion()))),
        new Case(
            "withdrawal with link sequence 0",
            "link_sequence",
            new Claim.Withdrawal(zone.signDebit(ALICE, toAccount(BOB), 1, 0).debit())),
        new Case(
            "withdrawal as a payment",
            "expected a channel",
            new Claim.Payments(List.of(remote, withdrawal), List.of())),
        new Case("close by a same-zone payment", "another zone", new Claim.Close(local.debit())),
        new Case(
            "exit by another key",
            "signature",
            new ExitOrder(networkId, alice).sign(MALLORY, null, null)),
        new Case(
            "exit of another network",
            "network_id",
            new ExitOrder(Hash.ZERO, alice).sign(ALICE, null, null)),
        new Case(
            "exit of a ledger account",
            "zone is 65535",
            new ExitOrder(networkId, toAccount(ALICE)).sign(ALICE, null, null)),
        new Case(
            "exit with another channel's credit",
            "credit is of channel",
            ledger.signExit(zone, ALICE, null, bobsCredit)),
        new Case(
            "exit with another channel's state",
            "state is of channel",
            ledger.signExit(zone, BOB, local, null)),
        new Case(
            "exit with a false opening",
            "opening",
            ledger.signExit(
                zone,
                ALICE,
                new StateEvidence(local.debit(), new StateOpening(Totals.ZERO, Hash.ZERO)),
                null)),
        new Case(
            "challenge without evidence", "absent", new Claim.Challenge(alice, null, null, null)),
        new Case(
            "challenge with another channel's receipt",
            "unopened is of channel",
            new Claim.Challenge(zone.getAddress(BOB), null, null, remote)),
        new Case(
            "challenge with a negative link sequence",
            "link_sequence",
            new Claim.Challenge(
                alice, null, null, zone.signDebit(ALICE, toAccount(BOB), 1, -1).debit())),
        new Case(
            "one header twice",
            "do not conflict",
            new Claim.HeaderEquivocation(books.block(), books.block())),
        new Case(
            "headers of two heights",
            "do not conflict",
            new Claim.HeaderEquivocation(books.block(), remote.inclusion().block())),
        new Case(
            "headers of two zones",
            "expected one key",
            new Claim.HeaderEquivocation(
                peer.signBooks().block(), ledger.zones.get(2).signBooks().block())),
        new Case(
            "one state twice", "does not conflict", new Claim.StateEquivocation(remote, remote)),
        new Case(
            "consecutive states",
            "does not conflict",
            new Claim.StateEquivocation(remote, withdrawal)),
        new Case(
            "states of two channels",
            "does not conflict",
            new Claim.StateEquivocation(local.debit(), zone.signDebit(BOB, alice, 1).debit())),
        new Case("retirement by the zone's key", "signature", retirement.sign(zone.key)),
        new Case(
            "retirement of a future key",
            "generation is 1",
            ledger.signOrder(zone, new OperatorOrder.RetireKey(1))));
  }
}
