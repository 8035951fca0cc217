package io.nereid.protocol.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import org.jspecify.annotations.Nullable;

/** An effect of a ledger block on one zone. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface LedgerEvent {
  int zone();

  /** A transfer's position on the link from its sender's zone. */
  record LinkPosition(int recipientZone, long linkSequence) {}

  /**
   * A deposit or a delivery; under version 1 of the rules, also the reclaim of the transfer at
   * {@code reclaimed}.
   *
   * @param sourceId the id of the deposit or of the transfer
   */
  @Variant(1)
  @JsonTypeName("credited")
  record Credited(Address channel, Hash sourceId, long amount, @Nullable LinkPosition reclaimed)
      implements LedgerEvent {
    @Override
    public int zone() {
      return channel.zone();
    }
  }

  /**
   * An exit was filed, or a challenge changed it. The zone never debits the channel again.
   *
   * @param openedSequence the latest state whose debit total the ledger knows
   * @param provenSequence higher than {@code openedSequence} only under version 1 of the rules
   */
  @Variant(2)
  @JsonTypeName("exit_updated")
  record ExitUpdated(
      Address channel,
      Int128 debitTotal,
      Int128 creditTotal,
      long openedSequence,
      long provenSequence)
      implements LedgerEvent {
    @Override
    public int zone() {
      return channel.zone();
    }
  }

  /**
   * {@code amount} left the pool for the channel's owner.
   *
   * @param paidTotal all the channel's payouts, including this one
   * @param depositTotal the ledger's record of the channel's deposits and deliveries
   */
  @Variant(3)
  @JsonTypeName("exit_paid")
  record ExitPaid(Address channel, Int128 amount, Int128 paidTotal, Int128 depositTotal)
      implements LedgerEvent {
    @Override
    public int zone() {
      return channel.zone();
    }
  }

  /** The books of the zone's block {@code height} are on the ledger. */
  @Variant(4)
  @JsonTypeName("books_settled")
  record BooksSettled(int zone, long height) implements LedgerEvent {}

  /** The withdrawal {@code linkSequence} needs no further claim: it is paid, or waits in order. */
  @Variant(5)
  @JsonTypeName("withdrawal_accepted")
  record WithdrawalAccepted(int zone, long linkSequence) implements LedgerEvent {}

  /**
   * The zone credits no further debit of the sealed {@code senderZone}; the ledger delivers them.
   */
  @Variant(6)
  @JsonTypeName("link_closed")
  record LinkClosed(int zone, int senderZone) implements LedgerEvent {}

  /**
   * Each transfer up to {@code linkSequence} to the sealed {@code recipientZone} is in that zone's
   * final books or was delivered to its payee, unless it was reclaimed.
   */
  @Variant(7)
  @JsonTypeName("delivered")
  record Delivered(int zone, int recipientZone, long linkSequence) implements LedgerEvent {}

  /**
   * The ledger gave a transfer to its payee {@code channel}.
   *
   * @param asDeposit true if a {@link Credited} event of this block carries the amount to a zone
   *     that has closed the link; false if the amount counts in the payee's exit from a frozen zone
   */
  @Variant(8)
  @JsonTypeName("payment_delivered")
  record PaymentDelivered(Address channel, Hash transferId, long amount, boolean asDeposit)
      implements LedgerEvent {
    @Override
    public int zone() {
      return channel.zone();
    }
  }
}
