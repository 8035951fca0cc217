package io.nereid.ledger;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.disk.RecordLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The ledger's blocks and its newest snapshot on disk. Blocks are never deleted. An index file maps
 * each height that the snapshot covers to its log position; memory holds the later positions. Owned
 * by the event loop.
 */
final class BlockStore {
  /** A block with the inputs that reproduce it. */
  record StoredBlock(LedgerBlock block, ClaimQueue.Selection selection) {}

  /** The contract after {@code head}. The next block is at {@code nextPosition} in the log. */
  record Snapshot(LedgerHead head, long nextPosition, Contract.Snapshot contract) {}

  private record SizedBlock(LedgerBlock block, int byteCount) {}

  private static final int CACHED_BLOCKS = 32;
  private static final int MAX_CONCURRENT_READS = 32;
  private static final int MAX_READ_BLOCKS = 256;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final Codec<StoredBlock> BLOCK_CODEC = Codec.of(StoredBlock.class).withVersion(1);
  private static final Codec<Snapshot> SNAPSHOT_CODEC = Codec.of(Snapshot.class).withVersion(1);

  private final EventLoop loop;
  private final RecordLog log;
  private final AtomicFile snapshotFile;
  private final DiskFile indexFile;

  /** The log positions of the heights above {@code indexedHeight}. */
  private final List<Long> recentPositions = new ArrayList<>();

  /** The newest blocks by height, which every follower asks for. */
  private final NavigableMap<Long, SizedBlock> cache = new TreeMap<>();

  private long indexedHeight;
  private int readCount;

  BlockStore(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.log = RecordLog.open(loop, disk.openDirectory("blocks"));
    this.snapshotFile = new AtomicFile(disk, "snapshot");
    this.indexFile = disk.open("block-index");
    disk.syncDirectory();
  }

  /** Returns the newest snapshot, or null if there is none. The log can replace a corrupt one. */
  @Nullable Snapshot readSnapshot() {
    try {
      return snapshotFile
          .read()
          .map(SNAPSHOT_CODEC::decode)
          .filter(snapshot -> snapshot.head.getHeight() * Long.BYTES <= indexFile.size())
          .orElse(null);
    } catch (CorruptDataException e) {
      LoggerFactory.getLogger(BlockStore.class).warn("Replaying the whole log: {}", e.getMessage());
      return null;
    }
  }

  /** Visits the blocks after {@code snapshot}. Call it once, before the first append. */
  void replayAfter(@Nullable Snapshot snapshot, Consumer<StoredBlock> visitor) {
    indexedHeight = snapshot == null ? 0 : snapshot.head.getHeight();
    log.replay(
        snapshot == null ? 0 : snapshot.nextPosition,
        (position, record) -> {
          recentPositions.add(position);
          visitor.accept(BLOCK_CODEC.decode(record));
        });
  }

  void append(StoredBlock stored) {
    byte[] record = BLOCK_CODEC.encode(stored);
    recentPositions.add(log.append(record));
    cache.put(stored.block.head().getHeight(), new SizedBlock(stored.block, record.length));
    if (cache.size() > CACHED_BLOCKS) {
      cache.pollFirstEntry();
    }
  }

  /** Runs {@code task} once every appended block is durable. Tasks run in order. */
  void runWhenDurable(Runnable task) {
    log.flush(task);
  }

  /** Stores the state after the last appended block, which must be durable, in the background. */
  void writeSnapshot(LedgerHead head, Contract.Snapshot contract, Runnable callback) {
    Snapshot snapshot = new Snapshot(head, log.getEndPosition(), contract);
    int blockCount = recentPositions.size();
    long indexOffset = indexedHeight * Long.BYTES;
    ByteBuffer positions = ByteBuffer.allocate(blockCount * Long.BYTES);
    recentPositions.forEach(positions::putLong);
    loop.runBlocking(
        () -> {
          indexFile.write(indexOffset, positions.flip());
          indexFile.sync();
          snapshotFile.write(SNAPSHOT_CODEC.encode(snapshot));
        },
        () -> {
          recentPositions.subList(0, blockCount).clear();
          indexedHeight += blockCount;
          callback.run();
        });
  }

  /**
   * Reads from {@code fromHeight} the first of {@code count} durable blocks, and as many of the
   * rest as fit one message. Returns false instead if too many disk reads are in progress.
   */
  boolean tryReadBlocks(long fromHeight, int count, Consumer<List<LedgerBlock>> callback) {
    if (cache.containsKey(fromHeight)) {
      Iterator<SizedBlock> cached = cache.tailMap(fromHeight).values().iterator();
      callback.accept(collectBlocks(count, cached::next));
      return true;
    }
    if (readCount >= MAX_CONCURRENT_READS) {
      return false;
    }
    readCount++;
    Long recentPosition =
        fromHeight > indexedHeight
            ? recentPositions.get((int) (fromHeight - indexedHeight - 1))
            : null;
    List<LedgerBlock> blocks = new ArrayList<>();
    loop.runBlocking(
        () -> {
          long position = recentPosition != null ? recentPosition : readIndex(fromHeight);
          blocks.addAll(collectBlocks(count, new LogCursor(position, fromHeight)));
        },
        () -> {
          readCount--;
          callback.accept(blocks);
        });
    return true;
  }

  private static List<LedgerBlock> collectBlocks(int count, Supplier<SizedBlock> source) {
    List<LedgerBlock> blocks = new ArrayList<>();
    int byteCount = 0;
    while (blocks.size() < Math.min(count, MAX_READ_BLOCKS) && byteCount < MAX_READ_BYTES) {
      SizedBlock next = source.get();
      blocks.add(next.block);
      byteCount += next.byteCount;
    }
    return blocks;
  }

  private long readIndex(long height) {
    ByteBuffer position = ByteBuffer.allocate(Long.BYTES);
    indexFile.read((height - 1) * Long.BYTES, position);
    return position.getLong(0);
  }

  /** Reads consecutive blocks from the log, which blocks the calling thread. */
  private final class LogCursor implements Supplier<SizedBlock> {
    private long position;
    private long height;

    LogCursor(long position, long height) {
      this.position = position;
      this.height = height;
    }

    @Override
    public SizedBlock get() {
      byte[] record = log.read(position);
      LedgerBlock block = BLOCK_CODEC.decode(record).block;
      if (block.head().getHeight() != height) {
        throw new CorruptDataException(
            "block-index maps height " + height + " to block " + block.head().getHeight());
      }
      position = RecordLog.getNextPosition(position, record);
      height++;
      return new SizedBlock(block, record.length);
    }
  }
}
