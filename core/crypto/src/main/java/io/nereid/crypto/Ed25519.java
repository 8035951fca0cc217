package io.nereid.crypto;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Ed25519 verification on raw bytes. All methods are thread-safe.
 *
 * <p>One validity rule holds for every provider and batch size. A signature (R, S) on message M
 * under public key A is valid if and only if:
 *
 * <ol>
 *   <li>A has 32 bytes and the signature has 64;
 *   <li>A and R are canonical encodings of curve points (RFC 8032, section 5.1.3), and S is below
 *       the group order L;
 *   <li>A does not have small order (1, 2, 4 or 8);
 *   <li>[8][S]B = [8]R + [8][k]A, where k = SHA-512(R || A || M) mod L.
 * </ol>
 *
 * <p>R may have small order, and A and R may have mixed order. Only the holder of the private key
 * can produce such a signature, so rejecting it would protect nobody.
 */
public final class Ed25519 {
  /**
   * Set this property to true in a process that handles only a few signatures: it skips the native
   * library, whose loading takes longer than they do (journal/wallet-store.md).
   */
  private static final String PURE_JAVA_PROPERTY = "nereid.crypto.pureJava";

  /** Corretto is an optional dependency. */
  private static final String CORRETTO_CLASS_FILE =
      "/com/amazon/corretto/crypto/provider/AmazonCorrettoCryptoProvider.class";

  static final SignatureProvider PROVIDER =
      Boolean.getBoolean(PURE_JAVA_PROPERTY)
              || Ed25519.class.getResource(CORRETTO_CLASS_FILE) == null
          ? new BouncyCastleProvider()
          : CorrettoProvider.load().orElseGet(BouncyCastleProvider::new);

  private static final AtomicBoolean IS_WARM_UP_STARTED = new AtomicBoolean();
  private static final CountDownLatch WARM_UP_FINISHED = new CountDownLatch(1);

  private static volatile Verifier verifier = PROVIDER;

  private Ed25519() {}

  /** Returns the name of the library that signs, and verifies what is not vectorized. */
  public static String getProviderName() {
    return PROVIDER.getName();
  }

  /**
   * Returns whether {@code publicKey} is a canonical encoding of a curve point that does not have
   * small order. This computes a square root, which takes several microseconds.
   */
  public static boolean isValidPublicKey(byte[] publicKey) {
    return isWellFormedPublicKey(publicKey) && BouncyCastleProvider.isOnCurve(publicKey);
  }

  /**
   * Checks, in nanoseconds, that {@code publicKey} has 32 bytes, that its y coordinate is below
   * 2^255 - 19, and that y is not that of a small-order point. It does not check that a curve point
   * with this y exists, which holds for about half of all values. No signature verifies under a key
   * that is off the curve, so such a key behaves like one whose private key is lost.
   */
  public static boolean isWellFormedPublicKey(byte[] publicKey) {
    return Encodings.isWellFormedPublicKey(publicKey);
  }

  /** Verifies one signature. A key or signature of the wrong length gives {@code false}. */
  public static boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    return verifier.verify(publicKey, message, signature);
  }

  /** Like {@link #verify}, but always on the provider: the baseline that benchmarks report. */
  public static boolean verifyWithProvider(byte[] publicKey, byte[] message, byte[] signature) {
    return PROVIDER.verify(publicKey, message, signature);
  }

  /**
   * Returns, for each index, what {@link #verify} returns for the arguments at that index. After
   * {@link #startBatchWarmUp}, large batches are several times faster than single verification,
   * whether or not they contain invalid signatures. The batch equations are randomized: each
   * accepts an invalid signature with probability at most 2^-126, and never rejects a valid one.
   */
  public static boolean[] verifyBatch(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    requireEqualLengths(publicKeys, messages, signatures);
    return verifier.verifyBatch(publicKeys, messages, signatures);
  }

  /**
   * Like {@link #verifyBatch}, and faster, for keys from a set of a few hundred, such as the
   * zones'. A new key costs several verifications, so no client may choose one.
   */
  public static boolean[] verifyRecurringKeys(
      byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    requireEqualLengths(publicKeys, messages, signatures);
    return verifier.verifyRecurringKeys(publicKeys, messages, signatures);
  }

  private static void requireEqualLengths(
      byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    if (publicKeys.length != messages.length || signatures.length != messages.length) {
      throw new IllegalArgumentException(
          "publicKeys, messages and signatures must have equal lengths, but have %d, %d and %d"
              .formatted(publicKeys.length, messages.length, signatures.length));
    }
  }

  /**
   * Starts compiling the Vector API verifiers on a daemon thread, once per process. Until they are
   * measurably faster, the provider does all verification. Results are the same either way.
   */
  public static void startBatchWarmUp() {
    if (IS_WARM_UP_STARTED.compareAndSet(false, true)) {
      Thread thread = new Thread(Ed25519::runWarmUp, "ed25519-warm-up");
      thread.setDaemon(true);
      thread.start();
    }
  }

  /** Starts the warm-up, waits for it, and returns whether the vector verifiers are in use. */
  public static boolean awaitBatchWarmUp() throws InterruptedException {
    startBatchWarmUp();
    WARM_UP_FINISHED.await();
    return isVectorized();
  }

  /** Returns whether the vector verifiers are in use. */
  public static boolean isVectorized() {
    return verifier instanceof VectorVerifier;
  }

  private static void runWarmUp() {
    try {
      VectorWarmUp.run(PROVIDER).ifPresent(vectorVerifier -> verifier = vectorVerifier);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      WARM_UP_FINISHED.countDown();
    }
  }
}
