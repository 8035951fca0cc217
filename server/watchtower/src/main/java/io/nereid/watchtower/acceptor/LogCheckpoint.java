package io.nereid.watchtower.acceptor;

import io.nereid.watchtower.block.ZoneHead;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of the chains after the log's records below {@code position}. */
public record LogCheckpoint(long position, List<ChainState> chains) {
  /** {@code unreleased} holds the log positions of the blocks after {@code released}. */
  public record ChainState(int zone, @Nullable ZoneHead released, List<Long> unreleased) {}

  public static LogCheckpoint of(long position, Collection<ZoneChain> chains) {
    return new LogCheckpoint(
        position,
        chains.stream()
            .map(
                chain ->
                    new ChainState(
                        chain.getZone(), chain.getReleasedHead(), chain.listUnreleasedPositions()))
            .toList());
  }
}
