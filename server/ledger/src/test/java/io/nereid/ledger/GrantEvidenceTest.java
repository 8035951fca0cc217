package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createChallenge;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.netty.HttpLimits;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Version 2 evidence, signed by a device whose payment limit is 30, in an exit of a deposit of 100.
 */
class GrantEvidenceTest {
  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone zone = ledger.zones.getFirst();
  private final SigningKey phone = LedgerFixture.createKey(99);
  private final Grant grant = createTerms(zone.getAddress(ALICE)).sign(ALICE);

  @BeforeEach
  void fundAlice() {
    ledger.fund(zone, ALICE, 100);
  }

  @Test
  void devicesPartOfASplitLowersTheOwnersStaleExit() {
    StateEvidence stale = zone.signDebit(ALICE, zone.getAddress(BOB), 10);
    StateEvidence latest = payBob(30, grant, phone);
    ledger.retireKey(zone);
    ledger.runUntilSealed(zone);
    ledger.include(ledger.signExit(zone, ALICE, stale, null));

    ledger.include(createChallenge(latest));
    ledger.runBlocks(WINDOW);

    assertThat(ledger.getBalance(ALICE)).isEqualTo(60);
  }

  @Test
  void zoneKeyWithoutTheOwnersAuthorityProvesNoDebit() {
    ledger.include(ledger.signExit(zone, ALICE, null, null));

    Map.of(
            payBob(31, grant, phone), "above the payment_limit",
            payBob(1, grant, MALLORY), "invalid signature",
            payBob(2, grant.terms().sign(phone), phone), "invalid signature",
            payBob(3, createTerms(zone.getAddress(MALLORY)).sign(MALLORY), phone),
                "the grant is for channel")
        .forEach(
            (state, message) -> {
              ledger.assertRejected(createChallenge(state), message);
              ledger.assertRejected(new Claim.Payments(List.of(state.debit()), List.of()), message);
            });
  }

  @Test
  void deviceCannotSignAnExit() {
    Claim.Exit exit = ledger.signExit(zone, ALICE, payBob(1, grant, phone), null);

    ledger.assertRejected(
        new Claim.Exit(
            exit.order(), phone.sign(Domain.EXIT_ORDER, exit.order()), exit.state(), null),
        "signature is not valid");
  }

  @Test
  void largestPaymentsClaimFitsARequest() {
    SignedTransfer signed = payBob(1, grant, phone).debit().transfer();
    Inclusion inclusion =
        new Inclusion(
            payBob(1, grant, phone).debit().inclusion().block(),
            0,
            Collections.nCopies(Integer.SIZE, Hash.ZERO));
    Receipt largest =
        new Receipt(
            new DebitEvidence(
                new SignedTransfer(
                    signed.terms(), signed.signature(), new GrantChain(grant, grant)),
                0,
                inclusion),
            new Countersignature(Hash.ZERO, inclusion));
    int maxReferenceBytes = 6 * Transfer.MAX_REFERENCE_BYTES;

    assertThat((Json.encode(largest).length + maxReferenceBytes) * Claim.Payments.MAX_PAYMENTS)
        .isLessThan(HttpLimits.MAX_BODY_BYTES);
  }

  private StateEvidence payBob(long amount, Grant authority, SigningKey signer) {
    Transfer.Extension extension =
        new Transfer.Extension(authority.terms().computeId(), new SplitMember(0, 2, Hash.ZERO));
    return zone.signDebit(
        ALICE,
        zone.getAddress(BOB),
        amount,
        0,
        (plain, opening) ->
            SignedTransfer.sign(
                plain.withExtension(extension).withOpening(opening),
                signer,
                new GrantChain(authority, null)));
  }

  /** Its label has the longest JSON. */
  private Grant.Terms createTerms(Address channel) {
    return new Grant.Terms(
        ledger.genesis.computeNetworkId(),
        channel,
        1,
        Grant.Kind.DEVICE,
        phone.getPublicKey(),
        null,
        null,
        0,
        0,
        1,
        new Limits(30, 30, 0),
        "\0".repeat(Grant.MAX_LABEL_BYTES));
  }
}
