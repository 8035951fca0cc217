package io.nereid.runtime.disk;

import java.nio.ByteBuffer;

/** An open file. A power loss may drop or tear any write that {@link #sync} has not covered. */
public interface DiskFile extends AutoCloseable {
  long size();

  /**
   * Fills {@code destination} from {@code position}.
   *
   * @throws CorruptDataException if the range is unreadable or not inside the file
   */
  void read(long position, ByteBuffer destination);

  /** Writes all of {@code source} at {@code position}. */
  void write(long position, ByteBuffer source);

  void truncate(long size);

  /** Makes every completed write and truncation durable. */
  void sync();

  @Override
  void close();
}
