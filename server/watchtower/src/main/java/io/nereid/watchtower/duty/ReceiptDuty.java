package io.nereid.watchtower.duty;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerEvent.LinkPosition;
import io.nereid.watchtower.store.ZoneHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows the ledger the latest countersignature of a sealed peer that the peer's books do not cover.
 * If the peer's watchtowers were lost with it, a payer could otherwise reclaim a final transfer.
 */
final class ReceiptDuty {
  /** The link sequences that the ledger does not know to be received. */
  private record Range(long first, long last) {}

  private final DutyContext context;
  private final ClaimQueue<Integer> queue;
  private final Map<Integer, Range> ranges = new TreeMap<>();

  ReceiptDuty(DutyContext context) {
    this.context = context;
    this.queue =
        new ClaimQueue<>(
            context, "receipt", context.schedule().getRetryPeriod(), this::buildClaims);
  }

  void updateCursors(CursorView cursors) {
    ranges.clear();
    for (int peer = 0; peer < cursors.links().size(); peer++) {
      CursorView.Link link = cursors.links().get(peer);
      long sentCount = context.getLink(peer).sentCount();
      if (context.getLedgerHead().getZone(peer).isSealed()
          && !link.reclaimable()
          && sentCount > link.peerReceivedCount()) {
        ranges.put(peer, new Range(link.peerReceivedCount() + 1, sentCount));
        queue.addOnce(peer, context.schedule().getDelay(peer));
      }
    }
  }

  private void buildClaims(List<Integer> peers, Consumer<@Nullable Map<Integer, Claim>> callback) {
    Map<Integer, Range> currentRanges = new TreeMap<>(ranges);
    context.readClaims(
        peers,
        (history, peer) -> {
          Range range = currentRanges.get(peer);
          Receipt receipt = range == null ? null : findLastReceipt(history, peer, range);
          return receipt == null ? null : new Claim.Received(receipt);
        },
        callback);
  }

  /** A link is countersigned in order, so its final debits are a prefix of {@code range}. */
  private static @Nullable Receipt findLastReceipt(ZoneHistory history, int peer, Range range) {
    Receipt latest = findReceipt(history, peer, range.first);
    long last = range.last;
    while (latest != null && latest.debit().linkSequence() < last) {
      long middle = Math.ceilDiv(latest.debit().linkSequence() + last, 2);
      Receipt receipt = findReceipt(history, peer, middle);
      if (receipt == null) {
        last = middle - 1;
      } else {
        latest = receipt;
      }
    }
    return latest;
  }

  private static @Nullable Receipt findReceipt(ZoneHistory history, int peer, long linkSequence) {
    DebitEvidence debit = DebitDuty.readDebit(history, new LinkPosition(peer, linkSequence));
    Countersignature credit = DebitDuty.readState(history, debit).credit();
    return credit == null ? null : new Receipt(debit, credit);
  }
}
