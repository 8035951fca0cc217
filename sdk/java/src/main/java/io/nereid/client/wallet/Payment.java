package io.nereid.client.wallet;

import io.nereid.client.References;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.config.Topology;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A request to pay. A wallet pays each pair of {@code recipient} and {@code reference} at most
 * once, so a request can be repeated safely after any failure.
 *
 * @param amount in minor units
 */
public record Payment(Address recipient, long amount, String reference) {
  /** What makes two requests the same payment. It holds the canonical form of the reference. */
  public record Key(Address recipient, String reference) {
    public Key {
      reference = References.canonicalize(reference);
    }
  }

  public Payment {
    Ranges.requirePositive("amount", amount);
    Transfer.requireValidReference(reference);
  }

  public static Payment fromInvoice(Invoice invoice) {
    Invoice.Terms terms = invoice.terms();
    return new Payment(terms.merchant(), terms.amount(), terms.reference());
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

  public Key toKey() {
    return new Key(recipient, reference);
  }
}
