package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.HistoryEntry;
import io.nereid.client.rpc.Chain;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Instant;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A channel's history for a time range, in bounded memory. It reconciles by construction: the
 * opening totals are those of the last signed states before the range, and every row must lead to
 * the totals that its own state has signed. Exit payouts are not in the chains, and so not in it.
 */
public final class Statement {
  /** The signed totals after the state {@code sequence} and the credit {@code creditSequence}. */
  public record Position(long sequence, long creditSequence, Totals totals, Int128 balance) {
    static Position of(long sequence, long creditSequence, Totals totals) {
      return new Position(sequence, creditSequence, totals, totals.computeBalance());
    }
  }

  /** The range includes {@code from} and excludes {@code to}; both are ISO 8601. */
  public record Heading(
      Address address,
      Genesis.Currency currency,
      String from,
      @Nullable String to,
      Position opening) {}

  /** The statement without its rows. */
  public record Summary(Heading heading, Position closing, long rowCount) {}

  /** Receives a statement. {@link #writeClosing} is called only if every row reconciled. */
  public interface Sink {
    void writeHeading(Heading heading);

    void writeRow(HistoryEntry entry, Int128 balance);

    void writeClosing(Summary summary);
  }

  private final ChannelViewer viewer;
  private final Sink sink;
  private final Amounts amounts;
  private Totals totals = Totals.ZERO;

  private Statement(ChannelViewer viewer, Sink sink) {
    this.viewer = viewer;
    this.sink = sink;
    this.amounts = viewer.getAmounts();
  }

  /**
   * Streams what the zone signed from {@code from} until before {@code to}, or until now if null.
   */
  public static Summary write(ChannelViewer viewer, Instant from, @Nullable Instant to, Sink sink) {
    if (to != null && !from.isBefore(to)) {
      throw new IllegalArgumentException(
          "the range ends at " + to + ", expected a time after its start " + from);
    }
    return new Statement(viewer, sink).writeRange(from, to);
  }

  private Summary writeRange(Instant from, @Nullable Instant to) {
    // One read gives both heads, so no state in the statement spends a credit that is outside it.
    ChannelEvidence heads = viewer.getEvidence();
    long priorState = findLastBefore(Chain.STATES, heads.state(), from);
    long priorCredit = findLastBefore(Chain.CREDITS, heads.credit(), from);
    long lastState = findLastBefore(Chain.STATES, heads.state(), to);
    long lastCredit = findLastBefore(Chain.CREDITS, heads.credit(), to);

    Iterator<StateRecord> states = viewer.iterate(Chain.STATES, Math.max(1, priorState), lastState);
    Iterator<CreditRecord> credits =
        viewer.iterate(Chain.CREDITS, Math.max(1, priorCredit), lastCredit);
    Totals debited = priorState == 0 ? Totals.ZERO : states.next().state().opening().totals();
    Totals credited =
        priorCredit == 0 ? Totals.ZERO : credits.next().credit().state().opening().totals();
    totals = new Totals(debited.debitTotal(), credited.creditTotal(), credited.depositTotal());

    Heading heading =
        new Heading(
            viewer.getAddress(),
            amounts.currency(),
            from.toString(),
            to == null ? null : to.toString(),
            Position.of(priorState, priorCredit, totals));
    sink.writeHeading(heading);
    HistoryEntry.merge(states, credits, this::writeState, this::writeCredit);
    Summary summary =
        new Summary(
            heading,
            Position.of(lastState, lastCredit, totals),
            lastState - priorState + lastCredit - priorCredit);
    sink.writeClosing(summary);
    return summary;
  }

  private <R> long findLastBefore(Chain<R> chain, @Nullable R head, @Nullable Instant time) {
    if (head == null) {
      return 0;
    }
    return time == null || chain.getTime(head) < time.toEpochMilli()
        ? chain.getLink(head).sequence()
        : viewer.findFirstSince(chain, time.toEpochMilli()) - 1;
  }

  private void writeState(StateRecord record) {
    totals = totals.addDebit(record.terms().amount());
    // A state may lag behind the credit chain, so it vouches for the debit total alone.
    Int128 signedDebits = record.state().opening().totals().debitTotal();
    writeRow(
        HistoryEntry.fromState(record, amounts),
        new Totals(signedDebits, totals.creditTotal(), totals.depositTotal()));
  }

  private void writeCredit(CreditRecord record) {
    CreditState state = record.credit().state();
    totals =
        record.source() == CreditRecord.Source.PAYMENT
            ? totals.addCredit(state.amount())
            : totals.addDeposit(state.amount());
    writeRow(HistoryEntry.fromCredit(record, amounts), state.opening().totals());
  }

  private void writeRow(HistoryEntry entry, Totals signed) {
    if (!signed.equals(totals)) {
      throw new VerificationException(
          "%s %d signs %s, but the rows sum to %s"
              .formatted(entry.type(), entry.sequence(), signed, totals));
    }
    sink.writeRow(entry, totals.computeBalance());
  }
}
