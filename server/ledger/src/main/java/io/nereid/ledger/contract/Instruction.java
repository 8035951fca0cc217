package io.nereid.ledger.contract;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.WatchtowerSlot;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A claim whose signatures {@link ClaimVerifier} has checked, reduced to what the contract uses.
 * The queue holds instructions and the log stores them, so a restart verifies no signature.
 */
public sealed interface Instruction {
  /** Returns the zone that the instruction concerns, or {@link Address#LEDGER_ZONE}. */
  int zone();

  default Hash computeHash() {
    Codec<Instruction> codec = Codec.of(Instruction.class);
    return Domain.LEDGER_CLAIM.hashWith(out -> codec.write(out, this));
  }

  /** A transfer that its sender and the sender's zone have signed. */
  record Debit(
      Provenance provenance,
      Hash id,
      Address sender,
      long sequence,
      Address recipient,
      long amount,
      long linkSequence) {
    static Debit of(DebitEvidence debit) {
      Transfer terms = debit.terms();
      return new Debit(
          Provenance.of(debit.inclusion().header()),
          debit.transfer().id(),
          terms.sender(),
          terms.sequence(),
          terms.recipient(),
          terms.amount(),
          debit.linkSequence());
    }

    boolean isSameZone() {
      return sender.zone() == recipient.zone();
    }
  }

  /** A debit, with the entry of its countersignature if a receipt proved it. */
  record Payment(Debit debit, @Nullable Provenance creditBlock, int creditIndex) {}

  /** Part of a {@link DisputeV1}. */
  record ObservationV1(Provenance provenance, EvidenceV1 evidence) {}

  @Variant(1)
  record Deposit(Hash id, PublicKey account, Address recipient, long amount)
      implements Instruction {
    @Override
    public int zone() {
      return recipient.zone();
    }
  }

  /** Deposits with distinct ids from one account, whose total fits a {@code long}. */
  @Variant(20)
  record Deposits(List<Deposit> items) implements Instruction {
    @Override
    public int zone() {
      return Address.LEDGER_ZONE;
    }

    public PublicKey getAccount() {
      return items.getFirst().account;
    }
  }

  @Variant(2)
  record Settlement(BlockHeader header, Books books) implements Instruction {
    @Override
    public int zone() {
      return header.zone();
    }
  }

  @Variant(3)
  record Withdrawal(Debit debit) implements Instruction {
    @Override
    public int zone() {
      return debit.sender().zone();
    }
  }

  /** Only logs of version 1 of the rules hold it. */
  @Variant(4)
  record ReclaimV1(Debit debit) implements Instruction {
    @Override
    public int zone() {
      return debit.sender().zone();
    }
  }

  @Variant(5)
  record Close(Debit debit) implements Instruction {
    @Override
    public int zone() {
      return debit.recipient().zone();
    }
  }

  /** Only logs of version 1 of the rules hold it. */
  @Variant(6)
  record DisputeV1(Address channel, boolean signedByOwner, List<ObservationV1> observations)
      implements Instruction {
    @Override
    public int zone() {
      return channel.zone();
    }
  }

  /** The operator's order, or a proof of equivocation. */
  @Variant(7)
  record RetireKey(int zone, int generation) implements Instruction {}

  @Variant(8)
  record RegisterKey(int zone, OperatorOrder.RegisterKey order) implements Instruction {}

  @Variant(9)
  record TopUpBond(int zone, Hash id, long amount) implements Instruction {}

  @Variant(10)
  record LastBooks(Settlement settlement) implements Instruction {
    @Override
    public int zone() {
      return settlement.zone();
    }
  }

  /** Only logs of version 1 of the rules hold it. It prevented reclaims. */
  @Variant(11)
  record ReceiptV1(Provenance provenance, int senderZone, long linkSequence)
      implements Instruction {
    @Override
    public int zone() {
      return provenance.zone();
    }
  }

  /** From here on, blocks follow {@code version} of the rules. The ledger issues it itself. */
  @Variant(12)
  record ActivateRules(int version, long fallbackWindow) implements Instruction {
    @Override
    public int zone() {
      return Address.LEDGER_ZONE;
    }
  }

  /**
   * An exit if {@code signedByOwner}, otherwise a challenge.
   *
   * @param debits of the channel, whether or not an observation opens their states
   */
  @Variant(13)
  record Dispute(
      Address channel, boolean signedByOwner, List<Observation> observations, List<Debit> debits)
      implements Instruction {
    private static final int MAX_MERGED_DEBITS = 4;

    @Override
    public int zone() {
      return channel.zone();
    }

    /** Returns the observations of both disputes, and their latest debits. */
    Dispute merge(Dispute later) {
      return new Dispute(
          channel,
          signedByOwner || later.signedByOwner,
          Stream.concat(observations.stream(), later.observations.stream()).distinct().toList(),
          Stream.concat(debits.stream(), later.debits.stream())
              .distinct()
              .sorted(Comparator.comparingLong(Debit::sequence).reversed())
              .limit(MAX_MERGED_DEBITS)
              .toList());
    }

    Dispute retainObservations(Predicate<Observation> filter) {
      return new Dispute(
          channel, signedByOwner, observations.stream().filter(filter).toList(), debits);
    }
  }

  @Variant(14)
  record Closing(Provenance provenance, int firstExitIndex, List<ExitTotals> exits)
      implements Instruction {
    @Override
    public int zone() {
      return provenance.zone();
    }
  }

  /** Its own key has signed it. Whether that key holds the slot depends on the block. */
  @Variant(15)
  record Attested(Attestation attestation) implements Instruction {
    @Override
    public int zone() {
      return attestation.zone();
    }
  }

  @Variant(16)
  record Payments(List<Payment> payments) implements Instruction {
    @Override
    public int zone() {
      return payments.getFirst().debit.sender.zone();
    }
  }

  /** Registers a watchtower's key, or declares its slot lost. */
  @Variant(17)
  record SetSlot(int zone, int slot, WatchtowerSlot value) implements Instruction {}

  /** Gives unapproved exits a new window for their challenges. The ledger issues it itself. */
  @Variant(18)
  record HoldExits(List<Address> channels) implements Instruction {
    @Override
    public int zone() {
      return Address.LEDGER_ZONE;
    }
  }

  /** Payments that count only because a watchtower has read them from a zone's chain. */
  @Variant(19)
  record Witnessed(Payments claim) implements Instruction {
    @Override
    public int zone() {
      return claim.zone();
    }
  }

  @Variant(30)
  record AddZone(int zone, Hash id, PublicKey key, long bond) implements Instruction {}
}
