package io.nereid.peer.api;

import io.nereid.protocol.api.CreditFrames;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.json.JsonTranscoder;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;
import java.util.Map;

/** How a stream's records are written. A credit may be given as its {@link Bytes}. Thread-safe. */
enum StreamFormat {
  LINES("application/x-ndjson", 64) {
    @Override
    byte[] encode(List<?> records, long headSequence, int intervalSeconds) {
      return Encoder.collectBytes(
          out -> {
            if (records.isEmpty()) {
              out.writeByte('\n');
            }
            for (Object record : records) {
              if (record instanceof Bytes || record instanceof CreditRecord) {
                // Jackson allocates several times the output.
                JsonTranscoder.transcode(
                    CreditRecord.class, new Decoder(encodeCredit(record)), out);
              } else {
                out.writeRaw(Json.encode(record));
              }
              out.writeByte('\n');
            }
          });
    }
  },
  FRAMES(CreditFrames.CONTENT_TYPE, 512) {
    @Override
    byte[] encode(List<?> records, long headSequence, int intervalSeconds) {
      return CreditFrames.encode(
          records.stream().map(StreamFormat::encodeCredit).toList(), headSequence, intervalSeconds);
    }
  };

  private final String contentType;

  /** For fewer records, a worker's two wake-ups would take longer than the encoding. */
  final int maxInlineRecords;

  StreamFormat(String contentType, int maxInlineRecords) {
    this.contentType = contentType;
    this.maxInlineRecords = maxInlineRecords;
  }

  static StreamFormat select(HttpRequest request, ChainName chain) {
    return chain == ChainName.CREDITS
            && CreditFrames.CONTENT_TYPE.equals(request.headers().get("accept"))
        ? FRAMES
        : LINES;
  }

  /** Without {@code x-accel-buffering}, nginx would hold the records back. */
  Map<String, String> createHeaders() {
    return Map.of("content-type", contentType, "x-accel-buffering", "no");
  }

  /**
   * Returns a keep-alive if there are no {@code records}. Only {@link #FRAMES} tells the client
   * that the next write is due within {@code intervalSeconds}.
   */
  abstract byte[] encode(List<?> records, long headSequence, int intervalSeconds);

  private static byte[] encodeCredit(Object credit) {
    return credit instanceof Bytes encoded
        ? encoded.array()
        : Codec.of(CreditRecord.class).encode((CreditRecord) credit);
  }
}
