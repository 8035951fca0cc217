package io.nereid.protocol.api;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * The payment reference that links a refund to a payment: {@code refund:PAYMENT_ID:KEY}. The link
 * is in the signed state chain, so any copy of a wallet can sum the refunds of a payment.
 *
 * @param paymentId the id of the refunded transfer, written in lower-case hexadecimal
 * @param key distinguishes the refunds of one payment
 */
public record RefundReference(Hash paymentId, String key) {
  public static final String PREFIX = "refund:";

  /** The key of a refund of the whole amount, unless the merchant chooses another. */
  public static final String FULL_REFUND_KEY = "full";

  private static final int KEY_OFFSET = PREFIX.length() + 2 * Hash.BYTES + 1;

  public static final int MAX_KEY_BYTES = Transfer.MAX_REFERENCE_BYTES - KEY_OFFSET;

  public RefundReference {
    Ranges.require(
        "refund key length", key.getBytes(StandardCharsets.UTF_8).length, 1, MAX_KEY_BYTES);
  }

  /** Returns the refund that the reference of a transfer names, if it names one. */
  public static Optional<RefundReference> parse(String reference) {
    if (!reference.startsWith(PREFIX) || !reference.matches("(?s)" + PREFIX + "[0-9a-f]{64}:.+")) {
      return Optional.empty();
    }
    return Optional.of(
        new RefundReference(
            Hash.parse(reference.substring(PREFIX.length(), KEY_OFFSET - 1)),
            reference.substring(KEY_OFFSET)));
  }

  /** Rejects the reference of an ordinary payment or an invoice if it could count as a refund. */
  public static void requireUnreserved(String reference) {
    if (reference.startsWith(PREFIX)) {
      throw new MalformedException(
          "reference is '"
              + reference
              + "', but the prefix '"
              + PREFIX
              + "' is reserved for refunds");
    }
  }

  @Override
  public String toString() {
    return PREFIX + paymentId + ":" + key;
  }
}
