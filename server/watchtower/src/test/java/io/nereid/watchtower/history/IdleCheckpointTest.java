package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.simulator.Host;
import io.nereid.watchtower.history.log.StoreOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkpoints of an idle zone with 127 used links, which are stored against a base. */
class IdleCheckpointTest {
  private static final int ZONE_COUNT = 128;
  private static final int FIRST_RECORD_OFFSET = 84;

  private final List<CheckpointEvidence> expected = new ArrayList<>();
  private final StoreFixture fixture =
      new StoreFixture(1, new StoreOptions(48, 1 << 20, 96 << 10, 1 << 20, 2, 1 << 20), ZONE_COUNT);
  private final StoreFixture.Leader leader = startZone();

  @Test
  void checkpointTakesUnder500BytesAndIsReadWhole() {
    long initialBytes = getMetric("log_bytes");
    signCheckpoints(50);

    assertThat(getMetric("log_bytes") - initialBytes).isLessThan(50 * 500);
    assertCheckpointsAreRead();
    fixture.simulation.runFor(Duration.ofSeconds(1)); // The last release is logged.
    getHost().crash();
    getHost().getDisk().openDirectory("index").delete("manifest");
    getHost().getDisk().openDirectory("index").delete("manifest-copy");
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);
    getHost().start();
    assertCheckpointsAreRead();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedBaseIsRepairedWithItsDependentsBeforeAnyRead(boolean isIndexed) {
    long basePosition = getMetric("log_bytes");
    signCheckpoints(20);
    if (isIndexed) {
      leader.releaseBlocks(30);
    }
    fixture.simulation.runFor(Duration.ofSeconds(1));
    getHost().crash();
    getHost()
        .getDrive()
        .corruptByte(
            "/blocks/0000000000000000.log", FIRST_RECORD_OFFSET + (int) basePosition + 1_000);
    getHost().start();
    fixture.simulation.runFor(Duration.ofSeconds(5));
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);

    assertThat(
            getMetric(isIndexed ? "restored_blocks_total" : "repaired_blocks_total", "zone", "0"))
        .isGreaterThanOrEqualTo(20);
    assertCheckpointsAreRead();
  }

  @Test
  void noBaseLeavesTheLogBeforeItsDependents() {
    fixture.options = new StoreOptions(48, 64 << 10, 96 << 10, 8 << 10, 2, 64 << 10);
    fixture.watchtowers.forEach(Host::restart);
    for (int round = 0; round < 10; round++) {
      signCheckpoints(20);
      leader.uploadSnapshot();
      fixture.simulation.runFor(Duration.ofSeconds(2));
    }

    assertThat(getMetric("trimmed_log_bytes")).isGreaterThan(getMetric("log_bytes") / 2);
    assertCheckpointsAreRead();
    assertThat(getMetric("restored_blocks_total", "zone", "0")).isZero();
  }

  /** The third watchtower is down, so each release needs this one's sync. */
  @ParameterizedTest
  @ValueSource(ints = {8 << 10, 1 << 20})
  void acknowledgedCheckpointsSurviveTornWrites(int segmentBytes) {
    fixture.options = new StoreOptions(48, 64 << 10, 96 << 10, segmentBytes, 1_000, 64 << 10);
    fixture.watchtowers.forEach(Host::restart);
    for (int round = 0; round < 30; round++) {
      fixture.waitUntilConverged(leader.zone);
      fixture.watchtowers.getLast().crash();
      signCheckpoints(2);
      appendCheckpoint();
      appendCheckpoint();
      fixture.simulation.runFor(
          Duration.ofNanos(fixture.simulation.getRandom().nextInt(3_000_000)));
      getHost().losePower();
      long releasedHeight = leader.releasedHeight;
      fixture.simulation.getNetwork().isolate(getHost());
      getHost().start();
      fixture.simulation.runFor(Duration.ofMillis(100));

      assertThat(fixture.getStatus(0).stored().height()).isGreaterThanOrEqualTo(releasedHeight);
      fixture.simulation.getNetwork().heal();
      fixture.watchtowers.getLast().start();
    }
    fixture.waitUntilConverged(leader.zone);
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);
    assertCheckpointsAreRead();
  }

  private StoreFixture.Leader startZone() {
    ScriptedZone zone = fixture.zones.getFirst();
    zone.paysOtherZones = false;
    for (int peer = 1; peer < ZONE_COUNT; peer++) {
      zone.addPayment(peer, "");
    }
    StoreFixture.Leader started = fixture.new Leader(zone, 0, 0);
    started.releaseBlocks(1);
    fixture.waitUntilConverged(zone);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    return started;
  }

  private void signCheckpoints(int count) {
    for (int i = 0; i < count; i++) {
      appendCheckpoint();
      fixture.waitUntilConverged(leader.zone);
    }
  }

  private void appendCheckpoint() {
    ProvenBlock block = leader.zone.signCheckpoint(expected.size() + 1);
    expected.add(
        new CheckpointEvidence(
            block.getBlock().signedHeader(), (Entry.Checkpoint) block.getEntry(0)));
    leader.releaser.append(block.getBlock());
  }

  private void assertCheckpointsAreRead() {
    for (int index = 0; index < expected.size(); index++) {
      long epoch = index;
      assertThat(fixture.read(0, 0, history -> history.readCheckpoint(epoch)))
          .contains(expected.get(index));
    }
  }

  private Host getHost() {
    return fixture.watchtowers.getFirst();
  }

  private long getMetric(String name, String... labels) {
    return getHost().getMetrics().getValue("nereid_watchtower_" + name, labels);
  }
}
