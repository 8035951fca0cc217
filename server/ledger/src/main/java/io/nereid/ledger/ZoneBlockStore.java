package io.nereid.ledger;

import io.nereid.peer.ledger.LedgerTopics.ZoneBlock;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.LoggerFactory;

/**
 * The last blocks of sealed zones. It is their second copy, so that a watchtower that reaches
 * neither peer can act on them. The contract never reads them, and no public route serves them.
 * Owned by the event loop.
 */
final class ZoneBlockStore {
  private static final Codec<StoredBlock> CODEC = Codec.of(StoredBlock.class).withVersion(1);

  record StoredBlock(int zone, ZoneBlock block) {}

  record Addition(int zone, List<ZoneBlock> blocks) {}

  private record Location(BlockId id, long position, int byteCount) {}

  private static final class ZoneIndex {
    final Map<Long, Location> locationsByHeight = new HashMap<>();
    long byteCount;
  }

  private final EventLoop loop;
  private final CountedLog log;
  private final Map<Integer, ZoneIndex> indexes = new HashMap<>();
  private int openReadCount;

  /** Blocks while it reads {@code directory}. */
  ZoneBlockStore(EventLoop loop, Disk directory, FileIdentity identity) {
    this.loop = loop;
    this.log =
        new CountedLog(
            loop,
            directory,
            identity,
            (position, record) -> addLocation(CODEC.decode(record), position));
  }

  int getBlockCount() {
    return log.getCount();
  }

  /**
   * Stores the blocks up to the first that exceeds the zone's limit, or whose height another block
   * has, which takes a stolen key.
   */
  void applyAddition(Addition addition) {
    ZoneIndex index = getIndex(addition.zone);
    for (ZoneBlock block : addition.blocks) {
      Location known = index.locationsByHeight.get(block.id().height());
      if (known == null
          && index.byteCount + block.payload().size() <= LedgerLimits.MAX_ZONE_BYTES) {
        appendBlock(new StoredBlock(addition.zone, block));
      } else if (known == null || !known.id.equals(block.id())) {
        return;
      }
    }
  }

  boolean containsAll(Addition addition) {
    Map<Long, Location> locations = getIndex(addition.zone).locationsByHeight;
    return addition.blocks.stream()
        .map(ZoneBlock::id)
        .allMatch(
            id -> {
              Location known = locations.get(id.height());
              return known != null && known.id.equals(id);
            });
  }

  void appendBlock(StoredBlock stored) {
    addLocation(stored, log.append(CODEC.encode(stored)));
  }

  void runWhenDurable(Runnable task) {
    log.runWhenDurable(task);
  }

  /** See {@link CountedLog#openReader}. */
  Iterator<StoredBlock> openReader(int fromIndex, IntConsumer onBytesRead) {
    return log.openReader(fromIndex, CODEC::decode, onBytesRead);
  }

  /** Passes consecutive blocks to {@code callback}, unless there are none or the store is busy. */
  void tryReadBlocks(int zone, long fromHeight, Consumer<List<ZoneBlock>> callback) {
    Map<Long, Location> locations = getIndex(zone).locationsByHeight;
    List<Long> positions = new ArrayList<>();
    for (long byteCount = 0; byteCount < LedgerLimits.MAX_ZONE_READ_BYTES; ) {
      Location location = locations.get(fromHeight + positions.size());
      if (location == null || location.position >= log.getDurablePosition()) {
        break;
      }
      positions.add(location.position);
      byteCount += location.byteCount;
    }
    if (positions.isEmpty() || openReadCount >= LedgerLimits.MAX_OPEN_ZONE_READS) {
      return;
    }
    openReadCount++;
    List<ZoneBlock> blocks = new ArrayList<>();
    loop.runBlocking(
        () -> {
          try {
            positions.forEach(position -> blocks.add(CODEC.decode(log.read(position)).block));
          } catch (UncheckedIOException | MalformedException e) {
            LoggerFactory.getLogger(ZoneBlockStore.class)
                .error(
                    "Block {} of zone {} is unreadable: {}",
                    fromHeight + blocks.size(),
                    zone,
                    e.getMessage());
          }
        },
        () -> {
          openReadCount--;
          if (!blocks.isEmpty()) {
            callback.accept(blocks);
          }
        });
  }

  private void addLocation(StoredBlock stored, long position) {
    ZoneIndex index = getIndex(stored.zone);
    BlockId id = stored.block.id();
    int byteCount = stored.block.payload().size();
    index.locationsByHeight.put(id.height(), new Location(id, position, byteCount));
    index.byteCount += byteCount;
  }

  private ZoneIndex getIndex(int zone) {
    return indexes.computeIfAbsent(zone, _ -> new ZoneIndex());
  }
}
