package io.nereid.peer.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private static final NodeId FIRST = NodeId.ofGateway(0);
  private static final NodeId SECOND = NodeId.ofGateway(1);
  private static final Duration INSTANT = Duration.ofMillis(1);

  private record Frame(NodeId peer, List<String> items) {}

  private final Simulation simulation = new Simulation(1);
  private final List<Frame> frames = new ArrayList<>();
  private final Outbox<String> outbox =
      new Outbox<>(
          simulation.addClient("node", _ -> {}).getLoop(),
          (peer, items) -> frames.add(new Frame(peer, items)));

  @Test
  void sendsTheItemsOfOneTaskInOneFrameAndAtOnceWhileIdle() {
    outbox.add(FIRST, "read", 0, false);
    outbox.addProducer(() -> outbox.add(FIRST, "notice", 0, true));
    outbox.add(SECOND, "other", 0, false);
    simulation.runFor(INSTANT);

    assertThat(frames)
        .containsExactly(
            new Frame(FIRST, List.of("read", "notice")), new Frame(SECOND, List.of("other")));
  }

  @Test
  void underLoadAReadWaitsForAPaymentOrItsDeadline() {
    addLoad();

    outbox.add(FIRST, "read", 0, false);
    outbox.add(SECOND, "other", 0, false);
    simulation.runFor(INSTANT);
    assertThat(frames).isEmpty();
    outbox.add(FIRST, "payment", 0, true);
    simulation.runFor(INSTANT);
    assertThat(frames).containsExactly(new Frame(FIRST, List.of("read", "payment")));
    simulation.runFor(Outbox.MAX_WAIT);
    assertThat(frames).endsWith(new Frame(SECOND, List.of("other")));
  }

  @Test
  void eachFrameHasItsOwnDeadline() {
    addLoad();
    outbox.add(FIRST, "early", 0, false);
    simulation.runFor(Outbox.MAX_WAIT.dividedBy(2));
    outbox.add(SECOND, "late", 0, false);
    outbox.add(FIRST, "joined", 0, false);

    simulation.runFor(Outbox.MAX_WAIT.dividedBy(2).plus(INSTANT));
    assertThat(frames).containsExactly(new Frame(FIRST, List.of("early", "joined")));
    simulation.runFor(Outbox.MAX_WAIT.dividedBy(2));
    assertThat(frames).endsWith(new Frame(SECOND, List.of("late")));
  }

  @Test
  void givesALargeItemItsOwnFrameAndKeepsTheOrder() {
    outbox.add(FIRST, "before", 100, true);
    outbox.add(FIRST, "large", 8 << 20, true);
    outbox.add(FIRST, "after", 100, true);
    simulation.runFor(INSTANT);

    assertThat(frames)
        .extracting(Frame::items)
        .containsExactly(List.of("before"), List.of("large"), List.of("after"));
  }

  private void addLoad() {
    for (int round = 0; round < 50; round++) {
      for (int count = 0; count < 2 * Outbox.MIN_ITEMS_PER_WAIT; count++) {
        outbox.add(FIRST, "load", 0, true);
      }
      simulation.runFor(Outbox.MAX_WAIT);
    }
    frames.clear();
  }
}
