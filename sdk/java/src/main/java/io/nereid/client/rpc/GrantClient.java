package io.nereid.client.rpc;

import io.nereid.client.ZoneSealedException;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Inclusion;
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
        .thenApply(answer -> new GrantEvidence(grants, answer.inclusion()))
        .thenCompose(
            evidence ->
                network
                    .getVerifier()
                    .verifyWhenConfirmed(
                        zone, List.of(evidence), EvidenceVerifier::verifyGrant, deadline)
                    .thenApply(unused -> evidence));
  }

  /**
   * Returns the verified proof that no transfer under the mandate or hold can be signed any more.
   */
  public CompletableFuture<Inclusion> revokeGrant(
      Grant.Terms grant, SigningKey key, Duration timeout) {
    GrantRevocation order = GrantRevocation.sign(grant, key);
    return logOrder(
        grant.channel(), "/v1/grant-revocations", order, new Entry.GrantRevoked(order), timeout);
  }

  /**
   * Ends the payments and reads of a device or a delegate for good, and verifies the zone's proof
   * of that. In a sealed zone nothing can pay, and its watchtowers end the reads.
   */
  public CompletableFuture<Void> revokeKey(Revocation order, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    Address channel = order.terms().channel();
    return logOrder(
            channel, "/v1/key-revocations", order, new Entry.DelegateRevoked(order), timeout)
        .<Void>thenApply(unused -> null)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof ZoneSealedException
                    ? network
                        .revokeAtWatchtowers(order, deadline.getRemaining())
                        .thenApply(unused -> null)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Like {@link #revokeKey}, and returns the grants that the zone listed for {@code device}. */
  public CompletableFuture<List<ActiveGrant>> revokeDevice(
      ReadCredentials owner, PublicKey device, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    Revocation order =
        Revocation.sign(
            new Revocation.Terms(network.getNetworkId(), owner.channel(), device), owner.key());
    // The list only informs, so its failure must not stop the revocation.
    return network
        .createReader(owner)
        .listGrants(timeout.dividedBy(2))
        .thenApply(list -> list.listDevices(device))
        .exceptionally(unused -> List.of())
        .thenCompose(
            grants -> revokeKey(order, deadline.getRemaining()).thenApply(unused -> grants));
  }

  /** Sends {@code order}, and returns the verified proof that the zone has logged {@code entry}. */
  CompletableFuture<Inclusion> logOrder(
      Address channel, String path, Record order, Entry entry, Duration timeout) {
    Deadline deadline = Deadline.after(network.getLoop(), timeout);
    return network
        .postToZone(channel.zone(), path, order, Inclusion.class, timeout)
        .thenCompose(
            inclusion ->
                network
                    .getVerifier()
                    .verifyWhenConfirmed(
                        channel.zone(),
                        List.of(inclusion),
                        (keys, it) -> keys.verifyEntry(channel, entry, it),
                        deadline)
                    .thenApply(unused -> inclusion));
  }
}
