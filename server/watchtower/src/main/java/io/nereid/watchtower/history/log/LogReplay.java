package io.nereid.watchtower.history.log;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.runtime.disk.LogCursor;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.acceptor.LogCheckpoint;
import io.nereid.watchtower.acceptor.ZoneChain;
import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.block.BlockLocation;
import io.nereid.watchtower.block.BlockRecord;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.index.HistoryIndex;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At a start, rebuilds the chains and the index's newest records from the index's checkpoint and
 * the rest of the log. Calls block.
 */
final class LogReplay {
  static final Codec<LogCheckpoint> CHECKPOINT_CODEC = Codec.of(LogCheckpoint.class).withVersion(2);

  private static final Logger LOG = LoggerFactory.getLogger(LogReplay.class);

  private final RecordLog log;
  private final Disk logDirectory;
  private final HistoryIndex index;
  private final IndexKeys keys;
  private final Hash networkId;
  private final Books emptyBooks;
  private final StoreOptions options;
  private final Map<Integer, ZoneChain> chains = new TreeMap<>();
  private final Map<Integer, DetachedBlocks> detachedBlocks = new HashMap<>();
  private long checkpointPosition;
  private boolean hasUnindexedGap;

  LogReplay(
      RecordLog log, Disk logDirectory, HistoryIndex index, Genesis genesis, StoreOptions options) {
    this.log = log;
    this.logDirectory = logDirectory;
    this.index = index;
    this.keys = new IndexKeys(index.getSalt());
    this.networkId = genesis.computeNetworkId();
    this.emptyBooks = Books.createEmpty(genesis.zones().size());
    this.options = options;
  }

  /** Returns the chains of {@code assignedZones} and of the other zones in the log. */
  Collection<ZoneChain> replayChains(TrimPoint trimPoint, List<Integer> assignedZones) {
    if (index.getCheckpoint().size() > 0) {
      if (IndexBoundary.decode(index.getArchivedBoundary()).position() > trimPoint.position()) {
        LOG.error("{} is older than its index, which is built again", logDirectory);
        index.clear();
      } else {
        restoreCheckpoint(CHECKPOINT_CODEC.decode(index.getCheckpoint().array()));
      }
    }
    if (checkpointPosition < trimPoint.position()) {
      skipArchivedBlocks(trimPoint);
    }
    replayLog();
    assignedZones.forEach(this::getChain);
    return chains.values();
  }

  long getCheckpointPosition() {
    return checkpointPosition;
  }

  /** The index is lost or older than the log's start. Its repair reads the gap from the archive. */
  private void skipArchivedBlocks(TrimPoint trimPoint) {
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

  private void restoreCheckpoint(LogCheckpoint checkpoint) {
    if (checkpoint.position() > log.getEndPosition()) {
      LOG.error(
          "{} ends at position {}, but its index at {}",
          logDirectory,
          log.getEndPosition(),
          checkpoint.position());
      log.skipTo(checkpoint.position());
    }
    checkpointPosition = checkpoint.position();
    for (LogCheckpoint.ChainState state : checkpoint.chains()) {
      chains.put(state.zone(), new ZoneChain(state.zone(), emptyBooks, state.released()));
      state.unreleased().forEach(this::replayBlockAt);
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
      if (options.isFlushDue(index.getUnflushedCount(), cursor.getPosition() - checkpointPosition)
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
    BlockHeader header = BlockRecord.decodeHeader(record).header();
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
      chain.moveUnreleased(header.height(), BlockLocation.of(position, record));
      return;
    }
    chain.truncateAbove(header.height() - 1);
    byte[] payload = chain.isExtendedBy(header) ? BlockRecord.findPayload(log, record) : null;
    if (payload != null) {
      detachedBlocks.remove(header.zone());
      DecodedBlock block = DecodedBlock.decode(payload);
      chain.append(
          new StoredBlock(
              block,
              chain.computeBooks(block.proven().getBlock()),
              BlockLocation.of(position, record)));
      chain.markSynced(block.id());
    } else {
      detachedBlocks
          .computeIfAbsent(header.zone(), _ -> new DetachedBlocks(position))
          .addBlock(header.height(), position);
    }
  }

  private void replayNote(long position, LogNote note) {
    index.addAll(NoteIndexer.indexNote(keys, note, position));
    if (note instanceof LogNote.Released(int zone, BlockId block)) {
      ZoneChain chain = getChain(zone);
      while (chain.containsRecent(block) && chain.getReleasedHeight() < block.height()) {
        StoredBlock stored = chain.releaseNext();
        index.addAll(BlockIndexer.indexBlock(keys, stored.getSignedBlock(), stored.location()));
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
    SignedHeader signed = record == null ? null : BlockRecord.decodeHeader(record);
    if (signed != null && signed.header().booksHash().equals(books.books().computeHash())) {
      chains.put(
          books.zone(),
          new ZoneChain(books.zone(), emptyBooks, new ZoneHead(signed, books.books())));
      hasUnindexedGap = true;
      detachedBlocks.remove(books.zone());
      detached.positions.values().forEach(this::replayBlockAt);
    }
  }

  private ZoneChain getChain(int zone) {
    return chains.computeIfAbsent(zone, _ -> new ZoneChain(zone, emptyBooks, null));
  }

  private Bytes takeCheckpoint(long position) {
    checkpointPosition = position;
    return new Bytes(CHECKPOINT_CODEC.encode(LogCheckpoint.of(position, chains.values())));
  }

  private Bytes createBoundary(long position) {
    long detachedPosition =
        detachedBlocks.values().stream()
            .mapToLong(detached -> detached.firstPosition)
            .min()
            .orElse(position);
    return IndexBoundary.of(LogCheckpoint.of(position, chains.values()), detachedPosition).encode();
  }
}
