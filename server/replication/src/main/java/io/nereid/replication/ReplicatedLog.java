package io.nereid.replication;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.Iterator;
import java.util.function.Consumer;

/** A log that three replicas agree on. Owned by the event loop. */
public interface ReplicatedLog extends CommandLog {
  int MAX_COMMAND_BYTES = 4 << 20;

  /** The deterministic consumer of the log. */
  interface StateMachine {
    /** Returns the newest version of the commands and their rules that this process can apply. */
    int getSupportedVersion();

    /** Applies the next command, which two replicas have synced. Commands come in log order. */
    void apply(byte[] command);

    /** Returns a digest of the whole state, equal on all replicas. Snapshots store it. */
    Hash computeDigest();

    /** Returns a digest that replicas compare every few commands. It need only detect faults. */
    default Hash computeFingerprint() {
      return computeDigest();
    }

    /** Captures the state after the last applied command. Must not block the event loop. */
    Snapshot takeSnapshot();

    /**
     * Returns whether the snapshot at {@code index}, which {@code leader} offers repeatedly, can be
     * restored. A machine whose snapshots refer to its own files first copies those.
     */
    default boolean prepareRestore(NodeId leader, long index) {
      return true;
    }

    /** Replaces the state with the chunks of a {@link Snapshot}, in order. */
    void restoreSnapshot(Iterator<byte[]> chunks);

    /** This replica now leads, and has applied every command that earlier leaders committed. */
    void onLeadershipGained();

    /** Follows {@link #onLeadershipGained}. Proposals not yet applied may or may not commit. */
    void onLeadershipLost();

    /**
     * The state differed from that of both peers, its files were unreadable, or another process has
     * run as this replica, so the log has stopped. The owner must start it again with a new state
     * machine, which catches up with the peers.
     */
    void onDiscarded();
  }

  /** An immutable view of a state, which is read on another thread while commands are applied. */
  interface Snapshot {
    /** Passes the state to {@code sink} in chunks of at most a few MiB. Called at most once. */
    void writeChunks(Consumer<byte[]> sink);

    /** Runs {@code task} on the event loop, once the files that the chunks refer to are durable. */
    default void runWhenDurable(Runnable task) {
      task.run();
    }
  }

  /**
   * Returns the newest version that every replica supported when it last started. A leader proposes
   * nothing newer, so the replicas can be upgraded one at a time.
   */
  int getCommonVersion();

  /** Returns the median of the replicas' wall clocks, in Unix milliseconds. */
  long getTimeMillis();

  /** Returns the earliest of the replicas' wall clocks, in Unix milliseconds. */
  long getEarliestTimeMillis();

  /** Returns the latest of the replicas' wall clocks, in Unix milliseconds. */
  long getLatestTimeMillis();

  /** Returns whether a peer has reported its clock since this replica's start. */
  boolean hasPeerClock();

  /** Returns whether both peers have reported their clocks since this replica's start. */
  boolean hasAllClocks();

  /** Returns for how long this replica has lacked a command that a peer has applied. */
  long getLagMillis();

  /** Returns whether this replica's state differs from a peer's, and equals that of none. */
  boolean isDivergent();

  /** Returns how many peers this replica has heard from in the last 5 s. */
  int countReportingPeers();

  /**
   * Returns whether this replica has forgotten nothing since a time at which no commit of {@code
   * part}, such as a zone, had been lost. A replica that restarts regains that from its peers.
   */
  default boolean isContinuous(int part) {
    return false;
  }

  /** Declares that this replica has caught up, and that no commit of {@code part} is lost. */
  default void markContinuous(int part) {}

  /** If this replica leads, hands over to another. Runs {@code onDone} on success or timeout. */
  void transferLeadership(Runnable onDone);

  /**
   * From now on, this replica hands over to {@code peer} once that has kept up for a while, and has
   * reported a readiness no lower than this replica's.
   */
  void setPreferredLeader(NodeId peer);

  /**
   * For a state machine that loses more by an election than by a stall: this replica waits at least
   * {@code leaderTimeout} for a silent leader, and as a leader does not hand over for being slow.
   */
  void avoidElections(Duration leaderTimeout);

  /** Leaves the group. The state machine receives no further call, not even a leadership loss. */
  void stop();
}
