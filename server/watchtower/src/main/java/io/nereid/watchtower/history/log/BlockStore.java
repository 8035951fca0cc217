package io.nereid.watchtower.history.log;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.runtime.disk.LogCursor;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.ZoneChain;
import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.archive.BlockArchive;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.archive.GuardedObjectStore;
import io.nereid.watchtower.archive.ObjectStore;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.history.WatchtowerStore;
import io.nereid.watchtower.index.HistoryIndex;
import io.nereid.watchtower.index.IndexStorage;
import java.util.ArrayList;
import java.util.HashMap;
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
 * <p>The log is never truncated: a block supersedes the unreleased ones from its height on, unless
 * it is a copy of one. Only released blocks are indexed, so the index never deletes either.
 */
public final class BlockStore {
  /** The books are stored at multiples of this height. */
  public static final int BOOKS_INTERVAL = 64;

  private static final Logger LOG = LoggerFactory.getLogger(BlockStore.class);
  private static final Codec<Checkpoint> CHECKPOINT_CODEC =
      Codec.of(Checkpoint.class).withVersion(2);

  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int MAX_FLUSH_BACKLOG = 4;

  /** The state after the log's records below {@code position}. */
  private record Checkpoint(long position, List<ChainState> chains) {}

  private record ChainState(int zone, @Nullable ZoneHead released, List<Long> unreleased) {}

  private final EventLoop loop;
  private final Hash networkId;
  private final Books emptyBooks;
  private final StoreOptions options;
  private final RecordLog log;
  private final TieredDirectory logDirectory;
  private final GuardedObjectStore objects;
  private final String archiveName;
  private final BlockArchive archive;
  private final FileIdentity trimIdentity;
  private final IncompleteZones incompleteZones;
  private final HistoryIndex index;
  private final IndexKeys keys;
  private final Map<Integer, ZoneChain> chains = new TreeMap<>();

  /** The zones whose released height is not in the log yet. */
  private final Set<Integer> changedZones = new TreeSet<>();

  private long checkpointPosition;
  private volatile TrimPoint trimPoint;

  // Only for the replay at a start.
  private final Map<Integer, DetachedBlocks> detachedBlocks = new HashMap<>();
  private boolean hasUnindexedGap;

  /** Opens the store and replays the end of the log. Damaged files stay where they are. Blocks. */
  public BlockStore(EventLoop loop, Disk disk, NodeId node, Genesis genesis, StoreOptions options) {
    this.loop = loop;
    this.networkId = genesis.computeNetworkId();
    this.emptyBooks = Books.createEmpty(genesis.zones().size());
    this.options = options;
    Disk archiveDirectory = new LazyDirectory(disk, "archive");
    this.logDirectory = new TieredDirectory(disk.openDirectory("blocks"), archiveDirectory);
    ObjectStore bucket = options.sharedArchive();
    this.objects =
        new GuardedObjectStore(
            bucket == null
                ? new DirectoryObjectStore(archiveDirectory, logDirectory::requireMounted)
                : bucket,
            networkId);
    this.archiveName = bucket == null ? "the archive directory" : bucket.toString();
    this.archive = new BlockArchive(objects, options.cacheBytes() / 4);
    FileIdentity identity = WatchtowerStore.getLogIdentity(networkId);
    this.log = RecordLog.openTolerant(loop, logDirectory, identity, options.segmentBytes());
    this.trimIdentity = identity.resolve("trim-of-" + Long.toHexString(log.getId()));
    this.trimPoint = TrimPoint.readNewest(logDirectory, trimIdentity);
    logDirectory.requireAllSegments(log, trimPoint.position());
    this.incompleteZones = new IncompleteZones(disk);
    requireSameArchive();
    // With the new name, later starts do not depend on the archive.
    this.trimPoint = new TrimPoint(trimPoint.position(), trimPoint.heads(), archiveName);
    this.index =
        new HistoryIndex(
            loop,
            new IndexStorage(
                disk.openDirectory("index"),
                options.localIndexBytes(),
                objects,
                "index/" + node,
                identity.resolve("index-of-" + Long.toHexString(log.getId()))));
    this.keys = new IndexKeys(index.getSalt());
    if (index.getCheckpoint().size() == 0) {
      if (logDirectory.isArchiveListed()) {
        // The first release kept a part of its index there.
        Disk oldIndex = archiveDirectory.openDirectory("index");
        oldIndex.listFiles().forEach(oldIndex::delete);
      }
    } else if (IndexBoundary.decode(index.getArchivedBoundary()).position()
        > trimPoint.position()) {
      LOG.error("{} is older than its index, which is built again", logDirectory);
      index.clear();
    } else {
      restoreCheckpoint(CHECKPOINT_CODEC.decode(index.getCheckpoint().array()));
    }
    if (checkpointPosition < trimPoint.position()) {
      skipArchivedBlocks();
    }
    if (trimPoint.position() > 0) {
      trimPoint.writeCopies(logDirectory, trimIdentity); // Repairs a lost copy.
      log.deleteBefore(trimPoint.position());
    }
    replayLog();
    chains.values().forEach(this::finishInterruptedMove);
    index.startMerges();
  }

  /** Refuses a start with another archive, unless the old one has been copied there. */
  private void requireSameArchive() {
    for (ZoneHead head : trimPoint.heads()) {
      int zone = head.block().header().zone();
      if (!trimPoint.archiveName().equals(archiveName)
          && !incompleteZones.containsZone(zone)
          && !archive.hasPack(zone, head.getHeight())) {
        throw new IllegalStateException(
            "%s lacks block %d of zone %d, which this node stored in %s. Copy the objects there, or restore archive.json"
                .formatted(archiveName, head.getHeight(), zone, trimPoint.archiveName()));
      }
    }
  }

  /** The index is lost or older than the log's start. Its repair reads the gap from the archive. */
  private void skipArchivedBlocks() {
    long position = trimPoint.position();
    if (position > log.getEndPosition()) {
      log.skipTo(position);
    }
    chains.clear();
    for (ZoneHead head : trimPoint.heads()) {
      int zone = head.block().header().zone();
      chains.put(zone, new ZoneChain(zone, emptyBooks, head));
    }
    index.resetToArchive(takeCheckpoint(position), createBoundary(position));
  }

  private void restoreCheckpoint(Checkpoint checkpoint) {
    if (checkpoint.position > log.getEndPosition()) {
      LOG.error(
          "{} ends at position {}, but its index at {}",
          logDirectory,
          log.getEndPosition(),
          checkpoint.position);
      log.skipTo(checkpoint.position);
    }
    checkpointPosition = checkpoint.position;
    for (ChainState state : checkpoint.chains) {
      chains.put(state.zone, new ZoneChain(state.zone, emptyBooks, state.released));
      state.unreleased.forEach(this::replayBlockAt);
    }
  }

  private void replayLog() {
    LogCursor cursor = new LogCursor(log, checkpointPosition);
    for (long position; (position = cursor.getPosition()) < log.getEndPosition(); ) {
      byte[] record = cursor.readNext();
      if (record == null) {
        LOG.error(
            "{} has no valid record from position {} to {}",
            logDirectory,
            position,
            cursor.getPosition());
      } else if (LogNote.isNote(record)) {
        replayNote(position, LogNote.decode(record));
      } else {
        replayBlock(position, record);
      }
      if (isFlushDue(cursor.getPosition())
          || (hasUnindexedGap && cursor.getPosition() == log.getEndPosition())) {
        index.flushBlocking(
            takeCheckpoint(cursor.getPosition()),
            createBoundary(cursor.getPosition()),
            !hasUnindexedGap);
        hasUnindexedGap = false;
      }
    }
    detachedBlocks.clear();
  }

  private void replayBlockAt(long position) {
    byte[] record = readBlockRecord(position);
    if (record != null) {
      replayBlock(position, record);
    }
  }

  private byte @Nullable [] readBlockRecord(long position) {
    try {
      byte[] record = log.read(position);
      return LogNote.isNote(record) ? null : record;
    } catch (CorruptDataException e) {
      return null;
    }
  }

  private void replayBlock(long position, byte[] record) {
    BlockHeader header = DecodedBlock.decodeHeader(record).header();
    if (!header.networkId().equals(networkId)) {
      throw new ForeignDataException(
          "the block at position " + position + " of " + logDirectory,
          header.networkId(),
          networkId);
    }
    ZoneChain chain = getChain(header.zone());
    if (header.height() <= chain.getReleasedHeight()) {
      return;
    }
    if (header.height() <= chain.getLastHeight() && chain.containsRecent(BlockId.of(header))) {
      chain.moveUnreleased(header.height(), position);
      return;
    }
    chain.truncateAbove(header.height() - 1);
    if (chain.isExtendedBy(header)) {
      detachedBlocks.remove(header.zone());
      DecodedBlock block = DecodedBlock.decode(record, keys);
      chain.append(new StoredBlock(block, chain.computeBooks(block.proven().getBlock()), position));
      chain.markSynced(block.id());
    } else {
      detachedBlocks
          .computeIfAbsent(header.zone(), _ -> new DetachedBlocks(position))
          .addBlock(header.height(), position);
    }
  }

  private void replayNote(long position, LogNote note) {
    index.addAll(note.indexAt(keys, position));
    if (note instanceof LogNote.Released(int zone, BlockId block)) {
      ZoneChain chain = getChain(zone);
      while (chain.containsRecent(block) && chain.getReleasedHeight() < block.height()) {
        indexNext(chain);
      }
    } else if (note instanceof LogNote.BooksAt books) {
      resumeChain(books, position);
    }
  }

  /**
   * A chain ends at a lost block, and the later ones are copied from the peers again. Once those
   * would exceed a segment, it resumes at {@code books} instead, and the index repair fetches only
   * what was lost.
   */
  private void resumeChain(LogNote.BooksAt books, long position) {
    DetachedBlocks detached = detachedBlocks.get(books.zone());
    if (detached == null) {
      return;
    }
    Long blockPosition = detached.positions.get(books.height());
    detached.positions.headMap(books.height(), true).clear();
    if (blockPosition == null || position - detached.firstPosition < options.segmentBytes()) {
      return;
    }
    byte[] record = readBlockRecord(blockPosition);
    SignedHeader signed = record == null ? null : DecodedBlock.decodeHeader(record);
    if (signed != null && signed.header().booksHash().equals(books.books().computeHash())) {
      chains.put(
          books.zone(),
          new ZoneChain(books.zone(), emptyBooks, new ZoneHead(signed, books.books())));
      hasUnindexedGap = true;
      detachedBlocks.remove(books.zone());
      detached.positions.values().forEach(this::replayBlockAt);
    }
  }

  public ZoneChain getChain(int zone) {
    return chains.computeIfAbsent(zone, _ -> new ZoneChain(zone, emptyBooks, null));
  }

  public Hash getNetworkId() {
    return networkId;
  }

  /** Returns every zone's books before its first block. */
  public Books getEmptyBooks() {
    return emptyBooks;
  }

  public IndexKeys getKeys() {
    return keys;
  }

  public RecordLog getLog() {
    return log;
  }

  public GuardedObjectStore getObjects() {
    return objects;
  }

  public BlockArchive getArchive() {
    return archive;
  }

  public IncompleteZones getIncompleteZones() {
    return incompleteZones;
  }

  /** Thread-safe. It changes before the segments below it are deleted. */
  public TrimPoint getTrimPoint() {
    return trimPoint;
  }

  /** Returns the zones that may have blocks in the log, whether or not they are still assigned. */
  public List<Integer> listZones() {
    return List.copyOf(chains.keySet());
  }

  /**
   * Appends again the unreleased blocks of each chain that has one below {@code position}, so that
   * a dead zone does not hold the log's start back.
   */
  public void moveUnreleasedBlocks(long position) {
    for (ZoneChain chain : chains.values()) {
      if (chain.listUnreleased(0).stream().anyMatch(stored -> stored.position() < position)) {
        moveBlocks(chain);
      }
    }
  }

  /** A chain's positions must ascend with its heights. */
  private void finishInterruptedMove(ZoneChain chain) {
    List<Long> positions = chain.listUnreleased(0).stream().map(StoredBlock::position).toList();
    if (!positions.equals(positions.stream().sorted().toList())) {
      moveBlocks(chain);
    }
  }

  private void moveBlocks(ZoneChain chain) {
    for (StoredBlock stored : List.copyOf(chain.listUnreleased(0))) {
      chain.moveUnreleased(stored.block().id().height(), appendRecords(stored.block()));
    }
  }

  /** Deletes the segments below {@code position}, whose blocks are archived up to {@code heads}. */
  public void trimLog(long position, List<ZoneHead> heads, Runnable onDone) {
    TrimPoint point = new TrimPoint(position, heads, archiveName);
    loop.runBlocking(
        () -> {
          logDirectory.markArchiveUsed();
          point.writeCopies(logDirectory, trimIdentity);
        },
        () -> {
          trimPoint = point;
          log.deleteBefore(point.position());
          onDone.run();
        });
  }

  public HistoryIndex getIndex() {
    return index;
  }

  /** Returns false while the disk is too far behind to take another block. */
  public boolean hasCapacity() {
    return log.getUnsyncedBytes() < MAX_UNSYNCED_BYTES
        && index.getUnflushedCount() < MAX_FLUSH_BACKLOG * options.flushRecords();
  }

  /**
   * Appends {@code block}, which extends {@code chain}. It is durable after the log's next flush.
   *
   * @throws VerificationException if its books are wrong
   */
  public void appendBlock(ZoneChain chain, DecodedBlock block) {
    Books books = chain.computeBooks(block.proven().getBlock());
    chain.append(new StoredBlock(block, books, appendRecords(block)));
  }

  private long appendRecords(DecodedBlock block) {
    long position = log.append(block.payload().array());
    log.append(block.outlineNote().array());
    return position;
  }

  /** Releases and indexes the oldest unreleased block of {@code chain}. */
  public ProvenBlock releaseNext(ZoneChain chain) {
    StoredBlock stored = indexNext(chain);
    changedZones.add(chain.getZone());
    if (chain.getReleasedHeight() % BOOKS_INTERVAL == 0) {
      appendNote(new LogNote.BooksAt(chain.getZone(), chain.getReleasedHeight(), stored.books()));
    }
    flushIndexIfDue();
    return stored.block().proven();
  }

  /** Stores copies of released blocks whose records are unreadable. */
  public void replaceBlocks(List<DecodedBlock> blocks) {
    for (DecodedBlock block : blocks) {
      appendNote(
          new LogNote.Replacement(
              block.proven().getHeader().zone(), block.id().height(), block.payload()));
    }
    log.flush(() -> {});
  }

  /** Logs the released heights, which need no sync of their own: peers would repeat them. */
  public void tick() {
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

  /** Appends and indexes {@code note}. It is durable after the log's next flush. */
  public void appendNote(LogNote note) {
    index.addAll(note.indexAt(keys, log.append(note.encode())));
  }

  private StoredBlock indexNext(ZoneChain chain) {
    StoredBlock stored = chain.releaseNext();
    index.addAll(stored.block().indexAt(keys, stored.position()));
    return stored;
  }

  private void flushIndexIfDue() {
    if (!index.isFlushing() && isFlushDue(log.getEndPosition())) {
      logReleasedHeights(); // A rebuild of the index reads the log alone.
      long position = log.getEndPosition();
      index.startFlush(takeCheckpoint(position), createBoundary(position), log::flush);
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
    return new Bytes(CHECKPOINT_CODEC.encode(new Checkpoint(position, states)));
  }

  private Bytes createBoundary(long position) {
    long unindexedPosition = position;
    List<LogNote.Released> heads = new ArrayList<>();
    for (ZoneChain chain : chains.values()) {
      heads.add(new LogNote.Released(chain.getZone(), chain.getReleasedId()));
      for (StoredBlock stored : chain.listUnreleased(0)) {
        unindexedPosition = Math.min(unindexedPosition, stored.position());
      }
    }
    for (DetachedBlocks detached : detachedBlocks.values()) {
      unindexedPosition = Math.min(unindexedPosition, detached.firstPosition);
    }
    return new IndexBoundary(position, unindexedPosition, heads).encode();
  }
}
