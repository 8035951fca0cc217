package io.nereid.watchtower.history.log;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.watchtower.block.LogNote;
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

  /** No bytes stand for the start of the log. */
  public static IndexBoundary decode(Bytes bytes) {
    return bytes.size() == 0 ? new IndexBoundary(0, 0, List.of()) : CODEC.decode(bytes.array());
  }

  public Bytes encode() {
    return new Bytes(CODEC.encode(this));
  }
}
