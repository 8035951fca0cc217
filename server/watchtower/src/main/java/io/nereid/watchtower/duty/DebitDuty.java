package io.nereid.watchtower.duty;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerEvent.LinkPosition;
import io.nereid.watchtower.store.ZoneHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Files one claim for each debit in a range of a link: withdrawals, or reclaims. */
final class DebitDuty {
  /** How far beyond a link's first unsettled debit claims are queued. */
  private static final int WINDOW_SIZE = 2_048;

  /** A link's debits from {@code nextSequence} to {@code lastSequence} need claims. */
  private static final class Range {
    final Set<Long> settledAboveNext = new HashSet<>();
    long nextSequence;
    long lastSequence;
    long enqueuedSequence;

    boolean isSettled(long sequence) {
      return sequence < nextSequence || settledAboveNext.contains(sequence);
    }

    void skipSettled() {
      while (settledAboveNext.remove(nextSequence)) {
        nextSequence++;
      }
    }
  }

  private final DutyContext context;
  private final BiFunction<ZoneHistory, LinkPosition, @Nullable Claim> builder;
  private final ClaimQueue<LinkPosition> queue;
  private final Map<Integer, Range> ranges = new TreeMap<>();

  private DebitDuty(
      DutyContext context,
      String kind,
      BiFunction<ZoneHistory, LinkPosition, @Nullable Claim> builder) {
    this.context = context;
    this.builder = builder;
    this.queue =
        new ClaimQueue<>(context, kind, context.schedule().getRetryPeriod(), this::buildClaims);
  }

  static DebitDuty ofWithdrawals(DutyContext context) {
    return new DebitDuty(
        context,
        "withdrawal",
        (history, position) -> new Claim.Withdrawal(readDebit(history, position)));
  }

  static DebitDuty ofReclaims(DutyContext context) {
    return new DebitDuty(
        context,
        "reclaim",
        (history, position) -> {
          DebitEvidence debit = findPendingDebit(history, position);
          return debit == null ? null : new Claim.Reclaim(debit);
        });
  }

  /**
   * Returns the debit at {@code position} unless it was countersigned or reclaimed. A zone that was
   * lost with all its watchtowers has final transfers above its cursors on the ledger, and a
   * reclaim would pay those twice.
   */
  static @Nullable DebitEvidence findPendingDebit(ZoneHistory history, LinkPosition position) {
    DebitEvidence debit = readDebit(history, position);
    return readState(history, debit).status() == StateRecord.Status.PENDING ? debit : null;
  }

  static StateRecord readState(ZoneHistory history, DebitEvidence debit) {
    Transfer terms = debit.terms();
    StatePage page = history.readStates(PageQuery.ofSingle(terms.sender(), terms.sequence()));
    return page.states().getFirst();
  }

  static DebitEvidence readDebit(ZoneHistory history, LinkPosition position) {
    return history.readDebits(position.recipientZone(), position.linkSequence(), 1).getFirst();
  }

  /** Sets the debits to {@code peer} that need claims, as the ledger's cursors give them. */
  void updateRange(int peer, long nextSequence, long lastSequence) {
    Range range = ranges.computeIfAbsent(peer, _ -> new Range());
    range.nextSequence = Math.max(range.nextSequence, nextSequence);
    range.lastSequence = lastSequence;
    range.settledAboveNext.removeIf(sequence -> sequence < range.nextSequence);
    range.skipSettled();
    enqueueClaims();
  }

  void markSettled(LinkPosition position) {
    queue.confirm(position);
    Range range = ranges.get(position.recipientZone());
    if (range != null && !range.isSettled(position.linkSequence())) {
      range.settledAboveNext.add(position.linkSequence());
      range.skipSettled();
      enqueueClaims();
    }
  }

  /** Queues the debits that the archive holds and that were not queued before. */
  void enqueueClaims() {
    ranges.forEach(
        (peer, range) -> {
          long last = Math.min(range.lastSequence, context.getLink(peer).sentCount());
          last = Math.min(last, range.nextSequence + WINDOW_SIZE);
          long first = Math.max(range.nextSequence, range.enqueuedSequence + 1);
          for (long sequence = first; sequence <= last; sequence++) {
            queue.add(new LinkPosition(peer, sequence), context.schedule().getDelay(sequence));
            range.enqueuedSequence = sequence;
          }
        });
  }

  private void buildClaims(
      List<LinkPosition> positions, Consumer<@Nullable Map<LinkPosition, Claim>> callback) {
    List<LinkPosition> unsettled = positions.stream().filter(this::isUnsettled).toList();
    context.readClaims(
        unsettled,
        builder,
        claims -> {
          if (claims != null) {
            unsettled.stream().filter(it -> !claims.containsKey(it)).forEach(this::markSettled);
          }
          callback.accept(claims);
        });
  }

  private boolean isUnsettled(LinkPosition position) {
    return !Objects.requireNonNull(ranges.get(position.recipientZone()))
        .isSettled(position.linkSequence());
  }
}
