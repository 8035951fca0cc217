package io.nereid.watchtower.block;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;

/** A signed header with the books after its block. */
public record ZoneHead(SignedHeader block, Books books) {
  public long getHeight() {
    return block.header().height();
  }
}
