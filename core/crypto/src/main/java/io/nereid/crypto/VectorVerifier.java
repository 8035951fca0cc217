package io.nereid.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Chooses the fastest of the vector verifiers and a provider for each call. */
@SuppressWarnings("ThreadLocalUsage") // A process has one instance of this class.
final class VectorVerifier implements Verifier {
  /** Below this size, too many lanes are idle for BatchVerifier to be faster than the provider. */
  private static final int MIN_BATCH_SIZE = 32 / FieldKernels.LANES;

  /** From this size on, BucketVerifier has amortized its 128 sums for each digit position. */
  private static final int MIN_BUCKET_BATCH_SIZE = 96;

  /** An invalid signature wastes a bucket pass, so this many large batches then skip it. */
  private static final int SKIPPED_BATCHES_AFTER_FAILURE = 16;

  /** At 14 KB for a table of 8 lanes, a full cache takes 7 MB. */
  private static final int CACHE_SLOT_COUNT = 512;

  /** Four times the most zones. These tables take 14 MB. */
  private static final int MAX_RECURRING_KEYS = 1_024;

  private final ThreadLocal<CachedKeyBatchVerifier> cachedKeyBatchVerifiers =
      ThreadLocal.withInitial(CachedKeyBatchVerifier::new);

  /** Unlike in {@link #cache}, no two keys compete for a slot. */
  private final Map<ByteBuffer, PointTable> recurringKeyTables = new ConcurrentHashMap<>();

  private final ThreadLocal<BatchVerifier> batchVerifiers =
      ThreadLocal.withInitial(BatchVerifier::new);
  private final ThreadLocal<BucketVerifier> bucketVerifiers =
      ThreadLocal.withInitial(BucketVerifier::new);
  private final ThreadLocal<CachedKeyVerifier> cachedKeyVerifiers =
      ThreadLocal.withInitial(CachedKeyVerifier::new);
  private final ThreadLocal<SmallBatchVerifier> smallBatchVerifiers;
  private final KeyTableCache cache = new KeyTableCache(CACHE_SLOT_COUNT);
  private final AtomicInteger remainingSkipCount = new AtomicInteger();
  private final Verifier provider;

  VectorVerifier(Verifier provider) {
    this.provider = provider;
    smallBatchVerifiers = ThreadLocal.withInitial(() -> new SmallBatchVerifier(provider));
  }

  @Override
  public boolean checkEquation(byte[] publicKey, byte[] message, byte[] signature) {
    PointTable table = cache.get(publicKey);
    if (table == null) {
      if (!cache.recordMiss(publicKey)) {
        return provider.checkEquation(publicKey, message, signature);
      }
      table = CachedKeyVerifier.createKeyTable(publicKey);
      if (table == null) {
        return false;
      }
      cache.put(publicKey, table);
    }
    return cachedKeyVerifiers.get().checkEquation(table, publicKey, message, signature);
  }

  @Override
  public boolean[] verifyBatch(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    if (messages.length >= MIN_BUCKET_BATCH_SIZE
        && passesBucketCheck(publicKeys, messages, signatures)) {
      boolean[] results = new boolean[messages.length];
      Arrays.fill(results, true);
      return results;
    }
    if (messages.length >= 2 && messages.length <= SmallBatchVerifier.MAX_SIZE) {
      return smallBatchVerifiers.get().verify(publicKeys, messages, signatures);
    }
    return messages.length < MIN_BATCH_SIZE
        ? Verifier.super.verifyBatch(publicKeys, messages, signatures)
        : batchVerifiers.get().verify(publicKeys, messages, signatures);
  }

  @Override
  public boolean[] verifyRecurringKeys(
      byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    return messages.length < 2
        ? verifyBatch(publicKeys, messages, signatures)
        : cachedKeyBatchVerifiers
            .get()
            .verify(publicKeys, messages, signatures, this::findRecurringTable);
  }

  private @Nullable PointTable findRecurringTable(byte[] publicKey) {
    if (recurringKeyTables.size() > MAX_RECURRING_KEYS) {
      recurringKeyTables.clear();
    }
    return recurringKeyTables.computeIfAbsent(
        ByteBuffer.wrap(publicKey.clone()), unused -> CachedKeyVerifier.createKeyTable(publicKey));
  }

  /** Returns true only if every signature is valid. False decides nothing. */
  private boolean passesBucketCheck(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    if (remainingSkipCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      return false;
    }
    BucketVerifier verifier = bucketVerifiers.get();
    int chunkCount = (messages.length + BucketVerifier.MAX_SIZE - 1) / BucketVerifier.MAX_SIZE;
    int chunkSize = (messages.length + chunkCount - 1) / chunkCount;
    for (int start = 0; start < messages.length; start += chunkSize) {
      int end = Math.min(start + chunkSize, messages.length);
      if (!verifier.areAllValid(
          Arrays.copyOfRange(publicKeys, start, end),
          Arrays.copyOfRange(messages, start, end),
          Arrays.copyOfRange(signatures, start, end))) {
        remainingSkipCount.set(SKIPPED_BATCHES_AFTER_FAILURE);
        return false;
      }
    }
    return true;
  }
}
