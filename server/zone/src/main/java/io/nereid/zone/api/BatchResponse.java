package io.nereid.zone.api;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.codec.Encoder;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The streamed response to a batch of submissions. Outcomes of one loop task share one chunk. */
final class BatchResponse {

  private static final Map<String, String> HEADERS = createHeaders();

  private final EventLoop loop;
  private final HttpExchange exchange;
  private final List<BatchFormat.IndexedOutcome> ready = new ArrayList<>();
  private int unsentCount;
  private boolean streaming;

  BatchResponse(EventLoop loop, HttpExchange exchange, int submissionCount) {
    this.loop = loop;
    this.exchange = exchange;
    this.unsentCount = submissionCount;
  }

  Reply<Outcome> createReply(int index) {
    return new Reply<>() {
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
  private static Map<String, String> createHeaders() {
    Map<String, String> headers = new TreeMap<>(Map.of("content-type", BatchFormat.CONTENT_TYPE));
    Reply.Label.FINALITY_UNKNOWN.addTo(headers);
    return Collections.unmodifiableMap(headers);
  }

  private void flush() {
    byte[] frames =
        Encoder.collectBytes(
            out -> ready.forEach(outcome -> out.writeFramed(BatchFormat.OUTCOME, outcome)));
    unsentCount -= ready.size();
    ready.clear();
    if (!streaming && unsentCount == 0) {
      exchange.respond(200, HEADERS, frames);
      return;
    }
    if (!streaming) {
      streaming = true;
      exchange.startStream(200, HEADERS);
    }
    exchange.write(frames);
    if (unsentCount == 0) {
      exchange.end();
    }
  }
}
