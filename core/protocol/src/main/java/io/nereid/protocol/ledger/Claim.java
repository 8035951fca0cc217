package io.nereid.protocol.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to the ledger contract. Each carries its own authority, so anyone may submit it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface Claim {
  /** A claim whose authority is one key's signature of an order. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  sealed interface Order {
    Hash computeOrderId();

    Signature signature();
  }

  /**
   * An order whose rejection is final. Its signature covers a {@link DatedOrder}, and the ledger
   * admits it only for about a minute after block {@code signedAt}, and never after a rejection.
   */
  @Variant(21)
  @JsonTypeName("expiring")
  record Expiring(long signedAt, Order claim) implements Claim {
    public Expiring {
      Ranges.requireNonNegative("signedAt", signedAt);
    }
  }

  /** Moves money from a ledger account to a channel or to another ledger account, once. */
  @Variant(1)
  @JsonTypeName("deposit")
  record Deposit(DepositOrder order, Signature signature) implements Claim, Order {
    @Override
    public Hash computeOrderId() {
      return order.computeId();
    }
  }

  /** Executes every deposit of a batch that has not executed yet, or none of them. */
  @Variant(20)
  @JsonTypeName("deposits")
  record Deposits(DepositBatch batch, Signature signature) implements Claim, Order {
    @Override
    public Hash computeOrderId() {
      return Domain.DEPOSIT_BATCH.hash(batch);
    }
  }

  /** Raises the zone's link cursors and acknowledges the ledger blocks that it has consumed. */
  @Variant(2)
  @JsonTypeName("books")
  record Settlement(SignedHeader block, Books books) implements Claim {}

  /** Pays a transfer whose recipient is a ledger account. */
  @Variant(3)
  @JsonTypeName("withdrawal")
  record Withdrawal(DebitEvidence debit) implements Claim {}

  /** Closes a channel, with its owner's latest evidence. */
  @Variant(4)
  @JsonTypeName("exit")
  record Exit(
      ExitOrder order,
      Signature signature,
      @Nullable StateEvidence state,
      @Nullable CreditEvidence credit)
      implements Claim, Order {
    @Override
    public Hash computeOrderId() {
      return Domain.EXIT_ORDER.hash(order);
    }
  }

  /**
   * Later evidence about an exiting channel.
   *
   * @param unopened a payee's evidence, whose amount is subtracted until a state that includes it
   *     is opened
   */
  @Variant(5)
  @JsonTypeName("challenge")
  record Challenge(
      Address channel,
      @Nullable StateEvidence state,
      @Nullable CreditEvidence credit,
      @Nullable DebitEvidence unopened)
      implements Claim {}

  /** Starts the seal countdown of a zone that has not acknowledged the transfer {@code pending}. */
  @Variant(7)
  @JsonTypeName("close")
  record Close(DebitEvidence pending) implements Claim {}

  /** Two headers of one zone and height. */
  @Variant(8)
  @JsonTypeName("header_equivocation")
  record HeaderEquivocation(SignedHeader first, SignedHeader second) implements Claim {}

  /** Two successors of one channel state. */
  @Variant(9)
  @JsonTypeName("state_equivocation")
  record StateEquivocation(DebitEvidence first, DebitEvidence second) implements Claim {}

  /** An order signed with the operator's key. */
  @Variant(10)
  @JsonTypeName("operator")
  record Operator(OperatorOrder order, Signature signature) implements Claim, Order {
    @Override
    public Hash computeOrderId() {
      return Domain.OPERATOR_ORDER.hash(order);
    }
  }

  /**
   * The books of a sealed zone's block whose release is unknown. They count in full or not at all:
   * only until the books are frozen, and they restart the zone's open challenge windows.
   */
  @Variant(11)
  @JsonTypeName("last_books")
  record LastBooks(SignedHeader block, Books books) implements Claim {}

  /** The same as {@link Payments} with one receipt. */
  @Variant(12)
  @JsonTypeName("receipt")
  record Received(Receipt receipt) implements Claim {}

  /** Approves exits of a live zone. */
  @Variant(13)
  @JsonTypeName("closing_totals")
  record Closing(ClosingTotals totals, Signature signature) implements Claim {}

  /** With that of a second slot, freezes a sealed zone's books and approves its exits. */
  @Variant(14)
  @JsonTypeName("attestation")
  record Attested(Attestation attestation, Signature signature) implements Claim {}

  /**
   * Proves payments that a sealed zone may never settle. The ledger subtracts each from its payer's
   * exit, nets it and gives it to its payee, once. Before a seal, a debit above its zone's books
   * starts that zone's countdown, and the claim waits for the seal of either zone.
   */
  @Variant(15)
  @JsonTypeName("payments")
  record Payments(List<DebitEvidence> debits, List<Receipt> receipts) implements Claim {
    public static final int MAX_PAYMENTS = 64;

    public Payments {
      Ranges.require("payment count", (long) debits.size() + receipts.size(), 1, MAX_PAYMENTS);
    }
  }
}
