package io.nereid.watchtower.history.read;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.ProvenEntries;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.log.IndexKeys;
import io.nereid.watchtower.history.log.IndexKeys.Kind;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.index.IndexKey;
import io.nereid.watchtower.index.IndexView;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers history queries from the index and the blocks that it names. */
public final class HistoryReader implements ZoneHistory {
  /** Each page of debits costs its duty a round trip through a ledger block. */
  private static final int MIN_DEBIT_BLOCKS = 8;

  private static final int MAX_SEGMENTS = 1_024;
  private static final int MAX_SEGMENT_TRANSFERS = 4_096;

  private final EventLoop loop;
  private final BlockReader blocks;
  private final SegmentCache segments;
  private final IndexView index;
  private final IndexKeys keys;

  private final int zone;
  private final StoreContext context;

  public HistoryReader(BlockReader blocks, StoreContext context) {
    this.loop = context.environment().loop();
    this.blocks = blocks;
    this.index = blocks.index;
    this.keys = blocks.keys;
    this.zone = blocks.zone;
    this.context = context;
    this.segments = context.reads().getSegmentCache();
  }

  @Override
  public @Nullable Position findTransfer(Hash id) {
    IndexView allZones = index.selectAllZones();
    IndexEntry entry = allZones.findLast(keys.getTransferKey(id));
    if (entry == null) {
      allZones.requireAllZones();
    }
    // The index keeps the transfers of zones that have moved to other watchtowers.
    return entry == null || !context.listAssignedZones().contains((int) entry.sequence())
        ? null
        : new Position((int) entry.sequence(), entry.location(), entry.offset());
  }

  @Override
  public SupportLookup.Answer readTransfer(Position position) {
    int entryIndex = position.entryIndex();
    Optional<SupportLookup.Refusal> refusal =
        blocks.readEvidence(
            position.height(),
            block ->
                block.getEntry(entryIndex) instanceof Entry.Refusal refused
                    ? Optional.of(
                        new SupportLookup.Refusal(refused.reason(), block.getInclusion(entryIndex)))
                    : Optional.empty());
    List<StateRecord> states =
        refusal.isPresent()
            ? List.of()
            : List.of(readState(new IndexEntry(0, position.height(), entryIndex)));
    return new SupportLookup.Answer(
        null, states, List.of(), false, refusal.orElse(null), List.of());
  }

  @Override
  public StatePage readStates(PageQuery query) {
    long head = findStateHead(query.channel());
    return new StatePage(readChain(Kind.STATES, query, head, HistoryReader::readState), head);
  }

  /**
   * Like {@link #readStates(PageQuery)} without a filter, and reads only the states that {@code
   * cached} lacks. If it has them all, the page's head is the last of them.
   */
  public StatePage readStates(PageQuery query, Map<Long, StateRecord> cached) {
    if (cached.size() == query.limit()) {
      return new StatePage(
          List.copyOf(new TreeMap<>(cached).values()), query.from() + query.limit() - 1);
    }
    long head = findStateHead(query.channel());
    BiFunction<HistoryReader, IndexEntry, StateRecord> reader =
        (history, entry) ->
            Objects.requireNonNullElseGet(
                cached.get(entry.sequence()), () -> history.readState(entry));
    return new StatePage(readChain(Kind.STATES, query, head, reader), head);
  }

  @Override
  public CreditPage readCredits(PageQuery query) {
    long head = findCreditHead(query.channel());
    return new CreditPage(readChain(Kind.CREDITS, query, head, HistoryReader::readCredit), head);
  }

  @Override
  public long findStateHead(Address channel) {
    IndexEntry last = findLast(Kind.STATES, channel);
    return last == null ? 0 : last.sequence();
  }

  @Override
  public long findCreditHead(Address channel) {
    IndexEntry last = findLast(Kind.CREDITS, channel);
    return last == null ? 0 : last.sequence();
  }

  @Override
  public boolean isRevoked(Revocation.Terms terms) {
    return hasRevocation(terms)
        || (!terms.delegate().equals(terms.channel().key())
            && areAllDelegatesRevoked(terms.channel()));
  }

  /** Returns whether the owner has signed exactly {@code terms}. */
  public boolean hasRevocation(Revocation.Terms terms) {
    return index.findLast(keys.getRevocationKey(terms)) != null;
  }

  public boolean areAllDelegatesRevoked(Address channel) {
    return findLast(Kind.ALL_DELEGATES_REVOKED, channel) != null;
  }

  @Override
  public ChannelEvidence readEvidence(Address channel) {
    // The state comes first: a block indexed in between cannot yield a state without its credits.
    IndexEntry state = findLast(Kind.STATES, channel);
    IndexEntry credit = findLast(Kind.CREDITS, channel);
    return new ChannelEvidence(
        state == null ? null : readState(state), credit == null ? null : readCredit(credit));
  }

  @Override
  public @Nullable StateEvidence findLatestState(Address channel) {
    IndexEntry entry = findLast(Kind.STATES, channel);
    return entry == null ? null : readStateEvidence(entry);
  }

  @Override
  public @Nullable CreditEvidence findLatestCredit(Address channel) {
    IndexEntry entry = findLast(Kind.CREDITS, channel);
    if (entry != null
        && blocks.findRetainedEvidence(entry)
            instanceof LogNote.LatestCredit(CreditRecord retained)) {
      return retained.credit();
    }
    return entry == null
        ? null
        : blocks.readEvidence(entry.location(), block -> extractCredit(block, entry.offset()));
  }

  private static CreditEvidence extractCredit(ProvenEntries block, int entryIndex) {
    Entry stored = block.getEntry(entryIndex);
    CreditState state =
        stored instanceof Entry.Credit payment
            ? payment.toCreditState()
            : ((Entry.LedgerCredit) stored).toCreditState();
    return new CreditEvidence(state, block.getInclusion(entryIndex));
  }

  @Override
  public List<DebitEvidence> listSuccessors(Address channel, long sequence, int minCount) {
    List<IndexEntry> entries =
        index.listEntriesAt(keys.getChannelKey(Kind.STATES, channel, null), sequence);
    return entries.size() < minCount
        ? List.of()
        : readPage(entries, 2, it -> readStateEvidence(it).debit());
  }

  @Override
  public List<DebitEvidence> readDebits(int peerZone, long fromLinkSequence, int limit) {
    List<List<DebitEvidence>> debitsByBlock =
        readPage(
            listLinkBlocks(Kind.LINK_DEBITS, peerZone, fromLinkSequence, limit),
            MIN_DEBIT_BLOCKS,
            entry ->
                listDebits(blocks.readBlock(entry.location()), peerZone, fromLinkSequence, limit));
    return debitsByBlock.stream().flatMap(List::stream).limit(limit).toList();
  }

  @Override
  public boolean hasConfirmationFrom(int peerZone, long linkSequence) {
    return index.findCeiling(keys.getZoneKey(Kind.CONFIRMATIONS, zone, peerZone), linkSequence)
        != null;
  }

  private static List<DebitEvidence> listDebits(
      ProvenBlock block, int peerZone, long fromLinkSequence, int limit) {
    List<DebitEvidence> debits = new ArrayList<>();
    for (int i = 0; i < block.getHeader().entryCount() && debits.size() < limit; i++) {
      if (block.getEntry(i) instanceof Entry.Debit debit
          && debit.linkSequence() >= fromLinkSequence
          && debit.transfer().terms().recipient().zone() == peerZone) {
        debits.add(block.getStateEvidence(i).debit());
      }
    }
    return debits;
  }

  @Override
  public List<Receipt> readReceipts(int peerZone, long fromLinkSequence, int limit) {
    List<Receipt> receipts = new ArrayList<>();
    for (IndexEntry entry : listLinkBlocks(Kind.LINK_CREDITS, peerZone, fromLinkSequence, limit)) {
      ProvenBlock block = blocks.readBlock(entry.location());
      for (int i = 0; i < block.getHeader().entryCount() && receipts.size() < limit; i++) {
        if (block.getEntry(i) instanceof Entry.Credit credit
            && credit.linkSequence() >= fromLinkSequence
            && credit.transfer().terms().sender().zone() == peerZone) {
          receipts.add(Objects.requireNonNull(block.getCreditRecord(i).toReceipt()));
        }
      }
    }
    return receipts;
  }

  @Override
  public List<DebitSegment> readDebitSegments(int peerZone, long fromLinkSequence) {
    return readSegments(
        Kind.LINK_DEBITS, peerZone, fromLinkSequence, SegmentCache.Segments::debits);
  }

  @Override
  public List<CreditSegment> readCreditSegments(int peerZone, long fromLinkSequence) {
    return readSegments(
        Kind.LINK_CREDITS, peerZone, fromLinkSequence, SegmentCache.Segments::credits);
  }

  /**
   * Returns the credits at a prefix of {@code linkSequences}, on the link from {@code peerZone}.
   */
  public List<QueryTopics.LinkCredit> readLinkCredits(int peerZone, List<Long> linkSequences) {
    IndexKey key = keys.getZoneKey(Kind.LINK_CREDITS, zone, peerZone);
    return readPage(
        linkSequences,
        1,
        linkSequence -> {
          IndexEntry entry = index.findCeiling(key, linkSequence);
          CreditSegment segment =
              entry == null
                  ? null
                  : segments.readSegments(blocks, entry.location()).credits().get(peerZone);
          if (segment == null || segment.firstLinkSequence() > linkSequence) {
            throw new VerificationException(
                "the index lacks credit " + linkSequence + " from zone " + peerZone);
          }
          int offset = (int) (linkSequence - segment.firstLinkSequence());
          CreditSegment.Item item = segment.credits().get(offset);
          Inclusion inclusion =
              blocks.readEvidence(
                  segment.block().header().height(),
                  block -> block.getInclusion(segment.proof().indices().get(offset)));
          return new QueryTopics.LinkCredit(
              item.transferId(), new Countersignature(item.creditStateHash(), inclusion));
        });
  }

  @Override
  public @Nullable CheckpointEvidence readCheckpoint(long epoch) {
    IndexEntry entry = index.findCeiling(keys.getZoneKey(Kind.CHECKPOINTS, zone), epoch);
    if (entry == null) {
      return null;
    }
    return blocks.readEvidence(
        entry.location(),
        block ->
            new CheckpointEvidence(
                block.getInclusion(entry.offset()).block(),
                (Entry.Checkpoint) block.getEntry(entry.offset())));
  }

  @Override
  public List<ProvenBlock> readBlocks(long fromHeight, long toHeight) {
    return readPage(
        LongStream.rangeClosed(fromHeight, toHeight).limit(MAX_SEGMENTS).boxed().toList(),
        1,
        height -> blocks.readBlock(height));
  }

  private @Nullable IndexEntry findLast(Kind kind, Address channel) {
    return index.findLast(keys.getChannelKey(kind, channel, null));
  }

  /** {@code head} was read first, so the page has every match up to it while blocks are indexed. */
  private <T> List<T> readChain(
      Kind kind, PageQuery query, long head, BiFunction<HistoryReader, IndexEntry, T> reader) {
    List<IndexEntry> entries =
        listMatches(kind, query).stream().filter(entry -> entry.sequence() <= head).toList();
    List<List<IndexEntry>> batches =
        entries.stream().gather(Gatherers.windowFixed(PageQuery.MIN_PARTIAL_PAGE_SIZE)).toList();
    return readPage(batches, 1, batch -> readBatch(batch, reader)).stream()
        .flatMap(List::stream)
        .toList();
  }

  private <T> List<T> readBatch(
      List<IndexEntry> batch, BiFunction<HistoryReader, IndexEntry, T> reader) {
    if (blocks.isArchived(batch.getFirst().location())) {
      return blocks.readConcurrently(
          batch, (ownBlocks, entry) -> reader.apply(new HistoryReader(ownBlocks, context), entry));
    }
    // Newest first: the kernel takes ascending reads of nearby index pages for a scan, and reads
    // megabytes ahead (journal/history-pages.md).
    return batch.reversed().stream().map(entry -> reader.apply(this, entry)).toList().reversed();
  }

  private List<IndexEntry> listMatches(Kind kind, PageQuery query) {
    int limit = Math.min(query.limit(), PageQuery.MAX_LIMIT);
    IndexKey key = selectKey(kind, query);
    List<IndexEntry> entries =
        index.listEntries(
            key, keys.getChannelKey(kind, query.channel(), null), query.from(), limit);
    if (kind != Kind.STATES || query.recipient() == null) {
      return entries;
    }
    List<IndexEntry> missing =
        context.reads().getReferenceScans().listMissingEntries(blocks, query, key);
    return Stream.concat(entries.stream(), missing.stream())
        .distinct()
        .sorted(Comparator.comparingLong(IndexEntry::sequence))
        .limit(limit)
        .toList();
  }

  private IndexKey selectKey(Kind kind, PageQuery query) {
    if (query.sourceId() != null) {
      return keys.getSourceKey(
          kind == Kind.STATES ? Kind.REFUNDS : Kind.DEPOSITS, query.channel(), query.sourceId());
    }
    return query.recipient() != null && query.reference() != null && kind == Kind.STATES
        ? keys.getPaymentKey(query.channel(), query.recipient(), query.reference())
        : keys.getChannelKey(kind, query.channel(), query.reference());
  }

  private <T> List<T> readSegments(
      Kind kind,
      int peerZone,
      long fromLinkSequence,
      Function<SegmentCache.Segments, Map<Integer, T>> extractor) {
    return readPage(
        listLinkBlocks(kind, peerZone, fromLinkSequence, MAX_SEGMENT_TRANSFERS),
        entry ->
            Objects.requireNonNull(
                extractor.apply(segments.readSegments(blocks, entry.location())).get(peerZone)));
  }

  /** Lists the blocks that hold the next {@code transferCount} transfers of a link. */
  private List<IndexEntry> listLinkBlocks(
      Kind kind, int peerZone, long fromLinkSequence, int transferCount) {
    IndexKey key = keys.getZoneKey(kind, zone, peerZone);
    List<IndexEntry> entries =
        index.listEntries(
            key, Math.max(1, fromLinkSequence), Math.min(transferCount, MAX_SEGMENTS));
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i).sequence() - fromLinkSequence + 1 >= transferCount) {
        return entries.subList(0, i + 1);
      }
    }
    return entries;
  }

  private <T> List<T> readPage(List<IndexEntry> entries, Function<IndexEntry, T> reader) {
    return readPage(entries, 1, reader);
  }

  private <E, T> List<T> readPage(List<E> entries, int minSize, Function<E, T> reader) {
    long byteLimit = blocks.getReadBytes() + WatchtowerLimits.MAX_PAGE_READ_BYTES;
    long startNanos = loop.nanoTime();
    List<T> page = new ArrayList<>();
    for (E entry : entries) {
      page.add(reader.apply(entry));
      // One more read of average duration must fit, since a read of the archive takes long.
      long nextEndNanos = (loop.nanoTime() - startNanos) * (page.size() + 1) / page.size();
      if (page.size() >= minSize
          && (blocks.getReadBytes() >= byteLimit
              || nextEndNanos > WatchtowerLimits.MAX_PAGE_NANOS)) {
        break;
      }
    }
    return page;
  }

  CreditRecord readCredit(IndexEntry entry) {
    ProvenBlock cached = blocks.findCachedArchivedBlock(entry.location());
    if (cached != null) {
      return cached.getCreditRecord(entry.offset(), blocks);
    }
    if (blocks.findRetainedEvidence(entry) instanceof LogNote.LatestCredit(CreditRecord retained)) {
      return retained;
    }
    return blocks.readEvidence(
        entry.location(), block -> block.getCreditRecord(entry.offset(), blocks));
  }

  private StateEvidence readStateEvidence(IndexEntry entry) {
    if (blocks.findRetainedEvidence(entry) instanceof LogNote.LatestState(StateRecord retained)) {
      return retained.state();
    }
    return blocks.readEvidence(entry.location(), block -> block.getStateEvidence(entry.offset()));
  }

  StateRecord readState(IndexEntry entry) {
    StateRecord record =
        blocks.findRetainedEvidence(entry) instanceof LogNote.LatestState(StateRecord retained)
            ? retained
            : blocks.readEvidence(entry.location(), block -> block.getStateRecord(entry.offset()));
    if (record.status() != StateRecord.Status.PENDING) {
      return record;
    }
    int peerZone = record.terms().recipient().zone();
    long linkSequence = record.state().debit().linkSequence();
    IndexEntry confirmed =
        index.findCeiling(keys.getZoneKey(Kind.CONFIRMATIONS, zone, peerZone), linkSequence);
    Optional<Countersignature> credit =
        confirmed == null ? Optional.empty() : readCountersignature(confirmed, linkSequence);
    if (credit.isPresent()) {
      return StateRecord.ofFinal(record.state(), credit.get());
    }
    if (index.findLast(keys.getZoneKey(Kind.RECLAIM, zone, peerZone, linkSequence)) != null) {
      return new StateRecord(record.state(), StateRecord.Status.RECLAIMED, null);
    }
    return index.findCeiling(keys.getZoneKey(Kind.DELIVERIES, zone, peerZone), linkSequence) == null
        ? record
        : new StateRecord(record.state(), StateRecord.Status.DELIVERED, null);
  }

  private Optional<Countersignature> readCountersignature(IndexEntry entry, long linkSequence) {
    return blocks.readEvidence(
        entry.location(),
        block ->
            block.getEntry(entry.offset()) instanceof Entry.Confirmation(CreditSegment segment)
                    && segment.firstLinkSequence() <= linkSequence
                ? Optional.of(
                    block.getConfirmedCountersignature(entry.offset(), linkSequence, blocks))
                : Optional.empty());
  }
}
