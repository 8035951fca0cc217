package io.nereid.gateway;

import io.nereid.runtime.net.NodeId;

/** One zone's leader, as this gateway knows it. Its two getters are thread-safe. */
final class ZoneLeader {
  private final Backend replicas;
  private volatile boolean isCurrent;
  private volatile boolean isStarting = true;

  ZoneLeader(Backend replicas) {
    this.replicas = replicas;
  }

  /** Returns true if the leader has confirmed that no record is missing. */
  boolean isCurrent() {
    return isCurrent;
  }

  /** Returns true if this gateway is new, and has heard no leader of the zone yet. */
  boolean isStarting() {
    return isStarting;
  }

  void endStart() {
    isStarting = false;
  }

  /** Sends the open calls to {@code node}, unless they are there already. */
  void follow(NodeId node) {
    if (!replicas.hasLeader()) {
      replicas.startTerm(node);
    }
  }

  /** Takes the status from a notice that follows no lost one. */
  void setConfirmed(boolean isConfirmed) {
    isCurrent = isConfirmed;
    isStarting = false;
  }

  /** The next {@link #follow} repeats the open calls. */
  void endTerm() {
    replicas.forgetLeader();
  }

  void forget() {
    isCurrent = false;
    replicas.forgetLeader();
  }
}
