package io.nereid.watchtower.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.archive.ObjectStore;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.watchtower.history.log.TieredDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults after which a watchtower must go on archiving, or serve without its archive. */
class ArchiveFaultTest {
  private static final Duration TRIM_TIME = Duration.ofSeconds(5);
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final int MAX_LOG_BYTES = 6 * SEGMENT_BYTES;
  private static final StoreOptions OPTIONS =
      new StoreOptions(48, 16 << 10, 0, SEGMENT_BYTES, 2, 0);

  private final StoreFixture fixture = new StoreFixture(1, OPTIONS);
  private final Simulation simulation = fixture.simulation;
  private final Host host = fixture.watchtowers.getFirst();
  private final Host bucketHost = simulation.addClient("bucket", _ -> {});
  private final SimulatedDrive bucket = bucketHost.getDrive();
  private final List<Leader> leaders =
      fixture.zones.stream().map(zone -> fixture.new Leader(zone, 0, 0)).toList();
  private Predicate<String> isUnreadable = _ -> false;
  private Predicate<String> isUnwritable = _ -> false;
  private boolean canList = true;
  private long localIndexBytes;

  /** A bucket that fails the reads of some keys, as with status 500. */
  private final ObjectStore objects =
      new ObjectStore() {
        private final ObjectStore store = new DirectoryObjectStore(bucketHost.getDisk());

        @Override
        public void putObject(String key, byte[] content) {
          if (isUnwritable.test(key)) {
            throw new UncheckedIOException("cannot write " + key, new IOException());
          }
          store.putObject(key, content);
        }

        @Override
        public byte[] readRange(String key, long offset, int length) {
          if (isUnreadable.test(key)) {
            throw new UncheckedIOException("cannot read " + key, new IOException());
          }
          return store.readRange(key, offset, length);
        }

        @Override
        public List<String> listNames(String directory) {
          if (!canList) {
            throw new UncheckedIOException("cannot list " + directory, new IOException());
          }
          return store.listNames(directory);
        }

        @Override
        public void deleteObject(String key) {
          store.deleteObject(key);
        }
      };

  ArchiveFaultTest() {
    fixture.zones.forEach(zone -> zone.paysOtherZones = false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/index/watchtower-0/", "/zone-0/"})
  void oneUnreadableObjectDoesNotDisableTheArchive(String pathPart) {
    useBucket();
    extendHistory(0);
    extendHistory(1);
    String path =
        bucket.listPaths().stream().filter(it -> it.contains(pathPart)).findFirst().orElseThrow();
    isUnreadable = path::endsWith;
    host.restart();
    simulation.runFor(Duration.ofSeconds(15));
    extendHistory(1);

    for (int sampleCount = 0; sampleCount < 10; sampleCount++) {
      assertThat(getCheck("archive_failing")).isZero();
      assertThat(fixture.read(0, 1, history -> history.readBlocks(1, 1))).isPresent();
      simulation.runFor(Duration.ofMillis(300));
    }
    assertThat(measureLogBytes()).isLessThan(MAX_LOG_BYTES);
    assertThat(getMetric("rebuilt_index_runs_total") > 0).isEqualTo(pathPart.contains("index"));
  }

  @Test
  void bucketThatListsButReadsNothingIsAnOutageAndNotDamage() {
    useBucket();
    extendHistory(0);
    isUnreadable = _ -> true;
    host.restart();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getCheck("data_damaged")).isZero();

    isUnreadable = _ -> false;
    simulation.runFor(TRIM_TIME);

    assertThat(getMetric("rebuilt_index_runs_total")).isZero();
    assertServesHistory(0);
  }

  @Test
  void sealedZoneIsArchivedWithoutASnapshot() {
    leaders.getFirst().releaseBlocks(400);
    fixture.settleBooks(fixture.zones.getFirst());
    fixture.retireKey();
    simulation.runFor(StoreFixture.CHALLENGE_WINDOW.plus(TRIM_TIME));
    assertThat(fixture.getStatus(0).sealed()).isTrue();

    for (int round = 0; round < 3; round++) {
      extendHistory(1);
    }

    assertThat(measureLogBytes()).isLessThan(MAX_LOG_BYTES);
  }

  @Test
  void revocationAfterASealOutlivesItsSegmentAndTheIndex() {
    leaders.getFirst().releaseBlocks(5);
    fixture.retireKey();
    simulation.runFor(StoreFixture.CHALLENGE_WINDOW.plus(TRIM_TIME));
    SigningKey owner = SigningKey.generate(simulation.getRandom());
    Revocation.Terms terms =
        new Revocation.Terms(
            fixture.genesis.computeNetworkId(),
            new Address(0, owner.getPublicKey()),
            fixture.zoneKeys.getFirst().getPublicKey());
    storeRevocation(Revocation.sign(terms, owner));
    long notePosition = getMetric("log_bytes");

    extendHistory(1);
    extendHistory(1);
    fixture.watchtowers.stream().skip(1).forEach(Host::crash);
    restartWithoutIndex();
    simulation.runFor(TRIM_TIME);

    assertThat(getMetric("trimmed_log_bytes")).isGreaterThan(notePosition);
    assertThat(fixture.read(0, 0, history -> history.isRevoked(terms))).contains(true);
  }

  @Test
  void trimsNeitherRaiseNorResetTheCountOfRevocationsAfterASeal() {
    leaders.getFirst().releaseBlocks(5);
    fixture.retireKey();
    simulation.runFor(StoreFixture.CHALLENGE_WINDOW.plus(TRIM_TIME));
    SigningKey owner = SigningKey.generate(simulation.getRandom());
    Revocation.Terms other = createRevocationTerms(owner);
    for (int count = 0; count < 999; count++) {
      storeRevocation(Revocation.sign(createRevocationTerms(owner), owner));
    }
    extendHistoryBeyondTheLogEnd();

    storeRevocation(Revocation.sign(createRevocationTerms(owner), owner));
    assertThat(fixture.read(0, 0, history -> history.isRevoked(other))).contains(false);
    storeRevocation(Revocation.sign(createRevocationTerms(owner), owner));
    assertThat(fixture.read(0, 0, history -> history.isRevoked(other))).contains(true);

    extendHistoryBeyondTheLogEnd();
    fixture.watchtowers.stream().skip(1).forEach(Host::crash);
    restartWithoutIndex();
    simulation.runFor(TRIM_TIME);
    assertThat(fixture.read(0, 0, history -> history.isRevoked(other))).contains(true);
  }

  private Revocation.Terms createRevocationTerms(SigningKey owner) {
    return new Revocation.Terms(
        fixture.genesis.computeNetworkId(),
        new Address(0, owner.getPublicKey()),
        SigningKey.generate(simulation.getRandom()).getPublicKey());
  }

  private void storeRevocation(Revocation revocation) {
    assertThat(
            fixture.<Boolean>waitForResult(
                callback ->
                    fixture
                        .getReader(0, 0)
                        .getRevocations()
                        .replicateRevocation(revocation, callback)))
        .contains(true);
  }

  private void extendHistoryBeyondTheLogEnd() {
    long endPosition = getMetric("log_bytes");
    for (int round = 0; round < 20 && getMetric("trimmed_log_bytes") <= endPosition; round++) {
      extendHistory(1);
    }
    assertThat(getMetric("trimmed_log_bytes")).isGreaterThan(endPosition);
  }

  @Test
  void replacedWatchtowerCopiesTheSnapshotOfAnIdleZone() {
    extendHistory(0);
    extendHistory(0);
    host.crash();
    host.getDrive().wipe();
    host.start();
    simulation.runFor(Duration.ofSeconds(20));

    for (int round = 0; round < 3; round++) {
      extendHistory(1);
    }

    assertThat(measureLogBytes()).isLessThan(MAX_LOG_BYTES);
    assertServesHistory(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageInAMovedZoneStopsNothingAndIsRepairedIfTheZoneReturns(boolean losesIndex) {
    leaders.getLast().releaseBlocks(15);
    fixture.waitUntilConverged(fixture.zones.getLast());
    leaders.getFirst().releaseBlocks(10);
    simulation.runFor(Duration.ofSeconds(1));
    Topology common = Topologies.create(2, 3);
    List<NodeId> others = Stream.of(3, 1, 2).map(NodeId::ofWatchtower).toList();
    fixture.topologies.put(
        host.getNodeId(),
        new Topology(Topologies.create(2, 4).nodes(), List.of(common.getWatchtowers(0), others)));
    host.crash();
    host.getDrive().corruptByte("/blocks/0000000000000000.log", 2_000);
    host.start();

    extendHistory(0);
    if (losesIndex) {
      restartWithoutIndex();
    }
    extendHistory(0);
    extendHistory(0);

    assertThat(getCheck("archive_failing") + getCheck("data_damaged")).isZero();
    assertThat(measureLogBytes()).isLessThan(MAX_LOG_BYTES);
    assertServesHistory(0);

    fixture.topologies.clear();
    host.restart();
    simulation.runFor(TRIM_TIME.multipliedBy(2));
    assertServesHistory(1);
    extendHistory(1);
    assertThat(getCheck("archive_failing") + getCheck("data_damaged")).isZero();
    assertServesHistory(1);
  }

  @Test
  void restartsInAnOutageOfAnArchiveToWhichItHasNotWrittenYet() {
    extendHistory(0);
    host.crash();
    host.getDrive()
        .copyImage()
        .files()
        .forEach(
            (path, content) -> {
              if (path.startsWith("/archive/network-")) {
                bucket.writeFile(path.substring("/archive".length()), content);
              }
            });
    fixture.options =
        new StoreOptions(48, 16 << 10, 0, SEGMENT_BYTES, 1_000, 0).withSharedArchive(objects);
    host.start();
    simulation.runFor(TRIM_TIME);

    canList = false;
    host.restart();

    fixture.waitUntilConverged(fixture.zones.getFirst());
    assertThat(host.isRunning()).isTrue();
  }

  @Test
  void finalStateInARetainedBlockNeedsNoArchive() {
    useBucket();
    ScriptedZone zone = fixture.zones.getFirst();
    ScriptedZone peer = fixture.zones.getLast();
    peer.addPayment(0, "");
    ProvenBlock sent = peer.signBlock();
    leaders.getLast().releaser.append(sent.getBlock());
    zone.addPayment(1, "");
    // The peer never confirms this credit, so the whole block stays local.
    zone.addArrival(Objects.requireNonNull(sent.extractDebitSegments().get(0)));
    ProvenBlock confirmed = zone.signBlock();
    Address sender = ((Entry.Debit) confirmed.getEntry(0)).transfer().terms().sender();
    peer.addArrival(Objects.requireNonNull(confirmed.extractDebitSegments().get(1)));
    ProvenBlock credited = peer.signBlock();
    leaders.getLast().releaser.append(credited.getBlock());
    zone.addEntry(
        new Entry.Confirmation(Objects.requireNonNull(credited.extractCreditSegments().get(0))));
    List.of(confirmed, zone.signBlock())
        .forEach(block -> leaders.getFirst().releaser.append(block.getBlock()));
    fixture.waitUntilConverged(zone);
    leaders.getFirst().uploadSnapshot();
    extendHistory(1);
    extendHistory(1);

    bucket.setOutOfDescriptors(true);
    host.restart();

    assertThat(fixture.read(0, 0, history -> history.readEvidence(sender).state().status()))
        .contains(StateRecord.Status.FINAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void opensAReadOnlyArchiveDirectory(int markerCount) {
    Disk archive = bucketHost.getDisk();
    Stream.of("mounted", "mounted-copy")
        .limit(markerCount)
        .map(archive::open)
        .forEach(DiskFile::close);
    InvocationHandler rejectWrites =
        (_, method, arguments) -> {
          if (List.of("open", "delete", "rename").contains(method.getName())) {
            throw new UncheckedIOException(new IOException("Read-only file system"));
          }
          return method.invoke(archive, arguments);
        };
    Disk readOnlyArchive =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, rejectWrites);

    assertThatCode(() -> new TieredDirectory(archive.openDirectory("blocks"), readOnlyArchive))
        .doesNotThrowAnyException();
  }

  @Test
  void startsWithoutItsFirstSegmentAndItsMarker() {
    fixture.options = StoreFixture.UNTRIMMED_OPTIONS;
    host.restart();
    extendHistory(0);
    host.crash();
    host.getDrive().deleteFile("/blocks/0000000000000000.log");
    host.getDrive().deleteFile("/blocks/unarchived");

    assertThatCode(host::start).doesNotThrowAnyException();
    simulation.runFor(TRIM_TIME);
    assertServesHistory(0);
  }

  @Test
  void unmountedArchiveDirectoryIsAnOutage() {
    extendHistory(0);
    SimulatedDrive drive = host.getDrive();
    Map<String, Bytes> mountedFiles = new HashMap<>(drive.copyImage().files());
    mountedFiles.keySet().removeIf(path -> !path.startsWith("/archive/"));
    mountedFiles.keySet().forEach(drive::deleteFile);
    long trimmedBytes = getMetric("trimmed_log_bytes");

    extendHistory(0);

    assertThat(getMetric("trimmed_log_bytes")).isEqualTo(trimmedBytes);
    assertThat(drive.listPaths()).noneMatch(path -> path.startsWith("/archive/"));
    assertThat(getCheck("archive_failing")).isOne();

    mountedFiles.forEach(drive::writeFile);
    extendHistory(0);
    assertThat(getCheck("archive_failing") + getCheck("data_damaged")).isZero();
    assertThat(measureLogBytes()).isLessThan(MAX_LOG_BYTES);
    assertServesHistory(0);
  }

  @Test
  void lostIndexFailsTheCheckFromEachStartUntilItIsRebuilt() {
    useBucket();
    extendHistory(0);
    isUnwritable = key -> key.contains("/index/watchtower-0/");

    restartWithoutIndex();
    assertThat(isDisqualified(host)).isTrue();
    simulation.runFor(Duration.ofSeconds(1));
    host.restart();
    assertThat(isDisqualified(host)).isTrue();

    isUnwritable = _ -> false;
    simulation.runFor(TRIM_TIME);
    assertThat(isDisqualified(host)).isFalse();
  }

  @Test
  void indexRebuildContinuesAfterEachFailedWrite() {
    useBucket();
    extendHistory(0);
    AtomicInteger writeCount = new AtomicInteger();
    isUnwritable =
        key -> key.contains("/index/watchtower-0/") && writeCount.incrementAndGet() % 3 == 0;

    restartWithoutIndex();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getCheck("data_damaged")).isZero();
    assertServesHistory(0);
  }

  /** Each process can write the index of one batch of blocks, but not of all. */
  @Test
  void indexRebuildContinuesAfterEachRestart() {
    useBucket();
    extendHistory(1);
    for (int round = 0; round < 12; round++) {
      extendHistory(0);
    }
    AtomicInteger writeCount = new AtomicInteger();
    AtomicInteger writeLimit = new AtomicInteger(Integer.MAX_VALUE);
    isUnwritable =
        key ->
            key.contains("/index/watchtower-0/") && writeCount.incrementAndGet() > writeLimit.get();
    restartWithoutIndex();
    simulation.runUntil(() -> getMetric("rebuilt_index_runs_total") > 0, TRIM_TIME);
    writeLimit.set(Math.min(400, writeCount.getAndSet(0) * 9 / 10));
    restartWithoutIndex();

    int restartCount = 0;
    simulation.runFor(TRIM_TIME);
    while (getMetric("rebuilt_index_runs_total") == 0 && restartCount < 20) {
      host.losePower();
      writeCount.set(0);
      host.start();
      restartCount++;
      simulation.runFor(TRIM_TIME);
    }

    assertThat(restartCount).isBetween(1, 19);
    isUnwritable = _ -> false;
    simulation.runFor(TRIM_TIME);
    assertServesHistory(0);
    assertServesHistory(1);
  }

  @Test
  void lostPackDoesNotKeepAnotherZoneFromBeingIndexed() {
    loseAPackAndTheIndex();

    assertServesHistory(1);
  }

  @Test
  void damagedRunsAreRebuiltForAnotherZoneDespiteALostPack() {
    loseAPack();
    bucket.listPaths().stream()
        .filter(path -> path.contains("/index/watchtower-0/"))
        .forEach(bucket::deleteFile);

    host.restart();
    simulation.runFor(Duration.ofSeconds(60));

    assertServesHistory(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialRebuildAnswersNothingAboutTheOmittedZoneUntilItsPackIsRestored(boolean isLocal) {
    localIndexBytes = isLocal ? 1 << 30 : 0;
    DiskImage packs = loseAPack();
    SimulatedDrive drive = isLocal ? host.getDrive() : bucket;
    String pattern = isLocal ? "/index/.*\\.run" : ".*/index/watchtower-0/.*";
    host.crash();
    drive.listPaths().stream().filter(path -> path.matches(pattern)).forEach(drive::deleteFile);
    Transfer terms = getFirstTransfer();
    PageQuery search = new PageQuery(terms.sender(), 1, 1, "unpaid", terms.recipient(), null);
    PageQuery firstPage = new PageQuery(terms.sender(), 1, 1, null);

    for (int startCount = 0; startCount < 2; startCount++) {
      host.start();
      simulation.runFor(Duration.ofSeconds(60));
      assertServesHistory(1);
      assertThat(fixture.read(0, 0, history -> history.readStates(search))).isEmpty();
      assertThat(fixture.read(0, 0, history -> history.readStates(firstPage))).isEmpty();
      assertThat(fixture.read(0, 1, history -> history.findTransfer(Hash.ZERO) == null)).isEmpty();
      assertThat(isDisqualified(host)).isTrue();
      host.losePower();
    }
    host.start();
    simulation.runFor(Duration.ofSeconds(60));

    packs.files().forEach(bucket::writeFile);
    simulation.runFor(Duration.ofSeconds(90));
    assertThat(getCheck("data_damaged")).isZero();
    assertServesHistory(0);
    assertServesHistory(1);
    assertThat(
            Stream.concat(host.getDrive().listPaths().stream(), bucket.listPaths().stream())
                .filter(path -> path.matches("/index/.*\\.run|.*/index/watchtower-0/.*-1\\.part")))
        .hasSize((int) getMetric("index_runs"));
  }

  /** A run's last page is a directory, and the one before it a leaf. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4_097})
  void intactPagesOfADamagedRunStillAnswerForTheZoneOfALostPack(int distanceFromEnd) {
    localIndexBytes = 1 << 30;
    loseAPack();
    SimulatedDrive drive = host.getDrive();
    host.crash();
    drive
        .copyImage()
        .files()
        .forEach(
            (path, content) -> {
              if (path.endsWith(".run") && content.size() > 4_096) {
                drive.corruptByte(path, content.size() - distanceFromEnd);
              }
            });
    host.start();
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(isDisqualified(host)).isTrue();
    assertServesHistory(1);
    PageQuery search =
        new PageQuery(
            getFirstTransfer().sender(), 1, 1, "unpaid", getFirstTransfer().recipient(), null);
    assertThat(fixture.read(0, 0, history -> history.readStates(search).states()))
        .contains(List.of());
  }

  @Test
  void indexThatOmitsAZoneAnswersNothingAboutItsArchivedBlocks() {
    DiskImage intactBucket = loseAPackAndTheIndex();
    Transfer terms = getFirstTransfer();
    PageQuery search = new PageQuery(terms.sender(), 1, 1, "unpaid", terms.recipient(), null);

    for (int startCount = 0; startCount < 2; startCount++) {
      assertServesHistory(1);
      assertThat(fixture.read(0, 0, history -> history.readStates(search))).isEmpty();
      assertThat(
              fixture.read(0, 0, history -> history.findStateHead(ScriptedZone.getChannel(0, 99))))
          .isEmpty();
      assertThat(fixture.read(0, 1, history -> history.findTransfer(Hash.ZERO) == null)).isEmpty();
      assertThat(isDisqualified(host)).isTrue();
      host.losePower();
      host.start();
      simulation.runFor(Duration.ofSeconds(15));
    }

    intactBucket.files().forEach(bucket::writeFile);
    simulation.runFor(Duration.ofSeconds(90));
    assertThat(getCheck("data_damaged")).isZero();
    assertThat(fixture.read(0, 0, history -> history.readStates(search))).isPresent();
    assertServesHistory(0);
  }

  @Test
  void indexRebuildFinishesOnceALostPackIsRestored() {
    DiskImage intactBucket = loseAPackAndTheIndex();
    assertThat(getCheck("data_damaged")).isOne();

    intactBucket.files().forEach(bucket::writeFile);
    simulation.runFor(Duration.ofSeconds(90));

    assertServesHistory(0);
    assertServesHistory(1);
  }

  /**
   * Follows the steps of docs/watchtower-storage.md, with trims after the first. Without the second
   * pass, the evidence is restored from the archive.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfARunningNodeKeepsItsEvidence(boolean hasSecondPass) {
    useBucket();
    extendHistory(0);
    SimulatedDrive drive = host.getDrive();
    Map<String, Bytes> backup = new HashMap<>(drive.copyImage().files());
    backup.keySet().removeIf(path -> !path.matches("/blocks/.*\\.log"));
    extendHistory(1);
    drive
        .copyImage()
        .files()
        .forEach(
            (path, content) -> {
              if (path.equals("/blocks/trim-point")
                  || (hasSecondPass && path.matches("/blocks/.*\\.log"))) {
                backup.put(path, content);
              }
            });
    Address channel = ScriptedZone.getChannel(0, 0);
    StateRecord state =
        fixture.read(0, 0, history -> history.readEvidence(channel).state()).orElseThrow();
    String note = new String(new LogNote.LatestState(state).encode(), ISO_8859_1);
    host.crash();
    drive.wipe();
    backup.forEach(drive::writeFile);
    drive.writeFile("/archive/mounted", Bytes.EMPTY);
    host.start();
    // No scrubber has run yet, so only the backup can have supplied the note.
    assertThat(
            drive.copyImage().files().values().stream()
                .anyMatch(content -> new String(content.array(), ISO_8859_1).contains(note)))
        .isEqualTo(hasSecondPass);
    simulation.runFor(Duration.ofSeconds(15));

    isUnreadable = _ -> true;
    host.restart();

    assertThat(fixture.read(0, 0, history -> history.readEvidence(channel))).isPresent();
  }

  @Test
  void lostPackDisqualifiesNoWatchtowerUnlikeALostLocalBlock() {
    loseAPack();
    assertThat(getCheck("data_damaged")).isOne();
    assertThat(fixture.watchtowers).noneMatch(ArchiveFaultTest::isDisqualified);

    fixture.watchtowers.forEach(Host::crash);
    String segment =
        host.getDrive().listPaths().stream()
            .filter(path -> path.matches("/blocks/.*\\.log"))
            .findFirst()
            .orElseThrow();
    host.getDrive().deleteFile(segment);
    host.start();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(isDisqualified(host)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-lost-pack-blocks-index-rebuild.md",
      withExceptions = AssertionError.class)
  void emptyWatchtowerRecoversDespiteALostPack() {
    loseAPack();
    host.crash();
    host.getDrive().wipe();
    host.start();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(fixture.getStatus(0).actionableHeight())
        .isEqualTo(leaders.getFirst().releasedHeight);
  }

  /** Follows the steps of docs/archive.md. */
  @Test
  void copyOfAPeerRecoversDespiteALostPack() {
    loseAPack();
    host.crash();
    host.getDrive().restoreImage(fixture.watchtowers.getLast().getDrive().copyImage());
    bucket
        .copyImage()
        .files()
        .forEach(
            (path, content) ->
                bucket.writeFile(path.replace("/watchtower-2/", "/watchtower-0/"), content));
    host.start();
    fixture.zones.forEach(fixture::waitUntilConverged);

    fixture.watchtowers.getLast().crash();
    extendHistory(0);

    assertThat(isDisqualified(host)).isFalse();
    assertThat(getMetric("rebuilt_index_runs_total")).isZero();
    assertThat(measureLogBytes()).isLessThan(MAX_LOG_BYTES);
    assertServesHistory(1);
  }

  private Transfer getFirstTransfer() {
    return ((Entry.Debit) fixture.zones.getFirst().getBlock(1).entries().getFirst())
        .transfer()
        .terms();
  }

  private static boolean isDisqualified(Host watchtower) {
    return watchtower.getMetrics().getHealthChecks().listFailures().stream()
        .anyMatch(failure -> failure.check().equals("data_damaged") && failure.disqualifying());
  }

  /** Returns the packs of zone 0 as they were. */
  private DiskImage loseAPack() {
    useBucket();
    extendHistory(1);
    extendHistory(0);
    extendHistory(0);
    NavigableMap<String, Bytes> packs = new TreeMap<>(bucket.copyImage().files());
    packs.keySet().removeIf(path -> !path.contains("/zone-0/"));
    fixture.watchtowers.forEach(Host::crash);
    bucket.deleteFile(packs.firstKey());
    fixture.watchtowers.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(15));
    return new DiskImage(packs);
  }

  private DiskImage loseAPackAndTheIndex() {
    DiskImage packs = loseAPack();
    restartWithoutIndex();
    simulation.runFor(Duration.ofSeconds(30));
    return packs;
  }

  private void restartWithoutIndex() {
    host.crash();
    SimulatedDrive drive = host.getDrive();
    drive.listPaths().stream().filter(it -> it.startsWith("/index/")).forEach(drive::deleteFile);
    host.start();
  }

  private void useBucket() {
    fixture.options =
        new StoreOptions(48, 16 << 10, 0, SEGMENT_BYTES, 2, localIndexBytes)
            .withSharedArchive(objects);
    fixture.watchtowers.forEach(Host::restart);
  }

  private void extendHistory(int zone) {
    for (int round = 0; round < 10; round++) {
      leaders.get(zone).releaseBlocks(20);
      leaders.get(zone).uploadSnapshot();
    }
    simulation.runFor(TRIM_TIME);
  }

  private void assertServesHistory(int zoneIndex) {
    ScriptedZone zone = fixture.zones.get(zoneIndex);
    for (int index = 0; index < StoreFixture.CHANNEL_COUNT; index++) {
      Address channel = ScriptedZone.getChannel(zoneIndex, index);
      List<StateRecord> expected =
          zone.listStates(channel, zone.getHeight()).stream().limit(10).toList();
      PageQuery query = new PageQuery(channel, 1, 10, null);
      assertThat(fixture.read(0, zoneIndex, history -> history.readStates(query).states()))
          .contains(expected);
    }
  }

  private long measureLogBytes() {
    return getMetric("log_bytes") - getMetric("trimmed_log_bytes");
  }

  private long getMetric(String name) {
    return host.getMetrics().getValue("nereid_watchtower_" + name);
  }

  private long getCheck(String name) {
    return host.getMetrics().getValue("nereid_health_check_failed", "check", name);
  }
}
