package io.nereid.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.simulator.SimulatedDrive;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backup of the last segment repairs a damaged block, and costs none of the later ones. */
class LogRepairTest {
  private static final String SEGMENT = "/blocks/0000000000000000.log";
  private static final int DAMAGED_OFFSET = 5_000;

  private final LedgerCluster cluster = new LedgerCluster(1);
  private final SimulatedDrive drive = cluster.ledger.getDrive();
  private Bytes backup = Bytes.EMPTY;

  @BeforeEach
  void takeBackup() {
    cluster.waitForBlocks(20);
    backup = readSegment();
    cluster.waitForBlocks(60);
  }

  @Test
  void repairsARunningLedgerFromABackupBesideTheSegment() {
    drive.corruptByte(SEGMENT, DAMAGED_OFFSET);
    assertThat(readStatusOfOldBlock()).isEqualTo(503);
    assertThat(isDamageReported()).isTrue();

    drive.writeFile(SEGMENT + ".backup", backup);
    assertThat(readStatusOfOldBlock()).isEqualTo(200);
    assertThat(isDamageReported()).isFalse();
    drive.deleteFile(SEGMENT + ".backup");
    assertRestartKeepsEveryBlock();
  }

  @Test
  void repairsAStoppedLedgerFromABackupBesideTheSegment() {
    drive.corruptByte(SEGMENT, DAMAGED_OFFSET);
    drive.writeFile(SEGMENT + ".backup", backup);
    assertRestartKeepsEveryBlock();
  }

  @Test
  void startRepairsABlockBelowTheSnapshotOrReportsIt() {
    cluster.waitForBlocks(2_050);
    assertThat(drive.listPaths()).contains("/" + ContractSnapshotFile.NAME);
    drive.corruptByte(SEGMENT, DAMAGED_OFFSET);
    drive.writeFile(SEGMENT + ".backup", readSegment());
    cluster.ledger.restart();
    assertThat(isDamageReported()).isTrue();

    drive.writeFile(SEGMENT + ".backup", backup);
    cluster.ledger.restart();
    drive.deleteFile(SEGMENT + ".backup");
    assertThat(isDamageReported()).isFalse();
    assertThat(readStatusOfOldBlock()).isEqualTo(200);
  }

  @Test
  void rebuildsADamagedHeaderWithABackupThatLacksTheLaterBlocks() {
    cluster.ledger.crash();
    for (int offset : List.of(10, 300)) {
      drive.corruptByte(SEGMENT, offset);
    }
    drive.writeFile(SEGMENT + ".backup", backup);
    cluster.ledger.start();
    drive.deleteFile(SEGMENT + ".backup");

    assertThat(cluster.ledger.listIoFailures()).isEmpty();
    assertRestartKeepsEveryBlock();
  }

  @Test
  void writesBackASegmentThatAnOlderCopyHasReplaced() {
    drive.corruptByte(SEGMENT, DAMAGED_OFFSET);
    drive.deleteFile(SEGMENT);
    drive.writeFile(SEGMENT, backup);
    cluster.waitForBlocks(2);

    assertThat(readStatusOfOldBlock()).isEqualTo(200);
    assertRestartKeepsEveryBlock();
  }

  @Test
  void confirmsNoBlockInASegmentThatWasOverwrittenInPlace() {
    long height = cluster.headers.lastKey();
    drive.writeFile(SEGMENT, backup);
    cluster.simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.ledger.listIoFailures()).singleElement().asString().contains("overwritten");
    assertThat(cluster.headers.lastKey()).isEqualTo(height);
  }

  @Test
  void neverTakesADamagedPublishedBlockForATornTail() {
    for (int round = 0; round < 20; round++) {
      cluster.waitForBlocks(1);
      cluster.ledger.losePower();
      Bytes intact = readSegment();
      int lastOffset =
          IntStream.range(0, intact.size())
              .filter(it -> intact.array()[it] != 0)
              .max()
              .orElseThrow();
      drive.corruptByte(SEGMENT, lastOffset);
      cluster.ledger.start();
      assertThat(cluster.ledger.listIoFailures()).hasSize(round + 1);
      assertThat(cluster.ledger.listIoFailures().getLast()).asString().contains(SEGMENT);

      drive.writeFile(SEGMENT, intact);
      cluster.ledger.start();
    }
  }

  private Bytes readSegment() {
    return drive.copyImage().files().get(SEGMENT);
  }

  private int readStatusOfOldBlock() {
    return cluster.send("GET", "/v1/ledger/blocks", Map.of("from", "15"), new byte[0]).status();
  }

  private boolean isDamageReported() {
    return cluster.ledger.getMetrics().getHealthChecks().listFailures().stream()
        .anyMatch(failure -> failure.check().equals("data_damaged"));
  }

  private void assertRestartKeepsEveryBlock() {
    cluster.ledger.losePower();
    cluster.ledger.start();
    cluster.waitForBlocks(2);
    assertThat(cluster.readChain()).hasSizeGreaterThan(80);
  }
}
