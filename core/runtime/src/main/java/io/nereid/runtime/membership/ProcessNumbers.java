package io.nereid.runtime.membership;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * By member, the highest number that one of its processes is known to have taken, or 0. From the
 * top, a number has the generation of the member's key, a count of starts, and random bits, which
 * keep it unique even if a disk has lost the count.
 */
public record ProcessNumbers(List<Long> byMember) {
  public static final ProcessNumbers NONE = new ProcessNumbers(List.of());
  public static final int MAX_KEY_GENERATION = 1_023;

  private static final int RANDOM_BITS = 30;
  private static final int GENERATION_SHIFT = RANDOM_BITS + 23;

  public static int getKeyGeneration(long number) {
    return (int) (number >>> GENERATION_SHIFT);
  }

  /** Returns a number of {@code keyGeneration} above {@code highest}, or 0 if there is none. */
  static long drawNumber(int keyGeneration, long highest, RandomGenerator random) {
    long floor = Math.max(highest, (long) keyGeneration << GENERATION_SHIFT);
    long number = ((floor >>> RANDOM_BITS) + 1) << RANDOM_BITS | random.nextInt(1 << RANDOM_BITS);
    return getKeyGeneration(number) == keyGeneration ? number : 0;
  }

  public long get(int member) {
    return member < byMember.size() ? byMember.get(member) : 0;
  }

  public ProcessNumbers with(int member, long number) {
    return create(Math.max(byMember.size(), member + 1), it -> it == member ? number : get(it));
  }

  /** Returns whether no number of {@code other} is higher. */
  public boolean covers(ProcessNumbers other) {
    for (int member = 0; member < other.byMember.size(); member++) {
      if (other.get(member) > get(member)) {
        return false;
      }
    }
    return true;
  }

  public ProcessNumbers merge(ProcessNumbers other) {
    return create(
        Math.max(byMember.size(), other.byMember.size()), it -> Math.max(get(it), other.get(it)));
  }

  public ProcessNumbers retainMembers(IntPredicate isRetained) {
    return create(byMember.size(), it -> isRetained.test(it) ? get(it) : 0);
  }

  private static ProcessNumbers create(int memberCount, IntToLongFunction numberOfMember) {
    return new ProcessNumbers(
        IntStream.range(0, memberCount).mapToLong(numberOfMember).boxed().toList());
  }
}
