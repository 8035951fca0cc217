package io.nereid.protocol.api;

/**
 * A withdrawal that the ledger block {@code includedAt} accepted.
 *
 * @param paid false while the zone's slice and bond cannot cover it
 */
public record WithdrawalView(int zone, long linkSequence, long includedAt, boolean paid) {}
