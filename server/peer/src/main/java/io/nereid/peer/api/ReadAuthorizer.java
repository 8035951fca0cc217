package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks read tokens off the event loop. One verification runs at a time, so reads never take more
 * than one worker from payments. Under load they wait for a batch, which costs a third as much for
 * each token. Owned by the event loop.
 */
final class ReadAuthorizer {
  private static final int MAX_CACHED_TOKENS = 16_384;

  /** A verification starts this long after the last one, or once it has a full batch. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private static final int FULL_BATCH_SIZE = 32;

  private record Check(List<ReadAuthorization> tokens, Reply<Boolean> reply) {}

  private final EventLoop loop;

  private final Set<ReadAuthorization> verifiedTokens = new HashSet<>();
  private List<Check> queue = new ArrayList<>();
  private boolean verifying;
  private boolean isTimerSet;
  private long nextStartNanos;

  ReadAuthorizer(EventLoop loop) {
    this.loop = loop;
    nextStartNanos = loop.nanoTime();
  }

  /** Succeeds if every signature in {@code tokens} is valid. The caller bounds the open checks. */
  void verify(List<ReadAuthorization> tokens, Reply<Boolean> reply) {
    if (verifiedTokens.containsAll(tokens)) {
      reply.succeed(true);
      return;
    }
    queue.add(new Check(tokens, reply));
    verifyQueued();
  }

  private void verifyQueued() {
    if (verifying || queue.isEmpty()) {
      return;
    }
    long delayNanos = nextStartNanos - loop.nanoTime();
    if (delayNanos > 0 && queue.size() < FULL_BATCH_SIZE && queue.getLast().tokens.size() == 1) {
      if (!isTimerSet) {
        isTimerSet = true;
        loop.schedule(
            Duration.ofNanos(delayNanos),
            () -> {
              isTimerSet = false;
              verifyQueued();
            });
      }
      return;
    }
    nextStartNanos = loop.nanoTime() + INTERVAL_NANOS;
    List<Check> checks = queue;
    queue = new ArrayList<>();
    verifying = true;
    loop.compute(
        () ->
            SignatureBatch.verifyGroups(
                checks, (check, batch) -> check.tokens.forEach(token -> token.addTo(batch))),
        valid -> {
          verifying = false;
          for (int i = 0; i < valid.length; i++) {
            complete(checks.get(i), valid[i]);
          }
          verifyQueued();
        });
  }

  private void complete(Check check, boolean valid) {
    if (!valid) {
      check.reply.fail(
          ApiError.of(
              ErrorCode.UNAUTHORIZED,
              "the token is not signed by the channel's owner or delegate"));
      return;
    }
    if (check.tokens.size() == 1) {
      if (verifiedTokens.size() >= MAX_CACHED_TOKENS) {
        verifiedTokens.clear();
      }
      verifiedTokens.add(check.tokens.getFirst());
    }
    check.reply.succeed(true);
  }
}
