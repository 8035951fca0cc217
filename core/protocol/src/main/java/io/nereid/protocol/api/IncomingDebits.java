package io.nereid.protocol.api;

import io.nereid.protocol.evidence.DebitEvidence;
import java.util.List;

/**
 * The answer to {@code GET /v1/channels/{address}/incoming-debits}: those of the requested
 * transfers that one zone has signed and that pay the channel. An absence proves nothing.
 */
public record IncomingDebits(List<DebitEvidence> debits) {
  public static final int MAX_ID_COUNT = 16;
}
