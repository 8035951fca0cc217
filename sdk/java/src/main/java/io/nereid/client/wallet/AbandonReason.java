package io.nereid.client.wallet;

import io.nereid.protocol.block.RefusalReason;

/** Why a payment was abandoned. It includes every {@link RefusalReason}. */
public enum AbandonReason {
  INSUFFICIENT_FUNDS("the balance is too low"),
  CHANNEL_EXITING("the channel is exiting"),
  LINK_DOWN("the recipient's zone is unreachable"),
  LINK_FULL("too many transfers to the recipient's zone are pending"),
  NET_DEBIT_CAP("the sender's zone has reached its net debit cap"),
  BELOW_MINIMUM_WITHDRAWAL("the amount is below the minimum withdrawal"),
  CHANNEL_LIMIT("the recipient has no channel, and its zone has reached its channel limit"),
  INVALID_TOTALS("the zone rejected the state's totals"),
  EXPIRED("the transfer expired before the zone signed it"),
  CONFLICT("another copy of the wallet signed the same sequence"),
  REJECTED("the zone rejected the transfer as invalid"),
  INVOICE_EXPIRED("the invoice has expired"),
  REFUND_EXCEEDS_PAYMENT("the refunds would exceed the payment"),
  RECIPIENT_ZONE_SEALED("the recipient's zone is sealed for good; ask for another address"),
  OTHER_CHANNEL_OPEN("the key pays from its channel in another zone, until that one has an exit"),
  GRANT_INACTIVE("the grant is not valid at this time"),
  GRANT_LIMIT("the amount exceeds a limit of the grant"),
  CHANNEL_FROZEN("the operator has frozen the channel's debits"),
  POLICY_LIMIT("the amount exceeds a limit that the operator has set for the channel"),
  GRANT_ENDED("the mandate or hold has ended");

  private final String description;

  AbandonReason(String description) {
    this.description = description;
  }

  static AbandonReason fromRefusal(RefusalReason reason) {
    return switch (reason) {
      case EXPIRED -> EXPIRED;
      case INSUFFICIENT_FUNDS -> INSUFFICIENT_FUNDS;
      case INVALID_TOTALS -> INVALID_TOTALS;
      case CHANNEL_EXITING -> CHANNEL_EXITING;
      case LINK_DOWN -> LINK_DOWN;
      case LINK_FULL -> LINK_FULL;
      case NET_DEBIT_CAP -> NET_DEBIT_CAP;
      case BELOW_MINIMUM_WITHDRAWAL -> BELOW_MINIMUM_WITHDRAWAL;
      case CHANNEL_LIMIT -> CHANNEL_LIMIT;
      case GRANT_INACTIVE -> GRANT_INACTIVE;
      case GRANT_LIMIT -> GRANT_LIMIT;
      case CHANNEL_FROZEN -> CHANNEL_FROZEN;
      case POLICY_LIMIT -> POLICY_LIMIT;
    };
  }

  public String getDescription() {
    return description;
  }
}
