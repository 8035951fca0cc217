package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.HistoryEntry;
import io.nereid.client.rpc.Chain;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A channel's history for a time range, in bounded memory. It reconciles by construction: the
 * opening totals are those of the last signed states before the range, and every row must lead to
 * the totals that its own state has signed. Exit payouts come from the ledger, and are its last
 * rows.
 */
public final class Statement {
  /**
   * The signed totals after the state {@code sequence} and the credit {@code creditSequence}.
   *
   * @param ledgerCredits what an exit paid beyond the chains: money that arrived after a zone's
   *     seal
   * @param balance that of {@code totals}, plus {@code ledgerCredits}, minus {@code exitPayouts}
   */
  public record Position(
      long sequence,
      long creditSequence,
      Totals totals,
      Int128 ledgerCredits,
      Int128 exitPayouts,
      Int128 balance) {}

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
  private Int128 balance = Int128.ZERO;
  private long rowCount;
  private String lastRowTime = Instant.EPOCH.toString();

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
    StatementPositions positions = new StatementPositions(viewer);
    Position opening = positions.findPosition(from);
    Position closing = positions.findPosition(to);
    totals = opening.totals();
    balance = opening.balance();
    Heading heading =
        new Heading(
            viewer.getAddress(),
            amounts.currency(),
            from.toString(),
            to == null ? null : to.toString(),
            opening);
    sink.writeHeading(heading);
    HistoryEntry.merge(
        iterateAfter(Chain.STATES, opening.sequence(), closing.sequence()),
        iterateAfter(Chain.CREDITS, opening.creditSequence(), closing.creditSequence()),
        this::writeState,
        this::writeCredit);

    Instant exitTime =
        Collections.max(List.of(positions.getExitTime(), Instant.parse(lastRowTime)));
    writeLedgerRow(
        HistoryEntry.Type.LEDGER_CREDIT,
        exitTime,
        closing.ledgerCredits().subtract(opening.ledgerCredits()));
    writeLedgerRow(
        HistoryEntry.Type.EXIT_PAYOUT,
        exitTime,
        opening.exitPayouts().subtract(closing.exitPayouts()));
    Summary summary = new Summary(heading, closing, rowCount);
    sink.writeClosing(summary);
    return summary;
  }

  /** Also reads the element {@code prior}, so that the first row's link to it is checked. */
  private <R> Iterator<R> iterateAfter(Chain<R> chain, long prior, long last) {
    Iterator<R> elements = viewer.iterate(chain, Math.max(1, prior), last);
    if (prior > 0) {
      elements.next();
    }
    return elements;
  }

  private void writeLedgerRow(HistoryEntry.Type type, Instant time, Int128 amount) {
    if (amount.signum() != 0) {
      writeRow(
          new HistoryEntry(
              type,
              0,
              time.toString(),
              Hash.ZERO,
              null,
              "",
              amount.toLongExact(),
              amounts.toDecimal(amount),
              StateRecord.Status.FINAL,
              null,
              null,
              null,
              null),
          totals);
    }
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
    writeRow(viewer.describeCredit(record), state.opening().totals());
  }

  private void writeRow(HistoryEntry entry, Totals signed) {
    if (!signed.equals(totals)) {
      throw new VerificationException(
          "%s %d signs %s, but the rows sum to %s"
              .formatted(entry.type(), entry.sequence(), signed, totals));
    }
    balance = balance.add(entry.amount());
    lastRowTime = entry.time();
    rowCount++;
    sink.writeRow(entry, balance);
  }
}
