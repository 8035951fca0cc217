package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Decoder;
import io.nereid.runtime.disk.CorruptDataException;

/**
 * A local run whose records are {@link RecordDeltas}, in about 12 bytes each
 * (journal/history-index.md).
 *
 * <pre>
 * file      = groups
 * group     = up to 127 leaves, a directory of their first records unless the file has one leaf
 * leaf      = 16 chunks of 255 bytes, a byte that is 1 if it is dense
 * chunk     = length, records, padding
 * </pre>
 */
final class PackedRun extends LocalRun {
  static final int LEAF_CHUNKS = 16;
  static final int CHUNK_BYTES = 255;
  static final int DENSE_FLAG_OFFSET = LEAF_CHUNKS * CHUNK_BYTES;

  private static final int GROUP_PAGES = DIRECTORY_RECORDS + 1;

  private final LocalPages pages;
  private final long leafCount;

  PackedRun(IndexStorage storage, Descriptor descriptor) {
    long leaves = Math.ceilDiv(descriptor.packedChunkCount(), LEAF_CHUNKS);
    long directories = leaves == 1 ? 0 : Math.ceilDiv(leaves, DIRECTORY_RECORDS);
    super(
        storage,
        descriptor,
        descriptor.packedChunkCount(),
        directories,
        (leaves + directories) * PAGE_BYTES);
    this.pages = storage.localPages();
    this.leafCount = leaves;
  }

  @Override
  long findChunk(IndexKey key, long sequence) {
    long leafIndex = 0;
    if (leafCount > 1) {
      long directoryIndex = findDirectory(key, sequence);
      leafIndex =
          directoryIndex * DIRECTORY_RECORDS
              + Math.max(0, loadDirectory(directoryIndex).countUpTo(key, sequence) - 1);
    }
    byte[] leaf = loadLeaf(leafIndex);
    int low = 0;
    int high = countChunks(leafIndex);
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (RecordDeltas.compareFirst(openChunk(leaf, middle), key, sequence) <= 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return leafIndex * LEAF_CHUNKS + low;
  }

  @Override
  RecordArray loadChunk(long chunkIndex, IndexKey key, long sequence, int aboveCount) {
    byte[] leaf = loadLeaf(chunkIndex / LEAF_CHUNKS);
    RecordArray records = new RecordArray(2);
    RecordDeltas.decodeAround(
        openChunk(leaf, (int) (chunkIndex % LEAF_CHUNKS)), records, key, sequence, aboveCount);
    return records;
  }

  @Override
  long getPageCount() {
    return leafCount;
  }

  /** A group's first leaf also verifies its directory, so that a scan finds all damage. */
  @Override
  RecordArray readPage(long leafIndex) {
    if (leafCount > 1 && leafIndex % DIRECTORY_RECORDS == 0) {
      var _ = readStoredDirectory(leafIndex / DIRECTORY_RECORDS);
    }
    byte[] leaf = readLeaf(leafIndex);
    RecordArray records = new RecordArray(20 * LEAF_CHUNKS);
    for (int chunk = 0; chunk < countChunks(leafIndex); chunk++) {
      RecordDeltas.decode(openChunk(leaf, chunk), records);
    }
    return records;
  }

  /** A damaged directory is derived from its leaves, so that they answer until the rebuild. */
  @Override
  RecordArray readDirectory(long directoryIndex) {
    try {
      return readStoredDirectory(directoryIndex);
    } catch (CorruptDataException e) {
      RecordArray directory = new RecordArray(DIRECTORY_RECORDS);
      for (int index = 0; index < countLeaves(directoryIndex); index++) {
        RecordDeltas.decode(
            openChunk(readLeaf(directoryIndex * DIRECTORY_RECORDS + index), 0), directory);
        directory.truncate(index + 1);
      }
      return directory;
    }
  }

  private RecordArray readStoredDirectory(long directoryIndex) {
    int count = countLeaves(directoryIndex);
    return RecordArray.readFrom(readFilePage(directoryIndex * GROUP_PAGES + count), count);
  }

  private int countLeaves(long directoryIndex) {
    return (int) Math.min(DIRECTORY_RECORDS, leafCount - directoryIndex * DIRECTORY_RECORDS);
  }

  private int countChunks(long leafIndex) {
    return (int)
        Math.min(LEAF_CHUNKS, getDescriptor().packedChunkCount() - leafIndex * LEAF_CHUNKS);
  }

  private static Decoder openChunk(byte[] leaf, int chunk) {
    return new Decoder(leaf, chunk * CHUNK_BYTES + 1, leaf[chunk * CHUNK_BYTES] & 0xff);
  }

  private byte[] loadLeaf(long leafIndex) {
    long id = getDescriptor().id();
    byte[] leaf = pages.recentLeaves().findPage(cacheToken, id, leafIndex);
    leaf = leaf != null ? leaf : pages.denseLeaves().findPage(cacheToken, id, leafIndex);
    if (leaf == null) {
      leaf = readLeaf(leafIndex);
      (leaf[DENSE_FLAG_OFFSET] == 0 ? pages.recentLeaves() : pages.denseLeaves())
          .addPage(cacheToken, id, leafIndex, leaf);
    }
    return leaf;
  }

  private byte[] readLeaf(long leafIndex) {
    return readFilePage(leafIndex + leafIndex / DIRECTORY_RECORDS).array();
  }
}
