package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Makes the calls to the state machine: committed commands, and changes of leadership. */
final class Applier {
  // A long replay yields to the event loop after this much, so that heartbeats keep flowing.
  private static final int SLICE_BYTES = 1 << 20;
  private static final int SLICE_ENTRIES = 256;

  private final EventLoop loop;
  private final LogStore store;
  private final ReplicatedLog.StateMachine machine;
  private final Snapshotter snapshotter;
  private long appliedIndex;
  private @Nullable Leadership leadership;
  private boolean leading;
  private boolean sliceScheduled;
  private boolean stopped;

  Applier(
      EventLoop loop, LogStore store, ReplicatedLog.StateMachine machine, Snapshotter snapshotter) {
    this.loop = loop;
    this.store = store;
    this.machine = machine;
    this.snapshotter = snapshotter;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns true between the state machine's gain and loss of leadership. */
  boolean isLeading() {
    return leading;
  }

  void setLeadership(@Nullable Leadership newLeadership) {
    leadership = newLeadership;
    if (leading) {
      leading = false;
      machine.onLeadershipLost();
    }
  }

  void applyCommitted() {
    if (stopped || sliceScheduled) {
      return;
    }
    if (appliedIndex < store.getBaseIndex()) {
      appliedIndex = store.getBaseIndex();
      store.restoreSnapshot(machine);
    }
    long startIndex = appliedIndex;
    while (!stopped && appliedIndex < store.getCommitIndex()) {
      if (appliedIndex - startIndex >= SLICE_ENTRIES
          || store.countBytes(startIndex, appliedIndex) >= SLICE_BYTES) {
        sliceScheduled = true;
        loop.schedule(Duration.ZERO, this::applyNextSlice);
        break;
      }
      applyEntry(++appliedIndex);
    }
    if (!stopped && appliedIndex > startIndex) {
      snapshotter.takeSnapshotIfDue(appliedIndex);
    }
  }

  void stop() {
    stopped = true;
    leading = false;
  }

  private void applyNextSlice() {
    sliceScheduled = false;
    applyCommitted();
  }

  private void applyEntry(long index) {
    if (leadership == null || index < leadership.getFirstIndex()) {
      Bytes command = store.readCommand(index);
      if (command.size() > 0) {
        machine.apply(command.array());
      }
    } else if (index == leadership.getFirstIndex()) {
      leading = true;
      machine.onLeadershipGained();
    } else {
      machine.apply(leadership.takeProposal());
    }
  }
}
