package io.nereid.runtime.net;

import java.util.OptionalInt;

/** The versions of the peer protocol that a build speaks, both ends included. */
public record VersionRange(int min, int max) {
  /**
   * A release that changes a message raises {@code max}, and keeps the previous release's version
   * (docs/upgrading.md). Versions 1 to 3 need a coordinated stop.
   */
  public static final VersionRange SUPPORTED = new VersionRange(4, 4);

  /** Returns the highest version in both ranges. */
  public OptionalInt negotiate(VersionRange other) {
    int highest = Math.min(max, other.max);
    return highest >= Math.max(min, other.min) ? OptionalInt.of(highest) : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return min == max ? Integer.toString(min) : min + " to " + max;
  }
}
