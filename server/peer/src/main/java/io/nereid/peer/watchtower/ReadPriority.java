package io.nereid.peer.watchtower;

import io.nereid.peer.api.PageQuery;

/** The order in which a watchtower runs reads. The binary encoding uses the ordinal. */
public enum ReadPriority {
  /** Exits, rebuilds and repair. */
  SETTLEMENT,
  /** Segments that a link has missed, which pending payments await. */
  LINK_RECOVERY,
  AUDIT,

  /** What a payment awaits: outcomes, evidence and lookups. */
  RESUBMISSION,
  HISTORY;

  /** Returns the priority of a client's {@code query}. */
  public static ReadPriority ofQuery(PageQuery query) {
    return query.isLookup() ? RESUBMISSION : HISTORY;
  }

  /**
   * Returns whether a client or a payment awaits such reads, which a silent node must not delay.
   */
  boolean isHedged() {
    return isClientDriven() || this == LINK_RECOVERY;
  }

  /** Returns whether clients cause such reads, so that nothing but their requests bounds them. */
  boolean isClientDriven() {
    return this == RESUBMISSION || this == HISTORY;
  }
}
