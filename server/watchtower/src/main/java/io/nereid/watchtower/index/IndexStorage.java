package io.nereid.watchtower.index;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.watchtower.archive.LruCache;
import io.nereid.watchtower.archive.ObjectStore;
import java.util.function.Consumer;

/**
 * Where a history index keeps its runs.
 *
 * @param local holds the recent runs
 * @param maxLocalBytes runs are archived while those in {@code local} exceed this
 * @param archiveDirectory the directory of {@code archive} that belongs to this index alone
 * @param identity names the log that the index is derived from
 * @param cache holds pages of archived runs
 * @param localPages holds those of the others
 */
public record IndexStorage(
    Disk local,
    long maxLocalBytes,
    ObjectStore archive,
    String archiveDirectory,
    FileIdentity identity,
    LruCache<ArchivedRun.PageKey, RecordArray> cache,
    LocalPages localPages) {
  private static final long CACHE_BYTES = 16 << 20;

  public IndexStorage(
      Disk local,
      long maxLocalBytes,
      ObjectStore archive,
      String archiveDirectory,
      FileIdentity identity) {
    this(
        local,
        maxLocalBytes,
        archive,
        archiveDirectory,
        identity,
        new LruCache<>(CACHE_BYTES),
        new LocalPages());
  }

  Run openRun(Run.Descriptor descriptor) {
    if (descriptor.isArchived()) {
      return new ArchivedRun(this, descriptor);
    }
    return descriptor.packedChunkCount() == 0
        ? new LocalRunV1(this, descriptor)
        : new PackedRun(this, descriptor);
  }

  /** Durably writes the records that {@code producer} adds, and opens the result. */
  Run writeRun(Run.Descriptor descriptor, Consumer<RecordSink> producer) {
    return descriptor.isArchived()
        ? ArchivedRunWriter.writeRun(this, descriptor, producer)
        : openRun(PackedRunWriter.writeRun(local, descriptor, producer));
  }

  /**
   * An archived run stays until {@link IndexArchiver} finds it unused, since a view may read it.
   */
  void deleteRun(Run.Descriptor descriptor) {
    if (!descriptor.isArchived()) {
      local.delete(LocalRun.formatFileName(descriptor));
    }
  }
}
