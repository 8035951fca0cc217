package io.nereid.protocol.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.Writable;
import java.math.BigInteger;
import java.util.regex.Pattern;

/** A signed 128-bit integer, for cumulative totals. Arithmetic throws on overflow. */
public record Int128(long high, long low) implements Comparable<Int128>, Writable {
  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]{1,39}");

  public static final Int128 ZERO = new Int128(0, 0);
  public static final Codec<Int128> CUSTOM_CODEC =
      Codec.from((out, value) -> value.writeTo(out), Int128::read);

  /** Totals below 2^112 can be summed over every zone and link without overflow. */
  private static final int TOTAL_HIGH_BITS = 48;

  public static Int128 read(Decoder in) {
    int offset = in.skip(2 * Long.BYTES);
    return new Int128(in.getLong(offset), in.getLong(offset + Long.BYTES));
  }

  public static Int128 of(long value) {
    return new Int128(value >> 63, value);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Int128 parse(String decimal) {
    BigInteger value = DECIMAL.matcher(decimal).matches() ? new BigInteger(decimal) : null;
    if (value == null || value.bitLength() > 127) {
      throw new MalformedException("'" + decimal + "' is not a 128-bit decimal integer");
    }
    return new Int128(value.shiftRight(64).longValue(), value.longValue());
  }

  /** Checks that the untrusted field {@code name} is a cumulative total. */
  public void requireTotal(String name) {
    if (high >>> TOTAL_HIGH_BITS != 0) {
      throw new MalformedException(name + " is " + this + ", expected 0 to 2^112 - 1");
    }
  }

  public Int128 add(Int128 other) {
    long sum = low + other.low;
    long carry = Long.compareUnsigned(sum, low) < 0 ? 1 : 0;
    return new Int128(Math.addExact(Math.addExact(high, other.high), carry), sum);
  }

  public Int128 add(long other) {
    return add(of(other));
  }

  public Int128 subtract(Int128 other) {
    long borrow = Long.compareUnsigned(low, other.low) < 0 ? 1 : 0;
    return new Int128(
        Math.subtractExact(Math.subtractExact(high, other.high), borrow), low - other.low);
  }

  public Int128 subtract(long other) {
    return subtract(of(other));
  }

  public Int128 max(Int128 other) {
    return compareTo(other) >= 0 ? this : other;
  }

  public Int128 min(Int128 other) {
    return compareTo(other) <= 0 ? this : other;
  }

  public boolean isGreaterThan(Int128 other) {
    return compareTo(other) > 0;
  }

  public int signum() {
    return compareTo(ZERO);
  }

  public long toLongExact() {
    if (high != low >> 63) {
      throw new ArithmeticException(this + " does not fit 64 bits");
    }
    return low;
  }

  /** Returns the nearest 64-bit value, for a metric. */
  public long toLongSaturated() {
    return min(of(Long.MAX_VALUE)).max(of(Long.MIN_VALUE)).low;
  }

  public BigInteger toBigInteger() {
    return new BigInteger(CUSTOM_CODEC.encode(this));
  }

  @Override
  public Encoder writeTo(Encoder out) {
    return out.writeLong(high).writeLong(low);
  }

  @Override
  public int compareTo(Int128 other) {
    return high != other.high
        ? Long.compare(high, other.high)
        : Integer.signum(Long.compareUnsigned(low, other.low));
  }

  @JsonValue
  @Override
  public String toString() {
    return high == low >> 63 ? Long.toString(low) : toBigInteger().toString();
  }
}
