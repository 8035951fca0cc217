package io.nereid.watchtower.index;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rebuilds that had to omit a zone with a lost block. Such a run answers for the other zones.
 * Its original stays in the index, since its intact pages may be the last index of the lost blocks.
 * The manifest names only originals, so a restart repeats these rebuilds. Owned by the event loop.
 */
final class PartialRebuilds {
  /** By the original. */
  private final Map<Run, Run> partialRuns = new LinkedHashMap<>();

  /** The originals of which a lost block is back. */
  private final Set<Run> dueOriginals = new HashSet<>();

  void addRun(Run original, Run partial) {
    partialRuns.put(original, partial);
  }

  /** Forgets and returns the partial run of {@code original}, if any. */
  @Nullable Run removeRun(Run original) {
    dueOriginals.remove(original);
    return partialRuns.remove(original);
  }

  /** Returns whether another rebuild of {@code original} would change nothing. */
  boolean isCurrent(Run original) {
    Run partial = partialRuns.get(original);
    return partial != null && !partial.isDamaged() && !dueOriginals.contains(original);
  }

  List<LostBlock> listLostBlocks() {
    return streamRuns().flatMap(run -> run.getDescriptor().lostBlocks().stream()).toList();
  }

  void markAvailable(LostBlock block) {
    partialRuns.forEach(
        (original, partial) -> {
          if (partial.getDescriptor().lostBlocks().contains(block)) {
            dueOriginals.add(original);
          }
        });
  }

  Map<Run, Run> copyByOriginal() {
    return Map.copyOf(partialRuns);
  }

  Stream<Run> streamRuns() {
    return partialRuns.values().stream();
  }
}
