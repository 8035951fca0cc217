package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The streamed response of {@code POST /v1/transfers/batch}. Outcomes of one loop task share one
 * chunk. Owned by the event loop.
 *
 * @param <T> an outcome, or its encoding
 */
public final class BatchResponse<T> {
  public static final String PATH = "/v1/transfers/batch";

  /** The version of {@link BatchFormat#OUTCOME}, whose frames this class writes. */
  private static final int FRAME_VERSION = 1;

  private record Frame(int index, Consumer<Encoder> outcomeWriter) {
    void writeTo(Encoder out) {
      out.writeFramed(body -> outcomeWriter.accept(body.writeByte(FRAME_VERSION).writeInt(index)));
    }
  }

  private final EventLoop loop;
  private final HttpExchange exchange;
  private final BiConsumer<Encoder, T> outcomeWriter;
  private final List<Frame> ready = new ArrayList<>();
  private final int submissionCount;
  private int sentCount;
  private @Nullable PaymentTrace slowestTrace;
  private int unavailableCount;
  private @Nullable ApiError unavailableError;

  private BatchResponse(
      EventLoop loop,
      HttpExchange exchange,
      BiConsumer<Encoder, T> outcomeWriter,
      int submissionCount) {
    this.loop = loop;
    this.exchange = exchange;
    this.outcomeWriter = outcomeWriter;
    this.submissionCount = submissionCount;
  }

  public static List<Submission> parseBody(Bytes body) {
    List<Submission> submissions = BatchFormat.SUBMISSIONS.decode(body.array());
    Ranges.require("submission count", submissions.size(), 1, BatchFormat.MAX_ITEMS);
    return submissions;
  }

  /**
   * Passes each of the {@code submissions} from {@link #parseBody} to {@code handler}, in order.
   */
  public static <T> void serve(
      EventLoop loop,
      HttpExchange exchange,
      List<Submission> submissions,
      BiConsumer<Encoder, T> outcomeWriter,
      Service.Handler<Submission, T> handler) {
    BatchResponse<T> response =
        new BatchResponse<>(loop, exchange, outcomeWriter, submissions.size());
    for (int index = 0; index < submissions.size(); index++) {
      Reply<T> reply = response.createReply(index);
      try {
        handler.handle(submissions.get(index), reply);
      } catch (ApiException e) {
        reply.fail(e.getError());
      }
    }
  }

  private Reply<T> createReply(int index) {
    return new Reply<>() {
      @Override
      public void setTrace(PaymentTrace trace) {
        if (slowestTrace == null || trace.getTotalMicros() > slowestTrace.getTotalMicros()) {
          slowestTrace = trace;
        }
      }

      @Override
      public void succeed(T outcome) {
        addFrame(new Frame(index, out -> outcomeWriter.accept(out, outcome)));
      }

      @Override
      public void fail(ApiError error) {
        if (error.code() == ErrorCode.UNAVAILABLE) {
          unavailableCount++;
          unavailableError = error;
        }
        addFrame(
            new Frame(index, out -> Codec.of(Outcome.class).write(out, new Outcome.Failed(error))));
      }
    };
  }

  /** The headers precede the outcomes, so they mark any pending one. */
  private Map<String, String> createHeaders() {
    Map<String, String> headers = new TreeMap<>(Map.of("content-type", BatchFormat.CONTENT_TYPE));
    Reply.Label.FINALITY_UNKNOWN.addTo(headers);
    if (slowestTrace != null) {
      headers.put(PaymentTrace.HEADER_NAME, slowestTrace.formatHeader());
    }
    return headers;
  }

  private void addFrame(Frame frame) {
    if (ready.isEmpty()) {
      loop.execute(this::flush);
    }
    ready.add(frame);
  }

  private void flush() {
    byte[] chunk = Encoder.collectBytes(out -> ready.forEach(frame -> frame.writeTo(out)));
    boolean isFirst = sentCount == 0;
    sentCount += ready.size();
    ready.clear();
    if (isFirst && unavailableCount == submissionCount) {
      // A client takes this status as its reason to try another gateway.
      Responses.sendError(exchange, Objects.requireNonNull(unavailableError));
    } else if (isFirst && sentCount == submissionCount) {
      exchange.respond(200, createHeaders(), chunk);
    } else {
      if (isFirst) {
        exchange.startStream(200, createHeaders());
      }
      exchange.write(chunk);
      if (sentCount == submissionCount) {
        exchange.end();
      }
    }
  }
}
