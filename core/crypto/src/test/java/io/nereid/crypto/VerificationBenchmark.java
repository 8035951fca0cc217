package io.nereid.crypto;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;

/**
 * Prints microseconds per signature for 230-byte messages. Scenarios run in rotation, so that other
 * load on the machine affects all of them alike. Every result is checked.
 */
final class VerificationBenchmark {
  private static final int POOL_SIZE = 1 << 14;
  private static final long PHASE_NANOS = 5_000_000_000L;
  private static final int[] BATCH_SIZES = {1, 2, 3, 4, 5, 8, 16, 32, 64, 96, 128, 256, 512, 1024};

  private record Scenario(
      String name, Verifier verifier, int size, IntFunction<SignatureCase> caseByIndex) {}

  private VerificationBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    Verifier vector = VectorWarmUp.run(Ed25519.PROVIDER).orElseThrow();
    List<Scenario> scenarios = createScenarios(vector);
    measureScenarios(scenarios);
    List<List<Double>> samples = measureScenarios(scenarios);
    System.out.printf("%-24s %5s %7s %7s%n", "scenario", "size", "p5", "median");
    for (int i = 0; i < scenarios.size(); i++) {
      List<Double> sorted = samples.get(i);
      Collections.sort(sorted);
      System.out.printf(
          "%-24s %5d %7.1f %7.1f%n",
          scenarios.get(i).name(),
          scenarios.get(i).size(),
          sorted.get(sorted.size() / 20),
          sorted.get(sorted.size() / 2));
    }
  }

  private static List<Scenario> createScenarios(Verifier vector) {
    Random random = new Random(1);
    SignatureCase[] valid = new SignatureCase[POOL_SIZE];
    SignatureCase[] forged = new SignatureCase[POOL_SIZE];
    for (int i = 0; i < POOL_SIZE; i++) {
      byte[] message = new byte[230];
      random.nextBytes(message);
      Ed25519Signer signer = new Ed25519Signer(Arrays.copyOf(message, 32));
      byte[] signature = signer.sign(message);
      valid[i] = new SignatureCase("valid", signer.getPublicKey(), message, signature, true);
      forged[i] =
          new SignatureCase("forged", signer.getPublicKey(), new byte[230], signature, false);
    }
    List<Scenario> scenarios = new ArrayList<>();
    scenarios.add(new Scenario("provider", Ed25519.PROVIDER, 16, i -> valid[i]));
    scenarios.add(new Scenario("provider, all forged", Ed25519.PROVIDER, 16, i -> forged[i]));
    scenarios.add(new Scenario("BouncyCastle", new BouncyCastleProvider(), 16, i -> valid[i]));
    scenarios.add(new Scenario("repeated key", vector, 1, i -> valid[0]));
    for (int size : BATCH_SIZES) {
      scenarios.add(new Scenario("distinct keys", vector, size, i -> valid[i]));
    }
    Verifier recurring = new VerifierTest.RecurringKeyVerifier();
    for (int size : new int[] {2, 4, 8, 16}) {
      scenarios.add(new Scenario("48 recurring keys", recurring, size, i -> valid[i % 48]));
    }
    // A separate dispatcher, because a forged signature changes the algorithm of the next batches.
    Verifier attacked = new VectorVerifier(Ed25519.PROVIDER);
    for (int size : new int[] {16, 128}) {
      scenarios.add(
          new Scenario("one forged", attacked, size, i -> i % size == 0 ? forged[i] : valid[i]));
      scenarios.add(new Scenario("all forged", attacked, size, i -> forged[i]));
    }
    BatchVerifier straus = new BatchVerifier();
    Verifier strausOnly =
        new Verifier() {
          @Override
          public boolean checkEquation(byte[] key, byte[] message, byte[] signature) {
            return vector.checkEquation(key, message, signature);
          }

          @Override
          public boolean[] verifyBatch(byte[][] keys, byte[][] messages, byte[][] signatures) {
            return straus.verify(keys, messages, signatures);
          }
        };
    for (int size : new int[] {96, 256}) {
      scenarios.add(new Scenario("Straus's method only", strausOnly, size, i -> valid[i]));
    }
    return scenarios;
  }

  private static List<List<Double>> measureScenarios(List<Scenario> scenarios) {
    List<List<Double>> samples = new ArrayList<>();
    scenarios.forEach(_ -> samples.add(new ArrayList<>()));
    int nextIndex = 0;
    for (long start = System.nanoTime(); System.nanoTime() - start < PHASE_NANOS; ) {
      for (int i = 0; i < scenarios.size(); i++) {
        Scenario scenario = scenarios.get(i);
        // Small batches repeat, so that most of their samples do not start with cold CPU caches.
        for (int repeat = 0; repeat < Math.ceilDiv(16, scenario.size()); repeat++) {
          samples.get(i).add(measureBatch(scenario, nextIndex));
          nextIndex = (nextIndex + scenario.size()) % POOL_SIZE;
        }
      }
    }
    return samples;
  }

  private static double measureBatch(Scenario scenario, int firstIndex) {
    List<SignatureCase> cases = new ArrayList<>();
    for (int i = 0; i < scenario.size(); i++) {
      cases.add(scenario.caseByIndex().apply((firstIndex + i) % POOL_SIZE));
    }
    long start = System.nanoTime();
    boolean[] results = SignatureCase.verifyBatch(scenario.verifier(), cases);
    long elapsedNanos = System.nanoTime() - start;
    for (int i = 0; i < results.length; i++) {
      if (results[i] != cases.get(i).expected()) {
        throw new AssertionError(scenario.name() + " gave the wrong result for " + cases.get(i));
      }
    }
    return elapsedNanos / 1e3 / cases.size();
  }
}
