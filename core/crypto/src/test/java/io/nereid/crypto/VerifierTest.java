package io.nereid.crypto;

import static io.nereid.crypto.ReferencePoint.BASE;
import static io.nereid.crypto.ReferencePoint.L;
import static io.nereid.crypto.ReferencePoint.TORSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Named.named;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/** Every implementation of the validity rule gives the expected result on the same inputs. */
class VerifierTest {
  private static final Path VECTOR_FILE = Path.of("../../test-vectors/ed25519.json");
  private static final long SEED = Long.getLong("nereid.fuzz.seed", 1);
  private static final List<SignatureCase> VALID_CASES = createValidCases(1500);

  /** Uses {@link BatchVerifier} at every size. */
  private static final class AlwaysBatchVerifier implements Verifier {
    private final ThreadLocal<BatchVerifier> verifiers =
        ThreadLocal.withInitial(BatchVerifier::new);

    @Override
    public boolean checkEquation(byte[] key, byte[] message, byte[] signature) {
      return verifyBatch(new byte[][] {key}, new byte[][] {message}, new byte[][] {signature})[0];
    }

    @Override
    public boolean[] verifyBatch(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
      return verifiers.get().verify(publicKeys, messages, signatures);
    }
  }

  /** Its random cases have more keys than the verifier keeps tables for. */
  static final class RecurringKeyVerifier implements Verifier {
    private final Verifier vector = new VectorVerifier(Ed25519.PROVIDER);

    @Override
    public boolean checkEquation(byte[] key, byte[] message, byte[] signature) {
      return verifyBatch(
          new byte[][] {key, key},
          new byte[][] {message, message},
          new byte[][] {signature, signature})[0];
    }

    @Override
    public boolean[] verifyBatch(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
      return vector.verifyRecurringKeys(publicKeys, messages, signatures);
    }
  }

  private static final ThreadLocal<BucketVerifier> BUCKET_VERIFIERS =
      ThreadLocal.withInitial(BucketVerifier::new);

  static Stream<Named<Verifier>> createVerifiers() {
    Verifier cachedKeyVerifier =
        (key, message, signature) -> {
          PointTable table = CachedKeyVerifier.createKeyTable(key);
          return table != null
              && new CachedKeyVerifier().checkEquation(table, key, message, signature);
        };
    Verifier smallBatchVerifier =
        (key, message, signature) ->
            new SmallBatchVerifier((_, _, _) -> fail("unexpected fallback"))
                .verify(new byte[][] {key}, new byte[][] {message}, new byte[][] {signature})[0];
    return Stream.of(
        named("default provider", Ed25519.PROVIDER),
        named("BouncyCastle", new BouncyCastleProvider()),
        named("batch", new AlwaysBatchVerifier()),
        named(
            "bucket",
            (key, message, signature) ->
                areAllValid(List.of(new SignatureCase("single", key, message, signature, true)))),
        named("small batch", smallBatchVerifier),
        named("cached key", cachedKeyVerifier),
        named("recurring keys", new RecurringKeyVerifier()),
        named("vector dispatch", new VectorVerifier(Ed25519.PROVIDER)));
  }

  @Test
  void vectorFileHoldsTheConstructedEdgeCases() throws IOException {
    assertThat(Files.readString(VECTOR_FILE)).isEqualTo(EdgeCases.formatJson());
  }

  @ParameterizedTest
  @MethodSource("createVerifiers")
  void matchesVectorFile(Verifier verifier) {
    List<SignatureCase> cases = readVectorFile();
    assertThat(cases).hasSameSizeAs(EdgeCases.ALL);
    for (SignatureCase c : cases) {
      assertThat(verifier.verify(c.publicKey(), c.message(), c.signature()))
          .as("%s", c)
          .isEqualTo(c.expected());
    }
    assertBatchResults(verifier, cases);
  }

  @ParameterizedTest
  @MethodSource("createVerifiers")
  void matchesOnRandomBatchesFromConcurrentThreads(Verifier verifier) {
    int[] sizes = {0, 1, 2, 3, 4, 7, 8, 9, 15, 16, 17, 33, 64, 127, 128, 129, 137, 300};
    IntStream.of(sizes)
        .parallel()
        .forEach(
            size -> {
              Random random = new Random(SEED * 1000 + size);
              for (double faultRate : new double[] {0, 0.02, 0.3, 1}) {
                assertBatchResults(
                    verifier,
                    Stream.generate(() -> drawCase(random, faultRate)).limit(size).toList());
              }
            });
  }

  @Test
  void keepsTheLanesOfSmallBatchesIndependent() {
    Verifier verifier = new VectorVerifier(Ed25519.PROVIDER);
    Random random = new Random(SEED);
    for (int i = 0; i < 3000; i++) {
      assertBatchResults(
          verifier, Stream.generate(() -> drawCase(random, 0.4)).limit(2 + i % 4).toList());
    }
  }

  @Test
  void findsOneInvalidSignatureAtEveryIndex() {
    Verifier verifier = new AlwaysBatchVerifier();
    for (int index = 0; index < 140; index++) {
      List<SignatureCase> cases = new ArrayList<>(VALID_CASES.subList(0, 140));
      cases.set(index, cases.get(index).addToS("S + 1", BigInteger.ONE));
      assertBatchResults(verifier, cases);
    }
  }

  /** These errors would cancel if two signatures in one lane had equal coefficients. */
  @Test
  void rejectsErrorsThatSumToZero() {
    Verifier verifier = new AlwaysBatchVerifier();
    for (int first = 0; first < 32; first++) {
      for (int second = first + FieldKernels.LANES; second < 32; second += FieldKernels.LANES) {
        List<SignatureCase> cases = new ArrayList<>(Collections.nCopies(32, VALID_CASES.get(0)));
        cases.set(first, cases.get(first).addToS("S + 1", BigInteger.ONE));
        cases.set(second, cases.get(second).addToS("S - 1", BigInteger.ONE.negate()));
        assertBatchResults(verifier, cases);
      }
    }
  }

  /** The dispatch would hide a false rejection, by falling back to another verifier. */
  @Test
  void bucketVerifierAcceptsValidBatchesOfEverySize() {
    for (int size = 0; size <= BucketVerifier.MAX_SIZE; size += size < 40 ? 1 : 59) {
      assertThat(areAllValid(VALID_CASES.subList(size, 2 * size))).as("size %d", size).isTrue();
    }
    assertThat(areAllValid(Collections.nCopies(BucketVerifier.MAX_SIZE, VALID_CASES.get(0))))
        .isTrue();
  }

  @Test
  void bucketVerifierDecidesEachEdgeCaseAmongValidSignatures() {
    Random random = new Random(SEED);
    for (SignatureCase edgeCase : EdgeCases.ALL) {
      List<SignatureCase> cases = new ArrayList<>(VALID_CASES.subList(0, random.nextInt(1, 300)));
      cases.set(random.nextInt(cases.size()), edgeCase);
      assertThat(areAllValid(cases)).as("%s", edgeCase).isEqualTo(edgeCase.expected());
    }
  }

  @Test
  void bucketVerifierRejectsErrorsThatSumToZero() {
    for (int index = 1; index < 100; index++) {
      List<SignatureCase> cases = new ArrayList<>(Collections.nCopies(100, VALID_CASES.get(0)));
      cases.set(index - 1, cases.get(0).addToS("S + 1", BigInteger.ONE));
      cases.set(index, cases.get(index).addToS("S - 1", BigInteger.ONE.negate()));
      assertThat(areAllValid(cases)).as("index %d", index).isFalse();
    }
  }

  @Test
  void findsOneInvalidSignatureInEachChunkOfALargeBatch() {
    for (int index : new int[] {0, 366, 367, 733, 734, 1099}) {
      List<SignatureCase> cases = new ArrayList<>(VALID_CASES.subList(0, 1100));
      cases.set(index, cases.get(index).addToS("S + 1", BigInteger.ONE));
      assertBatchResults(new VectorVerifier(Ed25519.PROVIDER), cases);
    }
  }

  private static boolean areAllValid(List<SignatureCase> cases) {
    return BUCKET_VERIFIERS
        .get()
        .areAllValid(
            cases.stream().map(SignatureCase::publicKey).toArray(byte[][]::new),
            cases.stream().map(SignatureCase::message).toArray(byte[][]::new),
            cases.stream().map(SignatureCase::signature).toArray(byte[][]::new));
  }

  private static void assertBatchResults(Verifier verifier, List<SignatureCase> cases) {
    boolean[] results = SignatureCase.verifyBatch(verifier, cases);
    assertThat(results).hasSize(cases.size());
    for (int i = 0; i < results.length; i++) {
      assertThat(results[i])
          .as("index %d of %d: %s", i, results.length, cases.get(i))
          .isEqualTo(cases.get(i).expected());
    }
  }

  private static SignatureCase drawCase(Random random, double faultRate) {
    SignatureCase valid = VALID_CASES.get(random.nextInt(VALID_CASES.size()));
    if (random.nextDouble() >= faultRate) {
      return valid;
    }
    if (random.nextInt(3) == 0) {
      return EdgeCases.ALL.get(random.nextInt(EdgeCases.ALL.size()));
    }
    byte[][] inputs = {
      valid.publicKey().clone(), valid.message().clone(), valid.signature().clone()
    };
    byte[] input = inputs[random.nextInt(3)];
    input[random.nextInt(input.length)] ^= (byte) (1 << random.nextInt(8));
    return new SignatureCase("flipped bit", inputs[0], inputs[1], inputs[2], false);
  }

  /** Steps A and R by fixed points, which is cheap. Half the cases have torsion components. */
  private static List<SignatureCase> createValidCases(int count) {
    Random random = new Random(SEED);
    BigInteger keyStep = new BigInteger(256, random).mod(L);
    BigInteger nonceStep = new BigInteger(256, random).mod(L);
    ReferencePoint keyIncrement = BASE.multiply(keyStep);
    ReferencePoint commitmentIncrement = BASE.multiply(nonceStep);
    List<ReferencePoint> torsion = IntStream.range(0, 8).mapToObj(TORSION::multiply).toList();
    ReferencePoint key = ReferencePoint.IDENTITY;
    ReferencePoint commitment = ReferencePoint.IDENTITY;
    List<SignatureCase> cases = new ArrayList<>();
    for (int i = 1; i <= count; i++) {
      key = key.add(keyIncrement);
      commitment = commitment.add(commitmentIncrement);
      int torsionBound = random.nextBoolean() ? 8 : 1;
      byte[] message = new byte[random.nextInt(1, 400)];
      random.nextBytes(message);
      cases.add(
          SignatureCase.sign(
              "valid",
              key.add(torsion.get(random.nextInt(torsionBound))).encode(),
              keyStep.multiply(BigInteger.valueOf(i)),
              commitment.add(torsion.get(random.nextInt(torsionBound))).encode(),
              nonceStep.multiply(BigInteger.valueOf(i)),
              message,
              true));
    }
    return cases;
  }

  private static List<SignatureCase> readVectorFile() {
    HexFormat hex = HexFormat.of();
    return JsonMapper.shared()
        .readTree(VECTOR_FILE)
        .valueStream()
        .map(
            node ->
                new SignatureCase(
                    node.get("name").asString(),
                    hex.parseHex(node.get("public_key").asString()),
                    hex.parseHex(node.get("message").asString()),
                    hex.parseHex(node.get("signature").asString()),
                    node.get("expected").asBoolean()))
        .toList();
  }
}
