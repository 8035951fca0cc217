package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.FieldKernels.LIMBS;
import static io.nereid.crypto.Scalars.DIGIT_COUNT;

import io.nereid.crypto.PointVector.Addend;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Decides with Pippenger's method whether every signature of a large batch is valid. It checks one
 * equation, [8](sum of z (R + [k]A - [S]B)) = 0, with the coefficients of {@link Coefficients}.
 *
 * <p>Each lane takes one radix-256 digit position of all scalars. It adds the points in descending
 * order of their digits' absolute values, and records the running sum as it passes each value. A
 * point with digit d is in |d| of those sums, so their total is the lane's result. This needs no
 * table of multiples, and no bucket is written back after an addition.
 *
 * <p>Not thread-safe. The measurements are in journal/batch-verification.md.
 */
final class BucketVerifier {
  /** Keeps the points (576 bytes for each signature) within the L2 cache. */
  static final int MAX_SIZE = 512;

  private static final int MAX_POINT_COUNT = 2 * MAX_SIZE + 1;
  private static final int MAX_DIGIT = 128;
  private static final int POSITION_COUNT = DIGIT_COUNT / 2;

  /** Y + X, Y - X and 2dT of an affine point. */
  private static final int ENTRY_LENGTH = 3 * LIMBS;

  private final MessageDigest sha512 = Scalars.createSha512();
  private final Coefficients coefficients = new Coefficients();
  private final PointDecoder keyDecoder = new PointDecoder();
  private final PointDecoder commitmentDecoder = new PointDecoder();
  private final PointVector point = new PointVector();
  private final PointVector total = new PointVector();
  private final Addend[] addends = {new Addend(), new Addend()};

  /**
   * Point 0 is -B, and the keys precede the commitments. Entry 2i is point i, 2i + 1 its negation.
   */
  private final double[] entries = new double[2 * MAX_POINT_COUNT * ENTRY_LENGTH];

  private final byte[] digits = new byte[MAX_POINT_COUNT * DIGIT_COUNT];

  /** At {@code step * LANES + lane}, the offset in {@link #entries} that a lane adds. */
  private final int[] schedule = new int[(MAX_POINT_COUNT + 1) * LANES];

  /** By lane and d, how many digits have an absolute value of at least d. */
  private final int[][] stepCounts = new int[LANES][MAX_DIGIT + 1];

  /** At index d - 1, the sum of the points whose digits have an absolute value of at least d. */
  private final PointVector[] runningSums =
      Stream.generate(PointVector::new).limit(MAX_DIGIT).toArray(PointVector[]::new);

  BucketVerifier() {
    keyDecoder.setEncoding(0, PointDecoder.NEGATED_BASE_POINT);
    keyDecoder.decode();
    storePoints(keyDecoder, 0, 1);
  }

  /** Applies the validity rule to three equally long arrays of at most {@link #MAX_SIZE}. */
  boolean areAllValid(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    int count = messages.length;
    for (int start = 0; start < count; start += LANES) {
      if (!loadPoints(publicKeys, signatures, start, Math.min(LANES, count - start))) {
        return false;
      }
    }
    loadScalars(publicKeys, messages, signatures);
    total.setIdentity();
    for (int position = POSITION_COUNT - LANES; position >= 0; position -= LANES) {
      int pointCount = 1 + (position < Coefficients.LENGTH ? 2 * count : count);
      for (int lane = 0; lane < LANES; lane++) {
        sortPoints(lane, position + lane, pointCount);
      }
      computeRunningSums();
      total.doubleRepeatedly(position + LANES < POSITION_COUNT ? Byte.SIZE * LANES : 0);
      for (PointVector sum : runningSums) {
        addToTotal(sum);
      }
    }
    mergeLanes();
    total.doubleRepeatedly(3);
    return total.isIdentity(0);
  }

  /** Returns false if an encoding is malformed or not on the curve. */
  private boolean loadPoints(byte[][] publicKeys, byte[][] signatures, int start, int laneCount) {
    for (int lane = 0; lane < laneCount; lane++) {
      if (!Encodings.isWellFormed(publicKeys[start + lane], signatures[start + lane])) {
        return false;
      }
      keyDecoder.setEncoding(lane, publicKeys[start + lane]);
      commitmentDecoder.setEncoding(lane, signatures[start + lane]);
    }
    keyDecoder.decode();
    commitmentDecoder.decode();
    return storePoints(keyDecoder, 1 + start, laneCount)
        && storePoints(commitmentDecoder, 1 + publicKeys.length + start, laneCount);
  }

  private boolean storePoints(PointDecoder decoder, int firstPoint, int laneCount) {
    Addend addend = addends[0];
    decoder.copyTo(point);
    point.convertTo(addend);
    for (int lane = 0; lane < laneCount; lane++) {
      if (!decoder.isOnCurve(lane)) {
        return false;
      }
      int entry = 2 * (firstPoint + lane) * ENTRY_LENGTH;
      int negation = entry + ENTRY_LENGTH;
      for (int limb = 0; limb < LIMBS; limb++) {
        int index = limb * LANES + lane;
        entries[entry + limb] = addend.yPlusX[index];
        entries[entry + LIMBS + limb] = addend.yMinusX[index];
        entries[entry + 2 * LIMBS + limb] = addend.scaledT[index];
        entries[negation + limb] = addend.yMinusX[index];
        entries[negation + LIMBS + limb] = addend.yPlusX[index];
        entries[negation + 2 * LIMBS + limb] = -addend.scaledT[index];
      }
    }
    return true;
  }

  private void loadScalars(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    int count = messages.length;
    long[][] drawn = coefficients.draw(count);
    long[] baseScalar = new long[Coefficients.PRODUCT_LIMB_COUNT];
    for (int i = 0; i < count; i++) {
      long[] challenge =
          Scalars.computeChallenge(sha512, publicKeys[i], messages[i], signatures[i]);
      Scalars.recodeRadix256(Scalars.multiply(drawn[i], challenge), digits, (1 + i) * DIGIT_COUNT);
      Scalars.recodeRadix256(drawn[i], digits, (1 + count + i) * DIGIT_COUNT);
      Scalars.multiplyAndAdd(baseScalar, drawn[i], Scalars.decodeS(signatures[i]));
      Scalars.propagateCarries(baseScalar);
    }
    Scalars.recodeRadix256(Scalars.reduce(baseScalar), digits, 0);
  }

  /** Fills one lane of {@link #schedule} and {@link #stepCounts} with a counting sort. */
  private void sortPoints(int lane, int position, int pointCount) {
    int[] counts = stepCounts[lane];
    Arrays.fill(counts, 0);
    for (int i = 0; i < pointCount; i++) {
      counts[Math.abs(digits[i * DIGIT_COUNT + 2 * position])]++;
    }
    for (int value = MAX_DIGIT, step = 0; value >= 0; value--) {
      int valueCount = counts[value];
      counts[value] = step;
      step += valueCount;
    }
    for (int i = 0; i < pointCount; i++) {
      int digit = digits[i * DIGIT_COUNT + 2 * position];
      schedule[counts[Math.abs(digit)]++ * LANES + lane] = (2 * i + (digit >>> 31)) * ENTRY_LENGTH;
    }
  }

  /** A lane that has recorded its last sum keeps adding points, which affect nothing. */
  private void computeRunningSums() {
    int[] nextValues = new int[LANES];
    Arrays.fill(nextValues, MAX_DIGIT);
    point.setIdentity();
    selectAddend(0);
    for (int step = 0; recordSums(step, nextValues); step++) {
      // One step ahead, because a vector load stalls until the scalar stores have completed.
      selectAddend(step + 1);
      point.addAffine(addends[step & 1]);
    }
  }

  /**
   * Records the sums that are complete after {@code stepCount} steps; returns whether any remain.
   */
  private boolean recordSums(int stepCount, int[] nextValues) {
    int remaining = 0;
    for (int lane = 0; lane < LANES; lane++) {
      int value = nextValues[lane];
      while (value > 0 && stepCounts[lane][value] == stepCount) {
        runningSums[--value].copyLane(lane, point, lane);
      }
      nextValues[lane] = value;
      remaining |= value;
    }
    return remaining != 0;
  }

  private void selectAddend(int step) {
    Addend addend = addends[step & 1];
    for (int lane = 0; lane < LANES; lane++) {
      int entry = schedule[step * LANES + lane];
      for (int limb = 0; limb < LIMBS; limb++) {
        int index = limb * LANES + lane;
        addend.yPlusX[index] = entries[entry + limb];
        addend.yMinusX[index] = entries[entry + LIMBS + limb];
        addend.scaledT[index] = entries[entry + 2 * LIMBS + limb];
      }
    }
  }

  /** Leaves the sum of [256^i] times lane i in lane 0. */
  private void mergeLanes() {
    for (int half = LANES / 2; half > 0; half /= 2) {
      for (int lane = 0; lane < half; lane++) {
        point.copyLane(lane, total, half + lane);
      }
      point.doubleRepeatedly(Byte.SIZE * half);
      addToTotal(point);
    }
  }

  private void addToTotal(PointVector summand) {
    summand.convertTo(addends[0]);
    total.add(addends[0]);
  }
}
