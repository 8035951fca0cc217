package io.nereid.client.wallet;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Shows that a channel's owner has begun its first payment. A wallet sets its own channel's flag
 * before it reads the others', so of two that start together, at least one sees the other.
 *
 * <p>The flag is a revocation of the owner's key as a delegate (docs/protocol.md). Only the owner
 * can sign it, it is as durable as a payment, and no read by the owner uses a delegation.
 */
record FirstPaymentFlag(NetworkClient network, ReadCredentials owner) {
  CompletableFuture<Revocation> set(Duration timeout) {
    Address channel = owner.channel();
    return network.revokeDelegate(
        Revocation.sign(
            new Revocation.Terms(network.getNetworkId(), channel, channel.key()), owner.key()),
        timeout);
  }

  CompletableFuture<Boolean> isSet(Duration timeout) {
    return mapRevocationToTrue(
        network.createReader(createSelfDelegate()).getView(timeout).thenApply(unused -> false));
  }

  /** Returns whether the channel's watchtowers hold its flag or a payment of it. */
  CompletableFuture<Boolean> findFlagOrPayment(Duration timeout) {
    return mapRevocationToTrue(
        network
            .createWatchtowerReader(createSelfDelegate())
            .getEvidence(timeout)
            .thenApply(evidence -> evidence.state() != null));
  }

  private ReadCredentials createSelfDelegate() {
    Address channel = owner.channel();
    return ReadCredentials.ofDelegate(
        Delegation.sign(
            new Delegation.Terms(network.getNetworkId(), channel, channel.key(), Long.MAX_VALUE),
            owner.key()),
        owner.key());
  }

  private static CompletableFuture<Boolean> mapRevocationToTrue(CompletableFuture<Boolean> read) {
    return read.exceptionallyCompose(
        failure ->
            isRevoked(failure)
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.failedFuture(failure));
  }

  /** A token that is rejected for its expiry has the same code, but with the zone's time. */
  private static boolean isRevoked(Throwable failure) {
    return Futures.unwrap(failure) instanceof ApiException api
        && api.getError().code() == ErrorCode.UNAUTHORIZED
        && api.getError().zoneTime() == null;
  }
}
