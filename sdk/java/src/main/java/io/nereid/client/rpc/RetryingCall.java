package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent request, repeated across a group of servers until one answers or the timeout
 * elapses. An unanswered attempt stays open while another server is tried.
 */
final class RetryingCall<T> {
  /**
   * @param slowAfter the silence after which the selector looks for another server
   * @param attemptTimeout the limit of the first exchange; it doubles each time that it elapses
   */
  record Timing(Duration slowAfter, Duration attemptTimeout) {
    static final Timing REQUEST = new Timing(Duration.ofMillis(200), Duration.ofSeconds(5));
    static final Timing STREAM = new Timing(Duration.ofSeconds(2), Duration.ofMinutes(1));
  }

  private final EventLoop loop;
  private final HttpClient http;
  private final ServerSelector servers;
  private final HttpRequest request;
  private final Function<Map<String, String>, BodyReader<T>> readerFactory;
  private final Duration slowAfter;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Map<String, Cancellable> attemptsByUrl = new LinkedHashMap<>();
  private Duration attemptTimeout;
  private Cancellable timer = () -> {};
  private int failureCount;
  private boolean receivedData;
  private String lastFailure = "no response";
  private @Nullable String lastServerError;

  /** {@code readerFactory} receives the headers of each successful response. */
  RetryingCall(
      ServerGroup group,
      HttpRequest request,
      Function<Map<String, String>, BodyReader<T>> readerFactory,
      Timing timing) {
    this.loop = group.loop();
    this.http = group.http();
    this.servers = group.selector();
    this.request = request;
    this.readerFactory = readerFactory;
    this.slowAfter = timing.slowAfter();
    this.attemptTimeout = timing.attemptTimeout();
  }

  /** Returns the result. Cancelling it, on the event loop, closes every attempt. */
  @SuppressWarnings("FutureReturnValueIgnored") // Cancellation cannot fail.
  CompletableFuture<T> start(Duration timeout) {
    Cancellable deadline = loop.schedule(timeout, () -> failWithTimeout(timeout));
    sendAttempt();
    result.whenComplete(
        (_, _) -> {
          deadline.cancel();
          timer.cancel();
          attemptsByUrl.values().forEach(Cancellable::cancel);
        });
    return result;
  }

  private void failWithTimeout(Duration timeout) {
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
      attemptsByUrl.put(url, http.send(url, request, attemptTimeout, new Attempt(url)));
    }
    setTimer(slowAfter, this::checkProgress);
  }

  private void checkProgress() {
    if (!receivedData && attemptsByUrl.containsKey(servers.getUrl())) {
      servers.reportSlow(servers.getUrl());
    }
    receivedData = false;
    sendAttempt();
  }

  private void scheduleRetry(String url, String failure, int retryAfterMillis) {
    lastFailure = url + ": " + failure;
    failureCount++;
    boolean hasOtherServer = !url.equals(servers.getUrl());
    int excessFailures = failureCount - servers.getUrls().size() + 1;
    setTimer(
        hasOtherServer && excessFailures <= 0
            ? Duration.ZERO
            : Backoff.DEFAULT.computeDelay(excessFailures, retryAfterMillis, loop.getRandom()),
        this::sendAttempt);
  }

  private void setTimer(Duration delay, Runnable task) {
    timer.cancel();
    timer = loop.schedule(delay, task);
  }

  private final class Attempt implements HttpClient.Listener {
    private final String url;
    private final Deadline deadline = Deadline.after(loop, attemptTimeout);
    private final BodyReader<ApiError> errorReader =
        BodyReader.buffer(body -> Json.decode(body, ApiError.class));
    private @Nullable BodyReader<T> reader;
    private int status;

    Attempt(String url) {
      this.url = url;
    }

    @Override
    public void onHeaders(int status, Map<String, String> headers) {
      this.status = status;
      if (status / 100 == 2) {
        reader = readerFactory.apply(headers);
      }
    }

    @Override
    public void onData(byte[] data) {
      receivedData = true;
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
          result.complete(value);
        }
      } catch (MalformedException e) {
        rejectResponse(e);
      }
    }

    @Override
    public void onFailure(IOException cause) {
      if (deadline.isExpired()) {
        attemptTimeout = attemptTimeout.multipliedBy(2);
      }
      fail(Futures.describeFailure(cause));
    }

    private void handleError(ApiError error) {
      if (servers.reportError(url, error)) {
        scheduleRetry(url, describeError(error), error.retryAfterMillis());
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
      Cancellable exchange = attemptsByUrl.remove(url);
      if (exchange != null) {
        exchange.cancel();
      }
      if (!result.isDone()) {
        servers.reportFailure(url);
        scheduleRetry(url, failure, 0);
      }
    }
  }
}
