package io.nereid.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Simulation;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The seeds that CI runs. docs/simulation.md describes longer runs. */
class SimulationTest {
  private static final int RUN_COUNT = 80;

  /**
   * Seeds that failed on earlier code. A change to the workload or the servers changes what a seed
   * does, so they no longer replay those failures, and only add random runs. The regression tests
   * are the directed ones in journal/bugs-found-by-simulation.md.
   */
  static LongStream listAdditionalSeeds() {
    return LongStream.of(
        415, 542, 841, 1159, 1339, 1367, 1466, 5831, 7583, 22630, 22767, 30667, 30963, 31813,
        1015610, 1017640, 1018075, 1034581, 1035453, 1037428, 1037748, 1050031, 1051404, 1067203,
        1070054, 1071224, 1086248, 1087976, 2058357, 2095882, 3000401, 3000439, 3000611, 3031339,
        3034550, 3039547, 3041252, 3043199, 3046859, 3048664, 3048997, 3050218, 3053694, 3054863,
        3055457, 3058488, 3058769, 3059038, 3063919, 3065234, 3043743, 3055300, 50005382, 91088811,
        91099830, 94401048, 94407710, 5100076, 162, 7000582, 1834);
  }

  /** A change to the workload can shift this seed, which then needs a directed test instead. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-ledger-leader-keeps-unreadable-block.md",
      withExceptions = AssertionError.class)
  void servesALedgerBlockThatOnlyTheLeaderCannotRead() {
    assertThat(SeedRunner.runSeeds(400_043_276, 1, 1, _ -> {}, _ -> {}).failures()).isEmpty();
  }

  @Test
  void keepsThePromisesAndReachesEveryFaultAndRecoveryPath() {
    SimulationReport report = SeedRunner.runSeeds(1, RUN_COUNT, 2, _ -> {}, _ -> {});

    assertThat(report.failures()).isEmpty();
    assertThat(report.coverage())
        .containsKeys(listNames("fault", Fault.values()))
        .containsKeys(listNames("incident", Scenario.Incident.values()))
        .containsKeys(
            "audit.verified",
            "attack.forged_evidence",
            "claim.attested",
            "claim.closing",
            "claim.payments",
            "draw.duplicates",
            "draw.ended.hold",
            "draw.ended.mandate",
            "draw.logged.device",
            "draw.overdraft.insufficient_funds",
            "draw.result.final",
            "draw.result.grant_ended",
            "draw.result.grant_limit",
            "draw.result.unknown",
            "grant.feed_blocks",
            "grant.final_splits",
            "grant.freezes",
            "grant.payment.final",
            "grant.refused.channel_frozen",
            "grant.refused.grant_limit",
            "grant.policy_limits",
            "grant.revoked",
            "grant.split_members",
            "incident.history_loss",
            "overload.pages_refused",
            "zone.rules_upgrades",
            "ledger.fallbacks",
            "ledger.blocks_fetched",
            "ledger.reloads",
            "claim.challenge",
            "claim.lastbooks",
            "claim.withdrawal",
            "ledger.exits_paid",
            "ledger.deliveries",
            "ledger.seals",
            "outcome.conflict",
            "payment.final",
            "raft.clean_restarts_with_peer_down",
            "raft.snapshots_installed",
            "response.gateway",
            "site.empty_disk",
            "site.old_disk",
            "site.outages",
            "site.overlapping_failures",
            "site.power_loss",
            "gateway.pages_direct",
            "damaged_file.ledger",
            "watchtower.blocks_repaired",
            "watchtower.index_bytes_archived",
            "zone.link_pulls",
            "zone.recipient_queries",
            "zone.rebuilds");
  }

  @ParameterizedTest
  @MethodSource("listAdditionalSeeds")
  void keepsThePromisesOnAnAdditionalSeed(long seed) {
    assertThat(SimulationRun.runSeed(seed, _ -> {}).violations()).isEmpty();
  }

  @Test
  void settlesALostZoneThatEveryOwnerHasLeft() {
    // Any change to the servers or the faults alters a run, so the seed is searched for.
    assertThat(
            LongStream.iterate(1, seed -> seed + 1)
                .filter(SimulationTest::mayEmptyItsZone)
                .limit(150)
                .mapToObj(seed -> SimulationRun.runSeed(seed, _ -> {}))
                .filter(
                    result ->
                        !result.violations().isEmpty()
                            || result.coverage().containsKey("incident.decommissioning"))
                .findFirst())
        .hasValueSatisfying(result -> assertThat(result.violations()).isEmpty());
  }

  private static boolean mayEmptyItsZone(long seed) {
    Scenario scenario = Scenario.draw(new Simulation(seed).getRandom());
    return scenario.incidents().equals(List.of(Scenario.Incident.DESTRUCTION))
        && scenario.walletsPerZone() == 1
        && scenario.minRoundCount() == 1
        && scenario.hasExits();
  }

  private static String[] listNames(String prefix, Enum<?>[] values) {
    return Stream.of(values)
        .map(value -> prefix + "." + value.name().toLowerCase(Locale.ROOT))
        .toArray(String[]::new);
  }
}
