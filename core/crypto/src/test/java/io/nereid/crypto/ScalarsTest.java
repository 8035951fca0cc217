package io.nereid.crypto;

import static io.nereid.crypto.ReferencePoint.L;
import static io.nereid.crypto.Scalars.DIGIT_COUNT;
import static java.math.BigInteger.ONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Random;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScalarsTest {
  private final Random random = new Random(1);

  @ParameterizedTest(name = "{2} products of {0} by {1} bytes")
  @CsvSource({"16, 64, 1", "16, 32, 16", "8, 64, 1", "32, 32, 1"})
  void reducesAndRecodesSumsOfProducts(int firstLength, int secondLength, int termCount) {
    for (int i = 0; i < 10_000; i++) {
      long[] sum = new long[toLimbs(ONE, firstLength).length + toLimbs(ONE, secondLength).length];
      BigInteger expected = BigInteger.ZERO;
      for (int term = 0; term < termCount; term++) {
        BigInteger a = drawInteger(8 * firstLength);
        BigInteger b = drawInteger(8 * secondLength);
        Scalars.multiplyAndAdd(sum, toLimbs(a, firstLength), toLimbs(b, secondLength));
        expected = expected.add(a.multiply(b));
      }
      long[] reduced = Scalars.reduce(sum);
      byte[] digits = new byte[DIGIT_COUNT];
      Scalars.recodeRadix16(reduced, digits, 0);
      assertThat(evaluateDigits(digits, 1, 8).mod(L)).isEqualTo(expected.mod(L));
      Scalars.recodeRadix256(reduced, digits, 0);
      assertThat(evaluateDigits(digits, 2, 128).mod(L)).isEqualTo(expected.mod(L));
    }
  }

  @Test
  void findsAHalfLengthFractionOrNone() {
    int foundCount = 0;
    for (int i = 0; i < 20_000; i++) {
      BigInteger scalar = drawInteger(254);
      ScalarFraction fraction = ScalarFraction.find(toLimbs(scalar, 32));
      if (fraction != null) {
        foundCount++;
        BigInteger numerator = evaluateLowDigits(fraction.numerator());
        BigInteger denominator = evaluateLowDigits(fraction.denominator());
        assertThat(denominator).isNotZero();
        assertThat(denominator.multiply(scalar).mod(L)).isEqualTo(numerator.mod(L));
      }
    }
    // Large powers of two have quotients above the limit.
    assertThat(foundCount).isBetween(15_000, 19_999);
  }

  private static BigInteger evaluateLowDigits(long[] limbs) {
    byte[] digits = new byte[DIGIT_COUNT];
    Scalars.recodeRadix16(limbs, digits, 0);
    assertThat(Arrays.copyOfRange(digits, DIGIT_COUNT / 2, DIGIT_COUNT)).containsOnly(0);
    return evaluateDigits(digits, 1, 8);
  }

  /** Favors values with long carry chains: near powers of two and near multiples of L. */
  private BigInteger drawInteger(int bitCount) {
    BigInteger uniform = new BigInteger(bitCount, random);
    BigInteger center =
        switch (random.nextInt(4)) {
          case 0 -> BigInteger.ZERO;
          case 1 -> ONE.shiftLeft(random.nextInt(bitCount));
          case 2 -> uniform.subtract(uniform.mod(L));
          default -> uniform;
        };
    return center.add(BigInteger.valueOf(random.nextInt(-1, 2))).mod(ONE.shiftLeft(bitCount));
  }

  private static long[] toLimbs(BigInteger value, int length) {
    return Scalars.decode(
        Arrays.reverse(BigIntegers.asUnsignedByteArray(length, value)), 0, length);
  }

  private static BigInteger evaluateDigits(byte[] digits, int step, int maxDigit) {
    BigInteger value = BigInteger.ZERO;
    int maxAbsoluteDigit = 0;
    for (int i = 0; i < DIGIT_COUNT; i += step) {
      maxAbsoluteDigit = Math.max(maxAbsoluteDigit, Math.abs(digits[i]));
      value = value.add(BigInteger.valueOf(digits[i]).shiftLeft(4 * i));
    }
    assertThat(maxAbsoluteDigit).isLessThanOrEqualTo(maxDigit);
    return value;
  }
}
