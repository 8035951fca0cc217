package io.nereid.watchtower.index;

/** A local run of the releases up to 38d83f2c: directories that hold the records themselves. */
final class LocalRunV1 extends LocalRun {
  LocalRunV1(IndexStorage storage, Descriptor descriptor) {
    long pageCount = Math.ceilDiv(descriptor.recordCount(), DIRECTORY_RECORDS);
    super(storage, descriptor, pageCount, pageCount, pageCount * PAGE_BYTES);
  }

  @Override
  long findChunk(IndexKey key, long sequence) {
    return findDirectory(key, sequence);
  }

  @Override
  RecordArray loadChunk(long chunkIndex, IndexKey key, long sequence, int aboveCount) {
    return loadDirectory(chunkIndex);
  }

  @Override
  RecordArray readPage(long pageIndex) {
    return readDirectory(pageIndex);
  }

  @Override
  RecordArray readDirectory(long directoryIndex) {
    long remaining = getDescriptor().recordCount() - directoryIndex * DIRECTORY_RECORDS;
    return RecordArray.readFrom(
        readFilePage(directoryIndex), (int) Math.min(DIRECTORY_RECORDS, remaining));
  }
}
