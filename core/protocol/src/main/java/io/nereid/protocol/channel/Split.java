package io.nereid.protocol.channel;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * The parts of one payment to several recipients, which the sender's zone signs all or none of.
 * Each part is a transfer, and the transfers have consecutive sequences.
 *
 * @param reference the payment's, which only the first transfer has
 */
public record Split(String reference, List<Part> parts) {
  public static final int MAX_PARTS = 16;

  /** One recipient's amount. */
  public record Part(Address recipient, long amount) {
    public Part {
      Ranges.requirePositive("amount", amount);
    }
  }

  public Split {
    Ranges.require("part count", parts.size(), 2, MAX_PARTS);
    parts = List.copyOf(parts);
  }

  /** Returns whether {@code transfers} are all the parts of one split, in order, on one chain. */
  public static boolean isComplete(List<Transfer> transfers) {
    if (transfers.size() < 2 || transfers.size() > MAX_PARTS) {
      return false;
    }
    Transfer first = transfers.get(0);
    Hash hash =
        new Split(
                first.reference(),
                transfers.stream().map(it -> new Part(it.recipient(), it.amount())).toList())
            .computeHash();
    for (int index = 0; index < transfers.size(); index++) {
      Transfer transfer = transfers.get(index);
      if (!new SplitMember(index, transfers.size(), hash).equals(transfer.split())
          || !transfer.sender().equals(first.sender())
          || !Objects.equals(transfer.grantId(), first.grantId())
          || transfer.expiresAt() != first.expiresAt()
          || transfer.sequence() - index != first.sequence()
          || (index > 0
              && !transfer.priorStateHash().equals(transfers.get(index - 1).nextStateHash()))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the signed members. {@code first} gives their network, sender, expiry and grant, and
   * the first one's sequence and prior state. {@code priorTotals} include the credits to absorb.
   */
  public List<Submission> signMembers(
      Transfer first,
      Totals priorTotals,
      RandomGenerator random,
      Function<Transfer, SignedTransfer> signer) {
    Hash hash = computeHash();
    List<Submission> members = new ArrayList<>();
    Hash priorHash = first.priorStateHash();
    Totals totals = priorTotals;
    for (Part part : parts) {
      SplitMember member = new SplitMember(members.size(), parts.size(), hash);
      totals = totals.addDebit(part.amount);
      StateOpening opening = new StateOpening(totals, Hash.generate(random));
      Transfer terms =
          new Transfer(
                  first.networkId(),
                  first.sender(),
                  part.recipient,
                  part.amount,
                  first.sequence() + member.index(),
                  priorHash,
                  Hash.ZERO,
                  first.expiresAt(),
                  member.index() == 0 ? reference : member.deriveReference(),
                  first.grantId(),
                  member)
              .withOpening(opening);
      members.add(new Submission(signer.apply(terms), opening));
      priorHash = terms.nextStateHash();
    }
    return members;
  }

  public Hash computeHash() {
    return Domain.SPLIT.hash(this);
  }
}
