package io.nereid.watchtower.duty;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.watchtower.block.ZoneHead;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Posts a zone's books when its leader does not. It posts only actionable blocks; the store claims
 * a sealed zone's blocks whose release is unknown.
 */
final class BooksDuty {
  /** Twice the period at which a healthy leader posts. */
  private static final int MIN_OVERDUE_BLOCKS = 10;

  private final DutyContext context;
  private final ClaimSubmitter<Integer> queue;
  private List<CursorView.Link> links = List.of();

  BooksDuty(DutyContext context) {
    this.context = context;
    this.queue =
        new ClaimSubmitter<>(
            context,
            "books",
            context.schedule().getRetryPeriod(),
            (_, callback) -> {
              ZoneHead head = findDueHead();
              callback.accept(
                  new Claims<>(
                      head == null
                          ? Map.of()
                          : Map.of(
                              context.zone(), new Claim.Settlement(head.block(), head.books()))));
            });
  }

  void updateCursors(CursorView cursors) {
    links = cursors.links();
  }

  void checkDue() {
    if (findDueHead() != null) {
      queue.addOnce(context.zone(), context.schedule().getDelay(context.zone()));
    }
  }

  void confirmClaim() {
    queue.confirm(context.zone());
  }

  private @Nullable ZoneHead findDueHead() {
    ZoneHead head = context.archive().getHead();
    ZoneAccount account = context.getAccount();
    if (head == null
        || head.getHeight() <= account.booksHeight()
        || context.getDisputes().isFrozen()) {
      return null;
    } else if (account.isSealed()) {
      return head;
    } else if (account.isKeyRetired()) {
      // The ledger rejects a retired key's books until the rebuild or the seal.
      return null;
    }
    long age = context.getLedgerHead().getHeight() - account.booksIncludedAt();
    long stepBlocks = context.schedule().getStepBlocks();
    boolean overdue = age >= Math.max(MIN_OVERDUE_BLOCKS, stepBlocks);
    return overdue || (age >= stepBlocks && owesWaitingZone(head.books())) ? head : null;
  }

  private boolean owesWaitingZone(Books books) {
    LedgerHead head = context.getLedgerHead();
    for (int peer = 0; peer < Math.min(links.size(), head.getZoneCount()); peer++) {
      if (head.getZone(peer).payoutsWaiting().signum() > 0
          && books.getPeer(peer).sentCount() > links.get(peer).totals().sentCount()) {
        return true;
      }
    }
    return false;
  }
}
