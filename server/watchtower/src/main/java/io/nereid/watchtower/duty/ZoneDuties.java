package io.nereid.watchtower.duty;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import org.jspecify.annotations.Nullable;

/** Passes the ledger's state and events, and one zone's blocks, to each duty that needs them. */
final class ZoneDuties {
  private final DutyContext context;
  private final ExitDuty exits;
  private final PayoutComparison payouts;
  private final BooksDuty books;
  private final DebitDuty withdrawals;
  private final DebitDuty reclaims;
  private final ReceiptDuty receipts;
  private final CloseDuty closeRequests;
  private final ConflictDetector conflicts;

  ZoneDuties(DutyContext context) {
    this.context = context;
    this.exits = new ExitDuty(context);
    this.payouts = new PayoutComparison(context.env().loop(), context.archive());
    this.books = new BooksDuty(context);
    this.withdrawals = DebitDuty.ofWithdrawals(context);
    this.reclaims = DebitDuty.ofReclaims(context);
    this.receipts = new ReceiptDuty(context);
    this.closeRequests = new CloseDuty(context);
    EquivocationDuty equivocations = new EquivocationDuty(context);
    this.conflicts = new ConflictDetector(context, equivocations);
    context.archive().addBlockListener(this::handleZoneBlock);
    context.archive().addEquivocationListener(equivocations::addConflict);
  }

  void start() {
    pollCursors();
  }

  void handleHead() {
    books.checkDue();
  }

  void loadExits(Runnable callback) {
    loadExits(0, callback);
  }

  private void loadExits(long fromIndex, Runnable callback) {
    context
        .ledger()
        .fetchExits(
            context.zone(),
            fromIndex,
            ExitPage.MAX_EXITS,
            page -> {
              for (ExitView exit : page.exits()) {
                Totals totals = exit.totals();
                exits.updateExit(exit.channel(), exit.openedSequence(), totals.creditTotal());
                payouts.addPayout(exit.channel(), exit.paidTotal(), totals.depositTotal());
              }
              long nextIndex = fromIndex + page.exits().size();
              if (nextIndex < page.exitCount()) {
                loadExits(nextIndex, callback);
              } else {
                callback.run();
              }
            });
  }

  void applyEvent(LedgerEvent event) {
    switch (event) {
      case LedgerEvent.ExitUpdated exit ->
          exits.updateExit(exit.channel(), exit.openedSequence(), exit.creditTotal());
      case LedgerEvent.ExitPaid paid ->
          payouts.addPayout(paid.channel(), paid.paidTotal(), paid.depositTotal());
      case LedgerEvent.WithdrawalAccepted accepted ->
          withdrawals.markSettled(
              new LedgerEvent.LinkPosition(Address.LEDGER_ZONE, accepted.linkSequence()));
      case LedgerEvent.Credited credited -> {
        if (credited.reclaimed() != null) {
          reclaims.markSettled(credited.reclaimed());
        }
      }
      case LedgerEvent.BooksSettled _ -> books.confirmClaim();
      default -> {}
    }
  }

  void finishLedgerBlock(long height) {
    payouts.finishLedgerBlock(height);
  }

  @Nullable ExitAttestation findAttestation(long epoch) {
    return payouts.findAttestation(epoch);
  }

  ConflictDetector getConflictDetector() {
    return conflicts;
  }

  private void handleZoneBlock(ProvenBlock block) {
    withdrawals.enqueueClaims();
    if (exits.isEmpty()) {
      return;
    }
    for (Entry entry : block.getBlock().entries()) {
      if (entry instanceof Entry.Debit debit) {
        exits.handleDebit(debit.transfer().terms().sender());
        payouts.repeatComparison(debit.transfer().terms().sender());
      } else if (entry instanceof Entry.Credit credit) {
        exits.handleCredit(credit.transfer().terms().recipient());
        payouts.repeatComparison(credit.transfer().terms().recipient());
      }
    }
  }

  private void pollCursors() {
    context
        .ledger()
        .fetchCursors(
            context.zone(),
            cursors -> {
              applyCursors(cursors);
              context.env().loop().schedule(context.schedule().getStep(), this::pollCursors);
            });
  }

  private void applyCursors(CursorView cursors) {
    books.updateCursors(cursors);
    closeRequests.updateCursors(cursors);
    receipts.updateCursors(cursors);
    withdrawals.updateRange(Address.LEDGER_ZONE, cursors.nextWithdrawalSequence(), Long.MAX_VALUE);
    for (int peer = 0; peer < cursors.links().size(); peer++) {
      CursorView.Link link = cursors.links().get(peer);
      if (link.reclaimable()) {
        reclaims.updateRange(peer, link.nextReclaimSequence(), link.totals().sentCount());
      }
    }
  }
}
