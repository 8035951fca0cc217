package io.nereid.client.merchant;

import io.nereid.client.ChannelViewer;
import io.nereid.client.rpc.Chain;
import io.nereid.client.wallet.Balance;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds a channel's signed totals at any time, by a binary search in each chain. */
final class StatementPositions {
  private final ChannelViewer viewer;
  private final ChannelEvidence heads;
  private final StatementExit exit;

  StatementPositions(ChannelViewer viewer) {
    Optional<ChannelViewer.PaidExit> paidExit = viewer.findPaidExit();
    this.viewer = viewer;
    // One read gives both heads, so no state in a statement spends a credit that is outside it.
    this.heads = viewer.getEvidence();
    this.exit =
        StatementExit.of(paidExit, Balance.fromEvidence(viewer.getAddress(), heads, null, 0));
  }

  Instant getExitTime() {
    return exit.time();
  }

  /** Returns the position before {@code time}, or the latest if it is null. */
  Statement.Position findPosition(@Nullable Instant time) {
    StateRecord state = findLastBefore(Chain.STATES, heads.state(), time);
    CreditRecord credit = findLastBefore(Chain.CREDITS, heads.credit(), time);
    Totals debited = state == null ? Totals.ZERO : state.state().opening().totals();
    Totals credited = credit == null ? Totals.ZERO : credit.credit().state().opening().totals();
    return exit.createPosition(
        state == null ? 0 : state.terms().sequence(),
        credit == null ? 0 : credit.getCreditSequence(),
        new Totals(debited.debitTotal(), credited.creditTotal(), credited.depositTotal()),
        time);
  }

  private <R> @Nullable R findLastBefore(Chain<R> chain, @Nullable R head, @Nullable Instant time) {
    if (head == null || time == null || chain.getTime(head) < time.toEpochMilli()) {
      return head;
    }
    long sequence = viewer.findFirstSince(chain, time.toEpochMilli()) - 1;
    return sequence == 0 ? null : viewer.iterate(chain, sequence, sequence).next();
  }
}
