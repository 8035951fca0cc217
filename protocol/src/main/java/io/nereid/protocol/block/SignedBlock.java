package io.nereid.protocol.block;

import java.util.List;

/** A block as watchtowers store it. It holds openings, so it never goes to a client. */
public record SignedBlock(SignedHeader signedHeader, List<Entry> entries) {
  public BlockHeader header() {
    return signedHeader.header();
  }
}
