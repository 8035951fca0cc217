package io.nereid.ledger.queue;

import io.nereid.ledger.contract.Instruction;
import org.jspecify.annotations.Nullable;

/** A bounded class of waiting instructions, with its own order. */
interface Lane {
  /** Removes and returns the next instruction, or null if the lane is empty. */
  @Nullable Instruction poll();

  int size();
}
