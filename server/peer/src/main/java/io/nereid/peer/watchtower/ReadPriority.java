package io.nereid.peer.watchtower;

/** The order in which a watchtower runs reads. The binary encoding uses the ordinal. */
public enum ReadPriority {
  /** Exits, rebuilds and repair. */
  SETTLEMENT,
  /** Segments that a link has missed, which pending payments await. */
  LINK_RECOVERY,
  AUDIT,
  RESUBMISSION,
  HISTORY;

  /** Returns whether clients cause such reads, so that nothing but their requests bounds them. */
  boolean isClientDriven() {
    return this == RESUBMISSION || this == HISTORY;
  }
}
