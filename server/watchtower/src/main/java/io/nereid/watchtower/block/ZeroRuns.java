package io.nereid.watchtower.block;

import io.nereid.protocol.codec.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A run-length encoding of zeros. The rest of a block is keys, hashes and signatures, so a general
 * compressor gains no more, and could not decode one entry alone (journal/block-log.md).
 *
 * <pre>
 * token = literal count, zero count, literals
 * </pre>
 *
 * <p>Each count is one byte. A zero count {@code n} above 127 stands for {@code 128 * (n - 127)}.
 */
final class ZeroRuns {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;
  private static final int TOKEN_BYTES = 2;
  private static final int MAX_LITERALS = 255;
  private static final int ZERO_UNIT = 128;

  /** A shorter run would not pay for its token. */
  private static final int MIN_RUN_BYTES = 3;

  /** No message is larger. */
  private static final int MAX_UNPACKED_BYTES = 256 << 20;

  private ZeroRuns() {}

  /** Returns the most that {@code rangeCount} ranges of {@code byteCount} bytes in all can take. */
  static int computeMaxBytes(int byteCount, int rangeCount) {
    return byteCount + TOKEN_BYTES * (byteCount / MAX_LITERALS + rangeCount);
  }

  /**
   * Encodes the range of {@code source} at {@code offset} of {@code target}, and returns its end.
   */
  static int pack(byte[] source, int from, int to, byte[] target, int offset) {
    int end = offset;
    for (int start = from; start < to; ) {
      int runStart = findRun(source, start, Math.min(to, start + MAX_LITERALS));
      int zeroCount = findRunEnd(source, runStart, to) - runStart;
      int unitCount = Math.min(zeroCount / ZERO_UNIT, ZERO_UNIT);
      target[end] = (byte) (runStart - start);
      target[end + 1] = (byte) (unitCount == 0 ? zeroCount : ZERO_UNIT - 1 + unitCount);
      System.arraycopy(source, start, target, end + TOKEN_BYTES, runStart - start);
      start = runStart + decodeZeroCount(target[end + 1]);
      end += TOKEN_BYTES + (target[end] & 0xff);
    }
    return end;
  }

  /** Returns the start of the first run of {@link #MIN_RUN_BYTES} zeros, or {@code to}. */
  private static int findRun(byte[] source, int from, int to) {
    int index = from;
    for (; index + Long.BYTES <= to; index += Long.BYTES - MIN_RUN_BYTES + 1) {
      long word = (long) WORD.get(source, index);
      // The top bit of each byte that is zero.
      long zeros = ~(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
      long runs = zeros & (zeros >>> Byte.SIZE) & (zeros >>> (2 * Byte.SIZE));
      if (runs != 0) {
        return index + Long.numberOfTrailingZeros(runs) / Byte.SIZE;
      }
    }
    for (; index + MIN_RUN_BYTES <= to; index++) {
      if ((source[index] | source[index + 1] | source[index + 2]) == 0) {
        return index;
      }
    }
    return to;
  }

  private static int findRunEnd(byte[] source, int from, int to) {
    int index = from;
    for (; index + Long.BYTES <= to; index += Long.BYTES) {
      long word = (long) WORD.get(source, index);
      if (word != 0) {
        return index + Long.numberOfTrailingZeros(word) / Byte.SIZE;
      }
    }
    while (index < to && source[index] == 0) {
      index++;
    }
    return index;
  }

  /** Decodes the tokens in the range of {@code source}. */
  static byte[] unpack(byte[] source, int from, int to) {
    long byteCount = 0;
    int index = from;
    for (; index + TOKEN_BYTES <= to; index += TOKEN_BYTES + (source[index] & 0xff)) {
      byteCount += (source[index] & 0xff) + decodeZeroCount(source[index + 1]);
    }
    if (index != to || byteCount > MAX_UNPACKED_BYTES) {
      throw new MalformedException(
          "packed bytes %d to %d end at %d and hold %d bytes"
              .formatted(from, to, index, byteCount));
    }
    byte[] target = new byte[(int) byteCount];
    int offset = 0;
    for (index = from; index < to; index += TOKEN_BYTES + (source[index] & 0xff)) {
      System.arraycopy(source, index + TOKEN_BYTES, target, offset, source[index] & 0xff);
      offset += (source[index] & 0xff) + decodeZeroCount(source[index + 1]);
    }
    return target;
  }

  private static int decodeZeroCount(byte count) {
    return count >= 0 ? count : ZERO_UNIT * ((count & 0xff) - ZERO_UNIT + 1);
  }
}
