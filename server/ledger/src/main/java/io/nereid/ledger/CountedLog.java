package io.nereid.ledger;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.RecordLog;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * A log of records that every copy of the ledger holds in the same order, so that their count tells
 * what a copy lacks. Owned by the event loop.
 */
final class CountedLog {
  private final RecordLog log;
  private long[] positions = new long[16];
  private int count;

  /** Blocks while it passes each stored record to {@code visitor}. */
  CountedLog(EventLoop loop, Disk directory, FileIdentity identity, RecordLog.Visitor visitor) {
    this.log = RecordLog.open(loop, directory, identity);
    log.replay(
        0,
        (position, record) -> {
          addPosition(position);
          visitor.visit(position, record);
        });
  }

  int getCount() {
    return count;
  }

  /** Returns the position of {@code record}. */
  long append(byte[] record) {
    long position = log.append(record);
    addPosition(position);
    return position;
  }

  /** Blocks. Any thread may call it. */
  byte[] read(long position) {
    return log.read(position);
  }

  long getDurablePosition() {
    return log.getDurablePosition();
  }

  void runWhenDurable(Runnable task) {
    log.flush(task);
  }

  /** Returns a blocking reader of the present records from {@code fromIndex} on. */
  <T> Iterator<T> openReader(int fromIndex, Function<byte[], T> decoder, IntConsumer onBytesRead) {
    return Arrays.stream(positions, Math.min(fromIndex, count), count)
        .mapToObj(
            position -> {
              byte[] record = log.read(position);
              onBytesRead.accept(record.length);
              return decoder.apply(record);
            })
        .iterator();
  }

  private void addPosition(long position) {
    if (count == positions.length) {
      positions = Arrays.copyOf(positions, 2 * count);
    }
    positions[count++] = position;
  }
}
