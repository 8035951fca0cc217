package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.FieldKernels.addAndSubtract;
import static io.nereid.crypto.FieldKernels.multiply;
import static io.nereid.crypto.FieldKernels.square;
import static io.nereid.crypto.FieldKernels.squareRepeatedly;

import java.math.BigInteger;

/** Decompresses one point in each lane. {@link Encodings} checks canonicity. Not thread-safe. */
final class PointDecoder {
  /** The base point B has y = 4/5 and an even x, so -B has the sign bit set. */
  static final byte[] NEGATED_BASE_POINT =
      Encodings.encode(
          BigInteger.valueOf(5).modInverse(Field.PRIME).shiftLeft(2).mod(Field.PRIME).setBit(255));

  /**
   * An addition chain for the exponent (p - 5) / 8 = 2^252 - 3. Each step squares the previous
   * power a number of times and multiplies it by an earlier power, where power 0 is the input.
   */
  private static final int[][] SQUARING_COUNTS_AND_FACTORS = {
    {1, 0}, // 2^2 - 1
    {2, 1}, // 2^4 - 1
    {1, 0}, // 2^5 - 1
    {5, 3}, // 2^10 - 1
    {10, 4}, // 2^20 - 1
    {5, 3}, // 2^25 - 1
    {25, 6}, // 2^50 - 1
    {50, 7}, // 2^100 - 1
    {25, 6}, // 2^125 - 1
    {125, 9}, // 2^250 - 1
    {2, 0}, // 2^252 - 3
  };

  private static final int STEP_COUNT = SQUARING_COUNTS_AND_FACTORS.length;

  private final double[] x = Field.create();
  private final double[] y = Field.create();
  private final double[] u = Field.create();
  private final double[] v = Field.create();
  private final double[] sum = Field.create();
  private final double[] difference = Field.create();
  private final double[][] powers = new double[STEP_COUNT + 1][FieldKernels.LENGTH];
  private final boolean[] isXOdd = new boolean[LANES];
  private final boolean[] isOnCurve = new boolean[LANES];

  /** Sets a lane's input to the first 32 bytes of {@code encoding}. */
  void setEncoding(int lane, byte[] encoding) {
    Field.decodeLane(y, lane, encoding);
    isXOdd[lane] = encoding[Encodings.ELEMENT_LENGTH - 1] < 0;
  }

  /** Solves x^2 = u / v, where u = y^2 - 1 and v = d y^2 + 1, in all lanes. */
  void decode() {
    computeRatio();
    for (int step = 0; step < STEP_COUNT; step++) {
      int[] countAndFactor = SQUARING_COUNTS_AND_FACTORS[step];
      double[] power = powers[step + 1];
      squareRepeatedly(power, powers[step], countAndFactor[0]);
      multiply(power, power, powers[countAndFactor[1]]);
    }
    selectRoot();
  }

  boolean isOnCurve(int lane) {
    return isOnCurve[lane];
  }

  /** Copies the decoded points. A lane that is not on the curve holds arbitrary field elements. */
  void copyTo(PointVector point) {
    point.setAffine(x, y);
  }

  private void computeRatio() {
    square(u, y);
    multiply(v, u, Field.D);
    addAndSubtract(sum, u, u, Field.ONE);
    addAndSubtract(v, difference, v, Field.ONE);
    multiply(powers[0], u, v);
  }

  /** If u / v is a square, x = u (uv)^((p - 5) / 8) is a square root of either u / v or -u / v. */
  private void selectRoot() {
    double[] rotatedX = powers[0];
    multiply(x, u, powers[STEP_COUNT]);
    multiply(rotatedX, x, Field.SQRT_MINUS_ONE);
    square(sum, x);
    multiply(sum, sum, v);
    addAndSubtract(sum, difference, sum, u);
    for (int lane = 0; lane < LANES; lane++) {
      boolean isRoot = Field.isZero(difference, lane);
      isOnCurve[lane] = isRoot || Field.isZero(sum, lane);
      Field.copyLane(x, lane, isRoot ? x : rotatedX, lane);
      if (Field.isOdd(x, lane) != isXOdd[lane]) {
        Field.negateLane(x, lane);
      }
    }
  }
}
