package io.nereid.client.rpc;

import io.nereid.client.ZoneSealedException;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantRevocation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The requests that change grants. Each is safe to repeat. Owned by the event loop. */
public record GrantClient(NetworkClient network) {
  /** Returns the verified proof that the channel's zone has logged {@code grants}. */
  public CompletableFuture<GrantEvidence> logGrant(GrantChain grants, Duration timeout) {
    int zone = grants.terms().channel().zone();
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    return network
        .postToZone(zone, "/v1/grants", grants, GrantEvidence.class, timeout)
        .thenCompose(
            answer ->
                network
                    .getVerifier()
                    .verify(
                        zone,
                        new GrantEvidence(grants, answer.inclusion()),
                        EvidenceVerifier::verifyGrant,
                        deadline));
  }

  /** Completes once no transfer under {@code grant} can be signed any more. */
  public CompletableFuture<GrantRevocation> revokeGrant(
      Grant.Terms grant, SigningKey key, Duration timeout) {
    return network.postToZone(
        grant.channel().zone(),
        "/v1/grant-revocations",
        GrantRevocation.sign(grant, key),
        GrantRevocation.class,
        timeout);
  }

  /**
   * Ends the payments and reads of {@code device} for good, and returns the grants that it had. In
   * a sealed zone nothing can pay, so only its reads remain to be ended.
   */
  public CompletableFuture<List<ActiveGrant>> revokeDevice(
      ReadCredentials owner, PublicKey device, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    Revocation reads =
        Revocation.sign(
            new Revocation.Terms(network.getNetworkId(), owner.channel(), device), owner.key());
    return network
        .createReader(owner)
        .listGrants(timeout)
        .thenApply(list -> list.listDevices(device))
        .thenCompose(
            grants ->
                Futures.joinAll(
                        grants.stream()
                            .map(
                                it -> revokeGrant(it.terms(), owner.key(), deadline.getRemaining()))
                            .toList())
                    .thenApply(unused -> grants))
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof ZoneSealedException
                    ? CompletableFuture.completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            grants ->
                network
                    .revokeReadAccess(reads, deadline.getRemaining())
                    .thenApply(unused -> grants));
  }
}
