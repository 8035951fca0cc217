package io.nereid.ledger.table;

import org.jspecify.annotations.Nullable;

/** The handle of {@link #BYTES} bytes in a {@link PageStore}. It stays in the heap. */
final class Page {
  static final int BYTES = 8_192;

  /** Null while the page is evicted. Its eviction and reload hold this page's monitor. */
  byte @Nullable [] bytes;

  /** The buffers that hold this page. Nobody modifies it while there are two or more. */
  int referenceCount;

  /** The page's index in the file of a {@link PageCache}, or -1 before its first eviction. */
  int fileIndex = -1;

  /** Of the copy in that file. */
  int checksum;

  boolean isDirty;
  boolean isRecentlyUsed;
}
