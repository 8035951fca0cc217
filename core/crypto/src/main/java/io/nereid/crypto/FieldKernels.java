package io.nereid.crypto;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Arithmetic modulo p = 2^255 - 19 on {@link #LANES} elements at once. This is the only class that
 * uses the Vector API. It handles public values only. A result may alias an operand.
 *
 * <p>An element is the sum of six signed doubles. Limb k is a multiple of 2^e(k), where e(k) =
 * ceil(42.5 k), and is stored at index {@code k * LANES + lane}. An element has <em>magnitude</em>
 * m if every limb k is at most m * 2^(e(k + 1) - 1) * (1 + 2^-20) in absolute value. Magnitudes add
 * under addition and subtraction. Products have magnitude 1.
 *
 * <p>No bit is lost to rounding. Column k accumulates onto 1.5 * 2^(52 + e(k + 1)), so a fused
 * multiply-add rounds the sum to a multiple of 2^e(k + 1), and a second one recovers the rounding
 * error exactly. The accumulator must keep its exponent, which allows sums of 2^93 * 2^e(1) in
 * column 1, the tightest. That column is at most 78 * 2^83 * 2^e(1) for operands of magnitude 1, so
 * <strong>the product of the operands' magnitudes must not exceed 13</strong>.
 *
 * <p>The kernels repeat their carry code because C2 allocates every vector that crosses a call that
 * it did not inline. They have no data-dependent branch, so they are never deoptimized by an input.
 */
final class FieldKernels {
  private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

  static final int LANES = SPECIES.length();
  static final int LIMBS = 6;

  /** The length of an array that holds one element in each lane. */
  static final int LENGTH = LIMBS * LANES;

  /** Reduces a multiple of 2^255, because 2^255 = 19 modulo p. */
  private static final DoubleVector WRAP = DoubleVector.broadcast(SPECIES, 19 * 0x1p-255);

  private static final DoubleVector TWO = DoubleVector.broadcast(SPECIES, 2.0);
  private static final DoubleVector ROUND0 = createRoundingConstant(0);
  private static final DoubleVector ROUND1 = createRoundingConstant(1);
  private static final DoubleVector ROUND2 = createRoundingConstant(2);
  private static final DoubleVector ROUND3 = createRoundingConstant(3);
  private static final DoubleVector ROUND4 = createRoundingConstant(4);
  private static final DoubleVector ROUND5 = createRoundingConstant(5);

  private FieldKernels() {}

  /** Returns e(limb), the binary exponent of the limb's least significant bit. */
  static int getExponent(int limb) {
    return (85 * limb + 1) / 2;
  }

  private static DoubleVector createRoundingConstant(int limb) {
    return DoubleVector.broadcast(SPECIES, Math.scalb(1.5, 52 + getExponent(limb + 1)));
  }

  /** Computes {@code sum = a + b} and {@code difference = a - b}. */
  static void addAndSubtract(double[] sum, double[] difference, double[] a, double[] b) {
    // Unrolled to exceed C2's inlining limit of 325 bytes, so that it is compiled only once.
    DoubleVector a0 = DoubleVector.fromArray(SPECIES, a, 0);
    DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, 0);
    DoubleVector a1 = DoubleVector.fromArray(SPECIES, a, LANES);
    DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, LANES);
    DoubleVector a2 = DoubleVector.fromArray(SPECIES, a, 2 * LANES);
    DoubleVector b2 = DoubleVector.fromArray(SPECIES, b, 2 * LANES);
    DoubleVector a3 = DoubleVector.fromArray(SPECIES, a, 3 * LANES);
    DoubleVector b3 = DoubleVector.fromArray(SPECIES, b, 3 * LANES);
    DoubleVector a4 = DoubleVector.fromArray(SPECIES, a, 4 * LANES);
    DoubleVector b4 = DoubleVector.fromArray(SPECIES, b, 4 * LANES);
    DoubleVector a5 = DoubleVector.fromArray(SPECIES, a, 5 * LANES);
    DoubleVector b5 = DoubleVector.fromArray(SPECIES, b, 5 * LANES);
    a0.add(b0).intoArray(sum, 0);
    a1.add(b1).intoArray(sum, LANES);
    a2.add(b2).intoArray(sum, 2 * LANES);
    a3.add(b3).intoArray(sum, 3 * LANES);
    a4.add(b4).intoArray(sum, 4 * LANES);
    a5.add(b5).intoArray(sum, 5 * LANES);
    a0.sub(b0).intoArray(difference, 0);
    a1.sub(b1).intoArray(difference, LANES);
    a2.sub(b2).intoArray(difference, 2 * LANES);
    a3.sub(b3).intoArray(difference, 3 * LANES);
    a4.sub(b4).intoArray(difference, 4 * LANES);
    a5.sub(b5).intoArray(difference, 5 * LANES);
  }

  /** Computes {@code result = a * b}. */
  static void multiply(double[] result, double[] a, double[] b) {
    DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, 0);
    DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, LANES);
    DoubleVector b2 = DoubleVector.fromArray(SPECIES, b, 2 * LANES);
    DoubleVector b3 = DoubleVector.fromArray(SPECIES, b, 3 * LANES);
    DoubleVector b4 = DoubleVector.fromArray(SPECIES, b, 4 * LANES);
    DoubleVector b5 = DoubleVector.fromArray(SPECIES, b, 5 * LANES);
    DoubleVector limb = DoubleVector.fromArray(SPECIES, a, 0);
    DoubleVector high0 = limb.fma(b0, ROUND0);
    DoubleVector low0 = limb.fma(b0, ROUND0.sub(high0));
    DoubleVector high1 = limb.fma(b1, ROUND1);
    DoubleVector low1 = limb.fma(b1, ROUND1.sub(high1));
    DoubleVector high2 = limb.fma(b2, ROUND2);
    DoubleVector low2 = limb.fma(b2, ROUND2.sub(high2));
    DoubleVector high3 = limb.fma(b3, ROUND3);
    DoubleVector low3 = limb.fma(b3, ROUND3.sub(high3));
    DoubleVector high4 = limb.fma(b4, ROUND4);
    DoubleVector low4 = limb.fma(b4, ROUND4.sub(high4));
    DoubleVector high5 = limb.fma(b5, ROUND5);
    DoubleVector low5 = limb.fma(b5, ROUND5.sub(high5));
    for (int offset = LANES; offset < LENGTH; offset += LANES) {
      // Rotate b, so that limb * bK belongs to column K.
      DoubleVector next = b5.mul(WRAP);
      b5 = b4;
      b4 = b3;
      b3 = b2;
      b2 = b1;
      b1 = b0;
      b0 = next;
      limb = DoubleVector.fromArray(SPECIES, a, offset);
      next = limb.fma(b0, high0);
      low0 = low0.add(limb.fma(b0, high0.sub(next)));
      high0 = next;
      next = limb.fma(b1, high1);
      low1 = low1.add(limb.fma(b1, high1.sub(next)));
      high1 = next;
      next = limb.fma(b2, high2);
      low2 = low2.add(limb.fma(b2, high2.sub(next)));
      high2 = next;
      next = limb.fma(b3, high3);
      low3 = low3.add(limb.fma(b3, high3.sub(next)));
      high3 = next;
      next = limb.fma(b4, high4);
      low4 = low4.add(limb.fma(b4, high4.sub(next)));
      high4 = next;
      next = limb.fma(b5, high5);
      low5 = low5.add(limb.fma(b5, high5.sub(next)));
      high5 = next;
    }

    // Move each column's high part to the next limb, then carry once more.
    low0 = high5.sub(ROUND5).fma(WRAP, low0);
    low1 = high0.sub(ROUND0).add(low1);
    low2 = high1.sub(ROUND1).add(low2);
    low3 = high2.sub(ROUND2).add(low3);
    low4 = high3.sub(ROUND3).add(low4);
    low5 = high4.sub(ROUND4).add(low5);
    high0 = low0.add(ROUND0).sub(ROUND0);
    high1 = low1.add(ROUND1).sub(ROUND1);
    high2 = low2.add(ROUND2).sub(ROUND2);
    high3 = low3.add(ROUND3).sub(ROUND3);
    high4 = low4.add(ROUND4).sub(ROUND4);
    high5 = low5.add(ROUND5).sub(ROUND5);
    high5.fma(WRAP, low0.sub(high0)).intoArray(result, 0);
    low1.sub(high1).add(high0).intoArray(result, LANES);
    low2.sub(high2).add(high1).intoArray(result, 2 * LANES);
    low3.sub(high3).add(high2).intoArray(result, 3 * LANES);
    low4.sub(high4).add(high3).intoArray(result, 4 * LANES);
    low5.sub(high5).add(high4).intoArray(result, 5 * LANES);
  }

  /** Computes {@code result = a * a}. */
  static void square(double[] result, double[] a) {
    squareRepeatedly(result, a, 1);
  }

  /** Squares {@code count} times in registers, each time with 21 limb products instead of 36. */
  static void squareRepeatedly(double[] result, double[] a, int count) {
    DoubleVector a0 = DoubleVector.fromArray(SPECIES, a, 0);
    DoubleVector a1 = DoubleVector.fromArray(SPECIES, a, LANES);
    DoubleVector a2 = DoubleVector.fromArray(SPECIES, a, 2 * LANES);
    DoubleVector a3 = DoubleVector.fromArray(SPECIES, a, 3 * LANES);
    DoubleVector a4 = DoubleVector.fromArray(SPECIES, a, 4 * LANES);
    DoubleVector a5 = DoubleVector.fromArray(SPECIES, a, 5 * LANES);
    for (int i = 0; i < count; i++) {
      DoubleVector twice0 = a0.mul(TWO);
      DoubleVector twice1 = a1.mul(TWO);
      DoubleVector twice2 = a2.mul(TWO);
      DoubleVector twice3 = a3.mul(TWO);
      DoubleVector twice4 = a4.mul(TWO);
      DoubleVector wrapped3 = a3.mul(WRAP);
      DoubleVector wrapped4 = a4.mul(WRAP);
      DoubleVector wrapped5 = a5.mul(WRAP);
      DoubleVector next;

      DoubleVector high0 = a0.fma(a0, ROUND0);
      DoubleVector low0 = a0.fma(a0, ROUND0.sub(high0));
      next = twice1.fma(wrapped5, high0);
      low0 = low0.add(twice1.fma(wrapped5, high0.sub(next)));
      high0 = next;
      next = twice2.fma(wrapped4, high0);
      low0 = low0.add(twice2.fma(wrapped4, high0.sub(next)));
      high0 = next;
      next = a3.fma(wrapped3, high0);
      low0 = low0.add(a3.fma(wrapped3, high0.sub(next)));
      high0 = next;

      DoubleVector high1 = twice0.fma(a1, ROUND1);
      DoubleVector low1 = twice0.fma(a1, ROUND1.sub(high1));
      next = twice2.fma(wrapped5, high1);
      low1 = low1.add(twice2.fma(wrapped5, high1.sub(next)));
      high1 = next;
      next = twice3.fma(wrapped4, high1);
      low1 = low1.add(twice3.fma(wrapped4, high1.sub(next)));
      high1 = next;

      DoubleVector high2 = twice0.fma(a2, ROUND2);
      DoubleVector low2 = twice0.fma(a2, ROUND2.sub(high2));
      next = a1.fma(a1, high2);
      low2 = low2.add(a1.fma(a1, high2.sub(next)));
      high2 = next;
      next = twice3.fma(wrapped5, high2);
      low2 = low2.add(twice3.fma(wrapped5, high2.sub(next)));
      high2 = next;
      next = a4.fma(wrapped4, high2);
      low2 = low2.add(a4.fma(wrapped4, high2.sub(next)));
      high2 = next;

      DoubleVector high3 = twice0.fma(a3, ROUND3);
      DoubleVector low3 = twice0.fma(a3, ROUND3.sub(high3));
      next = twice1.fma(a2, high3);
      low3 = low3.add(twice1.fma(a2, high3.sub(next)));
      high3 = next;
      next = twice4.fma(wrapped5, high3);
      low3 = low3.add(twice4.fma(wrapped5, high3.sub(next)));
      high3 = next;

      DoubleVector high4 = twice0.fma(a4, ROUND4);
      DoubleVector low4 = twice0.fma(a4, ROUND4.sub(high4));
      next = twice1.fma(a3, high4);
      low4 = low4.add(twice1.fma(a3, high4.sub(next)));
      high4 = next;
      next = a2.fma(a2, high4);
      low4 = low4.add(a2.fma(a2, high4.sub(next)));
      high4 = next;
      next = a5.fma(wrapped5, high4);
      low4 = low4.add(a5.fma(wrapped5, high4.sub(next)));
      high4 = next;

      DoubleVector high5 = twice0.fma(a5, ROUND5);
      DoubleVector low5 = twice0.fma(a5, ROUND5.sub(high5));
      next = twice1.fma(a4, high5);
      low5 = low5.add(twice1.fma(a4, high5.sub(next)));
      high5 = next;
      next = twice2.fma(a3, high5);
      low5 = low5.add(twice2.fma(a3, high5.sub(next)));
      high5 = next;

      // Move each column's high part to the next limb, then carry once more.
      low0 = high5.sub(ROUND5).fma(WRAP, low0);
      low1 = high0.sub(ROUND0).add(low1);
      low2 = high1.sub(ROUND1).add(low2);
      low3 = high2.sub(ROUND2).add(low3);
      low4 = high3.sub(ROUND3).add(low4);
      low5 = high4.sub(ROUND4).add(low5);
      high0 = low0.add(ROUND0).sub(ROUND0);
      high1 = low1.add(ROUND1).sub(ROUND1);
      high2 = low2.add(ROUND2).sub(ROUND2);
      high3 = low3.add(ROUND3).sub(ROUND3);
      high4 = low4.add(ROUND4).sub(ROUND4);
      high5 = low5.add(ROUND5).sub(ROUND5);
      a0 = high5.fma(WRAP, low0.sub(high0));
      a1 = low1.sub(high1).add(high0);
      a2 = low2.sub(high2).add(high1);
      a3 = low3.sub(high3).add(high2);
      a4 = low4.sub(high4).add(high3);
      a5 = low5.sub(high5).add(high4);
    }
    a0.intoArray(result, 0);
    a1.intoArray(result, LANES);
    a2.intoArray(result, 2 * LANES);
    a3.intoArray(result, 3 * LANES);
    a4.intoArray(result, 4 * LANES);
    a5.intoArray(result, 5 * LANES);
  }
}
