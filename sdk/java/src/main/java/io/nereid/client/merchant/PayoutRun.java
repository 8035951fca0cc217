package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.rpc.Futures;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.DebitEvidence;
import java.io.Writer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Pays the rows of a payout file through the wallet's pipeline. It keeps no state of its own: the
 * wallet pays each reference once, so running the file again resumes it. Owned by the event loop.
 */
public final class PayoutRun {
  private static final int MAX_OPEN_PAYMENTS = 2_048;

  static final List<String> RESULT_HEADINGS =
      List.of(
          "line",
          "recipient",
          "amount",
          "reference",
          "status",
          "already_paid",
          "transfer_id",
          "message");

  /**
   * The outcome of one row. {@code message} is empty unless it is abandoned, unknown, not sent or
   * possibly final.
   */
  public record RowResult(
      PayoutRow row, Status status, boolean duplicate, @Nullable Hash transferId, String message) {}

  private final AsyncWallet wallet;
  private final List<PayoutRow> rows;
  private final PayoutPlan plan;
  private final Duration timeout;
  private final IntConsumer progress;
  private final RowResult[] results;
  private final CompletableFuture<List<RowResult>> done = new CompletableFuture<>();
  private final PayoutOrder order = new PayoutOrder();
  private int readCount;
  private int openCount;
  private int finishedCount;
  private boolean zoneSilent;

  private PayoutRun(
      AsyncWallet wallet,
      List<PayoutRow> rows,
      PayoutPlan plan,
      Duration timeout,
      IntConsumer progress) {
    this.wallet = wallet;
    this.rows = rows;
    this.plan = plan;
    this.timeout = timeout;
    this.progress = progress;
    this.results = new RowResult[rows.size()];
  }

  /**
   * Returns the results in the order of {@code rows}. Once the zone has been silent for {@code
   * timeout}, no later row is started, and each that is not final yet is {@code NOT_SENT}.
   *
   * @param plan the plan of {@code rows}, whose final rows are not looked up again
   * @param progress receives the number of finished rows
   */
  public static CompletableFuture<List<RowResult>> start(
      AsyncWallet wallet,
      List<PayoutRow> rows,
      PayoutPlan plan,
      Duration timeout,
      IntConsumer progress) {
    Ranges.require("the row count of the plan", plan.rowCount(), rows.size(), rows.size());
    PayoutRun run = new PayoutRun(wallet, rows, plan, timeout, progress);
    run.startPayments();
    return run.done;
  }

  public static void writeCsv(List<RowResult> results, Amounts amounts, Writer out) {
    CsvWriter csv = new CsvWriter(out);
    csv.writeRow(RESULT_HEADINGS.toArray());
    for (RowResult result : results) {
      Payment payment = result.row.payment();
      csv.writeRow(
          result.row.line(),
          payment.recipient(),
          amounts.toDecimal(payment.amount()),
          CsvWriter.protectText(payment.reference()),
          CsvWriter.toCell(result.status),
          result.duplicate,
          CsvWriter.toCell(result.transferId),
          CsvWriter.protectText(result.message));
    }
  }

  private void startPayments() {
    while (!done.isDone() && openCount < MAX_OPEN_PAYMENTS) {
      OptionalInt readyIndex = order.pollReadyIndex();
      if (readyIndex.isPresent()) {
        startRow(readyIndex.getAsInt());
      } else if (readCount < rows.size()) {
        readRow(readCount++);
      } else if (openCount > 0) {
        return;
      } else if (!order.releasePostponedRows()) {
        done.complete(Arrays.asList(results));
      }
    }
  }

  private void readRow(int index) {
    PayoutPlan.Step step = plan.steps().get(index);
    if (step instanceof PayoutPlan.Pay pay) {
      order.addRow(index, pay.payment().recipient().zone());
    } else if (step instanceof PayoutPlan.Skip skip) {
      PayoutRow row = new PayoutRow(rows.get(index).line(), skip.payment());
      results[index] = new RowResult(row, Status.FINAL, true, skip.transferId(), "");
      progress.accept(++finishedCount);
    } else {
      done.completeExceptionally(
          new MalformedException(
              "line " + rows.get(index).line() + ": " + ((PayoutPlan.Reject) step).problem()));
    }
  }

  private void startRow(int index) {
    PayoutPlan.Pay pay = (PayoutPlan.Pay) plan.steps().get(index);
    if (zoneSilent) {
      PayoutRow row = new PayoutRow(rows.get(index).line(), pay.payment());
      results[index] = new RowResult(row, Status.NOT_SENT, false, null, "not started");
      finishedCount++;
    } else {
      openCount++;
      startPayment(index, pay.validPayment());
    }
  }

  private void startPayment(int index, AsyncWallet.ValidPayment payment) {
    try {
      Futures.observe(
          wallet.getNetwork().getLoop(),
          wallet.pay(payment, timeout),
          result -> finishRow(index, result),
          done::completeExceptionally);
    } catch (ApiException e) {
      done.completeExceptionally(e);
    }
  }

  private void finishRow(int index, PaymentResult result) {
    DebitEvidence debit = result.debit();
    results[index] =
        new RowResult(
            new PayoutRow(rows.get(index).line(), result.payment()),
            result.status(),
            result.duplicate(),
            debit == null ? null : debit.transfer().id(),
            Objects.requireNonNullElse(result.message(), ""));
    zoneSilent |= result.status() == Status.UNKNOWN || result.status() == Status.NOT_SENT;
    openCount--;
    order.recordResult(result);
    progress.accept(++finishedCount);
    startPayments();
  }
}
