package io.nereid.testrunner;

import java.time.Duration;

/**
 * What a test class or file needs.
 *
 * @param seconds its duration if it is not split
 * @param cores the CPUs to which each shard is confined
 * @param shardCount the largest number of jobs into which its tests are split
 */
record Cost(int seconds, int cores, int shardCount) {
  private static final Duration MIN_TIMEOUT = Duration.ofMinutes(10);

  /** Covers a machine that is several times slower than the one that was measured. */
  private static final int TIMEOUT_FACTOR = 4;

  /** Each shard repeats the class's set-up, which gains nothing if they would run in turn. */
  Cost splitAcross(int coreCount) {
    int count = coreCount >= 2 * cores ? shardCount : 1;
    return new Cost(Math.ceilDiv(seconds, count), Math.min(cores, coreCount), count);
  }

  Duration getTimeout() {
    return MIN_TIMEOUT.plusSeconds((long) TIMEOUT_FACTOR * seconds);
  }
}
