package io.nereid.cluster.operator;

import io.nereid.client.HistoryEntry;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.StateRecord;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a support lookup found. Its payments and refusal are verified. Amounts are in minor units.
 *
 * @param payments newest first
 * @param hasMore whether further payments may match
 * @param nextPage the cursor of a channel's older payments, if it has any
 * @param warnings what could not be read, so that the rest may be incomplete
 */
public record SupportReport(
    List<Payment> payments,
    boolean hasMore,
    @Nullable String nextPage,
    @Nullable Refusal refusal,
    List<Channel> channels,
    List<String> warnings) {

  /**
   * Those of {@link StateRecord.Status}, and one for a withdrawal about which the ledger was
   * silent.
   */
  public enum Status {
    FINAL,
    PENDING,
    WITHDRAWAL,
    RECLAIMED,
    DELIVERED,
    UNKNOWN
  }

  /** A transfer, or a deposit if it has no {@code sender}. {@code time} is in ISO 8601. */
  public record Payment(
      Hash id,
      String time,
      @Nullable Address sender,
      Address recipient,
      long amount,
      String reference,
      Status status,
      @Nullable Boolean finalityUnknown) {
    static Payment fromEntry(Address channel, HistoryEntry entry) {
      boolean isOutgoing = entry.amount() < 0;
      return new Payment(
          entry.id(),
          entry.time(),
          isOutgoing ? channel : entry.counterparty(),
          isOutgoing ? Objects.requireNonNull(entry.counterparty()) : channel,
          Math.abs(entry.amount()),
          entry.reference(),
          Status.valueOf(entry.status().name()),
          entry.finalityUnknown());
    }

    Payment withStatus(Status newStatus) {
      return new Payment(
          id, time, sender, recipient, amount, reference, newStatus, finalityUnknown);
    }
  }

  /** A transfer that {@code zone} refused, so no money moved. */
  public record Refusal(Hash id, String time, int zone, RefusalReason reason) {}

  /**
   * A channel that has been credited or has an exit.
   *
   * @param balance after exit payouts; absent in a sealed zone until the exit, or if the
   *     watchtowers or the ledger did not answer
   */
  public record Channel(
      Address address,
      @Nullable Int128 balance,
      @Nullable Totals totals,
      @Nullable ExitView exit) {}

  /** Returns whether the thing that was asked for exists. */
  public boolean hasMatch(boolean needsPayment) {
    return !payments.isEmpty() || refusal != null || (!needsPayment && !channels.isEmpty());
  }
}
