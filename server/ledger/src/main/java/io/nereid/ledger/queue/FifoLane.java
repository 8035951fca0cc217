package io.nereid.ledger.queue;

import io.nereid.ledger.contract.Instruction;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Instructions by key, oldest first. One that replaces another keeps its position. */
final class FifoLane<K, I extends Instruction> implements Lane {
  private final LinkedHashMap<K, I> instructions = new LinkedHashMap<>();

  /** Returns false, and changes nothing, if {@code key} is new and {@code capacity} is reached. */
  boolean offer(K key, I instruction, int capacity) {
    if (instructions.size() >= capacity && !instructions.containsKey(key)) {
      return false;
    }
    instructions.put(key, instruction);
    return true;
  }

  @Nullable I find(K key) {
    return instructions.get(key);
  }

  void remove(K key) {
    instructions.remove(key);
  }

  @Override
  public @Nullable Instruction poll() {
    return instructions.isEmpty() ? null : instructions.pollFirstEntry().getValue();
  }

  @Override
  public int size() {
    return instructions.size();
  }
}
