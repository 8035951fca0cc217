package io.nereid.cluster.operator;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.core.VerificationException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Fetches audit proofs from any watchtower. The caller verifies them. Owned by the event loop. */
public final class AuditClient {
  private final ServerGroup watchtowers;

  public AuditClient(NetworkClient network) {
    this.watchtowers = network.getAllWatchtowers();
  }

  public CompletableFuture<AuditProof> fetchNewest(Duration timeout) {
    return fetchProof(Map.of(), timeout);
  }

  /** Returns a cut that contains every payment that was final before this call. */
  public CompletableFuture<AuditProof> fetchNext(Duration timeout) {
    return fetchProof(Map.of("after", "now"), timeout);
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

  private CompletableFuture<AuditProof> fetchProof(Map<String, String> query, Duration timeout) {
    return watchtowers.getJson("/v1/audit", query, AuditProof.class, timeout);
  }
}
