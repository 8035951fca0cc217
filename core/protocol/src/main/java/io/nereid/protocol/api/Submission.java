package io.nereid.protocol.api;

import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.json.JsonTranscoder;

/** The body of {@code POST /v1/transfers}: a transfer, and the opening of its next state. */
public record Submission(SignedTransfer transfer, StateOpening opening) {
  /** A submission is about 1 KiB of JSON. */
  private static final int MAX_JSON_BYTES = 16_384;

  public static Submission parse(Bytes json) {
    if (json.size() > MAX_JSON_BYTES) {
      throw new ApiException(
          ErrorCode.REQUEST_TOO_LARGE,
          "the body has " + json.size() + " bytes, and the limit is " + MAX_JSON_BYTES);
    }
    return JsonTranscoder.decode(json.array(), Submission.class);
  }

  public Transfer terms() {
    return transfer.terms();
  }
}
