package io.nereid.watchtower.index;

/**
 * The page caches that the local runs of one index share, of 49 MiB at most.
 *
 * @param directories the pages with records of a fixed size
 * @param denseLeaves those of the keys with many entries, such as a zone's blocks, which every
 *     state of a page looks up
 * @param recentLeaves the others, which only one query needs repeatedly
 */
record LocalPages(
    PageCache<RecordArray> directories,
    PageCache<byte[]> denseLeaves,
    PageCache<byte[]> recentLeaves) {
  LocalPages() {
    this(new PageCache<>(4_096), new PageCache<>(8_192), new PageCache<>(256));
  }
}
