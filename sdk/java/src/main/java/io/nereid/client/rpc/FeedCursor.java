package io.nereid.client.rpc;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;

/** The last block of {@code zone} that a reader of the feed has consumed. */
public record FeedCursor(int zone, long height, Hash hash) {
  /** Returns the cursor before the zone's first block. */
  public static FeedCursor createInitial(int zone) {
    return new FeedCursor(zone, 0, Hash.ZERO);
  }

  /** Returns the cursor after {@code next}, or throws VerificationException unless that follows. */
  public FeedCursor advanceTo(BlockHeader next) {
    VerificationException.require(
        next.zone() == zone && next.height() == height + 1 && next.priorHash().equals(hash),
        "block %d of zone %d does not follow block %d of zone %d with the hash %s",
        next.height(),
        next.zone(),
        height,
        zone,
        hash);
    return new FeedCursor(zone, next.height(), next.computeHash());
  }
}
