package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.FileFault;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.archive.ObjectStore;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.log.StoreOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three watchtowers that share one archive. Zone 0 is idle while zone 1 fills their logs. */
class ArchiveTest {
  private static final Duration TRIM_TIME = Duration.ofSeconds(5);
  private static final int SEGMENT_BYTES = 32 << 10;

  /** Every index run is archived as soon as its blocks are. */
  private static final StoreOptions OPTIONS =
      new StoreOptions(48, 16 << 10, 0, SEGMENT_BYTES, 2, 0);

  private final StoreFixture fixture = new StoreFixture(Long.getLong("nereid.seed", 1));
  private final Simulation simulation = fixture.simulation;
  private final Host host = fixture.watchtowers.getFirst();
  private final Host bucketHost = simulation.addClient("bucket", _ -> {});
  private final SimulatedDrive bucket = bucketHost.getDrive();
  private final ObjectStore objects = new DirectoryObjectStore(bucketHost.getDisk());
  private final ScriptedZone idleZone = fixture.zones.getFirst();
  private final Leader idleLeader = fixture.new Leader(idleZone, 0, 0);
  private final Leader busyLeader = fixture.new Leader(fixture.zones.getLast(), 0, 0);

  ArchiveTest() {
    restartWatchtowers(OPTIONS.withSharedArchive(objects));
    fixture.zones.forEach(zone -> zone.paysOtherZones = false);
    idleZone.addPayment(0, "order-1");
    idleLeader.releaseBlocks(30);
    idleLeader.uploadSnapshot();
  }

  @Test
  void oneCopyServesEveryWatchtowerAfterAPowerLoss() {
    extendHistory();
    fixture.watchtowers.forEach(Host::losePower);
    fixture.watchtowers.forEach(Host::start);

    assertThat(bucket.listPaths()).filteredOn(path -> path.contains("zone-0/0/1-")).hasSize(1);
    assertThat(bucket.getUsedBytes()).isLessThan(getTrimmedBytes());
    assertHistoryIsServed(fixture.watchtowers);
    PageQuery byReference =
        new PageQuery(
            ((Entry.Debit) idleZone.getBlock(1).entries().getFirst()).transfer().terms().sender(),
            1,
            10,
            "order-1");
    assertThat(fixture.read(0, 0, history -> history.readStates(byReference).states()))
        .contains(List.of(idleZone.blocks.getFirst().getStateRecord(0)));
  }

  @Test
  void localDiskUseDoesNotGrowWithTheHistory() {
    for (int round = 0; round < 10; round++) {
      extendHistory();
      assertThat(host.getDrive().getUsedBytes()).isLessThan(10 * SEGMENT_BYTES);
    }

    assertThat(getTrimmedBytes()).isGreaterThan(40 * SEGMENT_BYTES);
    assertThat(bucket.listPaths())
        .filteredOn(path -> path.contains("/watchtower-0/"))
        .as("merged index runs")
        .hasSizeBetween(1, 16);
    assertHistoryIsServed(List.of(host));
  }

  @Test
  void exitEvidenceRebuildsAndLinkRecoveryNeedNoArchive() {
    List<DebitSegment> unconfirmed = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      idleZone.addPayment(1, "");
      idleLeader.releaseBlocks(20);
      unconfirmed.addAll(
          idleZone.blocks.get(idleZone.blocks.size() - 20).extractDebitSegments().values());
    }
    idleLeader.uploadSnapshot();
    idleLeader.releaseBlocks(1);
    fixture.waitUntilConverged(idleZone);
    List<Object> evidence = readExitEvidence().orElseThrow();
    extendHistory();
    extendHistory();

    bucket.setOutOfDescriptors(true);
    fixture.watchtowers.forEach(Host::restart);
    fixture.waitUntilConverged(idleZone);

    assertThat(fixture.read(0, 0, history -> history.readBlocks(1, 1))).isEmpty();
    assertThat(readExitEvidence()).contains(evidence);
    assertThat(fixture.read(0, 0, history -> history.readDebitSegments(1, 1)))
        .contains(unconfirmed);
    assertThat(
            fixture.<List<SignedBlock>>waitForResult(
                callback -> fixture.getClient(0, 1).queryBlocks(0, idleZone.getHeight(), callback)))
        .contains(List.of(idleZone.getBlock(idleZone.getHeight())));
    PageQuery ofNewChannel = new PageQuery(ScriptedZone.getChannel(0, 1_000), 1, 10, "order-1");
    assertThat(fixture.read(0, 0, history -> history.readStates(ofNewChannel).states()))
        .contains(List.of());
    assertThat(getCheck("data_damaged")).isZero();
  }

  @Test
  void nothingIsDeletedDuringAnOutage() {
    long trimmedBytes = getTrimmedBytes();
    bucket.setOutOfDescriptors(true);
    extendHistory();
    assertThat(getTrimmedBytes()).isEqualTo(trimmedBytes);
    assertThat(getCheck("archive_failing")).isOne();

    bucket.setOutOfDescriptors(false);
    extendHistory();
    assertThat(getTrimmedBytes()).isGreaterThan(trimmedBytes);
    assertThat(getCheck("archive_failing")).isZero();
    assertHistoryIsServed(fixture.watchtowers);
  }

  /** The store acknowledges each write, and drops it or flips a bit of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsDeletedUnlessItIsReadBack(boolean dropsWrites) {
    restartWatchtowers(
        OPTIONS.withSharedArchive(
            new ObjectStore() {
              @Override
              public void putObject(String key, byte[] content) {
                byte[] flipped = content.clone();
                flipped[flipped.length - 1] ^= 1;
                if (!dropsWrites) {
                  objects.putObject(key, flipped);
                }
              }

              @Override
              public byte[] readRange(String key, long offset, int length) {
                return objects.readRange(key, offset, length);
              }

              @Override
              public List<String> listNames(String directory) {
                return objects.listNames(directory);
              }

              @Override
              public void deleteObject(String key) {
                objects.deleteObject(key);
              }
            }));
    extendHistory();
    assertThat(getTrimmedBytes()).isZero();
    assertThat(getCheck("archive_failing")).isOne();

    restartWatchtowers(OPTIONS.withSharedArchive(objects));
    extendHistory();
    assertThat(getTrimmedBytes()).isPositive();
    assertHistoryIsServed(fixture.watchtowers);
  }

  /**
   * The archive is the node's own directory here, so that the power also fails during its writes.
   */
  @Test
  void powerLossAtEachDiskOperationLosesNothing() {
    restartWatchtowers(new StoreOptions(96, 16 << 10, 0, SEGMENT_BYTES, 1_000, 0));
    for (int round = 0; round < 5; round++) {
      busyLeader.releaseBlocks(15);
      busyLeader.uploadSnapshot();
    }
    fixture.zones.forEach(fixture::waitUntilConverged);
    simulation.runFor(Duration.ofSeconds(1));
    Stream.concat(fixture.watchtowers.stream(), Stream.of(idleLeader.host, busyLeader.host))
        .forEach(Host::crash);
    DiskImage untrimmed = host.getDrive().copyImage();
    fixture.options = OPTIONS;

    int operationCount = 0;
    for (boolean hasLostPower = true; hasLostPower; operationCount++) {
      host.crash();
      host.getDrive().restoreImage(untrimmed);
      host.start();
      host.injectDiskFault(operationCount, Host::losePower);
      hasLostPower = simulation.tryRunUntil(() -> !host.isRunning(), TRIM_TIME);
      host.restart();
      simulation.runFor(Duration.ofSeconds(3));
      assertThat(host.getMetrics().getValue("nereid_watchtower_index_bytes", "tier", "archive"))
          .isPositive();
      assertAnswersAreComplete(0);
    }
    assertThat(operationCount).isGreaterThan(50);
  }

  @Test
  void unreleasedBlocksOfADeadZoneNeitherStopTheTrimmingNorGetLost() {
    fixture.waitUntilConverged(idleZone);
    long releasedHeight = idleZone.getHeight();
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);
    for (int count = 0; count < 3; count++) {
      idleLeader.releaser.append(idleZone.signPayments(2).getBlock());
    }
    simulation.runFor(Duration.ofSeconds(1));
    idleLeader.host.crash();
    // The peers never learn of these blocks, so they stay unreleased.
    simulation.getNetwork().partition(List.of(host), fixture.watchtowers.subList(1, 3));
    fixture.watchtowers.forEach(Host::start);
    for (int round = 0; round < 5; round++) {
      extendHistory();
    }
    host.losePower();
    host.start();

    assertThat(fixture.getStatus(0).actionableHeight()).isEqualTo(releasedHeight);
    assertThat(fixture.getStatus(0).stored()).isEqualTo(idleZone.getId(releasedHeight + 3));
    assertThat(getTrimmedBytes()).isGreaterThan(10 * SEGMENT_BYTES);
  }

  @Test
  void interruptedMoveOfUnreleasedBlocksIsFinishedAtTheStart() {
    RecordLog log = openStore().store.getLog();
    for (int height = 1; height <= 3; height++) {
      log.append(BlockReleaser.encodeBlock(idleZone.getBlock(height)));
    }
    long endPosition = log.append(BlockReleaser.encodeBlock(idleZone.getBlock(1)));
    log.sync();

    assertThat(openStore().chains.getFirst().listUnreleasedPositions())
        .hasSize(3)
        .isSorted()
        .allMatch(position -> position > endPosition);
  }

  private OfflineStore openStore() {
    return new OfflineStore(bucketHost.getLoop(), bucketHost.getDisk(), fixture.genesis, OPTIONS);
  }

  @Test
  void blockThatIsDamagedAfterTheScrubIsRepairedBeforeItIsArchived() {
    simulation.runFor(TRIM_TIME);
    host.getDrive().corruptByte("/blocks/0000000000000000.log", 2_000);
    extendHistory();

    assertThat(getTrimmedBytes()).isPositive();
    assertHistoryIsServed(List.of(host));
  }

  @Test
  void lostIndexesAreRebuiltFromTheArchive() {
    extendHistory();
    List<Object> evidence = readExitEvidence().orElseThrow();
    for (Host watchtower : fixture.watchtowers) {
      watchtower.crash();
      deleteFiles(watchtower.getDrive(), "/index/");
    }
    fixture.watchtowers.forEach(Host::start);
    simulation.runFor(TRIM_TIME);

    assertHistoryIsServed(fixture.watchtowers);
    bucket.setOutOfDescriptors(true);
    host.restart();
    assertThat(readExitEvidence()).contains(evidence);
  }

  @Test
  void rebuildOfALostIndexNeverTakesMoreLocalSpaceThanItHad() {
    for (int round = 0; round < 6; round++) {
      extendHistory();
    }
    long maxBytes = measureLocalIndexBytes();
    host.crash();
    deleteFiles(host.getDrive(), "/index/");
    LongSummaryStatistics samples = new LongSummaryStatistics();
    host.getDrive().addSyncObserver(_ -> samples.accept(measureLocalIndexBytes()));
    host.start();
    simulation.runFor(TRIM_TIME);

    assertThat(host.getMetrics().getValue("nereid_watchtower_rebuilt_index_runs_total")).isOne();
    assertThat(samples.getMax()).isPositive().isLessThanOrEqualTo(maxBytes);
    assertHistoryIsServed(List.of(host));
  }

  private long measureLocalIndexBytes() {
    return host.getDrive().copyImage().files().entrySet().stream()
        .filter(file -> file.getKey().startsWith("/index/") && !file.getKey().contains("manifest"))
        .mapToLong(file -> file.getValue().size())
        .sum();
  }

  /**
   * Without the trim point, the archived index would lack the positions of blocks that seem local.
   */
  @Test
  void lostTrimPointIsRepairedFromThePeers() {
    extendHistory();
    host.crash();
    deleteFiles(host.getDrive(), "/trim-point");
    host.start();
    simulation.runFor(TRIM_TIME.multipliedBy(3));

    assertHistoryIsServed(List.of(host));
  }

  @Test
  void emptyWatchtowerCatchesUpAndWritesNoSecondCopy() {
    extendHistory();
    List<String> packs =
        bucket.listPaths().stream().filter(path -> path.contains("/zone-0/")).toList();
    host.crash();
    host.getDrive().wipe();
    host.start();
    fixture.zones.forEach(fixture::waitUntilConverged);
    idleLeader.uploadSnapshot();
    extendHistory();

    assertThat(getTrimmedBytes()).isPositive();
    assertThat(bucket.listPaths()).filteredOn(path -> path.contains("/zone-0/")).isEqualTo(packs);
    assertHistoryIsServed(List.of(host));
  }

  @ParameterizedTest
  @EnumSource(names = {"FLIPPED", "MISSING", "SWAPPED", "TRUNCATED"})
  void objectsThatNoNodeCanRepairFailTheirReadsAndTheHealthCheck(FileFault fault) {
    extendHistory();
    DiskImage intact = bucket.copyImage();
    bucket.listPaths().stream()
        .filter(path -> path.contains("/zone-0/"))
        .forEach(path -> bucket.injectFault(fault, path, intact, intact));
    fixture.watchtowers.forEach(Host::restart);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(fixture.read(0, 0, history -> history.readBlocks(1, 1))).isEmpty();
    assertThat(getCheck("data_damaged")).isOne();

    intact.files().forEach(bucket::writeFile);
    simulation.runFor(TRIM_TIME.multipliedBy(3));
    assertThat(getCheck("data_damaged")).isZero();
    assertHistoryIsServed(fixture.watchtowers);
  }

  @Test
  void startWithAnotherArchiveIsRefusedUntilTheObjectsAreCopied() {
    extendHistory();
    host.crash();
    fixture.options = OPTIONS;
    assertThatThrownBy(host::start)
        .hasStackTraceContaining("the archive directory lacks block 30 of zone 0");

    host.crash();
    bucket
        .copyImage()
        .files()
        .forEach((path, content) -> host.getDrive().writeFile("/archive" + path, content));
    host.start();
    assertHistoryIsServed(List.of(host));
  }

  @Test
  void retainedBlocksDoNotCirculateInAnIdleLog() {
    busyLeader.releaseBlocks(200);
    simulation.runFor(TRIM_TIME);
    long trimmedBytes = getTrimmedBytes();
    simulation.runFor(TRIM_TIME);

    assertThat(getTrimmedBytes()).isPositive().isEqualTo(trimmedBytes);
  }

  private void restartWatchtowers(StoreOptions options) {
    fixture.options = options;
    fixture.watchtowers.forEach(Host::restart);
  }

  private static void deleteFiles(SimulatedDrive drive, String pathPart) {
    drive.listPaths().stream().filter(path -> path.contains(pathPart)).forEach(drive::deleteFile);
  }

  private void extendHistory() {
    for (int round = 0; round < 10; round++) {
      busyLeader.releaseBlocks(20);
      busyLeader.uploadSnapshot();
    }
    simulation.runFor(TRIM_TIME);
  }

  private Optional<List<Object>> readExitEvidence() {
    return fixture.read(
        0,
        0,
        history ->
            IntStream.range(0, StoreFixture.CHANNEL_COUNT)
                .mapToObj(index -> ScriptedZone.getChannel(0, index))
                .<Object>map(
                    channel -> List.of(history.readEvidence(channel), history.readTotals(channel)))
                .toList());
  }

  private void assertHistoryIsServed(List<Host> watchtowers) {
    fixture.zones.forEach(fixture::waitUntilConverged);
    simulation.runFor(Duration.ofSeconds(1));
    watchtowers.forEach(
        watchtower -> assertAnswersAreComplete(fixture.watchtowers.indexOf(watchtower)));
  }

  private void assertAnswersAreComplete(int watchtowerIndex) {
    for (ScriptedZone zone : fixture.zones) {
      List<SignedBlock> blocks = new ArrayList<>();
      while (blocks.size() < zone.getHeight()) {
        fixture
            .read(
                watchtowerIndex,
                zone.zone,
                history -> history.readBlocks(blocks.size() + 1L, zone.getHeight()))
            .orElseThrow()
            .forEach(block -> blocks.add(block.getBlock()));
      }
      assertThat(blocks).isEqualTo(zone.blocks.stream().map(ProvenBlock::getBlock).toList());

      Address channel = ScriptedZone.getChannel(zone.zone, 0);
      List<StateRecord> expected = zone.listStates(channel, zone.getHeight());
      List<StateRecord> states = new ArrayList<>();
      while (states.size() < expected.size()) {
        PageQuery query = new PageQuery(channel, states.size() + 1L, PageQuery.MAX_LIMIT, null);
        List<StateRecord> page =
            fixture
                .read(watchtowerIndex, zone.zone, history -> history.readStates(query).states())
                .orElseThrow();
        assertThat(page).isNotEmpty();
        states.addAll(page);
      }
      assertThat(states).isEqualTo(expected);
    }
  }

  private long getTrimmedBytes() {
    return host.getMetrics().getValue("nereid_watchtower_trimmed_log_bytes");
  }

  private long getCheck(String name) {
    return host.getMetrics().getValue("nereid_health_check_failed", "check", name);
  }
}
