package io.nereid.client.wallet;

import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * A request to pay. A wallet pays each pair of {@code recipient} and {@code reference} at most
 * once, so a request can be repeated safely after any failure.
 *
 * @param amount in minor units
 */
public record Payment(Address recipient, long amount, String reference) {
  /** What makes two requests the same payment. */
  public record Key(Address recipient, String reference) {}

  public Payment {
    Ranges.requirePositive("amount", amount);
    byte[] utf8 = reference.getBytes(StandardCharsets.UTF_8);
    Ranges.require("reference length", utf8.length, 1, Transfer.MAX_REFERENCE_BYTES);
    if (!new String(utf8, StandardCharsets.UTF_8).equals(reference)) {
      throw new MalformedException("reference '" + reference + "' has an unpaired surrogate");
    }
  }

  public static Payment fromInvoice(Invoice invoice) {
    Invoice.Terms terms = invoice.terms();
    return new Payment(terms.merchant(), terms.amount(), terms.reference());
  }

  /** Returns a reference with 128 random bits, for a payment that has no name of its own. */
  public static String generateReference(RandomGenerator random) {
    return HexFormat.of().toHexDigits(random.nextLong())
        + HexFormat.of().toHexDigits(random.nextLong());
  }

  public Key toKey() {
    return new Key(recipient, reference);
  }
}
