package io.nereid.client.merchant;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.nereid.client.Amounts;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Balance;
import io.nereid.client.wallet.Payment;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a run of a payout file would do, given the wallet's whole history. Amounts are minor units.
 *
 * @param problems why the run must not start; empty if it may
 * @param finalTransferIds for each row, the id of its payment if that is final already
 */
public record PayoutPlan(
    int rowCount,
    int alreadyPaidCount,
    Int128 unpaidAmount,
    long balance,
    List<String> problems,
    @JsonIgnore List<@Nullable Hash> finalTransferIds) {
  private static final int MAX_PROBLEMS = 20;

  /** Synchronizes {@code wallet} with its zone, and checks {@code rows}. It signs nothing. */
  public static CompletableFuture<PayoutPlan> compute(
      AsyncWallet wallet, List<PayoutRow> rows, Duration timeout) {
    return wallet.synchronize(timeout).thenApply(balance -> checkRows(wallet, rows, balance));
  }

  private static PayoutPlan checkRows(AsyncWallet wallet, List<PayoutRow> rows, Balance balance) {
    Genesis genesis = wallet.getNetwork().getGenesis();
    Amounts amounts = new Amounts(genesis.currency());
    List<String> problems = new ArrayList<>();
    List<@Nullable Hash> finalTransferIds = new ArrayList<>();
    int paidCount = 0;
    Int128 unpaidAmount = Int128.ZERO;
    for (PayoutRow row : rows) {
      Payment payment = row.payment();
      AsyncWallet.StoredTransfer stored = wallet.findTransfer(payment.toKey()).orElse(null);
      Transfer earlier = stored == null ? null : stored.transfer().terms();
      finalTransferIds.add(
          stored != null
                  && stored.isFinal()
                  && stored.transfer().terms().amount() == payment.amount()
              ? stored.transfer().id()
              : null);
      String problem = null;
      if (earlier == null) {
        unpaidAmount = unpaidAmount.add(payment.amount());
        problem = findProblem(wallet, payment, amounts);
      } else if (earlier.amount() == payment.amount()) {
        paidCount++;
      } else {
        problem =
            "reference '%s' was already paid with %s, not %s"
                .formatted(
                    payment.reference(),
                    amounts.format(earlier.amount()),
                    amounts.format(payment.amount()));
      }
      if (problem != null && problems.size() < MAX_PROBLEMS) {
        problems.add("line " + row.line() + ": " + problem);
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
        Collections.unmodifiableList(finalTransferIds));
  }

  private static @Nullable String findProblem(
      AsyncWallet wallet, Payment payment, Amounts amounts) {
    long minimum = wallet.getNetwork().getGenesis().minimumWithdrawal();
    if (payment.recipient().isLedgerAccount() && payment.amount() < minimum) {
      return "a payout to a ledger account must be at least " + amounts.format(minimum);
    }
    try {
      wallet.requireValidRecipient(payment.recipient());
      return null;
    } catch (MalformedException e) {
      return e.getMessage();
    }
  }
}
