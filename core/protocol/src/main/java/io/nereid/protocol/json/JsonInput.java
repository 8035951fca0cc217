package io.nereid.protocol.json;

import io.nereid.protocol.codec.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A position in an untrusted JSON document, from which only canonical tokens are read. */
final class JsonInput {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** A number of this many digits is below 2^64, so an overflow makes it negative. */
  private static final int MAX_DIGITS = 19;

  private final byte[] json;
  private int position;

  JsonInput(byte[] json) {
    this.json = json;
  }

  /** Spreads four bytes to the eight lanes of a word, and converts them to digits together. */
  static long formatHex(int value) {
    long lanes = Integer.toUnsignedLong(value);
    lanes = (lanes | lanes << 16) & 0x0000ffff0000ffffL;
    lanes = (lanes | lanes << 8) & 0x00ff00ff00ff00ffL;
    lanes = (lanes | lanes << 4) & 0x0f0f0f0f0f0f0f0fL;
    long letterFlags = ((lanes + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
    return lanes + 0x3030303030303030L + letterFlags * ('a' - '0' - 10);
  }

  boolean isAtEnd() {
    return position == json.length;
  }

  /** Consumes {@code expected} if it is next. */
  boolean trySkip(char expected) {
    boolean isNext = position < json.length && json[position] == expected;
    position += isNext ? 1 : 0;
    return isNext;
  }

  /** Consumes the bytes of {@code expected} from {@code offset}, if they are next. */
  boolean trySkip(byte[] expected, int offset) {
    int end = position + expected.length - offset;
    boolean isNext =
        end <= json.length && Arrays.equals(json, position, end, expected, offset, expected.length);
    position = isNext ? end : position;
    return isNext;
  }

  /** Copies the {@code byteCount} bytes, a multiple of 4, of a lower-case hexadecimal string. */
  boolean copyHex(int byteCount, Encoder out) {
    if (!trySkip('"') || json.length - position < 2 * byteCount) {
      return false;
    }
    for (int end = position + 2 * byteCount; position < end; position += Long.BYTES) {
      long digits = (long) LONG.get(json, position);
      long lanes = (digits & 0x0f0f0f0f0f0f0f0fL) + (digits >>> 6 & 0x0101010101010101L) * 9;
      lanes = (lanes | lanes >>> 4) & 0x00ff00ff00ff00ffL;
      lanes = (lanes | lanes >>> 8) & 0x0000ffff0000ffffL;
      int value = (int) (lanes | lanes >>> 16);
      if (formatHex(value) != digits) {
        return false;
      }
      out.writeInt(value);
    }
    return trySkip('"');
  }

  /** Returns a decimal number without a sign or a leading zero, or else a negative value. */
  long readNumber() {
    if (trySkip('0')) {
      return 0;
    }
    int start = position;
    int limit = Math.min(json.length, start + MAX_DIGITS);
    long value = 0;
    while (position < limit && json[position] >= '0' && json[position] <= '9') {
      value = 10 * value + json[position++] - '0';
    }
    return position == start ? -1 : value;
  }

  /** Like {@link #readNumber}, for a number in a string. Consumes nothing if it fails. */
  long readQuotedNumber() {
    int start = position;
    long value = trySkip('"') ? readNumber() : -1;
    if (value >= 0 && trySkip('"')) {
      return value;
    }
    position = start;
    return -1;
  }

  /** Returns a string of printable ASCII without an escape sequence, or null. */
  @Nullable String readPlainString() {
    if (!trySkip('"')) {
      return null;
    }
    int start = position;
    while (position < json.length && isPlain(json[position])) {
      position++;
    }
    int length = position - start;
    return trySkip('"') ? new String(json, start, length, StandardCharsets.ISO_8859_1) : null;
  }

  /** Returns whether {@code character} stands for itself in a string. */
  static boolean isPlain(int character) {
    return character >= ' ' && character <= '~' && character != '"' && character != '\\';
  }
}
