package io.nereid.protocol.channel;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.MalformedException;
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

  /**
   * Returns the split of {@code total} in which {@code payee} gets what {@code shares} leave, as
   * the first part.
   */
  public static Split fromShares(Address payee, long total, String reference, List<Part> shares) {
    Ranges.require("share count", shares.size(), 1, MAX_PARTS - 1L);
    long remainder = total;
    for (Part share : shares) {
      if (share.recipient.equals(payee)) {
        throw new MalformedException("a share's recipient is the payee " + payee);
      }
      if (share.amount >= remainder) {
        throw new MalformedException(
            "amount is " + total + ", expected more than the sum of the shares");
      }
      remainder -= share.amount;
    }
    List<Part> parts = new ArrayList<>(shares);
    parts.add(0, new Part(payee, remainder));
    for (Part part : parts) {
      if (part.recipient.isLedgerAccount()) {
        throw new MalformedException(
            "recipient " + part.recipient + " of a split is a ledger account, expected a channel");
      }
    }
    return new Split(reference, parts);
  }

  /** Returns the split that has the recipients and amounts of {@code members}, in their order. */
  public static Split fromMembers(List<Transfer> members) {
    return new Split(
        members.get(0).reference(),
        members.stream().map(it -> new Part(it.recipient(), it.amount())).toList());
  }

  /** Returns whether {@code transfers} are all the parts of one split, in order, on one chain. */
  public static boolean isComplete(List<Transfer> transfers) {
    if (transfers.size() < 2 || transfers.size() > MAX_PARTS) {
      return false;
    }
    Transfer first = transfers.get(0);
    Hash hash = fromMembers(transfers).computeHash();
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

  /** Returns whether {@code transfer} names this split, and has the terms of its part. */
  public boolean hasMember(Transfer transfer) {
    SplitMember member = transfer.split();
    return member != null
        && member.count() == parts.size()
        && member.hash().equals(computeHash())
        && parts.get(member.index()).equals(new Part(transfer.recipient(), transfer.amount()))
        && transfer.reference().equals(member.index() == 0 ? reference : member.deriveReference());
  }

  public Hash computeHash() {
    return Domain.SPLIT.hash(this);
  }
}
