package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks read tokens off the event loop. They take at most half of the workers, and leave the other
 * cores to payments. Under load they wait for a batch, which costs a third as much for each token.
 * Owned by the event loop.
 */
public final class ReadAuthorizer {
  private static final int MAX_CACHED_TOKENS = 65_536;
  private static final int HASH_WORDS = Hash.BYTES / Long.BYTES;
  private static final Codec<ReadAuthorization> CODEC = Codec.of(ReadAuthorization.class);

  /** A verification starts at most this long after the last one, or once it has a full batch. */
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * For each check of the last verification. From 500 checks a second the interval thus grows to
   * its maximum, and one client's consecutive reads do not wait.
   */
  private static final long INTERVAL_NANOS_PER_CHECK = Duration.ofMillis(2).toNanos();

  private static final int FULL_BATCH_SIZE = 32;
  private static final int MAX_QUEUE_LENGTH_FOR_ORDERS = 16_384;

  private static final ApiError INVALID_TOKEN =
      ApiError.of(
          ErrorCode.UNAUTHORIZED, "the token is not signed by the channel's owner or delegate");

  /** {@code error} is the answer if a signature that {@code collector} adds is invalid. */
  private record Check(
      Consumer<SignatureBatch> collector,
      boolean isSingle,
      @Nullable Hash cacheKey,
      ApiError error,
      Reply<Boolean> reply) {}

  private final EventLoop loop;

  /** A direct-mapped cache of the hashes of valid tokens, which holds nothing for the collector. */
  private final long[] verifiedWords = new long[MAX_CACHED_TOKENS * HASH_WORDS];

  private List<Check> queue = new ArrayList<>();
  private int runningCount;
  private boolean isTimerSet;
  private long nextStartNanos;

  public ReadAuthorizer(EventLoop loop) {
    this.loop = loop;
    nextStartNanos = loop.nanoTime();
  }

  /** Succeeds if every signature in {@code tokens} is valid. The caller bounds the open checks. */
  void verify(List<ReadAuthorization> tokens, Reply<Boolean> reply) {
    Hash cacheKey =
        tokens.size() == 1 ? Domain.hashUntagged(out -> CODEC.write(out, tokens.getFirst())) : null;
    if (cacheKey != null && isCached(cacheKey)) {
      reply.succeed(true);
      return;
    }
    Consumer<SignatureBatch> collector = batch -> tokens.forEach(token -> token.addTo(batch));
    queue.add(new Check(collector, tokens.size() == 1, cacheKey, INVALID_TOKEN, reply));
    verifyQueued();
  }

  /** Like {@link #verify}, for a request that has its own signatures in place of a token. */
  void verifyRequest(Consumer<SignatureBatch> collector, ApiError error, Reply<Boolean> reply) {
    queue.add(new Check(collector, true, null, error, reply));
    verifyQueued();
  }

  /** Like {@link #verifyRequest}, for a write, which no bound on reads has counted. */
  public void verifyOrder(
      Consumer<SignatureBatch> collector, ApiError error, Reply<Boolean> reply) {
    if (queue.size() >= MAX_QUEUE_LENGTH_FOR_ORDERS) {
      reply.fail(
          ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many signatures await a check", 100));
    } else {
      verifyRequest(collector, error, reply);
    }
  }

  private void verifyQueued() {
    if (runningCount >= Math.max(1, loop.getWorkerCount() / 2) || queue.isEmpty()) {
      return;
    }
    long delayNanos = nextStartNanos - loop.nanoTime();
    if (delayNanos > 0 && queue.size() < FULL_BATCH_SIZE && queue.getLast().isSingle) {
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
    nextStartNanos =
        loop.nanoTime() + Math.min(MAX_INTERVAL_NANOS, queue.size() * INTERVAL_NANOS_PER_CHECK);
    List<Check> checks = queue;
    queue = new ArrayList<>();
    runningCount++;
    loop.compute(
        () -> SignatureBatch.verifyGroups(checks, (check, batch) -> check.collector.accept(batch)),
        valid -> {
          runningCount--;
          for (int i = 0; i < valid.length; i++) {
            complete(checks.get(i), valid[i]);
          }
          verifyQueued();
        });
  }

  private void complete(Check check, boolean valid) {
    if (!valid) {
      check.reply.fail(check.error);
      return;
    }
    if (check.cacheKey != null) {
      addToCache(check.cacheKey);
    }
    check.reply.succeed(true);
  }

  private boolean isCached(Hash key) {
    int offset = computeOffset(key);
    return key.equals(
        new Hash(
            verifiedWords[offset],
            verifiedWords[offset + 1],
            verifiedWords[offset + 2],
            verifiedWords[offset + 3]));
  }

  private void addToCache(Hash key) {
    int offset = computeOffset(key);
    verifiedWords[offset] = key.word0();
    verifiedWords[offset + 1] = key.word1();
    verifiedWords[offset + 2] = key.word2();
    verifiedWords[offset + 3] = key.word3();
  }

  private static int computeOffset(Hash key) {
    return Math.floorMod(key.word0(), MAX_CACHED_TOKENS) * HASH_WORDS;
  }
}
