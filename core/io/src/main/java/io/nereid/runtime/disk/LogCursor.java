package io.nereid.runtime.disk;

import org.jspecify.annotations.Nullable;

/** Reads the durable records of a log in order, and steps over damage. Calls block. */
public final class LogCursor {
  private final RecordLog log;
  private long position;

  public LogCursor(RecordLog log, long position) {
    this.log = log;
    this.position = position;
  }

  /** Returns the position of the next read. */
  public long getPosition() {
    return position;
  }

  /**
   * Returns the record at the position, or null if a damaged range starts there, and moves past it.
   */
  public byte @Nullable [] readNext() {
    try {
      byte[] record = log.read(position);
      position = RecordLog.getNextPosition(position, record);
      return record;
    } catch (CorruptDataException e) {
      position = log.findNextRecord(position);
      return null;
    }
  }
}
