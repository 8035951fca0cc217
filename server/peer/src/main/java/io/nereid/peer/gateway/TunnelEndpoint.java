package io.nereid.peer.gateway;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Environment;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Serves the gateways' requests with a node's own HTTP routes, so a gateway can do nothing that a
 * client could not. Owned by the event loop.
 */
public final class TunnelEndpoint {
  /** A gateway has given up by then, so a route that checks its client can drop the work. */
  private static final long REQUEST_LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();

  /** A gateway expects a page in one part, and the largest is well below this. */
  private static final int MAX_UNSPLIT_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  /** With one more response, this leaves a quarter of the connection's queue to payments. */
  private static final int MAX_QUEUED_READ_BYTES = Network.MAX_QUEUED_BYTES / 2;

  private static final int PART_BYTES = 1 << 20;
  private static final int MAX_SPLIT_RESPONSES = 2;
  private static final Duration PART_POLL_INTERVAL = Duration.ofMillis(5);

  private record RequestId(NodeId gateway, long id) {}

  private final Environment env;
  private final ReadQueue reads;

  /** The requests of which no part has been sent, oldest first. */
  private final SequencedMap<RequestId, Exchange> unanswered = new LinkedHashMap<>();

  private long executionCount;
  private int splitResponseCount;

  private TunnelEndpoint(Environment env) {
    this.env = env;
    this.reads = new ReadQueue(env.loop(), this::dispatch);
  }

  public static void start(Environment env) {
    env.network().subscribe(TunnelTopics.REQUESTS, new TunnelEndpoint(env)::serve);
  }

  /** A gateway repeats a request that is slow, and a second execution would slow it further. */
  private void serve(NodeId gateway, TunnelTopics.Request request) {
    while (!unanswered.isEmpty() && !unanswered.firstEntry().getValue().isOpen()) {
      unanswered.pollFirstEntry();
    }
    Exchange exchange = new Exchange(gateway, request);
    if (unanswered.putIfAbsent(new RequestId(gateway, request.id()), exchange) != null) {
      return;
    }
    if (request.path().endsWith("/stream")) {
      Responses.sendError(
          exchange, ApiError.of(ErrorCode.NOT_FOUND, "a gateway subscribes to streams instead"));
    } else if (request.method().equals("GET")) {
      reads.add(exchange);
    } else {
      dispatch(exchange);
    }
  }

  private void dispatch(HttpExchange exchange) {
    if (!env.router().dispatchGuarded(exchange)) {
      Responses.sendError(exchange, Router.INTERNAL_ERROR);
    }
  }

  private final class Exchange implements HttpExchange {
    private final NodeId gateway;
    private final long id;
    private final long execution = executionCount++;
    private final long arrivalTime = env.loop().nanoTime();
    private HttpRequest request;
    private int status;
    private Map<String, String> headers = Map.of();
    private int partCount;
    private boolean isComplete;

    Exchange(NodeId gateway, TunnelTopics.Request message) {
      this.gateway = gateway;
      this.id = message.id();
      this.request =
          new HttpRequest(
              message.method(),
              message.path(),
              TunnelTopics.Field.toMap(message.query()),
              TunnelTopics.Field.toMap(message.headers()),
              message.body());
    }

    @Override
    public HttpRequest getRequest() {
      return request;
    }

    @Override
    public Bytes takeBody() {
      Bytes body = request.body();
      request = request.withBody(Bytes.EMPTY);
      return body;
    }

    @Override
    public void respond(int status, Map<String, String> headers, byte[] body) {
      boolean needsSplit = body.length > MAX_UNSPLIT_BYTES;
      if (partCount > 0) {
        end();
      } else if (needsSplit
          ? splitResponseCount >= MAX_SPLIT_RESPONSES
          : Responses.isLargeRead(request, body) && getQueuedBytes() > MAX_QUEUED_READ_BYTES) {
        Responses.sendError(this, Responses.TOO_MUCH_OUTPUT);
      } else if (needsSplit) {
        startStream(status, headers);
        splitResponseCount++;
        sendParts(body, 0);
      } else {
        startStream(status, headers);
        sendPart(body, true);
      }
    }

    /** Keeps the connection's queue short, since payments' responses wait in it too. */
    private void sendParts(byte[] body, int firstOffset) {
      int offset = firstOffset;
      while (isOpen() && getQueuedBytes() < 2 * PART_BYTES) {
        int endOffset = Math.min(body.length, offset + PART_BYTES);
        sendPart(Arrays.copyOfRange(body, offset, endOffset), endOffset == body.length);
        offset = endOffset;
      }
      if (isOpen()) {
        int nextOffset = offset;
        env.loop().schedule(PART_POLL_INTERVAL, () -> sendParts(body, nextOffset));
      } else {
        splitResponseCount--;
      }
    }

    private long getQueuedBytes() {
      return env.network().getQueuedBytes(gateway);
    }

    @Override
    public void startStream(int status, Map<String, String> headers) {
      this.status = status;
      this.headers = headers;
    }

    @Override
    public void write(byte[] chunk) {
      sendPart(chunk, false);
    }

    @Override
    public void end() {
      sendPart(new byte[0], true);
    }

    @Override
    public void runWhenWritable(Runnable task) {
      env.loop().execute(task);
    }

    @Override
    public boolean isOpen() {
      return !isComplete && env.loop().nanoTime() - arrivalTime < REQUEST_LIFETIME_NANOS;
    }

    private void sendPart(byte[] body, boolean isLast) {
      if (!isComplete) {
        isComplete = isLast;
        unanswered.remove(new RequestId(gateway, id), this);
        List<TunnelTopics.Field> fields = TunnelTopics.Field.listOf(headers);
        headers = Map.of();
        env.network()
            .send(
                gateway,
                TunnelTopics.RESPONSES,
                new TunnelTopics.ResponsePart(
                    id, execution, partCount++, status, fields, new Bytes(body), isLast));
      }
    }
  }
}
