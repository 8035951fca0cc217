package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
  private final long[] busyNanos = new long[4];
  private final LoopBalancer balancer =
      new LoopBalancer(
          IntStream.range(0, 4).<LongSupplier>mapToObj(index -> () -> busyNanos[index]).toList());

  @Test
  void usesAsFewLoopsAsTheLoadNeeds() {
    assertThat(offerLoad(1_000, 0.8, 0)).containsExactly(1_000, 0, 0, 0);

    int[] counts = offerLoad(1_000, 1.2, 0);
    assertThat(counts[0]).isBetween(690, 730);
    assertThat(counts[0] + counts[1]).isEqualTo(1_000);

    assertThat(offerLoad(1_000, 0.5, 0)).containsExactly(1_000, 0, 0, 0);
  }

  @Test
  void loadsAllLoopsEquallyNearTheirCapacity() {
    assertThat(IntStream.of(offerLoad(1_000, 3.7, 0)))
        .allMatch(count -> Math.abs(count - 250) < 10);
    assertThat(balancer.getSaturation()).isBetween(0.9, 0.95);
  }

  @Test
  void spreadsRareConnectionsOverAllLoops() {
    assertThat(offerLoad(4, 0.1, 0)).containsExactly(1, 1, 1, 1);
  }

  @Test
  void selectsBackloggedLoopOnlyIfAllAre() {
    offerLoad(1_000, 0.3, 0);

    assertThat(IntStream.range(0, 100).map(_ -> balancer.selectLoop(index -> index >= 2)))
        .containsOnly(2);
    assertThat(IntStream.range(0, 100).map(_ -> balancer.selectLoop(_ -> false))).containsOnly(0);
  }

  @Test
  void isSaturatedOnceTheFirstLoopIsFullOfItsOwnWork() {
    offerLoad(1_000, 0.5, 0.6);
    assertThat(balancer.getSaturation()).isLessThan(0.5);

    offerLoad(1_000, 0.5, 1);
    assertThat(balancer.getSaturation()).isGreaterThan(0.95);
  }

  /**
   * Returns the connections of each loop in the last of many windows.
   *
   * @param load the loops that the {@code connectionCount} connections of a window keep busy
   * @param firstLoad the first loop's other work
   */
  private int[] offerLoad(int connectionCount, double load, double firstLoad) {
    int[] counts = new int[busyNanos.length];
    long windowNanos = EdgeLimits.LOAD_WINDOW.toNanos();
    for (int window = 0; window < 200; window++) {
      Arrays.fill(counts, 0);
      busyNanos[0] += (long) (firstLoad * windowNanos);
      for (int count = 0; count < connectionCount; count++) {
        int index = balancer.selectLoop(_ -> true);
        counts[index]++;
        busyNanos[index] += (long) (load * windowNanos / connectionCount);
      }
      balancer.endWindow(windowNanos);
    }
    return counts;
  }
}
