package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.HistoryEntry;
import io.nereid.protocol.core.Int128;
import java.io.Writer;

/** A statement as one CSV table, whose first and last rows are the opening and closing balances. */
public final class CsvStatementSink implements Statement.Sink {
  private final CsvWriter csv;
  private final Amounts amounts;

  /** The caller flushes and closes {@code out}. */
  public CsvStatementSink(Writer out, Amounts amounts) {
    this.csv = new CsvWriter(out);
    this.amounts = amounts;
  }

  @Override
  public void writeHeading(Statement.Heading heading) {
    csv.writeRow(
        "time",
        "type",
        "sequence",
        "id",
        "counterparty",
        "reference",
        "status",
        "amount",
        "balance",
        "currency");
    writeBalance(heading.from(), "opening_balance", heading.opening());
  }

  @Override
  public void writeRow(HistoryEntry entry, Int128 balance) {
    csv.writeRow(
        entry.time(),
        CsvWriter.toCell(entry.type()),
        entry.sequence(),
        entry.id(),
        CsvWriter.toCell(entry.counterparty()),
        CsvWriter.protectText(entry.reference()),
        CsvWriter.toCell(entry.status()),
        entry.decimalAmount(),
        amounts.toDecimal(balance),
        amounts.currency().code());
  }

  @Override
  public void writeClosing(Statement.Summary summary) {
    writeBalance(CsvWriter.toCell(summary.heading().to()), "closing_balance", summary.closing());
  }

  private void writeBalance(String time, String type, Statement.Position position) {
    csv.writeRow(
        time,
        type,
        "",
        "",
        "",
        "",
        "",
        "",
        amounts.toDecimal(position.balance()),
        amounts.currency().code());
  }
}
