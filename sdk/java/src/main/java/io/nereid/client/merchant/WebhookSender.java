package io.nereid.client.merchant;

import io.nereid.client.rpc.Backoff;
import io.nereid.client.rpc.Futures;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Domain;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Posts events to one endpoint, with retries. A rejected batch is split until the event at fault is
 * alone. Owned by the event loop. The caller bounds the number of unfinished events.
 */
public final class WebhookSender {
  /** It doubles with each rejection of an event, so that a slow handler can finish. */
  private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_TIMEOUT_DOUBLINGS = 4;
  private static final Backoff BACKOFF = new Backoff(100, 30_000);

  private record Event(
      String id,
      Bytes json,
      int maxRejections,
      boolean isRetried,
      Consumer<Optional<String>> callback) {}

  private final EventLoop loop;
  private final HttpClient http;
  private final WebhookEndpoint endpoint;
  private final Consumer<String> retryListener;
  private final Deque<Event> queue = new ArrayDeque<>();
  private final Deque<List<Event>> splitBatches = new ArrayDeque<>();
  private int deliveryCount;

  public WebhookSender(
      EventLoop loop, HttpClient http, WebhookEndpoint endpoint, Consumer<String> retryListener) {
    this.loop = loop;
    this.http = http;
    this.endpoint = endpoint;
    this.retryListener = retryListener;
  }

  /**
   * Queues an event. A failed connection attempt and the statuses 429 and 503 say nothing about the
   * event, and are retried without limit. Any other failure is a rejection.
   *
   * @param maxRejections 0 for no limit
   * @param callback receives empty after a 2xx, or the failure that reached {@code maxRejections}
   */
  public void sendEvent(
      String id, byte[] json, int maxRejections, Consumer<Optional<String>> callback) {
    queueEvent(new Event(id, new Bytes(json), maxRejections, true, callback));
  }

  /**
   * Like {@link #sendEvent}, but any failure of the event goes to {@code callback}, for a caller
   * that schedules its retries.
   */
  public void sendEventOnce(String id, byte[] json, Consumer<Optional<String>> callback) {
    queueEvent(new Event(id, new Bytes(json), 1, false, callback));
  }

  private void queueEvent(Event event) {
    queue.add(event);
    if (queue.size() == 1) {
      // In a later task, so that the events of this one share a batch.
      loop.execute(this::startDeliveries);
    }
  }

  private void startDeliveries() {
    while (deliveryCount < endpoint.concurrency() && !(queue.isEmpty() && splitBatches.isEmpty())) {
      deliveryCount++;
      new Delivery(splitBatches.isEmpty() ? takeBatch() : splitBatches.removeFirst()).sendRequest();
    }
  }

  private List<Event> takeBatch() {
    List<Event> batch = new ArrayList<>();
    while (batch.size() < endpoint.batchSize() && !queue.isEmpty()) {
      batch.add(queue.removeFirst());
    }
    return batch;
  }

  private HttpRequest createRequest(List<Event> events) {
    Event first = events.get(0);
    if (endpoint.batchSize() == 1) {
      return endpoint.createRequest(first.id, first.json.array(), loop.currentTimeMillis());
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (Event event : events) {
      out.writeBytes((out.size() == 0 ? "{\"events\":[" : ",").getBytes(StandardCharsets.UTF_8));
      out.writeBytes(event.json.array());
    }
    out.writeBytes("]}".getBytes(StandardCharsets.UTF_8));
    byte[] body = out.toByteArray();
    return endpoint.createRequest(
        "batch_" + Domain.hashEncoded(body), body, loop.currentTimeMillis());
  }

  /** The attempts at one batch. It counts against the concurrency between them too. */
  private final class Delivery implements HttpClient.Listener {
    private final List<Event> events;
    private int failureCount;
    private int rejectionCount;
    private int status;
    private boolean isUnsent;

    Delivery(List<Event> events) {
      this.events = events;
    }

    void sendRequest() {
      isUnsent = false;
      Duration timeout =
          INITIAL_TIMEOUT.multipliedBy(1L << Math.min(rejectionCount, MAX_TIMEOUT_DOUBLINGS));
      http.send(endpoint.getBaseUrl(), createRequest(events), timeout, this);
    }

    @Override
    public void onHeaders(int status, Map<String, String> headers) {
      this.status = status;
    }

    @Override
    public void onData(byte[] data) {}

    @Override
    public void onEnd() {
      if (status / 100 == 2) {
        events.forEach(event -> event.callback.accept(Optional.empty()));
        finishDelivery();
      } else {
        handleFailure("the endpoint answered " + status, status != 429 && status != 503);
      }
    }

    @Override
    public void onUnsent() {
      isUnsent = true;
    }

    @Override
    public void onFailure(IOException cause) {
      handleFailure(Futures.describeFailure(cause), !isUnsent);
    }

    private void handleFailure(String failure, boolean isRejection) {
      Event first = events.get(0);
      boolean isLastAttempt = events.stream().anyMatch(event -> !event.isRetried);
      if ((isRejection || isLastAttempt) && events.size() > 1) {
        splitBatches.addFirst(events.subList(events.size() / 2, events.size()));
        splitBatches.addFirst(events.subList(0, events.size() / 2));
        finishDelivery();
      } else if (isLastAttempt || (isRejection && ++rejectionCount == first.maxRejections)) {
        first.callback.accept(Optional.of(failure));
        finishDelivery();
      } else {
        Duration delay = BACKOFF.computeDelay(++failureCount, 0, loop.getRandom());
        retryListener.accept(
            "%s: %s; retrying in %d ms".formatted(first.id, failure, delay.toMillis()));
        loop.schedule(delay, this::sendRequest);
      }
    }

    private void finishDelivery() {
      deliveryCount--;
      startDeliveries();
    }
  }
}
