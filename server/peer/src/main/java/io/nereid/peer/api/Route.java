package io.nereid.peer.api;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.json.JsonTranscoder;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;

/** The HTTP form of an {@link Operation}, on a gateway and on a node's own port. */
public record Route<A>(String method, String pathTemplate, Parser<A> parser, Renderer renderer) {
  public static final String JSON = "application/json";

  /** Throws an {@link ApiException} or a {@link MalformedException} for bad input. Thread-safe. */
  public interface Parser<A> {
    A parse(HttpRequest request, List<String> pathParameters);
  }

  /** A response's body. */
  public record Content(String type, Bytes body) {}

  /** Converts an encoded result to the body that {@code request} asks for. Thread-safe. */
  public interface Renderer {
    /** For a result that is JSON already. */
    Renderer DOCUMENT = (_, result) -> new Content(JSON, result);

    /** For a result that has the public binary format already. */
    Renderer BINARY = (_, result) -> new Content(BatchFormat.CONTENT_TYPE, result);

    Content render(HttpRequest request, Bytes result);

    /** Returns the renderer of a {@code type} as JSON. */
    static Renderer ofJson(Class<?> type) {
      return (_, result) ->
          new Content(JSON, new Bytes(JsonTranscoder.transcode(type, new Decoder(result.array()))));
    }

    /**
     * Like {@link #ofJson}, or the format's version and the binary encoding if that is accepted.
     */
    static Renderer ofRead(Class<?> type) {
      Renderer json = ofJson(type);
      return (request, result) ->
          BatchFormat.CONTENT_TYPE.equals(request.headers().get("accept"))
              ? new Content(
                  BatchFormat.CONTENT_TYPE,
                  new Bytes(Encoder.collectBytes(out -> out.writeByte(1).writeRaw(result.array()))))
              : json.render(request, result);
    }
  }

  /** Returns the reply that answers {@code exchange}, which {@code loop} owns. */
  public Reply<Bytes> createReply(EventLoop loop, HttpExchange exchange) {
    return new HttpReply(loop, exchange, renderer, false);
  }

  /** Like {@link #createReply}, and adds the time from now to a payment's trace as a stage. */
  public Reply<Bytes> createGatewayReply(EventLoop loop, HttpExchange exchange) {
    return new HttpReply(loop, exchange, renderer, true);
  }
}
