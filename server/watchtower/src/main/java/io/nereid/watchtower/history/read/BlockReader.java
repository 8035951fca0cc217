package io.nereid.watchtower.history.read;

import io.nereid.peer.watchtower.QueryTopics.StoredRevocation;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.ProvenEntries;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.archive.EncodedBlock;
import io.nereid.watchtower.archive.LruCache;
import io.nereid.watchtower.block.BlockBatches;
import io.nereid.watchtower.block.BlockRecord;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.log.IndexKeys;
import io.nereid.watchtower.history.log.IndexKeys.Kind;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.index.IndexView;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one zone's released blocks for one query, and counts the bytes. Calls block. */
public final class BlockReader implements ProvenEntries.PeerBlocks {
  /** No copy of a block passes its checksum. */
  public static final class CorruptBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int zone;
    final long height;

    CorruptBlockException(int zone, long height) {
      super("block " + height + " of zone " + zone + " is corrupt");
      this.zone = zone;
      this.height = height;
    }
  }

  record BlockKey(int zone, long height) {}

  private static final int TYPICAL_ENTRY_BYTES = 400;
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;
  private static final int MAX_OUTLINED_BLOCKS = 64;

  final int zone;
  final IndexView index;
  final IndexKeys keys;
  private final HistoryStore store;
  private final RecordLog log;
  private final LruCache<BlockKey, ProvenBlock> cache;
  private final IndexKey blocksKey;

  /** Consecutive elements of a busy chain share blocks, and their confirmations do too. */
  private final SequencedMap<Long, OutlinedBlock> outlinedBlocks = new LinkedHashMap<>();

  private final Map<Integer, BlockReader> peerReaders = new HashMap<>();

  private long readBytes;
  private int unoutlinedReadCount;
  private @Nullable IndexEntry lastBlockEntry;

  BlockReader(
      int zone, IndexView index, HistoryStore store, LruCache<BlockKey, ProvenBlock> cache) {
    this.store = store;
    this.zone = zone;
    this.index = index.selectZone(zone);
    this.keys = store.getKeys();
    this.log = store.getLog();
    this.cache = cache;
    this.blocksKey = keys.getZoneKey(Kind.BLOCKS, zone);
  }

  /** Returns about how many bytes of blocks came from the log or the archive. */
  public long getReadBytes() {
    return readBytes;
  }

  /** Returns how many reads of evidence needed all of a local block. */
  int getUnoutlinedReadCount() {
    return unoutlinedReadCount;
  }

  /** Returns all of block {@code height}, which the index names. */
  ProvenBlock readBlock(long height) {
    BlockKey key = new BlockKey(zone, height);
    ProvenBlock block = findCachedArchivedBlock(height);
    block = block == null ? cache.findValue(key) : block;
    if (block == null) {
      byte[] payload =
          isArchived(height)
              ? findReplacement(height)
              : Objects.requireNonNull(findPayload(height));
      if (payload == null) {
        return readArchivedBlock(height);
      }
      block = ProvenBlock.of(ReleaseTopics.BLOCKS.codec().decode(payload));
      cache.addValue(key, block, (long) HEAP_BYTES_PER_ENCODED_BYTE * payload.length);
    }
    return block;
  }

  /**
   * Applies {@code extractor} to block {@code height}, which the index names. If the block has an
   * outline, it reads only the entries that {@code extractor} uses.
   */
  <T> T readEvidence(long height, Function<ProvenEntries, T> extractor) {
    OutlinedBlock block = findOutlinedBlock(height);
    if (block != null) {
      long initialBytes = block.getReadBytes();
      try {
        return extractor.apply(block);
      } catch (OutlinedBlock.CorruptRangeException e) {
        // The read of the whole block finds its replacement, or reports the corruption.
      } finally {
        readBytes += block.getReadBytes() - initialBytes;
      }
    }
    unoutlinedReadCount += isArchived(height) ? 0 : 1;
    return extractor.apply(readBlock(height));
  }

  /** Finds nothing unless this watchtower has released {@code block}, and its copy is intact. */
  @Override
  public @Nullable Inclusion findInclusion(SignedHeader block, int entryIndex) {
    BlockHeader header = block.header();
    BlockReader peer =
        peerReaders.computeIfAbsent(header.zone(), it -> new BlockReader(it, index, store, cache));
    long initialBytes = peer.readBytes;
    try {
      OutlinedBlock stored = peer.findOutlinedBlock(header.height());
      return stored == null || !stored.getSignedHeader().equals(block)
          ? null
          : peer.readEvidence(header.height(), entries -> entries.getInclusion(entryIndex));
    } catch (CorruptBlockException | OutlinedBlock.CorruptRangeException e) {
      return null;
    } finally {
      readBytes += peer.readBytes - initialBytes;
    }
  }

  /** Returns null for an absent or archived block, and for one without an intact outline. */
  private @Nullable OutlinedBlock findOutlinedBlock(long height) {
    OutlinedBlock block = outlinedBlocks.get(height);
    if (block != null || isArchived(height)) {
      return block;
    }
    IndexEntry entry = findBlockEntry(height);
    if (entry == null) {
      return null;
    }
    block = openOwnOutline(entry);
    if (block == null) {
      IndexEntry converted = findConvertedOutline(height);
      if (converted == null || converted.sequence() != height) {
        return null;
      }
      block = openOutline(entry, converted.location(), LogNote.OUTLINE_OFFSET);
    }
    if (block != null) {
      outlinedBlocks.put(height, block);
      if (outlinedBlocks.size() > MAX_OUTLINED_BLOCKS) {
        outlinedBlocks.pollFirstEntry();
      }
    }
    return block;
  }

  /** Returns the index entry of the last converted outline up to {@code maxHeight}. */
  @Nullable IndexEntry findConvertedOutline(long maxHeight) {
    return index.findFloor(keys.getZoneKey(Kind.CONVERTED_OUTLINES, zone), maxHeight);
  }

  /** Returns null unless the record at {@code entry} holds its outline. */
  @Nullable OutlinedBlock openOwnOutline(IndexEntry entry) {
    return entry.offset() == 0 ? null : openOutline(entry, entry.location(), entry.offset());
  }

  private @Nullable OutlinedBlock openOutline(IndexEntry entry, long position, int offset) {
    return OutlinedBlock.open(
        log,
        new OutlinedBlock.Location(entry.location(), position, offset),
        store.getNetworkId(),
        zone,
        entry.sequence());
  }

  public @Nullable SignedHeader findHeader(long height) {
    byte[] payload = findPayload(height);
    return payload == null ? null : DecodedBlock.decodeHeader(payload);
  }

  /** Returns a batch of consecutive encoded blocks that fits one message. */
  public List<Bytes> readPayloads(long fromHeight, long toHeight) {
    List<Bytes> payloads = new ArrayList<>();
    long byteCount = 0;
    for (IndexEntry entry : listBlockEntries(fromHeight, WatchtowerLimits.MAX_BATCH_BLOCKS)) {
      if (entry.sequence() > toHeight) {
        break;
      }
      // A corrupt block ends the batch, and fails the next request.
      byte[] payload = payloads.isEmpty() ? readPayload(entry) : tryReadPayload(entry);
      if (payload == null
          || !BlockBatches.hasCapacity(payloads.size(), byteCount, payload.length)) {
        break;
      }
      payloads.add(new Bytes(payload));
      byteCount += payload.length;
    }
    return payloads;
  }

  /**
   * Returns the log positions of up to {@code limit} blocks, which ascend with their heights. An
   * archived block has position 0.
   */
  public List<IndexEntry> listBlockEntries(long fromHeight, int limit) {
    long archivedHeight = getArchivedHeight();
    long firstHeight = Math.max(1, fromHeight);
    List<IndexEntry> entries = new ArrayList<>();
    for (long height = firstHeight; height <= archivedHeight && entries.size() < limit; height++) {
      entries.add(new IndexEntry(height, 0, 0));
    }
    entries.addAll(
        index.listEntries(blocksKey, firstHeight + entries.size(), limit - entries.size()));
    return entries;
  }

  /**
   * Returns the height of the first unarchived block at or after {@code position}, or that of the
   * next block.
   */
  public long findFirstHeightAt(long position) {
    IndexEntry last = index.findLast(blocksKey);
    long low = getArchivedHeight() + 1;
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

  byte @Nullable [] tryReadPayload(IndexEntry entry) {
    try {
      return readPayload(entry);
    } catch (CorruptBlockException e) {
      return null;
    }
  }

  private byte @Nullable [] findPayload(long height) {
    IndexEntry entry = findBlockEntry(height);
    return entry == null ? null : readPayload(entry);
  }

  /** Remembers the result, since a block without an outline is looked up again for its payload. */
  private @Nullable IndexEntry findBlockEntry(long height) {
    if (isArchived(height)) {
      return new IndexEntry(height, 0, 0);
    }
    IndexEntry entry = lastBlockEntry;
    if (entry == null || entry.sequence() != height) {
      entry = index.findFloor(blocksKey, height);
      lastBlockEntry = entry;
    }
    return entry == null || entry.sequence() != height ? null : entry;
  }

  private byte[] readPayload(IndexEntry entry) {
    long height = entry.sequence();
    ProvenBlock block = findCachedArchivedBlock(height);
    if (block == null) {
      byte[] payload = isArchived(height) ? null : findOriginal(entry);
      payload = payload == null ? findReplacement(height) : payload;
      if (payload != null) {
        return payload;
      }
      block = readArchivedBlock(height);
    }
    return EncodedBlock.encode(block.getBlock()).payload().array();
  }

  /**
   * A scan finds most blocks here, and so skips the search for a local copy, which reads a page of
   * every index run.
   */
  @Nullable ProvenBlock findCachedArchivedBlock(long height) {
    ProvenBlock block =
        isArchived(height) ? store.getArchive().findCachedBlock(zone, height) : null;
    readBytes += block == null ? 0 : estimateBytes(block);
    return block;
  }

  private byte @Nullable [] findOriginal(IndexEntry entry) {
    try {
      byte[] payload = BlockRecord.decodePayload(log.read(entry.location()), log::read);
      readBytes += payload.length;
      // A segment restored from another watchtower's log passes its checksums.
      BlockHeader header = DecodedBlock.decodeHeader(payload).header();
      return header.zone() == zone && header.height() == entry.sequence() ? payload : null;
    } catch (CorruptDataException | MalformedException e) {
      return null;
    }
  }

  byte @Nullable [] findReplacement(long height) {
    return findNote(Kind.REPLACEMENTS, height) instanceof LogNote.Replacement note
        ? note.payload().array()
        : null;
  }

  private ProvenBlock readArchivedBlock(long height) {
    ProvenBlock block = isArchived(height) ? store.getArchive().findBlock(zone, height) : null;
    if (block == null) {
      throw new CorruptBlockException(zone, height);
    }
    readBytes += estimateBytes(block);
    return block;
  }

  private static long estimateBytes(ProvenBlock block) {
    return (block.getHeader().entryCount() + 1L) * TYPICAL_ENTRY_BYTES;
  }

  long getArchivedHeight() {
    return store.getTrimPoint().getHeight(zone);
  }

  boolean isArchived(long height) {
    return 0 < height && height <= getArchivedHeight();
  }

  /** Reads each of {@code entries}, concurrently if the archive is remote. */
  <T> List<T> readConcurrently(
      List<IndexEntry> entries, BiFunction<BlockReader, IndexEntry, T> reader) {
    AtomicLong byteCount = new AtomicLong();
    List<T> results =
        store
            .getObjects()
            .readAll(
                entries,
                entry -> {
                  BlockReader blocks = new BlockReader(zone, index, store, cache);
                  T result = reader.apply(blocks, entry);
                  byteCount.addAndGet(blocks.readBytes);
                  return result;
                });
    readBytes += byteCount.get();
    return results;
  }

  /**
   * Returns the local copy of the chain element at {@code entry}, if its block is archived and it
   * has one.
   */
  @Nullable LogNote findRetainedEvidence(IndexEntry entry) {
    return isArchived(entry.location())
        ? findNote(Kind.EVIDENCE, entry.location(), entry.offset())
        : null;
  }

  /** Returns up to {@code limit} of the revocations after the seal, by their log positions. */
  public NavigableMap<Long, StoredRevocation> readSealedRevocations(long fromPosition, int limit) {
    NavigableMap<Long, StoredRevocation> revocations = new TreeMap<>();
    IndexKey key = keys.getZoneKey(Kind.SEALED_REVOCATIONS, zone);
    long position = Math.max(fromPosition, store.getTrimPoint().position());
    for (IndexEntry entry;
        revocations.size() < limit && (entry = index.findCeiling(key, position)) != null; ) {
      if (readNote(entry.location())
          instanceof LogNote.SealedRevocation(StoredRevocation revocation)) {
        revocations.put(entry.location(), revocation);
      }
      position = entry.location() + 1;
    }
    return revocations;
  }

  /**
   * Returns how many delegates of {@code channel} were revoked one by one after the seal. A trim
   * repeats notes, so it counts distinct hashes, and a collision makes it one too low.
   */
  public long countSealedRevocations(Address channel) {
    IndexKey key = keys.getChannelKey(Kind.CHANNEL_REVOCATIONS, channel, null);
    return index.listEntries(key, store.getTrimPoint().position(), Integer.MAX_VALUE).stream()
        .map(IndexEntry::offset)
        .distinct()
        .count();
  }

  private @Nullable LogNote findNote(Kind kind, long... qualifiers) {
    IndexEntry entry = index.findLast(keys.getZoneKey(kind, zone, qualifiers));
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
