package io.nereid.client.rpc;

import io.nereid.client.ZoneSealedException;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.protocol.grant.SignedGrantStatus;
import java.util.concurrent.CompletableFuture;

/** A payee's requests to its payers' zones. Each is safe to repeat. Owned by the event loop. */
public record DrawClient(NetworkClient network) {
  /**
   * Returns the verified payment of the request's reference, the terms to sign, or the grant's end.
   */
  public CompletableFuture<PreparedDraw> prepareDraw(DrawRequest request, Deadline deadline) {
    int zone = request.grants().terms().channel().zone();
    return post(zone, "/v1/draws/prepare", request, PreparedDraw.class, deadline)
        .thenCompose(
            answer ->
                network
                    .getVerifier()
                    .verify(zone, answer, (keys, it) -> it.verify(request, keys), deadline));
  }

  /** Returns the verified outcome. A failure leaves it unknown unless the error says otherwise. */
  public CompletableFuture<Outcome> submitDraw(Draw draw, Deadline deadline) {
    int zone = draw.terms().sender().zone();
    return post(zone, "/v1/draws", draw, Outcome.class, deadline)
        .thenCompose(
            outcome ->
                network
                    .getVerifier()
                    .verify(
                        zone, outcome, (keys, it) -> it.verify(draw.transfer(), keys), deadline));
  }

  /** Returns the verified status of the grant whose grantee is {@code key}. */
  public CompletableFuture<GrantStatus> readStatus(
      GrantChain grants, SigningKey key, Deadline deadline) {
    int zone = grants.terms().channel().zone();
    GrantQuery query = GrantQuery.sign(grants, Hash.generate(network.getLoop().getRandom()), key);
    return post(zone, "/v1/grant-status", query, SignedGrantStatus.class, deadline)
        .thenCompose(
            answer ->
                network
                    .getVerifier()
                    .verify(zone, answer, (keys, it) -> it.verify(query, keys), deadline))
        .thenApply(SignedGrantStatus::status)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof ZoneSealedException
                    ? CompletableFuture.completedFuture(
                        GrantStatus.ofInactive(GrantStatus.State.ZONE_SEALED, 0))
                    : CompletableFuture.failedFuture(failure));
  }

  /** The payer's zone may have been added since the topology was read. */
  private <T> CompletableFuture<T> post(
      int zone, String path, Object body, Class<T> type, Deadline deadline) {
    return network
        .getTopologyFollower()
        .discoverZone(zone, deadline.getRemaining())
        .thenCompose(unused -> network.postToZone(zone, path, body, type, deadline.getRemaining()));
  }
}
