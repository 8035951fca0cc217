package io.nereid.client.rpc;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * What a stream has delivered and its feed has not verified. It stays encoded, in a fraction of its
 * objects' memory.
 */
final class StreamBuffer<R> {
  /** About 40,000 credits, since reopening a busy stream takes pages from the watchtowers. */
  private static final int MAX_BYTES = 32 << 20;

  /** Consecutive records, of which the last arrived at {@code arrivalMillis}. */
  record Batch<R>(List<R> records, long arrivalMillis) {}

  private record Entry(StreamCall.Frame frame, long arrivalMillis) {}

  private final Chain<R> chain;
  private final Deque<Entry> entries = new ArrayDeque<>(1);
  private long byteCount;

  StreamBuffer(Chain<R> chain) {
    this.chain = chain;
  }

  void addFrames(List<StreamCall.Frame> frames, long arrivalMillis) {
    for (StreamCall.Frame frame : frames) {
      entries.add(new Entry(frame, arrivalMillis));
      byteCount += frame.bytes().size();
    }
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isFull() {
    return byteCount >= MAX_BYTES;
  }

  /** Removes and decodes frames until it has {@code count} records. It must not be empty. */
  Batch<R> takeBatch(int count) {
    List<R> records = new ArrayList<>();
    Entry last;
    do {
      last = entries.remove();
      byteCount -= last.frame.bytes().size();
      records.addAll(chain.decodeFrame(last.frame));
    } while (records.size() < count && !entries.isEmpty());
    return new Batch<>(records, last.arrivalMillis);
  }

  void clear() {
    entries.clear();
    byteCount = 0;
  }
}
