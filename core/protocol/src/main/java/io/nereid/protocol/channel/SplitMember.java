package io.nereid.protocol.channel;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;

/** A transfer's position, from 0, among the {@code count} parts of the split with {@code hash}. */
public record SplitMember(int index, int count, Hash hash) {
  public SplitMember {
    Ranges.require("count", count, 2, Split.MAX_PARTS);
    Ranges.require("index", index, 0, count - 1L);
  }

  /** Returns the reference of any transfer but the first. */
  public String deriveReference() {
    return "split:" + hash + ":" + index;
  }
}
