package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.Scalars.DIGIT_COUNT;

import io.nereid.crypto.PointVector.Addend;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Verifies many signatures with Straus's method, one independent equation in each lane.
 *
 * <p>Signatures are arranged in rows of one per lane. Each lane checks [8](sum of z (R + [k]A -
 * [S]B)) = 0 over its column, so all rows share the doublings. The coefficient z is 1 in the first
 * row and a secret random 126-bit integer in the others. A column of valid signatures always
 * passes, and any other passes with probability at most 2^-126.
 *
 * <p>The signatures of failed columns are checked again one row at a time, which is the exact
 * equation. No signature is processed more than twice, however many are forged.
 *
 * <p>Not thread-safe. The measurements are in journal/batch-verification.md.
 */
final class BatchVerifier {
  /**
   * Keeps the tables (28 KB for each row of 8 lanes) within the L2 cache, and the limbs of the sum
   * of z S from overflowing.
   */
  private static final int MAX_ROW_COUNT = 16;

  private static final PointTable NEGATED_BASE_TABLE = PointTable.precomputeNegatedBase(1);

  /** The points and scalars of one signature per lane. Unused lanes have all-zero digits. */
  private static final class Row {
    final PointTable keyTable = new PointTable(8);
    final PointTable commitmentTable = new PointTable(8);
    final byte[] keyDigits = new byte[LANES * DIGIT_COUNT];
    final byte[] commitmentDigits = new byte[LANES * DIGIT_COUNT];
  }

  /** One signature with well-formed encodings, and its result. */
  private static final class Item {
    final int index;
    final byte[] publicKey;
    final byte[] signature;
    final long[] challenge;
    boolean isOnCurve;

    Item(int index, byte[] publicKey, byte[] signature, long[] challenge) {
      this.index = index;
      this.publicKey = publicKey;
      this.signature = signature;
      this.challenge = challenge;
    }
  }

  private final MessageDigest sha512 = Scalars.createSha512();
  private final Coefficients coefficients = new Coefficients();
  private final List<Row> rows = new ArrayList<>();
  private final PointDecoder keyDecoder = new PointDecoder();
  private final PointDecoder commitmentDecoder = new PointDecoder();
  private final PointVector point = new PointVector();
  private final Addend addend = new Addend();
  private final Addend nextAddend = new Addend();
  private final byte[] baseDigits = new byte[LANES * DIGIT_COUNT];

  /** Applies the validity rule of {@link Ed25519} at each index of three equally long arrays. */
  boolean[] verify(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    List<Item> items = new ArrayList<>(messages.length);
    for (int i = 0; i < messages.length; i++) {
      if (Encodings.isWellFormed(publicKeys[i], signatures[i])) {
        long[] challenge =
            Scalars.computeChallenge(sha512, publicKeys[i], messages[i], signatures[i]);
        items.add(new Item(i, publicKeys[i], signatures[i], challenge));
      }
    }
    boolean[] results = new boolean[messages.length];
    List<Item> undecided = checkInChunks(items, MAX_ROW_COUNT * LANES, results);
    checkInChunks(undecided, LANES, results);
    return results;
  }

  /** Marks the items of passing columns as valid, and returns those that need an exact check. */
  private List<Item> checkInChunks(List<Item> items, int chunkSize, boolean[] results) {
    List<Item> undecided = new ArrayList<>();
    for (int start = 0; start < items.size(); start += chunkSize) {
      List<Item> chunk = items.subList(start, Math.min(start + chunkSize, items.size()));
      loadRows(chunk);
      computeSums((chunk.size() + LANES - 1) / LANES);
      for (int lane = 0; lane < Math.min(LANES, chunk.size()); lane++) {
        boolean passed = point.isIdentity(lane);
        boolean isExact = lane + LANES >= chunk.size();
        for (int i = lane; i < chunk.size(); i += LANES) {
          Item item = chunk.get(i);
          results[item.index] = item.isOnCurve && passed;
          if (item.isOnCurve && !passed && !isExact) {
            undecided.add(item);
          }
        }
      }
    }
    return undecided;
  }

  private void loadRows(List<Item> chunk) {
    long[][] baseScalars = new long[LANES][Coefficients.PRODUCT_LIMB_COUNT];
    long[][] drawn = coefficients.draw(Math.max(0, chunk.size() - LANES));
    for (int start = 0; start < chunk.size(); start += LANES) {
      if (rows.size() == start / LANES) {
        rows.add(new Row());
      }
      Row row = rows.get(start / LANES);
      List<Item> rowItems = chunk.subList(start, Math.min(start + LANES, chunk.size()));
      loadPoints(row, rowItems);
      Arrays.fill(row.keyDigits, (byte) 0);
      Arrays.fill(row.commitmentDigits, (byte) 0);
      for (int lane = 0; lane < rowItems.size(); lane++) {
        Item item = rowItems.get(lane);
        if (item.isOnCurve) {
          long[] coefficient = start == 0 ? new long[] {1} : drawn[start - LANES + lane];
          long[] keyScalar = Scalars.multiply(coefficient, item.challenge);
          Scalars.recodeRadix16(keyScalar, row.keyDigits, lane * DIGIT_COUNT);
          Scalars.recodeRadix16(coefficient, row.commitmentDigits, lane * DIGIT_COUNT);
          Scalars.multiplyAndAdd(baseScalars[lane], coefficient, Scalars.decodeS(item.signature));
        }
      }
    }
    for (int lane = 0; lane < LANES; lane++) {
      Scalars.recodeRadix256(Scalars.reduce(baseScalars[lane]), baseDigits, lane * DIGIT_COUNT);
    }
  }

  private void loadPoints(Row row, List<Item> rowItems) {
    for (int lane = 0; lane < rowItems.size(); lane++) {
      keyDecoder.setEncoding(lane, rowItems.get(lane).publicKey);
      commitmentDecoder.setEncoding(lane, rowItems.get(lane).signature);
    }
    keyDecoder.decode();
    commitmentDecoder.decode();
    for (int lane = 0; lane < rowItems.size(); lane++) {
      rowItems.get(lane).isOnCurve =
          keyDecoder.isOnCurve(lane) && commitmentDecoder.isOnCurve(lane);
    }
    keyDecoder.copyTo(point);
    row.keyTable.fill(point, addend, nextAddend);
    commitmentDecoder.copyTo(point);
    row.commitmentTable.fill(point, addend, nextAddend);
  }

  /** Leaves the left side of each lane's equation in {@link #point}. */
  private void computeSums(int rowCount) {
    point.setIdentity();
    for (int position = DIGIT_COUNT - 1; position >= 0; position--) {
      addDigits(position, rowCount);
      // After the last digit, three doublings multiply by the cofactor.
      point.doubleRepeatedly(position > 0 ? 4 : 3);
    }
  }

  private void addDigits(int position, int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      Row row = rows.get(i);
      addMultiple(row.keyTable, row.keyDigits, position);
      int coefficientDigitCount = i == 0 ? 1 : 2 * Coefficients.LENGTH;
      if (position < coefficientDigitCount) {
        addMultiple(row.commitmentTable, row.commitmentDigits, position);
      }
    }
    if (position % 2 == 0) {
      addMultiple(NEGATED_BASE_TABLE, baseDigits, position);
    }
  }

  private void addMultiple(PointTable table, byte[] digits, int position) {
    table.select(addend, digits, position, DIGIT_COUNT);
    point.add(addend);
  }
}
