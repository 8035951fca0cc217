package io.nereid.watchtower.duty;

import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import java.util.BitSet;

/**
 * The exits of one peer that lack no debit of its link to this zone. Once a scan has read the whole
 * link, a later exit is compared with its sender's highest state, so only a stale one needs
 * another.
 */
final class CheckedExits {
  private final DutyContext context;
  private final SenderSequences senders;
  private final LinkSide side;
  private final BitSet checked = new BitSet();

  /** The transfers of the link that {@link #senders} includes, or -1 before a scan has ended. */
  private long scannedTransferCount = -1;

  /** Below this index, an exit that is not checked needs a scan. */
  private int comparedCount;

  private boolean isComparing;

  CheckedExits(DutyContext context, SenderSequences senders, LinkSide side) {
    this.context = context;
    this.senders = senders;
    this.side = side;
  }

  /** Reports a scan that began with these counts, and whose debits are all filed. */
  void recordScan(int exitCount, long transferCount) {
    checked.set(0, exitCount);
    scannedTransferCount = transferCount;
  }

  /** Returns the number of exits before the first one that is not checked. */
  int getCheckedCount() {
    return checked.nextClearBit(0);
  }

  BitSet findUnchecked(int exitCount) {
    BitSet indices = checked.get(0, exitCount);
    indices.flip(0, exitCount);
    return indices;
  }

  boolean hasStaleExitFrom(int firstIndex) {
    return checked.nextClearBit(firstIndex) < comparedCount;
  }

  /** Compares the next page of the peer's {@code exitCount} exits, if there is one. */
  void compareExits(int exitCount) {
    int firstIndex = checked.nextClearBit(comparedCount);
    if (isComparing || firstIndex >= exitCount || !isLinkScanned()) {
      return;
    }
    isComparing = true;
    // History's count of the link may be older than an exit beyond exitCount.
    int limit = Math.min(ExitPage.MAX_EXITS, exitCount - firstIndex);
    context
        .ledger()
        .fetchExits(side.peer(), firstIndex, limit, page -> comparePage(firstIndex, page));
  }

  private void comparePage(int firstIndex, ExitPage page) {
    isComparing = false;
    if (isLinkScanned()) {
      comparedCount = firstIndex;
      for (ExitView exit : page.exits()) {
        if (!senders.mayHaveDebitAfter(exit.channel(), exit.openedSequence())) {
          checked.set(comparedCount);
        }
        comparedCount++;
      }
    }
  }

  private boolean isLinkScanned() {
    return scannedTransferCount == side.countTransfers(context);
  }
}
