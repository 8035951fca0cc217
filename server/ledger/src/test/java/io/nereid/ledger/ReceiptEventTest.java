package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bob's zone is lost with its watchtowers. Its books cover a credit that Bob has never read. */
class ReceiptEventTest {
  private final LedgerFixture ledger = new LedgerFixture();
  private Receipt receipt;

  @BeforeEach
  void payExitByReceipt() {
    ModelZone sender = ledger.zones.get(0);
    ModelZone recipient = ledger.zones.get(1);
    ledger.fund(sender, ALICE, 100);
    ledger.fund(recipient, BOB, 1);
    ledger.acknowledge(recipient);
    receipt = recipient.signReceipt(sender.signDebit(ALICE, recipient.getAddress(BOB), 70).debit());
    ledger.include(sender.signBooks(), recipient.signBooks());
    ledger.include(ledger.signExit(recipient, BOB, null, null));
    ledger.runUntilSealed(recipient);
    ledger.runBlocks(WINDOW + 1);
    ledger.include(new Claim.Received(receipt));
    assertThat(ledger.getBalance(BOB)).isEqualTo(71);
  }

  @ExpectedToFail(
      value = "journal/bug-credit-by-receipt-has-no-event.md",
      withExceptions = AssertionError.class)
  @Test
  void eventNamesTheTransferThatRaisedTheExit() {
    assertThat(ledger.blocks.stream().flatMap(List::stream).map(Object::toString))
        .anyMatch(event -> event.contains(receipt.debit().transfer().id().toString()));
  }
}
