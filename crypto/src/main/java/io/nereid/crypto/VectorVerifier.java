package io.nereid.crypto;

/** Chooses the fastest of the vector verifiers and a provider for each call. */
@SuppressWarnings("ThreadLocalUsage") // A process has one instance of this class.
final class VectorVerifier implements Verifier {
  /** Below this size, too many lanes are idle for BatchVerifier to be faster than the provider. */
  private static final int MIN_BATCH_SIZE = 32 / FieldKernels.LANES;

  /** At 14 KB for a table of 8 lanes, a full cache takes 7 MB. */
  private static final int CACHE_SLOT_COUNT = 512;

  private final ThreadLocal<BatchVerifier> batchVerifiers =
      ThreadLocal.withInitial(BatchVerifier::new);
  private final ThreadLocal<CachedKeyVerifier> cachedKeyVerifiers =
      ThreadLocal.withInitial(CachedKeyVerifier::new);
  private final ThreadLocal<SmallBatchVerifier> smallBatchVerifiers;
  private final KeyTableCache cache = new KeyTableCache(CACHE_SLOT_COUNT);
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
    if (messages.length >= 2 && messages.length <= SmallBatchVerifier.MAX_SIZE) {
      return smallBatchVerifiers.get().verify(publicKeys, messages, signatures);
    }
    return messages.length < MIN_BATCH_SIZE
        ? Verifier.super.verifyBatch(publicKeys, messages, signatures)
        : batchVerifiers.get().verify(publicKeys, messages, signatures);
  }
}
