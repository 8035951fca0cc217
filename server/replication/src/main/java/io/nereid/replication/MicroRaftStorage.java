package io.nereid.replication;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.nereid.protocol.codec.Bytes;
import java.util.List;
import java.util.function.Consumer;

/**
 * MicroRaft's store and state machine, which only record its decisions in a {@link LogStore}.
 *
 * <p>Nothing here blocks: messages wait for the sync instead. Nothing here runs the zone's code,
 * whose exceptions MicroRaft would swallow. MicroRaft's snapshots are empty, and merely trim its
 * in-memory window of the log.
 */
final class MicroRaftStorage implements RaftStore, StateMachine {
  private final LogStore store;
  private final Runnable onEntriesDurable;

  MicroRaftStorage(LogStore store, Runnable onEntriesDurable) {
    this.store = store;
    this.onEntriesDurable = onEntriesDurable;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    store.setTerm(state.getTerm(), MicroRaftModel.toNode(state.getVotedFor()));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      Bytes command = ((MicroRaftModel.Operation) entry.getOperation()).takeCommand();
      store.putEntry(entry.getIndex(), entry.getTerm(), command);
    }
    store.flush(onEntriesDurable);
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    store.setCommitIndex(commitIndex);
    return operation;
  }

  @Override
  public Object getNewTermOperation() {
    return new MicroRaftModel.Operation(Bytes.EMPTY);
  }

  /** Does nothing, since the entry that follows a truncation replaces the truncated ones. */
  @Override
  public void truncateLogEntriesFrom(long index) {}

  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}
}
