package io.nereid.ledger.contract;

import io.nereid.protocol.block.BlockHeader;

/** The zone block whose signature backs an instruction. A later rebuild can void it. */
public record Provenance(int zone, int generation, long height) {
  static Provenance of(BlockHeader header) {
    return new Provenance(header.zone(), header.generation(), header.height());
  }
}
