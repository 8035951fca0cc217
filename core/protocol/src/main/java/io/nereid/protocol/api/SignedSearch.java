package io.nereid.protocol.api;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a search of a state chain. Each match proves itself, and the zone's signature
 * proves that nobody between the zone and the client has removed one.
 *
 * @param proof absent if the watchtowers have found a payment while the zone was silent
 */
public record SignedSearch(StatePage page, @Nullable Proof proof) {
  /**
   * A search for one payment, by {@code recipient} and the canonical form of {@code reference}, or
   * else for the refunds of the payment {@code refundsOf}.
   *
   * @param nonce new for each search, so that no earlier answer fits it
   */
  public record Query(
      Address channel,
      long from,
      int limit,
      @Nullable String reference,
      @Nullable Address recipient,
      @Nullable Hash refundsOf,
      Hash nonce) {}

  /** The message that the zone signs. {@code matches} has the id of each record's transfer. */
  public record Terms(Hash networkId, Query query, List<Hash> matches, long headSequence) {
    static Terms of(Hash networkId, Query query, StatePage page) {
      return new Terms(
          networkId,
          query,
          page.states().stream().map(record -> record.state().debit().transfer().id()).toList(),
          page.headSequence());
    }
  }

  /** The signature of the zone's key of {@code generation}. */
  public record Proof(int generation, Signature signature) {}

  public static SignedSearch sign(
      Hash networkId, Query query, StatePage page, int generation, SigningKey zoneKey) {
    return new SignedSearch(
        page, new Proof(generation, zoneKey.sign(Domain.SEARCH, Terms.of(networkId, query, page))));
  }

  /** Returns whether {@code page} answers {@code query} without a signature. */
  public static boolean isConclusive(Query query, StatePage page) {
    return query.recipient != null && !page.states().isEmpty();
  }

  /**
   * Requires that this is the whole answer to {@code query}. The caller verifies the records, and
   * that they match.
   *
   * @param zoneKey the zone's current key
   */
  public void verify(Hash networkId, Query query, PublicKey zoneKey) {
    VerificationException.require(
        isConclusive(query, page)
            || (proof != null
                && zoneKey.verify(
                    Domain.SEARCH, Terms.of(networkId, query, page), proof.signature)),
        "zone %s has not signed this answer to the search of %s",
        query.channel.zone(),
        query.channel);
  }
}
