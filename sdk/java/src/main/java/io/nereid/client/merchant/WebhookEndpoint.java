package io.nereid.client.merchant;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpRequest;
import java.net.URI;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A merchant's URL, and the secret that signs the requests to it.
 *
 * @param concurrency how many requests may be in flight; 1 keeps the events in order
 * @param batchSize the most events in a request. Above 1, every body is {@code {"events": [...]}}
 */
public record WebhookEndpoint(URI url, WebhookSecret secret, int concurrency, int batchSize) {
  private static final int MAX_BATCH_SIZE = 1_000;
  private static final int MAX_CONCURRENCY = 256;

  /** About 200 MB of events and their receipts. */
  private static final int MAX_IN_FLIGHT_COUNT = 32_000;

  public WebhookEndpoint(URI url, WebhookSecret secret, int concurrency) {
    this(url, secret, concurrency, 1);
  }

  public WebhookEndpoint {
    Ranges.require("batch size", batchSize, 1, MAX_BATCH_SIZE);
    Ranges.require("concurrency", concurrency, 1, MAX_CONCURRENCY);
    if (url.getHost() == null
        || url.getUserInfo() != null
        || !String.valueOf(url.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "the webhook URL is '" + url + "', expected http[s]://HOST[:PORT][/PATH]");
    }
  }

  /** Returns how many events a sender may hold in memory until the endpoint accepts them. */
  int computeMaxInFlightCount() {
    return Math.min(concurrency * batchSize, MAX_IN_FLIGHT_COUNT);
  }

  String getBaseUrl() {
    return url.getScheme() + "://" + url.getRawAuthority();
  }

  HttpRequest createRequest(String id, byte[] body, long timeMillis) {
    long timestamp = TimeUnit.MILLISECONDS.toSeconds(timeMillis);
    Map<String, String> headers = new TreeMap<>();
    headers.put("content-type", "application/json");
    headers.put("webhook-id", id);
    headers.put("webhook-timestamp", Long.toString(timestamp));
    headers.put("webhook-signature", secret.sign(id, timestamp, body));
    URI encoded = URI.create(url.toASCIIString());
    headers.put(
        HttpRequest.ENCODED_TARGET,
        (encoded.getRawPath().isEmpty() ? "/" : encoded.getRawPath())
            + (encoded.getRawQuery() == null ? "" : "?" + encoded.getRawQuery()));
    return new HttpRequest("POST", url.getPath(), Map.of(), headers, new Bytes(body));
  }
}
