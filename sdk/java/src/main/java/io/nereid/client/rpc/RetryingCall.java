package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HandshakeException;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent request, repeated across a group of servers until one answers or the timeout
 * elapses. An unanswered attempt stays open while another server is tried. No timeout ends a
 * response that is still arriving, so a slow link only takes longer.
 */
final class RetryingCall<T> {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** A response that pauses for this long is no longer arriving. */
  private static final Duration MAX_RESPONSE_PAUSE = Duration.ofSeconds(2);

  private static final Duration INITIAL_SILENCE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MIN_REPORTED_SILENCE = Duration.ofSeconds(1);
  private static final Duration MAX_EXCHANGE_DURATION = Duration.ofHours(1);

  /** Each costs a handshake, so trying every gateway at once would multiply an overload. */
  private static final int MAX_IMMEDIATE_RETRIES = 2;

  /**
   * Each refusal for overload doubles the wait that the server asks for, up to this. The wait is
   * one to two times that, so a call in a lasting overload is back within 4 s of its end.
   */
  private static final int MAX_OVERLOAD_DELAY_MILLIS = 2_000;

  /**
   * For pages, which are shed first and for longest. Their retries would otherwise fill a gateway's
   * network link (journal/gateway-overload.md).
   */
  private static final int MAX_SHED_DELAY_MILLIS = 8_000;

  /**
   * If a gateway's machine has not accepted the connection by then, the call also asks the next
   * gateway, and the client stays with the first that answers (journal/slow-gateways.md).
   */
  private static final Duration FIRST_HEDGE_DELAY = Duration.ofMillis(200);

  /** If its timer is later than this, the client itself may be what is slow. */
  private static final Duration MAX_HEDGE_LATENESS = Duration.ofMillis(25);

  /**
   * The further wait for a handshake. A gateway that is only busy refuses the connection itself,
   * and a hedge would add to the load of the others.
   */
  private static final Duration SECOND_HEDGE_DELAY = Duration.ofMillis(800);

  /** A slow gateway closes a new connection, and the call tries so many in a row without a wait. */
  private static final int DEFLECTIONS_PER_ROUND = 5;

  /**
   * The least wait after each round. Up to 40% of a healthy network's connections are deflected, so
   * only more deflections than these rounds count as an overload (journal/slow-gateways.md).
   */
  private static final List<Integer> ROUND_DELAYS_MILLIS = List.of(100, 250);

  /**
   * A gateway resets a new connection while most are overloaded. Each attempt then takes from their
   * goodput (journal/gateway-overload.md).
   */
  private static final List<Integer> REFUSAL_DELAYS_MILLIS = List.of(500, 2_000, 4_000);

  private final EventLoop loop;
  private final HttpClient http;
  private final ServerSelector servers;
  private final HttpRequest request;
  private final Function<Map<String, String>, BodyReader<T>> readerFactory;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Map<String, Attempt> attemptsByUrl = new LinkedHashMap<>();

  /** It doubles each time that it ends an attempt. */
  private Duration silenceTimeout = INITIAL_SILENCE_TIMEOUT;

  private Cancellable timer = () -> {};
  private Cancellable deadlineTimer = () -> {};

  private Cancellable hedgeTimer = () -> {};
  private boolean isHedged;
  private int connectionCheckCount;

  /** The connected server whose silence caused a hedge. A call has at most one. */
  private @Nullable String silentUrl;

  private int failureCount;
  private int overloadCount;
  private int deflectionCount;
  private int refusalCount;

  private String lastFailure = "no response";
  private @Nullable String lastServerError;

  /** {@code readerFactory} receives the headers of each successful response. */
  RetryingCall(
      ServerGroup group,
      HttpRequest request,
      Function<Map<String, String>, BodyReader<T>> readerFactory) {
    this.loop = group.loop();
    this.http = group.http();
    this.servers = group.selector();
    this.request = request;
    this.readerFactory = readerFactory;
  }

  /** Returns the result. Cancelling it, on the event loop, closes every attempt. */
  @SuppressWarnings("FutureReturnValueIgnored") // Cancellation cannot fail.
  CompletableFuture<T> start(Duration timeout) {
    deadlineTimer = loop.schedule(timeout, () -> failWithTimeout(timeout));
    if (!http.isConnected(servers.getUrl()) && servers.allowsHedging()) {
      scheduleHedge(FIRST_HEDGE_DELAY);
    }
    sendAttempt();
    result.whenComplete(
        (unused, ignored) -> {
          deadlineTimer.cancel();
          timer.cancel();
          hedgeTimer.cancel();
          attemptsByUrl.values().forEach(attempt -> attempt.exchange.cancel());
          if (isHedged) {
            attemptsByUrl.keySet().forEach(http::abortConnecting);
          }
        });
    return result;
  }

  private void scheduleHedge(Duration delay) {
    long dueTime = loop.nanoTime() + delay.toNanos();
    hedgeTimer =
        loop.schedule(
            delay,
            () -> {
              if (loop.nanoTime() - dueTime > MAX_HEDGE_LATENESS.toNanos()) {
                scheduleHedge(delay);
              } else {
                hedgeConnection();
              }
            });
  }

  /** After any failure, the retries decide instead. */
  private void hedgeConnection() {
    if (failureCount > 0
        || !servers.allowsHedging()
        || attemptsByUrl.keySet().stream().anyMatch(http::isConnected)) {
      return;
    }
    boolean isFirstCheck = connectionCheckCount++ == 0;
    if (isFirstCheck) {
      scheduleHedge(SECOND_HEDGE_DELAY);
    }
    if (!attemptsByUrl.isEmpty()
        && (!isFirstCheck || attemptsByUrl.keySet().stream().noneMatch(http::isAccepted))) {
      isHedged = true;
      servers.skipServer(servers.getUrl());
      sendAttempt();
    }
  }

  private void failWithTimeout(Duration timeout) {
    if (attemptsByUrl.values().stream().anyMatch(Attempt::isArriving)) {
      deadlineTimer = loop.schedule(CHECK_INTERVAL, () -> failWithTimeout(timeout));
      return;
    }
    attemptsByUrl.values().stream()
        .filter(attempt -> attempt.lacksProgressFor(MIN_REPORTED_SILENCE))
        // A hedge has had too little time to count against its gateway.
        .filter(attempt -> attempt.url.equals(silentUrl) || !attemptsByUrl.containsKey(silentUrl))
        .forEach(attempt -> servers.reportTimeout(attempt.url));
    result.completeExceptionally(
        new ApiException(
            ErrorCode.UNAVAILABLE,
            "%s did not answer within %d ms: %s"
                .formatted(servers, timeout.toMillis(), describeFailures())));
  }

  /** A server's own explanation is kept, even if an unreachable one was tried after it. */
  private String describeFailures() {
    return lastServerError == null || lastServerError.equals(lastFailure)
        ? lastFailure
        : lastServerError + "; " + lastFailure;
  }

  private void sendAttempt() {
    String url = servers.getUrl();
    if (!attemptsByUrl.containsKey(url)) {
      Attempt attempt = new Attempt(url);
      attemptsByUrl.put(url, attempt);
      attempt.exchange =
          http.send(
              url,
              servers.allowsHedging() ? request.withProgressReports() : request,
              MAX_EXCHANGE_DURATION,
              attempt);
    }
    setTimer(CHECK_INTERVAL, this::checkProgress);
  }

  private void checkProgress() {
    for (Attempt attempt : List.copyOf(attemptsByUrl.values())) {
      if (attempt.isSilentFor(silenceTimeout)) {
        attempt.fail("no data for " + silenceTimeout.toMillis() + " ms");
        silenceTimeout = silenceTimeout.multipliedBy(2);
        return;
      }
    }
    Attempt selected = attemptsByUrl.get(servers.getUrl());
    if (selected != null && !selected.isArriving()) {
      servers.reportSlow(selected.url);
      hedgeIfSilent(selected);
    }
    sendAttempt();
  }

  /** Selects the next gateway once, unless the call was told to back off. */
  private void hedgeIfSilent(Attempt attempt) {
    if (silentUrl == null
        && overloadCount == 0
        && attempt.lacksProgressFor(servers.getHedgeDelay())
        && servers.allowsHedging()
        && http.isConnected(attempt.url)) {
      silentUrl = attempt.url;
      isHedged = true;
      servers.skipServer(attempt.url);
    }
  }

  private void scheduleRetry(String url, String failure, int retryAfterMillis) {
    lastFailure = url + ": " + failure;
    failureCount++;
    // After a reset, the next gateway would refuse too.
    boolean hasOtherServer =
        !url.equals(servers.getUrl()) && (refusalCount == 0 || !servers.allowsHedging());
    int excessFailures =
        failureCount - Math.min(servers.getUrls().size() - 1, MAX_IMMEDIATE_RETRIES);
    setTimer(
        hasOtherServer && excessFailures <= 0 && overloadCount <= 1
            ? Duration.ZERO
            : servers.getBackoff().computeDelay(excessFailures, retryAfterMillis, loop.getRandom()),
        this::sendAttempt);
  }

  /** Counts a refusal for overload, and returns the least wait after it. */
  private int recordOverload(int requestedMillis, boolean isShed) {
    long doubled = (long) requestedMillis << Math.min(overloadCount++, Short.SIZE);
    int maxMillis = isShed ? MAX_SHED_DELAY_MILLIS : MAX_OVERLOAD_DELAY_MILLIS;
    return Math.max(requestedMillis, (int) Math.min(doubled, maxMillis));
  }

  /** Returns the least wait. */
  private int recordRefusedConnection() {
    overloadCount++;
    return REFUSAL_DELAYS_MILLIS.get(Math.min(refusalCount++, REFUSAL_DELAYS_MILLIS.size() - 1));
  }

  /** Counts a deflection, and returns false if the call has had too many. */
  private boolean tryRecordDeflection() {
    return ++deflectionCount < DEFLECTIONS_PER_ROUND * (ROUND_DELAYS_MILLIS.size() + 1);
  }

  private Duration computeDeflectionDelay() {
    if (deflectionCount % DEFLECTIONS_PER_ROUND != 0) {
      return Duration.ZERO;
    }
    int minMillis = ROUND_DELAYS_MILLIS.get(deflectionCount / DEFLECTIONS_PER_ROUND - 1);
    return servers.getBackoff().computeDelay(0, minMillis, loop.getRandom());
  }

  private void setTimer(Duration delay, Runnable task) {
    timer.cancel();
    timer = loop.schedule(delay, task);
  }

  private final class Attempt implements HttpClient.Listener {
    private final String url;

    private final BodyReader<ApiError> errorReader =
        BodyReader.buffer(body -> Json.decode(body, ApiError.class));
    private @Nullable BodyReader<T> reader;
    private Cancellable exchange = () -> {};
    private final long startTime = loop.nanoTime();
    private long lastActivityTime = startTime;
    private long lastProgressTime = startTime;
    private int status;
    private int retryAfterMillis;
    private boolean isDeflected;

    Attempt(String url) {
      this.url = url;
    }

    @Override
    public void onHeaders(int status, Map<String, String> headers) {
      this.status = status;
      lastActivityTime = loop.nanoTime();
      if (status / 100 == 2) {
        reader = readerFactory.apply(headers);
      } else {
        retryAfterMillis = RetryAfter.parseMillis(headers);
      }
    }

    @Override
    public void onProgress() {
      lastProgressTime = loop.nanoTime();
    }

    @Override
    public void onData(byte[] data) {
      lastActivityTime = loop.nanoTime();
      try {
        (reader == null ? errorReader : reader).accept(data);
      } catch (MalformedException e) {
        rejectResponse(e);
      }
    }

    @Override
    public void onEnd() {
      attemptsByUrl.remove(url);
      try {
        if (reader == null) {
          handleError(errorReader.finish());
        } else {
          T value = reader.finish();
          servers.select(url);
          servers.recordAnswer(
              Duration.ofNanos(loop.nanoTime() - startTime), url.equals(silentUrl));
          servers.setRefused(false);
          result.complete(value);
        }
      } catch (MalformedException e) {
        rejectResponse(e);
      }
    }

    @Override
    public void onFailure(IOException cause) {
      if (cause instanceof HandshakeException refusal) {
        // Not an outage, or each client that a gateway sheds would also read the ledger's head.
        servers.setRefused(false);
        isDeflected = !refusal.isReset() && servers.allowsHedging() && tryRecordDeflection();
        retryAfterMillis = isDeflected ? 0 : recordRefusedConnection();
      } else if (!isSilentFor(MIN_REPORTED_SILENCE)) {
        servers.setRefused(true);
      }
      fail(Futures.describeFailure(cause));
    }

    boolean isArriving() {
      return reader != null && !isSilentFor(MAX_RESPONSE_PAUSE);
    }

    boolean isSilentFor(Duration duration) {
      return loop.nanoTime() - lastActivityTime >= duration.toNanos();
    }

    /** A report of progress shows that the gateway waits for a zone, as the next one would. */
    boolean lacksProgressFor(Duration duration) {
      return isSilentFor(duration) && loop.nanoTime() - lastProgressTime >= duration.toNanos();
    }

    private void handleError(ApiError error) {
      servers.setRefused(error.code() == ErrorCode.UNAVAILABLE);
      if (servers.reportError(url, error)) {
        boolean isPage = CompactPage.CONTENT_TYPE.equals(request.headers().get("accept"));
        scheduleRetry(
            url,
            describeError(error),
            error.code() == ErrorCode.OVERLOADED
                ? recordOverload(error.retryAfterMillis(), isPage)
                : error.retryAfterMillis());
        lastServerError = lastFailure;
      } else {
        result.completeExceptionally(new ApiException(error));
      }
    }

    private String describeError(ApiError error) {
      return error.leaderUrl() == null || servers.getUrls().contains(error.leaderUrl())
          ? error.message()
          : "the leader is "
              + error.leaderUrl()
              + ", which client.json does not list. Get the operator's current client.json";
    }

    private void rejectResponse(MalformedException cause) {
      fail("malformed response with status " + status + ": " + cause.getMessage());
    }

    private void fail(String failure) {
      attemptsByUrl.remove(url);
      exchange.cancel();
      if (!result.isDone()) {
        servers.reportFailure(url);
        if (isDeflected) {
          lastFailure = url + ": " + failure;
          setTimer(computeDeflectionDelay(), RetryingCall.this::sendAttempt);
        } else {
          scheduleRetry(url, failure, retryAfterMillis);
        }
      }
    }
  }
}
