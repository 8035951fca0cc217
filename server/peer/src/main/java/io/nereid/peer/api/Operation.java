package io.nereid.peer.api;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request of the client API, apart from its transport. A node implements it in a {@link
 * Service}, and a gateway calls it with the same binary arguments, so the conversion from and to
 * HTTP is written once. A gateway is not trusted: the arguments' constructor must check them.
 *
 * @param id unique among all operations
 * @param route null for an operation that only gateways call
 */
public record Operation<A, R>(
    int id,
    Priority priority,
    Codec<A> argumentCodec,
    Codec<R> resultCodec,
    @Nullable Route<A> route) {
  /** Decides how long a call may wait for others, and what is refused first under overload. */
  public enum Priority {
    /** Is sent and run at once. */
    WRITE,
    /** May wait to share a packet, and gets a share of the node's loop. */
    READ,
    /** Like a read, and refused before any other. */
    HISTORY
  }

  /** The arguments of an operation that has none. */
  public record NoArguments() {}

  /** Returns an operation whose result has the binary encoding of {@code resultType}. */
  public static <A, R> Operation<A, R> of(
      int id, Priority priority, Class<A> argumentType, Class<R> resultType) {
    return new Operation<>(id, priority, Codec.of(argumentType), Codec.of(resultType), null);
  }

  /**
   * Returns an operation whose result travels as JSON, for {@link Route.Renderer#DOCUMENT}. That
   * suits a result that is rare, or too large for a gateway to convert.
   */
  public static <A, R> Operation<A, R> ofDocument(
      int id, Priority priority, Class<A> argumentType, Class<R> resultType) {
    return new Operation<>(id, priority, Codec.of(argumentType), new JsonCodec<>(resultType), null);
  }

  public Operation<A, R> withRoute(
      String method, String pathTemplate, Route.Renderer renderer, Route.Parser<A> parser) {
    return new Operation<>(
        id,
        priority,
        argumentCodec,
        resultCodec,
        new Route<>(method, pathTemplate, parser, renderer));
  }

  public Route<A> requireRoute() {
    return Objects.requireNonNull(route, () -> "operation " + id + " has no route");
  }

  /** Thread-safe. */
  public Bytes encodeResult(R result) {
    return new Bytes(resultCodec.encode(result));
  }

  public R decodeResult(Bytes result) {
    return resultCodec.decode(result.array());
  }

  private record JsonCodec<T>(Class<T> type) implements Codec<T> {
    @Override
    public byte[] encode(T value) {
      return Json.encode(Objects.requireNonNull(value));
    }

    @Override
    public void write(Encoder out, T value) {
      out.writeRaw(encode(value));
    }

    @Override
    public T read(Decoder in) {
      return Json.decode(in.readRaw(in.remaining()), type);
    }
  }
}
