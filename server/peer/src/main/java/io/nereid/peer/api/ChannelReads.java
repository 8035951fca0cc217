package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import java.lang.classfile.Label;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The authorized read routes that zones and watchtowers share. Owned by the event loop. */
public final class ChannelReads {
  /**
   * The cost of the reads that may be open at once. A read costs 1 per token, and 1 per record from
   * when it has them, so that empty pages cost little whatever their limit.
   */
  private static final int MAX_OPEN_COST = 8_192;

  private static final int RETRY_AFTER_MILLIS = 100;

  private final EventLoop loop;
  private final Hash networkId;
  private final ChannelHistory history;
  private final ReadAuthorizer authorizer;
  private int openCost;

  /** Adds the routes of a channel's evidence, states and credits. */
  public ChannelReads(Environment env, Hash networkId, ChannelHistory history) {
    this.loop = env.loop();
    this.networkId = networkId;
    this.history = history;
    this.authorizer = new ReadAuthorizer(loop, history);
    Router router = env.router();
    router.addRoute(
        "GET",
        "/v1/channels/{address}/evidence",
        (exchange, path) -> {
          Address channel = Address.parse(path.getFirst());
          ChannelHistory source = selectHistory(exchange);
          this.<ChannelEvidence>serve(
              exchange, channel, source, reply -> source.readEvidence(channel, reply));
        });
    router.addRoute(
        "GET",
        "/v1/channels/{address}/states",
        (exchange, path) -> {
          PageQuery query =
              PageQuery.parseStates(Address.parse(path.getFirst()), exchange.getRequest());
          PaymentSearch search = PaymentSearch.parse(query, exchange.getRequest());
          ChannelHistory source = selectHistory(exchange);
          this.<StatePage>serve(
              exchange, query.channel(), source, reply -> search.readStates(source, reply));
        });
    router.addRoute(
        "GET",
        "/v1/channels/{address}/credits",
        (exchange, path) -> {
          PageQuery query =
              PageQuery.parseCredits(Address.parse(path.getFirst()), exchange.getRequest());
          ChannelHistory source = selectHistory(exchange);
          this.<CreditPage>serve(
              exchange, query.channel(), source, reply -> source.readCredits(query, reply));
        });
  }

  /** Checks the request's token for {@code channel}, runs {@code read}, and sends its result. */
  public <T> void serve(HttpExchange exchange, Address channel, Consumer<Reply<T>> read) {
    serve(exchange, channel, history, read);
  }

  private <T> void serve(
      HttpExchange exchange, Address channel, ChannelHistory source, Consumer<Reply<T>> read) {
    ReadAuthorization token = parseToken(exchange, channel);
    serveToken(exchange, token, source, read);
  }

  /**
   * Like {@link #serve}, for a channel of any zone. Only that zone knows its revoked delegates, so
   * the token must be the owner's.
   */
  public <T> void serveOwner(HttpExchange exchange, Address channel, Consumer<Reply<T>> read) {
    ReadAuthorization token =
        ReadAuthorization.fromHeader(exchange.getRequest().headers().get("authorization"));
    token.requireScope(
        networkId, channel, history.findTimeMillis().orElseGet(loop::currentTimeMillis));
    if (token.delegation() != null) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED, "the token has a delegation, expected one that the owner signed");
    }
    serveToken(exchange, token, history, read);
  }

  private <T> void serveToken(
      HttpExchange exchange,
      ReadAuthorization token,
      ChannelHistory source,
      Consumer<Reply<T>> read) {
    boolean binary = BatchFormat.CONTENT_TYPE.equals(exchange.getRequest().headers().get("accept"));
    Reply<T> reply =
        new Response<>(
            exchange, 1, binary, value -> binary ? BinaryRead.encode(value) : Json.encode(value));
    authorizer.verify(
        List.of(token),
        reply.continueWith(
            _ -> read.accept(RevocationGuard.wrapReply(source, List.of(token), reply))));
  }

  /** Like {@link #serve}, for the tokens in the body of {@code POST /v1/channels/batch}. */
  public void serveBatch(
      HttpExchange exchange, BiConsumer<List<Address>, Reply<List<ChannelView>>> read) {
    List<ReadAuthorization> tokens = BatchFormat.READS.decode(exchange.getRequest().body().array());
    Ranges.require("token count", tokens.size(), 1, BatchFormat.MAX_ITEMS);
    tokens.forEach(token -> requireScope(token, token.request().channel()));
    List<Address> channels = tokens.stream().map(token -> token.request().channel()).toList();
    Reply<List<ChannelView>> reply =
        new Response<>(exchange, tokens.size(), true, BatchFormat.CHANNELS::encode);
    authorizer.verify(
        tokens,
        reply.continueWith(
            _ -> read.accept(channels, RevocationGuard.wrapReply(history, tokens, reply))));
  }

  /**
   * Checks the request's token for {@code channel}, then lets {@code handler} write the response.
   */
  public void authorize(
      HttpExchange exchange, Address channel, Consumer<ReadAuthorization> handler) {
    ReadAuthorization token = parseToken(exchange, channel);
    Response<Object> response = new Response<>(exchange, 1, false, Json::encode);
    Reply<Boolean> onAuthorized =
        response.continueWith(
            _ -> {
              response.close();
              handler.accept(token);
            });
    authorizer.verify(
        List.of(token),
        response.continueWith(
            RevocationGuard.wrapReply(history, List.of(token), onAuthorized)::succeed));
  }

  private ChannelHistory selectHistory(HttpExchange exchange) {
    String consistency = exchange.getRequest().query().getOrDefault("consistency", "current");
    return switch (consistency) {
      case "current" -> history;
      case "stale" -> history.allowStaleReads();
      default ->
          throw new MalformedException(
              "consistency is '" + consistency + "', expected current or stale");
    };
  }

  private static int countRecords(@Nullable Object value) {
    return value instanceof StatePage states
        ? states.states().size()
        : value instanceof CreditPage credits ? credits.credits().size() : 0;
  }

  private ReadAuthorization parseToken(HttpExchange exchange, Address channel) {
    ReadAuthorization token =
        ReadAuthorization.fromHeader(exchange.getRequest().headers().get("authorization"));
    requireScope(token, channel);
    return token;
  }

  private void requireScope(ReadAuthorization token, Address channel) {
    history.requireServing(channel);
    token.requireScope(
        networkId, channel, history.findTimeMillis().orElseGet(loop::currentTimeMillis));
  }

  /** Holds a share of {@link #MAX_OPEN_COST} until it is sent. */
  private final class Response<T> implements Reply<T> {
    private final HttpExchange exchange;
    private final Map<String, String> headers = new TreeMap<>();
    private final Function<T, byte[]> encoder;
    private int cost;
    private boolean completed;

    Response(HttpExchange exchange, int cost, boolean binary, Function<T, byte[]> encoder) {
      if (openCost + cost > MAX_OPEN_COST) {
        throw new ApiException(
            ApiError.ofRetryable(
                ErrorCode.OVERLOADED, "too many reads are in progress", RETRY_AFTER_MILLIS));
      }
      openCost += cost;
      this.exchange = exchange;
      this.cost = cost;
      headers.put("content-type", binary ? BatchFormat.CONTENT_TYPE : "application/json");
      this.encoder = encoder;
    }

    @Override
    public void addLabel(Label label) {
      label.addTo(headers);
    }

    @Override
    public void succeed(T value) {
      if (completed) {
        return;
      }
      completed = true;
      if (!exchange.isOpen()) {
        close();
        return;
      }
      cost += countRecords(value);
      openCost += countRecords(value);
      if (value instanceof ChannelView) {
        sendBody(encoder.apply(value)); // Cheaper than the two hand-offs to a worker.
      } else {
        loop.compute(() -> encoder.apply(value), this::sendBody);
      }
    }

    private void sendBody(byte[] body) {
      close();
      exchange.respond(200, headers, body);
    }

    @Override
    public void fail(ApiError error) {
      if (!completed) {
        completed = true;
        close();
        Responses.sendError(exchange, error);
      }
    }

    void close() {
      openCost -= cost;
    }
  }
}
