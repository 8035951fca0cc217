package io.nereid.testkit.load;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** Passes one visit's requests on, and records when its payment passed each stage. */
final class VisitTracer implements HttpClient {
  private static final String PAYMENT_PATH = "/v1/transfers";

  private final EventLoop loop;
  private final HttpClient http;
  private final VisitObserver observer;
  private long dueTime;
  private long signingTime;
  private long firstRequestTime;
  private long lastRequestTime;
  private long responseTime;
  private boolean hasSent;
  private String serverTiming = "";

  VisitTracer(EventLoop loop, HttpClient http, VisitObserver observer) {
    this.loop = loop;
    this.http = http;
    this.observer = observer;
  }

  /** Records that the visit has a transfer to sign. Only the first one counts. */
  void recordDue() {
    dueTime = hasSent ? dueTime : loop.nanoTime();
  }

  void recordSigning() {
    signingTime = hasSent ? signingTime : loop.nanoTime();
  }

  VisitTiming computeTiming(long sendTime, long verifiedTime) {
    return new VisitTiming(
        dueTime - sendTime,
        signingTime - dueTime,
        firstRequestTime - signingTime,
        lastRequestTime - firstRequestTime,
        responseTime - lastRequestTime,
        verifiedTime - responseTime,
        serverTiming);
  }

  @Override
  public Cancellable send(
      String baseUrl, HttpRequest request, Duration timeout, Listener listener) {
    boolean isPayment = request.path().equals(PAYMENT_PATH);
    long requestTime = loop.nanoTime();
    if (isPayment && !hasSent) {
      hasSent = true;
      firstRequestTime = requestTime;
    }
    observer.onRequest();
    return http.send(
        baseUrl,
        request,
        timeout,
        new ForwardingListener(listener) {
          private String timingHeader = "";

          @Override
          public void onHeaders(int status, Map<String, String> headers) {
            timingHeader = headers.getOrDefault("server-timing", "");
            if (status / 100 != 2) {
              observer.onRequestFailure(describeRequest(request) + "_" + status);
            }
            super.onHeaders(status, headers);
          }

          @Override
          public void onEnd() {
            if (isPayment) {
              lastRequestTime = requestTime;
              responseTime = loop.nanoTime();
              serverTiming = timingHeader;
            }
            super.onEnd();
          }

          @Override
          public void onFailure(IOException cause) {
            observer.onRequestFailure(describeRequest(request) + "_disconnected");
            super.onFailure(cause);
          }
        });
  }

  @Override
  public boolean isConnected(String baseUrl) {
    return http.isConnected(baseUrl);
  }

  @Override
  public boolean isAccepted(String baseUrl) {
    return http.isAccepted(baseUrl);
  }

  @Override
  public void abortConnecting(String baseUrl) {
    observer.onRequestFailure("slow_gateway");
    http.abortConnecting(baseUrl);
  }

  private static String describeRequest(HttpRequest request) {
    String path = request.path();
    if (path.startsWith("/v1/channels/")) {
      return path.endsWith("/states") || path.endsWith("/search") ? "history" : "channel";
    }
    return path.startsWith(PAYMENT_PATH) ? "payment" : "other";
  }
}
