package io.nereid.runtime.netty;

import io.nereid.runtime.EventLoop;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A listener, and its connections that wait for their handshake. It accepts connections at once,
 * because a full backlog in the kernel makes clients retransmit. It admits the newest first: in
 * arrival order every client would wait, and each would open a second connection
 * (journal/gateway-overload.md). Owned by the listener's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class AdmissionQueue {

  /** What serves the admitted connections. It is called on the listener's loop. */
  interface Server {
    /** Returns how many connections it takes in this iteration of the loop. */
    int countAdmissible();

    /** Returns how many more connections the descriptors allow. */
    int countFreeConnections();

    /** Must pass {@code channel} to {@link Sockets#register}. */
    void admit(Channel channel);
  }

  private record Waiter(Channel channel, long acceptTime) {}

  private final EventLoop loop;
  private final Executor iterationEnd;
  private final Server server;

  /** Oldest first. */
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  private volatile @Nullable LoadShedder shedder;
  private boolean isBatching;
  private boolean isRoundScheduled;
  private boolean hasBacklog;
  private long backlogStartTime;
  private long admissionTime;
  private long resetCount;
  private long deflectedCount;

  /** {@code iterationEnd} runs a task after the other work of the loop's current iteration. */
  AdmissionQueue(EventLoop loop, Executor iterationEnd, Server server) {
    this.loop = loop;
    this.iterationEnd = iterationEnd;
    this.server = server;
    this.admissionTime = loop.nanoTime();
  }

  /** Binds {@code address} on {@code owner}, this queue's loop. Must be called from outside it. */
  Channel listen(NettyEventLoop owner, InetSocketAddress address, int backlog, AcceptLimit limit) {
    Channel bound = Sockets.listen(owner, address, backlog, limit, new Acceptor(this::add));
    bound.closeFuture().addListener(_ -> deflectAll());
    return bound;
  }

  /** Without a {@code shedder}, connections wait as long as their clients do. Thread-safe. */
  void setShedder(LoadShedder shedder) {
    this.shedder = shedder;
  }

  /**
   * While {@code isBatching}, connections are admitted once every {@link
   * EdgeLimits#ADMISSION_BATCH_INTERVAL}.
   */
  void setBatching(boolean isBatching) {
    this.isBatching = isBatching;
  }

  /** Returns true if the last round left connections waiting. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  int countWaiting() {
    return waiters.size();
  }

  /** Returns how many connections were reset because they waited too long, or too many did. */
  long countResets() {
    return resetCount;
  }

  /** Returns how many connections were closed for another gateway to serve. */
  long countDeflected() {
    return deflectedCount;
  }

  /** Takes a connection that the listener has accepted. */
  void add(Channel channel) {
    LoadShedder policy = shedder;
    if (policy != null && policy.recordArrival()) {
      deflect(channel);
      return;
    }
    waiters.addLast(new Waiter(channel, loop.nanoTime()));
    resetExcess();
    if (isBatching) {
      scheduleRound(EdgeLimits.ADMISSION_BATCH_INTERVAL);
    } else if (!isRoundScheduled) {
      runRound();
    }
  }

  private void runRound() {
    resetExcess(); // Another listener may have taken the descriptors.
    long now = loop.nanoTime();
    int admissibleCount = server.countAdmissible();
    boolean isStarved = now - admissionTime >= EdgeLimits.MAX_ADMISSION_INTERVAL.toNanos();
    admitNewest(Math.max(admissibleCount, isStarved ? 1 : 0), now);
    backlogStartTime = hasBacklog ? backlogStartTime : now;
    // Expiry does not end a backlog, or an overload would count as many short ones.
    hasBacklog = !waiters.isEmpty();
    removeExpired(now);
    if (hasBacklog) {
      // A timer that is due runs after the next poll, so established connections come first.
      scheduleRound(admissibleCount > 0 ? Duration.ZERO : EdgeLimits.ADMISSION_POLL_INTERVAL);
    }
  }

  private void admitNewest(int maxCount, long now) {
    for (int count = 0; count < maxCount && !waiters.isEmpty(); count++) {
      Waiter newest = waiters.removeLast();
      if (now - newest.acceptTime >= EdgeLimits.MIN_ABANDON_TIME.toNanos()
          && TcpOptions.isReset(newest.channel)) {
        newest.channel.unsafe().closeForcibly();
      } else {
        admissionTime = now;
        server.admit(newest.channel);
      }
    }
  }

  private void removeExpired(long now) {
    LoadShedder policy = shedder;
    while (!waiters.isEmpty()) {
      long waitNanos = now - waiters.getFirst().acceptTime;
      boolean isShed = policy != null && policy.tryExpire(waitNanos, now - backlogStartTime);
      if (isShed && policy != null && policy.havePeersCapacity()) {
        deflect(waiters.removeFirst().channel);
      } else if (isShed || waitNanos > EdgeLimits.MAX_ADMISSION_WAIT.toNanos()) {
        resetOldest(1);
      } else {
        return;
      }
    }
  }

  private void scheduleRound(Duration delay) {
    if (isRoundScheduled) {
      return;
    }
    isRoundScheduled = true;
    long dueTime = loop.nanoTime() + delay.toNanos();
    Runnable round =
        () -> {
          isRoundScheduled = false;
          LoadShedder policy = shedder;
          if (policy != null) {
            policy.recordRound(loop.nanoTime() - dueTime);
          }
          runRound();
        };
    // The iteration's tasks include the writes of its payments and credits.
    loop.schedule(delay, () -> iterationEnd.execute(round));
  }

  private void resetExcess() {
    resetOldest(
        waiters.size() - Math.max(server.countFreeConnections(), EdgeLimits.MIN_WAITING_COUNT));
  }

  /** A reset tells the SDK to back off. */
  private void resetOldest(int count) {
    for (int index = 0; index < count; index++) {
      Channel channel = waiters.removeFirst().channel;
      TcpOptions.resetOnClose(channel);
      channel.unsafe().closeForcibly();
      resetCount++;
    }
  }

  private void deflectAll() {
    waiters.forEach(waiter -> deflect(waiter.channel));
    waiters.clear();
  }

  /** An orderly close tells the SDK to try another gateway at once. */
  private void deflect(Channel channel) {
    TcpOptions.discardInput(channel);
    channel.unsafe().closeForcibly();
    deflectedCount++;
  }
}
