package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Revocation;
import java.util.ArrayList;
import java.util.List;

/**
 * Withholds an answer from a revoked delegate. The check follows the read, so even a stale server
 * reveals nothing that is newer than the revocation.
 */
final class RevocationGuard<T> implements Reply<T> {
  private final ChannelHistory source;
  private final List<Revocation.Terms> delegates;
  private final Reply<T> target;
  private int uncheckedCount;

  private RevocationGuard(
      ChannelHistory source, List<Revocation.Terms> delegates, Reply<T> target) {
    this.source = source;
    this.delegates = delegates;
    this.target = target;
    this.uncheckedCount = delegates.size();
  }

  /** Returns {@code reply} itself if all {@code reads} are owners'. */
  static <T> Reply<T> wrapReply(ChannelHistory source, List<ChannelRead> reads, Reply<T> reply) {
    List<Revocation.Terms> delegates = new ArrayList<>();
    for (ChannelRead read : reads) {
      Revocation.Terms terms = read.token().toRevocationTerms();
      if (terms != null) {
        delegates.add(terms);
      }
    }
    return delegates.isEmpty() ? reply : new RevocationGuard<>(source, delegates, reply);
  }

  @Override
  public void addLabel(Label label) {
    target.addLabel(label);
  }

  @Override
  public void succeed(T value) {
    runUnlessRevoked(() -> target.succeed(value));
  }

  /** An error such as {@code not_found} tells about the channel, but one of the server does not. */
  @Override
  public void fail(ApiError error) {
    switch (error.code()) {
      case NOT_LEADER, OVERLOADED, UNAVAILABLE -> target.fail(error);
      default -> runUnlessRevoked(() -> target.fail(error));
    }
  }

  private void runUnlessRevoked(Runnable answer) {
    for (Revocation.Terms terms : delegates) {
      source.readRevocation(
          terms,
          target.continueWith(
              isRevoked -> {
                if (isRevoked) {
                  target.fail(terms.toReadError());
                } else if (--uncheckedCount == 0) {
                  answer.run();
                }
              }));
    }
  }
}
