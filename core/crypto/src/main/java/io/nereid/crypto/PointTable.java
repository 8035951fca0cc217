package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.FieldKernels.LIMBS;

import io.nereid.crypto.PointVector.Addend;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The multiples 0P to nP of each lane's point P. Entries are contiguous, because each lane reads a
 * different one. Any thread may read a table that is no longer filled.
 */
final class PointTable {
  private static final int ENTRY_LENGTH = 4 * LIMBS;

  private final int maxDigit;
  private final int laneLength;
  private final double[] entries;

  PointTable(int maxDigit) {
    this.maxDigit = maxDigit;
    laneLength = (maxDigit + 1) * ENTRY_LENGTH;
    entries = new double[LANES * laneLength];
    for (int offset = 0; offset < entries.length; offset += laneLength) {
      // The identity: Y + X = 1, Y - X = 1, 2Z = 2, 2dT = 0.
      entries[offset] = 1;
      entries[offset + LIMBS] = 1;
      entries[offset + 2 * LIMBS] = 2;
    }
  }

  /**
   * Returns the table for multiplying a point P by scalars that are split into {@code partCount}
   * parts: the point of lane i is [2^(256 (i mod partCount) / partCount)]P. Returns null if {@code
   * encodedPoint} is not on the curve.
   */
  static @Nullable PointTable precompute(byte[] encodedPoint, int maxDigit, int partCount) {
    PointDecoder decoder = new PointDecoder();
    decoder.setEncoding(0, encodedPoint);
    decoder.decode();
    if (!decoder.isOnCurve(0)) {
      return null;
    }
    PointVector current = new PointVector();
    PointVector shiftedPoints = new PointVector();
    decoder.copyTo(current);
    for (int part = 0; part < partCount; part++) {
      current.doubleRepeatedly(part > 0 ? 256 / partCount : 0);
      for (int lane = part; lane < LANES; lane += partCount) {
        shiftedPoints.copyLane(lane, current, 0);
      }
    }
    PointTable table = new PointTable(maxDigit);
    table.fill(shiftedPoints, new Addend(), new Addend());
    return table;
  }

  /** Returns the table of -B for radix-256 digits. */
  static PointTable precomputeNegatedBase(int partCount) {
    return Objects.requireNonNull(precompute(PointDecoder.NEGATED_BASE_POINT, 128, partCount));
  }

  /** Stores the multiples of {@code point}. Overwrites all three arguments. */
  void fill(PointVector point, Addend first, Addend multiple) {
    point.convertTo(first);
    store(1, first);
    for (int digit = 2; digit <= maxDigit; digit++) {
      point.add(first);
      point.convertTo(multiple);
      store(digit, multiple);
    }
  }

  /** Sets each lane of {@code addend} to {@code digits[offset + lane * stride]} times its point. */
  void select(Addend addend, byte[] digits, int offset, int stride) {
    for (int lane = 0; lane < LANES; lane++) {
      selectLane(addend, lane, lane, digits[offset + lane * stride]);
    }
  }

  /** Sets {@code lane} of {@code addend} to {@code digit} times the point of {@code sourceLane}. */
  void selectLane(Addend addend, int lane, int sourceLane, int digit) {
    int entry = sourceLane * laneLength + Math.abs(digit) * ENTRY_LENGTH;
    // Negation swaps Y + X with Y - X and negates T. A branch here would be unpredictable.
    int swapOffset = (digit >> 31) & LIMBS;
    double sign = (digit >> 31) | 1;
    for (int limb = 0; limb < LIMBS; limb++) {
      int index = limb * LANES + lane;
      addend.yPlusX[index] = entries[entry + swapOffset + limb];
      addend.yMinusX[index] = entries[entry + LIMBS - swapOffset + limb];
      addend.twiceZ[index] = entries[entry + 2 * LIMBS + limb];
      addend.scaledT[index] = entries[entry + 3 * LIMBS + limb] * sign;
    }
  }

  /**
   * Loads each cache line that {@link #selectLane} would read, and returns a value that depends on
   * them.
   */
  double prefetchEntry(int sourceLane, int digit) {
    int entry = sourceLane * laneLength + Math.abs(digit) * ENTRY_LENGTH;
    return entries[entry]
        + entries[entry + ENTRY_LENGTH / 3]
        + entries[entry + 2 * ENTRY_LENGTH / 3]
        + entries[entry + ENTRY_LENGTH - 1];
  }

  private void store(int digit, Addend addend) {
    for (int lane = 0; lane < LANES; lane++) {
      int entry = lane * laneLength + digit * ENTRY_LENGTH;
      for (int limb = 0; limb < LIMBS; limb++) {
        int index = limb * LANES + lane;
        entries[entry + limb] = addend.yPlusX[index];
        entries[entry + LIMBS + limb] = addend.yMinusX[index];
        entries[entry + 2 * LIMBS + limb] = addend.twiceZ[index];
        entries[entry + 3 * LIMBS + limb] = addend.scaledT[index];
      }
    }
  }
}
