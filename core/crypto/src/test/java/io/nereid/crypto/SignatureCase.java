package io.nereid.crypto;

import static io.nereid.crypto.ReferencePoint.L;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** The inputs of one verification, and its expected result. */
record SignatureCase(
    String name, byte[] publicKey, byte[] message, byte[] signature, boolean expected) {

  /** Sets S = r + k a, which is correct if A and R are [a]B and [r]B up to small-order points. */
  static SignatureCase sign(
      String name,
      byte[] publicKey,
      BigInteger secretScalar,
      byte[] commitment,
      BigInteger nonce,
      byte[] message,
      boolean expected) {
    MessageDigest sha512 = Scalars.createSha512();
    sha512.update(commitment);
    sha512.update(publicKey);
    BigInteger challenge = decodeLittleEndian(sha512.digest(message));
    return new SignatureCase(name, publicKey, message, Arrays.copyOf(commitment, 64), expected)
        .replaceS(name, nonce.add(challenge.multiply(secretScalar)).mod(L), expected);
  }

  static BigInteger decodeLittleEndian(byte[] bytes) {
    return new BigInteger(1, org.bouncycastle.util.Arrays.reverse(bytes));
  }

  static boolean[] verifyBatch(Verifier verifier, List<SignatureCase> cases) {
    return verifier.verifyBatch(
        cases.stream().map(SignatureCase::publicKey).toArray(byte[][]::new),
        cases.stream().map(SignatureCase::message).toArray(byte[][]::new),
        cases.stream().map(SignatureCase::signature).toArray(byte[][]::new));
  }

  SignatureCase replaceS(String newName, BigInteger s, boolean newExpected) {
    byte[] newSignature = signature.clone();
    System.arraycopy(Encodings.encode(s), 0, newSignature, 32, 32);
    return new SignatureCase(newName, publicKey, message, newSignature, newExpected);
  }

  /** Returns an invalid copy with {@code addend} added to S, without reduction. */
  SignatureCase addToS(String newName, BigInteger addend) {
    return replaceS(newName, decodeLittleEndian(signature).shiftRight(256).add(addend), false);
  }

  /** Returns this case as an element of test-vectors/ed25519.json. */
  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    return """
      {
        "name": "%s",
        "public_key": "%s",
        "message": "%s",
        "signature": "%s",
        "expected": %b
      }\
    """
        .formatted(
            name,
            hex.formatHex(publicKey),
            hex.formatHex(message),
            hex.formatHex(signature),
            expected);
  }
}
