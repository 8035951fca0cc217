package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.runtime.EventLoop;
import java.lang.classfile.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The authorized reads that zones and watchtowers share. Owned by the event loop. */
public final class ChannelReads {
  /**
   * The cost of the reads that may be open at once. A read costs 1 per token, and 1 per record from
   * when it has them, so that empty pages cost little whatever their limit.
   */
  private static final int MAX_OPEN_COST = 8_192;

  private static final int RETRY_AFTER_MILLIS = 100;

  private static final ApiError INVALID_PAYEE_REQUEST =
      ApiError.of(
          ErrorCode.BAD_SIGNATURE, "grants is invalid, or its grantee has not signed the request");

  private interface HistoryReader<A, R> {
    void read(ChannelHistory source, A arguments, Reply<R> reply);
  }

  private final EventLoop loop;
  private final Service service;
  private final Hash networkId;
  private final ChannelHistory history;
  private final ReadAuthorizer authorizer;
  private final Relay relay;
  private int openCost;

  /** Adds the operations that read a channel's evidence, states and credits. */
  public ChannelReads(EventLoop loop, Service service, Hash networkId, ChannelHistory history) {
    this(loop, service, networkId, history, Relay.DIRECT, new ReadAuthorizer(loop));
  }

  /**
   * {@code history} and the handlers belong to the loop that {@code relay} leads to. A group's
   * zones share {@code authorizer}, which makes its batches larger.
   */
  public ChannelReads(
      EventLoop loop,
      Service service,
      Hash networkId,
      ChannelHistory history,
      Relay relay,
      ReadAuthorizer authorizer) {
    this.relay = relay;
    this.loop = loop;
    this.service = service;
    this.networkId = networkId;
    this.history = history;
    this.authorizer = authorizer;
    addHistoryRead(
        HistoryOperations.READ_EVIDENCE,
        read -> read,
        (source, read, reply) -> source.readEvidence(read.read().channel(), reply));
    addHistoryRead(
        HistoryOperations.READ_STATES,
        HistoryOperations.PageRead::history,
        (source, page, reply) ->
            new PaymentSearch(page.query(), page.isExact()).readStates(source, reply));
    addHistoryRead(
        HistoryOperations.READ_CREDITS,
        HistoryOperations.PageRead::history,
        (source, page, reply) -> source.readCredits(page.query(), reply));
  }

  /** Adds {@code operation}, whose {@code handler} runs once the token of its read is checked. */
  public <A, R> void addRead(
      Operation<A, R> operation, Function<A, ChannelRead> getRead, Service.Handler<A, R> handler) {
    service.addEncoded(
        operation,
        (arguments, reply) ->
            serve(
                operation,
                List.of(getRead.apply(arguments)),
                false,
                result -> handler.handle(arguments, result),
                reply));
  }

  /** Like {@link #addRead}, for a payee's request, whose signatures {@code collector} adds. */
  public <A, R> void addPayeeRead(
      Operation<A, R> operation,
      BiConsumer<A, SignatureBatch> collector,
      Service.Handler<A, R> handler) {
    service.addEncoded(
        operation,
        (arguments, reply) -> {
          Reply<R> response = new Response<>(reply, 1, operation::encodeResult);
          authorizer.verifyRequest(
              batch -> collector.accept(arguments, batch),
              INVALID_PAYEE_REQUEST,
              response.continueWith(
                  _ -> relay.call(response, result -> handler.handle(arguments, result))));
        });
  }

  /**
   * Checks {@code read} for a channel of any zone, and runs {@code reader}. Only that zone knows
   * its revoked delegates, so the token must be the owner's.
   */
  public <R> void serveOwner(
      Operation<?, R> operation, ChannelRead read, Consumer<Reply<R>> reader, Reply<Bytes> reply) {
    if (read.token().delegation() != null) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED, "the token has a delegation, expected one that the owner signed");
    }
    runAuthorized(
        List.of(read),
        new Response<R>(reply, 1, operation::encodeResult),
        result -> {
          requireScope(read);
          reader.accept(result);
        });
  }

  /** Adds {@link ZoneOperations#READ_CHANNELS}. */
  public void addBatchRead(Service.Handler<List<Address>, List<ChannelView>> handler) {
    service.addEncoded(
        ZoneOperations.READ_CHANNELS,
        (tokens, reply) -> {
          List<ChannelRead> reads =
              ZoneOperations.requireTokenCount(tokens).stream()
                  .map(token -> new ChannelRead(token.request().channel(), token))
                  .toList();
          List<Address> channels = reads.stream().map(ChannelRead::channel).toList();
          serve(
              ZoneOperations.READ_CHANNELS,
              reads,
              false,
              result -> handler.handle(channels, result),
              reply);
        });
  }

  /** Checks the token of {@code read}, then runs {@code onAuthorized} or fails {@code reply}. */
  public void authorize(ChannelRead read, Reply<?> reply, Runnable onAuthorized) {
    serveReads(
        List.of(read),
        false,
        result -> result.succeed(true),
        new Response<Boolean>(reply.continueWith(_ -> onAuthorized.run()), 1, _ -> Bytes.EMPTY));
  }

  private <A, R> void addHistoryRead(
      Operation<A, R> operation,
      Function<A, HistoryOperations.HistoryRead> getRead,
      HistoryReader<A, R> reader) {
    service.addEncoded(
        operation,
        (arguments, reply) -> {
          HistoryOperations.HistoryRead read = getRead.apply(arguments);
          serve(
              operation,
              List.of(read.read()),
              read.acceptsStale(),
              result -> reader.read(selectSource(read.acceptsStale()), arguments, result),
              reply);
        });
  }

  private ChannelHistory selectSource(boolean acceptsStale) {
    return acceptsStale ? history.allowStaleReads() : history;
  }

  private <R> void serve(
      Operation<?, R> operation,
      List<ChannelRead> reads,
      boolean acceptsStale,
      Consumer<Reply<R>> reader,
      Reply<Bytes> reply) {
    serveReads(
        reads, acceptsStale, reader, new Response<>(reply, reads.size(), operation::encodeResult));
  }

  private <R> void serveReads(
      List<ChannelRead> reads, boolean acceptsStale, Consumer<Reply<R>> reader, Reply<R> response) {
    runAuthorized(
        reads,
        response,
        result -> {
          for (ChannelRead read : reads) {
            history.requireServing(read.channel());
            requireScope(read);
          }
          reader.accept(RevocationGuard.wrapReply(selectSource(acceptsStale), reads, result));
        });
  }

  /** Verifies the signatures here, and then relays {@code task}, which must check the scopes. */
  private <R> void runAuthorized(
      List<ChannelRead> reads, Reply<R> response, Consumer<Reply<R>> task) {
    List<ReadAuthorization> tokens = new ArrayList<>(reads.size());
    reads.forEach(read -> tokens.add(read.token()));
    authorizer.verify(tokens, response.continueWith(_ -> relay.call(response, task)));
  }

  private static int countRecords(@Nullable Object value) {
    if (value instanceof SignedSearch search) {
      return countRecords(search.page());
    }
    return value instanceof StatePage states
        ? states.states().size()
        : value instanceof CreditPage credits ? credits.credits().size() : 0;
  }

  private void requireScope(ChannelRead read) {
    read.token().requireScope(networkId, read.channel(), getTimeMillis());
  }

  private long getTimeMillis() {
    return history.findTimeMillis().orElseGet(loop::currentTimeMillis);
  }

  /** Holds a share of {@link #MAX_OPEN_COST} until it is sent. */
  private final class Response<T> implements Reply<T> {
    private final Reply<Bytes> target;
    private final Function<T, Bytes> encoder;
    private int cost;
    private boolean completed;

    Response(Reply<Bytes> target, int cost, Function<T, Bytes> encoder) {
      if (openCost + cost > MAX_OPEN_COST) {
        throw new ApiException(
            ApiError.ofRetryable(
                ErrorCode.OVERLOADED, "too many reads are in progress", RETRY_AFTER_MILLIS));
      }
      openCost += cost;
      this.target = target;
      this.cost = cost;
      this.encoder = encoder;
    }

    @Override
    public void addLabel(Label label) {
      target.addLabel(label);
    }

    @Override
    public void succeed(T value) {
      if (completed) {
        return;
      }
      completed = true;
      if (!target.isAwaited()) {
        close();
        return;
      }
      cost += countRecords(value);
      openCost += countRecords(value);
      if (value instanceof ChannelView || value instanceof Boolean) {
        sendResult(encoder.apply(value)); // Cheaper than the two hand-offs to a worker.
      } else {
        loop.compute(() -> encoder.apply(value), this::sendResult);
      }
    }

    private void sendResult(Bytes result) {
      close();
      target.succeed(result);
    }

    @Override
    public void fail(ApiError error) {
      if (!completed) {
        completed = true;
        close();
        target.fail(error);
      }
    }

    private void close() {
      openCost -= cost;
    }
  }
}
