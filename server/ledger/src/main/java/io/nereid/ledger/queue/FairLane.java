package io.nereid.ledger.queue;

import io.nereid.ledger.contract.Instruction;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Instructions by key, in groups such as zones or accounts: round-robin by group, then oldest
 * first. A full lane evicts the newest instruction of its largest group, so no group can keep
 * another out. An instruction that replaces another keeps its position.
 */
final class FairLane<K, I extends Instruction> implements Lane {
  private final class Group {
    final SequencedMap<K, I> instructions = new LinkedHashMap<>();
    final long creationIndex = groupCount++;
  }

  private final Function<I, Object> groupKeyOf;
  private final Function<I, K> keyOf;
  private final int capacity;

  /** The groups that are not empty, in the order in which they are served. */
  private final SequencedMap<Object, Group> rotation = new LinkedHashMap<>();

  private final TreeSet<Group> groupsBySize =
      new TreeSet<>(
          Comparator.<Group>comparingInt(group -> group.instructions.size())
              .thenComparingLong(group -> group.creationIndex));
  private long groupCount;
  private int size;

  FairLane(Function<I, Object> groupKeyOf, Function<I, K> keyOf, int capacity) {
    this.groupKeyOf = groupKeyOf;
    this.keyOf = keyOf;
    this.capacity = capacity;
  }

  /** Adds {@code instruction} or replaces its key's. Returns false if it is the one evicted. */
  boolean offer(I instruction) {
    Group group = rotation.computeIfAbsent(groupKeyOf.apply(instruction), _ -> new Group());
    groupsBySize.remove(group);
    if (group.instructions.put(keyOf.apply(instruction), instruction) == null) {
      size++;
    }
    groupsBySize.add(group);
    if (size > capacity) {
      Group largest = groupsBySize.last();
      Group victim = largest.instructions.size() > group.instructions.size() ? largest : group;
      remove(victim.instructions.lastEntry().getValue());
    }
    return find(instruction) != null;
  }

  /** Returns the queued instruction that has the key of {@code instruction}. */
  @Nullable I find(I instruction) {
    return find(groupKeyOf.apply(instruction), keyOf.apply(instruction));
  }

  @Nullable I find(Object groupKey, K key) {
    Group group = rotation.get(groupKey);
    return group == null ? null : group.instructions.get(key);
  }

  /** Removes the queued instruction that has the key of {@code instruction}, if there is one. */
  void remove(I instruction) {
    Object groupKey = groupKeyOf.apply(instruction);
    Group group = rotation.get(groupKey);
    if (group == null) {
      return;
    }
    groupsBySize.remove(group);
    if (group.instructions.remove(keyOf.apply(instruction)) != null) {
      size--;
    }
    if (group.instructions.isEmpty()) {
      rotation.remove(groupKey);
    } else {
      groupsBySize.add(group);
    }
  }

  Stream<I> streamAll() {
    return rotation.values().stream().flatMap(group -> group.instructions.values().stream());
  }

  @Override
  public @Nullable Instruction poll() {
    Map.Entry<Object, Group> next = rotation.firstEntry();
    if (next == null) {
      return null;
    }
    rotation.putLast(next.getKey(), next.getValue());
    I instruction = next.getValue().instructions.firstEntry().getValue();
    remove(instruction);
    return instruction;
  }

  @Override
  public int size() {
    return size;
  }
}
