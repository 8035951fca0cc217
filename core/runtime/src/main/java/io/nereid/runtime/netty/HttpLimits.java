package io.nereid.runtime.netty;

import java.time.Duration;

/**
 * What an HTTP server grants its clients.
 *
 * @param maxConnections above it, the connection that has waited longest for a request is closed
 * @param maxBufferedBytes the total of unprocessed request bodies, and separately of unsent
 *     responses
 * @param idleTimeout between a response and the first byte of the next request
 * @param requestTimeout between the first and the last byte of a request
 * @param writeTimeout for a client to consume the backlog of a response
 */
public record HttpLimits(
    int maxConnections,
    long maxBufferedBytes,
    Duration idleTimeout,
    Duration requestTimeout,
    Duration writeTimeout) {
  public static final int MAX_BODY_BYTES = 1 << 20;
  public static final int MAX_HEADER_BYTES = 16 << 10;

  /** Of a request's header lines, and separately of its query parameters. */
  public static final int MAX_FIELDS = 128;

  public static final int MAX_PIPELINED_REQUESTS = 64;

  public static final HttpLimits DEFAULT =
      new HttpLimits(
          16_384, 64 << 20, Duration.ofSeconds(60), Duration.ofSeconds(15), Duration.ofSeconds(30));

  /** Returns these limits with no more connections than {@code descriptors} allows. */
  public HttpLimits fitTo(Descriptors descriptors) {
    return withMaxConnections(Math.min(maxConnections, descriptors.getMaxHttpConnections()));
  }

  public HttpLimits withMaxConnections(int count) {
    return new HttpLimits(count, maxBufferedBytes, idleTimeout, requestTimeout, writeTimeout);
  }
}
