package io.nereid.ledger.queue;

import io.nereid.ledger.contract.Instruction;
import org.jspecify.annotations.Nullable;

/** Serves two lanes in turn, so that a flood of one neither fills nor starves the other. */
final class AlternatingLane implements Lane {
  private final Lane first;
  private final Lane second;
  private boolean isSecondNext;

  AlternatingLane(Lane first, Lane second) {
    this.first = first;
    this.second = second;
  }

  @Override
  public @Nullable Instruction poll() {
    boolean pollsSecond = first.size() == 0 || (isSecondNext && second.size() > 0);
    isSecondNext = !pollsSecond;
    return (pollsSecond ? second : first).poll();
  }

  @Override
  public int size() {
    return first.size() + second.size();
  }
}
