package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.Scalars.DIGIT_COUNT;

import io.nereid.crypto.PointVector.Addend;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one signature under a key with a precomputed table, by splitting each scalar across the
 * lanes. With 8 lanes, lane i multiplies [2^(32 i)]A by bits 32 i to 32 i + 31, which takes 28
 * doublings instead of 252. Not thread-safe.
 */
final class CachedKeyVerifier {
  static final int DIGITS_PER_LANE = DIGIT_COUNT / LANES;
  static final PointTable NEGATED_BASE_TABLE = PointTable.precomputeNegatedBase(LANES);

  private final MessageDigest sha512 = Scalars.createSha512();
  private final PointDecoder decoder = new PointDecoder();
  private final PointVector point = new PointVector();
  private final PointVector otherPoint = new PointVector();
  private final Addend addend = new Addend();
  private final byte[] keyDigits = new byte[DIGIT_COUNT];
  private final byte[] baseDigits = new byte[DIGIT_COUNT];

  /** Returns the table of a well-formed {@code publicKey}, or null if it is not on the curve. */
  static @Nullable PointTable createKeyTable(byte[] publicKey) {
    return PointTable.precompute(publicKey, 8, LANES);
  }

  /** Decodes R and checks the cofactored equation. {@link Encodings} accepted both inputs. */
  boolean checkEquation(PointTable keyTable, byte[] publicKey, byte[] message, byte[] signature) {
    long[] challenge = Scalars.computeChallenge(sha512, publicKey, message, signature);
    Scalars.recodeRadix16(Scalars.reduce(challenge), keyDigits, 0);
    Scalars.recodeRadix256(Scalars.decodeS(signature), baseDigits, 0);
    computePartialSums(keyTable);
    sumLanes();
    decoder.setEncoding(0, signature);
    decoder.decode();
    decoder.copyTo(otherPoint);
    addOtherPoint();
    point.doubleRepeatedly(3);
    return decoder.isOnCurve(0) && point.isIdentity(0);
  }

  /** Leaves points whose sum is [k]A - [S]B in the lanes of {@link #point}. */
  private void computePartialSums(PointTable keyTable) {
    point.setIdentity();
    for (int position = DIGITS_PER_LANE - 1; position >= 0; position--) {
      keyTable.select(addend, keyDigits, position, DIGITS_PER_LANE);
      point.add(addend);
      if (position % 2 == 0) {
        NEGATED_BASE_TABLE.select(addend, baseDigits, position, DIGITS_PER_LANE);
        point.add(addend);
      }
      point.doubleRepeatedly(position > 0 ? 4 : 0);
    }
  }

  /** Leaves the sum of all lanes in lane 0. */
  private void sumLanes() {
    for (int half = LANES / 2; half > 0; half /= 2) {
      for (int lane = 0; lane < half; lane++) {
        otherPoint.copyLane(lane, point, half + lane);
      }
      addOtherPoint();
    }
  }

  private void addOtherPoint() {
    otherPoint.convertTo(addend);
    point.add(addend);
  }
}
