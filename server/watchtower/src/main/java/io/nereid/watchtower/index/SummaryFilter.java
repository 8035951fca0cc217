package io.nereid.watchtower.index;

import java.util.List;
import java.util.Map;

/**
 * Passes on the records of archived runs that also stay local: the last of each key of {@link
 * IndexKey.Retention#LAST_IS_LOCAL}, or a longer suffix.
 */
final class SummaryFilter implements RecordSink {
  private final RecordSink sink;
  private final Map<IndexKey, Long> suffixStarts;
  private final RecordArray pending = new RecordArray(1);

  private SummaryFilter(RecordSink sink, Map<IndexKey, Long> suffixStarts) {
    this.sink = sink;
    this.suffixStarts = suffixStarts;
  }

  /** For a key of {@code suffixStarts}, the output answers every lookup from that sequence on. */
  static void summarizeRuns(List<Run> runs, Map<IndexKey, Long> suffixStarts, RecordSink sink) {
    SummaryFilter filter = new SummaryFilter(sink, suffixStarts);
    filter.mergeRuns(runs);
    if (filter.pending.size() > 0) {
      sink.addRecord(filter.pending, 0);
    }
  }

  @Override
  public void addRecord(RecordArray source, int index) {
    IndexKey key = source.getKey(index);
    if (!key.hasRetention(IndexKey.Retention.LAST_IS_LOCAL)) {
      return;
    }
    if (pending.size() > 0
        && (!pending.getKey(0).equals(key)
            || source.getSequence(index) > suffixStarts.getOrDefault(key, Long.MAX_VALUE))) {
      sink.addRecord(pending, 0);
    }
    pending.clear();
    pending.addFrom(source, index);
  }
}
