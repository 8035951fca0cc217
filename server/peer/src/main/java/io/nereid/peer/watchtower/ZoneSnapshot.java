package io.nereid.peer.watchtower;

import java.util.List;

/** A zone's opaque state after block {@code height}. */
public record ZoneSnapshot(long height, List<byte[]> chunks) {
  /** No snapshot: a rebuild replays from block 1. */
  public static final ZoneSnapshot NONE = new ZoneSnapshot(0, List.of());
}
