package io.nereid.watchtower.history.trim;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksAccumulator;
import io.nereid.protocol.block.BooksHasher;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.watchtower.archive.BlockArchive;
import io.nereid.watchtower.archive.EncodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.log.IncompleteZones;
import io.nereid.watchtower.history.read.BlockReader;
import io.nereid.watchtower.history.read.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Archives one zone's released blocks below a log position, and verifies them against their
 * headers.
 */
final class ZoneTrimTask implements TrimTask {
  private final int zone;
  private final Books emptyBooks;
  private final long endPosition;
  private final BlockArchive archive;
  private final BooksHasher booksHasher = new BooksHasher();
  private final IncompleteZones incompleteZones;

  /** The end of the chain if the zone has moved to other watchtowers, or else null. */
  private final @Nullable ZoneHead movedHead;

  private @Nullable ZoneHead head;
  private boolean isComplete;

  ZoneTrimTask(HistoryStore store, int zone, boolean isAssigned, long endPosition) {
    this.incompleteZones = store.getIncompleteZones();
    this.movedHead = isAssigned ? null : store.findReleasedHead(zone);
    this.zone = zone;
    this.emptyBooks = store.getEmptyBooks();
    this.endPosition = endPosition;
    this.archive = store.getArchive();
    this.head = store.getTrimPoint().findHead(zone);
  }

  /** Returns the last archived block. */
  @Nullable ZoneHead getHead() {
    return head;
  }

  @Override
  public boolean isComplete() {
    return isComplete;
  }

  @Override
  public List<LogNote> runStep(
      IntFunction<BlockReader> readers, IntFunction<RetentionPolicy> policies) {
    if (movedHead == null || !incompleteZones.containsZone(zone)) {
      try {
        return archiveBlocks(readers.apply(zone), policies);
      } catch (BlockReader.CorruptBlockException e) {
        if (movedHead == null) {
          throw e;
        }
        incompleteZones.addZone(zone);
      }
    }
    // The remaining blocks count as archived and lost, so they are fetched if the zone returns.
    head = movedHead;
    isComplete = true;
    return List.of();
  }

  private List<LogNote> archiveBlocks(BlockReader reader, IntFunction<RetentionPolicy> policies) {
    long firstHeight = head == null ? 1 : head.getHeight() + 1;
    long endHeight = reader.findFirstHeightAt(endPosition);
    List<Bytes> payloads = new ArrayList<>();
    while (firstHeight + payloads.size() < endHeight && reader.getReadBytes() < STEP_BYTES) {
      List<Bytes> batch = reader.readPayloads(firstHeight + payloads.size(), endHeight - 1);
      VerificationException.require(
          !batch.isEmpty(),
          "the index lacks block %s of zone %s",
          firstHeight + payloads.size(),
          zone);
      payloads.addAll(batch);
    }
    RetentionPolicy policy = policies.apply(zone);
    List<LogNote> notes = new ArrayList<>();
    ZoneHead newHead = head;
    List<EncodedBlock> blocks = payloads.stream().map(EncodedBlock::wrap).toList();
    // First, so that an outage repeats little work.
    archive.storeBlocks(blocks);
    for (EncodedBlock encoded : blocks) {
      SignedBlock block = encoded.decode();
      newHead = verifyBlock(newHead, block);
      notes.addAll(policy.listRetainedNotes(block, encoded.payload()));
    }
    head = newHead;
    isComplete = firstHeight + payloads.size() >= endHeight;
    return notes;
  }

  /** Recomputes the hashes of the books and the prior block. The archive has checked the third. */
  private ZoneHead verifyBlock(@Nullable ZoneHead prior, SignedBlock block) {
    BlockHeader header = block.header();
    BooksAccumulator accumulator = new BooksAccumulator(prior == null ? emptyBooks : prior.books());
    block.entries().forEach(accumulator::apply);
    Books books = accumulator.toBooks();
    VerificationException.require(
        header.priorHash().equals(prior == null ? Hash.ZERO : prior.block().header().computeHash())
            && header.booksHash().equals(booksHasher.computeHash(books)),
        "block %s of zone %s does not extend the archived chain",
        header.height(),
        zone);
    return new ZoneHead(block.signedHeader(), books);
  }
}
