package io.nereid.protocol.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A zone's answer to a {@link Submission}. Submitting the same transfer again is always safe. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "status")
public sealed interface Outcome {
  @Variant(1)
  @JsonTypeName("final")
  record Final(Receipt receipt) implements Outcome {}

  /** Irrevocable, and the chain has advanced; the countersignature is not known here yet. */
  @Variant(2)
  @JsonTypeName("pending")
  record Pending(DebitEvidence debit) implements Outcome {}

  /** Irrevocable; the ledger pays it. */
  @Variant(3)
  @JsonTypeName("withdrawal")
  record Withdrawal(DebitEvidence debit) implements Outcome {}

  /** The chain has advanced, but version 1 of the ledger's rules returned the amount. */
  @Variant(4)
  @JsonTypeName("reclaimed")
  record Reclaimed(DebitEvidence debit) implements Outcome {}

  /** Abandoned, with the chain unchanged. So is every transfer pipelined on this one. */
  @Variant(5)
  @JsonTypeName("refused")
  record Refused(RefusalReason reason, Inclusion inclusion) implements Outcome {}

  /** Abandoned, because {@code winner} has the same sequence. */
  @Variant(6)
  @JsonTypeName("conflict")
  record Conflict(DebitEvidence winner) implements Outcome {}

  /** In a batch, what the single form reports as an HTTP error. */
  @Variant(7)
  @JsonTypeName("error")
  record Failed(ApiError error) implements Outcome {}

  /** Paid, with no receipt: the recipient's zone was sealed, and the ledger pays the payee. */
  @Variant(8)
  @JsonTypeName("delivered")
  record Delivered(DebitEvidence debit) implements Outcome {}

  /** Returns the outcome of {@code transferId}, given the state that has its sequence. */
  static Outcome fromRecord(Hash transferId, StateRecord record) {
    DebitEvidence debit = record.state().debit();
    if (!debit.transfer().id().equals(transferId)) {
      return new Conflict(debit);
    }
    return switch (record.status()) {
      case FINAL -> new Final(Objects.requireNonNull(record.toReceipt()));
      case PENDING -> new Pending(debit);
      case WITHDRAWAL -> new Withdrawal(debit);
      case RECLAIMED -> new Reclaimed(debit);
      case DELIVERED -> new Delivered(debit);
    };
  }

  /** Returns the transfer's own debit, if the chain has advanced by it. */
  default @Nullable DebitEvidence findDebit() {
    if (this instanceof Final paid) {
      return paid.receipt().debit();
    } else if (this instanceof Pending pending) {
      return pending.debit();
    } else if (this instanceof Withdrawal withdrawal) {
      return withdrawal.debit();
    } else if (this instanceof Reclaimed reclaimed) {
      return reclaimed.debit();
    }
    return this instanceof Delivered delivered ? delivered.debit() : null;
  }

  /** Checks that this outcome's evidence decides {@code submitted}, which the caller signed. */
  default void verify(SignedTransfer submitted, EvidenceVerifier verifier) {
    if (this instanceof Final paid) {
      verifyOwnDebit(submitted, paid.receipt().debit(), verifier);
      verifier.verifyCountersignature(submitted, paid.receipt().credit());
    } else if (this instanceof Pending pending) {
      verifyStatus(submitted, pending.debit(), StateRecord.Status.PENDING, verifier);
    } else if (this instanceof Withdrawal withdrawal) {
      verifyStatus(submitted, withdrawal.debit(), StateRecord.Status.WITHDRAWAL, verifier);
    } else if (this instanceof Reclaimed reclaimed) {
      verifyStatus(submitted, reclaimed.debit(), StateRecord.Status.RECLAIMED, verifier);
    } else if (this instanceof Delivered delivered) {
      verifyStatus(submitted, delivered.debit(), StateRecord.Status.DELIVERED, verifier);
    } else if (this instanceof Refused refused) {
      verifier.verifyRefusal(submitted, refused.reason(), refused.inclusion());
    } else if (this instanceof Conflict conflict) {
      verifier.verifyConflict(submitted, conflict.winner());
    } else if (!(this instanceof Failed)) {
      throw new AssertionError("no verification for " + getClass());
    }
  }

  private static void verifyStatus(
      SignedTransfer submitted,
      DebitEvidence debit,
      StateRecord.Status status,
      EvidenceVerifier verifier) {
    verifyOwnDebit(submitted, debit, verifier);
    verifier.verifyStatus(debit.terms(), status);
  }

  private static void verifyOwnDebit(
      SignedTransfer submitted, DebitEvidence debit, EvidenceVerifier verifier) {
    if (debit.transfer().equals(submitted)) {
      verifier.verifyZoneSignature(debit);
    } else if (debit.transfer().id().equals(submitted.id())) {
      verifier.verifyDebit(debit);
    } else {
      throw new VerificationException(
          "the evidence is for transfer " + debit.transfer().id() + ", expected " + submitted.id());
    }
  }
}
