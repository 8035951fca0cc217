package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import java.util.List;

/** A ledger block as its followers see it: the effects of its claims, in order. */
public record LedgerBlock(LedgerHead head, List<LedgerEvent> events) {
  public static Hash hashEvents(List<LedgerEvent> events) {
    return Domain.LEDGER_EVENTS.hash(new Events(events));
  }

  /** Verifies each of {@code blocks}, and that their heights count up from {@code fromHeight}. */
  public static void verifyConsecutive(List<LedgerBlock> blocks, long fromHeight, Genesis genesis) {
    long expectedHeight = fromHeight;
    for (LedgerBlock block : blocks) {
      block.verify(genesis);
      long height = block.head.getHeight();
      VerificationException.require(
          height == expectedHeight, "ledger height is %d, expected %d", height, expectedHeight);
      expectedHeight++;
    }
  }

  public void verify(Genesis genesis) {
    head.verify(genesis);
    if (!hashEvents(events).equals(head.signedHeader().header().eventsHash())) {
      throw new VerificationException("the events do not match ledger block " + head.getHeight());
    }
  }

  private record Events(List<LedgerEvent> events) {}
}
