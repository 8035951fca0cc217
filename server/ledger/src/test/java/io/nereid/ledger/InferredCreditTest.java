package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The books of a zone in the fallback cover credits of 7 and 70, which have no receipts. */
class InferredCreditTest {
  private final LedgerFixture ledger = new LedgerFixture();
  private final ModelZone sender = ledger.zones.get(0);
  private final ModelZone recipient = ledger.zones.get(1);
  private DebitEvidence firstDebit;
  private CreditEvidence firstCredit;
  private Receipt second;

  @BeforeEach
  void creditTransfers() {
    ledger.fund(sender, ALICE, 100);
    ledger.fund(recipient, BOB, 1);
    ledger.fund(recipient, MALLORY, 1);
    ledger.acknowledge(recipient);
    firstDebit = sender.signDebit(ALICE, recipient.getAddress(BOB), 7).debit();
    firstCredit = recipient.signCredit(firstDebit);
    second = recipient.signReceipt(sender.signDebit(ALICE, recipient.getAddress(BOB), 70).debit());
    ledger.include(sender.signBooks(), recipient.signBooks());
  }

  @Test
  void onlyAWatchtowersDebitCountsAndOnlyOnce() {
    enterFallback(ledger.signExit(recipient, BOB, null, null));
    Claim debits = new Claim.Payments(List.of(firstDebit, second.debit()), List.of());
    ledger.include(debits);
    assertThat(ledger.getBalance(BOB)).isEqualTo(1);

    witness(debits);
    assertThat(ledger.getBalance(BOB)).isEqualTo(78);
    assertThat(ledger.submit(debits, true)).isEqualTo(ClaimResult.DONE);

    ledger.include(
        new Claim.Received(second),
        new Claim.Challenge(recipient.getAddress(BOB), null, firstCredit, null));
    assertThat(ledger.getBalance(BOB)).isEqualTo(78);
  }

  @Test
  void evidenceThatMayIncludeTheCreditNeedsItsReceipt() {
    enterFallback(ledger.signExit(recipient, BOB, null, firstCredit));
    witness(new Claim.Payments(List.of(second.debit()), List.of()));
    assertThat(ledger.getBalance(BOB)).isEqualTo(71);

    ledger.include(new Claim.Received(second));
    assertThat(ledger.getBalance(BOB)).isEqualTo(78);
  }

  @Test
  void forgedDebitsTakeNoMoreThanTheBooksReceived() {
    enterFallback(ledger.signExit(recipient, MALLORY, null, null));
    for (int count = 0; count < 3; count++) {
      DebitEvidence forged =
          sender.signDebit(MALLORY, recipient.getAddress(MALLORY), 50, 1).debit();
      witness(new Claim.Payments(List.of(forged), List.of()));
    }
    assertThat(ledger.getBalance(MALLORY)).isEqualTo(51);
  }

  private void enterFallback(Claim exit) {
    ledger.include(exit);
    ledger.runUntilSealed(recipient);
    ledger.runBlocks(WINDOW + 1);
  }

  private void witness(Claim claim) {
    assertThat(ledger.submit(claim, true)).isEqualTo(ClaimResult.QUEUED);
    ledger.runBlocks(1);
  }
}
