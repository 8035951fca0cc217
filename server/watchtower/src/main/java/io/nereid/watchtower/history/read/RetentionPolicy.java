package io.nereid.watchtower.history.read;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.watchtower.archive.EncodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.log.IndexBoundary;
import io.nereid.watchtower.history.log.IndexKeys;
import io.nereid.watchtower.history.log.IndexKeys.Kind;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.index.IndexKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what stays in the log when its segment is deleted, so that exits, link recovery and
 * rebuilds do not need the archive. Calls block.
 */
public final class RetentionPolicy {
  private final BlockReader blocks;
  private final HistoryReader history;
  private final IndexKeys keys;
  private final List<Integer> storedZones;
  private final int zoneCount;
  private final long firstRetainedHeight;
  private final int recentSourceCount;
  private final Map<IndexKey, Long> lastSequences = new HashMap<>();

  /** By a chain's key, the newest of its entries that a lookup has found. */
  private final Map<IndexKey, IndexEntry> knownEntries = new HashMap<>();

  /** The blocks from {@code firstRetainedHeight} on are retained whatever they hold. */
  public RetentionPolicy(BlockReader blocks, StoreContext context, long firstRetainedHeight) {
    this(blocks, context, firstRetainedHeight, Long.MAX_VALUE);
  }

  /**
   * Finds the successors of entries faster if they lie just below the log's {@code endPosition}.
   */
  public RetentionPolicy(
      BlockReader blocks, StoreContext context, long firstRetainedHeight, long endPosition) {
    this.blocks = blocks;
    this.history = new HistoryReader(blocks, context);
    this.keys = blocks.keys;
    this.storedZones = context.topology().listAssignedZones(context.getNetwork().getLocalNode());
    this.zoneCount = context.topology().zoneWatchtowers().size();
    this.firstRetainedHeight = firstRetainedHeight;
    this.recentSourceCount =
        blocks.index.countRecentSources(
            boundary -> IndexBoundary.decode(boundary).position() <= endPosition);
  }

  /**
   * Returns those of the block's entries that end a chain, or a copy of it if all of it is needed.
   * A copy lacks the countersignatures of its debits, so the settled ones accompany it.
   */
  public List<LogNote> listRetainedNotes(SignedBlock block, Bytes payload) {
    long height = block.header().height();
    boolean isCopied =
        height >= firstRetainedHeight || block.entries().stream().anyMatch(this::isUnconfirmed);
    List<LogNote> notes = new ArrayList<>();
    if (isCopied) {
      notes.add(new LogNote.Replacement(blocks.zone, height, payload));
    }
    notes.addAll(listEvidence(block, isCopied, _ -> true));
    return notes;
  }

  /**
   * Returns the retained notes of the archived block {@code height} that the log has lost. A credit
   * alone does not call for a copy: while the sender's zone is still being copied, every credit
   * from it counts as unconfirmed.
   */
  public List<LogNote> listMissingNotes(long height) {
    SignedBlock block = blocks.readBlock(height).getBlock();
    boolean isCopied = blocks.findReplacement(height) != null;
    List<LogNote> notes = new ArrayList<>();
    if (!isCopied
        && (height >= firstRetainedHeight
            || block.entries().stream()
                .anyMatch(entry -> entry instanceof Entry.Debit && isUnconfirmed(entry)))) {
      isCopied = true;
      notes.add(new LogNote.Replacement(blocks.zone, height, EncodedBlock.encode(block).payload()));
    }
    notes.addAll(listEvidence(block, isCopied, last -> blocks.findRetainedEvidence(last) == null));
    return notes;
  }

  private List<LogNote> listEvidence(
      SignedBlock block, boolean isCopied, Predicate<IndexEntry> isSelected) {
    long height = block.header().height();
    List<LogNote> notes = new ArrayList<>();
    for (int index = 0; index < block.entries().size(); index++) {
      Entry entry = block.entries().get(index);
      IndexKey key = isCopied && !isConfirmedDebit(entry) ? null : findChainKey(entry);
      IndexEntry last = key == null ? null : findIfLast(key, height, index);
      if (last != null && isSelected.test(last)) {
        try {
          notes.add(
              entry instanceof Entry.Debit
                  ? new LogNote.LatestState(history.readState(last))
                  : new LogNote.LatestCredit(history.readCredit(last)));
        } catch (MalformedException | VerificationException e) {
          // Only a stolen key signs an entry with an invalid proof. It remains in the archive.
        } catch (BlockReader.CorruptBlockException e) {
          // No peer repairs a zone that has moved away, and nobody reads its evidence here.
          if (storedZones.contains(blocks.zone)) {
            throw e;
          }
        }
      }
    }
    return notes;
  }

  /** Returns whether {@code note} holds the entry that still ends its chain. */
  public boolean isLatest(LogNote.Evidence note) {
    IndexKey key =
        switch (note) {
          case LogNote.LatestState(StateRecord state) ->
              keys.getChannelKey(Kind.STATES, state.terms().sender(), null);
          case LogNote.LatestCredit(CreditRecord credit) ->
              keys.getChannelKey(Kind.CREDITS, credit.credit().state().channel(), null);
        };
    return findIfLast(key, note.getInclusion().header().height(), note.getInclusion().index())
        != null;
  }

  /** Returns the index keys of this zone's links, each with its first unconfirmed sequence. */
  public Map<IndexKey, Long> findUnconfirmedLinkStarts() {
    Map<IndexKey, Long> starts = new HashMap<>();
    for (int peerZone = 0; peerZone < zoneCount; peerZone++) {
      starts.put(
          keys.getZoneKey(Kind.LINK_DEBITS, blocks.zone, peerZone),
          findLinkCursor(blocks.zone, peerZone) + 1);
      if (storedZones.contains(peerZone)) {
        starts.put(
            keys.getZoneKey(Kind.LINK_CREDITS, blocks.zone, peerZone),
            findLinkCursor(peerZone, blocks.zone) + 1);
      }
    }
    return starts;
  }

  private @Nullable IndexKey findChainKey(Entry entry) {
    return switch (entry) {
      case Entry.Debit debit ->
          keys.getChannelKey(Kind.STATES, debit.transfer().terms().sender(), null);
      case Entry.Credit credit ->
          keys.getChannelKey(Kind.CREDITS, credit.transfer().terms().recipient(), null);
      case Entry.LedgerCredit credit ->
          keys.getChannelKey(Kind.CREDITS, credit.event().channel(), null);
      default -> null;
    };
  }

  private boolean isConfirmedDebit(Entry entry) {
    return entry instanceof Entry.Debit debit
        && debit.linkSequence() > 0
        && !debit.transfer().terms().isWithdrawal()
        && !isUnconfirmed(entry);
  }

  /** Whether the sender's zone lacks a credit is known only if this watchtower stores that zone. */
  private boolean isUnconfirmed(Entry entry) {
    if (entry instanceof Entry.Debit debit && debit.linkSequence() > 0) {
      Transfer terms = debit.transfer().terms();
      return !terms.isWithdrawal()
          && debit.linkSequence() > findLinkCursor(blocks.zone, terms.recipient().zone());
    }
    if (entry instanceof Entry.Credit credit && credit.linkSequence() > 0) {
      int senderZone = credit.transfer().terms().sender().zone();
      return storedZones.contains(senderZone)
          && credit.linkSequence() > findLinkCursor(senderZone, blocks.zone);
    }
    return false;
  }

  private long findLinkCursor(int senderZone, int recipientZone) {
    return Math.max(
        findLastSequence(keys.getZoneKey(Kind.CONFIRMATIONS, senderZone, recipientZone)),
        findLastSequence(keys.getZoneKey(Kind.DELIVERIES, senderZone, recipientZone)));
  }

  /** Returns the index entry at the given position, if it ends the chain of {@code key}. */
  private @Nullable IndexEntry findIfLast(IndexKey key, long height, int entryIndex) {
    Predicate<IndexEntry> isLater =
        it -> it.location() > height || (it.location() == height && it.offset() > entryIndex);
    IndexEntry entry =
        knownEntries.compute(
            key,
            (_, known) ->
                known != null && isLater.test(known)
                    ? known
                    : blocks.index.findLastOrSufficient(key, recentSourceCount, isLater));
    return entry != null && entry.location() == height && entry.offset() == entryIndex
        ? entry
        : null;
  }

  private long findLastSequence(IndexKey key) {
    return lastSequences.computeIfAbsent(
        key,
        _ -> {
          IndexEntry last = blocks.index.findLast(key);
          return last == null ? 0 : last.sequence();
        });
  }
}
