package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Claim;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stolen key signs another transfer at the link position of one in flight, and is retired. */
class RetiredKeyDeliveryTest {
  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone sender = ledger.zones.get(0);
  private final ModelZone recipient = ledger.zones.get(1);
  private Claim honest;
  private Claim forged;

  @BeforeEach
  void retireKeyWithATransferInFlight() {
    ledger.fund(sender, ALICE, 100);
    ModelZone forger = sender.stealKey(ledger.genesis);
    honest = createClaim(sender.signDebit(ALICE, recipient.getAddress(BOB), 25).debit());
    forged = createClaim(forger.signDebit(MALLORY, recipient.getAddress(MALLORY), 25).debit());
    ledger.include(sender.signBooks());
    ledger.retireKey(sender);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiredKeyRedirectsNoTransferInFlight(boolean filesBeforeSeal) {
    if (filesBeforeSeal) {
      ledger.include(forged);
    }
    ledger.runUntilSealed(sender);
    ledger.submit(forged);
    ledger.acknowledge(recipient);
    ledger.submit(honest, true);
    ledger.acknowledge(recipient);
    ledger.acknowledge(recipient);
    assertThat(getBalance(BOB)).isEqualTo(25);
    assertThat(ledger.submit(honest, true)).isEqualTo(ClaimResult.DONE);

    ledger.runBlocks(WINDOW);
    ledger.acknowledge(recipient);
    assertThat(getBalance(MALLORY)).isZero();
    assertThat(ledger.getSlice(sender.index)).isEqualTo(75);
  }

  @Test
  void payersClaimIsDeliveredAfterAFallbackWindowWithoutWatchtowers() {
    ledger.runUntilSealed(sender);
    ledger.include(honest);
    ledger.acknowledge(recipient);
    ledger.runBlocks(WINDOW);
    ledger.acknowledge(recipient);
    assertThat(getBalance(BOB)).isEqualTo(25);
  }

  private static Claim createClaim(DebitEvidence debit) {
    return new Claim.Payments(List.of(debit), List.of());
  }

  private long getBalance(SigningKey owner) {
    return recipient.getChannel(recipient.getAddress(owner)).totals.computeBalance().toLongExact();
  }
}
