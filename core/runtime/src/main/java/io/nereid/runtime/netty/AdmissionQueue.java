package io.nereid.runtime.netty;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A listener, and its connections that wait for their handshake. It accepts connections at once,
 * because a full backlog in the kernel makes clients retransmit. It admits the newest first: in
 * arrival order every client would wait, and each would open a second connection
 * (journal/gateway-overload.md). Owned by the listener's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class AdmissionQueue {
  /** Handshakes that run together share a worker's wake-up and its caches. */
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(4);

  /**
   * These may wait although the server is full, since it can evict idle connections for them. In a
   * surge, a queue of this length resets a connection before its client hedges.
   */
  static final int MIN_WAITING_COUNT = AcceptLimit.MAX_ACCEPTS_PER_ITERATION;

  /** The SDKs have given up by then. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  /** A server that stays backlogged still gets one connection this often. */
  private static final Duration MAX_ADMISSION_INTERVAL = Duration.ofMillis(20);

  /** No client gives up sooner. */
  private static final Duration MIN_ABANDON_TIME = Duration.ofMillis(100);

  /** What serves the admitted connections. It is called on the listener's loop. */
  interface Server {
    /** Returns true if the next connection should wait. */
    boolean isBacklogged();

    /** Returns how many more connections the descriptors allow. */
    int countFreeConnections();

    /** Must pass {@code channel} to {@link Sockets#register}. */
    void admit(Channel channel);
  }

  private record Waiter(Channel channel, long acceptTime) {}

  private final NettyEventLoop loop;
  private final Server server;

  /** Oldest first. */
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  private boolean isBatching;
  private boolean isShedding;

  private boolean isRoundScheduled;
  private long admissionTime;
  private long resetCount;

  AdmissionQueue(NettyEventLoop loop, Server server) {
    this.loop = loop;
    this.server = server;
    this.admissionTime = loop.nanoTime();
  }

  /** Binds {@code address}. Must be called from outside the loop. */
  Channel listen(InetSocketAddress address, int backlog) {
    Channel bound = Sockets.listen(loop, address, backlog, new Acceptor(this::add));
    bound.closeFuture().addListener(_ -> resetOldest(waiters.size()));
    return bound;
  }

  /** While {@code isBatching}, connections are admitted once every {@link #ROUND_INTERVAL}. */
  void setBatching(boolean isBatching) {
    this.isBatching = isBatching;
  }

  /** While {@code isShedding}, only {@link #MIN_WAITING_COUNT} connections wait. */
  void setShedding(boolean isShedding) {
    this.isShedding = isShedding;
  }

  int countWaiting() {
    return waiters.size();
  }

  /** Returns how many connections were reset because they waited too long, or too many did. */
  long countResets() {
    return resetCount;
  }

  private void add(Channel channel) {
    waiters.addLast(new Waiter(channel, loop.nanoTime()));
    // Two at a time, so that a long queue shrinks to a new limit.
    resetOldest(Math.min(2, countExcess(isShedding ? 0 : server.countFreeConnections())));
    if (isBatching) {
      scheduleRound();
    } else if (!isRoundScheduled) {
      admitNewest();
    }
  }

  private int countExcess(int capacity) {
    return Math.max(0, waiters.size() - Math.max(capacity, MIN_WAITING_COUNT));
  }

  private void admitNewest() {
    // Another listener may have taken the descriptors.
    resetOldest(countExcess(server.countFreeConnections()));
    long now = loop.nanoTime();
    while (!waiters.isEmpty() && now - waiters.getFirst().acceptTime > MAX_WAIT.toNanos()) {
      resetOldest(1);
    }
    for (int count = 0;
        count < AcceptLimit.MAX_ACCEPTS_PER_ITERATION && !waiters.isEmpty() && canAdmit(now);
        count++) {
      Waiter newest = waiters.removeLast();
      if (now - newest.acceptTime >= MIN_ABANDON_TIME.toNanos()
          && TcpOptions.isReset(newest.channel)) {
        newest.channel.unsafe().closeForcibly();
      } else {
        admissionTime = now;
        server.admit(newest.channel);
      }
    }
    if (!waiters.isEmpty()) {
      scheduleRound();
    }
  }

  private boolean canAdmit(long now) {
    return !server.isBacklogged() || now - admissionTime >= MAX_ADMISSION_INTERVAL.toNanos();
  }

  private void scheduleRound() {
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      loop.schedule(
          ROUND_INTERVAL,
          () -> {
            isRoundScheduled = false;
            admitNewest();
          });
    }
  }

  private void resetOldest(int count) {
    for (int index = 0; index < count; index++) {
      Channel channel = waiters.removeFirst().channel;
      TcpOptions.resetOnClose(channel);
      channel.unsafe().closeForcibly();
      resetCount++;
    }
  }
}
