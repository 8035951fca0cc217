package io.nereid.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.interfaces.EdECPrivateKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Ed25519Test {
  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void usesTheNativeProviderWhereItIsBuilt() {
    assertThat(Ed25519.getProviderName()).isEqualTo("AmazonCorrettoCryptoProvider");
  }

  @Test
  void signsLikeTheJdkOnEveryProvider() throws GeneralSecurityException {
    SecureRandom random = SecureRandom.getInstance("SHA1PRNG");
    random.setSeed(1);
    KeyPairGenerator generator = KeyPairGenerator.getInstance("Ed25519", "SunEC");
    generator.initialize(255, random);
    Signature jdkSigner = Signature.getInstance("Ed25519", "SunEC");
    for (int length = 0; length < 300; length += 10) {
      KeyPair keyPair = generator.generateKeyPair();
      byte[] seed = ((EdECPrivateKey) keyPair.getPrivate()).getBytes().orElseThrow();
      byte[] message = new byte[length];
      random.nextBytes(message);
      jdkSigner.initSign(keyPair.getPrivate());
      jdkSigner.update(message);
      byte[] expected = jdkSigner.sign();
      for (SignatureProvider provider : List.of(Ed25519.PROVIDER, new BouncyCastleProvider())) {
        SignatureProvider.SigningKey key = provider.deriveKey(seed);
        assertThat(keyPair.getPublic().getEncoded()).endsWith(key.publicKey());
        assertThat(key.signFunction().apply(message)).isEqualTo(expected);
      }
    }
  }

  @Test
  void signsFromConcurrentThreads() {
    Ed25519Signer signer = new Ed25519Signer(new byte[32]);
    assertThat(
            IntStream.range(0, 500)
                .parallel()
                .mapToObj(i -> Integer.toString(i).getBytes(UTF_8))
                .map(bytes -> Ed25519.verify(signer.getPublicKey(), bytes, signer.sign(bytes))))
        .containsOnly(true);
  }

  @Test
  void validatesPublicKeys() {
    for (SignatureCase c : EdgeCases.ALL) {
      boolean isWellFormed = !c.name().matches("small-order A.*|non-canonical A.*|.*-byte key");
      assertThat(Ed25519.isWellFormedPublicKey(c.publicKey())).as(c.name()).isEqualTo(isWellFormed);
      assertThat(Ed25519.isValidPublicKey(c.publicKey()))
          .as(c.name())
          .isEqualTo(isWellFormed && !c.name().equals("A off the curve"));
    }
  }

  @Test
  void rejectsWrongArgumentLengths() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Ed25519Signer(new byte[31]))
        .withMessage("seed must have 32 bytes, but has 31");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Ed25519.verifyBatch(new byte[1][], new byte[2][], new byte[2][]))
        .withMessageEndingWith("have 1, 2 and 2");
  }

  @ParameterizedTest
  @CsvSource({
    "-Xmx256m, vectorized=false",
    "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=16, vectorized=false",
    "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=32, mismatches=0",
    // The native library cannot be extracted to this directory, so it fails to load.
    "-Dcom.amazon.corretto.crypto.provider.tmpdir=/dev/null/missing, provider=BouncyCastle",
  })
  void givesTheSameResultsOnOtherJvmConfigurations(String options, String expectedOutput)
      throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options.split(" ")));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Probe.class.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains(expectedOutput, "mismatches=0");
  }

  /** Runs the edge cases through the public API in a child JVM. */
  static final class Probe {
    public static void main(String[] arguments) throws InterruptedException {
      boolean isVectorized = Ed25519.awaitBatchWarmUp();
      List<SignatureCase> cases = EdgeCases.ALL;
      boolean[] results =
          Ed25519.verifyBatch(
              cases.stream().map(SignatureCase::publicKey).toArray(byte[][]::new),
              cases.stream().map(SignatureCase::message).toArray(byte[][]::new),
              cases.stream().map(SignatureCase::signature).toArray(byte[][]::new));
      int mismatchCount = 0;
      for (int i = 0; i < results.length; i++) {
        SignatureCase c = cases.get(i);
        boolean singleResult = Ed25519.verify(c.publicKey(), c.message(), c.signature());
        mismatchCount += results[i] == c.expected() && singleResult == c.expected() ? 0 : 1;
      }
      System.out.printf(
          "provider=%s vectorized=%b mismatches=%d%n",
          Ed25519.getProviderName(), isVectorized, mismatchCount);
    }
  }
}
