package io.nereid.protocol.api;

import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;

/**
 * The heads of a channel's chains at a released block. A channel that has never been credited has
 * sequences of 0 and the initial hashes.
 *
 * @param totals the state chain's debit total and the credit chain's other totals
 * @param balance the title: {@code totals}' balance minus exit payouts
 * @param zoneTime the zone's clock, which {@code expires_at} is compared with, but at most 10 s
 *     after its last block's time
 */
public record ChannelView(
    Address channel,
    long sequence,
    Hash stateHash,
    long creditSequence,
    Hash creditHash,
    Totals totals,
    Int128 balance,
    boolean exiting,
    long blockHeight,
    long zoneTime) {
  public static final long MAX_TIME_LEAD_MILLIS = 10_000;

  /** Returns a time that no later block is before, so a transfer that expires earlier is void. */
  public long computeMinBlockTime() {
    return zoneTime - MAX_TIME_LEAD_MILLIS;
  }
}
