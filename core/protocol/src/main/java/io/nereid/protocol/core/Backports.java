package io.nereid.protocol.core;

import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The methods of later Java versions that the modules for Java 17 need. */
public final class Backports {
  private Backports() {}

  /** Requires a positive {@code divisor}. */
  public static long ceilDiv(long dividend, long divisor) {
    return dividend / divisor + (dividend % divisor > 0 ? 1 : 0);
  }

  public static int ceilDiv(int dividend, int divisor) {
    return (int) ceilDiv((long) dividend, divisor);
  }

  public static long clamp(long value, long min, long max) {
    return Math.min(max, Math.max(value, min));
  }

  public static int clamp(long value, int min, int max) {
    return (int) clamp(value, (long) min, max);
  }

  public static <T> T getLast(List<T> list) {
    return list.get(list.size() - 1);
  }

  /** Splits {@code list} into copies of {@code size} elements; the last may be shorter. */
  public static <T> List<List<T>> partition(List<T> list, int size) {
    return IntStream.iterate(0, start -> start < list.size(), start -> start + size)
        .mapToObj(start -> List.copyOf(list.subList(start, Math.min(start + size, list.size()))))
        .toList();
  }

  public static void shuffle(List<?> list, RandomGenerator random) {
    for (int count = list.size(); count > 1; count--) {
      Collections.swap(list, count - 1, random.nextInt(count));
    }
  }

  public static <T> T removeFirst(Collection<T> ordered) {
    Iterator<T> iterator = ordered.iterator();
    T first = iterator.next();
    iterator.remove();
    return first;
  }
}
