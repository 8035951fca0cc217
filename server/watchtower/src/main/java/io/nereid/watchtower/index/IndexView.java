package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.watchtower.archive.ObjectStore;
import io.nereid.watchtower.index.IndexKey.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * At least the entries that the index held when the view was opened. Any thread may read it; the
 * event loop closes it. Reads block, and use the archive only if the local runs and the summary
 * cannot answer.
 */
public final class IndexView implements AutoCloseable {
  /** Newest first. A key's sequences ascend with time, so sources do not overlap. */
  private final List<EntrySource> localSources = new ArrayList<>();

  /** Newest first. */
  private final List<EntrySource> archivedSources = new ArrayList<>();

  private final List<MemoryTable> tables;

  /** Oldest first. */
  private final List<Run> runs = new ArrayList<>();

  private final Map<Run, Run> partialRuns;
  private final @Nullable Run summary;
  private final ObjectStore archive;

  /** The view that was opened, which selects no zone. */
  private final IndexView root;

  /**
   * {@code summary} has a suffix of each key of {@link Retention#LAST_IS_LOCAL} in the archived
   * runs. {@code partialRuns} has the runs of {@link PartialRebuilds} by their originals.
   */
  IndexView(
      List<MemoryTable> tables,
      List<Run> runs,
      Map<Run, Run> partialRuns,
      @Nullable Run summary,
      ObjectStore archive) {
    this.tables = tables;
    this.partialRuns = partialRuns;
    this.summary = summary;
    this.archive = archive;
    this.root = this;
    addSources(runs);
    streamRetainedRuns().forEach(Run::retain);
  }

  /** Shares the runs of {@code root} that answer for {@code zone}. */
  private IndexView(IndexView root, int zone) {
    this.tables = root.tables;
    this.partialRuns = root.partialRuns;
    this.archive = root.archive;
    this.root = root;
    addSources(root.runs.stream().map(run -> root.selectRun(run, zone)).toList());
    this.summary = root.lacksZone(zone) ? null : root.summary;
    if (root.lacksZone(zone)) {
      archivedSources.set(archivedSources.size() - 1, new MissingSource(zone));
    }
  }

  private void addSources(List<Run> selectedRuns) {
    runs.addAll(selectedRuns);
    localSources.addAll(tables);
    for (Run run : runs.reversed()) {
      (run.getDescriptor().isArchived() ? archivedSources : localSources).add(run);
    }
  }

  private Run selectRun(Run original, int zone) {
    Run partial = partialRuns.get(original);
    return partial == null || partial.getDescriptor().lacksZone(zone) ? original : partial;
  }

  private Stream<Run> streamRetainedRuns() {
    return Stream.of(runs.stream(), partialRuns.values().stream(), Stream.ofNullable(summary))
        .flatMap(stream -> stream);
  }

  /** Stands for a run in the reads of a zone that it omits. */
  private record MissingSource(int zone) implements EntrySource {
    @Override
    public IndexEntry findFloor(IndexKey key, long sequence) {
      throw createFailure();
    }

    @Override
    public void collectEntries(
        IndexKey key, long fromSequence, int limit, List<IndexEntry> entries) {
      throw createFailure();
    }

    CorruptDataException createFailure() {
      return new CorruptDataException(
          "the index of the archive omits zone " + zone + ", which has a lost block");
    }
  }

  /** Returns the view for the keys of {@code zone}. It is valid until this one is closed. */
  public IndexView selectZone(int zone) {
    return lacksZone(zone) || !partialRuns.isEmpty() ? new IndexView(root, zone) : root;
  }

  /** Returns the view for the keys that name no zone. It uses no partial run. */
  public IndexView selectAllZones() {
    return root;
  }

  public boolean lacksZone(int zone) {
    return !root.runs.isEmpty() && root.runs.getFirst().getDescriptor().lacksZone(zone);
  }

  /** Throws if the absence of a key that names no zone proves nothing. */
  public void requireAllZones() {
    if (!runs.isEmpty() && !runs.getFirst().getDescriptor().lostBlocks().isEmpty()) {
      throw new MissingSource(runs.getFirst().getDescriptor().lostBlocks().getFirst().zone())
          .createFailure();
    }
  }

  /** Returns up to {@code limit} entries of {@code key}, ascending from {@code fromSequence}. */
  public List<IndexEntry> listEntries(IndexKey key, long fromSequence, int limit) {
    return listEntries(key, key, fromSequence, limit);
  }

  /**
   * Like {@link #listEntries(IndexKey, long, int)}, for a key whose entries are also entries of
   * {@code parentKey}. That can show that the archive has none.
   */
  public List<IndexEntry> listEntries(
      IndexKey key, IndexKey parentKey, long fromSequence, int limit) {
    List<EntrySource> sources = new ArrayList<>();
    boolean hasFloor = false;
    for (int i = 0; i < localSources.size() && !hasFloor; i++) {
      sources.add(localSources.get(i));
      IndexEntry floor =
          i < localSources.size() - 1 || !archivedSources.isEmpty()
              ? localSources.get(i).findFloor(key, fromSequence)
              : null;
      if (floor != null && floor.sequence() == fromSequence && limit == 1) {
        return List.of(floor);
      }
      hasFloor = floor != null;
    }
    if (!hasFloor && !isAboveArchive(parentKey, fromSequence)) {
      sources.addAll(selectOldSources(key, fromSequence));
    }
    List<IndexEntry> entries = new ArrayList<>();
    for (int i = sources.size() - 1; i >= 0 && entries.size() < limit; i--) {
      sources.get(i).collectEntries(key, fromSequence, limit, entries);
    }
    return entries;
  }

  /**
   * Returns entries of {@code key} at {@code sequence}: at least two if it was added repeatedly.
   */
  public List<IndexEntry> listEntriesAt(IndexKey key, long sequence) {
    List<EntrySource> sources = new ArrayList<>(localSources);
    if (!isAboveArchive(key, sequence)) {
      sources.addAll(archivedSources);
    }
    List<IndexEntry> entries = new ArrayList<>();
    for (EntrySource source : sources) {
      source.collectEntries(key, sequence, entries.size() + 2, entries);
      // A memory table keeps a repeated sequence at its end.
      entries.add(source.findFloor(key, sequence));
    }
    return entries.stream()
        .filter(it -> it != null && it.sequence() == sequence)
        .distinct()
        .toList();
  }

  /** Returns the first entry of {@code key} whose sequence is at least {@code sequence}. */
  public @Nullable IndexEntry findCeiling(IndexKey key, long sequence) {
    List<IndexEntry> entries = listEntries(key, sequence, 1);
    return entries.isEmpty() ? null : entries.getFirst();
  }

  /** Returns the last entry of {@code key} whose sequence is at most {@code sequence}. */
  public @Nullable IndexEntry findFloor(IndexKey key, long sequence) {
    return findFloor(key, sequence, localSources);
  }

  private @Nullable IndexEntry findFloor(
      IndexKey key, long sequence, List<EntrySource> selectedLocalSources) {
    for (EntrySource source : selectedLocalSources) {
      IndexEntry entry = source.findFloor(key, sequence);
      if (entry != null) {
        return entry;
      }
    }
    List<EntrySource> sources = selectOldSources(key, sequence);
    return sources.isEmpty() ? null : sources.getLast().findFloor(key, sequence);
  }

  public @Nullable IndexEntry findLast(IndexKey key) {
    return findFloor(key, Long.MAX_VALUE);
  }

  /**
   * Returns how many local sources are newer than each run whose boundary satisfies {@code isOld}.
   */
  public int countRecentSources(Predicate<Bytes> isOld) {
    return (int)
        localSources.stream()
            .takeWhile(it -> !(it instanceof Run run && isOld.test(run.getDescriptor().boundary())))
            .count();
  }

  /**
   * Like {@link #findLast}, but may instead return any entry that satisfies {@code isSufficient}.
   * It searches the newest {@code recentSourceCount} sources from the oldest, which is the largest,
   * so that one lookup mostly finds an old entry's successor.
   */
  public @Nullable IndexEntry findLastOrSufficient(
      IndexKey key, int recentSourceCount, Predicate<IndexEntry> isSufficient) {
    IndexEntry last = null;
    for (int i = recentSourceCount - 1; i >= 0; i--) {
      IndexEntry entry = localSources.get(i).findFloor(key, Long.MAX_VALUE);
      if (entry != null && isSufficient.test(entry)) {
        return entry;
      }
      last = entry == null ? last : entry;
    }
    return last != null
        ? last
        : findFloor(
            key, Long.MAX_VALUE, localSources.subList(recentSourceCount, localSources.size()));
  }

  /**
   * Returns the last sequence of {@code key} in the outdated runs, or 0 if they have none from
   * {@code fromSequence} on.
   */
  public long findLastOutdatedSequence(IndexKey key, long fromSequence) {
    for (Run run : runs.reversed()) {
      Run.Descriptor descriptor = run.getDescriptor();
      if (!descriptor.isOutdated()) {
        continue;
      }
      if (descriptor.isArchived() && isAboveArchive(key, fromSequence)) {
        return 0;
      }
      IndexEntry last = run.findFloor(key, Long.MAX_VALUE);
      if (last != null) {
        return last.sequence() < fromSequence ? 0 : last.sequence();
      }
    }
    return 0;
  }

  /**
   * Returns whether the archived runs are known to have no entry of {@code key} from {@code
   * sequence} on.
   */
  private boolean isAboveArchive(IndexKey key, long sequence) {
    if (archivedSources.isEmpty() || key.hasRetention(Retention.NONE)) {
      return true;
    }
    if (summary == null || !key.hasRetention(Retention.LAST_IS_LOCAL)) {
      return false;
    }
    IndexEntry last = summary.findFloor(key, Long.MAX_VALUE);
    return last == null || last.sequence() < sequence;
  }

  /**
   * Returns the sources behind the local runs, newest first, up to the one with the floor of {@code
   * sequence}.
   */
  private List<EntrySource> selectOldSources(IndexKey key, long sequence) {
    if (summary != null && summary.findFloor(key, sequence) != null) {
      return List.of(summary);
    }
    if (isAboveArchive(key, Long.MIN_VALUE)) {
      return List.of();
    }
    int floorIndex =
        archive
            .readAll(archivedSources, source -> source.findFloor(key, sequence) != null)
            .indexOf(true);
    return floorIndex < 0 ? archivedSources : archivedSources.subList(0, floorIndex + 1);
  }

  @Override
  public void close() {
    streamRetainedRuns().forEach(Run::release);
  }
}
