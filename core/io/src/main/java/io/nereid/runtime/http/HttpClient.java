package io.nereid.runtime.http;

import io.nereid.runtime.Cancellable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/** An asynchronous HTTP client with pooled connections. Owned by the event loop. */
public interface HttpClient {
  /** Receives {@code onHeaders}, any number of {@code onData}, then {@code onEnd}; or a failure. */
  interface Listener {
    void onHeaders(int status, Map<String, String> headers);

    /** Receives the next part of the body. Boundaries between parts are arbitrary. */
    void onData(byte[] data);

    void onEnd();

    /** Reports a refused or broken connection or a timeout. The server may have acted. */
    void onFailure(IOException cause);

    /** Reports that the server works on a request of {@link HttpRequest#withProgressReports}. */
    default void onProgress() {}

    /** Reports, before a failure or during a cancellation, that no server received the request. */
    default void onUnsent() {}
  }

  /** Sends {@code request} to {@code baseUrl}; {@code timeout} covers the whole exchange. */
  Cancellable send(String baseUrl, HttpRequest request, Duration timeout, Listener listener);

  /** Returns false if no connection to {@code baseUrl} has an answer to its handshake yet. */
  default boolean isConnected(String baseUrl) {
    return true;
  }

  /** Like {@link #isConnected}, but the server's TCP answer is enough. */
  default boolean isAccepted(String baseUrl) {
    return isConnected(baseUrl);
  }

  /** Closes the connections to {@code baseUrl} that are being opened, unless a request waits. */
  default void abortConnecting(String baseUrl) {}

  /** Like {@link #send}, and buffers the whole response. Exactly one of the callbacks runs. */
  default Cancellable fetch(
      String baseUrl,
      HttpRequest request,
      Duration timeout,
      Consumer<HttpResponse> onResponse,
      Consumer<IOException> onFailure) {
    return new ResponseBuffer(onResponse, onFailure).start(this, baseUrl, request, timeout);
  }
}
