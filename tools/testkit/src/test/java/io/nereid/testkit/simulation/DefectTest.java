package io.nereid.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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
    "SIGNING_BEFORE_COMMIT,                CommitThenSign,    3",
    "SIGNING_BEFORE_COMMIT,                LedgerCommitThenSign, 3",
    "LEDGER_COPIES_RUN_ALONE,              OneLedgerBlockPerHeight, 3",
    "RELEASING_BEFORE_QUORUM,              StoreThenRelease,  3",
    "REPLICA_ACKNOWLEDGING_BEFORE_SYNC,    CommitThenSign,    3",
    "WATCHTOWER_ACKNOWLEDGING_BEFORE_SYNC, StoreThenRelease,  3",
    // A replica that meets a forked log usually throws before anyone signs twice.
    "NO_STARTUP_GUARD,                     NoEquivocation|NoException.*zone-.*(IndexOutOfBounds|replace a committed), 126830",
    "REVOCATION_FETCH_NEVER_ENDS,          SiteProgress,      4",
    "LINK_ENTRY_APPLIED_TWICE,             Conservation,      3",
    "READ_FROM_DEPOSED_LEADER,             LinearizableReads, 152134",
    "APPROVAL_WITHOUT_TOTALS,              ExactExits,        52",
    "RETIRED_KEY_TRUSTED,                  ExactExits|Settlement|ValidEvidence.*overpaid, 2952",
    "NO_ACKNOWLEDGEMENT,                   NoAvoidableSeal,   52",
    "NO_FALLBACK,                          Settlement|Progress, 305",
    "PROVEN_DEBIT_NOT_NETTED,              Settlement,        305",
    "NO_DELIVERY,                          Settlement|Progress, 305",
    "DELIVERY_COUNTED_TWICE,               Settlement,        305",
    "RULES_CHANGE_BEFORE_LAST_UPGRADE,     RollingUpgrade,    58",
    "GRANT_LIMITS_IGNORED,                 GrantLimits,       3",
    "DRAW_WITHOUT_SEARCH,                  DrawnOnce,         3",
    "UNPREPARED_DRAW_ACCEPTED,             InvalidNeverSigned, 3",
    "HOLDS_RESERVE_NOTHING,                HeldFunds,         3",
    "ONLY_FIRST_SPLIT_MEMBER_DEBITED,      AtomicSplits,      3",
    "NO_READ_PRIORITIES,                   OverloadProgress,  47"
  })
  void catchesTheDefect(Defect defect, String violationRegex, long knownSeed) throws Exception {
    LongFunction<List<String>> listViolations = defect.loadSimulation(null);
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

  @ParameterizedTest
  @CsvSource({
    "STALE_WATCHTOWER_READ,       LAGGING_WATCHTOWER,   ReadYourWrites|LinearizableReads",
    "SILENCE_PAYS,                EXIT_WITHOUT_LEDGER,  ExactExits",
    "NO_LAST_BOOKS,               UNRELEASED_BLOCKS,    NoAvoidableFallback",
    "DELIVERY_BEFORE_LINK_CLOSE,  CREDIT_ABOVE_BOOKS,   Finality",
    // A read of the truncated chain can end these two runs before their exits are checked.
    "ONE_ATTESTATION_SUFFICES,    LAGGING_ATTESTER,     ExactExits|ReadYourWrites",
    "SILENT_SLOT_COUNTED_AS_LOST, UNRECOVERED_ATTESTER, ExactExits|ReadYourWrites",
    "LOST_SLOT_KEEPS_KEY,         REVOKED_SLOT_KEYS,    ExactExits",
    "LOST_SLOT_IGNORED,           LOST_SLOT,            NoAvoidableFallback"
  })
  void catchesTheDefectInADirectedScenario(
      Defect defect, DirectedScenario scenario, String violationRegex) throws Exception {
    assertThat(scenario.runSeed(1).violations()).as("without the defect").isEmpty();
    assertThat(defect.loadSimulation(scenario).apply(1))
        .anyMatch(Pattern.compile("^(" + violationRegex + ")").asPredicate());
  }

  @Test
  void rejectsAPatchWhoseTargetIsGone() {
    CodePatch patch = new CodePatch(Coverage.class.getName(), "add", "renamed", (_, _) -> {});

    assertThatThrownBy(() -> new PatchingClassLoader(List.of(patch)))
        .hasMessageContaining("Coverage.add has no call of renamed");
  }
}
