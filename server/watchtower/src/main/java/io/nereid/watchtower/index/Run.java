package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable sequence of index records, sorted by key and sequence. A lookup decodes one
 * <em>chunk</em> of them, and a scan reads one <em>page</em> at a time.
 */
abstract sealed class Run implements EntrySource permits LocalRun, ArchivedRun {
  private static final Logger LOG = LoggerFactory.getLogger(Run.class);

  /**
   * @param id random, so that no page of an earlier or foreign run passes its checksum
   * @param level counts the merges behind the run, in its tier
   * @param byteCount the stored size
   * @param packedChunkCount 0 unless this is a {@link PackedRun}
   * @param boundary the owner's, from the last flush that the run contains
   * @param isOutdated some records were derived by an earlier release, which omitted keys. The run
   *     is readable, and is rebuilt in the background.
   * @param lostBlocks the run answers nothing about their zones. Only the oldest archived run,
   *     which is never merged, its summary and {@link PartialRebuilds} can have any.
   */
  record Descriptor(
      long id,
      int level,
      long recordCount,
      long byteCount,
      long packedChunkCount,
      boolean isArchived,
      Bytes boundary,
      boolean isOutdated,
      List<LostBlock> lostBlocks) {
    /** Names a new run, whose size is known once it is written. */
    static Descriptor createEmpty(long id, int level, boolean isArchived, Bytes boundary) {
      return new Descriptor(id, level, 0, 0, 0, isArchived, boundary, false, List.of());
    }

    Descriptor withSize(long newRecordCount, long newByteCount, long newChunkCount) {
      return new Descriptor(
          id,
          level,
          newRecordCount,
          newByteCount,
          newChunkCount,
          isArchived,
          boundary,
          isOutdated,
          lostBlocks);
    }

    Descriptor withLostBlocks(List<LostBlock> blocks) {
      return new Descriptor(
          id,
          level,
          recordCount,
          byteCount,
          packedChunkCount,
          isArchived,
          boundary,
          isOutdated,
          List.copyOf(blocks));
    }

    /** Returns whether this only stands for the lost index of the archive. */
    boolean isPlaceholder() {
      return isArchived && recordCount > 0 && byteCount == 0;
    }

    boolean lacksZone(int zone) {
      return lostBlocks.stream().anyMatch(block -> block.zone() == zone);
    }

    /** Returns whether the run is readable, but lacks records that a rebuild would add. */
    boolean isIncomplete() {
      return isOutdated || !lostBlocks.isEmpty();
    }

    /** Returns the descriptor for a run that holds the records of {@code inputs}. */
    Descriptor withInputs(List<Run> inputs) {
      boolean hasOutdatedInput = inputs.stream().anyMatch(run -> run.descriptor.isOutdated);
      return new Descriptor(
          id,
          level,
          recordCount,
          byteCount,
          packedChunkCount,
          isArchived,
          boundary,
          hasOutdatedInput,
          lostBlocks);
    }

    String formatId() {
      return HexFormat.of().toHexDigits(id);
    }
  }

  private final Descriptor descriptor;
  private final String path;
  private final long chunkCount;

  /** Owned by the event loop: the index itself, and each open view. */
  private int referenceCount = 1;

  private volatile boolean damaged;

  /** Owned by the running verification. */
  private long verifiedPageCount = Long.MAX_VALUE;

  Run(Descriptor descriptor, String path, long chunkCount) {
    this.descriptor = descriptor;
    this.path = path;
    this.chunkCount = chunkCount;
  }

  /** Returns the last chunk whose first record is not above the given one, or chunk 0. */
  abstract long findChunk(IndexKey key, long sequence);

  /**
   * Returns at least the chunk's last record that is not above the given one, and the {@code
   * aboveCount} after it, as far as it has them. Nobody may modify the result. A failed checksum
   * marks the run as damaged.
   */
  abstract RecordArray loadChunk(long chunkIndex, IndexKey key, long sequence, int aboveCount);

  /** Reads a page from the storage, for a scan. */
  abstract RecordArray readPage(long pageIndex);

  abstract void closeFile();

  @Override
  public @Nullable IndexEntry findFloor(IndexKey key, long sequence) {
    if (chunkCount == 0) {
      return null;
    }
    RecordArray chunk = loadChunk(findChunk(key, sequence), key, sequence, 1);
    int count = chunk.countUpTo(key, sequence);
    if (chunk.hasKey(count - 1, key)) {
      return chunk.getEntry(count - 1);
    }
    if (chunk.hasKey(count, key)) {
      rememberKeyStart(key, chunk.getSequence(count));
    }
    return null;
  }

  /** Learns the lowest sequence of {@code key} in this run. */
  void rememberKeyStart(IndexKey key, long sequence) {}

  @Override
  public final void collectEntries(
      IndexKey key, long fromSequence, int limit, List<IndexEntry> entries) {
    if (chunkCount == 0) {
      return; // An empty archived run has no object for findChunk to read.
    }
    for (long chunkIndex = findChunk(key, fromSequence - 1);
        chunkIndex < chunkCount && entries.size() < limit;
        chunkIndex++) {
      RecordArray chunk = loadChunk(chunkIndex, key, fromSequence - 1, limit - entries.size());
      for (int index = chunk.countUpTo(key, fromSequence - 1); index < chunk.size(); index++) {
        if (entries.size() >= limit || !chunk.hasKey(index, key)) {
          return;
        }
        entries.add(chunk.getEntry(index));
      }
    }
  }

  final Descriptor getDescriptor() {
    return descriptor;
  }

  final String getPath() {
    return path;
  }

  long getPageCount() {
    return chunkCount;
  }

  final boolean isDamaged() {
    return damaged;
  }

  final void markDamaged(@Nullable String reason) {
    if (!damaged) {
      damaged = true;
      LOG.error("An index run will be rebuilt: {}", reason);
    }
  }

  final boolean isVerified() {
    return damaged || verifiedPageCount >= getPageCount();
  }

  final void resetVerification() {
    verifiedPageCount = 0;
  }

  /** Reads up to {@code maxPageCount} unverified pages. */
  final void verifyPages(int maxPageCount) {
    try {
      for (int i = 0; i < maxPageCount && !isVerified(); i++) {
        readPage(verifiedPageCount);
        verifiedPageCount++;
      }
    } catch (CorruptDataException | ArchiveUnavailableException e) {
      // The read has marked the run as damaged, or the next call repeats it.
    }
  }

  final void retain() {
    referenceCount++;
  }

  final void release() {
    if (--referenceCount == 0) {
      closeFile();
    }
  }

  final boolean isReferenced() {
    return referenceCount > 0;
  }
}
