package io.nereid.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the simulation's checks can fail. */
class DefectTest {
  /**
   * Any change to the servers changes what a seed does, so later seeds stand in for the known one.
   */
  private static final int MAX_RUN_COUNT = 600;

  @ParameterizedTest
  @CsvSource({
    "SIGNING_BEFORE_COMMIT,                CommitThenSign,    1",
    "RELEASING_BEFORE_QUORUM,              StoreThenRelease,  1",
    "REPLICA_ACKNOWLEDGING_BEFORE_SYNC,    CommitThenSign,    1",
    "WATCHTOWER_ACKNOWLEDGING_BEFORE_SYNC, StoreThenRelease,  1",
    "NO_STARTUP_GUARD,                     NoEquivocation,    16",
    "LINK_ENTRY_APPLIED_TWICE,             Conservation,      1",
    "READ_FROM_DEPOSED_LEADER,             LinearizableReads, 12",
    "NO_CHALLENGE,                         ExactExits,        13"
  })
  void catchesTheDefect(Defect defect, String invariant, long knownSeed) throws Exception {
    LongFunction<List<String>> listViolatedInvariants = defect.loadSimulation();

    long catchingSeed =
        LongStream.range(knownSeed, knownSeed + MAX_RUN_COUNT)
            .filter(seed -> listViolatedInvariants.apply(seed).contains(invariant))
            .findFirst()
            .orElseThrow(() -> new AssertionError(invariant + " did not catch " + defect));

    assertThat(SimulationRun.runSeed(catchingSeed, _ -> {}).violations())
        .as("seed %d without the defect", catchingSeed)
        .isEmpty();
  }

  @Test
  void rejectsAPatchWhoseTargetIsGone() {
    CodePatch patch = new CodePatch(Coverage.class.getName(), "add", "renamed", (_, _) -> {});

    assertThatThrownBy(() -> new PatchingClassLoader(List.of(patch)))
        .hasMessageContaining("Coverage.add has no call of renamed");
  }
}
