package io.nereid.watchtower.history.read;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.CanonicalReferences;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.archive.LruCache;
import io.nereid.watchtower.history.log.IndexKeys.Kind;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the payments that outdated index runs lack under their canonical reference, by reading the
 * channel's states in those runs. A long scan continues over several queries. Thread-safe.
 */
final class CanonicalReferenceScans {
  /** The scan has used its query's time. A repeat of the query continues it. */
  static final class UnfinishedScanException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnfinishedScanException() {
      super(null, null, false, false);
    }
  }

  private static final long CACHE_BYTES = 16 << 20;
  private static final int HEAP_BYTES_PER_RECORD = 128;

  private record MissingRecord(IndexKey key, IndexEntry entry) {}

  /**
   * What the outdated runs lack of one channel's states from {@code firstSequence} to {@code
   * lastSequence}.
   */
  private record Scan(long firstSequence, long lastSequence, List<MissingRecord> records) {
    boolean containsRange(long fromSequence, long toSequence) {
      return firstSequence <= fromSequence && toSequence <= lastSequence;
    }
  }

  private final EventLoop loop;
  private final LruCache<Address, Scan> scans = new LruCache<>(CACHE_BYTES);

  CanonicalReferenceScans(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Returns the entries of {@code paymentKey} from {@code query.from()} on that the index may lack.
   *
   * @throws UnfinishedScanException if they are not all known yet
   */
  List<IndexEntry> listMissingEntries(BlockReader blocks, PageQuery query, IndexKey paymentKey) {
    Address channel = query.channel();
    IndexKey stateKey = blocks.keys.getChannelKey(Kind.STATES, channel, null);
    long lastSequence = blocks.index.findLastOutdatedSequence(stateKey, query.from());
    if (lastSequence == 0) {
      return List.of();
    }
    // The scan descends, so that it serves every later query, whatever its start.
    Scan scan = scans.findValue(channel);
    if (scan == null || !scan.containsRange(lastSequence, lastSequence)) {
      scan = new Scan(lastSequence + 1, lastSequence, List.of());
    }
    long startNanos = loop.nanoTime();
    long byteLimit = blocks.getReadBytes() + WatchtowerLimits.MAX_PAGE_READ_BYTES;
    while (scan.firstSequence > query.from()) {
      if (loop.nanoTime() - startNanos > WatchtowerLimits.MAX_PAGE_NANOS
          || blocks.getReadBytes() > byteLimit) {
        throw new UnfinishedScanException();
      }
      long toSequence = scan.firstSequence - 1;
      long fromSequence = Math.max(query.from(), toSequence - PageQuery.MIN_PARTIAL_PAGE_SIZE + 1);
      scan =
          extendScan(
              blocks,
              scan,
              fromSequence,
              blocks.index.listEntries(
                  stateKey, fromSequence, (int) (toSequence - fromSequence + 1)));
      saveScan(channel, scan);
    }
    return scan.records.stream()
        .filter(record -> record.key.equals(paymentKey) && record.entry.sequence() >= query.from())
        .map(MissingRecord::entry)
        .toList();
  }

  private static Scan extendScan(
      BlockReader blocks, Scan scan, long firstSequence, List<IndexEntry> entries) {
    List<Transfer> transfers =
        blocks.isArchived(entries.getFirst().location())
            ? blocks.readConcurrently(entries, CanonicalReferenceScans::readTransfer)
            : entries.stream().map(entry -> readTransfer(blocks, entry)).toList();
    List<MissingRecord> found = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      Transfer terms = transfers.get(index);
      String canonical = CanonicalReferences.canonicalize(terms.reference());
      if (!canonical.equals(terms.reference())) {
        found.add(
            new MissingRecord(
                blocks.keys.getPaymentKey(terms.sender(), terms.recipient(), canonical),
                entries.get(index)));
      }
    }
    return new Scan(
        firstSequence,
        scan.lastSequence,
        found.isEmpty()
            ? scan.records
            : Stream.concat(found.stream(), scan.records.stream()).toList());
  }

  private static Transfer readTransfer(BlockReader blocks, IndexEntry entry) {
    return blocks.readEvidence(
        entry.location(),
        block -> ((Entry.Debit) block.getEntry(entry.offset())).transfer().terms());
  }

  private synchronized void saveScan(Address channel, Scan scan) {
    Scan saved = scans.findValue(channel);
    if (saved == null || !saved.containsRange(scan.firstSequence, scan.lastSequence)) {
      scans.removeValue(channel);
      scans.addValue(channel, scan, (scan.records.size() + 1L) * HEAP_BYTES_PER_RECORD);
    }
  }
}
