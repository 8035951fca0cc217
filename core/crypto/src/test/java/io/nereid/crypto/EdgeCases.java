package io.nereid.crypto;

import static io.nereid.crypto.ReferencePoint.BASE;
import static io.nereid.crypto.ReferencePoint.L;
import static io.nereid.crypto.ReferencePoint.P;
import static io.nereid.crypto.ReferencePoint.TORSION;
import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Constructs the inputs on which Ed25519 libraries disagree. Where possible, an invalid case
 * satisfies the cofactored equation, so that it violates exactly one clause of the validity rule.
 */
final class EdgeCases {
  private static final BigInteger SECRET = new BigInteger(250, new Random(1));
  private static final BigInteger NONCE = new BigInteger(250, new Random(2));
  private static final ReferencePoint KEY = BASE.multiply(SECRET);
  private static final ReferencePoint COMMITMENT = BASE.multiply(NONCE);

  /** No curve point has y = 2. */
  static final byte[] OFF_CURVE = Encodings.encode(BigInteger.TWO);

  static final List<SignatureCase> ALL = new EdgeCases().createAll();

  private final List<SignatureCase> cases = new ArrayList<>();

  /** Returns the contents of test-vectors/ed25519.json. */
  static String formatJson() {
    return ALL.stream().map(Object::toString).collect(Collectors.joining(",\n", "[\n", "\n]\n"));
  }

  private List<SignatureCase> createAll() {
    addCase("ordinary", KEY.encode(), SECRET, COMMITMENT.encode(), NONCE, true);
    addModifiedCases(cases.getFirst());
    addTorsionCases();
    addNonCanonicalCases();
    addCase("A off the curve", OFF_CURVE, ZERO, COMMITMENT.encode(), NONCE, false);
    addCase("R off the curve", KEY.encode(), SECRET, OFF_CURVE, ZERO, false);
    byte[] negatedCommitment = COMMITMENT.encode();
    negatedCommitment[31] ^= (byte) 0x80;
    addCase("R with the wrong sign", KEY.encode(), SECRET, negatedCommitment, NONCE, false);
    return List.copyOf(cases);
  }

  private void addModifiedCases(SignatureCase valid) {
    cases.add(valid.addToS("S + 1", ONE));
    cases.add(valid.addToS("S + L", L));
    cases.add(valid.addToS("S + 8 L", L.shiftLeft(3)));
    cases.add(valid.replaceS("S = 0", ZERO, false));
    cases.add(valid.replaceS("S = L - 1", L.subtract(ONE), false));
    cases.add(valid.replaceS("S = L", L, false));
    byte[] key = valid.publicKey();
    byte[] message = valid.message();
    byte[] signature = valid.signature();
    cases.add(new SignatureCase("wrong message", key, new byte[0], signature, false));
    for (int length : new int[] {0, 31, 33}) {
      byte[] resized = Arrays.copyOf(key, length);
      cases.add(new SignatureCase(length + "-byte key", resized, message, signature, false));
    }
    for (int length : new int[] {0, 63, 65}) {
      byte[] resized = Arrays.copyOf(signature, length);
      cases.add(new SignatureCase(length + "-byte signature", key, message, resized, false));
    }
    cases.add(
        SignatureCase.sign(
            "empty message", key, SECRET, COMMITMENT.encode(), NONCE, new byte[0], true));
  }

  /** T is a point of order 8, so its multiples are all the small-order points. */
  private void addTorsionCases() {
    for (int i = 0; i < 8; i++) {
      ReferencePoint torsion = TORSION.multiply(i);
      byte[] small = torsion.encode();
      String suffix = ", torsion " + i + " T";
      addCase("small-order A" + suffix, small, ZERO, COMMITMENT.encode(), NONCE, false);
      addCase("small-order A and R" + suffix, small, ZERO, small, ZERO, false);
      addCase("small-order R" + suffix, KEY.encode(), SECRET, small, ZERO, true);
      if (i > 0) {
        byte[] mixedKey = KEY.add(torsion).encode();
        byte[] mixedCommitment = COMMITMENT.add(torsion).encode();
        addCase("mixed-order A" + suffix, mixedKey, SECRET, COMMITMENT.encode(), NONCE, true);
        addCase("mixed-order R" + suffix, KEY.encode(), SECRET, mixedCommitment, NONCE, true);
        addCase("mixed-order A and R" + suffix, mixedKey, SECRET, mixedCommitment, NONCE, true);
        addCase("mixed-order A, small-order R" + suffix, mixedKey, SECRET, small, ZERO, true);
      }
    }
  }

  /** Only small-order points have both a non-canonical encoding and a known discrete logarithm. */
  private void addNonCanonicalCases() {
    addNonCanonicalCases("y = 1, negative zero x", ONE.setBit(255));
    addNonCanonicalCases("y = p - 1, negative zero x", P.subtract(ONE).setBit(255));
    for (int y : new int[] {0, 1, 3, 18}) {
      BigInteger unreduced = P.add(BigInteger.valueOf(y));
      addNonCanonicalCases("y = p + " + y, unreduced);
      addNonCanonicalCases("y = p + " + y + ", sign bit set", unreduced.setBit(255));
    }
  }

  private void addNonCanonicalCases(String name, BigInteger value) {
    byte[] encoding = Encodings.encode(value);
    addCase("non-canonical A, " + name, encoding, ZERO, COMMITMENT.encode(), NONCE, false);
    addCase("non-canonical R, " + name, KEY.encode(), SECRET, encoding, ZERO, false);
  }

  private void addCase(
      String name,
      byte[] publicKey,
      BigInteger secret,
      byte[] commitment,
      BigInteger nonce,
      boolean expected) {
    byte[] message = ("case " + cases.size()).getBytes(UTF_8);
    cases.add(SignatureCase.sign(name, publicKey, secret, commitment, nonce, message, expected));
  }
}
