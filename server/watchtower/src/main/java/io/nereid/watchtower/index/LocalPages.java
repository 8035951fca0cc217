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
    RunPageCache<RecordArray> directories,
    RunPageCache<byte[]> denseLeaves,
    RunPageCache<byte[]> recentLeaves) {
  LocalPages() {
    this(new RunPageCache<>(4_096), new RunPageCache<>(8_192), new RunPageCache<>(256));
  }
}
