package io.nereid.watchtower.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Address;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.log.StoreOptions;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The local copy of an idle channel's evidence, whose blocks are archived. */
class RetainedEvidenceTest {
  private static final Address CHANNEL = ScriptedZone.getChannel(0, 0);
  private static final Duration REPAIR_TIME = Duration.ofMinutes(1);

  private final StoreFixture fixture =
      new StoreFixture(1, new StoreOptions(48, 16 << 10, 0, 32 << 10, 2, 0));
  private final Host host = fixture.watchtowers.getFirst();
  private final SimulatedDrive drive = host.getDrive();
  private final List<Leader> leaders =
      fixture.zones.stream().map(zone -> fixture.new Leader(zone, 0, 0)).toList();

  @BeforeEach
  void archiveTheFirstZone() {
    fixture.zones.forEach(zone -> zone.paysOtherZones = false);
    leaders.forEach(this::extendHistory);
  }

  @Test
  void isServedWithoutTheArchive() {
    assertThat(canServeWithoutPacks()).isTrue();
  }

  @Test
  void isReadFromTheArchiveAfterDamage() {
    damageSegments();

    assertThat(fixture.read(0, 0, history -> history.readEvidence(CHANNEL)))
        .isPresent()
        .isEqualTo(fixture.read(1, 0, history -> history.readEvidence(CHANNEL)));
  }

  @Test
  void isRewrittenAfterDamage() {
    damageSegments();

    assertThat(canServeWithoutPacks()).isTrue();
  }

  @Test
  void isRewrittenAfterATruncationThatLeavesNoDamagedRecord() {
    host.crash();
    List<String> segments = listPaths("/blocks/.*\\.log");
    segments.stream().skip(1).forEach(drive::deleteFile);
    listPaths("/index/.*").forEach(drive::deleteFile);
    host.start();
    fixture.simulation.runFor(REPAIR_TIME);

    assertThat(canServeWithoutPacks()).isTrue();
  }

  @Test
  void isRewrittenWithoutARestartAfterDamageThatATrimFinds() {
    // The log holds no block of zone 0, so a hash from its headers occurs only in notes.
    BlockHeader header =
        fixture
            .read(0, 0, history -> history.findLatestState(CHANNEL).debit().inclusion().header())
            .orElseThrow();
    Encoder hash = header.priorHash().writeTo(new Encoder());
    int matchCount = 0;
    for (String path : listPaths("/blocks/.*\\.log")) {
      byte[] content = Objects.requireNonNull(drive.copyImage().files().get(path)).array();
      String text = new String(content, ISO_8859_1);
      String pattern = new String(hash.toByteArray(), ISO_8859_1);
      for (int offset = -1; (offset = text.indexOf(pattern, offset + 1)) >= 0; matchCount++) {
        drive.corruptByte(path, offset);
      }
    }
    assertThat(matchCount).isPositive();
    extendHistory(leaders.getLast());
    fixture.simulation.runFor(REPAIR_TIME);

    assertThat(canServeWithoutPacks()).isTrue();
  }

  @Test
  void isRewrittenOnceTheArchiveReturns() {
    host.crash();
    corruptSegments();
    NavigableMap<String, Bytes> archive = new TreeMap<>(drive.copyImage().files());
    archive.keySet().removeIf(path -> !path.startsWith("/archive/"));
    host.start();
    archive.keySet().forEach(drive::deleteFile);
    fixture.simulation.runFor(REPAIR_TIME);
    assertThat(fixture.read(0, 0, history -> history.readEvidence(CHANNEL))).isEmpty();

    archive.forEach(drive::writeFile);
    // The scrubber pauses for as long as its step has waited.
    fixture.simulation.runFor(REPAIR_TIME.multipliedBy(3));

    assertThat(canServeWithoutPacks()).isTrue();
  }

  @Test
  void blocksAfterTheSnapshotAreRewrittenAfterDamage() {
    leaders.getFirst().releaseBlocks(3);
    extendHistory(leaders.getLast());
    damageSegments();

    assertThat(canServeWithoutPacks()).isTrue();
    long height = leaders.getFirst().releasedHeight;
    assertThat(fixture.read(0, 0, history -> history.readBlocks(height - 2, height).size()))
        .contains(3);
  }

  /** A zone without a snapshot retains every block that leaves the log. */
  @Test
  void intactLogGetsNoNoteEvenWithoutItsSnapshots() {
    host.restart();
    fixture.simulation.runFor(REPAIR_TIME);
    long logBytes = host.getMetrics().getValue("nereid_watchtower_log_bytes");

    fixture.watchtowers.forEach(Host::crash);
    listPaths("/snapshots/.*").forEach(drive::deleteFile);
    host.start();
    fixture.simulation.runFor(REPAIR_TIME);

    assertThat(host.getMetrics().getValue("nereid_watchtower_log_bytes")).isEqualTo(logBytes);
  }

  private void extendHistory(Leader leader) {
    for (int round = 0; round < 10; round++) {
      leader.releaseBlocks(20);
      leader.uploadSnapshot();
    }
    fixture.simulation.runFor(Duration.ofSeconds(5));
  }

  private List<String> listPaths(String pattern) {
    return drive.listPaths().stream().filter(path -> path.matches(pattern)).toList();
  }

  private void damageSegments() {
    host.crash();
    corruptSegments();
    host.start();
    fixture.simulation.runFor(REPAIR_TIME);
  }

  private void corruptSegments() {
    drive
        .copyImage()
        .files()
        .forEach(
            (path, content) -> {
              if (path.matches("/blocks/.*\\.log")) {
                for (int offset = 200; offset < content.size(); offset += 200) {
                  drive.corruptByte(path, offset);
                }
              }
            });
  }

  private boolean canServeWithoutPacks() {
    host.restart();
    listPaths("/archive/.*/zone-0/.*").forEach(drive::deleteFile);
    return fixture.read(0, 0, history -> history.readEvidence(CHANNEL)).isPresent();
  }
}
