package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import java.time.Duration;
import java.util.function.Consumer;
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
  private final StateComparison comparison;
  private final Consumer<String> onUnreadable;
  private long appliedIndex;
  private @Nullable Leadership leadership;
  private boolean leading;
  private boolean sliceScheduled;
  private boolean stopped;

  /** {@code onUnreadable} receives why the state cannot be loaded or advanced, and stops this. */
  Applier(
      EventLoop loop,
      LogStore store,
      ReplicatedLog.StateMachine machine,
      Snapshotter snapshotter,
      StateComparison comparison,
      Consumer<String> onUnreadable) {
    this.loop = loop;
    this.store = store;
    this.machine = machine;
    this.snapshotter = snapshotter;
    this.comparison = comparison;
    this.onUnreadable = onUnreadable;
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
    try {
      applySlice();
    } catch (CorruptDataException e) {
      onUnreadable.accept(String.valueOf(e.getMessage()));
    }
  }

  private void applySlice() {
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
      if (!stopped && isSampled(appliedIndex)) {
        comparison.recordSample(appliedIndex, machine.computeFingerprint());
      }
    }
    if (!stopped && appliedIndex > startIndex) {
      snapshotter.takeSnapshotIfDue(appliedIndex);
    }
  }

  void stop() {
    stopped = true;
    leading = false;
  }

  /** Includes each term's first entry, which is the only one while the leader cannot serve. */
  private boolean isSampled(long index) {
    return StateComparison.isSampled(index)
        || store.getPosition(index).term() != store.getPosition(index - 1).term();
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
