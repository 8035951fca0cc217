package io.nereid.crypto;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.Optional;

/** Affine curve arithmetic on {@link BigInteger}, for constructing signatures. Slow and simple. */
record ReferencePoint(BigInteger x, BigInteger y) {
  static final BigInteger P = TWO.pow(255).subtract(BigInteger.valueOf(19));
  static final BigInteger L =
      TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger D =
      divide(BigInteger.valueOf(-121665), BigInteger.valueOf(121666));

  static final ReferencePoint IDENTITY = new ReferencePoint(ZERO, ONE);
  static final ReferencePoint BASE =
      findWithY(divide(BigInteger.valueOf(4), BigInteger.valueOf(5))).orElseThrow();

  /** A point of order 8. */
  static final ReferencePoint TORSION = findTorsionGenerator();

  /** Returns the point with this {@code y} and an even x, if there is one. */
  static Optional<ReferencePoint> findWithY(BigInteger y) {
    BigInteger xSquared = divide(y.pow(2).subtract(ONE), D.multiply(y.pow(2)).add(ONE));
    BigInteger x = xSquared.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
    if (!x.modPow(TWO, P).equals(xSquared)) {
      x = x.multiply(TWO.modPow(P.shiftRight(2), P)).mod(P);
    }
    return x.modPow(TWO, P).equals(xSquared)
        ? Optional.of(new ReferencePoint(x.testBit(0) ? P.subtract(x) : x, y))
        : Optional.empty();
  }

  ReferencePoint add(ReferencePoint other) {
    BigInteger xx = x.multiply(other.x);
    BigInteger yy = y.multiply(other.y);
    BigInteger product = D.multiply(xx).multiply(yy);
    return new ReferencePoint(
        divide(x.multiply(other.y).add(y.multiply(other.x)), ONE.add(product)),
        divide(yy.add(xx), ONE.subtract(product)));
  }

  ReferencePoint multiply(BigInteger scalar) {
    ReferencePoint result = IDENTITY;
    for (int bit = scalar.bitLength() - 1; bit >= 0; bit--) {
      result = result.add(result);
      result = scalar.testBit(bit) ? result.add(this) : result;
    }
    return result;
  }

  ReferencePoint multiply(int scalar) {
    return multiply(BigInteger.valueOf(scalar));
  }

  byte[] encode() {
    return Encodings.encode(x.testBit(0) ? y.setBit(255) : y);
  }

  private static BigInteger divide(BigInteger numerator, BigInteger denominator) {
    return numerator.multiply(denominator.modInverse(P)).mod(P);
  }

  private static ReferencePoint findTorsionGenerator() {
    for (BigInteger y = TWO; ; y = y.add(ONE)) {
      ReferencePoint torsion = findWithY(y).orElse(IDENTITY).multiply(L);
      if (!torsion.multiply(4).equals(IDENTITY)) {
        return torsion;
      }
    }
  }
}
