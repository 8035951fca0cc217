package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.FieldKernels.LIMBS;
import static io.nereid.crypto.FieldKernels.getExponent;
import static io.nereid.crypto.ReferencePoint.P;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the floating-point field arithmetic with {@link BigInteger}, up to its limb bounds. */
class FieldTest {
  private static final int ITERATION_COUNT = 1500;

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 4", "4, 3", "1, 13", "13, 1"})
  void multipliesExactly(int firstMagnitude, int secondMagnitude) {
    double[] product = Field.create();
    for (int i = 0; i < ITERATION_COUNT; i++) {
      double[] a = drawElement(firstMagnitude);
      double[] b = drawElement(secondMagnitude);
      FieldKernels.multiply(product, a, b);
      assertIsProduct(product, a, b);
    }
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3"})
  void squaresExactly(int magnitude) {
    double[] square = Field.create();
    for (int i = 0; i < ITERATION_COUNT; i++) {
      double[] a = drawElement(magnitude);
      FieldKernels.square(square, a);
      assertIsProduct(square, a, a);
    }
  }

  @Test
  void squaresRepeatedlyLikeSingleSquarings() {
    double[] a = drawElement(3);
    double[] expected = a.clone();
    double[] actual = Field.create();
    for (int count = 1; count <= 125; count++) {
      FieldKernels.square(expected, expected);
      FieldKernels.squareRepeatedly(actual, a, count);
      assertThat(actual).as("count %d", count).isEqualTo(expected);
    }
  }

  @Test
  void reducesValuesNearMultiplesOfThePrime() {
    for (int multiple = -3; multiple <= 3; multiple++) {
      for (int offset = -40; offset <= 40; offset++) {
        double[] element = Field.create();
        element[(LIMBS - 1) * LANES] = multiple * 0x1p255;
        element[0] = offset - 19 * multiple;
        BigInteger expected = BigInteger.valueOf(offset).mod(P);
        assertThat(getReducedValue(element, 0)).isEqualTo(expected);
        assertThat(Field.isZero(element, 0)).isEqualTo(offset == 0);
        assertThat(Field.isOdd(element, 0)).isEqualTo(expected.testBit(0));
      }
    }
  }

  @Test
  void decodesWithMagnitudeOne() {
    double[] element = Field.create();
    for (int i = 0; i < ITERATION_COUNT; i++) {
      BigInteger value =
          i < 256 ? BigInteger.TWO.pow(i).subtract(BigInteger.ONE) : new BigInteger(256, random);
      Field.decodeLane(element, 0, Encodings.encode(value));
      assertLaneEquals(element, 0, value.clearBit(255));
    }
  }

  private static void assertIsProduct(double[] product, double[] a, double[] b) {
    for (int lane = 0; lane < LANES; lane++) {
      assertLaneEquals(product, lane, getValue(a, lane).multiply(getValue(b, lane)));
    }
  }

  private static void assertLaneEquals(double[] element, int lane, BigInteger expected) {
    assertThat(getValue(element, lane).mod(P)).isEqualTo(expected.mod(P));
    assertThat(getReducedValue(element, lane)).isEqualTo(expected.mod(P));
    for (int limb = 0; limb < LIMBS; limb++) {
      assertThat(Math.abs(element[limb * LANES + lane]))
          .isLessThanOrEqualTo(Math.scalb(1 + 0x1p-20, getExponent(limb + 1) - 1));
    }
  }

  /** Most lanes have every limb near its bound, and half of those have limbs of equal sign. */
  private double[] drawElement(int magnitude) {
    double[] element = Field.create();
    for (int lane = 0; lane < LANES; lane++) {
      boolean isExtreme = random.nextInt(4) > 0;
      boolean hasEqualSigns = random.nextBoolean();
      int sign = random.nextBoolean() ? 1 : -1;
      for (int limb = 0; limb < LIMBS; limb++) {
        long half = 1L << (getExponent(limb + 1) - getExponent(limb) - 1);
        long bound = magnitude * (half + (half >> 20));
        long value = bound - random.nextLong(isExtreme ? 1000 : bound);
        sign = hasEqualSigns || random.nextBoolean() ? sign : -sign;
        element[limb * LANES + lane] = Math.scalb((double) (sign * value), getExponent(limb));
      }
    }
    return element;
  }

  private static BigInteger getValue(double[] element, int lane) {
    BigInteger value = BigInteger.ZERO;
    for (int limb = 0; limb < LIMBS; limb++) {
      value = value.add(new BigDecimal(element[limb * LANES + lane]).toBigIntegerExact());
    }
    return value;
  }

  private static BigInteger getReducedValue(double[] element, int lane) {
    long[] limbs = Field.reduceLane(element, lane);
    BigInteger value = BigInteger.ZERO;
    for (int limb = 0; limb < LIMBS; limb++) {
      value = value.add(BigInteger.valueOf(limbs[limb]).shiftLeft(getExponent(limb)));
    }
    return value;
  }
}
