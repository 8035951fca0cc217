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
import java.util.List;
import java.util.function.Consumer;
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

  private long indexedHeight;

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

  void append(StoredBlock block) {
    recentPositions.add(log.append(BLOCK_CODEC.encode(block)));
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

  /** Reads the block {@code fromHeight}, and as many up to {@code toHeight} as fit one message. */
  void readBlocks(long fromHeight, long toHeight, Consumer<List<LedgerBlock>> callback) {
    Long recentPosition =
        fromHeight > indexedHeight
            ? recentPositions.get((int) (fromHeight - indexedHeight - 1))
            : null;
    long maxCount = Math.min(toHeight - fromHeight + 1, MAX_READ_BLOCKS);
    List<LedgerBlock> blocks = new ArrayList<>();
    loop.runBlocking(
        () -> {
          long start = recentPosition != null ? recentPosition : readIndex(fromHeight);
          long position = start;
          while (blocks.size() < maxCount && position - start < MAX_READ_BYTES) {
            byte[] record = log.read(position);
            blocks.add(decodeBlock(record, fromHeight + blocks.size()));
            position = RecordLog.getNextPosition(position, record);
          }
        },
        () -> callback.accept(blocks));
  }

  private long readIndex(long height) {
    ByteBuffer position = ByteBuffer.allocate(Long.BYTES);
    indexFile.read((height - 1) * Long.BYTES, position);
    return position.getLong(0);
  }

  private static LedgerBlock decodeBlock(byte[] record, long expectedHeight) {
    LedgerBlock block = BLOCK_CODEC.decode(record).block;
    if (block.head().getHeight() != expectedHeight) {
      throw new CorruptDataException(
          "block-index maps height " + expectedHeight + " to block " + block.head().getHeight());
    }
    return block;
  }
}
