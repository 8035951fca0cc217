package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.table.BlobList;
import io.nereid.ledger.table.PageStore;
import io.nereid.ledger.table.TableSet;
import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger rebuilds its snapshot from its log, and refuses a log that has lost a block. */
class LedgerFilesTest {
  private static final String SNAPSHOT = "/" + ContractSnapshotFile.NAME;

  /** More than the empty blocks between two snapshots. */
  private static final int SNAPSHOT_BLOCKS = 2_050;

  enum Fault {
    OLD,
    PARTLY_OLD,
    SWAPPED,
    FLIPPED,
    TRUNCATED,
    EMPTY,
    MISSING,
    UNREADABLE
  }

  private final LedgerFixture fixture = new LedgerFixture();
  private final LedgerCluster cluster = new LedgerCluster(1);
  private final SimulatedDrive drive = cluster.ledger.getDrive();
  private final Address alice = new Address(0, ALICE.getPublicKey());
  private final List<Claim> deposits = new ArrayList<>();

  @Test
  void rebuildsTheSnapshotAfterEveryFault() {
    DiskImage old = runPastSnapshot();
    for (Fault fault : Fault.values()) {
      runPastSnapshot();
      cluster.ledger.crash();
      applyFault(fault, SNAPSHOT, findLogPath(), old);
      cluster.ledger.start();
      assertEveryDepositIsKept();
    }
  }

  @Test
  void discardsASnapshotWithAnyByteFlipped(@TempDir Path directory) throws IOException {
    Genesis genesis = cluster.genesis;
    ContractSnapshotFile file = new ContractSnapshotFile(new LocalDisk(directory), genesis);
    cluster.waitForBlocks(1);
    file.write(
        new ContractSnapshotFile.Snapshot(
            cluster.get("/v1/ledger/head", LedgerHead.class),
            List.of(),
            new Contract(genesis).takeSnapshot(),
            new TableSet.Snapshot(
                PageStore.HEAP,
                List.of(),
                List.of(BlobList.Snapshot.loadPages(PageStore.HEAP, 1, () -> new byte[] {0})))));
    assertThat(file.read(PageStore.HEAP)).isNotNull();

    Path path = directory.resolve(ContractSnapshotFile.NAME);
    byte[] intact = Files.readAllBytes(path);
    for (int offset = 0; offset < intact.length; offset++) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 4;
      Files.write(path, damaged);
      assertThat(file.read(PageStore.HEAP)).as("offset %d", offset).isNull();
    }
  }

  @Test
  void refusesAndNamesALogThatLostBlocks() {
    DiskImage old = runPastSnapshot();
    runPastSnapshot();
    cluster.ledger.crash();
    DiskImage intact = drive.copyImage();
    for (Fault fault : EnumSet.complementOf(EnumSet.of(Fault.FLIPPED, Fault.UNREADABLE))) {
      drive.restoreImage(intact);
      applyFault(fault, findLogPath(), SNAPSHOT, old);
      assertRefusal("blocks");
    }
    drive.restoreImage(intact);
    cluster.ledger.start();
    assertEveryDepositIsKept();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersAnErrorForADamagedBlockAndKeepsRunning(boolean unreadable) {
    runPastSnapshot();
    if (unreadable) {
      drive.makeUnreadable(findLogPath(), 20_000);
    } else {
      drive.corruptByte(findLogPath(), 20_000);
    }
    List<Integer> statuses = new ArrayList<>();
    for (String from : List.of("1", "100", "2000")) {
      statuses.add(
          cluster.send("GET", "/v1/ledger/blocks", Map.of("from", from), new byte[0]).status());
    }
    assertThat(statuses).containsExactly(200, 503, 200);
    assertEveryDepositIsKept();
  }

  @Test
  void refusesASnapshotOfALaterRelease() {
    cluster.ledger.crash();
    ByteBuffer file = ByteBuffer.allocate(9).putInt(1).put((byte) 200);
    CRC32C checksum = new CRC32C();
    checksum.update(file.array(), 0, file.position());
    NavigableMap<String, Bytes> files = new TreeMap<>(drive.copyImage().files());
    files.put(SNAPSHOT, new Bytes(file.putInt((int) checksum.getValue()).array()));
    drive.restoreImage(new DiskImage(files));
    assertThatThrownBy(
            () -> {
              cluster.ledger.start();
              cluster.simulation.runFor(Duration.ofSeconds(1));
            })
        .hasStackTraceContaining(ContractSnapshotFile.NAME + ": format version is 200");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsForGoodWhenAnOldLogHasGrownPastItsFollowers(boolean followerRestarts) {
    cluster.ledger.crash();
    DiskImage old = drive.copyImage();
    cluster.ledger.start();
    deposit();
    cluster.ledger.crash();
    DiskImage intact = drive.copyImage();
    LedgerHead lost = Objects.requireNonNull(cluster.client.getHead());

    Host follower = cluster.simulation.getHost(NodeId.ofWatchtower(0));
    cluster.simulation.getNetwork().partition(List.of(follower), List.of(cluster.ledger));
    drive.restoreImage(old);
    cluster.ledger.start();
    cluster.simulation.runFor(Duration.ofSeconds(20));
    assertThat(cluster.get("/v1/ledger/head", LedgerHead.class).getHeight())
        .isGreaterThan(lost.getHeight() + 50);
    LedgerClient client = cluster.client;
    if (followerRestarts) {
      Host replica =
          cluster.simulation.addNode(cluster.topology.getNode(NodeId.ofWatchtower(1)), _ -> {});
      client = new LedgerClient(replica.getEnvironment(), cluster.genesis);
      client.followHead(_ -> {});
      client.reportStoredHeader(lost.signedHeader());
    } else {
      cluster.simulation.getNetwork().heal();
    }
    List<LedgerBlock> received = new ArrayList<>();
    Cancellable fetch = client.fetchBlocks(lost.getHeight() + 1, received::addAll);
    cluster.simulation.runUntil(() -> !cluster.ledger.isRunning(), Duration.ofSeconds(2));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    fetch.cancel();
    assertThat(received).isEmpty();
    assertThat(client.getHead()).isEqualTo(followerRestarts ? null : lost);

    cluster
        .simulation
        .getNetwork()
        .partition(
            cluster.topology.getWatchtowers(0).stream()
                .filter(node -> node.index() < (followerRestarts ? 2 : 1))
                .map(cluster.simulation::getHost)
                .toList(),
            List.of(cluster.ledger));
    assertRefusal("lost-header");

    NavigableMap<String, Bytes> restored = new TreeMap<>(intact.files());
    restored.put("/lost-header", drive.copyImage().files().get("/lost-header"));
    drive.restoreImage(new DiskImage(restored));
    cluster.simulation.getNetwork().heal();
    cluster.ledger.start();
    assertEveryDepositIsKept();
    assertThat(drive.listPaths()).doesNotContain("/lost-header");
  }

  private void deposit() {
    cluster.waitForBlocks(1);
    deposits.add(fixture.signDeposit(alice, 1));
    cluster.post(deposits.getLast());
    cluster.waitForBlocks(3);
  }

  private DiskImage runPastSnapshot() {
    deposit();
    cluster.waitForBlocks(SNAPSHOT_BLOCKS);
    deposit();
    return drive.copyImage();
  }

  private void assertEveryDepositIsKept() {
    cluster.waitForBlocks(2);
    assertThat(deposits).allMatch(claim -> cluster.post(claim).equals(ClaimResult.DONE));
    assertThat(cluster.get("/v1/status", LedgerStatus.class).pool())
        .isEqualTo(Int128.of(deposits.size()));
  }

  private void assertRefusal(String expectedFileName) {
    int failureCount = cluster.ledger.listIoFailures().size();
    cluster.ledger.start();
    cluster.simulation.runUntil(() -> !cluster.ledger.isRunning(), Duration.ofSeconds(2));
    assertThat(cluster.ledger.listIoFailures())
        .hasSize(failureCount + 1)
        .last()
        .asString()
        .contains(expectedFileName);
  }

  private String findLogPath() {
    return drive.copyImage().files().entrySet().stream()
        .filter(file -> file.getKey().startsWith("/blocks/"))
        .max(Comparator.comparingInt(file -> file.getValue().size()))
        .orElseThrow()
        .getKey();
  }

  private void applyFault(Fault fault, String path, String otherPath, DiskImage old) {
    NavigableMap<String, Bytes> files = new TreeMap<>(drive.copyImage().files());
    byte[] content = files.get(path).array().clone();
    byte[] oldContent = old.files().get(path).array();
    switch (fault) {
      case OLD -> content = oldContent;
      case PARTLY_OLD -> {
        int half = content.length / 2;
        System.arraycopy(
            Arrays.copyOf(oldContent, content.length), half, content, half, content.length - half);
      }
      case SWAPPED -> content = files.get(otherPath).array();
      case FLIPPED -> content[content.length / 2] ^= 1;
      case TRUNCATED -> content = Arrays.copyOf(content, content.length / 2);
      case UNREADABLE -> {
        drive.makeUnreadable(path, content.length / 2);
        return;
      }
      case EMPTY, MISSING -> content = new byte[0];
    }
    files.put(path, new Bytes(content));
    if (fault == Fault.MISSING) {
      files.remove(path);
    }
    drive.restoreImage(new DiskImage(files));
  }
}
