package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
  private final Set<Integer> backloggedLoops = new HashSet<>();
  private long time;
  private long cpuNanos;
  private final LoopBalancer<Integer> balancer =
      new LoopBalancer<>(
          List.of(0, 1, 2, 3), backloggedLoops::contains, () -> time, () -> cpuNanos);

  @Test
  void usesAsFewLoopsAsTheLoadNeeds() {
    assertThat(selectLoops(100)).containsExactly(0, 1, 2, 3);
    endWindow(0.3);
    assertThat(selectLoops(100)).containsExactly(0);
    endWindow(1);
    assertThat(selectLoops(100)).containsExactly(0, 1);
    endWindow(4);
    assertThat(selectLoops(100)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void spreadsRareConnectionsOverAllLoops() {
    selectLoops(5);
    endWindow(0.1);
    assertThat(selectLoops(4)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void selectsBackloggedLoopOnlyIfAllAre() {
    selectLoops(100);
    endWindow(0.3);
    backloggedLoops.addAll(List.of(0, 1));
    assertThat(selectLoops(100)).containsExactly(2);
    backloggedLoops.addAll(List.of(2, 3));
    assertThat(selectLoops(100)).containsExactly(0);
  }

  private void endWindow(double coreCount) {
    time += LoopBalancer.WINDOW.toNanos();
    cpuNanos += (long) (coreCount * LoopBalancer.WINDOW.toNanos());
  }

  private Set<Integer> selectLoops(int connectionCount) {
    Set<Integer> selected = new HashSet<>();
    for (int i = 0; i < connectionCount; i++) {
      selected.add(balancer.selectLoop());
    }
    return selected;
  }
}
