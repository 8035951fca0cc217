package io.nereid.client.submit;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells a silent gateway from one that waits for a zone. If a gateway has sent nothing for any
 * zone, it is asked for its time, which it answers by itself (journal/slow-gateways.md). Owned by
 * the event loop.
 */
final class GatewayMonitor {
  /** A probe adds little to this many unanswered requests. It would double a wallet's load. */
  private static final int MIN_BUSY_REQUEST_COUNT = 4;

  private record Limits(long probeDelayMillis, long probeTimeoutMillis) {}

  private static final Limits BUSY_LIMITS = new Limits(150, 300);
  private static final Limits IDLE_LIMITS = new Limits(1_000, 600);

  /** Then the limits exceed a request's timeout. */
  private static final int MAX_DOUBLING_COUNT = 4;

  /** Long enough for the next check of every zone. */
  private static final long VERDICT_MILLIS = 200;

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** The times of the latest events, from {@link #getMillis}. */
  private static final class Gateway {
    long inputTime = Long.MIN_VALUE / 2;
    long probeTime = Long.MIN_VALUE / 2;
    long verdictTime = Long.MIN_VALUE / 2;
  }

  private final EventLoop loop;
  private final HttpClient http;
  private final long startNanos;
  private final Map<String, Gateway> gatewaysByUrl = new HashMap<>();

  /**
   * Each verdict doubles the limits until an answer is fast, since the link may be what is slow.
   */
  private int doublingCount;

  GatewayMonitor(EventLoop loop, HttpClient http) {
    this.loop = loop;
    this.http = http;
    this.startNanos = loop.nanoTime();
  }

  /** Records a part of a response, for which its request has waited {@code waitNanos}. */
  void recordInput(String url, long waitNanos) {
    getGateway(url).inputTime = getMillis();
    if (TimeUnit.NANOSECONDS.toMillis(waitNanos) < BUSY_LIMITS.probeTimeoutMillis) {
      doublingCount = 0;
    }
  }

  /**
   * Returns whether to leave the gateway {@code url}, and may start a probe.
   *
   * @param requestCount how many of one zone's requests to it are open
   * @param silenceNanos the longest time for which one of them has received nothing
   */
  boolean checkSilence(String url, int requestCount, long silenceNanos) {
    Gateway gateway = getGateway(url);
    long now = getMillis();
    long silenceStart =
        Math.max(gateway.inputTime, now - TimeUnit.NANOSECONDS.toMillis(silenceNanos));
    if (now - gateway.verdictTime <= VERDICT_MILLIS && gateway.verdictTime > gateway.inputTime) {
      return true;
    }
    Limits limits = requestCount >= MIN_BUSY_REQUEST_COUNT ? BUSY_LIMITS : IDLE_LIMITS;
    if (now - silenceStart < limits.probeDelayMillis << doublingCount) {
      return false;
    }
    if (gateway.probeTime <= gateway.inputTime
        || now - gateway.probeTime > PROBE_TIMEOUT.toMillis()) {
      gateway.probeTime = now;
      sendProbe(url);
    }
    if (now - gateway.probeTime < limits.probeTimeoutMillis << doublingCount) {
      return false;
    }
    gateway.verdictTime = now;
    doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
    return true;
  }

  private void sendProbe(String url) {
    long sendTime = loop.nanoTime();
    http.fetch(
        url,
        HttpRequest.ofGet("/v1/time"),
        PROBE_TIMEOUT,
        unused -> recordInput(url, loop.nanoTime() - sendTime),
        unused -> {});
  }

  private Gateway getGateway(String url) {
    return gatewaysByUrl.computeIfAbsent(url, unused -> new Gateway());
  }

  private long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNanos);
  }
}
