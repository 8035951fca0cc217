package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The content of a simulated file, with an undo log of the changes since its last sync. */
final class FileState {
  private static final int SECTOR_BYTES = 512;

  /** A write of {@code written} at {@code offset}, or a truncation to it if that is null. */
  private static final class Change {
    private final int offset;
    private final byte @Nullable [] written;
    private final byte[] overwritten;
    private final int previousSize;

    Change(int offset, byte @Nullable [] written, byte[] overwritten, int previousSize) {
      this.offset = offset;
      this.written = written;
      this.overwritten = overwritten;
      this.previousSize = previousSize;
    }
  }

  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final BitSet unreadableSectors = new BitSet();
  private byte[] data; // Zero from size on.
  private int size;

  FileState(byte[] content) {
    this.data = content.clone();
    this.size = content.length;
  }

  int getSize() {
    return size;
  }

  byte[] copyContent() {
    return Arrays.copyOf(data, size);
  }

  void read(int offset, ByteBuffer destination) {
    destination.put(data, offset, destination.remaining());
  }

  boolean isReadable(long from, long to) {
    int sector = unreadableSectors.nextSetBit((int) (from / SECTOR_BYTES));
    return sector < 0 || from == to || (long) sector * SECTOR_BYTES >= to;
  }

  /** Fails reads of the sector that holds {@code offset}, until it is written again. */
  void markUnreadable(int offset) {
    unreadableSectors.set(offset / SECTOR_BYTES);
  }

  /** Durably replaces the content in place, so that open handles see it. */
  void replaceContent(byte[] content) {
    unsyncedChanges.clear();
    unreadableSectors.clear();
    data = content.clone();
    size = content.length;
  }

  void write(int offset, byte[] bytes) {
    unreadableSectors.clear(
        offset / SECTOR_BYTES, Math.ceilDiv(offset + bytes.length, SECTOR_BYTES));
    unsyncedChanges.add(new Change(offset, bytes, copyRange(offset, offset + bytes.length), size));
    store(offset, bytes, 0, bytes.length);
  }

  void truncate(int newSize) {
    if (newSize < size) {
      unsyncedChanges.add(new Change(newSize, null, copyRange(newSize, size), size));
      shrinkTo(newSize);
    }
  }

  /** Makes the changes durable, and passes the bytes of each write to {@code observer}. */
  void sync(Consumer<Bytes> observer) {
    for (Change change : unsyncedChanges) {
      if (change.written != null) {
        observer.accept(new Bytes(change.written));
      }
    }
    unsyncedChanges.clear();
  }

  void flipBit(int offset, int bitIndex) {
    data[offset] ^= (byte) (1 << bitIndex);
  }

  /** Undoes the unsynced changes, then redoes each truncation and sector that {@code survives}. */
  void losePower(BooleanSupplier survives) {
    for (Change change : unsyncedChanges.reversed()) {
      store(change.offset, change.overwritten, 0, change.overwritten.length);
      shrinkTo(change.previousSize);
    }
    for (Change change : unsyncedChanges) {
      byte[] written = change.written;
      if (written == null) {
        shrinkTo(survives.getAsBoolean() ? change.offset : size);
        continue;
      }
      for (int from = 0; from < written.length; ) {
        int offset = change.offset + from;
        int length = Math.min(written.length - from, SECTOR_BYTES - offset % SECTOR_BYTES);
        if (survives.getAsBoolean()) {
          store(offset, written, from, length);
        }
        from += length;
      }
    }
    unsyncedChanges.clear();
  }

  private byte[] copyRange(int from, int to) {
    return Arrays.copyOfRange(data, Math.min(from, size), Math.min(to, size));
  }

  private void store(int offset, byte[] source, int sourceOffset, int length) {
    if (length == 0) {
      return;
    }
    if (offset + length > data.length) {
      data = Arrays.copyOf(data, Math.max(offset + length, data.length + data.length / 2));
    }
    System.arraycopy(source, sourceOffset, data, offset, length);
    size = Math.max(size, offset + length);
  }

  private void shrinkTo(int newSize) {
    if (newSize < size) {
      Arrays.fill(data, newSize, size, (byte) 0);
      size = newSize;
    }
  }
}
