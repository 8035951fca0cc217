package io.nereid.zone.api;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.codec.Encoder;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The streamed response to a batch of submissions. Outcomes of one loop task share one chunk. */
final class BatchResponse {

  private final EventLoop loop;
  private final HttpExchange exchange;
  private final List<BatchFormat.IndexedOutcome> ready = new ArrayList<>();
  private int unsentCount;
  private boolean streaming;
  private @Nullable PaymentTrace slowestTrace;

  BatchResponse(EventLoop loop, HttpExchange exchange, int submissionCount) {
    this.loop = loop;
    this.exchange = exchange;
    this.unsentCount = submissionCount;
  }

  Reply<Outcome> createReply(int index) {
    return new Reply<>() {
      @Override
      public void setTrace(PaymentTrace trace) {
        if (slowestTrace == null || trace.getTotalMicros() > slowestTrace.getTotalMicros()) {
          slowestTrace = trace;
        }
      }

      @Override
      public void succeed(Outcome outcome) {
        if (ready.isEmpty()) {
          loop.execute(BatchResponse.this::flush);
        }
        ready.add(new BatchFormat.IndexedOutcome(index, outcome));
      }

      @Override
      public void fail(ApiError error) {
        succeed(new Outcome.Failed(error));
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

  private void flush() {
    byte[] frames =
        Encoder.collectBytes(
            out -> ready.forEach(outcome -> out.writeFramed(BatchFormat.OUTCOME, outcome)));
    unsentCount -= ready.size();
    ready.clear();
    if (!streaming && unsentCount == 0) {
      exchange.respond(200, createHeaders(), frames);
      return;
    }
    if (!streaming) {
      streaming = true;
      exchange.startStream(200, createHeaders());
    }
    exchange.write(frames);
    if (unsentCount == 0) {
      exchange.end();
    }
  }
}
