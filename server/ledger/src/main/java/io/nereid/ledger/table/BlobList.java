package io.nereid.ledger.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A list of short byte strings, with about two bytes of overhead each. A page holds length-prefixed
 * blobs, and a write replaces its page, so a snapshot copies no blob. One thread owns it.
 */
public final class BlobList {
  public static final int PAGE_BLOBS = 32;

  /** {@link #PAGE_BLOBS} blobs in each page. Nobody modifies the pages. */
  public record Snapshot(int blobCount, List<byte[]> pages) {
    static final Snapshot EMPTY = new Snapshot(0, List.of());
  }

  private final List<byte[]> pages;
  private int blobCount;

  BlobList(Snapshot snapshot) {
    pages = new ArrayList<>(snapshot.pages);
    blobCount = snapshot.blobCount;
  }

  Snapshot takeSnapshot() {
    return new Snapshot(blobCount, List.copyOf(pages));
  }

  public int size() {
    return blobCount;
  }

  public VarintReader readBlob(int index) {
    VarintReader page = seekBlob(index);
    return page.readSlice(page.readInt());
  }

  /** Replaces the blob {@code index}, or appends one if {@code index} equals the size. */
  public void putBlob(int index, VarintWriter blob) {
    if (index == blobCount && blobCount++ % PAGE_BLOBS == 0) {
      pages.add(new byte[PAGE_BLOBS]); // Each zero byte is an empty blob.
    }
    VarintReader cursor = seekBlob(index);
    int start = cursor.getPosition();
    cursor.skipBytes(cursor.readInt());
    int end = cursor.getPosition();
    byte[] prefixed = blob.toPrefixedBytes();
    byte[] prior = pages.get(index / PAGE_BLOBS);
    byte[] page = new byte[start + prefixed.length + prior.length - end];
    System.arraycopy(prior, 0, page, 0, start);
    System.arraycopy(prefixed, 0, page, start, prefixed.length);
    System.arraycopy(prior, end, page, start + prefixed.length, prior.length - end);
    pages.set(index / PAGE_BLOBS, page);
  }

  private VarintReader seekBlob(int index) {
    byte[] page = pages.get(Objects.checkIndex(index, blobCount) / PAGE_BLOBS);
    VarintReader cursor = new VarintReader(page, 0, page.length);
    for (int skipCount = index % PAGE_BLOBS; skipCount > 0; skipCount--) {
      cursor.skipBytes(cursor.readInt());
    }
    return cursor;
  }
}
