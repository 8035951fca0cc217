package io.nereid.runtime.metrics;

import java.util.Locale;

/** A condition that a node measures about itself. docs/runbooks.md has an action for each. */
public enum HealthCheck {
  /** A disk operation has not returned for several seconds. */
  DISK_STALLED(true),
  /** The data directory's file system is nearly full. */
  DISK_FULL(false),
  /** Stored data is damaged or unreadable, and is not repaired yet. */
  DATA_DAMAGED(true),
  /** The node stays behind its leader or its peers. */
  LAGGING(true),
  /** The node lacks a connection that payments or a quorum need. */
  DISCONNECTED(true),
  /** The node's state or chain differs from its peers' or from a signed one. */
  DIVERGED(true),
  /** A watchtower cannot read its archive, or cannot move an old segment there. */
  ARCHIVE_FAILING(false),
  CERTIFICATE_EXPIRED(true),
  DESCRIPTORS_EXHAUSTED(true),
  /** Standard error accepts no more lines, so they are dropped. */
  LOG_BLOCKED(false),
  /** A peer has another network id, or no protocol version in common. */
  PEER_INCOMPATIBLE(false),
  /** New connections to a peer work and then stall, as on a route that drops large packets. */
  PEER_STALLING(false),
  /** A leader's blocks are not released, so no payment becomes final. */
  RELEASE_STALLED(false),
  /** A transfer has been pending for longer than a healthy link needs. */
  TRANSFER_OVERDUE(false),
  /** A leader cannot reach an unsealed zone, and refuses payments to it. */
  LINK_DOWN(false),
  AUDIT_STALE(false),
  AUDIT_FAILED(false);

  private final boolean isDisqualifying;

  HealthCheck(boolean isDisqualifying) {
    this.isDisqualifying = isDisqualifying;
  }

  /** Returns true if a node that fails this check cannot be relied on for a quorum. */
  public boolean isDisqualifying() {
    return isDisqualifying;
  }

  /** Returns the value of the metric's label {@code check}, and of the field in JSON. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
