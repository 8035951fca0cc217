package io.nereid.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The entries of a simulated directory, with a redo log of the changes since its last sync. */
final class DirectoryState {
  /** Atomically removes one name of {@code file} and adds another; either may be absent. */
  private record Change(FileState file, @Nullable String removedName, @Nullable String addedName) {
    void applyTo(Map<String, FileState> entries) {
      if (removedName != null) {
        entries.remove(removedName, file);
      }
      if (addedName != null) {
        entries.put(addedName, file);
      }
    }
  }

  private final Map<String, FileState> files = new TreeMap<>();
  private final Map<String, FileState> durableFiles = new TreeMap<>();
  private final List<Change> unsyncedChanges = new ArrayList<>();

  Map<String, FileState> getFiles() {
    return Collections.unmodifiableMap(files);
  }

  void changeEntry(FileState file, @Nullable String removedName, @Nullable String addedName) {
    Change change = new Change(file, removedName, addedName);
    change.applyTo(files);
    unsyncedChanges.add(change);
  }

  void sync() {
    unsyncedChanges.forEach(change -> change.applyTo(durableFiles));
    unsyncedChanges.clear();
  }

  void losePower(RandomGenerator random) {
    BooleanSupplier entrySurvives = drawSurvivalRule(random);
    unsyncedChanges.removeIf(_ -> !entrySurvives.getAsBoolean());
    sync();
    files.clear();
    // A rename whose predecessor was dropped must not leave its file under two names.
    Set<FileState> recoveredFiles = new HashSet<>();
    durableFiles.values().removeIf(file -> !recoveredFiles.add(file));
    files.putAll(durableFiles);
    files.values().forEach(file -> file.losePower(drawSurvivalRule(random)));
  }

  /** Returns a rule that keeps nothing, everything, about half, or all but a few. */
  private static BooleanSupplier drawSurvivalRule(RandomGenerator random) {
    return switch (random.nextInt(4)) {
      case 0 -> () -> false;
      case 1 -> () -> true;
      case 2 -> random::nextBoolean;
      default -> () -> random.nextInt(8) > 0;
    };
  }
}
