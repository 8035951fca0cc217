package io.nereid.runtime.disk;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;

/** A file that exists, but whose open ended with the I/O error {@code failure}. */
record UnreadableFile(long size, FileSystemException failure) implements DiskFile {
  @Override
  public void read(long position, ByteBuffer destination) {
    throw new CorruptDataException("cannot open " + failure.getMessage(), failure);
  }

  @Override
  public void write(long position, ByteBuffer source) {
    throw createWriteFailure();
  }

  @Override
  public void truncate(long size) {
    throw createWriteFailure();
  }

  @Override
  public void sync() {
    throw createWriteFailure();
  }

  @Override
  public void close() {}

  private UncheckedIOException createWriteFailure() {
    return new UncheckedIOException("cannot open " + failure.getMessage(), failure);
  }
}
