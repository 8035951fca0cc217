package io.nereid.gateway;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;

/**
 * Detects a queue on this machine's own network path, which no event loop sees. Only such a queue
 * delays the round trips to all other nodes at once. Owned by the core loop.
 */
public final class PathMonitor {
  private static final HttpRequest PROBE = HttpRequest.ofGet("/v1/time");
  private static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(10).toNanos();
  private static final int MIN_LATE_ROUNDS = 2;

  /** A node that is silent for this long is down, which says nothing about the path. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** A lasting change of a node's distance is accepted after one or two of these. */
  private static final long BASELINE_WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

  private final EventLoop loop;
  private final Tunnel tunnel;
  private final List<Target> targets;
  private long lastResponseTime;
  private int lateRoundCount;

  PathMonitor(EventLoop loop, Tunnel tunnel, List<NodeId> nodes) {
    this.loop = loop;
    this.tunnel = tunnel;
    this.targets = nodes.stream().map(Target::new).toList();
    this.lastResponseTime = loop.nanoTime() - PROBE_TIMEOUT.toNanos();
  }

  /** Sends a round of probes. Returns true if no node has answered the last rounds in time. */
  public boolean probeCongestion() {
    targets.forEach(Target::sendProbe);
    boolean isLate = lateRoundCount >= MIN_LATE_ROUNDS;
    lateRoundCount = Math.min(lateRoundCount + 1, MIN_LATE_ROUNDS);
    return isLate && loop.nanoTime() - lastResponseTime < PROBE_TIMEOUT.toNanos();
  }

  private final class Target {
    private final NodeId node;
    private long windowStartTime = loop.nanoTime();
    private long minNanos = PROBE_TIMEOUT.toNanos();
    private long previousMinNanos = minNanos;

    Target(NodeId node) {
      this.node = node;
    }

    void sendProbe() {
      long sendTime = loop.nanoTime();
      TunnelTopics.Request request = tunnel.open(PROBE, (_, _) -> recordResponse(sendTime));
      tunnel.send(node, request);
      loop.schedule(PROBE_TIMEOUT, () -> tunnel.close(request));
    }

    private void recordResponse(long sendTime) {
      lastResponseTime = loop.nanoTime();
      long nanos = lastResponseTime - sendTime;
      if (lastResponseTime - windowStartTime > BASELINE_WINDOW_NANOS) {
        windowStartTime = lastResponseTime;
        previousMinNanos = minNanos;
        minNanos = nanos;
      }
      minNanos = Math.min(minNanos, nanos);
      if (nanos - Math.min(minNanos, previousMinNanos) <= MAX_QUEUE_DELAY_NANOS) {
        lateRoundCount = 0;
      }
    }
  }
}
