package io.nereid.protocol.audit;

import io.nereid.protocol.core.Int128;

/**
 * A watchtower's comparison of each of a zone's exit payouts with the channel's true title. It is
 * unsigned, so it can fail an audit but makes no zone count as verified.
 *
 * @param comparedTotal the sum of the payouts compared, which must be all that the ledger has paid
 * @param overpaidTotal the sum of the amounts by which payouts exceeded titles
 */
public record ExitAttestation(Int128 comparedTotal, Int128 overpaidTotal) {
  public static final ExitAttestation NO_PAYOUTS = new ExitAttestation(Int128.ZERO, Int128.ZERO);
}
