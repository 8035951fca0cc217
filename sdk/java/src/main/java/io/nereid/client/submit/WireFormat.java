package io.nereid.client.submit;

import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.BatchFormat.IndexedOutcome;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.json.JsonTranscoder;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;
import java.util.Map;

/** The endpoint that carries submissions. */
public enum WireFormat {
  /** Binary batches, whose outcomes are streamed. */
  BATCH("/v1/transfers/batch", BatchFormat.CONTENT_TYPE, BatchFormat.MAX_ITEMS),
  /** One JSON request for each transfer. */
  JSON("/v1/transfers", "application/json", 1);

  private final String path;
  private final String contentType;
  private final int maxItems;

  WireFormat(String path, String contentType, int maxItems) {
    this.path = path;
    this.contentType = contentType;
    this.maxItems = maxItems;
  }

  int getMaxItems() {
    return maxItems;
  }

  HttpRequest createRequest(List<Submission> submissions) {
    byte[] body =
        this == BATCH
            ? BatchFormat.SUBMISSIONS.encode(submissions)
            : JsonTranscoder.encode(submissions.get(0), Submission.class);
    return new HttpRequest(
        "POST", path, Map.of(), Map.of("content-type", contentType), new Bytes(body));
  }

  IndexedOutcome decodeOutcome(byte[] frame) {
    return this == BATCH
        ? BatchFormat.OUTCOME.decode(frame)
        : new IndexedOutcome(0, JsonTranscoder.decode(frame, Outcome.class));
  }
}
