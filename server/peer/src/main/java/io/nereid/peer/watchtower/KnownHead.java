package io.nereid.peer.watchtower;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.core.VerificationException;
import java.util.List;

/**
 * What a leader knows of one chain. A watchtower's index is derived data, so its pages are checked
 * against this.
 *
 * @param blockHeight a released block
 * @param sequence the chain's head after that block
 */
public record KnownHead(long blockHeight, long sequence) {
  /** Throws {@link VerificationException} if a page with {@code sequences} omits an element. */
  void verifyPage(PageQuery query, List<Long> sequences, long headSequence) {
    VerificationException.require(
        headSequence >= sequence,
        "head_sequence of channel %s is %s, expected at least %s",
        query.channel(),
        headSequence,
        sequence);
    VerificationException.require(
        query.isComplete(sequences, headSequence),
        "the page of channel %s from sequence %s omits elements below head_sequence %s",
        query.channel(),
        query.from(),
        headSequence);
  }
}
