package io.nereid.watchtower.acceptor;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.PeerTopics.Heartbeat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class IncarnationsTest {
  private static final NodeId LOCAL = NodeId.ofWatchtower(0);
  private static final NodeId PEER = NodeId.ofWatchtower(1);

  private final RandomGenerator random = new SplittableRandom(1);
  private final Incarnations local = new Incarnations(random, LOCAL, 1);

  @Test
  void delayedHeartbeatDoesNotBringAnEarlierProcessBack() {
    Incarnations earlier = new Incarnations(random, PEER, 1);
    earlier.acceptHeartbeat(LOCAL, local.createHeartbeat(PEER, List.of()));
    Heartbeat delayed = earlier.createHeartbeat(LOCAL, List.of());

    Incarnations current = new Incarnations(random, PEER, 1);
    for (int round = 0; round < 2; round++) {
      current.acceptHeartbeat(LOCAL, local.createHeartbeat(PEER, List.of()));
      local.acceptHeartbeat(PEER, current.createHeartbeat(LOCAL, List.of()));
    }

    assertThat(local.acceptHeartbeat(PEER, delayed)).isFalse();
    assertThat(local.getIncarnation(PEER)).isEqualTo(current.getIncarnation(PEER));
    assertThat(local.acceptHeartbeat(PEER, current.createHeartbeat(LOCAL, List.of()))).isTrue();
  }

  @Test
  void processWithAnOlderKeyThanItsSlotIsIgnoredInThatSlot() {
    Incarnations replaced = new Incarnations(random, PEER, 1);
    assertThat(exchangeHeartbeats(replaced)).isTrue();

    assertThat(local.getIncarnation(PEER, 2)).isZero();
    assertThat(local.getIncarnation(PEER, 1)).isEqualTo(replaced.getIncarnation(PEER));
  }

  @Test
  void replacedProcessThatStillRunsIsIgnored() {
    Incarnations replaced = new Incarnations(random, PEER, 1);
    assertThat(exchangeHeartbeats(replaced)).isTrue();

    assertThat(exchangeHeartbeats(new Incarnations(random, PEER, 2))).isTrue();

    assertThat(exchangeHeartbeats(replaced)).isFalse();
    assertThat(local.getIncarnation(PEER)).isNotEqualTo(replaced.getIncarnation(PEER));
  }

  /** Returns whether the two processes recognize each other after two rounds. */
  private boolean exchangeHeartbeats(Incarnations peer) {
    boolean recognized = false;
    for (int round = 0; round < 2; round++) {
      peer.acceptHeartbeat(LOCAL, local.createHeartbeat(PEER, List.of()));
      recognized = local.acceptHeartbeat(PEER, peer.createHeartbeat(LOCAL, List.of()));
    }
    return recognized;
  }
}
