package io.nereid.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the simulation's checks can fail. */
@Execution(ExecutionMode.CONCURRENT)
class DefectTest {
  /**
   * Any change to the servers changes what a seed does, so later seeds stand in for the known one.
   */
  private static final int MAX_RUN_COUNT = 300;

  @ParameterizedTest
  @CsvSource({
    "SIGNING_BEFORE_COMMIT,                CommitThenSign,    2",
    "RELEASING_BEFORE_QUORUM,              StoreThenRelease,  2",
    "REPLICA_ACKNOWLEDGING_BEFORE_SYNC,    CommitThenSign,    2",
    "WATCHTOWER_ACKNOWLEDGING_BEFORE_SYNC, StoreThenRelease,  2",
    // A replica that meets a forked log usually throws before anyone signs twice.
    "NO_STARTUP_GUARD,                     NoEquivocation|NoException.*zone-.*(IndexOutOfBounds|replace a committed), 119806",
    "LINK_ENTRY_APPLIED_TWICE,             Conservation,      2",
    "READ_FROM_DEPOSED_LEADER,             LinearizableReads, 68159",
    "APPROVAL_WITHOUT_TOTALS,              ExactExits,        58",
    "RETIRED_KEY_TRUSTED,                  ExactExits|Settlement|ValidEvidence.*overpaid, 1",
    "NO_ACKNOWLEDGEMENT,                   NoAvoidableSeal,   58",
    "NO_FALLBACK,                          Settlement|Progress, 77",
    "PROVEN_DEBIT_NOT_NETTED,              Settlement,        77",
    "NO_DELIVERY,                          Settlement|Progress, 77",
    "DELIVERY_COUNTED_TWICE,               Settlement,        77",
    "RULES_CHANGE_BEFORE_LAST_UPGRADE,     RollingUpgrade,    125",
    "NO_READ_PRIORITIES,                   OverloadProgress,  158"
  })
  void catchesTheDefect(Defect defect, String violationRegex, long knownSeed) throws Exception {
    LongFunction<List<String>> listViolations = defect.loadSimulation();
    Predicate<String> isExpected = Pattern.compile("^(" + violationRegex + ")").asPredicate();

    long catchingSeed =
        LongStream.iterate(knownSeed, seed -> seed + 1)
            .filter(defect::isPromising)
            .limit(MAX_RUN_COUNT)
            .filter(seed -> listViolations.apply(seed).stream().anyMatch(isExpected))
            .findFirst()
            .orElseThrow(() -> new AssertionError(violationRegex + " did not catch " + defect));

    assertThat(SimulationRun.runSeed(catchingSeed, _ -> {}).violations())
        .as("seed %d without the defect", catchingSeed)
        .isEmpty();
  }

  /** About one selected seed in 25 catches each of these, which takes too long for every build. */
  @ParameterizedTest
  @EnabledIfSystemProperty(named = "nereid.rareDefects", matches = "true")
  @CsvSource({
    "SILENCE_PAYS,                         ExactExits|Settlement|ValidEvidence.*overpaid, 2204",
    "NO_LAST_BOOKS,                        Settlement,        2265",
    "DELIVERY_BEFORE_LINK_CLOSE,           Finality,          1452",
    "STALE_WATCHTOWER_READ,                ReadYourWrites|LinearizableReads, 452"
  })
  void catchesTheRareDefect(Defect defect, String violationRegex, long knownSeed) throws Exception {
    catchesTheDefect(defect, violationRegex, knownSeed);
  }

  @Test
  void rejectsAPatchWhoseTargetIsGone() {
    CodePatch patch = new CodePatch(Coverage.class.getName(), "add", "renamed", (_, _) -> {});

    assertThatThrownBy(() -> new PatchingClassLoader(List.of(patch)))
        .hasMessageContaining("Coverage.add has no call of renamed");
  }
}
