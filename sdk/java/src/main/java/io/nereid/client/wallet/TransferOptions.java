package io.nereid.client.wallet;

import io.nereid.protocol.core.Hash;
import org.jspecify.annotations.Nullable;

/**
 * How the transfers of one call are signed.
 *
 * @param maxExpiry no transfer of the call is valid after this zone time, however long the process
 *     is paused. From then on, an unpaid payment is abandoned as expired. So it is before then,
 *     while a cancellation of the channel's transfers covers this time, which lasts at most 30 s
 * @param salt of the transfer's state, which the channel's readers see and the payee must not be
 *     able to guess; null for a random one, which a split always has
 */
public record TransferOptions(long maxExpiry, @Nullable Hash salt) {
  static final TransferOptions DEFAULT = new TransferOptions(Long.MAX_VALUE, null);
}
