package io.nereid.ledger;

import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.RecordLog;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger's blocks on disk, which are never deleted. A sparse index in memory locates them, and
 * every read follows the hash chain from an entry of that index. Owned by the event loop.
 */
final class BlockStore {
  /** A block with the inputs that reproduce it. */
  record StoredBlock(LedgerBlock block, ClaimQueue.Selection selection) {}

  /** Where block {@code height} starts in the log, and the hash of the block before it. */
  record Location(long height, long position, Hash priorHash) {
    static final Location FIRST = new Location(1, 0, Hash.ZERO);
  }

  private record SizedBlock(LedgerBlock block, int byteCount) {}

  private static final Logger LOG = LoggerFactory.getLogger(BlockStore.class);
  private static final int INDEX_INTERVAL_BYTES = 512 << 10;
  private static final Codec<StoredBlock> BLOCK_CODEC = Codec.of(StoredBlock.class).withVersion(1);

  private final EventLoop loop;
  private final Disk directory;
  private final RecordLog log;
  private final NavigableMap<Long, Location> index = new TreeMap<>(Map.of(1L, Location.FIRST));

  /** The newest blocks by height, which every follower asks for. */
  private final NavigableMap<Long, SizedBlock> cache = new TreeMap<>();

  private Location lastLocation = Location.FIRST;
  private int readCount;

  /** The height of a block whose last read failed, or 0. */
  private long unreadableHeight;

  BlockStore(EventLoop loop, Disk disk, FileIdentity identity) {
    this.loop = loop;
    this.directory = disk.openDirectory("blocks");
    this.log = RecordLog.openIrreplaceable(loop, directory, identity.resolve("blocks"));
  }

  /**
   * Adopts a snapshot's index, and returns the last block that it locates, or null if the log ends
   * before that block.
   */
  @Nullable LedgerHead restoreIndex(List<Location> locations) {
    locations.forEach(location -> index.put(location.height, location));
    lastLocation = locations.getLast();
    return lastLocation.position < log.getEndPosition()
        ? new LogCursor(lastLocation).get().block.head()
        : null;
  }

  /** Forgets the index, which {@link #restoreIndex} and {@link #replayAfter} then rebuild. */
  void resetIndex() {
    index.tailMap(1L, false).clear();
    lastLocation = Location.FIRST;
  }

  /** Returns the index for a snapshot. It ends with the last appended block. */
  List<Location> copyIndex() {
    index.put(lastLocation.height, lastLocation);
    return List.copyOf(index.values());
  }

  /** Visits the blocks above {@code height}. It completes the index. */
  void replayAfter(long height, Consumer<StoredBlock> visitor) {
    LogCursor cursor = new LogCursor(lastLocation);
    while (cursor.next.position < log.getEndPosition()) {
      addLocation(cursor.next);
      StoredBlock stored = cursor.readBlock();
      if (lastLocation.height > height) {
        visitor.accept(stored);
      }
    }
  }

  /**
   * Reads each segment that has a backup beside it, which repairs its damaged blocks. A replay
   * reads none below the snapshot, and the operator deletes the backup after the start.
   */
  void repairFromBackups() {
    Set<String> names = Set.copyOf(directory.listFiles());
    for (Location start : index.values()) {
      Map.Entry<Long, Location> next = index.higherEntry(start.height);
      Location last = next == null ? lastLocation : next.getValue();
      if (LongStream.of(start.position, last.position)
          .map(log::getSegmentStart)
          .mapToObj(RecordLog::formatBackupName)
          .anyMatch(names::contains)) {
        LogCursor cursor = new LogCursor(start);
        if (!tryRead(cursor, () -> cursor.skipTo(last.height))) {
          unreadableHeight = cursor.next.height;
        }
      }
    }
  }

  void append(StoredBlock stored) {
    byte[] record = BLOCK_CODEC.encode(stored);
    LedgerHeader header = stored.block.head().signedHeader().header();
    addLocation(new Location(header.height(), log.append(record), header.priorHash()));
    cache.put(header.height(), new SizedBlock(stored.block, record.length));
    if (cache.size() > LedgerLimits.CACHED_BLOCKS) {
      cache.pollFirstEntry();
    }
  }

  /** Runs {@code task} once every appended block is durable. Tasks run in order. */
  void runWhenDurable(Runnable task) {
    log.flush(task);
  }

  /**
   * Reads from {@code fromHeight} the first of {@code count} durable blocks, and as many of the
   * rest as fit one message. The list is empty if the first is unreadable. Returns false instead if
   * too many disk reads are in progress.
   */
  boolean tryReadBlocks(long fromHeight, int count, Consumer<List<LedgerBlock>> callback) {
    List<LedgerBlock> blocks = new ArrayList<>();
    if (cache.containsKey(fromHeight)) {
      collectBlocks(count, cache.tailMap(fromHeight).values().iterator()::next, blocks);
      callback.accept(blocks);
      return true;
    }
    if (readCount >= LedgerLimits.MAX_OPEN_BLOCK_READS) {
      return false;
    }
    readCount++;
    Location start = index.floorEntry(fromHeight).getValue();
    LogCursor cursor = new LogCursor(start);
    loop.runBlocking(
        () ->
            tryRead(
                cursor,
                () -> {
                  cursor.skipTo(fromHeight);
                  collectBlocks(count, cursor, blocks);
                }),
        () -> {
          readCount--;
          if (blocks.isEmpty()) {
            unreadableHeight = cursor.next.height;
          } else if (unreadableHeight >= start.height && unreadableHeight < cursor.next.height) {
            unreadableHeight = 0;
          }
          callback.accept(blocks);
        });
    return true;
  }

  /** Returns a blocking reader of the blocks from {@code fromHeight} to {@code toHeight}. */
  Iterator<StoredBlock> openReader(long fromHeight, long toHeight, IntConsumer onBytesRead) {
    LogCursor cursor = new LogCursor(index.floorEntry(fromHeight).getValue());
    return LongStream.rangeClosed(fromHeight, toHeight)
        .mapToObj(
            height -> {
              cursor.skipTo(height);
              long position = cursor.next.position;
              StoredBlock stored = cursor.readBlock();
              onBytesRead.accept((int) (cursor.next.position - position));
              return stored;
            })
        .iterator();
  }

  @Nullable String findDamage() {
    return unreadableHeight == 0
        ? null
        : "block " + unreadableHeight + " in " + this + " is unreadable";
  }

  /** Blocks while it reads the header of the durable block {@code height}. */
  LedgerHeader readHeader(long height) {
    LogCursor cursor = new LogCursor(index.floorEntry(height).getValue());
    cursor.skipTo(height);
    return cursor.get().block.head().signedHeader().header();
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  /** Returns false, and logs the block of {@code cursor}, if {@code read} meets damage. */
  private boolean tryRead(LogCursor cursor, Runnable read) {
    try {
      read.run();
      return true;
    } catch (UncheckedIOException | MalformedException e) {
      LOG.error("Block {} in {} is unreadable: {}", cursor.next.height, this, e.getMessage());
      return false;
    }
  }

  private void addLocation(Location location) {
    lastLocation = location;
    if (location.position - index.lastEntry().getValue().position >= INDEX_INTERVAL_BYTES) {
      index.put(location.height, location);
    }
  }

  private static void collectBlocks(
      int count, Supplier<SizedBlock> source, List<LedgerBlock> blocks) {
    int byteCount = 0;
    while (blocks.size() < Math.min(count, LedgerLimits.MAX_READ_BLOCKS)
        && byteCount < LedgerLimits.MAX_READ_BLOCK_BYTES) {
      SizedBlock next = source.get();
      blocks.add(next.block);
      byteCount += next.byteCount;
    }
  }

  /** Reads consecutive blocks from the log, which blocks the calling thread. */
  private final class LogCursor implements Supplier<SizedBlock> {
    private Location next;

    LogCursor(Location start) {
      this.next = start;
    }

    void skipTo(long height) {
      while (next.height < height) {
        readBlock();
      }
    }

    @Override
    public SizedBlock get() {
      long position = next.position;
      return new SizedBlock(readBlock().block, (int) (next.position - position));
    }

    StoredBlock readBlock() {
      if (next.position < log.getStartPosition()) {
        throw new CorruptDataException(directory + " lacks the segment of block " + next.height);
      }
      byte[] record = log.read(next.position);
      StoredBlock stored = BLOCK_CODEC.decode(record);
      LedgerHeader header = stored.block.head().signedHeader().header();
      if (header.height() != next.height || !header.priorHash().equals(next.priorHash)) {
        throw new CorruptDataException(
            "%s holds a block of another chain at position %d: its height is %d and its prior_hash %s, expected %d and %s"
                .formatted(
                    directory,
                    next.position,
                    header.height(),
                    header.priorHash(),
                    next.height,
                    next.priorHash));
      }
      next =
          new Location(
              next.height + 1,
              RecordLog.getNextPosition(next.position, record),
              header.computeHash());
      return stored;
    }
  }
}
