package io.nereid.client.wallet;

import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import org.jspecify.annotations.Nullable;

/**
 * A channel's balance in minor units.
 *
 * @param balance the signed {@code totals}' balance, minus the exit payouts that the zone reports.
 *     Without the zone, it is 0 from the exit on, since the ledger may have paid it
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

  Balance withExitPaid() {
    return new Balance(address, 0, totals, sequence, creditSequence, true, inFlightCount);
  }
}
