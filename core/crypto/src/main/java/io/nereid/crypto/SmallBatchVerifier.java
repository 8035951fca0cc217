package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.Scalars.DIGIT_COUNT;

import io.nereid.crypto.PointVector.Addend;
import java.security.MessageDigest;

/**
 * Verifies a few signatures exactly, with two lanes each and half as many doublings as usual.
 *
 * <p>Following Antipa et al. (2005), it writes k = u / v modulo L with u and v of half length, and
 * checks the equivalent equation [8]([u]A + [v]R - [v S]B) = 0. The even lane takes A and the low
 * half of v S; the odd lane takes R and the high half. Not thread-safe.
 */
final class SmallBatchVerifier {
  static final int MAX_SIZE = LANES / 2;

  private static final int HALF_DIGIT_COUNT = DIGIT_COUNT / 2;
  private static final PointTable NEGATED_BASE_TABLE = PointTable.precomputeNegatedBase(2);

  private final Verifier fallback;
  private final MessageDigest sha512 = Scalars.createSha512();
  private final PointDecoder decoder = new PointDecoder();
  private final PointTable table = new PointTable(8);
  private final PointVector point = new PointVector();
  private final PointVector oddLanes = new PointVector();
  private final Addend addend = new Addend();
  private final Addend nextAddend = new Addend();
  private final byte[] pointDigits = new byte[LANES * DIGIT_COUNT];
  private final byte[] baseDigits = new byte[MAX_SIZE * DIGIT_COUNT];

  /** The {@code fallback} decides malformed inputs, and the rare k with no fraction. */
  SmallBatchVerifier(Verifier fallback) {
    this.fallback = fallback;
  }

  /** Applies the validity rule at each index of three arrays of at most {@link #MAX_SIZE}. */
  boolean[] verify(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    boolean[] isLoaded = new boolean[messages.length];
    for (int i = 0; i < messages.length; i++) {
      isLoaded[i] =
          Encodings.isWellFormed(publicKeys[i], signatures[i])
              && loadLanes(i, publicKeys[i], messages[i], signatures[i]);
    }
    computeSums();
    boolean[] results = new boolean[messages.length];
    for (int i = 0; i < messages.length; i++) {
      results[i] =
          isLoaded[i]
              ? decoder.isOnCurve(2 * i) && decoder.isOnCurve(2 * i + 1) && point.isIdentity(2 * i)
              : fallback.verify(publicKeys[i], messages[i], signatures[i]);
    }
    return results;
  }

  private boolean loadLanes(int index, byte[] publicKey, byte[] message, byte[] signature) {
    long[] challenge = Scalars.computeChallenge(sha512, publicKey, message, signature);
    ScalarFraction fraction = ScalarFraction.find(Scalars.reduce(challenge));
    if (fraction == null) {
      return false;
    }
    decoder.setEncoding(2 * index, publicKey);
    decoder.setEncoding(2 * index + 1, signature);
    Scalars.recodeRadix16(fraction.numerator(), pointDigits, 2 * index * DIGIT_COUNT);
    Scalars.recodeRadix16(fraction.denominator(), pointDigits, (2 * index + 1) * DIGIT_COUNT);
    long[] baseScalar = Scalars.multiply(fraction.denominator(), Scalars.decodeS(signature));
    Scalars.recodeRadix256(baseScalar, baseDigits, index * DIGIT_COUNT);
    return true;
  }

  /** Leaves the left side of each equation in an even lane of {@link #point}. */
  private void computeSums() {
    decoder.decode();
    decoder.copyTo(point);
    table.fill(point, addend, nextAddend);
    point.setIdentity();
    for (int position = HALF_DIGIT_COUNT - 1; position >= 0; position--) {
      table.select(addend, pointDigits, position, DIGIT_COUNT);
      point.add(addend);
      if (position % 2 == 0) {
        NEGATED_BASE_TABLE.select(addend, baseDigits, position, HALF_DIGIT_COUNT);
        point.add(addend);
      }
      // After the last digit, three doublings multiply by the cofactor.
      point.doubleRepeatedly(position > 0 ? 4 : 3);
    }
    for (int lane = 0; lane < LANES; lane += 2) {
      oddLanes.copyLane(lane, point, lane + 1);
    }
    oddLanes.convertTo(addend);
    point.add(addend);
  }
}
