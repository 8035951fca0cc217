package io.nereid.client.rpc;

import io.nereid.client.rpc.Chain.Page;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.ZoneKey;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A zone's response to a search, before its verification. */
record SearchAnswer(SignedSearch search, boolean isFinalityUnknown) {
  private static final Codec<SignedSearch> CODEC = Codec.of(SignedSearch.class).withVersion(1);

  static SearchAnswer decode(Map<String, String> headers, byte[] body) {
    return new SearchAnswer(CODEC.decode(body), "unknown".equals(headers.get("nereid-finality")));
  }

  /** Returns the matches if they are all that the zone has found. It does not verify them. */
  CompletableFuture<Page<StateRecord>> verify(
      SignedSearch.Query query, RefreshingVerifier verifier, Deadline deadline) {
    Page<StateRecord> page =
        new Page<>(search.page().states(), search.page().headSequence(), isFinalityUnknown);
    int zone = query.channel().zone();
    SignedSearch.Proof proof = search.proof();
    List<List<ZoneKey>> knownKeys = verifier.getCurrent().getRegistry().zones();
    // A leader that has not heard of its successor yet is no forger, so the caller asks again.
    if (proof != null
        && zone < knownKeys.size()
        && proof.generation() < knownKeys.get(zone).size() - 1) {
      return CompletableFuture.failedFuture(
          new ApiException(
              ErrorCode.UNAVAILABLE,
              "zone %d has signed the search with its replaced key of generation %d"
                  .formatted(zone, proof.generation())));
    }
    return verifier
        .verify(
            zone,
            search,
            (keys, unused) -> {
              KeyRegistry registry = keys.getRegistry();
              VerificationException.require(
                  zone < registry.getZoneCount(), "zone %s has no registered key", zone);
              search.verify(
                  registry.networkId(), query, Backports.getLast(registry.zones().get(zone)).key());
            },
            deadline)
        .thenApply(unused -> page);
  }
}
