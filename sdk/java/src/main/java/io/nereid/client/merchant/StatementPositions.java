package io.nereid.client.merchant;

import io.nereid.client.ChannelViewer;
import io.nereid.client.rpc.Chain;
import io.nereid.client.wallet.Balance;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Instant;
import java.util.Iterator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds a channel's signed totals at any time, by a binary search in each chain. */
final class StatementPositions {
  private final ChannelViewer viewer;
  private final ChainSearch<StateRecord> states;
  private final ChainSearch<CreditRecord> credits;
  private final StatementExit exit;

  StatementPositions(ChannelViewer viewer) {
    Optional<ChannelViewer.PaidExit> paidExit = viewer.findPaidExit();
    this.viewer = viewer;
    // One read gives both heads, so no state in a statement spends a credit that is outside it.
    ChannelEvidence heads = viewer.getEvidence();
    this.states = new ChainSearch<>(Chain.STATES, heads.state());
    this.credits = new ChainSearch<>(Chain.CREDITS, heads.credit());
    this.exit =
        StatementExit.of(paidExit, Balance.fromEvidence(viewer.getAddress(), heads, null, 0));
  }

  Instant getExitTime() {
    return exit.time();
  }

  /** Returns the position before {@code time}, or the latest if it is null. */
  Statement.Position findPosition(@Nullable Instant time) {
    StateRecord state = states.findLastBefore(time);
    CreditRecord credit = credits.findLastBefore(time);
    Totals debited = state == null ? Totals.ZERO : state.state().opening().totals();
    Totals credited = credit == null ? Totals.ZERO : credit.credit().state().opening().totals();
    return exit.createPosition(
        state == null ? 0 : state.terms().sequence(),
        credit == null ? 0 : credit.getCreditSequence(),
        new Totals(debited.debitTotal(), credited.creditTotal(), credited.depositTotal()),
        time);
  }

  /** Remembers the two elements around the last time, so that an idle day needs no read. */
  private final class ChainSearch<R> {
    private final Chain<R> chain;
    private final @Nullable R head;
    private @Nullable R previous;
    private @Nullable R next;

    ChainSearch(Chain<R> chain, @Nullable R head) {
      this.chain = chain;
      this.head = head;
    }

    @Nullable R findLastBefore(@Nullable Instant time) {
      if (head == null || time == null || isBefore(head, time)) {
        return head;
      }
      if (next == null || isBefore(next, time) || (previous != null && !isBefore(previous, time))) {
        long sequence = viewer.findFirstSince(chain, time.toEpochMilli());
        Iterator<R> records = viewer.iterate(chain, Math.max(1, sequence - 1), sequence);
        previous = sequence == 1 ? null : records.next();
        next = records.next();
      }
      return previous;
    }

    private boolean isBefore(R record, Instant time) {
      return chain.getTime(record) < time.toEpochMilli();
    }
  }
}
