package io.nereid.protocol.block;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.OptBoolean;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.merkle.Multiproof;
import io.nereid.protocol.merkle.SumNode;

/** One change to a zone's state. Replaying a zone's entries in order reproduces its state. */
@JsonTypeInfo(
    use = JsonTypeInfo.Id.NAME,
    property = "type",
    requireTypeIdForSubtypes = OptBoolean.FALSE)
public sealed interface Entry {
  default Hash computeLeaf() {
    Codec<Entry> codec = Codec.of(Entry.class);
    return Domain.ENTRY_LEAF.hashWith(out -> codec.write(out, this));
  }

  /**
   * Extends the sender's state chain.
   *
   * @param linkSequence the position, from 1, on the link to the recipient's zone or to the ledger;
   *     0 for a same-zone payment, whose {@link Credit} is the next entry
   */
  @Variant(1)
  @JsonTypeName("debit")
  record Debit(SignedTransfer transfer, StateOpening opening, long linkSequence) implements Entry {
    @Override
    public Hash computeLeaf() {
      return Leaves.hashDebit(transfer.id(), linkSequence);
    }
  }

  /** Extends the recipient's credit chain by a payment. */
  @Variant(2)
  @JsonTypeName("credit")
  record Credit(SignedTransfer transfer, long linkSequence, CreditOpening opening)
      implements Entry {
    public CreditState toCreditState() {
      return new CreditState(
          transfer.terms().recipient(), transfer.id(), transfer.terms().amount(), opening);
    }

    @Override
    public Hash computeLeaf() {
      return Leaves.hashCredit(transfer.id(), toCreditState().computeHash());
    }
  }

  /** Extends a credit chain by a deposit or a reclaim, which both raise {@code deposit_total}. */
  @Variant(3)
  @JsonTypeName("ledger_credit")
  record LedgerCredit(LedgerEvent.Credited event, CreditOpening opening) implements Entry {
    public CreditState toCreditState() {
      return new CreditState(event.channel(), event.sourceId(), event.amount(), opening);
    }

    @Override
    public Hash computeLeaf() {
      return Leaves.hashCredit(event.sourceId(), toCreditState().computeHash());
    }
  }

  /** Promises that the zone never signs the transfer. */
  @Variant(4)
  @JsonTypeName("refusal")
  record Refusal(Hash transferId, long expiresAt, RefusalReason reason) implements Entry {
    @Override
    public Hash computeLeaf() {
      return Leaves.hashRefusal(transferId, reason);
    }
  }

  /** The debit evidence of the next {@code proof.indices().size()} entries, all {@link Credit}s. */
  @Variant(5)
  @JsonTypeName("arrival")
  record Arrival(SignedHeader source, Multiproof proof) implements Entry {}

  /** A peer's countersignatures, which complete the receipts of this zone's earlier debits. */
  @Variant(6)
  @JsonTypeName("confirmation")
  record Confirmation(CreditSegment segment) implements Entry {}

  /** An exit, payout or settlement that the zone has consumed from the ledger. */
  @Variant(7)
  @JsonTypeName("ledger_notice")
  record LedgerNotice(LedgerEvent event) implements Entry {}

  /**
   * The only entry of its block. It closes every epoch from the header's to {@code nextEpoch - 1}.
   *
   * @param titlesRoot the root of the sum tree, in which a negative title counts as zero
   */
  @Variant(8)
  @JsonTypeName("checkpoint")
  record Checkpoint(long nextEpoch, SumNode titlesRoot, Books books) implements Entry {}

  /**
   * The first entry of the block after a checkpoint, or the only one of a block that changes the
   * execution rules. A state that is restored from a snapshot must reproduce it.
   *
   * @param rulesVersion the version of the execution rules from here on
   * @param digest of the zone's whole state before this entry, under those rules
   */
  @Variant(16)
  @JsonTypeName("state_digest")
  record StateDigest(int rulesVersion, Hash digest) implements Entry {}

  /** Ends a key's reads, of which the watchtowers' index is the record, and its device grants. */
  @Variant(17)
  @JsonTypeName("delegate_revoked")
  record DelegateRevoked(Revocation revocation) implements Entry {}

  /** Adds a grant. For a grant that the channel has, it only renews the proof. */
  @Variant(18)
  @JsonTypeName("granted")
  record Granted(GrantChain grants) implements Entry {}

  /** Ends a mandate or a hold, or uses up a number. For an ended grant, it only proves the end. */
  @Variant(19)
  @JsonTypeName("grant_revoked")
  record GrantRevoked(GrantRevocation revocation) implements Entry {}

  /** Replaces a channel's policy, and opens the channel. A repeat only renews the proof. */
  @Variant(20)
  @JsonTypeName("policy_set")
  record PolicySet(PolicyOrder order) implements Entry {}
}
