package io.nereid.protocol.core;

import io.nereid.protocol.codec.MalformedException;

/** Range checks on untrusted fields. */
public final class Ranges {
  private Ranges() {}

  /** Returns {@code value} if it is between {@code min} and {@code max} inclusive. */
  public static long require(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new MalformedException(name + " is " + value + ", expected " + min + " to " + max);
    }
    return value;
  }

  /** Like {@link #require}, for the decimal {@code text} of a path or query parameter. */
  public static long parse(String name, String text, long min, long max) {
    try {
      return require(name, Long.parseLong(text), min, max);
    } catch (NumberFormatException e) {
      throw new MalformedException(name + " is '" + text + "', expected an integer");
    }
  }

  public static void requirePositive(String name, long value) {
    require(name, value, 1, Long.MAX_VALUE);
  }

  public static void requireNonNegative(String name, long value) {
    require(name, value, 0, Long.MAX_VALUE);
  }
}
