package io.nereid.peer.api;

import java.util.Locale;

/** One of a channel's two chains. Append-only: the binary encoding uses the ordinal. */
public enum ChainName {
  STATES,
  CREDITS;

  /** Returns the chain's segment in URLs. */
  public String getPathSegment() {
    return name().toLowerCase(Locale.ROOT);
  }
}
