package io.nereid.peer.gateway;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Environment;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Serves the gateways' requests with a node's own HTTP routes, so a gateway can do nothing that a
 * client could not. Owned by the event loop.
 */
public final class TunnelEndpoint {
  /** A gateway has given up by then, so a route that checks its client can drop the work. */
  private static final long REQUEST_LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();

  private final Environment env;
  private long executionCount;

  private TunnelEndpoint(Environment env) {
    this.env = env;
  }

  public static void start(Environment env) {
    env.network().subscribe(TunnelTopics.REQUESTS, new TunnelEndpoint(env)::serve);
  }

  private void serve(NodeId gateway, TunnelTopics.Request request) {
    HttpExchange exchange = new Exchange(gateway, request);
    if (request.path().endsWith("/stream")) {
      Responses.sendError(
          exchange, ApiError.of(ErrorCode.NOT_FOUND, "a gateway subscribes to streams instead"));
    } else if (!env.router().dispatchGuarded(exchange)) {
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
      startStream(status, headers);
      sendPart(partCount == 0 ? body : new byte[0], true);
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
