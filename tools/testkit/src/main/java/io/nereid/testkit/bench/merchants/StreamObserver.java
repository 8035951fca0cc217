package io.nereid.testkit.bench.merchants;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.testkit.load.ForwardingListener;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** Passes one merchant's requests on, and reports when its stream opens. */
final class StreamObserver implements HttpClient {
  /** Is not told of a stream that follows a clean end, as at a token's renewal. */
  interface OpenListener {
    void onOpened(boolean isFirst);
  }

  private final HttpClient http;
  private final OpenListener openListener;
  private boolean hasOpened;
  private boolean hasFailed;

  StreamObserver(HttpClient http, OpenListener openListener) {
    this.http = http;
    this.openListener = openListener;
  }

  @Override
  public Cancellable send(
      String baseUrl, HttpRequest request, Duration timeout, Listener listener) {
    if (!request.path().endsWith("/stream")) {
      return http.send(baseUrl, request, timeout, listener);
    }
    return http.send(
        baseUrl,
        request,
        timeout,
        new ForwardingListener(listener) {
          @Override
          public void onHeaders(int status, Map<String, String> headers) {
            if (status == 200 && (!hasOpened || hasFailed)) {
              openListener.onOpened(!hasOpened);
              hasOpened = true;
              hasFailed = false;
            }
            super.onHeaders(status, headers);
          }

          @Override
          public void onFailure(IOException cause) {
            hasFailed = true;
            super.onFailure(cause);
          }
        });
  }
}
