package io.nereid.watchtower.history.repair;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.LogCursor;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.block.BlockLocation;
import io.nereid.watchtower.block.BlockRecord;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.log.BlockIndexer;
import io.nereid.watchtower.history.log.IndexBoundary;
import io.nereid.watchtower.history.log.IndexKeys;
import io.nereid.watchtower.history.log.NoteIndexer;
import io.nereid.watchtower.index.RunBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives the records of one index run from the part of the log that it covers. Calls block, and
 * one thread at a time makes them.
 */
final class RunScan {
  private static final int STEP_BYTES = 8 << 20;

  /** Released blocks that the log has lost, and that the scan needs before it can go on. */
  record Gap(int zone, long fromHeight, long toHeight) {}

  private record StoredBlock(DecodedBlock block, BlockLocation location) {}

  private static final class ZoneProgress {
    final long endHeight;
    final NavigableMap<Long, StoredBlock> unreleased = new TreeMap<>();
    long indexedHeight;
    long indexedPosition;

    ZoneProgress(long endHeight) {
      this.endHeight = endHeight;
    }
  }

  private final RunBuilder builder;
  private final IndexKeys keys;
  private final IndexBoundary start;
  private final IndexBoundary end;
  private final RecordLog log;
  private final LogCursor cursor;
  private final Map<Integer, ZoneProgress> zones = new HashMap<>();
  private final NavigableSet<Long> damagedPositions = new TreeSet<>();
  private final Deque<LogNote.Released> releases = new ArrayDeque<>();
  private boolean hasReachedEnd;
  private @Nullable Gap unfetchedGap;
  private int failedFetchCount;

  RunScan(RunBuilder builder, RecordLog log, IndexKeys keys) {
    this.builder = builder;
    this.keys = keys;
    this.start = IndexBoundary.decode(builder.getStartBoundary());
    this.end = IndexBoundary.decode(builder.getEndBoundary());
    this.log = log;
    this.cursor = new LogCursor(log, start.unindexedPosition());
    for (LogNote.Released head : end.heads()) {
      zones.put(head.zone(), new ZoneProgress(head.block().height()));
      getZone(head.zone()).indexedPosition = start.unindexedPosition();
    }
    start.heads().forEach(head -> getZone(head.zone()).indexedHeight = head.block().height());
  }

  boolean isComplete() {
    return hasReachedEnd && releases.isEmpty();
  }

  /** Returns the start boundary from which a new scan derives exactly the remaining records. */
  IndexBoundary createBoundary() {
    long unindexedPosition = Math.min(cursor.getPosition(), end.unindexedPosition());
    List<LogNote.Released> heads = new ArrayList<>();
    for (LogNote.Released head : end.heads()) {
      ZoneProgress zone = zones.get(head.zone());
      if (zone == null) {
        heads.add(head);
        continue;
      }
      // A scan uses only the heights of its start.
      heads.add(new LogNote.Released(head.zone(), new BlockId(zone.indexedHeight, Hash.ZERO)));
      for (StoredBlock stored : zone.unreleased.values()) {
        unindexedPosition = Math.min(unindexedPosition, stored.location.position());
      }
    }
    return new IndexBoundary(
        Math.max(start.position(), cursor.getPosition()), unindexedPosition, heads);
  }

  /** Scans a few MiB, or up to a gap, which it returns. */
  @Nullable Gap scanNext() {
    long stopPosition = cursor.getPosition() + STEP_BYTES;
    while (!isComplete() && cursor.getPosition() < stopPosition) {
      if (!releases.isEmpty()) {
        Gap gap = indexReleasedBlocks(releases.getFirst());
        if (gap != null) {
          return gap;
        }
        releases.removeFirst();
      } else if (cursor.getPosition() < end.position()) {
        scanRecord();
      } else {
        hasReachedEnd = true;
        releases.addAll(end.heads());
      }
    }
    return null;
  }

  /**
   * Takes the first blocks of a gap. Their entries point into the damage, so reads use
   * replacements.
   */
  void fillGap(List<DecodedBlock> blocks) {
    for (DecodedBlock block : blocks) {
      ZoneProgress zone = getZone(block.proven().getHeader().zone());
      Long damagedPosition = damagedPositions.ceiling(zone.indexedPosition);
      indexBlock(
          zone,
          new StoredBlock(
              block,
              new BlockLocation(
                  Objects.requireNonNullElse(damagedPosition, zone.indexedPosition), 0)));
    }
  }

  /** Records a failed fetch of {@code gap}, and returns how many of it have failed in a row. */
  int countFailedFetch(Gap gap) {
    failedFetchCount = gap.equals(unfetchedGap) ? failedFetchCount + 1 : 1;
    unfetchedGap = gap;
    return failedFetchCount;
  }

  /** Indexes no further block of {@code zone}. */
  void skipZone(int zone) {
    zones.remove(zone);
  }

  private void scanRecord() {
    long position = cursor.getPosition();
    byte[] record = cursor.readNext();
    if (record == null) {
      damagedPositions.add(position);
    } else if (!LogNote.isNote(record)) {
      BlockHeader header = BlockRecord.decodeHeader(record).header();
      ZoneProgress zone = zones.get(header.zone());
      if (zone != null
          && header.height() > zone.indexedHeight
          && header.height() <= zone.endHeight) {
        byte[] payload = BlockRecord.findPayload(log, record);
        if (payload == null) {
          damagedPositions.add(position);
        } else {
          zone.unreleased.put(
              header.height(),
              new StoredBlock(DecodedBlock.decode(payload), BlockLocation.of(position, record)));
        }
      }
    } else {
      LogNote note = LogNote.decode(record);
      if (note instanceof LogNote.Released released) {
        releases.add(released);
      } else if (position >= start.position()) {
        builder.addAll(NoteIndexer.indexNote(keys, note, position));
      }
    }
  }

  /**
   * Follows the hash chain back from the released block, since a lost record may supersede any
   * other.
   */
  private @Nullable Gap indexReleasedBlocks(LogNote.Released released) {
    ZoneProgress zone = zones.get(released.zone());
    if (zone == null || released.block().height() > zone.endHeight) {
      return null;
    }
    List<StoredBlock> blocks = new ArrayList<>();
    Hash hash = released.block().hash();
    for (long height = released.block().height(); height > zone.indexedHeight; height--) {
      StoredBlock stored = zone.unreleased.get(height);
      if (stored == null || !stored.block.id().hash().equals(hash)) {
        return new Gap(released.zone(), zone.indexedHeight + 1, height);
      }
      blocks.add(stored);
      hash = stored.block.proven().getHeader().priorHash();
    }
    blocks.reversed().forEach(stored -> indexBlock(zone, stored));
    return null;
  }

  private void indexBlock(ZoneProgress zone, StoredBlock stored) {
    builder.addAll(
        BlockIndexer.indexBlock(keys, stored.block.proven().getBlock(), stored.location));
    zone.indexedHeight = stored.block.id().height();
    zone.indexedPosition = stored.location.position();
    zone.unreleased.remove(zone.indexedHeight);
  }

  private ZoneProgress getZone(int zone) {
    return Objects.requireNonNull(zones.get(zone));
  }
}
