package io.nereid.watchtower.api;

import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.history.endpoint.SealedRevocations;
import io.nereid.watchtower.history.read.ZoneHistory;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** {@code POST /v1/revocations} for a sealed zone. Owned by the event loop. */
final class RevocationRoute implements Service.Handler<Revocation, Revocation> {
  private enum Admission {
    BAD_SIGNATURE,
    OPEN_CHANNEL,
    UNOPENED_CHANNEL
  }

  private final EventLoop loop;
  private final Hash networkId;
  private final ArchiveHistory history;

  /** The channels that revoked in the last interval. */
  private final Set<Address> recentChannels = new HashSet<>();

  RevocationRoute(EventLoop loop, Hash networkId, ArchiveHistory history) {
    this.loop = loop;
    this.networkId = networkId;
    this.history = history;
  }

  @Override
  public void handle(Revocation revocation, Reply<Revocation> reply) {
    Address channel = revocation.terms().channel();
    if (!revocation.terms().networkId().equals(networkId)) {
      throw new ApiException(revocation.terms().toNetworkError(networkId));
    }
    if (!history.getArchive(channel.zone()).getStatus().sealed()) {
      throw new ApiException(
          ArchiveHistory.createUnavailableError(
              "zone " + channel.zone() + " is not sealed, so its leader takes revocations"));
    }
    history.requireServing(channel);
    SealedRevocations revocations = history.getReader(channel.zone()).getRevocations();

    history.<Admission>readStale(
        channel.zone(),
        channel,
        zoneHistory ->
            revocations.isValid(revocation)
                ? classifyChannel(zoneHistory, channel)
                : Admission.BAD_SIGNATURE,
        confirmUnopened(
            channel,
            reply,
            admission -> {
              if (admission == Admission.BAD_SIGNATURE) {
                reply.fail(revocation.toSignatureError());
              } else if (admission == Admission.UNOPENED_CHANNEL) {
                reply.fail(
                    ApiError.of(
                        ErrorCode.NOT_FOUND,
                        "channel " + channel + " has no history in its sealed zone"));
              } else if (!tryAcquireRate(channel)) {
                reply.fail(
                    ApiError.ofRetryable(
                        ErrorCode.OVERLOADED,
                        "too many revocations are in progress",
                        WatchtowerLimits.REVOCATION_INTERVAL_MILLIS));
              } else {
                replicateRevocation(revocations, revocation, reply);
              }
            }));
  }

  /** This copy may lack the channel's first credit, so only a current read can deny it. */
  private Reply<Admission> confirmUnopened(
      Address channel, Reply<Revocation> reply, Consumer<Admission> callback) {
    return reply.continueWith(
        admission -> {
          if (admission == Admission.UNOPENED_CHANNEL) {
            history.readArchive(
                channel,
                ReadPriority.HISTORY,
                zoneHistory -> classifyChannel(zoneHistory, channel),
                reply.continueWith(callback));
          } else {
            callback.accept(admission);
          }
        });
  }

  private static Admission classifyChannel(ZoneHistory zoneHistory, Address channel) {
    return zoneHistory.findCreditHead(channel) > 0
        ? Admission.OPEN_CHANNEL
        : Admission.UNOPENED_CHANNEL;
  }

  private boolean tryAcquireRate(Address channel) {
    boolean isAcquired = recentChannels.add(channel);
    if (isAcquired) {
      loop.schedule(
          Duration.ofMillis(WatchtowerLimits.REVOCATION_INTERVAL_MILLIS),
          () -> recentChannels.remove(channel));
    }
    return isAcquired;
  }

  private static void replicateRevocation(
      SealedRevocations revocations, Revocation revocation, Reply<Revocation> reply) {
    revocations.replicateRevocation(
        revocation,
        isReplicated -> {
          if (isReplicated) {
            reply.succeed(revocation);
          } else {
            reply.fail(
                ArchiveHistory.createUnavailableError(
                    "no two watchtowers have stored the revocation yet"));
          }
        });
  }
}
