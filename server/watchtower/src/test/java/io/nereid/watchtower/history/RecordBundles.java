package io.nereid.watchtower.history;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.history.read.HistoryReader;
import io.nereid.watchtower.index.HistoryIndex;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.index.IndexStorage;
import io.nereid.watchtower.index.IndexView;
import io.nereid.watchtower.index.RecordArray;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A prototype of the other layout of history: a second copy of each channel's finished states, in
 * bundles of {@code bundleSize} consecutive ones. Bundles of 1 are the records in time order.
 */
final class RecordBundles {
  private static final int RUN_COUNT = 4;

  private final NettyEventLoop loop;
  private final int bundleSize;
  private final RecordLog log;
  private final HistoryIndex index;

  RecordBundles(NettyEventLoop loop, Disk directory, int bundleSize) {
    this.loop = loop;
    this.bundleSize = bundleSize;
    this.log = RecordLog.open(loop, directory.openDirectory("log"), 1 << 30);
    Disk runs = directory.openDirectory("index");
    IndexStorage storage =
        new IndexStorage(
            runs, Long.MAX_VALUE, new DirectoryObjectStore(runs), "archive", FileIdentity.NONE);
    this.index = loop.call(() -> new HistoryIndex(loop, storage));
  }

  boolean isEmpty() {
    return log.getEndPosition() == 0;
  }

  IndexView openView() {
    return loop.call(index::openView);
  }

  /** Writes the channels' bundles in turn, as time would. Returns the bytes for each state. */
  long writeBundles(
      List<Address> channels, int maxSequence, Function<Address, HistoryReader> readers) {
    long stateCount = 0;
    int runSequences = Math.ceilDiv(maxSequence, RUN_COUNT);
    for (int from = 1; from <= maxSequence; from += bundleSize) {
      RecordArray records = new RecordArray(channels.size());
      for (Address channel : channels) {
        List<StateRecord> states =
            readers
                .apply(channel)
                .readStates(new PageQuery(channel, from, bundleSize, null))
                .states();
        if (states.size() == bundleSize) {
          byte[] bundle = CompactPage.STATES.encode(new StatePage(states, 0));
          records.add(createKey(channel), from + bundleSize - 1, log.append(bundle), bundle.length);
          stateCount += bundleSize;
        }
        if (log.getUnsyncedBytes() > 32 << 20) {
          log.sync();
        }
      }
      boolean endsRun =
          from + bundleSize > maxSequence
              || (from + bundleSize) / runSequences > from / runSequences;
      loop.runAndWait(
          () -> {
            index.addAll(records);
            if (endsRun && index.getUnflushedCount() > 0) {
              index.flushBlocking(Bytes.EMPTY, Bytes.EMPTY, true);
            }
          });
    }
    log.sync();
    return (log.getEndPosition() + loop.call(() -> index.countBytes(false))) / stateCount;
  }

  /** Returns the bundled states from {@code fromSequence} on. */
  List<StateRecord> readStates(IndexView view, Address channel, long fromSequence) {
    List<StateRecord> states = new ArrayList<>();
    for (IndexEntry entry :
        view.listEntries(createKey(channel), fromSequence, PageQuery.MAX_LIMIT)) {
      CompactPage.STATES
          .decode(log.readRange(entry.location(), 0, entry.offset()))
          .states()
          .stream()
          .filter(state -> state.terms().sequence() >= fromSequence)
          .forEach(states::add);
    }
    return states;
  }

  private static IndexKey createKey(Address channel) {
    return IndexKey.of(Domain.hashUntagged(channel::writeTo), IndexKey.Retention.NONE);
  }
}
