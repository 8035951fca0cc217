package io.nereid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueueDelayMeterTest {
  private static final NodeId NEAR = NodeId.ofReplica(0, 0);
  private static final NodeId FAR = NodeId.ofReplica(1, 0);

  private final QueueDelayMeter meter = new QueueDelayMeter(_ -> {});
  private long now;

  @BeforeEach
  void measureDistances() {
    recordRoundTrips(NEAR, 2);
    recordRoundTrips(FAR, 30);
    assertThat(meter.takeStandingDelay()).isZero();
  }

  @Test
  void reportsOnlyTheDelayThatAllLeadersShare() {
    recordRoundTrips(NEAR, 500);
    recordRoundTrips(FAR, 45);

    assertThat(meter.takeStandingDelay()).isEqualTo(Duration.ofMillis(15));
    assertThat(meter.takeStandingDelay()).isZero();
  }

  @Test
  void ignoresOneLatePayment() {
    meter.recordRoundTrip(NEAR, Duration.ofSeconds(1).toNanos(), now);

    assertThat(meter.takeStandingDelay()).isZero();
  }

  @Test
  void takesALastingDelayForANewDistance() {
    now += QueueDelayMeter.BASE_PERIOD.toNanos();
    recordRoundTrips(NEAR, 22);
    assertThat(meter.takeStandingDelay()).isEqualTo(Duration.ofMillis(20));

    now += QueueDelayMeter.BASE_PERIOD.toNanos();
    recordRoundTrips(NEAR, 22);
    assertThat(meter.takeStandingDelay()).isZero();
  }

  private void recordRoundTrips(NodeId leader, int millis) {
    for (int count = 0; count < QueueDelayMeter.MIN_SAMPLE_COUNT; count++) {
      meter.recordRoundTrip(leader, Duration.ofMillis(millis).toNanos(), now);
    }
  }
}
