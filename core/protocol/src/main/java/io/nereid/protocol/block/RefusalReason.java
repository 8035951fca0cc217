package io.nereid.protocol.block;

/** Why a zone refused a transfer. Append-only: the binary encoding uses the ordinal. */
public enum RefusalReason {
  /** The block's time is past the transfer's {@code expires_at}. */
  EXPIRED,
  /** The next state's balance is negative. */
  INSUFFICIENT_FUNDS,
  /** The next state's totals do not follow from the prior state and the credit chain. */
  INVALID_TOTALS,
  CHANNEL_EXITING,
  /** The recipient's zone is unreachable or sealed. */
  LINK_DOWN,
  /** Too many transfers to the recipient's zone are pending. */
  LINK_FULL,
  NET_DEBIT_CAP,
  BELOW_MINIMUM_WITHDRAWAL,
  /** The recipient has no channel, and its zone has reached its channel limit. */
  CHANNEL_LIMIT
}
