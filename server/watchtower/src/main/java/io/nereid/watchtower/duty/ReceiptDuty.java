package io.nereid.watchtower.duty;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.store.ZoneHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Files the receipts of this zone's transfers to a peer in the fallback, which their payees may
 * never have read. No index finds a payee's transfers, so it scans the link, newest first, and asks
 * the ledger which ones can raise a payout. It scans again once the peer has further exits.
 */
final class ReceiptDuty {
  private static final int PAGE_SIZE = Claim.Payments.MAX_PAYMENTS;
  private static final int MAX_PENDING_CLAIMS = 32;

  /** A scan can take hours, so it pauses for this multiple of each read's duration. */
  private static final int PAUSE_FACTOR = 4;

  /** The transfer of state {@code query}, if it was countersigned at {@code minHeight} or later. */
  private record Candidate(PageQuery query, long minHeight) {}

  private final DutyContext context;
  private final EventLoop loop;
  private final ClaimQueue<List<Candidate>> queue;

  /** By peer, its newest scan. */
  private final Map<Integer, Scan> scans = new HashMap<>();

  ReceiptDuty(DutyContext context) {
    this.context = context;
    this.loop = context.env().loop();
    this.queue =
        new ClaimQueue<>(
            context,
            "fallback_receipts",
            context.schedule().getRetryPeriod(),
            (keys, callback) -> context.readClaims(keys, ReceiptDuty::buildClaim, callback));
  }

  void checkDue() {
    LedgerHead head = context.getLedgerHead();
    for (int peer = 0; head.hasZone(peer); peer++) {
      if (peer == context.zone() || !head.getDisputes(peer).isInFallback()) {
        continue;
      }
      Scan next =
          new Scan(peer, head.getDisputes(peer).exitCount(), context.getLink(peer).sentCount());
      Scan prior = scans.get(peer);
      if (prior == null || prior.precedes(next)) {
        scans.put(peer, next);
        loop.schedule(context.schedule().getDelay(peer), next::readDebits);
      }
    }
  }

  private static @Nullable Claim buildClaim(ZoneHistory history, List<Candidate> candidates) {
    List<Receipt> receipts = new ArrayList<>();
    for (Candidate candidate : candidates) {
      StateRecord record = history.readStates(candidate.query).states().getFirst();
      if (record.credit() != null
          && record.credit().inclusion().header().height() >= candidate.minHeight) {
        receipts.add(new Receipt(record.state().debit(), record.credit()));
      }
    }
    return receipts.isEmpty() ? null : new Claim.Payments(List.of(), receipts);
  }

  /** One pass over a link. Its pages descend, and the transfers within one ascend. */
  private final class Scan {
    private final int peer;
    private final int exitCount;
    private final long sentCount;

    /** The last link sequence of the current page, or 0 at the end. */
    private long pageEnd;

    private long nextSequence;

    Scan(int peer, int exitCount, long sentCount) {
      this.peer = peer;
      this.exitCount = exitCount;
      this.sentCount = sentCount;
      startPage(sentCount);
    }

    /** Returns whether this scan has ended, and {@code next} can find more than it did. */
    boolean precedes(Scan next) {
      return pageEnd == 0 && (exitCount < next.exitCount || sentCount < next.sentCount);
    }

    void readDebits() {
      if (pageEnd == 0) {
        return;
      } else if (queue.countPending() >= MAX_PENDING_CLAIMS) {
        retryLater();
        return;
      }
      long first = nextSequence;
      int limit = (int) (pageEnd - first + 1);
      long startNanos = loop.nanoTime();
      context
          .archive()
          .<List<DebitEvidence>>read(
              history -> history.readDebits(peer, first, limit),
              debits -> {
                if (debits == null || debits.isEmpty()) {
                  retryLater();
                } else {
                  selectDebits(debits, Duration.ofNanos(loop.nanoTime() - startNanos));
                }
              });
    }

    private void selectDebits(List<DebitEvidence> debits, Duration readDuration) {
      List<Address> payees = debits.stream().map(debit -> debit.terms().recipient()).toList();
      context
          .ledger()
          .lookUpReceiptHeights(
              payees,
              heights -> {
                if (heights == null) {
                  retryLater();
                  return;
                }
                enqueueCandidates(debits, heights);
                nextSequence += debits.size();
                if (nextSequence > pageEnd) {
                  startPage(Math.max(0, pageEnd - PAGE_SIZE));
                }
                loop.schedule(readDuration.multipliedBy(PAUSE_FACTOR), this::readDebits);
              });
    }

    private void enqueueCandidates(List<DebitEvidence> debits, List<Long> minHeights) {
      List<Candidate> candidates =
          IntStream.range(0, debits.size())
              .filter(index -> minHeights.get(index) < Long.MAX_VALUE)
              .mapToObj(index -> createCandidate(debits.get(index), minHeights.get(index)))
              .toList();
      if (!candidates.isEmpty()) {
        queue.addOnce(candidates, Duration.ZERO);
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
