package io.nereid.watchtower.history.log;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.disk.RecordLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The block log's directory, together with the segments that the first release moved to the archive
 * directory. Those take a descriptor only during a call. Thread-safe.
 */
public final class TieredDirectory implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(TieredDirectory.class);
  private static final String SEGMENT_SUFFIX = ".log";

  private static final String FIRST_SEGMENT_NAME = "0000000000000000.log";

  /** An empty file in the local directory, until the first segment is archived. */
  private static final String UNARCHIVED_MARKER = "unarchived";

  /** An empty file in the archive, which tells it from an empty mount point. */
  private static final String MOUNTED_MARKER = "mounted";

  private static final List<String> MOUNTED_MARKERS = List.of(MOUNTED_MARKER, "mounted-copy");

  private final Disk local;
  private final Disk archive;
  private final Set<String> archivedNames = ConcurrentHashMap.newKeySet();
  private volatile boolean isArchiveUsed;

  /** Why the constructor could not list the archive, which is an outage. */
  private @Nullable UncheckedIOException listingFailure;

  /** Throws {@link IllegalStateException}, and changes nothing, if the archive is not mounted. */
  public TieredDirectory(Disk local, Disk archive) {
    this.local = local;
    this.archive = archive;
    List<String> localSegments = listSegments(local);
    try {
      archivedNames.addAll(listSegments(archive));
    } catch (UncheckedIOException e) {
      if (localSegments.isEmpty()
          || !(localSegments.contains(FIRST_SEGMENT_NAME) || TrimPoint.existsIn(local))) {
        throw createStartFailure(e);
      }
      listingFailure = e;
      isArchiveUsed = TrimPoint.existsIn(local) && !local.listFiles().contains(UNARCHIVED_MARKER);
      return;
    }
    if (isMounted()) {
      markArchiveUsed();
    } else if (localSegments.isEmpty()
        || localSegments.contains(FIRST_SEGMENT_NAME)
        || !mayHaveArchived(localSegments.getFirst())) {
      local.open(UNARCHIVED_MARKER).close();
      local.syncDirectory();
    } else if (!local.listFiles().contains(UNARCHIVED_MARKER)) {
      throw new IllegalStateException(
          ("%s is empty, but must hold the blocks before %s/%s. Mount it. If it is lost, create the"
                  + " empty file %s/%s, and its blocks are fetched from the other watchtowers")
              .formatted(archive, local, localSegments.getFirst(), archive, MOUNTED_MARKER));
    }
  }

  boolean isArchiveListed() {
    return listingFailure == null;
  }

  /**
   * Throws {@link IllegalStateException} if the archive could not be listed, and the local segments
   * start after {@code trimPosition}.
   */
  void requireAllSegments(RecordLog log, long trimPosition) {
    if (listingFailure == null) {
      return;
    }
    if (log.listSegmentStarts().getFirst() > trimPosition) {
      throw createStartFailure(listingFailure);
    }
    LOG.warn("Starting without {}: {}", archive, listingFailure.getMessage());
  }

  private IllegalStateException createStartFailure(UncheckedIOException cause) {
    return new IllegalStateException(
        "%s may hold segments of %s, but cannot be listed. Repair or mount it (%s)"
            .formatted(archive, local, cause.getMessage()),
        cause);
  }

  /**
   * A trim point is written before any segment is deleted. Only the first release archived without
   * one, and then the oldest local segment is one of its own.
   */
  private boolean mayHaveArchived(String oldestSegment) {
    return TrimPoint.existsIn(local) || !RecordLog.isCurrentSegment(local, oldestSegment);
  }

  private boolean isMounted() {
    return archive.listFiles().stream()
        .anyMatch(name -> name.endsWith(SEGMENT_SUFFIX) || MOUNTED_MARKERS.contains(name));
  }

  /** Throws {@link UncheckedIOException} if the archive was unmounted after its first use. */
  void requireMounted() {
    // The listing is slow beside the first release's segments, so it comes last.
    if (isArchiveUsed && !canOpenMarker(MOUNTED_MARKER) && !tryRestoreMarker() && !isMounted()) {
      String message =
          "%s lacks the file %s, so it is not mounted".formatted(archive, MOUNTED_MARKER);
      throw new UncheckedIOException(message, new IOException(message));
    }
  }

  /**
   * Creates the one marker that is missing. Otherwise a later loss of the other would pass for an
   * unmount, and stop the archiving.
   */
  private synchronized boolean tryRestoreMarker() {
    List<String> missing = MOUNTED_MARKERS.stream().filter(it -> !canOpenMarker(it)).toList();
    if (missing.size() != 1) {
      return missing.isEmpty();
    }
    try {
      archive.open(missing.getFirst()).close();
      if (MOUNTED_MARKERS.stream().allMatch(this::canOpenMarker)) {
        archive.syncDirectory();
        return true;
      }
      archive.delete(missing.getFirst()); // An unmount has put it into the empty mount point.
    } catch (UncheckedIOException e) {
      // A read-only archive keeps its one marker.
    }
    return false;
  }

  private boolean canOpenMarker(String name) {
    try {
      archive.openForReading(name).close();
      return true;
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  private static List<String> listSegments(Disk directory) {
    return directory.listFiles().stream().filter(name -> name.endsWith(SEGMENT_SUFFIX)).toList();
  }

  /** Must precede the first deletion of a segment. */
  void markArchiveUsed() {
    if (isArchiveUsed) {
      tryRestoreMarker();
      return;
    }
    try {
      MOUNTED_MARKERS.forEach(name -> archive.open(name).close());
    } catch (UncheckedIOException e) {
      // A read-only archive still serves reads, and any one of its files shows that it is mounted.
      if (!isMounted()) {
        throw e;
      }
    }
    archive.syncDirectory();
    local.delete(UNARCHIVED_MARKER);
    local.syncDirectory();
    isArchiveUsed = true;
  }

  @Override
  public DiskFile open(String name) {
    return archivedNames.contains(name) ? new ArchivedFile(name) : local.open(name);
  }

  @Override
  public DiskFile openForReading(String name) {
    return (archivedNames.contains(name) ? archive : local).openForReading(name);
  }

  @Override
  public List<String> listFiles() {
    return Stream.concat(local.listFiles().stream(), archivedNames.stream())
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void delete(String name) {
    local.delete(name);
    if (archivedNames.remove(name)) {
      archive.delete(name);
      archive.syncDirectory();
    }
  }

  @Override
  public void rename(String source, String target) {
    if (archivedNames.contains(target)) {
      delete(target);
    }
    local.rename(source, target);
  }

  @Override
  public void syncDirectory() {
    local.syncDirectory();
  }

  @Override
  public Disk openDirectory(String name) {
    return local.openDirectory(name);
  }

  @Override
  public String toString() {
    return local.toString();
  }

  private final class ArchivedFile implements DiskFile {
    private final String name;

    ArchivedFile(String name) {
      this.name = name;
    }

    private void useFile(Consumer<DiskFile> operation) {
      useFile(archive::open, operation);
    }

    private void useFile(Function<String, DiskFile> opener, Consumer<DiskFile> operation) {
      try (DiskFile file = opener.apply(name)) {
        operation.accept(file);
      }
    }

    @Override
    public long size() {
      long[] size = new long[1];
      useFile(archive::openForReading, current -> size[0] = current.size());
      return size[0];
    }

    @Override
    public void read(long position, ByteBuffer destination) {
      useFile(archive::openForReading, current -> current.read(position, destination));
    }

    @Override
    public void write(long position, ByteBuffer source) {
      useFile(current -> current.write(position, source));
    }

    @Override
    public void truncate(long size) {
      useFile(current -> current.truncate(size));
    }

    @Override
    public void sync() {
      useFile(DiskFile::sync);
    }

    @Override
    public void close() {}
  }
}
