package io.nereid.protocol.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger knows about a channel's exit.
 *
 * @param totals the highest debit and credit totals in evidence, and the ledger's deposit record
 * @param openedSequence the latest state whose debit total the ledger knows
 * @param deliveredTotal the payments that the ledger delivered after the zone's books froze
 * @param balance what the exit pays in all, on the evidence so far
 * @param includedAt the ledger block of the exit claim; 0 while it is queued
 * @param blocksUntilDue absent until the window starts; congestion can lengthen it
 * @param paidTotal what the owner's ledger account has received
 * @param waitingTotal what is due, but not covered by the zone's slice and bond yet
 */
public record ExitView(
    Address channel,
    Phase phase,
    Totals totals,
    long openedSequence,
    Int128 deliveredTotal,
    Int128 balance,
    long includedAt,
    @Nullable Long blocksUntilDue,
    Int128 paidTotal,
    Int128 waitingTotal) {
  /** A field of {@code /v1} since the first release. Every proven state is now an opened one. */
  @JsonProperty("proven_sequence")
  public long provenSequence() {
    return openedSequence;
  }

  /** A field of {@code /v1} since the first release. No receipt holds an exit any more. */
  @JsonProperty("held")
  public boolean held() {
    return false;
  }

  /** Append-only: the binary encoding uses the ordinal. */
  public enum Phase {
    /** The claim waits for a block. A restart of the ledger forgets it. */
    QUEUED,
    /** The zone has neither signed closing totals nor been sealed. */
    AWAITING_ACKNOWLEDGEMENT,
    CHALLENGE_WINDOW,
    /** The window has ended, and the payout waits for funds or for block space. */
    DUE,
    /** Nothing is owed on the evidence so far. A later credit is paid too. */
    PAID,
    /** The window has ended, but the sealed zone has neither two attestations nor the fallback. */
    AWAITING_ATTESTATION
  }
}
