package io.nereid.watchtower.acceptor;

import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.block.LogNote;

/** A change of the block log that the index must follow, in order. */
public sealed interface LogEvent {
  /** The next block of a zone's chain has become actionable. */
  record BlockReleased(StoredBlock stored) implements LogEvent {}

  /** The note of {@link BlockAcceptor#appendNote} is at {@code position}. */
  record NoteAppended(LogNote note, long position) implements LogEvent {}

  /** Answers {@link BlockAcceptor#requestCheckpoint}, and covers exactly the earlier events. */
  record CheckpointTaken(LogCheckpoint checkpoint) implements LogEvent {}
}
