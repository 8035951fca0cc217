package io.nereid.watchtower.acceptor;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.block.BlockLocation;
import io.nereid.watchtower.block.BlockRecord;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The write side of the log that holds the blocks of all zones, so that they share each sync. Owned
 * by the acceptor's loop.
 *
 * <p>The log is never truncated: a block supersedes the unreleased ones from its height on, unless
 * it is a copy of one.
 */
public final class BlockLog {
  /** The books are stored at multiples of this height, if the zone has logged enough since. */
  private static final int BOOKS_INTERVAL = 64;

  /** A zone logs this much for each link between two notes of its books, which take 48. */
  private static final int LOG_BYTES_PER_LINK = 1 << 10;

  /** A checkpoint's base serves this many, which bounds what its damage takes along. */
  private static final int MAX_BASE_USES = 256;

  /** What a zone's next records depend on. */
  private static final class ZoneRecords {
    /** The last checkpoint that this process has stored without a base. */
    @Nullable DecodedBlock base;

    long basePosition;
    int baseUseCount;
    long bytesSinceBooks;
  }

  private final EventLoop loop;

  private final RecordLog log;
  private final Map<Integer, ZoneRecords> zoneRecords = new HashMap<>();
  private final Map<Integer, ZoneChain> chains = new TreeMap<>();
  private final HistoryFeed feed;

  /** The zones whose released height is not in the log yet. */
  private final Set<Integer> changedZones = new TreeSet<>();

  private boolean isIndexFull;
  private List<Runnable> flushCallbacks = new ArrayList<>();

  BlockLog(RecordLog log, Collection<ZoneChain> replayedChains, HistoryFeed feed, EventLoop loop) {
    this.loop = loop;
    this.log = log;
    this.feed = feed;
    for (ZoneChain chain : replayedChains) {
      chains.put(chain.getZone(), chain);
      finishInterruptedMove(chain);
    }
  }

  ZoneChain getChain(int zone) {
    return Objects.requireNonNull(chains.get(zone));
  }

  /** Returns false while the disk or history is too far behind to take another block. */
  boolean hasCapacity() {
    return log.getUnsyncedBytes() < WatchtowerLimits.MAX_UNSYNCED_BYTES
        && !isIndexFull
        && feed.hasCapacity();
  }

  void setIndexFull(boolean isFull) {
    isIndexFull = isFull;
  }

  /**
   * Appends {@code block}, which extends {@code chain}. It is durable after the next flush.
   *
   * @throws VerificationException if its books are wrong
   */
  void appendBlock(ZoneChain chain, DecodedBlock block) {
    Books books = chain.computeBooks(block.proven().getBlock());
    chain.append(new StoredBlock(block, books, appendRecord(block)));
  }

  private BlockLocation appendRecord(DecodedBlock block) {
    ZoneRecords zone = getZoneRecords(block.proven().getHeader().zone());
    List<Entry> entries = block.proven().getBlock().entries();
    byte[] record =
        entries.size() == 1 && entries.getFirst() instanceof Entry.Checkpoint
            ? encodeCheckpoint(zone, block)
            : block.record().array();
    zone.bytesSinceBooks += record.length;
    return BlockLocation.of(log.append(record), record);
  }

  /** An idle zone repeats its books in each epoch, so only their changes are stored. */
  private byte[] encodeCheckpoint(ZoneRecords zone, DecodedBlock block) {
    if (zone.base != null
        && zone.baseUseCount++ < MAX_BASE_USES
        && log.isInAppendedSegment(zone.basePosition)) {
      byte[] record = BlockRecord.encodeCheckpoint(block, zone.base, zone.basePosition);
      if (2 * record.length < block.record().size()) {
        return record;
      }
    }
    zone.base = block;
    zone.basePosition = log.getEndPosition();
    zone.baseUseCount = 0;
    return block.record().array();
  }

  private ZoneRecords getZoneRecords(int zone) {
    return zoneRecords.computeIfAbsent(zone, _ -> new ZoneRecords());
  }

  /** Appends {@code record}, which encodes {@code note}. It is durable after the next flush. */
  void appendNote(LogNote note, byte[] record) {
    feed.addEvent(new LogEvent.NoteAppended(note, log.append(record)));
  }

  /** Runs {@code callback} once every earlier record is durable. Callbacks run in order. */
  void flush(Runnable callback) {
    if (flushCallbacks.isEmpty()) {
      // Deferred, so that the blocks of one frame share a sync.
      loop.execute(this::startFlush);
    }
    flushCallbacks.add(callback);
  }

  private void startFlush() {
    List<Runnable> callbacks = flushCallbacks;
    flushCallbacks = new ArrayList<>();
    log.flush(() -> callbacks.forEach(Runnable::run));
  }

  /** Releases the oldest unreleased block of {@code chain}. */
  void releaseNext(ZoneChain chain) {
    StoredBlock stored = chain.releaseNext();
    feed.addEvent(new LogEvent.BlockReleased(stored));
    changedZones.add(chain.getZone());
    ZoneRecords zone = getZoneRecords(chain.getZone());
    if (chain.getReleasedHeight() % BOOKS_INTERVAL == 0
        && zone.bytesSinceBooks >= (long) LOG_BYTES_PER_LINK * stored.books().peers().size()) {
      zone.bytesSinceBooks = 0;
      log.append(
          new LogNote.BooksAt(chain.getZone(), chain.getReleasedHeight(), stored.books()).encode());
    }
  }

  /** Logs the released heights, which need no sync of their own: peers would repeat them. */
  void tick() {
    if (changedZones.isEmpty() && !log.isDurable()) {
      flush(() -> {});
    }
    logReleasedHeights();
  }

  private void logReleasedHeights() {
    for (int zone : changedZones) {
      log.append(new LogNote.Released(zone, getChain(zone).getReleasedId()).encode());
    }
    changedZones.clear();
  }

  void takeCheckpoint() {
    logReleasedHeights(); // A rebuild of the index reads the log alone.
    feed.addEvent(
        new LogEvent.CheckpointTaken(LogCheckpoint.of(log.getEndPosition(), chains.values())));
  }

  void deleteBefore(long position) {
    log.deleteBefore(position);
  }

  void moveUnreleasedBlocks(long position) {
    for (ZoneChain chain : chains.values()) {
      if (chain.listUnreleased(0).stream().anyMatch(stored -> stored.getPosition() < position)) {
        moveBlocks(chain);
      }
    }
  }

  /** A chain's positions must ascend with its heights. */
  private void finishInterruptedMove(ZoneChain chain) {
    List<Long> positions = chain.listUnreleasedPositions();
    if (!positions.equals(positions.stream().sorted().toList())) {
      moveBlocks(chain);
    }
  }

  private void moveBlocks(ZoneChain chain) {
    for (StoredBlock stored : List.copyOf(chain.listUnreleased(0))) {
      chain.moveUnreleased(stored.block().id().height(), appendRecord(stored.block()));
    }
  }
}
