package io.nereid.protocol.grant;

import io.nereid.protocol.api.CanonicalReferences;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;

/**
 * A payee's request for the terms of a draw: a transfer under its mandate or hold.
 *
 * @param reference in canonical form; the channel pays the grant's recipient once for it
 * @param nonce new for each request, so that no earlier answer fits it
 * @param signature the grantee's, of the {@link Terms}
 */
public record DrawRequest(
    GrantChain grants, long amount, String reference, Hash nonce, Signature signature) {
  /** The message that the grantee signs. */
  public record Terms(Hash grantId, long amount, String reference, Hash nonce) {}

  public DrawRequest {
    grants.requireRecipient();
    Ranges.requirePositive("amount", amount);
    Transfer.requireValidReference(reference);
    // The payer's wallet would count such a draw as a refund of its own.
    RefundReference.requireUnreserved(reference);
    String canonical = CanonicalReferences.canonicalize(reference);
    if (!reference.equals(canonical)) {
      throw new MalformedException(
          "reference is '" + reference + "', expected its canonical form '" + canonical + "'");
    }
  }

  public static DrawRequest sign(
      GrantChain grants, long amount, String reference, Hash nonce, SigningKey key) {
    Terms terms = new Terms(grants.terms().computeId(), amount, reference, nonce);
    return new DrawRequest(grants, amount, reference, nonce, key.sign(Domain.DRAW_REQUEST, terms));
  }

  /** See {@link GrantChain#addTo}. */
  public void addTo(SignatureBatch batch) {
    grants.addTo(batch);
    Terms terms = new Terms(grants.terms().computeId(), amount, reference, nonce);
    batch.add(grants.terms().grantee(), Domain.DRAW_REQUEST.encode(terms), signature);
  }

  /** Returns the transfer of this request on the given head, without its {@code nextStateHash}. */
  public Transfer toTransfer(long sequence, Hash priorStateHash, long expiresAt) {
    Grant.Terms grant = grants.terms();
    return new Transfer(
        grant.networkId(),
        grant.channel(),
        grants.requireRecipient(),
        amount,
        sequence,
        priorStateHash,
        Hash.ZERO,
        expiresAt,
        reference,
        grant.computeId(),
        null);
  }
}
