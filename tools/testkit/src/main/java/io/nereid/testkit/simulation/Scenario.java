package io.nereid.testkit.simulation;

import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.core.Genesis;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.runtime.config.Topology;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.state.ExecutionRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The sizes and the fault mix of one run. Each seed enables its own subset of the faults, since a
 * run with all of them spends its time recovering and reaches few deep states.
 *
 * @param network the conditions without a fault
 * @param diskLatency the mean duration of a disk operation without a fault
 * @param walletsPerZone honest wallets; each zone also has one malicious wallet
 * @param paymentGapMillis the mean time between two bursts of payments in the whole network
 * @param faultGapMillis the mean time between two faults of a round
 * @param minRoundCount rounds of faults; more follow while an incident lasts
 * @param incidents by zone
 * @param hasReadFlood whether an overload of the watchtowers' reads follows the heal
 */
public record Scenario(
    SimulatedCluster.Options cluster,
    ZoneOptions zoneOptions,
    StoreOptions storeOptions,
    NetworkConditions network,
    Duration diskLatency,
    int walletsPerZone,
    int paymentGapMillis,
    int faultGapMillis,
    List<Fault> faults,
    int minRoundCount,
    List<Incident> incidents,
    boolean losesWatchtower,
    boolean hasExits,
    boolean hasReadFlood) {

  /** What happens to one whole zone, beside the faults of single hosts and links. */
  public enum Incident {
    NONE,
    /** The operator replaces the key of a running zone. */
    KEY_ROTATION,
    /** All three disks are lost, and the operator rebuilds the zone. */
    REBUILD,
    /** The replicas are cut off, the operator replaces the key, and they come back. */
    OLD_REPLICAS_RETURN,
    /** The zone is destroyed and sealed, and its users exit. */
    DESTRUCTION,
    /**
     * The zone, its watchtowers or both run without the ledger, in some runs until after its seal.
     */
    LEDGER_CUTOFF,
    /** Like {@link #DESTRUCTION}, with the last blocks on one watchtower, which loses its disk. */
    LONE_WATCHTOWER,
    /** Like {@link #DESTRUCTION}, and two of its watchtowers are away until the fallback begins. */
    TWO_WATCHTOWERS_LOST,
    /** The zone and all its watchtowers stop. The watchtowers return after the fallback begins. */
    ALL_WATCHTOWERS_LOST,
    /**
     * The zone and all its watchtowers lose their disks for good, and only wallets hold evidence.
     */
    ALL_DISKS_LOST;

    boolean destroysReplicas() {
      return this == REBUILD
          || this == DESTRUCTION
          || this == LONE_WATCHTOWER
          || losesWatchtowerQuorum();
    }

    /** Returns whether the zone needs watchtowers that no other zone depends on. */
    boolean losesWatchtowerQuorum() {
      return this == TWO_WATCHTOWERS_LOST || this == ALL_WATCHTOWERS_LOST || this == ALL_DISKS_LOST;
    }
  }

  static Scenario draw(RandomGenerator random) {
    int blockIntervalMillis = Draws.drawElement(random, List.of(250, 330, 400));
    SimulatedCluster.Options cluster =
        SimulatedCluster.Options.ofZones(Draws.drawElement(random, List.of(1, 2, 2, 2, 3, 3)))
            .withGroupSize(Draws.drawElement(random, List.of(1, 1, 2, 3)))
            .withWatchtowers(Draws.drawElement(random, List.of(3, 3, 3, 4, 6)))
            .withGateways(Draws.drawElement(random, List.of(0, 0, 1, 2)))
            .withBlockIntervalMillis(blockIntervalMillis)
            .withChallengeWindow(Genesis.MIN_CHALLENGE_WINDOW + random.nextInt(3))
            .withBond(random.nextInt(5) == 0 ? 3 * Wallets.DEPOSIT / 10 : 100 * Wallets.DEPOSIT);
    boolean isSmall = random.nextInt(4) > 0;
    List<Fault> faults = Stream.of(Fault.values()).filter(_ -> random.nextInt(5) < 2).toList();
    boolean losesAllDisks = cluster.zoneCount() > 1 && random.nextInt(12) == 0;
    if (losesAllDisks) {
      cluster = cluster.withGroupSize(1);
    }
    List<Incident> incidents =
        Stream.generate(() -> drawIncident(random))
            .limit(cluster.zoneCount())
            .gather(Gatherers.windowFixed(cluster.groupSize()))
            .flatMap(Scenario::shareReplicaLoss)
            .collect(Collectors.toCollection(ArrayList::new));
    if (losesAllDisks) {
      // Zone 0 may lose a single watchtower, and the audit needs the watchtowers of one zone.
      incidents.set(1, Incident.ALL_DISKS_LOST);
    }
    boolean hasReadFlood = cluster.zoneCount() > 1 && random.nextInt(16) == 0;
    ZoneOptions zoneOptions = isSmall ? drawZoneOptions(random) : ZoneOptions.DEFAULT;
    cluster = cluster.withLedgerCopies(random.nextBoolean());
    return new Scenario(
        incidents.stream().anyMatch(Incident::losesWatchtowerQuorum)
            ? cluster.withWatchtowers(Topology.WATCHTOWERS_PER_ZONE * cluster.zoneCount())
            : cluster,
        new ZoneOptions(
            zoneOptions.snapshots(),
            zoneOptions.entriesPerUpload(),
            zoneOptions.maxChannels(),
            random.nextInt(6) == 0 ? ExecutionRules.V1 : ExecutionRules.LATEST),
        isSmall || hasReadFlood ? drawStoreOptions(random, !hasReadFlood) : StoreOptions.DEFAULT,
        NetworkConditions.RELIABLE.withDelay(
            NetworkConditions.RELIABLE.minDelay(),
            Duration.ofMillis(Draws.drawElement(random, List.of(1, 1, 4, 15)))),
        Draws.drawElement(
            random,
            List.of(SimulatedDrive.DEFAULT_LATENCY, Duration.ofMillis(3), Duration.ofMillis(12))),
        random.nextInt(1, 3),
        random.nextInt(60, 250),
        Draws.drawElement(random, List.of(120, 300, 600)),
        faults.isEmpty() ? List.of(Fault.CRASH) : faults,
        Draws.drawElement(random, List.of(1, 1, 1, 1, 1, 2, 2, 4)),
        List.copyOf(incidents),
        random.nextInt(6) == 0,
        random.nextInt(3) == 0 || incidents.contains(Incident.LEDGER_CUTOFF),
        hasReadFlood);
  }

  boolean hasUpgrade() {
    return zoneOptions.maxRules() != ExecutionRules.LATEST;
  }

  Duration getChallengeWindow() {
    return Duration.ofMillis((long) cluster.challengeWindow() * cluster.blockIntervalMillis());
  }

  /** Draws any but the last, which at most one zone of a run has. */
  private static Incident drawIncident(RandomGenerator random) {
    return random.nextInt(5) < 3
        ? Incident.NONE
        : Incident.values()[random.nextInt(1, Incident.values().length - 1)];
  }

  /** The zones of a group lose their replicas together. The operator may rebuild only some. */
  private static Stream<Incident> shareReplicaLoss(List<Incident> group) {
    if (group.contains(Incident.REBUILD)) {
      return group.stream()
          .map(
              it ->
                  it.destroysReplicas() && it != Incident.REBUILD
                      ? Incident.DESTRUCTION
                      : Incident.REBUILD);
    }
    boolean isLost = group.stream().anyMatch(Incident::destroysReplicas);
    return group.stream().map(it -> isLost && !it.destroysReplicas() ? Incident.DESTRUCTION : it);
  }

  private static ZoneOptions drawZoneOptions(RandomGenerator random) {
    SnapshotPolicy snapshots =
        new SnapshotPolicy(random.nextInt(8, 80), random.nextInt(8 << 10, 64 << 10));
    int entriesPerUpload = random.nextInt(20, 150);
    // Deposits open the wallets' channels, so a full zone must still receive all their payments.
    int maxChannels = entriesPerUpload % 3 == 0 ? 1 : ZoneOptions.DEFAULT.maxChannels();
    return new ZoneOptions(snapshots, entriesPerUpload, maxChannels);
  }

  private static StoreOptions drawStoreOptions(RandomGenerator random, boolean hasCache) {
    int flushRecords = random.nextInt(64, 512);
    return new StoreOptions(
        flushRecords,
        random.nextInt(16 << 10, 128 << 10),
        hasCache ? Draws.drawElement(random, List.of(16 << 10, 4 << 20)) : 0,
        random.nextInt(16 << 10, 128 << 10),
        random.nextInt(1, 4),
        flushRecords % 3 == 2 ? 256L << 10 : flushRecords % 3 * (16L << 10));
  }
}
