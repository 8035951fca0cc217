package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.http.EdgeLoad;
import java.time.Duration;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadShedderTest {
  private static final long WINDOW_NANOS = EdgeLimits.LOAD_WINDOW.toNanos();
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private final LoadShedder shedder = new LoadShedder();
  private long now;

  @ParameterizedTest
  @CsvSource({
    // connections a window, delay in ms, the peers' delay in ms, peers are full, expected admitted
    "100, 10, 2, false, 20",
    "100, 10, 8, false, 100",
    "100, 2.9, 0.5, false, 100",
    "100, 10, 2, true, 100",
    "9, 10, 2, false, 9"
  })
  void deflectsOnlyIfItIsMuchSlowerThanPeersWithCapacity(
      int connectionCount, double delayMillis, double peerMillis, boolean isFull, int expected) {
    EdgeLoad peers = new EdgeLoad((int) (peerMillis * 1_000), isFull);

    assertThat(offerLoad(50, connectionCount, peers, _ -> delayMillis)).isEqualTo(expected);
  }

  @Test
  void keepsTheShareAtWhichItIsAsFastAsItsPeersAndTakesAllOnceItRecovers() {
    EdgeLoad peers = new EdgeLoad(4_000, false);
    IntToDoubleFunction slowLoop = admittedCount -> admittedCount / 10.0;
    offerLoad(100, 100, peers, slowLoop);

    for (int window = 0; window < 50; window++) {
      assertThat(offerLoad(1, 100, peers, slowLoop)).isBetween(55, 65);
    }
    assertThat(offerLoad(30, 100, peers, _ -> 1)).isEqualTo(100);
  }

  @Test
  void leavesTheChoiceOfAGatewayToALoadBalancer() {
    shedder.setDeflectingWhenSlow(false);

    assertThat(offerLoad(50, 100, new EdgeLoad(1_000, false), _ -> 10)).isEqualTo(100);
  }

  @Test
  void forgetsThePeersLoadOnceNoLeaderReportsIt() {
    offerLoad(50, 100, new EdgeLoad(1_000, false), _ -> 10);
    assertThat(shedder.havePeersCapacity()).isTrue();

    assertThat(offerLoad(25, 100, null, _ -> 10)).isEqualTo(100);
    assertThat(shedder.havePeersCapacity()).isFalse();
  }

  @Test
  void expiresConnectionsOnlyInALastingBacklogOfALastingLoad() {
    offerLoad(5, 1_000, null, _ -> 1);
    assertThat(shedder.tryExpire(SECOND_NANOS, SECOND_NANOS)).isFalse();

    offerLoad(5, 100, null, _ -> 1);
    assertThat(shedder.tryExpire(SECOND_NANOS / 20, SECOND_NANOS / 20)).isFalse();
    assertThat(shedder.tryExpire(SECOND_NANOS / 200, SECOND_NANOS)).isFalse();
    assertThat(shedder.tryExpire(SECOND_NANOS / 20, SECOND_NANOS)).isTrue();
  }

  @Test
  void isFullWhileManyConnectionsExpireAndSilentWhileIdle() {
    offerLoad(20, 100, null, _ -> 2);
    assertThat(shedder.getLoad()).matches(it -> !it.isFull() && it.delayMicros() > 1_900);

    for (int count = 0; count < 66; count++) {
      assertThat(shedder.tryExpire(SECOND_NANOS, SECOND_NANOS)).isTrue();
    }
    offerLoad(1, 100, null, _ -> 2);
    assertThat(shedder.getLoad().isFull()).isTrue();
    offerLoad(5, 100, null, _ -> 2);
    assertThat(shedder.getLoad().isFull()).isFalse();

    offerLoad(20, 0, null, _ -> 0);
    assertThat(shedder.getLoad()).isNull();
  }

  /** Returns the connections that the last window admitted, on which its delay depends. */
  private int offerLoad(
      int windowCount,
      int connectionCount,
      @Nullable EdgeLoad peers,
      IntToDoubleFunction delayMillis) {
    int admittedCount = 0;
    for (int window = 0; window < windowCount; window++) {
      admittedCount = 0;
      for (int count = 0; count < connectionCount; count++) {
        admittedCount += shedder.recordArrival() ? 0 : 1;
      }
      shedder.recordRound((long) (1e6 * delayMillis.applyAsDouble(admittedCount)));
      now += WINDOW_NANOS;
      if (peers != null) {
        shedder.setPeerLoad(peers, now);
      }
      shedder.endWindow(WINDOW_NANOS, now);
    }
    return admittedCount;
  }
}
