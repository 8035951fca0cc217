package io.nereid.client.merchant;

import io.nereid.client.ChannelViewer;
import io.nereid.client.wallet.Balance;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Int128;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A channel's exit payouts, which only the ledger records. They are dated at the exit's ledger
 * block, or at the later credit that they pay out, so consecutive statements always agree.
 *
 * @param debitTotal of the channel's latest state
 * @param ledgerCredits the part of {@code paidTotal} that the ledger received for the channel, and
 *     that the credit chain lacks
 */
record StatementExit(Instant time, Int128 paidTotal, Int128 debitTotal, Int128 ledgerCredits) {
  private static final StatementExit NONE =
      new StatementExit(Instant.MAX, Int128.ZERO, Int128.ZERO, Int128.ZERO);

  /**
   * {@code heads} must be read after {@code exit}, or they could lack a credit that was paid out.
   */
  static StatementExit of(Optional<ChannelViewer.PaidExit> exit, Balance heads) {
    Totals totals = heads.totals();
    return exit.map(
            paid ->
                new StatementExit(
                    paid.time(),
                    paid.paidTotal(),
                    totals.debitTotal(),
                    paid.paidTotal().subtract(totals.computeBalance()).max(Int128.ZERO)))
        .orElse(NONE);
  }

  /** Returns the position before {@code end}, at which the chains have {@code totals}. */
  Statement.Position createPosition(
      long sequence, long creditSequence, Totals totals, @Nullable Instant end) {
    boolean hasExited = end == null || time.isBefore(end);
    Int128 credits = hasExited ? ledgerCredits : Int128.ZERO;
    Int128 owed = totals.creditTotal().add(totals.depositTotal()).add(credits).subtract(debitTotal);
    Int128 payouts = hasExited ? paidTotal.min(owed).max(Int128.ZERO) : Int128.ZERO;
    return new Statement.Position(
        sequence,
        creditSequence,
        totals,
        credits,
        payouts,
        totals.computeBalance().add(credits).subtract(payouts));
  }
}
