package io.nereid.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TrafficTest {
  @Test
  void countsOnlyTheSelectedZoneOfAServer() {
    String metrics =
        """
        nereid_zone_submissions_total{zone="3",outcome="final"} 5
        nereid_zone_submissions_total{outcome="refused",zone="3"} 2
        nereid_zone_submissions_total{zone="30",outcome="final"} 70
        """;
    Traffic traffic = new Traffic();
    traffic.addInterval(
        Scrape.parse(0, ""), Scrape.parse(1_000_000_000, metrics).splitByZone().apply(3));
    assertThat(traffic.summarize()).isEqualTo(new Traffic.Summary(5, 2, 0, null, null));
  }

  @Test
  void sumsRatesAndInterpolatesQuantilesAcrossReplicas() {
    Traffic traffic = new Traffic();
    traffic.addInterval(createScrape(0, 7, 10, 10, 10), createScrape(2, 7, 110, 110, 110));
    traffic.addInterval(createScrape(0, 9, 0, 0, 0), createScrape(1, 9, 0, 50, 50));

    Traffic.Summary summary = traffic.summarize();

    assertThat(summary.finalRate()).isEqualTo(100);
    assertThat(summary.p50Millis()).isCloseTo(10, within(1e-9));
    assertThat(summary.p99Millis()).isCloseTo(98.2, within(1e-9));
  }

  @Test
  void reportsTheHighestFiniteBoundForSlowerPayments() {
    Traffic traffic = new Traffic();
    traffic.addInterval(createScrape(0, 7, 0, 0, 0), createScrape(1, 7, 0, 0, 5));

    assertThat(traffic.summarize().p50Millis()).isEqualTo(100);
  }

  @Test
  void ignoresAnIntervalWithARestart() {
    Traffic traffic = new Traffic();
    traffic.addInterval(createScrape(0, 7, 1, 1, 1), createScrape(2, 8, 5, 5, 5));

    assertThat(traffic.summarize()).isEqualTo(new Traffic.Summary(0, 0, 0, null, null));
  }

  @Test
  void rejectsTextThatIsNotMetrics() {
    assertThatThrownBy(() -> Scrape.parse(0, "<html>"))
        .hasMessageContaining("'<html>' has no value");
  }

  private static Scrape createScrape(
      int seconds, int startTime, int within10Millis, int within100Millis, int total) {
    return Scrape.parse(
        Duration.ofSeconds(seconds).toNanos(),
        """
        # TYPE nereid_zone_payment_seconds histogram
        nereid_zone_payment_seconds_bucket{le="0.01"} %d
        nereid_zone_payment_seconds_bucket{le="0.1"} %d
        nereid_zone_payment_seconds_bucket{le="+Inf"} %d
        nereid_zone_submissions_total{outcome="final"} %d
        process_start_time_seconds %d
        """
            .formatted(within10Millis, within100Millis, total, total, startTime));
  }
}
