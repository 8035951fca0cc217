package io.nereid.protocol.api;

import io.nereid.protocol.channel.Split;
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
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A merchant's signed request for one payment. The payer sends {@code amount} to {@code merchant}
 * with the invoice's {@code reference} unchanged, or pays its {@link Terms#toSplit split}. A wallet
 * pays each pair of recipient and reference once, so an invoice that is paid twice is paid once.
 */
public record Invoice(Terms terms, Signature signature) {
  public static final int MAX_DESCRIPTION_BYTES = 256;

  private static final String URI_PREFIX = "nereid:invoice/";

  /**
   * What the merchant signs.
   *
   * @param expiresAt the last zone time, in Unix milliseconds, at which a wallet signs the payment
   * @param description text for the payer; it is not part of the transfer
   * @param shares the parts of {@code amount} that go to other recipients; absent if none does
   */
  public record Terms(
      Hash networkId,
      Address merchant,
      long amount,
      String reference,
      long expiresAt,
      String description,
      @Nullable List<Split.Part> shares) {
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
      if (shares != null) {
        shares = List.copyOf(shares);
        Split.fromShares(merchant, amount, reference, shares);
      }
    }

    /** Creates the terms of an invoice without shares. */
    public Terms(
        Hash networkId,
        Address merchant,
        long amount,
        String reference,
        long expiresAt,
        String description) {
      this(networkId, merchant, amount, reference, expiresAt, description, null);
    }

    /** Returns the split that pays an invoice with shares, and otherwise null. */
    public @Nullable Split toSplit() {
      return shares == null ? null : Split.fromShares(merchant, amount, reference, shares);
    }

    private int getVersion() {
      return shares == null ? 1 : 2;
    }

    private Domain getDomain() {
      return shares == null ? Domain.INVOICE : Domain.INVOICE_V2;
    }

    private Record toMessage() {
      return shares == null ? toVersion1() : this;
    }

    private TermsV1 toVersion1() {
      return new TermsV1(networkId, merchant, amount, reference, expiresAt, description);
    }
  }

  /** An invoice without shares keeps these bytes, so that every wallet can pay it. */
  private record TermsV1(
      Hash networkId,
      Address merchant,
      long amount,
      String reference,
      long expiresAt,
      String description) {
    Terms toTerms() {
      return new Terms(networkId, merchant, amount, reference, expiresAt, description);
    }
  }

  private record InvoiceV1(TermsV1 terms, Signature signature) {
    Invoice toInvoice() {
      return new Invoice(terms.toTerms(), signature);
    }
  }

  public static Invoice sign(Terms terms, SigningKey merchantKey) {
    return new Invoice(terms, merchantKey.sign(terms.getDomain(), terms.toMessage()));
  }

  /** Parses the result of {@link #toUri}. The caller must {@link #verify} the invoice. */
  public static Invoice parseUri(String uri) {
    String text = uri.strip();
    if (!text.regionMatches(true, 0, URI_PREFIX, 0, URI_PREFIX.length())) {
      throw new MalformedException(
          "invoice is '" + uri + "', expected a URI that starts with " + URI_PREFIX);
    }
    try {
      return decode(Base64.getUrlDecoder().decode(text.substring(URI_PREFIX.length())));
    } catch (IllegalArgumentException e) {
      throw new MalformedException(
          "invoice '" + uri + "' is incomplete or corrupt: " + e.getMessage());
    }
  }

  /** Returns {@code nereid:invoice/} and the unpadded Base64url of the versioned encoding. */
  public String toUri() {
    byte[] encoded =
        terms.shares == null
            ? Codec.of(InvoiceV1.class)
                .withVersion(1)
                .encode(new InvoiceV1(terms.toVersion1(), signature))
            : Codec.of(Invoice.class).withVersion(2).encode(this);
    return URI_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(encoded);
  }

  /** Checks the network and the merchant's signature, but not the expiry. */
  public void verify(Hash networkId) {
    if (!terms.networkId().equals(networkId)) {
      throw new VerificationException(
          "the invoice's network_id is " + terms.networkId() + ", expected " + networkId);
    }
    if (!terms.merchant().key().verify(terms.getDomain(), terms.toMessage(), signature)) {
      throw new VerificationException("the invoice is not signed by merchant " + terms.merchant());
    }
  }

  private static Invoice decode(byte[] encoded) {
    Invoice invoice =
        Codec.of(Invoice.class)
            .withVersion(2, Map.of(1, in -> Codec.of(InvoiceV1.class).read(in).toInvoice()))
            .decode(encoded);
    if (encoded[0] != invoice.terms.getVersion()) {
      throw new MalformedException("a version 2 invoice has no shares");
    }
    return invoice;
  }
}
