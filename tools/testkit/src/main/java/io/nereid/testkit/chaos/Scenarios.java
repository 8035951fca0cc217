package io.nereid.testkit.chaos;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.nereid.simulator.FileFault;
import io.nereid.testkit.chaos.exit.ExitOptions;
import io.nereid.testkit.chaos.exit.ExitScenarios;
import io.nereid.testkit.chaos.fault.ColdPeak;
import io.nereid.testkit.chaos.fault.DiskFaults;
import io.nereid.testkit.chaos.fault.Dust;
import io.nereid.testkit.chaos.fault.HotZone;
import io.nereid.testkit.chaos.fault.LastingFaults;
import io.nereid.testkit.chaos.fault.LostSite;
import io.nereid.testkit.chaos.fault.LostSiteCrash;
import io.nereid.testkit.chaos.fault.MoveZone;
import io.nereid.testkit.chaos.fault.NetworkFaults;
import io.nereid.testkit.chaos.fault.Overload;
import io.nereid.testkit.chaos.fault.Procedures;
import io.nereid.testkit.chaos.fault.ProcessFaults;
import io.nereid.testkit.chaos.fault.RandomFaults;
import io.nereid.testkit.chaos.fault.ReadFlood;
import io.nereid.testkit.chaos.fault.RepeatedFault;
import io.nereid.testkit.chaos.fault.ServerFaults;
import io.nereid.testkit.chaos.fault.SlowClients;
import io.nereid.testkit.chaos.fault.SlowWatchtower;
import io.nereid.testkit.chaos.fault.StaleFile;
import java.util.List;
import java.util.stream.Stream;

/** The table of scenarios, in the order of {@code nereid chaos --list}. */
public final class Scenarios {
  /** A scenario with its name, and the promise that it checks beside P1 to P5. */
  public record Definition(String name, String description, @JsonIgnore Scenario scenario) {}

  private Scenarios() {}

  public static List<Definition> listDefinitions(ExitOptions options) {
    return Stream.concat(listFaults().stream(), ExitScenarios.listDefinitions(options).stream())
        .toList();
  }

  private static List<Definition> listFaults() {
    return List.of(
        new Definition(
            "kill-leader",
            "Kills a zone's leader. Payments resume within 3 s.",
            new RepeatedFault(ProcessFaults::killLeader, 1)),
        new Definition(
            "pause-leader",
            "Pauses a leader until it is deposed. It then answers no stale read.",
            new RepeatedFault(ProcessFaults::pauseLeader, 1)),
        new Definition(
            "kill-all",
            "Kills every process at once. No final payment is lost.",
            new RepeatedFault(ProcessFaults::killAll, 1)),
        new Definition(
            "kill-server",
            "Kills a zone server. All its zones resume within 3 s.",
            ServerFaults.repeatFault(ServerFaults::killServer, 3, 0)),
        new Definition(
            "slow-server",
            "Starves one machine, or slows its syncs. Leaders move once, and p99 recovers in 5 s.",
            ServerFaults.createSlowServer()),
        new Definition(
            "degraded-restart",
            "Restarts a zone server cleanly while another is down. Its zones resume.",
            ServerFaults.createDegradedRestart()),
        new Definition(
            "kill-gateway",
            "Kills each gateway. No payment fails, and streams have no gap or duplicate.",
            ServerFaults.repeatFault(ServerFaults::killGateways, 0, 2)),
        new Definition(
            "lost-site",
            "Silences each of three sites. Zones resume in 1 s, the ledger in 10 s; p99 at most doubles.",
            new LostSite()),
        new Definition(
            "lost-site-crash",
            "While a site is silent, a second loses power, and also its disks. Zones resume in 15 s.",
            new LostSiteCrash()),
        new Definition(
            "rolling-restart",
            "Restarts every process as 'operator restart' does. No payment fails.",
            ServerFaults.repeatFault(round -> Procedures.restartProcesses(round.run()), 3, 2)),
        new Definition(
            "move-replica",
            "Moves a server's replicas, a watchtower and a gateway. No payment fails.",
            Procedures.createMoves()),
        new Definition(
            "move-zone",
            "Moves a zone between groups, with a kill at each step. No payment fails or takes over 1 s.",
            new MoveZone()),
        new Definition(
            "drain-watchtower",
            "Moves a watchtower's zones to the others, and removes it. No payment fails.",
            Procedures.createWatchtowerDrain()),
        new Definition(
            "add-zone",
            "Adds a zone, which clients then find and use. No payment fails.",
            Procedures.createZoneAddition()),
        new Definition(
            "partition",
            "Cuts off a site, a link or a leader. Same-zone payments go on; others are refused.",
            RepeatedFault.ofPartitions(NetworkFaults::partitionNodes, 3)),
        new Definition(
            "one-way-partition",
            "Stalls one direction of a leader's, a link's or the watchtowers' traffic.",
            RepeatedFault.ofPartitions(NetworkFaults::partitionOneWay, 4)),
        new Definition(
            "empty-disk",
            "Deletes a replica's or a watchtower's disk. It catches up before it serves.",
            new RepeatedFault(DiskFaults::emptyDisk, 2)),
        new Definition(
            "old-disk",
            "Restores an old copy of a disk. The node catches up before it serves.",
            new RepeatedFault(DiskFaults::restoreOldDisk, 2)),
        new Definition(
            "corrupt-disk",
            "Inverts bytes on a disk. The node catches up before it serves.",
            new RepeatedFault(DiskFaults::corruptDisk, 4)),
        new Definition(
            "stale-file",
            "Makes each kind of file old, foreign or damaged, before key rotations and rebuilds.",
            new StaleFile(List.of(FileFault.values()))),
        new Definition(
            "lasting-faults",
            "Hung syncs, lag, overdue transfers and old audits fail status, readiness and alerts.",
            new LastingFaults()),
        new Definition(
            "disk-full",
            "Makes a node's writes fail. It logs the cause and stops; payments go on.",
            new RepeatedFault(DiskFaults::fillDisk, 2)),
        new Definition(
            "watchtower-loss",
            "Payments go on without one watchtower, and none is confirmed without two.",
            new RepeatedFault(ProcessFaults::loseWatchtower, 3)),
        new Definition(
            "ledger-outage",
            "Kills or pauses the ledger. Payments go on.",
            new RepeatedFault(ProcessFaults::stopLedger, 2)),
        new Definition(
            "clock-skew",
            "Steps clocks by up to 45 s in both directions.",
            RepeatedFault.ofClockSkew()),
        new Definition(
            "overload",
            "Three times capacity without backoff. Goodput stays above 80%, and latency recovers.",
            new Overload()),
        new Definition(
            "cold-peak",
            "Restarts every node at the peak rate, then triples it. Goodput and audits go on.",
            new ColdPeak()),
        new Definition(
            "read-flood",
            "Floods a zone with history reads. Payments, link recovery and audits go on.",
            new ReadFlood()),
        new Definition(
            "hot-zone",
            "Overloads one merchant's zone. Its shoppers and other merchants are still served.",
            new HotZone()),
        new Definition(
            "dust",
            "Fills a zone with dust channels. Other senders still pay new customers there.",
            new Dust()),
        new Definition(
            "slow-watchtower",
            "Pauses a watchtower most of the time. Reads avoid it.",
            new RepeatedFault(SlowWatchtower::injectFault, 3)),
        new Definition(
            "slow-clients",
            "Idle connections, stalled uploads and slow readers cannot exhaust a node.",
            new SlowClients()),
        new Definition(
            "random",
            "Overlaps process, network, disk and clock faults, within the fault model.",
            new RandomFaults()));
  }

  public static Scenario findScenario(String name) {
    return findScenario(name, ExitOptions.DEFAULT);
  }

  public static Scenario findScenario(String name, ExitOptions options) {
    List<Definition> definitions = listDefinitions(options);
    return definitions.stream()
        .filter(definition -> definition.name.equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "scenario is '%s', expected one of %s"
                        .formatted(name, definitions.stream().map(Definition::name).toList())))
        .scenario();
  }
}
