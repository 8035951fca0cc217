package io.nereid.watchtower.store.read;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.ProvenEntries;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.index.IndexView;
import io.nereid.watchtower.store.log.BlockOutline;
import io.nereid.watchtower.store.log.DecodedBlock;
import io.nereid.watchtower.store.log.IndexKeys;
import io.nereid.watchtower.store.log.IndexKeys.Kind;
import io.nereid.watchtower.store.log.LogNote;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one zone's released blocks for one query, and counts the bytes. Calls block. */
public final class BlockReader implements ProvenEntries.PeerBlocks {
  /** No copy of a block passes its checksum. */
  static final class CorruptBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final long height;

    CorruptBlockException(long height, Throwable cause) {
      super("block " + height + " is corrupt", cause);
      this.height = height;
    }
  }

  private static final long MAX_BATCH_BYTES = 2 << 20;
  private static final int MAX_BATCH_BLOCKS = 1_024;

  final int zone;
  final IndexView index;
  final IndexKeys keys;
  private final RecordLog log;
  private final BlockCache cache;
  private long readBytes;
  private @Nullable IndexEntry lastBlockEntry;

  BlockReader(int zone, IndexView index, IndexKeys keys, RecordLog log, BlockCache cache) {
    this.zone = zone;
    this.index = index;
    this.keys = keys;
    this.log = log;
    this.cache = cache;
  }

  /** Returns how many bytes of blocks came from the log, not from the cache. */
  public long getReadBytes() {
    return readBytes;
  }

  /** Returns all of block {@code height}, which the index names. */
  ProvenBlock readBlock(long height) {
    BlockCache.Key key = new BlockCache.Key(zone, height);
    ProvenBlock block = cache.blocks().findValue(key);
    if (block == null) {
      byte[] payload = Objects.requireNonNull(findPayload(height));
      block = ProvenBlock.of(ReleaseTopics.BLOCKS.codec().decode(payload));
      cache.blocks().addValue(key, block, BlockCache.estimateHeapBytes(payload.length));
    }
    return block;
  }

  /**
   * Applies {@code extractor} to block {@code height}, which the index names. Of a large block, it
   * reads only the parts that {@code extractor} uses.
   */
  <T> T readEvidence(long height, Function<ProvenEntries, T> extractor) {
    OutlinedBlock block = findOutlinedBlock(height);
    if (block != null) {
      long initialBytes = block.getReadBytes();
      try {
        return extractor.apply(block);
      } catch (OutlinedBlock.CorruptGroupException e) {
        // The read of the whole block finds its replacement, or reports the corruption.
      } finally {
        readBytes += block.getReadBytes() - initialBytes;
      }
    }
    return extractor.apply(readBlock(height));
  }

  /** Finds nothing unless this watchtower has released {@code block}, and its copy is intact. */
  @Override
  public @Nullable Inclusion findInclusion(SignedHeader block, int entryIndex) {
    BlockHeader header = block.header();
    BlockReader peer = new BlockReader(header.zone(), index, keys, log, cache);
    try {
      OutlinedBlock stored = peer.findOutlinedBlock(header.height());
      return stored == null || !stored.getSignedHeader().equals(block)
          ? null
          : peer.readEvidence(header.height(), entries -> entries.getInclusion(entryIndex));
    } catch (CorruptBlockException e) {
      return null;
    } finally {
      readBytes += peer.readBytes;
    }
  }

  /**
   * Returns null for an absent or small block, and if the outline is corrupt or was never synced.
   */
  private @Nullable OutlinedBlock findOutlinedBlock(long height) {
    BlockCache.Key key = new BlockCache.Key(zone, height);
    OutlinedBlock block = cache.outlinedBlocks().findValue(key);
    if (block != null || cache.blocks().findValue(key) != null) {
      return block;
    }
    IndexEntry entry = findBlockEntry(height);
    if (entry == null
        || entry.offset() == 0
        || !(readNote(entry.location() + entry.offset())
            instanceof LogNote.Outline(BlockOutline outline))
        || outline.header().header().zone() != zone
        || outline.header().header().height() != height) {
      return null;
    }
    block = new OutlinedBlock(outline, log, entry.location());
    cache.outlinedBlocks().addValue(key, block, BlockCache.estimateHeapBytes(entry.offset()));
    return block;
  }

  public @Nullable SignedHeader findHeader(long height) {
    byte[] payload = findPayload(height);
    return payload == null ? null : DecodedBlock.decodeHeader(payload);
  }

  /** Returns a batch of consecutive encoded blocks that fits one message. */
  public List<Bytes> readPayloads(long fromHeight, long toHeight) {
    List<Bytes> payloads = new ArrayList<>();
    long byteCount = 0;
    for (IndexEntry entry : listBlockEntries(fromHeight, MAX_BATCH_BLOCKS)) {
      if (entry.sequence() > toHeight) {
        break;
      }
      // A corrupt block ends the batch, and fails the next request.
      byte[] payload = payloads.isEmpty() ? readPayload(entry) : tryReadPayload(entry);
      if (payload == null || !fitsBatch(payloads.size(), byteCount, payload.length)) {
        break;
      }
      payloads.add(new Bytes(payload));
      byteCount += payload.length;
    }
    return payloads;
  }

  /** Returns the log positions of up to {@code limit} blocks, which ascend with their heights. */
  public List<IndexEntry> listBlockEntries(long fromHeight, int limit) {
    return index.listEntries(keys.getZoneKey(Kind.BLOCKS, zone), fromHeight, limit);
  }

  /**
   * Returns the height of the first block at or after {@code position}, or that of the next block.
   */
  public long findFirstHeightAt(long position) {
    IndexEntry last = index.findLast(keys.getZoneKey(Kind.BLOCKS, zone));
    long low = 1;
    long high = last == null ? 1 : last.sequence() + 1;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (Objects.requireNonNull(findBlockEntry(middle)).location() < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public boolean isReadable(IndexEntry entry) {
    return tryReadPayload(entry) != null;
  }

  private byte @Nullable [] tryReadPayload(IndexEntry entry) {
    try {
      return readPayload(entry);
    } catch (CorruptBlockException e) {
      return null;
    }
  }

  public static boolean fitsBatch(int blockCount, long batchBytes, int blockBytes) {
    return blockCount == 0
        || (blockCount < MAX_BATCH_BLOCKS && batchBytes + blockBytes <= MAX_BATCH_BYTES);
  }

  /** Returns the stored books after block {@code height}, unless they are absent or corrupt. */
  @Nullable Books findBooks(long height) {
    return findNote(Kind.BOOKS, height) instanceof LogNote.BooksAt note ? note.books() : null;
  }

  private byte @Nullable [] findPayload(long height) {
    IndexEntry entry = findBlockEntry(height);
    return entry == null ? null : readPayload(entry);
  }

  /**
   * Remembers the result, since a small block is looked up for its outline and then its payload.
   */
  private @Nullable IndexEntry findBlockEntry(long height) {
    IndexEntry entry = lastBlockEntry;
    if (entry == null || entry.sequence() != height) {
      entry = index.findFloor(keys.getZoneKey(Kind.BLOCKS, zone), height);
      lastBlockEntry = entry;
    }
    return entry == null || entry.sequence() != height ? null : entry;
  }

  private byte[] readPayload(IndexEntry entry) {
    byte[] payload;
    try {
      payload = log.read(entry.location());
      // A segment restored from another watchtower's log passes its checksums.
      BlockHeader header = DecodedBlock.decodeHeader(payload).header();
      Ranges.require("zone", header.zone(), zone, zone);
      Ranges.require("height", header.height(), entry.sequence(), entry.sequence());
    } catch (CorruptDataException | MalformedException e) {
      if (!(findNote(Kind.REPLACEMENTS, entry.sequence()) instanceof LogNote.Replacement note)) {
        throw new CorruptBlockException(entry.sequence(), e);
      }
      payload = note.payload().array();
    }
    readBytes += payload.length;
    return payload;
  }

  private @Nullable LogNote findNote(Kind kind, long height) {
    IndexEntry entry = index.findLast(keys.getZoneKey(kind, zone, height));
    return entry == null ? null : readNote(entry.location());
  }

  private @Nullable LogNote readNote(long position) {
    if (position >= log.getEndPosition()) {
      return null;
    }
    try {
      byte[] record = log.read(position);
      readBytes += record.length;
      return LogNote.isNote(record) ? LogNote.decode(record) : null;
    } catch (CorruptDataException e) {
      return null;
    }
  }
}
