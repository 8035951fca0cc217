package io.nereid.client.wallet;

import io.nereid.client.References;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.config.Topology;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request to pay. A wallet pays each pair of {@code recipient} and {@code reference} at most
 * once, so a request can be repeated safely after any failure.
 *
 * @param amount in minor units
 * @param shares the parts of {@code amount} that go to other recipients, all or none; absent if
 *     none does
 */
public record Payment(
    Address recipient, long amount, String reference, @Nullable List<Split.Part> shares) {
  /** What makes two requests the same payment. It holds the canonical form of the reference. */
  public record Key(Address recipient, String reference) {
    public Key {
      reference = References.canonicalize(reference);
    }
  }

  public Payment {
    Ranges.requirePositive("amount", amount);
    Transfer.requireValidReference(reference);
    if (shares != null) {
      shares = List.copyOf(shares);
      Split.fromShares(recipient, amount, reference, shares);
    }
  }

  public Payment(Address recipient, long amount, String reference) {
    this(recipient, amount, reference, null);
  }

  public static Payment fromSplit(Split split) {
    List<Split.Part> parts = split.parts();
    return new Payment(
        parts.get(0).recipient(),
        parts.stream().mapToLong(Split.Part::amount).sum(),
        split.reference(),
        parts.subList(1, parts.size()));
  }

  public static Payment fromInvoice(Invoice invoice) {
    Invoice.Terms terms = invoice.terms();
    return new Payment(terms.merchant(), terms.amount(), terms.reference(), terms.shares());
  }

  /** Returns the refund of {@code amount} of the payment {@code received}, named by {@code key}. */
  public static Payment ofRefund(Receipt received, long amount, String key) {
    return new Payment(
        received.terms().sender(),
        amount,
        new RefundReference(received.debit().transfer().id(), References.requireValid(key))
            .toString());
  }

  static Payment fromTransfer(Transfer terms) {
    return new Payment(terms.recipient(), terms.amount(), terms.reference());
  }

  /** Returns a reference with 128 random bits, for a payment that has no name of its own. */
  public static String generateReference(RandomGenerator random) {
    return HexFormat.of().toHexDigits(random.nextLong())
        + HexFormat.of().toHexDigits(random.nextLong());
  }

  /** Checks that a zone could accept a transfer from {@code sender} to {@code recipient}. */
  public static void requireValidRecipient(Address recipient, Address sender) {
    if (recipient.equals(sender)) {
      throw new MalformedException("recipient " + recipient + " is this wallet's own address");
    }

    if (!recipient.key().isValid()) {
      throw new MalformedException("recipient " + recipient + " has an invalid public key");
    }
  }

  public static void requireKnownZone(Address recipient, Topology topology) {
    if (!recipient.isLedgerAccount()) {
      Ranges.require("the recipient's zone", recipient.zone(), 0, topology.getZoneCount() - 1L);
    }
  }

  /** Returns the highest recipient zone of {@code payments} that a network could have, or 0. */
  public static int findLastZone(Stream<Payment> payments) {
    return payments
        .mapToInt(payment -> payment.recipient.zone())
        .filter(zone -> zone < Genesis.MAX_ZONES)
        .max()
        .orElse(0);
  }

  public List<Address> listRecipients() {
    return shares == null
        ? List.of(recipient)
        : Stream.concat(Stream.of(recipient), shares.stream().map(Split.Part::recipient)).toList();
  }

  /** Returns its split with {@code signedReference}, a form of its reference, if it has shares. */
  public @Nullable Split toSplit(String signedReference) {
    return shares == null ? null : Split.fromShares(recipient, amount, signedReference, shares);
  }

  /** Returns whether {@code transfer}, which has its key, has its amount and its shares too. */
  boolean hasTerms(Transfer transfer) {
    Split split = toSplit(transfer.reference());
    return split == null
        ? transfer.split() == null && transfer.amount() == amount
        : split.hasMember(transfer);
  }

  public Key toKey() {
    return new Key(recipient, reference);
  }
}
