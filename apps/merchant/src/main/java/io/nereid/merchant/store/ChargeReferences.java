package io.nereid.merchant.store;

import io.nereid.client.HistoryEntry;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reference of a charge is {@code ID/NAME/TAG}. It follows from the grant alone, so the payer's
 * channel pays a charge once whatever the database has lost, and its credit names it. The tag needs
 * the merchant's seed, so a payer cannot use the reference first for a smaller amount.
 */
public record ChargeReferences(SigningKey key) {
  /** Two idempotency keys, two slashes and the tag fit a reference. */
  private static final int TAG_LENGTH = 14;

  public Charge createCharge(StoredGrant grant, String name, long amount) {
    String reference = formatReference(grant.kind(), grant.terms().computeId(), grant.id(), name);
    return new Charge(
        grant.kind(),
        grant.id(),
        name,
        amount,
        reference,
        OutgoingPayment.Status.QUEUED,
        null,
        null);
  }

  /** Returns the final charge that {@code payment} is, if a server of this merchant drew it. */
  public @Nullable Charge findCharge(HistoryEntry payment) {
    Hash grantId = payment.grantId();
    List<String> fields = grantId == null ? List.of() : List.of(payment.reference().split("/", -1));
    if (grantId == null || fields.size() != 3) {
      return null;
    }
    for (StoredGrant.Kind kind : StoredGrant.Kind.values()) {
      if (payment
          .reference()
          .equals(formatReference(kind, grantId, fields.get(0), fields.get(1)))) {
        return new Charge(
            kind,
            fields.get(0),
            fields.get(1),
            payment.amount(),
            payment.reference(),
            OutgoingPayment.Status.FINAL,
            null,
            payment.id().toString());
      }
    }
    return null;
  }

  private String formatReference(StoredGrant.Kind kind, Hash grantId, String id, String name) {
    String prefix = id + "/" + name + "/";
    String input =
        "merchant charge " + key.getSeed() + " " + kind.name() + " " + grantId + " " + prefix;
    return prefix
        + Domain.hashEncoded(input.getBytes(StandardCharsets.UTF_8))
            .toString()
            .substring(0, TAG_LENGTH);
  }
}
