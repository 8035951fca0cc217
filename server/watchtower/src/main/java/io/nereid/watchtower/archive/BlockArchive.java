package io.nereid.watchtower.archive;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.runtime.disk.CorruptDataException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Released blocks in an {@link ObjectStore}, by zone and height. Several watchtowers may share one:
 * each writes only the blocks that it does not find there. A block is returned only if the ledger's
 * key for its height has signed it. Calls block and are thread-safe. See journal/archive.md.
 */
public final class BlockArchive {
  /** No pack crosses a multiple of this height, so finding a block lists one short directory. */
  private static final long DIRECTORY_HEIGHTS = 1 << 14;

  private static final int MAX_CACHED_PACKS = 32_768;
  private static final int MAX_CACHED_TABLES = 1_024;

  /** A scan reads each block of a chunk in turn, so the cache must hold a few chunks. */
  private static final long MIN_CACHE_BYTES = 8 << 20;

  private static final int HEAP_BYTES_PER_ENTRY = 1_024;

  private record ChunkKey(Pack pack, Pack.Chunk chunk) {}

  private final ObjectStore store;
  private final LruCache<String, List<Pack>> listings = new LruCache<>(MAX_CACHED_PACKS);
  private final LruCache<Pack, Pack.Table> tables = new LruCache<>(MAX_CACHED_TABLES);
  private final LruCache<ChunkKey, List<ProvenBlock>> chunks;
  private final LongAdder writtenBytes = new LongAdder();
  private volatile @Nullable KeyRegistry registry;

  public BlockArchive(ObjectStore store, long cacheBytes) {
    this.store = store;
    this.chunks = new LruCache<>(Math.max(MIN_CACHE_BYTES, cacheBytes));
  }

  public long getWrittenBytes() {
    return writtenBytes.sum();
  }

  /** Sets the ledger's current keys. No block can be read before the first call. */
  public void setRegistry(KeyRegistry newRegistry) {
    registry = newRegistry;
  }

  /**
   * Returns the block, or null if the archive has no valid copy.
   *
   * @throws ArchiveUnavailableException if that is unknown
   */
  public @Nullable ProvenBlock findBlock(int zone, long height) {
    return searchPacks(zone, height, (pack, keys) -> readBlock(pack, zone, height, keys));
  }

  /** Returns the block if its chunk is decoded in memory. It never reads the store. */
  public @Nullable ProvenBlock findCachedBlock(int zone, long height) {
    KeyRegistry keys = registry;
    List<Pack> packs = listings.findValue(formatDirectory(zone, height));
    if (keys == null || packs == null) {
      return null;
    }
    for (Pack pack : packs) {
      Pack.Table table = pack.containsHeight(height) ? tables.findValue(pack) : null;
      Pack.Chunk chunk = table == null ? null : table.findChunk(height);
      List<ProvenBlock> blocks = chunk == null ? null : chunks.findValue(new ChunkKey(pack, chunk));
      List<ProvenBlock> valid =
          blocks == null ? List.of() : selectValid(blocks, zone, height, 1, keys);
      if (!valid.isEmpty()) {
        return valid.getFirst();
      }
    }
    return null;
  }

  /** Returns whether the name of any object covers the block. */
  public boolean hasPack(int zone, long height) {
    return listPacks(formatDirectory(zone, height)).stream()
        .anyMatch(pack -> pack.containsHeight(height));
  }

  /**
   * Returns once each of {@code blocks}, which are of one zone and ascend, has been read back from
   * the store byte for byte. It writes those that are absent or damaged.
   */
  public void storeBlocks(List<EncodedBlock> blocks) {
    int writtenCount = 0;
    for (int index = 0; index < blocks.size(); ) {
      List<EncodedBlock> remaining = blocks.subList(index, blocks.size());
      BlockHeader first = remaining.getFirst().header();
      Integer equalCount =
          searchPacks(
              first.zone(), first.height(), (pack, keys) -> countEqual(pack, remaining, keys));
      if (equalCount != null) {
        index += equalCount;
      } else if (index < writtenCount) {
        throw new CorruptDataException(
            "%s does not return block %d of zone %d as it was written"
                .formatted(store, first.height(), first.zone()));
      } else {
        int count = countPackable(remaining);
        writtenBytes.add(
            Pack.writePack(
                store, formatDirectory(first.zone(), first.height()), remaining.subList(0, count)));
        writtenCount = index + count;
      }
    }
  }

  /** Returns how many of the first of {@code expected} the pack holds, or null for none. */
  private @Nullable Integer countEqual(Pack pack, List<EncodedBlock> expected, KeyRegistry keys) {
    BlockHeader first = expected.getFirst().header();
    Iterator<List<ProvenBlock>> storedChunks =
        pack.readChunks(store, first.height(), first.height() + countPackable(expected) - 1);
    int count = 0;
    try {
      while (storedChunks.hasNext()) {
        for (ProvenBlock block :
            selectValid(
                verifyChain(storedChunks.next(), keys),
                first.zone(),
                first.height() + count,
                expected.size() - count,
                keys)) {
          if (!EncodedBlock.encode(block.getBlock()).equals(expected.get(count))) {
            return count == 0 ? null : count;
          }
          count++;
        }
      }
    } catch (CorruptDataException | MalformedException | VerificationException e) {
      // The caller finds the remaining blocks in another pack, or writes them.
    }
    return count == 0 ? null : count;
  }

  private static int countPackable(List<EncodedBlock> blocks) {
    for (int count = 1; count < blocks.size(); count++) {
      long height = blocks.get(count).getHeight();
      if (height != blocks.getFirst().getHeight() + count || height % DIRECTORY_HEIGHTS == 0) {
        return count;
      }
    }
    return blocks.size();
  }

  /** Returns the first result of {@code reader} for a pack whose name covers the block. */
  private <T> @Nullable T searchPacks(
      int zone, long height, BiFunction<Pack, KeyRegistry, @Nullable T> reader) {
    String directory = formatDirectory(zone, height);
    T result = readFirstValid(loadPacks(directory), height, reader);
    if (result != null) {
      return result;
    }
    listings.removeValue(directory);
    return readFirstValid(loadPacks(directory), height, reader);
  }

  private List<Pack> loadPacks(String directory) {
    return listings.loadValue(directory, () -> listPacks(directory), packs -> packs.size() + 1L);
  }

  private List<Pack> listPacks(String directory) {
    return store.listNames(directory).stream()
        .flatMap(name -> Pack.parseName(directory, name).stream())
        .toList();
  }

  private <T> @Nullable T readFirstValid(
      List<Pack> packs, long height, BiFunction<Pack, KeyRegistry, @Nullable T> reader) {
    KeyRegistry keys = registry;
    if (keys == null) {
      throw new ArchiveUnavailableException(
          "the zones' keys have not been read from the ledger yet");
    }
    for (Pack pack : packs) {
      try {
        T result = pack.containsHeight(height) ? reader.apply(pack, keys) : null;
        if (result != null) {
          return result;
        }
      } catch (CorruptDataException | MalformedException | VerificationException e) {
        // Another pack may hold the block, and otherwise the caller reports the damage.
      }
    }
    return null;
  }

  private @Nullable ProvenBlock readBlock(Pack pack, int zone, long height, KeyRegistry keys) {
    Pack.Chunk chunk =
        tables.loadValue(pack, () -> pack.readTable(store), _ -> 1).findChunk(height);
    if (chunk == null) {
      return null;
    }
    List<ProvenBlock> blocks =
        chunks.loadValue(
            new ChunkKey(pack, chunk),
            () -> verifyChain(pack.readChunk(store, chunk), keys),
            BlockArchive::estimateHeapBytes);
    return selectValid(blocks, zone, height, 1, keys).stream().findFirst().orElse(null);
  }

  /** A cut may have voided the end of {@code chunk} since it was written or cached. */
  private static List<ProvenBlock> selectValid(
      List<ProvenBlock> chunk, int zone, long height, int limit, KeyRegistry keys) {
    long firstIndex = chunk.isEmpty() ? -1 : height - chunk.getFirst().getHeader().height();
    List<ProvenBlock> valid = new ArrayList<>();
    for (long index = firstIndex;
        index >= 0 && index < chunk.size() && valid.size() < limit;
        index++) {
      BlockHeader header = chunk.get((int) index).getHeader();
      if (header.zone() != zone
          || header.height() != height + valid.size()
          || !isValid(header, keys)) {
        break;
      }
      valid.add(chunk.get((int) index));
    }
    return valid;
  }

  /**
   * Drops the void blocks at the end. The last signature then covers the others by their hashes.
   */
  private static List<ProvenBlock> verifyChain(List<ProvenBlock> chunk, KeyRegistry keys) {
    List<ProvenBlock> blocks =
        chunk.stream().takeWhile(block -> isValid(block.getHeader(), keys)).toList();
    for (int i = 0; i < blocks.size(); i++) {
      SignedHeader signed = blocks.get(i).getBlock().signedHeader();
      BlockHeader header = signed.header();
      VerificationException.require(
          i + 1 < blocks.size()
              ? blocks.get(i + 1).getHeader().priorHash().equals(header.computeHash())
              : keys.getKey(header).verify(Domain.BLOCK_HEADER, header, signed.signature()),
          "block %s is not signed by zone %s",
          header.height(),
          header.zone());
    }
    VerificationException.require(!blocks.isEmpty(), "the chunk has no valid block");
    return blocks;
  }

  private static boolean isValid(BlockHeader header, KeyRegistry keys) {
    try {
      keys.getKey(header);
      return true;
    } catch (VerificationException e) {
      return false;
    }
  }

  private static long estimateHeapBytes(List<ProvenBlock> blocks) {
    return blocks.stream().mapToLong(block -> block.getHeader().entryCount() + 1L).sum()
        * HEAP_BYTES_PER_ENTRY;
  }

  private static String formatDirectory(int zone, long height) {
    return "zone-" + zone + "/" + height / DIRECTORY_HEIGHTS;
  }
}
