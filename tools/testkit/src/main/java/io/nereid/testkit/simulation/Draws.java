package io.nereid.testkit.simulation;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. */
final class Draws {
  private Draws() {}

  static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  static Duration drawDuration(RandomGenerator random, Duration maximum) {
    return Duration.ofNanos(random.nextLong(maximum.toNanos() + 1));
  }

  /** Returns the time to the next event of a Poisson process. */
  static Duration drawGap(RandomGenerator random, int meanMillis) {
    return Duration.ofNanos((long) (-StrictMath.log(1 - random.nextDouble()) * meanMillis * 1e6));
  }
}
