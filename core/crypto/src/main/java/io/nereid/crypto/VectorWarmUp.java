package io.nereid.crypto;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Gets the vector kernels compiled by C2, before which they are hundreds of times slower, and
 * releases a {@link VectorVerifier} only after measuring that it is faster than the provider.
 */
final class VectorWarmUp {
  private static final int MIN_LANES = 4;
  private static final int CALLS_PER_ATTEMPT = 400;
  private static final int SAMPLE_SIZE = 32;

  /** A compiled kernel takes under 100 ns, and an uncompiled one over 1,000 ns. */
  private static final long COMPILED_KERNEL_NANOS = 400;

  /** Bounds the CPU time on a JVM that never compiles the kernels. The delays total 100 s. */
  private static final int MAX_ATTEMPTS = 200;

  private static final long DELAY_INCREMENT_MILLIS = 5;

  private final SignatureProvider provider;
  private final byte[][] publicKeys = new byte[SAMPLE_SIZE][];
  private final byte[][] messages = new byte[SAMPLE_SIZE][];
  private final byte[][] signatures = new byte[SAMPLE_SIZE][];

  private VectorWarmUp(SignatureProvider provider) {
    this.provider = provider;
    for (int i = 0; i < SAMPLE_SIZE; i++) {
      messages[i] = new byte[32];
      messages[i][0] = (byte) i;
      SignatureProvider.SigningKey key = provider.deriveKey(messages[i]);
      publicKeys[i] = key.publicKey();
      signatures[i] = key.signFunction().apply(messages[i]);
    }
  }

  /** Blocks until the vector verifier is fast, or returns empty if it will not be. */
  static Optional<Verifier> run(SignatureProvider provider) throws InterruptedException {
    if (ModuleLayer.boot().findModule("jdk.incubator.vector").isEmpty()) {
      return reportUnavailable("the JVM runs without --add-modules=jdk.incubator.vector");
    }
    // HotSpot describes -XX:TieredStopAtLevel=1 in this way.
    if (System.getProperty("java.vm.info", "").contains("emulated-client")) {
      return reportUnavailable("the JVM runs without its optimizing compiler");
    }
    if (FieldKernels.LANES < MIN_LANES) {
      return reportUnavailable("vectors hold " + FieldKernels.LANES + " doubles");
    }
    if (!compileKernels()) {
      return reportUnavailable("the JIT compiler did not compile its kernels");
    }
    Verifier candidate = new VectorVerifier(provider);
    VectorWarmUp warmUp = new VectorWarmUp(provider);
    return retryUntil(() -> warmUp.isFasterThanProvider(candidate))
        ? Optional.of(candidate)
        : reportUnavailable("it is slower than " + provider.getName());
  }

  /** Calls the kernels directly: a whole uncompiled verification would take a second. */
  private static boolean compileKernels() throws InterruptedException {
    double[] a = new double[FieldKernels.LENGTH];
    double[] b = new double[FieldKernels.LENGTH];
    Runnable[] kernels = {
      () -> FieldKernels.addAndSubtract(a, b, a, b),
      () -> FieldKernels.squareRepeatedly(a, b, 2),
      () -> FieldKernels.multiply(a, a, b)
    };
    List<Runnable> uncompiled = new ArrayList<>(List.of(kernels));
    return retryUntil(
        () -> {
          uncompiled.removeIf(VectorWarmUp::isCompiled);
          return uncompiled.isEmpty();
        });
  }

  /** Uses the fastest call, because preemption inflates the mean on a busy machine. */
  private static boolean isCompiled(Runnable kernel) {
    for (int i = 0; i < CALLS_PER_ATTEMPT; i += 8) {
      long start = System.nanoTime();
      for (int call = 0; call < 8; call++) {
        kernel.run();
      }
      if (System.nanoTime() - start < 8 * COMPILED_KERNEL_NANOS) {
        return true;
      }
    }
    return false;
  }

  private boolean isFasterThanProvider(Verifier candidate) {
    long providerNanos =
        Math.min(timeBatch(provider, SAMPLE_SIZE), timeBatch(provider, SAMPLE_SIZE));
    // Runs the other algorithms too, so that their classes are not initialized by a caller.
    for (int i = 0; i < 8; i++) {
      timeBatch(candidate, 1);
      timeBatch(candidate, 2);
    }
    return timeBatch(candidate, SAMPLE_SIZE) < providerNanos;
  }

  private long timeBatch(Verifier verifier, int size) {
    long start = System.nanoTime();
    boolean[] results =
        verifier.verifyBatch(
            Arrays.copyOf(publicKeys, size),
            Arrays.copyOf(messages, size),
            Arrays.copyOf(signatures, size));
    long elapsedNanos = System.nanoTime() - start;
    for (int i = 0; i < results.length; i++) {
      if (!results[i]) {
        throw new IllegalStateException(verifier + " rejected valid sample signature " + i);
      }
    }
    return elapsedNanos;
  }

  /** Sleeps between attempts, so that waiting for the compiler takes no CPU time from it. */
  private static boolean retryUntil(BooleanSupplier condition) throws InterruptedException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      if (condition.getAsBoolean()) {
        return true;
      }
      Thread.sleep(attempt * DELAY_INCREMENT_MILLIS);
    }
    return false;
  }

  private static Optional<Verifier> reportUnavailable(String reason) {
    System.getLogger(VectorWarmUp.class.getName())
        .log(Level.INFO, "Vector signature verification is off: {0}", reason);
    return Optional.empty();
  }
}
