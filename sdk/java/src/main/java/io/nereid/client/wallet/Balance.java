package io.nereid.client.wallet;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A channel's balance in minor units.
 *
 * @param balance the signed {@code totals}' balance, minus the payouts of the channel's exit.
 *     Without the zone, it is 0 from the exit on, since the ledger may have paid it. It includes
 *     held money: see {@link #computeAvailable}
 * @param inFlightCount transfers that this wallet signed and whose outcome it does not know yet
 */
public record Balance(
    Address address,
    long balance,
    Totals totals,
    long sequence,
    long creditSequence,
    boolean exiting,
    int inFlightCount) {
  private static final Duration EXIT_READ_TIMEOUT = Duration.ofSeconds(5);

  /** Returns the balance that the verified {@code evidence} proves; {@code view} adds the exit. */
  public static Balance fromEvidence(
      Address address, ChannelEvidence evidence, @Nullable ChannelView view, int inFlightCount) {
    StateRecord state = evidence.state();
    CreditRecord credit = evidence.credit();
    Totals totals =
        (state == null ? Totals.ZERO : state.state().opening().totals())
            .merge(credit == null ? Totals.ZERO : credit.credit().state().opening().totals());
    Int128 exitPayouts =
        view == null ? Int128.ZERO : view.totals().computeBalance().subtract(view.balance());
    return new Balance(
        address,
        totals.computeBalance().subtract(exitPayouts).toLongExact(),
        totals,
        state == null ? 0 : state.terms().sequence(),
        credit == null ? 0 : credit.getCreditSequence(),
        view != null && view.exiting(),
        inFlightCount);
  }

  /**
   * Excludes a payout that the ledger has made and the zone has not learned of yet. If the ledger
   * is silent, the zone's report stands.
   */
  public CompletableFuture<Balance> excludeExitPayout(LedgerHttpClient ledger) {
    if (!exiting || balance == 0) {
      return CompletableFuture.completedFuture(this);
    }
    return Futures.emptyOn(ErrorCode.UNAVAILABLE, ledger.findExit(address, EXIT_READ_TIMEOUT))
        .thenApply(answer -> answer.flatMap(exit -> exit).map(this::subtractPayout).orElse(this));
  }

  /** Returns what the channel can pay while holds reserve {@code heldAmount}. */
  public long computeAvailable(long heldAmount) {
    return exiting ? 0 : Math.max(0, balance - heldAmount);
  }

  private Balance subtractPayout(ExitView exit) {
    Int128 unpaid = totals.computeBalance().subtract(exit.paidTotal());
    return unpaid.isGreaterThan(Int128.of(balance))
        ? this
        : withExit(unpaid.signum() < 0 ? 0 : unpaid.toLongExact());
  }

  Balance withExit(long remainingBalance) {
    return new Balance(
        address, remainingBalance, totals, sequence, creditSequence, true, inFlightCount);
  }
}
