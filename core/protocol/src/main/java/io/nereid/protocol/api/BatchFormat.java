package io.nereid.protocol.api;

import io.nereid.protocol.codec.Codec;
import java.util.List;

/** The binary bodies of the batch endpoints, which serve gateways. */
public final class BatchFormat {
  public static final String CONTENT_TYPE = "application/vnd.nereid.batch";
  public static final int MAX_ITEMS = 1_024;

  /** The request of {@code POST /v1/transfers/batch}. */
  public static final Codec<List<Submission>> SUBMISSIONS =
      Codec.of(Submission.class).toListCodec().withVersion(1);

  /**
   * One frame of its streamed response, after a 4-byte length. Each submission gets one frame, as
   * soon as its outcome is known.
   */
  public static final Codec<IndexedOutcome> OUTCOME = Codec.of(IndexedOutcome.class).withVersion(1);

  /** The request of {@code POST /v1/channels/batch}. */
  public static final Codec<List<ReadAuthorization>> READS =
      Codec.of(ReadAuthorization.class).toListCodec().withVersion(1);

  /** Its response, in the order of the request. */
  public static final Codec<List<ChannelView>> CHANNELS =
      Codec.of(ChannelView.class).toListCodec().withVersion(1);

  /** The outcome of the submission at {@code index} in the request. */
  public record IndexedOutcome(int index, Outcome outcome) {}

  private BatchFormat() {}
}
