package io.nereid.cluster.operator;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Fetches audit proofs from any watchtower. The caller verifies them. Owned by the event loop. */
public final class AuditClient {
  /** A channel takes up to 190 bytes, and payments open up to 1,500,000 by default. */
  private static final int MAX_TITLE_LIST_BYTES = 512 << 20;

  private static final Duration TOKEN_LIFETIME = Duration.ofMinutes(2);

  private final NetworkClient network;
  private final ServerGroup watchtowers;

  public AuditClient(NetworkClient network) {
    this.network = network;
    this.watchtowers = network.getAllWatchtowers();
  }

  public CompletableFuture<AuditProof> fetchNewest(Duration timeout) {
    return fetchProof(Map.of(), timeout);
  }

  /** Returns a cut that contains every payment that was final before this call. */
  public CompletableFuture<AuditProof> fetchNext(Duration timeout) {
    // The ledger's own height shows whether a watchtower answers with an earlier cut.
    return network
        .getLedger()
        .getHead(timeout)
        .thenCompose(
            head ->
                fetchProof(Map.of("after", "now"), timeout)
                    .thenApply(
                        proof -> {
                          VerificationException.require(
                              proof.epoch() >= head.getHeight(),
                              "epoch is %d, but the ledger was at block %d before the request",
                              proof.epoch(),
                              head.getHeight());
                          return proof;
                        }));
  }

  public CompletableFuture<AuditProof> fetchEpoch(long epoch, Duration timeout) {
    return fetchProof(Map.of("epoch", Long.toString(epoch)), timeout)
        .thenApply(
            proof -> {
              if (proof.epoch() != epoch) {
                throw new VerificationException(
                    "epoch is " + proof.epoch() + ", expected " + epoch);
              }
              return proof;
            });
  }

  /**
   * Returns the leaves of the last checkpoint of {@code zone}, which only the operator may read.
   */
  public CompletableFuture<TitleList> fetchTitles(
      int zone, SigningKey operatorKey, Duration timeout) {
    Address address = new Address(network.requireZone(zone), operatorKey.getPublicKey());
    long expiresAt = network.getLoop().currentTimeMillis() + TOKEN_LIFETIME.toMillis();
    String token =
        ReadAuthorization.sign(
                new ReadAuthorization.Request(network.getNetworkId(), address, expiresAt),
                operatorKey,
                null)
            .toHeader();
    HttpRequest request =
        new HttpRequest(
            "GET",
            "/v1/channels/" + address + "/title-list",
            Map.of(),
            Map.of("authorization", token),
            Bytes.EMPTY);
    return network
        .getZone(zone)
        .getReplicas()
        .fetch(request, MAX_TITLE_LIST_BYTES, body -> Json.decode(body, TitleList.class), timeout);
  }

  private CompletableFuture<AuditProof> fetchProof(Map<String, String> query, Duration timeout) {
    return watchtowers.getJson("/v1/audit", query, AuditProof.class, timeout);
  }
}
