package io.nereid.watchtower.store.log;

import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The block log's directory, whose old segments move to an archive directory and stay readable.
 * Nothing is ever dropped, since an exit may need a channel's oldest block. An archived segment
 * takes a descriptor only during a call. Thread-safe.
 */
public final class TieredDirectory implements Disk {
  private static final String SEGMENT_SUFFIX = ".log";
  private static final String TEMPORARY_NAME = "segment.tmp";
  private static final String FIRST_SEGMENT_NAME = "0000000000000000.log";

  /** An empty file in the local directory, until the first segment is archived. */
  private static final String UNARCHIVED_MARKER = "unarchived";

  /** An empty file in the archive, which tells it from an empty mount point. */
  private static final String MOUNTED_MARKER = "mounted";

  private static final int COPY_BYTES = 4 << 20;
  private static final int PAGE_BYTES = 4 << 10;

  private final Disk local;
  private final Disk archive;
  private final Set<String> archivedNames = ConcurrentHashMap.newKeySet();
  private final Map<String, MovableFile> openFiles = new ConcurrentHashMap<>();

  /** Throws {@link IllegalStateException}, and changes nothing, if the archive is not mounted. */
  public TieredDirectory(Disk local, Disk archive) {
    this.local = local;
    this.archive = archive;
    archivedNames.addAll(listSegments(archive));
    List<String> localSegments = listSegments(local);
    if (!archivedNames.isEmpty() || archive.listFiles().contains(MOUNTED_MARKER)) {
      markArchiveUsed();
    } else if (localSegments.isEmpty() || localSegments.contains(FIRST_SEGMENT_NAME)) {
      local.open(UNARCHIVED_MARKER).close();
      local.syncDirectory();
    } else if (!local.listFiles().contains(UNARCHIVED_MARKER)) {
      throw new IllegalStateException(
          ("%s is empty, but must hold the segments before %s/%s. Mount it. If it is lost, create the"
                  + " empty file %s/%s, and its blocks are fetched from the other watchtowers")
              .formatted(archive, local, localSegments.getFirst(), archive, MOUNTED_MARKER));
    }
  }

  private static List<String> listSegments(Disk directory) {
    return directory.listFiles().stream().filter(name -> name.endsWith(SEGMENT_SUFFIX)).toList();
  }

  private void markArchiveUsed() {
    archive.open(MOUNTED_MARKER).close();
    archive.syncDirectory();
    local.delete(UNARCHIVED_MARKER);
    local.syncDirectory();
  }

  /**
   * Moves all but the newest {@code localCount} segments, which are complete. One call at a time.
   */
  public void archiveSegments(int localCount) {
    List<String> names = listSegments(local);
    for (String name : names.subList(0, Math.max(0, names.size() - localCount))) {
      if (!archivedNames.contains(name)) {
        if (archivedNames.isEmpty()) {
          markArchiveUsed();
        }
        copyToArchive(name);
        archivedNames.add(name);
        MovableFile file = openFiles.get(name);
        if (file != null) {
          file.closeLocalFile();
        }
      }
      archive.syncDirectory();
      local.delete(name);
    }
  }

  private void copyToArchive(String name) {
    archive.delete(TEMPORARY_NAME);
    try (DiskFile source = local.open(name);
        DiskFile target = archive.open(TEMPORARY_NAME)) {
      long size = source.size();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(COPY_BYTES, size));
      for (long position = 0; position < size; position += COPY_BYTES) {
        int length = (int) Math.min(COPY_BYTES, size - position);
        readOrZero(source, position, buffer.slice(0, length));
        target.write(position, buffer.slice(0, length));
        target.sync(); // One large sync would delay the log's, if they share a device.
      }
    }
    archive.rename(TEMPORARY_NAME, name);
  }

  /**
   * An unreadable page becomes zeros, which fail their checksum and are repaired like any damage.
   */
  private static void readOrZero(DiskFile source, long position, ByteBuffer destination) {
    try {
      source.read(position, destination.duplicate());
    } catch (CorruptDataException e) {
      int length = destination.remaining();
      if (length <= PAGE_BYTES) {
        destination.put(new byte[length]);
        return;
      }
      for (int offset = 0; offset < length; offset += PAGE_BYTES) {
        readOrZero(
            source,
            position + offset,
            destination.slice(offset, Math.min(PAGE_BYTES, length - offset)));
      }
    }
  }

  @Override
  public DiskFile open(String name) {
    if (archivedNames.contains(name)) {
      return new MovableFile(name, null);
    }
    MovableFile file = new MovableFile(name, local.open(name));
    openFiles.put(name, file);
    return file;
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

  /** A handle that follows its file to the archive, so that the local copy's space is freed. */
  private final class MovableFile implements DiskFile {
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final String name;

    /** Null once the file is archived. */
    private @Nullable DiskFile file;

    MovableFile(String name, @Nullable DiskFile file) {
      this.name = name;
      this.file = file;
    }

    void closeLocalFile() {
      lock.writeLock().lock();
      try {
        if (file != null) {
          file.close();
        }
        file = null;
      } finally {
        lock.writeLock().unlock();
      }
    }

    private void useFile(Consumer<DiskFile> operation) {
      useFile(archive::open, operation);
    }

    private void useFile(Function<String, DiskFile> archiveOpener, Consumer<DiskFile> operation) {
      Lock readLock = lock.readLock();
      readLock.lock();
      try {
        if (file != null) {
          operation.accept(file);
          return;
        }
        try (DiskFile archived = archiveOpener.apply(name)) {
          operation.accept(archived);
        }
      } finally {
        readLock.unlock();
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
    public void close() {
      openFiles.remove(name, this);
      closeLocalFile();
    }
  }
}
