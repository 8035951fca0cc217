package io.nereid.zone.leader;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.ZoneState;
import org.jspecify.annotations.Nullable;

/** Decides when a leader submits its newest released books to the ledger. */
final class BooksPublisher {
  private final ZoneContext context;
  private final ZoneState state;
  private Claim.@Nullable Settlement lastSubmitted;
  private long lastSubmittedAt = -1;

  BooksPublisher(ZoneContext context, ZoneState state) {
    this.context = context;
    this.state = state;
  }

  void onReleased(SignedHeader block, Books books) {
    Claim.Settlement newest = new Claim.Settlement(block, books);
    LedgerHead head = context.ledger().getHead();
    if (head != null && isDue(head, newest)) {
      context.ledger().submit(newest);
      lastSubmitted = newest;
      lastSubmittedAt = head.getHeight();
    }
  }

  private boolean isDue(LedgerHead head, Claim.Settlement claim) {
    ZoneAccount account = head.getZone(context.getZone());
    boolean isAcknowledgementOverdue =
        acknowledgesCountdown(claim, account)
            && head.getHeight() - account.unacknowledgedSince()
                > ZoneLimits.LEDGER_BLOCKS_PER_CLAIM;
    if (head.getHeight() == lastSubmittedAt) {
      return isAcknowledgementOverdue && !acknowledgesCountdown(lastSubmitted, account);
    }
    Int128 outflow = state.getUnsettledOutflow();
    return isAcknowledgementOverdue
        || (head.getHeight() + context.getZone()) % ZoneLimits.LEDGER_BLOCKS_PER_CLAIM == 0
        || head.getHeight() - account.booksIncludedAt() > ZoneLimits.LEDGER_BLOCKS_PER_CLAIM
        || outflow.add(outflow).isGreaterThan(account.bond())
        || owesWaitingZone(head, claim.books());
  }

  /** A new leader's first books predate its catch-up with the ledger, so they may stop no seal. */
  private static boolean acknowledgesCountdown(
      Claim.@Nullable Settlement claim, ZoneAccount account) {
    long since = account.unacknowledgedSince();
    return claim != null && since > 0 && claim.block().header().ledgerHeight() >= since;
  }

  /** A zone whose payouts wait needs its debtors' books. */
  private boolean owesWaitingZone(LedgerHead head, Books books) {
    for (int peer = 0; peer < head.getZoneCount(); peer++) {
      if (head.getZone(peer).payoutsWaiting().signum() > 0
          && books.getPeer(peer).sentCount()
              > (lastSubmitted == null ? 0 : lastSubmitted.books().getPeer(peer).sentCount())) {
        return true;
      }
    }
    return false;
  }
}
