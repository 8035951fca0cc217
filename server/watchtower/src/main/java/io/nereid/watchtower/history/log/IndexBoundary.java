package io.nereid.watchtower.history.log;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.watchtower.acceptor.LogCheckpoint;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.block.ZoneHead;
import java.util.ArrayList;
import java.util.List;

/**
 * How far the index reached at one flush. The records of a run follow from the log between its
 * boundary and that of the run before it.
 *
 * @param position the notes below it are indexed
 * @param unindexedPosition every block below it is indexed or superseded
 * @param heads each zone's last indexed block
 */
public record IndexBoundary(long position, long unindexedPosition, List<LogNote.Released> heads) {
  private static final Codec<IndexBoundary> CODEC = Codec.of(IndexBoundary.class).withVersion(1);

  /**
   * Returns the boundary at {@code checkpoint}. No block from {@code detachedPosition} on counts as
   * indexed.
   */
  static IndexBoundary of(LogCheckpoint checkpoint, long detachedPosition) {
    long unindexedPosition = Math.min(checkpoint.position(), detachedPosition);
    List<LogNote.Released> heads = new ArrayList<>();
    for (LogCheckpoint.ChainState chain : checkpoint.chains()) {
      ZoneHead head = chain.released();
      heads.add(
          new LogNote.Released(
              chain.zone(),
              head == null ? BlockId.EMPTY_CHAIN : BlockId.of(head.block().header())));
      for (long position : chain.unreleased()) {
        unindexedPosition = Math.min(unindexedPosition, position);
      }
    }
    return new IndexBoundary(checkpoint.position(), unindexedPosition, heads);
  }

  /** No bytes stand for the start of the log. */
  public static IndexBoundary decode(Bytes bytes) {
    return bytes.size() == 0 ? new IndexBoundary(0, 0, List.of()) : CODEC.decode(bytes.array());
  }

  public Bytes encode() {
    return new Bytes(CODEC.encode(this));
  }
}
