package io.nereid.watchtower.history.trim;

import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.read.BlockReader;
import io.nereid.watchtower.history.read.RetentionPolicy;
import java.util.List;
import java.util.function.IntFunction;

/** A part of the work that precedes a segment's deletion. One thread at a time calls it. */
interface TrimTask {
  /** Bounds the blocks that one step holds in the heap, and so the size of a pack. */
  int STEP_BYTES = 16 << 20;

  /** Returns the notes to append to the log. Blocks. A step that throws can be repeated. */
  List<LogNote> runStep(IntFunction<BlockReader> readers, IntFunction<RetentionPolicy> policies);

  boolean isComplete();
}
