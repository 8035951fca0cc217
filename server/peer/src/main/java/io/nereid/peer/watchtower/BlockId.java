package io.nereid.peer.watchtower;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Hash;

/** Identifies a zone's chain up to {@code height}. */
public record BlockId(long height, Hash hash) {
  public static final BlockId EMPTY_CHAIN = new BlockId(0, Hash.ZERO);

  public static BlockId of(BlockHeader header) {
    return new BlockId(header.height(), header.computeHash());
  }
}
