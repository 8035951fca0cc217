package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Host;
import io.nereid.watchtower.history.log.StoreOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bounds of docs/watchtower-storage.md, at every sample while blocks arrive. */
class LocalDiskUseTest {
  private static final int SEGMENT_BYTES = 32 << 10;

  /** Above the index of the local log, which cannot be archived. */
  private static final int LOCAL_INDEX_BYTES = 128 << 10;

  private final StoreFixture fixture =
      new StoreFixture(1, new StoreOptions(48, 16 << 10, 0, SEGMENT_BYTES, 2, LOCAL_INDEX_BYTES));
  private final Host host = fixture.watchtowers.getFirst();

  @Test
  void indexStaysWithinItsLimitAndOneMerge() {
    fixture.zones.getFirst().paysOtherZones = false;
    StoreFixture.Leader leader = fixture.new Leader(fixture.zones.getFirst(), 0, 0);

    while (measureBytes("/archive/.*\\.part") <= 2 * LOCAL_INDEX_BYTES) {
      assertThat(leader.releasedHeight).isLessThan(20_000);
      leader.releaseBlocks(5);
      leader.uploadSnapshot();
      fixture.simulation.runFor(Duration.ofMillis(200));
      assertThat(measureBytes("/index/.*\\.run")).isLessThanOrEqualTo(LOCAL_INDEX_BYTES * 5 / 4);
    }
    fixture.simulation.runFor(Duration.ofSeconds(3));

    assertThat(measureBytes("/index/.*\\.run")).isLessThanOrEqualTo(LOCAL_INDEX_BYTES);
    assertThat(
            host.getMetrics().getValue("nereid_watchtower_log_bytes")
                - host.getMetrics().getValue("nereid_watchtower_trimmed_log_bytes"))
        .isLessThanOrEqualTo(3 * SEGMENT_BYTES);
  }

  /**
   * The last state and credit of 210 channels exceed two segments of 128 KiB. They and their index
   * stay local whatever the limits, but must not grow with the history.
   */
  @ParameterizedTest
  @CsvSource({"0, 128", "128, 160"})
  void retainedEvidenceTakesBoundedSpace(int limitKibibytes, int maxIndexKibibytes) {
    fixture.options = new StoreOptions(32, 128 << 20, 0, 128 << 10, 2, limitKibibytes << 10);
    host.restart();
    ScriptedZone zone =
        new ScriptedZone(
            fixture.genesis, 0, fixture.zoneKeys.getFirst(), 210, fixture.simulation.getRandom());
    zone.paysOtherZones = false;
    StoreFixture.Leader leader = fixture.new Leader(zone, 0, 0);

    while (host.getMetrics().getValue("nereid_watchtower_index_bytes", "tier", "archive")
        <= 2 * LOCAL_INDEX_BYTES) {
      assertThat(leader.releasedHeight).isLessThan(20_000);
      leader.releaseBlocks(10);
      leader.uploadSnapshot();
      fixture.simulation.runFor(Duration.ofMillis(500));
      assertThat(measureBytes("/index/.*\\.run")).isLessThanOrEqualTo(maxIndexKibibytes << 10);
      assertThat(measureBytes("/blocks/.*\\.log")).isLessThanOrEqualTo(640 << 10);
    }
  }

  private long measureBytes(String pathPattern) {
    return host.getDrive().copyImage().files().entrySet().stream()
        .filter(file -> file.getKey().matches(pathPattern))
        .mapToLong(file -> file.getValue().size())
        .sum();
  }
}
