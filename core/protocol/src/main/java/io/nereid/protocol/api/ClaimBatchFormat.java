package io.nereid.protocol.api;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.ledger.Claim;
import java.util.List;

/** The binary bodies of {@code POST /v1/claims/batch}, of {@link BatchFormat#CONTENT_TYPE}. */
public final class ClaimBatchFormat {
  /** An exit with both kinds of evidence takes about 2 KB, and a request body may have 1 MiB. */
  public static final int MAX_CLAIMS = 256;

  public static final Codec<List<Claim>> CLAIMS =
      Codec.of(Claim.class).toListCodec().withVersion(1);

  /** The response, in the order of the request. */
  public static final Codec<List<ClaimResult>> RESULTS =
      Codec.of(ClaimResult.class).toListCodec().withVersion(1);

  private ClaimBatchFormat() {}
}
