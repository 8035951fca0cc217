package io.nereid.client.rpc;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One stream of lines from the selected server. It ends with any failure, after two missed
 * keep-alives, and when another server is selected. Owned by the event loop.
 */
final class StreamCall implements HttpClient.Listener, Cancellable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_DURATION = Duration.ofDays(1);

  /** Why a stream ended. */
  enum EndReason {
    /** The server ended a working stream, as it does when the token expires. */
    EXPIRED,
    /** The connection broke, or could not be opened. */
    DISCONNECTED,
    /** The server is overloaded, or cannot reach the zone. */
    UNAVAILABLE,
    OTHER
  }

  private final EventLoop loop;
  private final ServerSelector servers;
  private final String url;
  private final FrameReader lines;
  private final Runnable onClose;
  private final Cancellable exchange;
  private final Cancellable timer;
  private final long startTime;
  private long lastActivityTime;
  private boolean wasOpened;
  private EndReason endReason = EndReason.OTHER;
  private int retryAfterMillis;
  private boolean isClosed;

  /** {@code onClose} runs once, unless the call is cancelled. */
  StreamCall(
      ServerGroup group, HttpRequest request, Consumer<List<byte[]>> consumer, Runnable onClose) {
    this.loop = group.loop();
    this.servers = group.selector();
    this.url = servers.getUrl();
    this.lines = new FrameReader(FrameReader.Framing.LINES, consumer);
    this.onClose = onClose;
    this.startTime = loop.nanoTime();
    this.lastActivityTime = startTime;
    this.exchange = group.http().send(servers.getStreamUrl(), request, MAX_DURATION, this);
    this.timer = loop.scheduleRepeating(CHECK_INTERVAL, this::checkSilence);
  }

  @Override
  public void onHeaders(int status, Map<String, String> headers) {
    wasOpened = status == 200;
    if (!wasOpened) {
      retryAfterMillis = RetryAfter.parseMillis(headers);
      close(status == 429 || status >= 500 ? EndReason.UNAVAILABLE : EndReason.OTHER);
    }
  }

  @Override
  public void onData(byte[] data) {
    lastActivityTime = loop.nanoTime();
    try {
      lines.accept(data);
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

  /** Makes the next request go to another server. */
  void reportFailure() {
    servers.reportFailure(url);
  }

  private void close(EndReason reason) {
    if (!isClosed) {
      endReason = reason;
      cancel();
      onClose.run();
    }
  }

  private void checkSilence() {
    long silence = loop.nanoTime() - lastActivityTime;
    if (silence < CHECK_INTERVAL.toNanos()) {
      return;
    }
    if (!url.equals(servers.getUrl())) {
      close(EndReason.OTHER);
    } else if (silence > servers.getKeepAliveInterval().multipliedBy(9).dividedBy(4).toNanos()) {
      reportFailure();
      close(EndReason.OTHER);
    } else {
      servers.reportSlow(url);
    }
  }
}
