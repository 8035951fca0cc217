package io.nereid.protocol.evidence;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** One element of a channel's state chain. {@code credit} is present exactly when it is final. */
public record StateRecord(StateEvidence state, Status status, @Nullable Countersignature credit) {
  /** What became of the transfer. Append-only: the binary encoding uses the ordinal. */
  public enum Status {
    FINAL,
    /** Irrevocable; the countersignature is not known here. */
    PENDING,
    /** Irrevocable; the ledger pays it. */
    WITHDRAWAL,
    /** Version 1 of the ledger's rules returned the amount as a deposit, after a seal. */
    RECLAIMED,
    /** The recipient's zone was sealed, and the ledger pays the amount with the payee's exit. */
    DELIVERED
  }

  public StateRecord {
    if ((status == Status.FINAL) != (credit != null)) {
      throw new MalformedException(
          "status is " + status + " but credit is " + (credit == null ? "absent" : "present"));
    }
  }

  public static StateRecord ofFinal(StateEvidence state, Countersignature credit) {
    return new StateRecord(state, Status.FINAL, credit);
  }

  public Transfer terms() {
    return state.debit().terms();
  }

  public @Nullable Receipt toReceipt() {
    return credit == null ? null : new Receipt(state.debit(), credit);
  }
}
