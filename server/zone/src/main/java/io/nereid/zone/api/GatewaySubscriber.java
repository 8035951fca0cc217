package io.nereid.zone.api;

import io.nereid.peer.api.Reply;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.evidence.CreditRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of a gateway's subscriptions, during one term of its zone's leader. Owned by the client loop.
 */
final class GatewaySubscriber implements ChannelWatchers.Watcher {
  private static final ApiError BAD_SIGNATURE =
      ApiError.of(
          ErrorCode.UNAUTHORIZED, "the token is not signed by the channel's owner or delegate");

  private final GatewaySession session;
  private final GatewayTopics.Subscription subscription;
  private final ZoneFeed feed;
  private final Address channel;

  /** The chain's head until the subscription is authorized. Every later element is pushed. */
  private long initialHead;

  private boolean isWatching;

  /** A head was read after this subscriber began to watch. */
  private boolean hasHead;

  private boolean isVerified;

  /** The token is verified, and its delegate, if any, was not revoked before this subscription. */
  private boolean isAuthorized;

  private boolean isStopped;

  GatewaySubscriber(
      GatewaySession session, GatewayTopics.Subscription subscription, ZoneFeed feed) {
    this.session = session;
    this.subscription = subscription;
    this.feed = feed;
    this.channel = subscription.token().request().channel();
  }

  /** Thread-safe. */
  static boolean[] verifySignatures(List<GatewaySubscriber> subscribers) {
    return SignatureBatch.verifyGroups(subscribers, (it, batch) -> it.getToken().addTo(batch));
  }

  /** Starts to watch the chain. {@link #onVerified} must follow {@code onHeadRead}. */
  void start(Runnable onHeadRead) {
    if (checkScope()) {
      isWatching = feed.getWatchers().addUnverified(channel, subscription.chain(), this);
      readHead(
          () -> {
            hasHead = isWatching;
            onHeadRead.run();
          });
    }
  }

  private void readHead(Runnable onDone) {
    feed.readHead(
        channel,
        subscription.chain(),
        head -> {
          initialHead = Math.max(initialHead, head);
          onDone.run();
        });
  }

  void stop() {
    isStopped = true;
    feed.getWatchers().remove(channel, subscription.chain(), this);
  }

  GatewayTopics.Subscription getSubscription() {
    return subscription;
  }

  boolean hasNews() {
    return initialHead >= subscription.nextSequence();
  }

  boolean needsVerification() {
    return !isVerified && !isStopped;
  }

  /** Ends this subscription, and returns false, if its token has expired. */
  boolean checkScope() {
    try {
      feed.requireScope(getToken());
      return true;
    } catch (ApiException e) {
      onClosed(e.getError());
      return false;
    }
  }

  void onVerified(boolean isValid) {
    if (!needsVerification()) {
      return;
    }
    if (!isValid) {
      onClosed(BAD_SIGNATURE);
      return;
    }

    feed.getWatchers().remove(channel, subscription.chain(), this);
    isVerified = true;
    feed.getWatchers().add(channel, subscription.chain(), this);
    if (hasHead) {
      checkRevocation();
    } else {
      readHead(this::checkRevocation);
    }
  }

  private void checkRevocation() {
    Revocation.Terms terms = getToken().toRevocationTerms();
    if (terms == null || isStopped) {
      onAuthorized();
      return;
    }
    feed.<Boolean>callReads(
        new Reply<>() {
          @Override
          public void succeed(Boolean isRevoked) {
            if (isRevoked) {
              onClosed(terms.toReadError());
            } else {
              onAuthorized();
            }
          }

          @Override
          public void fail(ApiError error) {
            onClosed(error);
          }
        },
        (reads, reply) -> reads.readRevocation(terms, reply));
  }

  private void onAuthorized() {
    isAuthorized = true;
    if (!isStopped && hasNews()) {
      session.addAdvance(subscription.id(), initialHead, null);
    }
  }

  @Override
  public boolean isVerified() {
    return isVerified;
  }

  @Override
  public ReadAuthorization getToken() {
    return subscription.token();
  }

  @Override
  public void onAdvanced(long sequence, @Nullable CreditRecord credit) {
    if (!isVerified) {
      onVerified(verifySignatures(List.of(this))[0]);
    }
    if (!isAuthorized) {
      initialHead = Math.max(initialHead, sequence);
    } else if (!isStopped && checkScope()) {
      session.addAdvance(subscription.id(), sequence, credit);
    }
  }

  /** At the end of the term it is stopped already, so the stream goes on with the next. */
  @Override
  public void onClosed(ApiError error) {
    if (!isStopped) {
      session.endSubscription(subscription.id(), error);
    }
  }
}
