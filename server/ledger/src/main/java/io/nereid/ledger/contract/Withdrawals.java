package io.nereid.ledger.contract;

import io.nereid.ledger.table.BlobMap;
import io.nereid.ledger.table.TableSet;
import io.nereid.ledger.table.VarintReader;
import io.nereid.ledger.table.VarintWriter;

/** The withdrawals of one zone that the ledger has accepted. */
final class Withdrawals {
  private static final int CHUNK_SIZE = 64;

  /** For each range of link sequences, their delta-encoded ledger heights. */
  private final BlobMap chunks;

  private long nextSequence;

  Withdrawals(long nextSequence, TableSet tables) {
    this.nextSequence = nextSequence;
    this.chunks = new BlobMap(tables);
  }

  void add(long linkSequence, long height) {
    long[] heights = readChunk(linkSequence);
    heights[Math.floorMod(linkSequence, CHUNK_SIZE)] = height;
    VarintWriter out = new VarintWriter();
    for (int index = 0; index < CHUNK_SIZE; index++) {
      out.writeDelta(heights[index], index == 0 ? 0 : heights[index - 1]);
    }
    chunks.putBlob(Math.floorDiv(linkSequence, CHUNK_SIZE), out);
    while (findHeight(nextSequence) > 0) {
      nextSequence++;
    }
  }

  /** Returns the ledger block that accepted {@code linkSequence}, or 0. */
  long findHeight(long linkSequence) {
    return readChunk(linkSequence)[Math.floorMod(linkSequence, CHUNK_SIZE)];
  }

  /** Returns the lowest link sequence that is not accepted. */
  long getNextSequence() {
    return nextSequence;
  }

  private long[] readChunk(long linkSequence) {
    long[] heights = new long[CHUNK_SIZE];
    VarintReader in = chunks.findBlob(Math.floorDiv(linkSequence, CHUNK_SIZE));
    for (int index = 0; in != null && index < CHUNK_SIZE; index++) {
      heights[index] = in.readDelta(index == 0 ? 0 : heights[index - 1]);
    }
    return heights;
  }
}
