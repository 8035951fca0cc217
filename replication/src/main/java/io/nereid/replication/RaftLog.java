package io.nereid.replication;

import io.nereid.runtime.Environment;

/** The {@link ReplicatedLog} of a zone's three replicas. */
public final class RaftLog {
  private RaftLog() {}

  /** Joins {@code generation} of the group of {@code zone}, with its data in {@code env.disk()}. */
  public static ReplicatedLog start(
      Environment env, int zone, int generation, ReplicatedLog.StateMachine machine) {
    throw new UnsupportedOperationException("the Raft group is not implemented yet");
  }
}
