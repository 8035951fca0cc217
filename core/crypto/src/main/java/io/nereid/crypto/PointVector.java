package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.addAndSubtract;
import static io.nereid.crypto.FieldKernels.multiply;
import static io.nereid.crypto.FieldKernels.square;

/**
 * One mutable curve point in each lane, in the extended coordinates of Hisil, Wong, Carter and
 * Dawson (2008), whose formulas are complete on this curve. Bracketed numbers in comments are the
 * magnitudes of {@link FieldKernels}. Not thread-safe.
 */
final class PointVector {
  /** The form in which points are added: Y + X [2], Y - X [2], 2Z [2] and 2dT [1]. */
  static final class Addend {
    final double[] yPlusX = Field.create();
    final double[] yMinusX = Field.create();
    final double[] twiceZ = Field.create();
    final double[] scaledT = Field.create();
  }

  private final double[] x = Field.create();
  private final double[] y = Field.create();
  private final double[] z = Field.create();

  // T = e * h [3, 2]. Doublings do not read T, so it is computed on demand.
  private final double[] e = Field.create();
  private final double[] h = Field.create();

  private final double[] a = Field.create();
  private final double[] b = Field.create();
  private final double[] c = Field.create();
  private final double[] d = Field.create();
  private final double[] f = Field.create();
  private final double[] g = Field.create();

  void setIdentity() {
    setAffine(Field.ZERO, Field.ONE);
  }

  /** Sets the points from coordinates of magnitude 1. */
  void setAffine(double[] affineX, double[] affineY) {
    Field.copy(x, affineX);
    Field.copy(y, affineY);
    Field.copy(z, Field.ONE);
    Field.copy(e, affineX);
    Field.copy(h, affineY);
  }

  void copyLane(int lane, PointVector source, int sourceLane) {
    Field.copyLane(x, lane, source.x, sourceLane);
    Field.copyLane(y, lane, source.y, sourceLane);
    Field.copyLane(z, lane, source.z, sourceLane);
    Field.copyLane(e, lane, source.e, sourceLane);
    Field.copyLane(h, lane, source.h, sourceLane);
  }

  void convertTo(Addend addend) {
    addAndSubtract(addend.yPlusX, addend.yMinusX, y, x);
    addAndSubtract(addend.twiceZ, a, z, z);
    multiply(a, e, h);
    multiply(addend.scaledT, a, Field.TWICE_D);
  }

  void add(Addend addend) {
    multiply(d, z, addend.twiceZ);
    finishAddition(addend);
  }

  /** Adds points whose Z is 1, without reading {@code addend.twiceZ}. */
  void addAffine(Addend addend) {
    addAndSubtract(d, a, z, z); // [2]
    finishAddition(addend);
  }

  private void finishAddition(Addend addend) {
    multiply(c, e, h);
    addAndSubtract(b, a, y, x);
    multiply(b, b, addend.yPlusX);
    multiply(a, a, addend.yMinusX);
    multiply(c, c, addend.scaledT);
    addAndSubtract(h, e, b, a); // [2, 2]
    addAndSubtract(g, f, d, c); // [3, 3]
    computeCoordinates();
  }

  /** Multiplies the points by 2^{@code count}. */
  void doubleRepeatedly(int count) {
    for (int i = 0; i < count; i++) {
      addAndSubtract(d, f, x, y);
      square(a, x);
      square(b, y);
      square(c, z);
      square(d, d);
      addAndSubtract(h, g, b, a); // [2, 2]
      addAndSubtract(c, a, c, c); // [2]
      addAndSubtract(a, e, d, h); // [3]
      addAndSubtract(a, f, c, g); // [4]
      computeCoordinates();
    }
  }

  /** Returns whether a lane holds the identity. The invalid triple (0, 0, 0) is not. */
  boolean isIdentity(int lane) {
    addAndSubtract(a, b, y, z);
    return Field.isZero(x, lane) && Field.isZero(b, lane) && !Field.isZero(z, lane);
  }

  private void computeCoordinates() {
    multiply(x, e, f); // At most [3] * [4], within the limit of 13.
    multiply(y, g, h);
    multiply(z, f, g);
  }
}
