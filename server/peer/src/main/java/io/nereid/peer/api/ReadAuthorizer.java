package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks read tokens off the event loop. One verification runs at a time, so reads never take more
 * than one worker from payments. Owned by the event loop.
 */
final class ReadAuthorizer {
  private static final int MAX_CACHED_TOKENS = 16_384;

  private record Check(List<ReadAuthorization> tokens, Reply<Boolean> reply) {}

  private final EventLoop loop;
  private final ChannelHistory history;
  private final Set<ReadAuthorization> verifiedTokens = new HashSet<>();
  private List<Check> queue = new ArrayList<>();
  private boolean verifying;

  ReadAuthorizer(EventLoop loop, ChannelHistory history) {
    this.history = history;
    this.loop = loop;
  }

  /** Succeeds if every signature in {@code tokens} is valid. The caller bounds the open checks. */
  void verify(List<ReadAuthorization> tokens, Reply<Boolean> reply) {
    if (verifiedTokens.containsAll(tokens)) {
      reply.succeed(true);
      return;
    }
    Check check = new Check(tokens, reply);
    if (tokens.size() > 1
        || !history.tryVerifyToken(
            tokens.getFirst(), reply.continueWith(valid -> complete(check, valid)))) {
      queue.add(check);
      verifyQueued();
    }
  }

  private void verifyQueued() {
    if (verifying || queue.isEmpty()) {
      return;
    }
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
