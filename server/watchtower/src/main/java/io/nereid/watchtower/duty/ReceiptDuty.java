package io.nereid.watchtower.duty;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneDisputes;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.history.read.ZoneHistory;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Files the transfers between this zone and a peer in the fallback that the peer's exits lack:
 * first the debits of stale exits, and then the receipts that their payees may never have read. No
 * index finds a channel's transfers, so it scans the links, newest first, and asks the ledger which
 * ones can change a payout. It scans again for a later exit: the debits only if that one is stale.
 */
final class ReceiptDuty {
  private static final int PAGE_SIZE = Claim.Payments.MAX_PAYMENTS;

  /** The transfer of state {@code query}, if it was countersigned at {@code minHeight} or later. */
  private record Candidate(PageQuery query, long minHeight) {}

  private final DutyContext context;
  private final EventLoop loop;
  private final ClaimSubmitter<List<Candidate>> queue;

  private final ClaimSubmitter<Claim> debitQueue;

  /** The newest scan of each link. */
  private final Map<LinkSide, Scan> scans = new HashMap<>();

  private final SenderSequences senders;
  private final Map<Integer, CheckedExits> exitsByPeer = new HashMap<>();
  private boolean isAwaitingUpdate;

  ReceiptDuty(DutyContext context, SenderSequences senders) {
    this.context = context;
    this.senders = senders;
    this.loop = context.env().loop();
    this.queue =
        new ClaimSubmitter<>(
            context,
            "fallback_receipts",
            context.schedule().getRetryPeriod(),
            (keys, callback) -> context.readClaims(keys, ReceiptDuty::buildClaim, callback));
    this.debitQueue =
        new ClaimSubmitter<>(
            context,
            "fallback_debits",
            context.schedule().getRetryPeriod(),
            (claims, callback) -> context.readClaims(claims, (_, claim) -> claim, callback));
  }

  void checkDue() {
    LedgerHead head = context.getLedgerHead();
    List<Integer> peers =
        IntStream.range(0, head.getZoneCount())
            .filter(peer -> peer != context.zone() && isFallbackNear(head, peer))
            .boxed()
            .toList();
    for (int peer : peers) {
      exitsByPeer.computeIfAbsent(
          peer, _ -> new CheckedExits(context, senders, new LinkSide(peer, true)));
    }
    if (peers.isEmpty() || isAwaitingUpdate) {
      return;
    }
    // A link's count from before the exits of this head may omit one of their debits.
    isAwaitingUpdate = true;
    context
        .archive()
        .awaitUpdate(
            () -> {
              isAwaitingUpdate = false;
              peers.forEach(peer -> checkPeer(peer, head.getDisputes(peer)));
            });
  }

  /** Every zone's debits must precede the first payout, so they start half a window earlier. */
  private static boolean isFallbackNear(LedgerHead head, int peer) {
    ZoneDisputes disputes = head.getDisputes(peer);
    return disputes.isInFallback()
        || (disputes.unattestedSince() > 0
            && head.getHeight() - disputes.unattestedSince()
                >= Objects.requireNonNull(head.disputes()).summary().fallbackWindow() / 2);
  }

  /** History must have a state of the acceptor from after {@code disputes} was read. */
  private void checkPeer(int peer, ZoneDisputes disputes) {
    LinkSide incoming = new LinkSide(peer, true);
    CheckedExits exits = Objects.requireNonNull(exitsByPeer.get(peer));
    Scan prior = scans.get(incoming);
    if (prior != null && hasFiledDebits(prior)) {
      exits.recordScan(prior.exitCount, prior.transferCount);
    }
    exits.compareExits(disputes.exitCount());
    Scan debits = startScanIfDue(incoming, disputes.exitCount(), exits::hasStaleExitFrom);
    if (disputes.isInFallback() && hasFiledDebits(debits)) {
      int exitCount = Math.max(debits.exitCount, exits.getCheckedCount());
      startScanIfDue(new LinkSide(peer, false), exitCount, index -> index < exitCount);
    }
  }

  /** Returns the indices of the exits of {@code peer} that a scan may still lower. */
  BitSet findUnchecked(int peer) {
    CheckedExits exits = exitsByPeer.get(peer);
    return exits == null
        ? new BitSet()
        : exits.findUnchecked(context.getLedgerHead().getDisputes(peer).exitCount());
  }

  int getCheckedCount(int peer) {
    CheckedExits exits = exitsByPeer.get(peer);
    return exits == null ? 0 : exits.getCheckedCount();
  }

  private boolean hasFiledDebits(Scan debits) {
    return debits.pageEnd == 0 && debitQueue.countPending() == 0;
  }

  /**
   * Returns the newest scan of {@code side}.
   *
   * @param needsScanFrom whether an exit at or after an index needs a scan
   */
  private Scan startScanIfDue(LinkSide side, int exitCount, IntPredicate needsScanFrom) {
    Scan next = new Scan(side, exitCount, side.countTransfers(context));
    Scan prior = scans.get(side);
    if (prior != null && !prior.precedes(next, needsScanFrom)) {
      return prior;
    }
    scans.put(side, next);
    loop.schedule(context.schedule().getDelay(side.peer()), next::readDebits);
    return next;
  }

  private static @Nullable Claim buildClaim(ZoneHistory history, List<Candidate> candidates) {
    List<DebitEvidence> unconfirmed = new ArrayList<>();
    List<Receipt> receipts = new ArrayList<>();
    for (Candidate candidate : candidates) {
      StateRecord record = history.readStates(candidate.query).states().getFirst();
      if (record.credit() != null
          && record.credit().inclusion().header().height() >= candidate.minHeight) {
        receipts.add(new Receipt(record.state().debit(), record.credit()));
      } else if (record.credit() == null && record.status() != StateRecord.Status.RECLAIMED) {
        // Its countersignature may have been lost with the peer.
        unconfirmed.add(record.state().debit());
      }
    }
    return unconfirmed.isEmpty() && receipts.isEmpty()
        ? null
        : new Claim.Payments(unconfirmed, receipts);
  }

  /** One pass over a link. Its pages descend, and the transfers within one ascend. */
  private final class Scan {
    private final LinkSide side;
    private final int exitCount;
    private final long transferCount;

    /** The last link sequence of the current page, or 0 at the end. */
    private long pageEnd;

    private long nextSequence;

    Scan(LinkSide side, int exitCount, long transferCount) {
      this.side = side;
      this.exitCount = exitCount;
      this.transferCount = transferCount;
      startPage(transferCount);
    }

    /** Returns whether this scan has ended, and {@code next} can find more than it did. */
    boolean precedes(Scan next, IntPredicate needsScanFrom) {
      return pageEnd == 0 && (needsScanFrom.test(exitCount) || transferCount < next.transferCount);
    }

    void readDebits() {
      if (pageEnd == 0) {
        return;
      } else if ((side.incoming() ? debitQueue : queue).countPending()
          >= WatchtowerLimits.MAX_PENDING_RECEIPT_CLAIMS) {
        retryLater();
        return;
      }
      long first = nextSequence;
      int limit = (int) (pageEnd - first + 1);
      long startNanos = loop.nanoTime();
      context
          .archive()
          .<List<DebitEvidence>>read(
              history ->
                  side.incoming()
                      ? history.readReceipts(side.peer(), first, limit).stream()
                          .map(Receipt::debit)
                          .toList()
                      : history.readDebits(side.peer(), first, limit),
              debits -> {
                if (debits == null || debits.isEmpty()) {
                  retryLater();
                } else {
                  selectDebits(debits, Duration.ofNanos(loop.nanoTime() - startNanos));
                }
              });
    }

    private void selectDebits(List<DebitEvidence> debits, Duration readDuration) {
      List<Address> channels =
          debits.stream()
              .map(debit -> side.incoming() ? debit.terms().sender() : debit.terms().recipient())
              .toList();
      context
          .ledger()
          .lookUpReceiptHeights(
              channels,
              heights -> {
                if (heights == null) {
                  retryLater();
                  return;
                }
                if (side.incoming()) {
                  enqueueDebits(debits, heights.openedSequences());
                } else {
                  enqueueCandidates(debits, heights.heights());
                }
                nextSequence += debits.size();
                if (nextSequence > pageEnd) {
                  startPage(Math.max(0, pageEnd - PAGE_SIZE));
                }
                loop.schedule(
                    readDuration.multipliedBy(WatchtowerLimits.RECEIPT_SCAN_PAUSE_FACTOR),
                    this::readDebits);
              });
    }

    private void enqueueCandidates(List<DebitEvidence> debits, List<Long> minHeights) {
      List<Candidate> candidates =
          IntStream.range(0, debits.size())
              .mapToObj(index -> createCandidate(debits.get(index), minHeights.get(index)))
              .toList();
      queue.addOnce(candidates, Duration.ZERO);
    }

    private void enqueueDebits(List<DebitEvidence> debits, List<Long> openedSequences) {
      debits.forEach(
          debit -> senders.recordDebit(debit.terms().sender(), debit.terms().sequence()));
      List<DebitEvidence> later =
          IntStream.range(0, debits.size())
              .filter(index -> debits.get(index).terms().sequence() > openedSequences.get(index))
              .mapToObj(debits::get)
              .toList();
      if (!later.isEmpty()) {
        debitQueue.addOnce(new Claim.Payments(later, List.of()), Duration.ZERO);
      }
    }

    private static Candidate createCandidate(DebitEvidence debit, long minHeight) {
      return new Candidate(
          PageQuery.ofSingle(debit.terms().sender(), debit.terms().sequence()), minHeight);
    }

    private void startPage(long end) {
      pageEnd = end;
      nextSequence = Math.max(1, end - PAGE_SIZE + 1);
    }

    private void retryLater() {
      loop.schedule(context.schedule().getStep(), this::readDebits);
    }
  }
}
