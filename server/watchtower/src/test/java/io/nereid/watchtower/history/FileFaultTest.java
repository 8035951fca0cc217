package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.ZoneSnapshot;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.StoreFixture.Leader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One fault in one file of watchtower 0: no answer is wrong, the node never stops, and it repairs
 * itself.
 */
class FileFaultTest {
  private static final String PACK = "/archive/network-N/zone-N/N/N-N-N-N.pack";
  private static final String LOCAL_SEGMENT = "/blocks/N.log";
  private static final String INDEX_RUN = "/index/N.run";

  private static final String INDEX_PART = "/archive/network-N/index/watchtower-N/N-N.part";
  private static final List<String> KINDS =
      List.of(
          PACK,
          INDEX_PART,
          "/archive/mounted",
          "/archive/mounted-copy",
          LOCAL_SEGMENT,
          "/blocks/trim-point",
          "/blocks/trim-point-copy",
          INDEX_RUN,
          "/index/manifest",
          "/index/manifest-copy",
          "/process-numbers",
          "/snapshots/zone-N/N-N-N",
          "/snapshots/zone-N/manifest");
  private static final Duration REPAIR_TIME = Duration.ofSeconds(5);

  private final StoreFixture fixture = new StoreFixture(Long.getLong("nereid.seed", 1));
  private final Simulation simulation = fixture.simulation;
  private final Host host = fixture.watchtowers.getFirst();
  private final SimulatedDrive drive = host.getDrive();
  private final List<Leader> leaders =
      fixture.zones.stream().map(zone -> fixture.new Leader(zone, 0, 0)).toList();
  private final DiskImage earlierImage;
  private ZoneSnapshot snapshot = ZoneSnapshot.NONE;

  FileFaultTest() {
    fixture.zones.getFirst().paysOtherZones = false;
    extendHistory(7);
    earlierImage = drive.copyImage();
    extendHistory(7);
  }

  static Stream<Arguments> listFaults() {
    return KINDS.stream()
        .flatMap(
            kind ->
                Stream.of(FileFault.values())
                    .flatMap(
                        fault ->
                            Stream.of(
                                Arguments.of(kind, fault, false),
                                Arguments.of(kind, fault, true))));
  }

  @Test
  void everyKindOfFileIsListed() {
    assertThat(drive.listPaths().stream().map(FileFault::getKind).distinct())
        .containsExactlyInAnyOrderElementsOf(KINDS);
  }

  @ParameterizedTest(name = "{0} {1}, running: {2}")
  @MethodSource("listFaults")
  void nodeRepairsItself(String kind, FileFault fault, boolean isRunning) {
    List<String> paths = listPaths(kind);
    String path =
        paths.get(
            (fault.ordinal() + (isRunning ? 1 : 0) + simulation.getRandom().nextInt(paths.size()))
                % paths.size());
    if (!isRunning) {
      host.crash();
    }
    drive.injectFault(
        fault, path, earlierImage, fixture.watchtowers.getLast().getDrive().copyImage());
    host.start();

    assertNoWrongAnswer();
    assertThat(downloadSnapshot().chunks()).containsExactlyElementsOf(snapshot.chunks());
    extendHistory(1);
    // A start finds the damage that no read has met.
    host.restart();
    simulation.runFor(REPAIR_TIME);
    assertServesEverythingAlone();
  }

  @Test
  void readErrorIsRepairedWithoutARestart() {
    drive.makeUnreadable(getFirstPackPath(), 600);
    assertThat(fixture.read(0, 0, history -> history.readBlocks(1, 1))).isEmpty();
    simulation.runFor(REPAIR_TIME);

    assertServesEverythingAlone();
  }

  @Test
  void lackOfDescriptorsFailsAReadAndIsNotTakenForDamage() {
    long logBytes = getLogBytes();
    drive.setOutOfDescriptors(true);
    assertThat(fixture.read(0, 0, history -> history.readBlocks(1, 1))).isEmpty();
    simulation.runFor(REPAIR_TIME);
    drive.setOutOfDescriptors(false);

    assertServesEverythingAlone();
    assertThat(getLogBytes()).isEqualTo(logBytes);
  }

  /** Format version 1 has no identity, so only the manifest's digest rejects it. */
  @Test
  void snapshotChunkOfFormatVersion1IsRejectedUnderANewManifest() {
    Bytes oldChunk = new Bytes(HexFormat.of().parseHex("4e52414600000001075fa59852"));
    listPaths("/snapshots/zone-N/N-N-N").forEach(path -> drive.writeFile(path, oldChunk));

    assertThat(downloadSnapshot().chunks()).containsExactlyElementsOf(snapshot.chunks());
  }

  /** A rebuild races the seal countdown. */
  @Test
  void downloadEndsSoonWhenEveryCopyOfTheSnapshotIsDamaged() {
    for (Host watchtower : fixture.watchtowers) {
      watchtower.getDrive().listPaths().stream()
          .filter(path -> FileFault.getKind(path).equals("/snapshots/zone-N/N-N-N"))
          .forEach(path -> watchtower.getDrive().writeFile(path, new Bytes(new byte[64])));
    }
    Duration startTime = simulation.getElapsedTime();

    assertThat(
            fixture.<ZoneSnapshot>waitForResult(
                callback -> fixture.getClient(0, 1).downloadSnapshot(0, Long.MAX_VALUE, callback)))
        .isEmpty();
    assertThat(simulation.getElapsedTime().minus(startTime)).isLessThan(Duration.ofSeconds(2));
    assertThat(downloadSnapshot()).isEqualTo(ZoneSnapshot.NONE);
  }

  @Test
  void indexRunOfAnEarlierIndexIsRebuilt() {
    DiskImage beforeRebuild = drive.copyImage();
    restartWithoutIndex();
    String path = listPaths(INDEX_PART).getFirst();
    drive.injectFault(FileFault.OLD, path, beforeRebuild, beforeRebuild);
    host.restart(); // Cached pages would answer every read.

    assertNoWrongAnswer();
    simulation.runFor(REPAIR_TIME);

    assertThat(host.getMetrics().getValue("nereid_watchtower_rebuilt_index_runs_total"))
        .isEqualTo(1);
    assertServesEverythingAlone();
  }

  @ParameterizedTest
  @EnumSource(names = {"FLIPPED", "MISSING"})
  void damagedPackAndLostIndexCostOnlyTheLostBlocks(FileFault fault) {
    long logBytes = getLogBytes();
    drive.injectFault(fault, getFirstPackPath(), earlierImage, earlierImage);

    restartWithoutIndex();

    assertThat(getLogBytes() - logBytes).isLessThan(logBytes / 4);
    assertServesEverythingAlone();
  }

  @Test
  void damageThatNoPeerCanRepairFailsTheHealthCheckUntilOneReturns() {
    List<Host> sources =
        simulation.listHosts().stream()
            .filter(it -> !it.equals(host))
            .filter(it -> !it.getNodeId().equals(NodeId.LEDGER))
            .toList();
    simulation.getNetwork().partition(List.of(host), sources);
    drive.deleteFile(getFirstPackPath());
    host.restart();
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(getDamageCheck()).isEqualTo(1);

    simulation.getNetwork().heal();
    simulation.runFor(REPAIR_TIME);

    assertServesEverythingAlone();
  }

  @Test
  void startWithoutTheArchiveIsRefusedAndChangesNothing() {
    host.crash();
    DiskImage mounted = drive.copyImage();
    drive.listPaths().stream()
        .filter(path -> path.startsWith("/archive/"))
        .forEach(drive::deleteFile);
    DiskImage unmounted = drive.copyImage();

    assertThatThrownBy(host::start)
        .hasStackTraceContaining("/archive is empty, but must hold the blocks before");
    assertThat(drive.copyImage()).isEqualTo(unmounted);

    host.crash();
    drive.restoreImage(mounted);
    host.start();
    assertServesEverythingAlone();
  }

  @Test
  void lostArchiveIsRestoredOnceTheOperatorConfirmsIt() {
    host.crash();
    drive.listPaths().stream()
        .filter(path -> path.startsWith("/archive/"))
        .forEach(drive::deleteFile);
    drive.writeFile("/archive/mounted", Bytes.EMPTY);
    host.start();
    simulation.runFor(REPAIR_TIME.multipliedBy(2));

    assertServesEverythingAlone();
  }

  @Test
  void segmentOfAnotherNetworkIsRefusedByName() {
    Host foreign = new StoreFixture(Long.MAX_VALUE).watchtowers.getFirst();
    host.crash();
    String path = listPaths(LOCAL_SEGMENT).getFirst();
    drive.writeFile(
        path,
        Objects.requireNonNull(
            foreign.getDrive().copyImage().files().get("/blocks/0000000000000000.log")));

    assertThatThrownBy(host::start).hasStackTraceContaining(path + " belongs to network");
  }

  @Test
  void packsHoldNoDescriptor() {
    host.restart();
    simulation.runFor(REPAIR_TIME);

    assertThat(listPaths(PACK)).hasSizeGreaterThan(3);
    assertThat(drive.getOpenFileCount())
        .isEqualTo(listPaths(LOCAL_SEGMENT).size() + listPaths(INDEX_RUN).size());
  }

  private void extendHistory(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      leaders.forEach(Leader::uploadSnapshot);
      leaders.forEach(leader -> leader.releaseBlocks(10));
    }
    byte[] chunk = new byte[2_000];
    simulation.getRandom().nextBytes(chunk);
    snapshot =
        new ZoneSnapshot(
            leaders.getFirst().zone.getHeight(), List.of(chunk, Arrays.copyOf(chunk, 1_000)));
    fixture.waitForResult(
        callback ->
            fixture
                .getClient(0, 0)
                .uploadSnapshot(
                    0, snapshot.height(), snapshot.chunks(), () -> callback.accept(true)));
    simulation.runFor(Duration.ofMillis(2_100)); // Old segments move to the archive.
  }

  private void restartWithoutIndex() {
    host.crash();
    drive.listPaths().stream()
        .filter(path -> path.startsWith("/index/"))
        .forEach(drive::deleteFile);
    host.start();
    simulation.runFor(REPAIR_TIME);
  }

  private ZoneSnapshot downloadSnapshot() {
    return fixture
        .<ZoneSnapshot>waitForResult(
            callback -> fixture.getClient(0, 1).downloadSnapshot(0, Long.MAX_VALUE, callback))
        .orElseThrow();
  }

  /** A read may fail, but an answer holds every block that was released when it was asked. */
  private void assertNoWrongAnswer() {
    for (ScriptedZone zone : fixture.zones) {
      for (int index = 0; index < StoreFixture.CHANNEL_COUNT; index++) {
        Address channel = ScriptedZone.getChannel(zone.zone, index);
        long height = fixture.getArchive(0, zone.zone).getStatus().actionableHeight();
        readStates(channel)
            .ifPresent(
                states ->
                    assertThat(states)
                        .hasSizeGreaterThanOrEqualTo(zone.listStates(channel, height).size())
                        .isEqualTo(
                            zone.listStates(channel, zone.getHeight()).subList(0, states.size())));
      }
    }
  }

  private void assertServesEverythingAlone() {
    fixture.zones.forEach(fixture::waitUntilConverged);
    simulation.getNetwork().isolate(host);
    for (ScriptedZone zone : fixture.zones) {
      for (int index = 0; index < StoreFixture.CHANNEL_COUNT; index++) {
        Address channel = ScriptedZone.getChannel(zone.zone, index);
        assertThat(readStates(channel)).contains(zone.listStates(channel, zone.getHeight()));
      }
    }
    assertThat(getDamageCheck()).isZero();
    assertThat(host.listIoFailures()).isEmpty();
  }

  /** Reads page by page, since a page from a cold archive ends at its time limit. */
  private Optional<List<StateRecord>> readStates(Address channel) {
    return fixture.read(
        0,
        channel.zone(),
        history -> {
          List<StateRecord> states = new ArrayList<>();
          List<StateRecord> page;
          do {
            page =
                history
                    .readStates(
                        new PageQuery(channel, states.size() + 1, PageQuery.MAX_LIMIT, null))
                    .states();
          } while (states.addAll(page));
          return states;
        });
  }

  private List<String> listPaths(String kind) {
    return drive.listPaths().stream().filter(path -> FileFault.getKind(path).equals(kind)).toList();
  }

  private String getFirstPackPath() {
    return listPaths(PACK).getFirst();
  }

  private long getLogBytes() {
    return host.getMetrics().getValue("nereid_watchtower_log_bytes");
  }

  private long getDamageCheck() {
    return host.getMetrics().getValue("nereid_health_check_failed", "check", "data_damaged");
  }
}
