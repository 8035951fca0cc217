package io.nereid.testkit.check;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;

/**
 * What any client knew about a channel when a read began. A linearizable read returns no less.
 *
 * @param blockHeight the highest block of the channel's zone that had reached a client
 * @param finalCount the number of payments, of all channels, that were known to be final
 * @param finalIncome the sum of the payments to the channel that were known to be final
 */
public record ReadStart(
    Address channel,
    long sequence,
    long finalCount,
    long creditSequence,
    long blockHeight,
    Int128 finalIncome) {}
