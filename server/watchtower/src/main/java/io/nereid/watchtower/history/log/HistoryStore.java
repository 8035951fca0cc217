package io.nereid.watchtower.history.log;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.BlockAcceptor;
import io.nereid.watchtower.acceptor.LogCheckpoint;
import io.nereid.watchtower.acceptor.LogEvent;
import io.nereid.watchtower.acceptor.ZoneChain;
import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.archive.BlockArchive;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.archive.GuardedObjectStore;
import io.nereid.watchtower.archive.ObjectStore;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.index.HistoryIndex;
import io.nereid.watchtower.index.IndexStorage;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A watchtower's files: the block log, which the acceptor writes, the index of its released blocks,
 * and the archive. Only released blocks are indexed, so the index never deletes. Owned by history's
 * loop.
 */
public final class HistoryStore {
  /** Creates the owner of the log's writes, and of the chains at the log's end. */
  public interface AcceptorFactory {
    BlockAcceptor createAcceptor(RecordLog log, Collection<ZoneChain> chains);
  }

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
  private final BlockAcceptor acceptor;

  /** The zones that may have blocks in the log, whether or not they are still assigned. */
  private final List<Integer> zones;

  private final Map<Integer, ZoneHead> releasedHeads = new HashMap<>();
  private long checkpointPosition;
  private boolean awaitsCheckpoint;
  private boolean isIndexFull;
  private volatile TrimPoint trimPoint;

  /** Opens the store and replays the end of the log. Damaged files stay where they are. Blocks. */
  public HistoryStore(
      Environment environment,
      EventLoop acceptorLoop,
      Genesis genesis,
      List<Integer> assignedZones,
      StoreOptions options,
      AcceptorFactory acceptorFactory) {
    Disk disk = environment.disk();
    NodeId node = environment.network().getLocalNode();
    IncompleteZones.resetReturnedZones(disk, assignedZones);
    this.loop = environment.loop();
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
    FileIdentity identity = getLogIdentity(networkId);
    this.log = RecordLog.openTolerant(acceptorLoop, logDirectory, identity, options.segmentBytes());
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
    if (index.getCheckpoint().size() == 0 && logDirectory.isArchiveListed()) {
      // The first release kept a part of its index there.
      Disk oldIndex = archiveDirectory.openDirectory("index");
      oldIndex.listFiles().forEach(oldIndex::delete);
    }
    LogReplay replay = new LogReplay(log, logDirectory, index, genesis, options);
    Collection<ZoneChain> chains = replay.replayChains(trimPoint, assignedZones);
    this.checkpointPosition = replay.getCheckpointPosition();
    this.zones = chains.stream().map(ZoneChain::getZone).toList();
    for (ZoneChain chain : chains) {
      ZoneHead head = chain.getReleasedHead();
      if (head != null) {
        releasedHeads.put(chain.getZone(), head);
      }
    }
    this.acceptor = acceptorFactory.createAcceptor(log, chains);
    if (trimPoint.position() > 0) {
      trimPoint.writeCopies(logDirectory, trimIdentity); // Repairs a lost copy.
      acceptor.deleteLogBefore(trimPoint.position());
    }
    index.startMerges();
  }

  /** The identity names no node, so that any watchtower's backup can be restored on another. */
  public static FileIdentity getLogIdentity(Hash networkId) {
    return new FileIdentity(networkId, "watchtower/blocks");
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

  /** Returns the newest indexed block of {@code zone}, or null if there is none. */
  public @Nullable ZoneHead findReleasedHead(int zone) {
    return releasedHeads.get(zone);
  }

  public BlockAcceptor getAcceptor() {
    return acceptor;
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

  /** Returns the log, for reads only. */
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
    return zones;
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
          acceptor.deleteLogBefore(point.position());
          onDone.run();
        });
  }

  public HistoryIndex getIndex() {
    return index;
  }

  /** Stores copies of released blocks whose records are unreadable. */
  public void replaceBlocks(List<DecodedBlock> blocks) {
    for (DecodedBlock block : blocks) {
      appendNote(
          new LogNote.Replacement(
              block.proven().getHeader().zone(), block.id().height(), block.payload()));
    }
    flushLog(() -> {});
  }

  /** Returns false while the disk or the index is too far behind to take more notes. */
  public boolean hasCapacity() {
    return log.getUnsyncedBytes() < WatchtowerLimits.MAX_UNSYNCED_BYTES && !isIndexFull;
  }

  /**
   * Appends {@code note}, and returns its size. It is indexed and durable after the next {@link
   * #flushLog}.
   */
  public int appendNote(LogNote note) {
    return acceptor.appendNote(note);
  }

  /** Runs {@code callback} once every earlier note is indexed and durable. */
  public void flushLog(Runnable callback) {
    acceptor.flushLog(callback);
  }

  /** Indexes the acceptor's next changes of the log. */
  public void applyEvents(List<LogEvent> events) {
    for (LogEvent event : events) {
      switch (event) {
        case LogEvent.BlockReleased(StoredBlock stored) -> {
          index.addAll(BlockIndexer.indexBlock(keys, stored.getSignedBlock(), stored.location()));
          releasedHeads.put(stored.block().proven().getHeader().zone(), stored.toHead());
        }
        case LogEvent.NoteAppended(LogNote note, long position) ->
            index.addAll(NoteIndexer.indexNote(keys, note, position));
        case LogEvent.CheckpointTaken(LogCheckpoint checkpoint) -> flushIndex(checkpoint);
      }
    }
    checkIndexBacklog();
  }

  /** Starts a flush of the index that is due, and holds new blocks back while flushes lag. */
  public void checkIndexBacklog() {
    int recordCount = index.getUnflushedCount();
    if (!awaitsCheckpoint
        && !index.isFlushing()
        && options.isFlushDue(recordCount, log.getEndPosition() - checkpointPosition)) {
      awaitsCheckpoint = true;
      acceptor.requestCheckpoint();
    }
    boolean isFull = recordCount >= WatchtowerLimits.MAX_FLUSH_BACKLOG * options.flushRecords();
    if (isFull != isIndexFull) {
      isIndexFull = isFull;
      acceptor.setIndexFull(isFull);
    }
  }

  private void flushIndex(LogCheckpoint checkpoint) {
    awaitsCheckpoint = false;
    checkpointPosition = checkpoint.position();
    index.startFlush(
        new Bytes(LogReplay.CHECKPOINT_CODEC.encode(checkpoint)),
        IndexBoundary.of(checkpoint, checkpointPosition).encode(),
        this::flushLog);
  }
}
