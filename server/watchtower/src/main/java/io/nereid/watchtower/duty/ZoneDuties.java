package io.nereid.watchtower.duty;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.protocol.ledger.ZoneKey;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the ledger's state and events, and one zone's blocks, to each duty that needs them. */
final class ZoneDuties {
  /** While the ledger has settled all of a zone, only one in this many polls is sent. */
  private static final int IDLE_POLL_DIVISOR = 16;

  private final DutyContext context;
  private final SigningKey key;
  private final ExitDuty exits;
  private final PayoutComparison payouts;
  private final BooksDuty books;
  private final WithdrawalDuty withdrawals;
  private final PaymentDuty payments;
  private final ReceiptDuty receipts;
  private final HoldDuty holds;
  private final TotalsTable totals;
  private final LateBlockDuty lateBlocks;
  private final AttestationDuty attestations;
  private final CloseDuty closeRequests;
  private final ConflictDetector conflicts;
  private boolean isStarted;

  /** The sealed zone's keys when its exits were last read. */
  private List<ZoneKey> reloadedKeys = List.of();

  ZoneDuties(DutyContext context, WatchtowerCredentials credentials, SenderSequences senders) {
    this.context = context;
    this.key = credentials.toSigningKey();
    this.exits = new ExitDuty(context);
    EquivocationDuty equivocations = new EquivocationDuty(context);
    this.conflicts = new ConflictDetector(context, equivocations);
    this.totals = new TotalsTable(context, conflicts);
    this.payouts =
        new PayoutComparison(
            context.env().loop(),
            context.archive(),
            totals,
            () -> context.getDisputes().isInFallback());
    this.books = new BooksDuty(context);
    this.withdrawals = new WithdrawalDuty(context);
    this.payments = new PaymentDuty(context);
    this.receipts = new ReceiptDuty(context, senders);
    this.holds = new HoldDuty(context, exits, receipts);
    this.lateBlocks = new LateBlockDuty(context, exits);
    this.attestations = new AttestationDuty(context, credentials, totals, exits);
    this.closeRequests = new CloseDuty(context);
    context.archive().addBlockListener(this::handleZoneBlock);
    context.archive().addEquivocationListener(equivocations::addConflict);
  }

  void handleHead() {
    if (!context.isRegistered()) {
      return;
    } else if (!isStarted) {
      isStarted = true;
      pollCursors();
    }
    books.checkDue();
    attestations.checkDue();
    lateBlocks.checkDue();
    receipts.checkDue();
    holds.checkDue();
    reloadExitsIfRevoked();
  }

  /** The exits of a zone that is registered later all arrive as events. */
  void loadExits(Runnable callback) {
    if (context.isRegistered()) {
      loadExits(0, this::addExit, callback);
    } else {
      callback.run();
    }
  }

  /** A retirement revokes approvals without events. The fallback then needs challenges instead. */
  private void reloadExitsIfRevoked() {
    List<ZoneKey> keys = context.getAccount().keys();
    if (context.getAccount().isSealed()
        && keys.getFirst().retired()
        && !keys.equals(reloadedKeys)) {
      reloadedKeys = keys;
      loadExits(
          0,
          exit -> {
            if (exits.contains(exit.channel())) {
              exits.updateExit(exit.channel(), exit.openedSequence(), exit.totals().creditTotal());
            }
          },
          () -> {});
    }
  }

  private void addExit(ExitView exit) {
    Totals totals = exit.totals();
    exits.updateExit(exit.channel(), exit.openedSequence(), totals.creditTotal());
    payouts.addPayout(
        exit.channel(), exit.paidTotal(), totals.depositTotal().add(exit.deliveredTotal()));
  }

  private void loadExits(long fromIndex, Consumer<ExitView> visitor, Runnable callback) {
    context
        .ledger()
        .fetchExits(
            context.zone(),
            fromIndex,
            ExitPage.MAX_EXITS,
            page -> {
              page.exits().forEach(visitor);
              long nextIndex = fromIndex + page.exits().size();
              if (nextIndex < page.exitCount()) {
                loadExits(nextIndex, visitor, callback);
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
          withdrawals.markAccepted(accepted.linkSequence());
      case LedgerEvent.BooksSettled _ -> books.confirmClaim();
      default -> {}
    }
  }

  void finishLedgerBlock(long height) {
    payouts.finishLedgerBlock(height);
  }

  @Nullable ExitAttestation findAttestation(long epoch) {
    ExitAttestation exits = payouts.findAttestation(epoch);
    return exits == null || exits.comparedTotal().signum() == 0
        ? exits
        : exits.sign(key, context.genesis().computeNetworkId(), context.zone(), epoch);
  }

  TotalsTable getTotalsTable() {
    return totals;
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
              schedulePoll(cursors, 1);
            });
  }

  private void schedulePoll(CursorView last, int stepCount) {
    context
        .env()
        .loop()
        .schedule(
            context.schedule().getStep(),
            () -> {
              if (stepCount < IDLE_POLL_DIVISOR && isSettled(last)) {
                schedulePoll(last, stepCount + 1);
              } else {
                pollCursors();
              }
            });
  }

  /** Cursors only rise, so once they cover the zone's blocks, later ones give no duty any work. */
  private boolean isSettled(CursorView cursors) {
    return cursors.links().size() >= context.getLedgerHead().getZoneCount()
        && cursors.nextWithdrawalSequence() > context.getLink(Address.LEDGER_ZONE).sentCount()
        && LinkSide.listAll(cursors.links().size()).stream()
            .allMatch(
                side ->
                    side.countTransfers(context) <= side.countSettled(cursors)
                        && context.getLink(side.peer()).sentCount()
                            <= cursors.links().get(side.peer()).totals().sentCount());
  }

  private void applyCursors(CursorView cursors) {
    books.updateCursors(cursors);
    closeRequests.updateCursors(cursors);
    payments.updateCursors(cursors);
    withdrawals.updateCursors(cursors);
  }
}
