package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished rebuilds of an index: the running builders, and the progress that the manifest
 * stores. Owned by the event loop.
 */
final class RunRebuilds {
  private final List<RunBuilder> builders = new ArrayList<>();

  /** By the id of the run. */
  private final Map<Long, RunBuilder.Progress> savedProgress = new LinkedHashMap<>();

  /**
   * Returns the newest run of {@code runs} that satisfies {@code isEligible} and whose rebuild can
   * start. One damaged and one outdated run are rebuilt at a time, so that a repair never waits for
   * an upgrade.
   */
  @Nullable Run selectRun(List<Run> runs, Predicate<Run> isEligible) {
    for (Run run : runs.reversed()) {
      if ((run.isDamaged() || run.getDescriptor().isIncomplete())
          && isEligible.test(run)
          && builders.stream().noneMatch(it -> it.getDamagedRun().isDamaged() == run.isDamaged())) {
        return run;
      }
    }
    return null;
  }

  /** Returns where the rebuild of {@code run}, which follows {@code startBoundary}, continues. */
  RunBuilder.Progress getProgress(Run run, Bytes startBoundary) {
    long runId = run.getDescriptor().id();
    return savedProgress.getOrDefault(
        runId, new RunBuilder.Progress(runId, List.of(), startBoundary, List.of()));
  }

  void addBuilder(RunBuilder builder) {
    builders.add(builder);
  }

  void saveProgress(RunBuilder.Progress progress) {
    savedProgress.put(progress.runId(), progress);
  }

  /** Forgets {@code builder} and its progress. */
  void removeBuilder(RunBuilder builder) {
    builders.removeIf(it -> it.getDamagedRun().equals(builder.getDamagedRun()));
    savedProgress.remove(builder.getDamagedRun().getDescriptor().id());
  }

  /** Forgets the progress of a {@code run} that has left the index. */
  void removeProgress(Run run) {
    savedProgress.remove(run.getDescriptor().id());
  }

  boolean hasProgress(Run run) {
    return savedProgress.containsKey(run.getDescriptor().id());
  }

  List<RunBuilder.Progress> listProgress() {
    return List.copyOf(savedProgress.values());
  }

  Stream<Run.Descriptor> streamSavedParts() {
    return savedProgress.values().stream().flatMap(progress -> progress.parts().stream());
  }

  boolean usesArchive() {
    return builders.stream().anyMatch(it -> it.getDamagedRun().getDescriptor().isArchived())
        || streamSavedParts().anyMatch(Run.Descriptor::isArchived);
  }
}
