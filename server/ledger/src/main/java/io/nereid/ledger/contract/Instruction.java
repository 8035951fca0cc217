package io.nereid.ledger.contract;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.OperatorOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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
      long linkSequence) {}

  /** One signed state or credit of a channel. */
  record Observation(Provenance provenance, ExitEvidence evidence) {}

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

  @Variant(4)
  record Reclaim(Debit debit) implements Instruction {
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

  /** An exit if {@code signedByOwner}, otherwise a challenge. */
  @Variant(6)
  record Dispute(Address channel, boolean signedByOwner, List<Observation> observations)
      implements Instruction {
    @Override
    public int zone() {
      return channel.zone();
    }

    /** Returns both disputes as one, with only the observations that hold a maximum. */
    public Dispute merge(Dispute other) {
      List<Observation> all = new ArrayList<>(observations);
      all.addAll(other.observations);
      List<Observation> maxima =
          Stream.<Comparator<ExitEvidence>>of(
                  Comparator.comparing(ExitEvidence::debitTotal),
                  Comparator.comparing(ExitEvidence::creditTotal),
                  Comparator.comparingLong(ExitEvidence::getProvenSequence))
              .flatMap(
                  order ->
                      all.stream().max(Comparator.comparing(Observation::evidence, order)).stream())
              .distinct()
              .toList();
      return new Dispute(channel, signedByOwner || other.signedByOwner, maxima);
    }

    ExitEvidence mergeInto(ExitEvidence known) {
      return observations.stream().map(Observation::evidence).reduce(known, ExitEvidence::merge);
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

  /** The block {@code provenance} countersigned the transfer at {@code linkSequence}. */
  @Variant(11)
  record Received(Provenance provenance, int senderZone, long linkSequence) implements Instruction {
    @Override
    public int zone() {
      return provenance.zone();
    }
  }
}
