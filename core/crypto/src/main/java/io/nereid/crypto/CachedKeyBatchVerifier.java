package io.nereid.crypto;

import static io.nereid.crypto.CachedKeyVerifier.DIGITS_PER_LANE;
import static io.nereid.crypto.CachedKeyVerifier.NEGATED_BASE_TABLE;
import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.Scalars.DIGIT_COUNT;

import io.nereid.crypto.PointVector.Addend;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one signature in each lane exactly, with the key tables of {@link CachedKeyVerifier}.
 * Each lane adds all parts of its own table, so the keys need neither decoding nor most doublings.
 * Not thread-safe.
 */
final class CachedKeyBatchVerifier {
  private final MessageDigest sha512 = Scalars.createSha512();
  private final PointDecoder decoder = new PointDecoder();
  private final PointVector point = new PointVector();
  private final PointVector commitments = new PointVector();
  private final Addend addend = new Addend();
  private final byte[] keyDigits = new byte[LANES * DIGIT_COUNT];
  private final byte[] baseDigits = new byte[LANES * DIGIT_COUNT];
  private final PointTable[] baseTables =
      Collections.nCopies(LANES, NEGATED_BASE_TABLE).toArray(PointTable[]::new);

  /** An unused lane keeps its earlier table and digits, and its result is ignored. */
  private final PointTable[] keyTables = baseTables.clone();

  /** Keeps the compiler from removing the loads of {@link #prefetchEntries}. */
  @SuppressWarnings("UnusedVariable")
  private double prefetchedSum;

  /**
   * Applies the validity rule at each index. {@code tableOfKey} returns null for a key that is not
   * on the curve.
   */
  boolean[] verify(
      byte[][] publicKeys,
      byte[][] messages,
      byte[][] signatures,
      Function<byte[], @Nullable PointTable> tableOfKey) {
    boolean[] results = new boolean[messages.length];
    int[] indices = new int[LANES];
    int laneCount = 0;
    for (int i = 0; i < messages.length; i++) {
      PointTable table =
          Encodings.isWellFormed(publicKeys[i], signatures[i])
              ? tableOfKey.apply(publicKeys[i])
              : null;
      if (table != null) {
        loadLane(laneCount, table, publicKeys[i], messages[i], signatures[i]);
        indices[laneCount++] = i;
      }
      if (laneCount == LANES || (laneCount > 0 && i == messages.length - 1)) {
        computeSums();
        for (int lane = 0; lane < laneCount; lane++) {
          results[indices[lane]] = decoder.isOnCurve(lane) && point.isIdentity(lane);
        }
        laneCount = 0;
      }
    }
    return results;
  }

  private void loadLane(
      int lane, PointTable table, byte[] publicKey, byte[] message, byte[] signature) {
    long[] challenge = Scalars.computeChallenge(sha512, publicKey, message, signature);
    Scalars.recodeRadix16(Scalars.reduce(challenge), keyDigits, lane * DIGIT_COUNT);
    Scalars.recodeRadix256(Scalars.decodeS(signature), baseDigits, lane * DIGIT_COUNT);
    decoder.setEncoding(lane, signature);
    keyTables[lane] = table;
    prefetchEntries(lane);
  }

  /**
   * The tables leave the CPU's cache between batches. These loads overlap, unlike the additions'.
   */
  private void prefetchEntries(int lane) {
    double sum = 0;
    for (int digit = 0; digit < DIGIT_COUNT; digit += 2) {
      int part = digit / DIGITS_PER_LANE;
      int index = lane * DIGIT_COUNT + digit;
      sum +=
          keyTables[lane].prefetchEntry(part, keyDigits[index])
              + keyTables[lane].prefetchEntry(part, keyDigits[index + 1])
              + NEGATED_BASE_TABLE.prefetchEntry(part, baseDigits[index]);
    }
    prefetchedSum = sum;
  }

  /** Leaves [8](R + [k]A - [S]B) in each lane of {@link #point}. */
  private void computeSums() {
    point.setIdentity();
    for (int position = DIGITS_PER_LANE - 1; position >= 0; position--) {
      addParts(keyTables, keyDigits, position);
      if (position % 2 == 0) {
        addParts(baseTables, baseDigits, position);
      }
      point.doubleRepeatedly(position > 0 ? 4 : 0);
    }
    decoder.decode();
    decoder.copyTo(commitments);
    commitments.convertTo(addend);
    point.add(addend);
    point.doubleRepeatedly(3);
  }

  private void addParts(PointTable[] tables, byte[] digits, int position) {
    for (int part = 0; part < LANES; part++) {
      for (int lane = 0; lane < LANES; lane++) {
        tables[lane].selectLane(
            addend, lane, part, digits[lane * DIGIT_COUNT + part * DIGITS_PER_LANE + position]);
      }
      point.add(addend);
    }
  }
}
