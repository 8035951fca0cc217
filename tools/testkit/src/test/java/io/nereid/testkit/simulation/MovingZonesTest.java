package io.nereid.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random faults and the whole workload, on seeds in which zones move. */
class MovingZonesTest {
  private static final long FIRST_SEED = Long.getLong("nereid.firstSeed", 1);
  private static final int SEED_COUNT = Integer.getInteger("nereid.seedCount", 8);

  @Test
  void keepsEveryPromiseWhileZonesMove() {
    boolean isTraced = SEED_COUNT == 1;
    List<RunResult> results =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(
                seed -> SimulationRun.runMoves(seed, isTraced ? System.out::println : _ -> {}))
            .toList();

    assertThat(
            results.stream()
                .filter(it -> !it.violations().isEmpty())
                .map(it -> "seed " + it.seed() + ": " + it.violations().getFirst()))
        .isEmpty();
    for (String counter : List.of("move.to_new_group", "move.to_other_group")) {
      assertThat(results.stream().mapToLong(it -> it.coverage().getOrDefault(counter, 0L)).sum())
          .as(counter)
          .isPositive();
    }
  }
}
