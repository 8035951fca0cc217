package io.nereid.simulator;

import java.util.ArrayDeque;
import java.util.Deque;

/** One direction of a connection: in order, and retransmitted across a partition or a loss. */
final class TcpStream {
  private static final long RETRANSMISSION_NANOS = 200_000_000;
  private static final int MAX_RETRANSMISSIONS = 150;

  private record Packet(long arrivalNanos, Runnable onArrival) {}

  private final SimulatedNetwork network;
  private final Scheduler scheduler;
  private final Host source;
  private final Host destination;
  private final Runnable onBroken;
  private final Deque<Packet> packets = new ArrayDeque<>();
  private int retransmissionCount;
  private boolean broken;

  TcpStream(SimulatedNetwork network, Host source, Host destination, Runnable onBroken) {
    this.network = network;
    this.scheduler = network.getScheduler();
    this.source = source;
    this.destination = destination;
    this.onBroken = onBroken;
  }

  void send(Runnable onArrival) {
    if (broken) {
      return;
    }
    long delayNanos = network.drawDelayNanos(source, destination);
    packets.add(new Packet(scheduler.getNanos() + delayNanos, onArrival));
    if (packets.size() == 1) {
      scheduler.schedule(delayNanos, this::deliverFirstPacket);
    }
  }

  private void deliverFirstPacket() {
    boolean blocked = network.isBlocked(source, destination);
    if (!blocked && !network.drawLoss(source, destination)) {
      retransmissionCount = 0;
      Packet packet = packets.remove();
      if (!packets.isEmpty()) {
        long delayNanos = packets.element().arrivalNanos() - scheduler.getNanos();
        scheduler.schedule(delayNanos, this::deliverFirstPacket);
      }
      packet.onArrival().run();
    } else if (retransmissionCount++ < MAX_RETRANSMISSIONS
        && (blocked || network.getRandom().nextBoolean())) {
      scheduler.schedule(RETRANSMISSION_NANOS, this::deliverFirstPacket);
    } else {
      broken = true;
      packets.clear();
      onBroken.run();
    }
  }
}
