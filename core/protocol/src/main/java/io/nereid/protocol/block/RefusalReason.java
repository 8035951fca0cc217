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
  CHANNEL_LIMIT,
  /**
   * The block's time is outside the validity of the transfer's grant, or of that grant's device.
   */
  GRANT_INACTIVE,
  /** The amount exceeds the rest of the period's limit of the grant, or of its device. */
  GRANT_LIMIT,
  /** A compliance order has frozen the channel's debits. */
  CHANNEL_FROZEN,
  /** The amount exceeds a limit that a compliance order has set. */
  POLICY_LIMIT
}
