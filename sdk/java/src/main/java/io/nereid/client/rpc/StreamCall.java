package io.nereid.client.rpc;

import io.nereid.protocol.api.CreditFrames;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One stream from the selected server. It ends with any failure, after a missed keep-alive, and
 * when it is idle while another server is selected. Owned by the event loop.
 */
final class StreamCall implements HttpClient.Listener, Cancellable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_DURATION = Duration.ofDays(1);

  /** How late a gateway's frame may be, unless a fifth of its interval is more. */
  private static final Duration MIN_FRAME_MARGIN = Duration.ofSeconds(2);

  /** One line of JSON, or else a frame of {@link CreditFrames} with a page. */
  record Frame(Bytes bytes, boolean isLine) {}

  /** Why a stream ended. */
  enum EndReason {
    /** The server ended a working stream, as it does when the token expires. */
    EXPIRED,
    /** The connection broke, could not be opened, or went silent. */
    DISCONNECTED,
    /** The server is overloaded, or cannot reach the zone. */
    UNAVAILABLE,
    OTHER
  }

  private final EventLoop loop;
  private final ServerSelector servers;
  private final String url;
  private final Consumer<List<Frame>> consumer;
  private final Runnable onClose;
  private final Cancellable exchange;
  private final Cancellable selectionListener;
  private final long startTime;
  private FrameReader reader = new FrameReader(FrameReader.Framing.LINES, this::acceptLines);
  private Duration silenceTimeout;
  private Cancellable timer;
  private long lastActivityTime;
  private boolean wasOpened;
  private EndReason endReason = EndReason.OTHER;
  private int retryAfterMillis;
  private boolean isClosed;

  /** {@code onClose} runs once, unless the call is cancelled. */
  StreamCall(
      ServerGroup group, HttpRequest request, Consumer<List<Frame>> consumer, Runnable onClose) {
    this.loop = group.loop();
    this.servers = group.selector();
    this.url = servers.getUrl();
    this.consumer = consumer;
    this.silenceTimeout = servers.getStreamTimeout();
    this.onClose = onClose;
    this.startTime = loop.nanoTime();
    this.lastActivityTime = startTime;
    this.exchange = group.http().send(servers.getStreamUrl(), request, MAX_DURATION, this);
    this.timer = loop.schedule(CHECK_INTERVAL, this::checkSilence);
    this.selectionListener = servers.addSelectionListener(() -> scheduleCheck(CHECK_INTERVAL));
  }

  @Override
  public void onHeaders(int status, Map<String, String> headers) {
    wasOpened = status == 200;
    if (!wasOpened) {
      retryAfterMillis = RetryAfter.parseMillis(headers);
      close(status == 429 || status >= 500 ? EndReason.UNAVAILABLE : EndReason.OTHER);
    } else if (CreditFrames.CONTENT_TYPE.equals(headers.get("content-type"))) {
      reader = new FrameReader(FrameReader.Framing.LENGTH_PREFIX, this::acceptFrames);
    }
  }

  @Override
  public void onData(byte[] data) {
    lastActivityTime = loop.nanoTime();
    try {
      reader.accept(data);
    } catch (MalformedException unused) {
      close(EndReason.OTHER);
    }
  }

  @Override
  public void onEnd() {
    boolean hasLasted = loop.nanoTime() - startTime > CHECK_INTERVAL.toNanos();
    close(hasLasted ? EndReason.EXPIRED : EndReason.OTHER);
  }

  @Override
  public void onFailure(IOException cause) {
    close(EndReason.DISCONNECTED);
  }

  @Override
  public void cancel() {
    isClosed = true;
    exchange.cancel();
    timer.cancel();
    selectionListener.cancel();
  }

  /** Returns true if the server has accepted the request, even if the stream has ended since. */
  boolean wasOpened() {
    return wasOpened;
  }

  EndReason getEndReason() {
    return endReason;
  }

  /** Returns the wait that the server asked for when it refused the stream, or 0. */
  int getRetryAfterMillis() {
    return retryAfterMillis;
  }

  /** Returns whether the gateway had promised its next frame within seconds. */
  boolean wasBusy() {
    return silenceTimeout.compareTo(MIN_FRAME_MARGIN.multipliedBy(2)) <= 0;
  }

  /** Makes the next request go to another server. */
  void reportFailure() {
    servers.reportFailure(url);
  }

  /** Ends the stream, and selects the next gateway, if there is one. */
  boolean tryLeaveGateway() {
    boolean hasOther = servers.allowsHedging();
    if (hasOther) {
      cancel();
      servers.skipServer(url);
    }
    return hasOther;
  }

  private void acceptLines(List<byte[]> lines) {
    consumer.accept(lines.stream().map(line -> new Frame(new Bytes(line), true)).toList());
  }

  private void acceptFrames(List<byte[]> frames) {
    if (servers instanceof GatewaySelector) {
      setInterval(CreditFrames.getIntervalSeconds(frames.get(frames.size() - 1)));
    }
    List<Frame> pages = new ArrayList<>(frames.size());
    for (byte[] frame : frames) {
      if (!CreditFrames.isKeepAlive(frame)) {
        pages.add(new Frame(new Bytes(frame), false));
      }
    }
    if (!pages.isEmpty()) {
      consumer.accept(pages);
    }
  }

  /** No frame can extend the timeout of an idle stream. */
  private void setInterval(int seconds) {
    long millis = 1_000L * seconds;
    Duration timeout =
        Duration.ofMillis(
            Math.min(
                millis + Math.max(MIN_FRAME_MARGIN.toMillis(), millis / 5),
                servers.getStreamTimeout().toMillis()));
    if (timeout.compareTo(silenceTimeout) < 0 && url.equals(servers.getUrl())) {
      scheduleCheck(timeout);
    }
    silenceTimeout = timeout;
  }

  private void close(EndReason reason) {
    if (!isClosed) {
      endReason = reason;
      cancel();
      onClose.run();
    }
  }

  private void checkSilence() {
    Duration silence = Duration.ofNanos(loop.nanoTime() - lastActivityTime);
    Duration remaining = silenceTimeout.minus(silence);
    boolean isSelected = url.equals(servers.getUrl());
    boolean isIdle = silence.compareTo(CHECK_INTERVAL) >= 0;
    if (isIdle && !isSelected) {
      close(EndReason.OTHER);
    } else if (remaining.isNegative() || remaining.isZero()) {
      reportFailure();
      close(EndReason.DISCONNECTED);
    } else if (isSelected && servers instanceof GatewaySelector) {
      // A process may hold thousands of idle streams, and a gateway has no leader to look for.
      scheduleCheck(remaining);
    } else {
      scheduleCheck(CHECK_INTERVAL);
      if (isIdle) {
        servers.reportSlow(url);
      }
    }
  }

  private void scheduleCheck(Duration delay) {
    timer.cancel();
    timer = loop.schedule(delay, this::checkSilence);
  }
}
