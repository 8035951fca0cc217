package io.nereid.client.merchant;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.nereid.client.Amounts;
import io.nereid.client.NearDuplicates;
import io.nereid.client.References;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Balance;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a run of a payout file would do, given the wallet's whole history. Amounts are minor units.
 *
 * @param problems why the run must not start; empty if it may
 * @param steps what the run does with each row
 */
public record PayoutPlan(
    int rowCount,
    int alreadyPaidCount,
    Int128 unpaidAmount,
    long balance,
    List<String> problems,
    @JsonIgnore List<Step> steps) {
  private static final int MAX_PROBLEMS = 20;
  private static final int ROWS_PER_TASK = 2_048;

  /** The plan of one row. */
  public sealed interface Step {}

  /** The row is unpaid, or its payment is not final yet. */
  record Pay(Payment payment, AsyncWallet.ValidPayment validPayment) implements Step {}

  /** An earlier run's payment is final. */
  record Skip(Payment payment, Hash transferId) implements Step {}

  record Reject(String problem) implements Step {}

  /** Synchronizes {@code wallet} with its zone, and checks {@code rows}. It signs nothing. */
  public static CompletableFuture<PayoutPlan> compute(
      AsyncWallet wallet, List<PayoutRow> rows, Duration timeout) {
    Step[] steps = new Step[rows.size()];
    int lastZone = Payment.findLastZone(rows.stream().map(PayoutRow::payment));
    return wallet
        .getNetwork()
        .getTopologyFollower()
        .discoverZone(lastZone, timeout)
        .thenCompose(unused -> wallet.migratePayoutKeys())
        .thenCompose(unused -> wallet.synchronize(timeout))
        .thenCompose(
            balance -> {
              List<Payment> unknownPayments =
                  wallet.listUnresolvedPayments().stream()
                      .filter(result -> result.status() == PaymentResult.Status.UNKNOWN)
                      .map(PaymentResult::payment)
                      .toList();
              PayoutMatcher.Result matched = PayoutMatcher.matchRows(wallet, rows, unknownPayments);
              return validateRows(wallet, matched.rows(), steps)
                  .thenApply(unused -> checkRows(wallet, matched, unknownPayments, steps, balance));
            });
  }

  /** Fills {@code steps} on worker threads, since each recipient's key takes a curve operation. */
  private static CompletableFuture<Void> validateRows(
      AsyncWallet wallet, List<PayoutRow> rows, Step[] steps) {
    CompletableFuture<?>[] tasks =
        new CompletableFuture<?>[Backports.ceilDiv(rows.size(), ROWS_PER_TASK)];
    for (int i = 0; i < tasks.length; i++) {
      int from = i * ROWS_PER_TASK;
      List<PayoutRow> slice = rows.subList(from, Math.min(rows.size(), from + ROWS_PER_TASK));
      CompletableFuture<Void> task = new CompletableFuture<>();
      tasks[i] = task;
      wallet
          .getNetwork()
          .getLoop()
          .compute(
              () ->
                  slice.stream()
                      .map(row -> validatePayment(wallet, row.payment()))
                      .toArray(Step[]::new),
              result -> {
                System.arraycopy(result, 0, steps, from, result.length);
                task.complete(null);
              });
    }
    return CompletableFuture.allOf(tasks);
  }

  private static Step validatePayment(AsyncWallet wallet, Payment payment) {
    Genesis genesis = wallet.getNetwork().getGenesis();
    if (payment.recipient().isLedgerAccount() && payment.amount() < genesis.minimumWithdrawal()) {
      return new Reject(
          "a payout to a ledger account must be at least "
              + new Amounts(genesis.currency()).format(genesis.minimumWithdrawal()));
    }
    try {
      Payment.requireKnownZone(payment.recipient(), wallet.getNetwork().getTopology());
      return new Pay(payment, wallet.validatePayment(payment));
    } catch (MalformedException e) {
      return new Reject(String.valueOf(e.getMessage()));
    }
  }

  private static PayoutPlan checkRows(
      AsyncWallet wallet,
      PayoutMatcher.Result matched,
      List<Payment> unknownPayments,
      Step[] steps,
      Balance balance) {
    List<PayoutRow> rows = matched.rows();
    Amounts amounts = new Amounts(wallet.getNetwork().getGenesis().currency());
    List<String> problems = new ArrayList<>();
    Map<Payment.Key, PayoutRow> unpaidRowsByKey = new HashMap<>();
    unknownPayments.forEach(payment -> addUnpaidRow(new PayoutRow(0, payment), unpaidRowsByKey));
    int paidCount = 0;
    Int128 unpaidAmount = Int128.ZERO;
    for (int i = 0; i < steps.length; i++) {
      Payment payment = rows.get(i).payment();
      AsyncWallet.StoredTransfer stored = wallet.findTransfer(payment.toKey()).orElse(null);
      if (matched.ambiguousIndexes().contains(i)) {
        steps[i] =
            new Reject(
                "it may have been paid as '%s'; delete the row or give it that reference if so, and otherwise use another batch name"
                    .formatted(payment.reference()));
      } else if (stored == null) {
        unpaidAmount = unpaidAmount.add(payment.amount());
        String problem = findNearDuplicate(wallet, rows.get(i), unpaidRowsByKey);
        if (problem != null) {
          steps[i] = new Reject(problem);
        }
      } else if (stored.transfer().terms().amount() == payment.amount()) {
        paidCount++;
        if (stored.isFinal()) {
          steps[i] = new Skip(payment, stored.transfer().id());
        }
      } else {
        steps[i] =
            new Reject(
                "reference '%s' was already paid with %s, not %s"
                    .formatted(
                        payment.reference(),
                        amounts.format(stored.transfer().terms().amount()),
                        amounts.format(payment.amount())));
      }
      if (steps[i] instanceof Reject reject && problems.size() < MAX_PROBLEMS) {
        problems.add("line " + rows.get(i).line() + ": " + reject.problem());
      }
    }
    if (unpaidAmount.signum() > 0 && balance.exiting()) {
      problems.add(AbandonReason.CHANNEL_EXITING.getDescription());
    } else if (unpaidAmount.isGreaterThan(Int128.of(balance.balance()))) {
      problems.add(
          "the unpaid rows need %s, but the balance is %s"
              .formatted(amounts.format(unpaidAmount), amounts.format(balance.balance())));
    }
    return new PayoutPlan(
        rows.size(),
        paidCount,
        unpaidAmount,
        balance.balance(),
        List.copyOf(problems),
        List.of(steps));
  }

  private static @Nullable String findNearDuplicate(
      AsyncWallet wallet, PayoutRow row, Map<Payment.Key, PayoutRow> unpaidRowsByKey) {
    Payment payment = row.payment();
    String original =
        addUnpaidRow(row, unpaidRowsByKey)
            .map(
                earlier ->
                    "'%s' %s"
                        .formatted(
                            earlier.payment().reference(),
                            earlier.line() == 0
                                ? "of an unresolved payment"
                                : "in line " + earlier.line()))
            .or(
                () ->
                    wallet.listNearDuplicates(payment).stream()
                        .filter(paid -> !isInSameBatch(paid, row))
                        .findFirst()
                        .map(paid -> "the paid '" + paid + "'"))
            .orElse(null);
    return original == null
        ? null
        : "reference '%s' may be a rewritten form of %s; restore that text, or use a different one for a new payment"
            .formatted(payment.reference(), original);
  }

  /** Adds {@code row} under each of its keys, and returns an earlier near-duplicate. */
  private static Optional<PayoutRow> addUnpaidRow(
      PayoutRow row, Map<Payment.Key, PayoutRow> unpaidRowsByKey) {
    Payment payment = row.payment();
    PayoutRow original = null;
    for (String key : NearDuplicates.listKeys(payment.reference())) {
      PayoutRow earlier =
          unpaidRowsByKey.putIfAbsent(new Payment.Key(payment.recipient(), key), row);
      if (earlier != null
          && !earlier.payment().toKey().equals(payment.toKey())
          && !isInSameBatch(earlier.payment().reference(), row)
          && NearDuplicates.isNearDuplicate(earlier.payment().reference(), payment.reference())) {
        original = earlier;
      }
    }
    return Optional.ofNullable(original);
  }

  /** No spreadsheet has seen a generated reference, although {@code may/2} looks like a date. */
  private static boolean isInSameBatch(String reference, PayoutRow row) {
    return row.batchName() != null && References.isInBatch(reference, row.batchName());
  }
}
