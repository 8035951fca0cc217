package io.nereid.protocol.api;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/**
 * A merchant's signed request for one payment. The payer sends {@code amount} to {@code merchant}
 * with the invoice's {@code reference} unchanged. A wallet pays each pair of recipient and
 * reference once, so an invoice that is paid twice is paid once.
 */
public record Invoice(Terms terms, Signature signature) {
  public static final int MAX_DESCRIPTION_BYTES = 256;

  private static final String URI_PREFIX = "nereid:invoice/";

  /**
   * What the merchant signs.
   *
   * @param expiresAt the last zone time, in Unix milliseconds, at which a wallet signs the payment
   * @param description text for the payer; it is not part of the transfer
   */
  public record Terms(
      Hash networkId,
      Address merchant,
      long amount,
      String reference,
      long expiresAt,
      String description) {
    public Terms {
      Ranges.requirePositive("amount", amount);
      Ranges.requireNonNegative("expires_at", expiresAt);
      Transfer.requireValidReference(reference);
      Ranges.require(
          "description length",
          description.getBytes(StandardCharsets.UTF_8).length,
          0,
          MAX_DESCRIPTION_BYTES);
      RefundReference.requireUnreserved(reference);
      if (merchant.isLedgerAccount()) {
        throw new MalformedException(
            "merchant " + merchant + " is a ledger account, expected a channel");
      }
    }
  }

  public static Invoice sign(Terms terms, SigningKey merchantKey) {
    return new Invoice(terms, merchantKey.sign(Domain.INVOICE, terms));
  }

  /** Parses the result of {@link #toUri}. The caller must {@link #verify} the invoice. */
  public static Invoice parseUri(String uri) {
    String text = uri.strip();
    if (!text.regionMatches(true, 0, URI_PREFIX, 0, URI_PREFIX.length())) {
      throw new MalformedException(
          "invoice is '" + uri + "', expected a URI that starts with " + URI_PREFIX);
    }
    try {
      return getCodec().decode(Base64.getUrlDecoder().decode(text.substring(URI_PREFIX.length())));
    } catch (IllegalArgumentException e) {
      throw new MalformedException(
          "invoice '" + uri + "' is incomplete or corrupt: " + e.getMessage());
    }
  }

  /** Returns {@code nereid:invoice/} and the unpadded Base64url of the versioned encoding. */
  public String toUri() {
    return URI_PREFIX
        + Base64.getUrlEncoder().withoutPadding().encodeToString(getCodec().encode(this));
  }

  /** Checks the network and the merchant's signature, but not the expiry. */
  public void verify(Hash networkId) {
    if (!terms.networkId().equals(networkId)) {
      throw new VerificationException(
          "the invoice's network_id is " + terms.networkId() + ", expected " + networkId);
    }
    if (!terms.merchant().key().verify(Domain.INVOICE, terms, signature)) {
      throw new VerificationException("the invoice is not signed by merchant " + terms.merchant());
    }
  }

  private static Codec<Invoice> getCodec() {
    return Codec.of(Invoice.class).withVersion(1);
  }
}
