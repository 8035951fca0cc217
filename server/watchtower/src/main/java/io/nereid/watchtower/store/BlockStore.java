package io.nereid.watchtower.store;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.index.HistoryIndex;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.index.IndexStorage;
import io.nereid.watchtower.index.RecordArray;
import io.nereid.watchtower.store.IndexKeys.Kind;
import io.nereid.watchtower.store.ZoneChain.StoredBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of all zones in one log, so that they share each sync, and the index of the released
 * ones. Owned by the event loop.
 *
 * <p>The log is never truncated: a block supersedes the unreleased ones from its height on. Only
 * released blocks are indexed, so the index never deletes either.
 */
final class BlockStore {
  /** The books are stored at multiples of this height. */
  static final int BOOKS_INTERVAL = 64;

  private static final Logger LOG = LoggerFactory.getLogger(BlockStore.class);
  private static final Codec<Checkpoint> CHECKPOINT_CODEC =
      Codec.of(Checkpoint.class).withVersion(1);
  private static final String QUARANTINE_SUFFIX = ".corrupt";
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int MAX_FLUSH_BACKLOG = 4;

  /** The state after the log's records below {@code position}. */
  private record Checkpoint(Hash networkId, long position, List<ChainState> chains) {}

  private record ChainState(int zone, @Nullable ZoneHead released, List<Long> unreleased) {}

  private final Hash networkId;
  private final int zoneCount;
  private final StoreOptions options;
  private final RecordLog log;
  private final IndexStorage indexStorage;
  private final HistoryIndex index;
  private final IndexKeys keys;
  private final Map<Integer, ZoneChain> chains = new TreeMap<>();

  /** The zones whose released height is not in the log yet. */
  private final Set<Integer> changedZones = new TreeSet<>();

  private long checkpointPosition;

  private BlockStore(
      EventLoop loop,
      Genesis genesis,
      StoreOptions options,
      RecordLog log,
      IndexStorage indexStorage) {
    this.networkId = genesis.computeNetworkId();
    this.zoneCount = genesis.zones().size();
    this.options = options;
    this.log = log;
    this.indexStorage = indexStorage;
    this.index = new HistoryIndex(loop, indexStorage);
    this.keys = new IndexKeys(index.getSalt());
  }

  /** Opens the store. A corrupt log is renamed, and the store starts empty. Blocks. */
  static BlockStore open(
      EventLoop loop,
      Disk logDirectory,
      IndexStorage indexStorage,
      Genesis genesis,
      StoreOptions options) {
    try {
      return recover(loop, logDirectory, indexStorage, genesis, options);
    } catch (CorruptDataException e) {
      LOG.error("The block log is corrupt; copying all blocks from peers: {}", e.getMessage());
      HistoryIndex.invalidate(indexStorage);
      // Renamed, not deleted: if the peers fail too, these files hold the last copy.
      String suffix = "." + loop.currentTimeMillis() + QUARANTINE_SUFFIX;
      for (String name : logDirectory.listFiles()) {
        if (!name.endsWith(QUARANTINE_SUFFIX)) {
          logDirectory.rename(name, name + suffix);
        }
      }
      return recover(loop, logDirectory, indexStorage, genesis, options);
    }
  }

  private static BlockStore recover(
      EventLoop loop,
      Disk logDirectory,
      IndexStorage indexStorage,
      Genesis genesis,
      StoreOptions options) {
    RecordLog log = RecordLog.open(loop, logDirectory, options.segmentBytes());
    BlockStore store = new BlockStore(loop, genesis, options, log, indexStorage);
    if (!store.restoreCheckpoint()) {
      LOG.warn("Rebuilding the history index: it is ahead of the block log");
      store.index.close();
      HistoryIndex.invalidate(indexStorage);
      store = new BlockStore(loop, genesis, options, log, indexStorage);
    }
    try {
      store.replayLog();
    } catch (CorruptDataException e) {
      store.index.close();
      log.close();
      throw e;
    }
    store.index.startMerges();
    return store;
  }

  /** Returns false if the index belongs to a longer log, or names a corrupt record. */
  private boolean restoreCheckpoint() {
    if (index.getCheckpoint().size() == 0) {
      return true;
    }
    Checkpoint checkpoint = CHECKPOINT_CODEC.decode(index.getCheckpoint().array());
    requireNetwork(checkpoint.networkId);
    if (checkpoint.position > log.getEndPosition() || log.getStartPosition() > 0) {
      return false;
    }
    checkpointPosition = checkpoint.position;
    try {
      for (ChainState state : checkpoint.chains) {
        chains.put(state.zone, new ZoneChain(state.zone, zoneCount, state.released));
        state.unreleased.forEach(position -> replayBlock(position, log.read(position)));
      }
      return true;
    } catch (CorruptDataException e) {
      return false;
    }
  }

  private void replayLog() {
    if (log.getStartPosition() > 0) {
      throw new CorruptDataException(
          "the block log starts at position " + log.getStartPosition() + ", expected 0");
    }
    log.replay(
        checkpointPosition,
        (position, record) -> {
          if (LogNote.isNote(record)) {
            applyNote(position, LogNote.decode(record));
          } else {
            replayBlock(position, record);
          }
          long nextPosition = RecordLog.getNextPosition(position, record);
          if (isFlushDue(nextPosition)) {
            index.flushBlocking(takeCheckpoint(nextPosition));
          }
        });
  }

  private void replayBlock(long position, byte[] record) {
    DecodedBlock block = DecodedBlock.decode(record, keys);
    BlockHeader header = block.proven().getHeader();
    requireNetwork(header.networkId());
    ZoneChain chain = getChain(header.zone());
    chain.truncateAbove(header.height() - 1);
    if (!chain.isExtendedBy(header)) {
      throw new CorruptDataException(
          "block " + header.height() + " at position " + position + " does not extend its chain");
    }
    chain.append(new StoredBlock(block, chain.computeBooks(block.proven().getBlock()), position));
    chain.markSynced(block.id());
  }

  private void requireNetwork(Hash storedId) {
    if (!storedId.equals(networkId)) {
      throw new IllegalStateException(
          "the data directory belongs to network " + storedId + ", expected " + networkId);
    }
  }

  ZoneChain getChain(int zone) {
    return chains.computeIfAbsent(zone, _ -> new ZoneChain(zone, zoneCount, null));
  }

  IndexKeys getKeys() {
    return keys;
  }

  RecordLog getLog() {
    return log;
  }

  HistoryIndex getIndex() {
    return index;
  }

  /** Makes the next start rebuild the index. Blocks; any thread may call. */
  void invalidateIndex() {
    HistoryIndex.invalidate(indexStorage);
  }

  /** Returns false while the disk is too far behind to take another block. */
  boolean hasCapacity() {
    return log.getUnsyncedBytes() < MAX_UNSYNCED_BYTES
        && index.getUnflushedCount() < MAX_FLUSH_BACKLOG * options.flushRecords();
  }

  /**
   * Appends {@code block}, which extends {@code chain}. It is durable after the log's next flush.
   *
   * @throws VerificationException if its books are wrong
   */
  void appendBlock(ZoneChain chain, DecodedBlock block) {
    Books books = chain.computeBooks(block.proven().getBlock());
    chain.append(new StoredBlock(block, books, log.append(block.payload().array())));
    if (block.outlineNote() != null) {
      log.append(block.outlineNote().array());
    }
  }

  /** Releases and indexes the oldest unreleased block of {@code chain}. */
  ProvenBlock releaseNext(ZoneChain chain) {
    StoredBlock stored = indexNext(chain);
    changedZones.add(chain.getZone());
    if (chain.getReleasedHeight() % BOOKS_INTERVAL == 0) {
      appendNote(new LogNote.BooksAt(chain.getZone(), chain.getReleasedHeight(), stored.books()));
    }
    flushIndexIfDue();
    return stored.block().proven();
  }

  void replaceBlock(int zone, DecodedBlock block) {
    appendNote(new LogNote.Replacement(zone, block.id().height(), block.payload()));
    log.flush(() -> {});
  }

  /** Logs the released heights, which need no sync of their own: peers would repeat them. */
  void tick() {
    if (changedZones.isEmpty() && !log.isDurable()) {
      log.flush(() -> {});
    }
    logReleasedHeights();
    flushIndexIfDue();
  }

  private void logReleasedHeights() {
    for (int zone : changedZones) {
      log.append(new LogNote.Released(zone, getChain(zone).getReleasedId()).encode());
    }
    changedZones.clear();
  }

  private void appendNote(LogNote note) {
    applyNote(log.append(note.encode()), note);
  }

  private void applyNote(long position, LogNote note) {
    switch (note) {
      case LogNote.Released(int zone, BlockId block) -> {
        ZoneChain chain = getChain(zone);
        while (chain.containsRecent(block) && chain.getReleasedHeight() < block.height()) {
          indexNext(chain);
        }
      }
      case LogNote.BooksAt(int zone, long height, _) ->
          indexNote(keys.getZoneKey(Kind.BOOKS, zone, height), position);
      case LogNote.Replacement(int zone, long height, _) ->
          indexNote(keys.getZoneKey(Kind.REPLACEMENTS, zone, height), position);
      case LogNote.Outline _ -> {}
    }
  }

  private void indexNote(IndexKey key, long position) {
    RecordArray records = new RecordArray(1);
    records.add(key, position, position, 0);
    index.addAll(records);
  }

  private StoredBlock indexNext(ZoneChain chain) {
    StoredBlock stored = chain.releaseNext();
    RecordArray records = stored.block().records();
    IndexKey key = keys.getZoneKey(Kind.BLOCKS, chain.getZone());
    long outlineOffset =
        stored.block().outlineNote() == null
            ? 0
            : RecordLog.getNextPosition(0, stored.block().payload().array());
    records.add(key, chain.getReleasedHeight(), stored.position(), (int) outlineOffset);
    index.addAll(records);
    return stored;
  }

  private void flushIndexIfDue() {
    if (!index.isFlushing() && isFlushDue(log.getEndPosition())) {
      logReleasedHeights(); // A rebuild of the index reads the log alone.
      index.startFlush(takeCheckpoint(log.getEndPosition()), log::flush);
    }
  }

  private boolean isFlushDue(long position) {
    int count = index.getUnflushedCount();
    return count >= options.flushRecords()
        || (count > 0 && position - checkpointPosition >= options.flushLogBytes());
  }

  private Bytes takeCheckpoint(long position) {
    checkpointPosition = position;
    List<ChainState> states = new ArrayList<>();
    for (ZoneChain chain : chains.values()) {
      List<Long> positions = chain.listUnreleased(0).stream().map(StoredBlock::position).toList();
      states.add(new ChainState(chain.getZone(), chain.getReleasedHead(), positions));
    }
    return new Bytes(CHECKPOINT_CODEC.encode(new Checkpoint(networkId, position, states)));
  }
}
