package io.nereid.ledger.contract;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Int128;

/** The zone block whose signature backs an instruction. A later rebuild can void it. */
public record Provenance(int zone, int generation, long height) {
  static Provenance of(BlockHeader header) {
    return new Provenance(header.zone(), header.generation(), header.height());
  }

  static long toHeight(Int128 position) {
    return position.high() << Integer.SIZE | position.low() >>> Integer.SIZE;
  }

  /** Returns a number that orders this block's entry {@code entryIndex} in its zone's chain. */
  Int128 toPosition(int entryIndex) {
    return new Int128(height >>> Integer.SIZE, height << Integer.SIZE | entryIndex);
  }
}
