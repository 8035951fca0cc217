package io.nereid.testkit.simulation;

import io.nereid.harness.SimulatedCluster;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** States that random faults rarely reach. The seed decides only the keys and the delays. */
enum DirectedScenario {
  LAGGING_WATCHTOWER(1, FaultScripts::readFromLaggingWatchtower),
  EXIT_WITHOUT_LEDGER(1, FaultScripts::exitWhileServersLackLedger),
  UNRELEASED_BLOCKS(1, FaultScripts::sealWithUnreleasedBlocks),
  CREDIT_ABOVE_BOOKS(2, FaultScripts::sealSenderBeforeRecipientBooks),
  LAGGING_ATTESTER(1, FaultScripts::attestFromLaggingWatchtower),
  UNRECOVERED_ATTESTER(1, FaultScripts::attestFromLaggingAndEmptyWatchtowers),
  LOST_SLOT(1, FaultScripts::declareSlotLost),
  REVOKED_SLOT_KEYS(1, FaultScripts::attestWithRevokedKeys);

  private final int zoneCount;

  @SuppressWarnings("ImmutableEnumChecker") // A method reference has no state.
  private final Consumer<FaultScripts> script;

  DirectedScenario(int zoneCount, Consumer<FaultScripts> script) {
    this.zoneCount = zoneCount;
    this.script = script;
  }

  RunResult runSeed(long seed) {
    Scenario scenario =
        new Scenario(
            SimulatedCluster.Options.ofZones(zoneCount)
                .withWatchtowers(3 * zoneCount)
                .withBlockIntervalMillis(250)
                .withChallengeWindow(FaultScripts.WINDOW),
            ZoneOptions.DEFAULT,
            StoreOptions.DEFAULT,
            NetworkConditions.RELIABLE,
            SimulatedDrive.DEFAULT_LATENCY,
            /* walletsPerZone= */ 2,
            /* paymentGapMillis= */ 0,
            /* faultGapMillis= */ 0,
            List.of(),
            /* minRoundCount= */ 0,
            Collections.nCopies(zoneCount, Scenario.Incident.NONE),
            /* losesWatchtower= */ false,
            /* hasExits= */ false,
            /* hasReadFlood= */ false);
    return SimulationRun.runScript(
        seed, scenario, controls -> script.accept(new FaultScripts(controls)));
  }
}
