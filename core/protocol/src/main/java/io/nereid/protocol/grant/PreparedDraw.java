package io.nereid.protocol.grant;

import static io.nereid.protocol.core.VerificationException.require;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.api.CanonicalReferences;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.EvidenceVerifier;

/** A zone's answer to a {@link DrawRequest}. It shows no total of the channel. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "status")
public sealed interface PreparedDraw {
  /** Checks that this is the zone's answer to {@code request}, or throws VerificationException. */
  void verify(DrawRequest request, EvidenceVerifier verifier);

  /** The channel has paid the recipient under the reference, with any signer and amount. */
  @Variant(1)
  @JsonTypeName("paid")
  record Paid(Outcome outcome) implements PreparedDraw {
    @Override
    public void verify(DrawRequest request, EvidenceVerifier verifier) {
      DebitEvidence debit = outcome.findDebit();
      if (debit == null) {
        throw new VerificationException("status is paid, but outcome has no debit");
      }
      Transfer terms = debit.terms();
      require(
          terms.sender().equals(request.grants().terms().channel())
              && terms.recipient().equals(request.grants().terms().recipient())
              && CanonicalReferences.canonicalize(terms.reference()).equals(request.reference()),
          "outcome is that of %s, expected a payment with the reference '%s'",
          terms,
          request.reference());
      verifier.verifyDebit(debit);
      outcome.verify(debit.transfer(), verifier);
    }
  }

  /**
   * No state before {@code terms} pays the reference. A later head is searched again, and one
   * sequence holds one transfer, so at most one of all the terms for a reference is ever debited.
   *
   * @param encryptedOpening the opening of {@code terms}, which only the zone can decrypt
   * @param blockTime that of the searched state; an earlier draw that expires before it is void
   * @param proof the zone's signature of the {@link Unpaid.Terms}, so that no gateway hides a
   *     payment
   */
  @Variant(2)
  @JsonTypeName("unpaid")
  record Unpaid(Transfer terms, Bytes encryptedOpening, long blockTime, SignedSearch.Proof proof)
      implements PreparedDraw {
    /** The message that the zone signs. */
    public record Terms(Hash transferId, long blockTime, Hash nonce) {}

    public static Unpaid sign(
        Transfer terms,
        Bytes encryptedOpening,
        long blockTime,
        Hash nonce,
        int generation,
        SigningKey key) {
      Signature signature =
          key.sign(Domain.PREPARED_DRAW, new Unpaid.Terms(terms.computeId(), blockTime, nonce));
      return new Unpaid(
          terms, encryptedOpening, blockTime, new SignedSearch.Proof(generation, signature));
    }

    @Override
    public void verify(DrawRequest request, EvidenceVerifier verifier) {
      Transfer expected =
          request
              .toTransfer(terms.sequence(), terms.priorStateHash(), terms.expiresAt())
              .withNextStateHash(terms.nextStateHash());
      require(terms.equals(expected), "terms is %s, expected %s", terms, expected);
      require(
          terms.expiresAt() - blockTime <= Transfer.MAX_LIFETIME_MILLIS,
          "expires_at is %d, more than %d ms after block_time %d",
          terms.expiresAt(),
          Transfer.MAX_LIFETIME_MILLIS,
          blockTime);
      verifier.verifyAnswer(
          terms.sender().zone(),
          Domain.PREPARED_DRAW,
          new Unpaid.Terms(terms.computeId(), blockTime, request.nonce()),
          proof.signature());
    }

    /** Returns whether the zone can never debit {@code earlier}, a draw of the same reference. */
    public boolean excludes(Transfer earlier) {
      return terms.sequence() > earlier.sequence() || blockTime > earlier.expiresAt();
    }
  }

  /**
   * The grant has ended for good, and the grantee has neither signed nor received a payment of the
   * reference.
   *
   * @param blockTime as in {@link Unpaid}
   * @param proof the zone's signature of the {@link Ended.Terms}
   */
  @Variant(3)
  @JsonTypeName("ended")
  record Ended(long blockTime, SignedSearch.Proof proof) implements PreparedDraw {
    /** The message that the zone signs. */
    public record Terms(Hash grantId, String reference, long blockTime, Hash nonce) {
      static Ended.Terms of(DrawRequest request, long blockTime) {
        return new Ended.Terms(
            request.grants().terms().computeId(), request.reference(), blockTime, request.nonce());
      }
    }

    public static Ended sign(DrawRequest request, long blockTime, int generation, SigningKey key) {
      Signature signature = key.sign(Domain.ENDED_DRAW, Ended.Terms.of(request, blockTime));
      return new Ended(blockTime, new SignedSearch.Proof(generation, signature));
    }

    @Override
    public void verify(DrawRequest request, EvidenceVerifier verifier) {
      verifier.verifyAnswer(
          request.grants().terms().channel().zone(),
          Domain.ENDED_DRAW,
          Ended.Terms.of(request, blockTime),
          proof.signature());
    }

    /** Like {@link Unpaid#excludes}. {@code grantId} is that of the request. */
    public boolean excludes(Transfer earlier, Hash grantId) {
      return grantId.equals(earlier.grantId()) || blockTime > earlier.expiresAt();
    }
  }
}
