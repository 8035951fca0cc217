package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksAccumulator;
import io.nereid.protocol.block.BooksHasher;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.watchtower.block.BlockBatches;
import io.nereid.watchtower.block.BlockLocation;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.HashWindow;
import io.nereid.watchtower.block.ZoneHead;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The end of one zone's chain: its newest released block, and the blocks after it, which may still
 * be truncated. It does no I/O. The replay at a start builds it, and then the acceptor owns it.
 */
public final class ZoneChain {
  /** How many released blocks are recognized by their hashes. */
  public static final int RECENT_HASH_COUNT = 256;

  /** A block in the log. */
  public record StoredBlock(DecodedBlock block, Books books, BlockLocation location) {
    public long getPosition() {
      return location.position();
    }

    public SignedBlock getSignedBlock() {
      return block.proven().getBlock();
    }

    public ZoneHead toHead() {
      return new ZoneHead(block.getSignedHeader(), books);
    }
  }

  private final int zone;
  private final Books emptyBooks;
  private final BooksHasher booksHasher = new BooksHasher();
  private final NavigableMap<Long, StoredBlock> unreleased = new TreeMap<>();
  private final HashWindow releasedHashes;
  private @Nullable ZoneHead releasedHead;
  private BlockId releasedId = BlockId.EMPTY_CHAIN;
  private long syncedHeight;
  private long unreleasedBytes;

  public ZoneChain(int zone, Books emptyBooks, @Nullable ZoneHead releasedHead) {
    this.zone = zone;
    this.emptyBooks = emptyBooks;
    this.releasedHead = releasedHead;
    if (releasedHead != null) {
      releasedId = BlockId.of(releasedHead.block().header());
      syncedHeight = releasedId.height();
    }
    releasedHashes = new HashWindow(releasedId.height(), releasedId.hash());
  }

  public int getZone() {
    return zone;
  }

  public @Nullable ZoneHead getReleasedHead() {
    return releasedHead;
  }

  public BlockId getReleasedId() {
    return releasedId;
  }

  public long getReleasedHeight() {
    return releasedId.height();
  }

  public BlockId getLastId() {
    return unreleased.isEmpty() ? releasedId : unreleased.lastEntry().getValue().block.id();
  }

  public long getLastHeight() {
    return releasedId.height() + unreleased.size();
  }

  /** Returns the key generation of the last block, or 0 if the chain is empty. */
  public int getLastGeneration() {
    SignedHeader last = findHeader(getLastHeight());
    return last == null ? 0 : last.header().generation();
  }

  public long getSyncedHeight() {
    return syncedHeight;
  }

  public BlockId getSyncedId() {
    return Objects.requireNonNull(findId(syncedHeight));
  }

  public long getUnreleasedBytes() {
    return unreleasedBytes;
  }

  public Collection<StoredBlock> listUnreleased(long fromHeight) {
    return unreleased.tailMap(fromHeight, true).values();
  }

  public List<Long> listUnreleasedPositions() {
    return unreleased.values().stream().map(StoredBlock::getPosition).toList();
  }

  /** Returns as many of the unreleased blocks in the inclusive range as one message may hold. */
  public List<DecodedBlock> listUnreleasedBatch(long fromHeight, long toHeight) {
    List<DecodedBlock> blocks = new ArrayList<>();
    long byteCount = 0;
    for (StoredBlock stored : listUnreleased(fromHeight)) {
      int size = stored.block.payload().size();
      if (stored.block.id().height() > toHeight
          || !BlockBatches.hasCapacity(blocks.size(), byteCount, size)) {
        break;
      }
      blocks.add(stored.block);
      byteCount += size;
    }
    return blocks;
  }

  public @Nullable StoredBlock findUnreleased(BlockId id) {
    return containsRecent(id) ? unreleased.get(id.height()) : null;
  }

  /**
   * Returns the header of the newest released block or a later one, or null for any other height.
   */
  public @Nullable SignedHeader findHeader(long height) {
    if (height == releasedId.height()) {
      return releasedHead == null ? null : releasedHead.block();
    }
    StoredBlock stored = unreleased.get(height);
    return stored == null ? null : stored.block.getSignedHeader();
  }

  /** Returns the id of a recent or unsynced block, or null for any other height. */
  public @Nullable BlockId findId(long height) {
    if (height > releasedId.height()) {
      StoredBlock stored = unreleased.get(height);
      return stored == null ? null : stored.block.id();
    }
    if (height == releasedId.height()) {
      return releasedId;
    }
    Hash hash = releasedHashes.findHash(height);
    return height == 0 ? BlockId.EMPTY_CHAIN : hash == null ? null : new BlockId(height, hash);
  }

  public boolean containsRecent(BlockId id) {
    return id.equals(findId(id.height()));
  }

  Books getLastBooks() {
    return !unreleased.isEmpty()
        ? unreleased.lastEntry().getValue().books
        : releasedHead == null ? emptyBooks : releasedHead.books();
  }

  public boolean isExtendedBy(BlockHeader header) {
    BlockId last = getLastId();
    return header.height() == last.height() + 1 && header.priorHash().equals(last.hash());
  }

  /**
   * Returns the books after {@code block}, which extends this chain.
   *
   * @throws VerificationException if they are not the books that its header names
   */
  public Books computeBooks(SignedBlock block) {
    BooksAccumulator accumulator = new BooksAccumulator(getLastBooks());
    block.entries().forEach(accumulator::apply);
    Books books = accumulator.toBooks();
    if (!booksHasher.computeHash(books).equals(block.header().booksHash())) {
      throw new VerificationException(
          "books_hash of block " + block.header().height() + " does not follow from its entries");
    }
    return books;
  }

  public void append(StoredBlock stored) {
    BlockId id = stored.block.id();
    unreleased.put(id.height(), stored);
    unreleasedBytes += stored.block.payload().size();
  }

  /** Notes that the log holds a copy of the unreleased block {@code height} at {@code location}. */
  public void moveUnreleased(long height, BlockLocation location) {
    unreleased.computeIfPresent(
        height, (_, stored) -> new StoredBlock(stored.block, stored.books, location));
  }

  /** Notes that the log is durable up to {@code id}, unless that block has been truncated. */
  public void markSynced(BlockId id) {
    if (id.height() > syncedHeight && containsRecent(id)) {
      syncedHeight = id.height();
    }
  }

  /** Releases the oldest unreleased block. */
  public StoredBlock releaseNext() {
    StoredBlock stored = unreleased.pollFirstEntry().getValue();
    unreleasedBytes -= stored.block.payload().size();
    releasedHead = stored.toHead();
    releasedId = stored.block.id();
    releasedHashes.append(releasedId.hash());
    releasedHashes.removeBelow(Math.min(syncedHeight, releasedId.height()) - RECENT_HASH_COUNT);
    return stored;
  }

  /** Drops the blocks above {@code height}, which is at least the released height. */
  public void truncateAbove(long height) {
    while (!unreleased.isEmpty() && unreleased.lastKey() > height) {
      StoredBlock stored = unreleased.pollLastEntry().getValue();
      unreleasedBytes -= stored.block.payload().size();
    }
    syncedHeight = Math.min(syncedHeight, getLastHeight());
  }
}
