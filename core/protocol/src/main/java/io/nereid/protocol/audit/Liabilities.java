package io.nereid.protocol.audit;

import io.nereid.protocol.core.Int128;

/**
 * What the pool owes at a cut.
 *
 * @param titles the zones' titles, less the exit payouts that they have not seen
 * @param uncreditedDeposits deposits and reclaims that their zones have not credited
 * @param transfersInFlight transfers that were sent, and neither received nor reclaimed
 * @param unpaidWithdrawals withdrawals that were signed and not paid
 * @param unverifiedRemainder what the pool has left for the zones whose books are unavailable, and
 *     for the transfers in flight to and from them
 */
public record Liabilities(
    Int128 titles,
    Int128 uncreditedDeposits,
    Int128 transfersInFlight,
    Int128 unpaidWithdrawals,
    Int128 unverifiedRemainder) {
  static final Liabilities ZERO =
      new Liabilities(Int128.ZERO, Int128.ZERO, Int128.ZERO, Int128.ZERO, Int128.ZERO);

  public Int128 computeTotal() {
    return titles
        .add(uncreditedDeposits)
        .add(transfersInFlight)
        .add(unpaidWithdrawals)
        .add(unverifiedRemainder);
  }

  Liabilities add(Liabilities other) {
    return new Liabilities(
        titles.add(other.titles),
        uncreditedDeposits.add(other.uncreditedDeposits),
        transfersInFlight.add(other.transfersInFlight),
        unpaidWithdrawals.add(other.unpaidWithdrawals),
        unverifiedRemainder.add(other.unverifiedRemainder));
  }
}
