package io.nereid.zone.state;

import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksAccumulator;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a zone's blocks add up to. {@link #apply} and {@link #closeBlock} are its only transitions,
 * so executing batches and replaying stored blocks yield the same state. Its size depends on the
 * channel count, not on the payment count.
 */
public final class ZoneState {
  /**
   * The sent transfers of one link that are no longer pending.
   *
   * @param deliveredSequence the ledger has finished every transfer up to here, since the peer is
   *     sealed
   * @param closed whether the ledger delivers the sealed peer's further debits, in place of the
   *     link
   */
  record LinkProgress(
      long confirmedCount, long reclaimedCount, long deliveredSequence, boolean closed) {
    static final LinkProgress INITIAL = new LinkProgress(0, 0, 0, false);

    LinkProgress withConfirmedCount(long count) {
      return new LinkProgress(count, reclaimedCount, deliveredSequence, closed);
    }

    LinkProgress addReclaim() {
      return new LinkProgress(confirmedCount, reclaimedCount + 1, deliveredSequence, closed);
    }

    LinkProgress withDeliveredSequence(long sequence) {
      return new LinkProgress(
          confirmedCount, reclaimedCount, Math.max(deliveredSequence, sequence), closed);
    }

    LinkProgress close() {
      return new LinkProgress(confirmedCount, reclaimedCount, deliveredSequence, true);
    }
  }

  /** All of the state but the channels, refusals and grants. */
  record Summary(
      ChainHead head,
      long entryCount,
      long debitCount,
      int channelCount,
      Books books,
      List<LinkProgress> links,
      List<OutflowWindow.Minimum> outflowMinima) {}

  /** What {@link #computeDigest} hashes. Signed digests fix its layout for released rules. */
  private record DigestInput(
      Hash networkId, int zone, int rulesVersion, Summary summary, Hash channels, Hash refusals) {}

  private record FingerprintInput(ChainHead head, long entryCount, Hash channels, Hash refusals) {}

  /** From {@link ExecutionRules#V4} on, extends either of the above. */
  private record GrantsDigestInput(Hash state, Hash grants) {}

  private final Hash networkId;
  private final int zone;
  private final BooksAccumulator books;

  /** By peer. It grows when an entry first names a zone that was added after the genesis. */
  private final List<LinkProgress> links;

  private final OutflowWindow outflowWindow;
  final ChannelTable channels;
  final RefusalTable refusals = new RefusalTable();
  final GrantTable grants = new GrantTable();
  final TitleTree titles;

  /** The last channel read or stored. A payment reads each channel to decide, then to apply. */
  private @Nullable Channel lastChannel;

  private ExecutionRules rules;
  private ChainHead head;

  /** The time of the block whose entries are being applied. */
  private long blockTime;

  private long entryCount;
  private long debitCount;

  /** For the leader's policy alone, so it is in no snapshot or digest. */
  private long lastLoanTime;

  ZoneState(
      Hash networkId,
      int zone,
      ExecutionRules rules,
      Summary summary,
      List<byte[]> channelPages,
      long slotSeed) {
    this.networkId = networkId;
    this.zone = zone;
    this.rules = rules;
    head = summary.head;
    entryCount = summary.entryCount;
    debitCount = summary.debitCount;
    books = new BooksAccumulator(summary.books);
    links = new ArrayList<>(summary.links);
    outflowWindow = new OutflowWindow(summary.outflowMinima);
    channels = new ChannelTable(slotSeed, channelPages, summary.channelCount);
    titles = new TitleTree(zone, channels);
  }

  static Summary createInitialSummary(int zoneCount) {
    return new Summary(
        ChainHead.INITIAL,
        0,
        0,
        0,
        Books.createEmpty(zoneCount),
        Collections.nCopies(zoneCount, LinkProgress.INITIAL),
        List.of(new OutflowWindow.Minimum(0, Int128.ZERO)));
  }

  Summary toSummary() {
    return toSummary(head);
  }

  /**
   * Returns a digest of everything that the blocks determine, at a cost that does not depend on the
   * channel count. The ledger height is left out, since it also advances between blocks.
   */
  public Hash computeDigest() {
    return computeDigest(rules);
  }

  /**
   * Like {@link #computeDigest}, but it detects only faults, and needs no deferred work. The head's
   * hash covers the books, and the rest of the summary as of the last checkpoint.
   */
  Hash computeFingerprint() {
    Hash fingerprint =
        Domain.ZONE_STATE.hash(
            new FingerprintInput(
                head,
                entryCount,
                new Hash(0, 0, 0, channels.getChecksum()),
                refusals.getDigest(ExecutionRules.V2)));
    return rules.isAtLeast(ExecutionRules.V4)
        ? addGrants(fingerprint, ExecutionRules.V2)
        : fingerprint;
  }

  /** Returns the entry that signs this state, and continues under {@code nextRules}. */
  Entry.StateDigest createDigestEntry(ExecutionRules nextRules) {
    return new Entry.StateDigest(nextRules.getVersion(), computeDigest(nextRules));
  }

  private Hash computeDigest(ExecutionRules digestRules) {

    Hash digest =
        Domain.ZONE_STATE.hash(
            new DigestInput(
                networkId,
                zone,
                digestRules.getVersion(),
                toSummary(head.withLedgerHeight(0)),
                channels.getDigest(digestRules),
                refusals.getDigest(digestRules)));
    return digestRules.isAtLeast(ExecutionRules.V4) ? addGrants(digest, digestRules) : digest;
  }

  private Hash addGrants(Hash digest, ExecutionRules digestRules) {
    return Domain.ZONE_STATE_V2.hash(new GrantsDigestInput(digest, grants.getDigest(digestRules)));
  }

  private Summary toSummary(ChainHead summaryHead) {
    return new Summary(
        summaryHead,
        entryCount,
        debitCount,
        channels.size(),
        books.toBooks(),
        List.copyOf(links),
        outflowWindow.toList());
  }

  public Hash getNetworkId() {
    return networkId;
  }

  public int getZone() {
    return zone;
  }

  public ExecutionRules getRules() {
    return rules;
  }

  public ChainHead getHead() {
    return head;
  }

  public long getEntryCount() {
    return entryCount;
  }

  public long getDebitCount() {
    return debitCount;
  }

  public int getChannelCount() {
    return channels.size();
  }

  public Books getBooks() {
    return books.toBooks();
  }

  public LinkTotals getLink(int peer) {
    return books.getLink(peer);
  }

  public long getConfirmedCount(int peer) {
    return getProgress(peer).confirmedCount;
  }

  public long getPendingCount(int peer) {
    LinkProgress link = getProgress(peer);
    return books.getLink(peer).sentCount()
        - Math.max(link.confirmedCount + link.reclaimedCount, link.deliveredSequence);
  }

  /** Returns whether this zone credits no further debit of the sealed zone {@code peer}. */
  public boolean isLinkClosed(int peer) {
    return getProgress(peer).closed;
  }

  /** Returns the block time of the last loan of the {@link NetDebitReserve} that it knows, or 0. */
  public long getLastLoanTime() {
    return lastLoanTime;
  }

  void recordLoan(long time) {
    lastLoanTime = time;
  }

  Int128 getNetOutflow() {
    return books.getNetOutflow();
  }

  /** Returns the part of the net debit cap that is in use. */
  public Int128 getUnsettledOutflow() {
    return books.getNetOutflow().subtract(outflowWindow.getLowest());
  }

  /** Returns whether the sender's chain already has a state at the sequence of {@code terms}. */
  public boolean isSequenceTaken(Transfer terms) {
    Channel channel = findChannel(terms.sender().key());
    return channel != null && terms.sequence() <= channel.sequence();
  }

  /** Speeds up the next lookups of {@code keys}, and changes nothing. */
  public void prefetchChannels(List<PublicKey> keys) {
    channels.prefetchRows(keys);
  }

  public @Nullable Channel findChannel(PublicKey key) {
    if (lastChannel == null || !lastChannel.key().value().equals(key.value())) {
      int row = channels.findRow(key);
      lastChannel = row < 0 ? null : channels.get(row);
    }
    return lastChannel;
  }

  /** Returns the channel of {@code address}, which is empty if it has not opened. */
  public Channel getChannel(Address address) {
    Channel channel = findChannel(address.key());
    return channel != null ? channel : Channel.createEmpty(networkId, address);
  }

  public ChannelGrants getGrants(PublicKey owner) {
    return grants.isEmpty() ? ChannelGrants.EMPTY : grants.get(channels.findRow(owner));
  }

  /** Sets the time of the blocks that the next entries belong to. */
  void setBlockTime(long time) {
    blockTime = time;
  }

  public @Nullable RefusalReason findRefusal(Hash transferId) {
    Entry.Refusal refusal = refusals.find(transferId);
    return refusal == null ? null : refusal.reason();
  }

  /**
   * Applies {@code entry} and returns its Merkle leaf, which shares a hash with a credit's state.
   */
  Hash apply(Entry entry) {
    Hash leaf = null;
    switch (entry) {
      case Entry.Debit debit -> applyDebit(debit);
      case Entry.Credit credit -> leaf = applyCredit(credit.toCreditState());
      case Entry.LedgerCredit credit -> applyLedgerCredit(credit);
      case Entry.Refusal refusal -> refusals.add(refusal);
      case Entry.Confirmation(CreditSegment segment) -> {
        int peer = segment.getRecipientZone();
        setProgress(peer, getProgress(peer).withConfirmedCount(segment.getLastLinkSequence()));
      }
      case Entry.LedgerNotice(LedgerEvent event) -> applyLedgerEvent(event);
      case Entry.StateDigest digest -> applyDigest(digest);
      case Entry.Granted(GrantChain chain) ->
          updateGrants(chain.terms().channel(), it -> it.withGrant(chain.terms(), blockTime));
      case Entry.GrantRevoked(GrantRevocation revocation) ->
          updateGrants(revocation.terms().channel(), it -> it.withRevocation(revocation.terms()));
      case Entry.PolicySet(PolicyOrder order) -> {
        storeChannel(getChannel(order.terms().channel()));
        updateGrants(order.terms().channel(), it -> it.withPolicy(order.terms()));
      }
      case Entry.DelegateRevoked(Revocation(Revocation.Terms terms, _)) -> {
        if (getGrants(terms.channel().key()).hasDevice(terms.delegate())) {
          updateGrants(terms.channel(), it -> it.withoutDevice(terms.delegate()));
        }
      }
      case Entry.Arrival _, Entry.Checkpoint _ -> {}
    }
    books.apply(entry);
    entryCount++;
    return leaf != null ? leaf : entry.computeLeaf();
  }

  /** Ends the block whose {@code entries} have been applied. */
  void closeBlock(BlockHeader header, List<Entry> entries) {
    requireInvariant(
        header.height() == head.height() + 1 && header.priorHash().equals(head.hash()),
        "block does not extend the chain",
        header);
    long epoch =
        entries.getFirst() instanceof Entry.Checkpoint checkpoint
            ? checkpoint.nextEpoch()
            : header.epoch();
    head =
        new ChainHead(
            header.height(), header.computeHash(), header.time(), epoch, header.ledgerHeight());
    refusals.removeExpired(header.time());
    grants.removeExpired(header.time());
    outflowWindow.recordBlock(header.height(), books.getNetOutflow());
  }

  /** Records consumed ledger blocks. The next block's header publishes the height. */
  void advanceLedgerHeight(long ledgerHeight) {
    head = head.withLedgerHeight(ledgerHeight);
  }

  private void applyDigest(Entry.StateDigest entry) {
    rules = ExecutionRules.fromVersion(entry.rulesVersion());
    requireInvariant(entry.digest().equals(computeDigest()), "the state has another digest", entry);
  }

  private void applyDebit(Entry.Debit debit) {
    Transfer terms = debit.transfer().terms();
    Channel channel = getChannel(terms.sender());
    requireInvariant(
        terms.priorStateHash().equals(channel.stateHash()), "debit forks the state chain", terms);
    storeChannel(channel.withState(terms, debit.opening().totals()));
    if (!grants.isEmpty()) {
      updateGrants(terms.sender(), it -> it.withDebit(terms, blockTime));
    }
    debitCount++;
  }

  private Hash applyCredit(CreditState credit) {
    Channel channel = getChannel(credit.channel());
    requireInvariant(
        credit.opening().priorCreditHash().equals(channel.creditHash()),
        "credit forks the credit chain",
        credit.sourceId());
    Channel credited = channel.withCredit(credit);
    storeChannel(credited);
    return Leaves.hashCredit(credit.sourceId(), credited.creditHash());
  }

  private void applyLedgerCredit(Entry.LedgerCredit credit) {
    applyCredit(credit.toCreditState());
    LedgerEvent.LinkPosition reclaimed = credit.event().reclaimed();
    if (reclaimed != null) {
      setProgress(reclaimed.recipientZone(), getProgress(reclaimed.recipientZone()).addReclaim());
    }
  }

  private void applyLedgerEvent(LedgerEvent event) {
    switch (event) {
      case LedgerEvent.ExitUpdated exit -> applyExit(exit.channel(), Int128.ZERO);
      case LedgerEvent.ExitPaid paid -> applyExit(paid.channel(), paid.amount());
      case LedgerEvent.BooksSettled settled -> outflowWindow.recordSettlement(settled.height());
      case LedgerEvent.LinkClosed(int _, int peer) -> setProgress(peer, getProgress(peer).close());
      case LedgerEvent.Delivered(int _, int peer, long sequence) ->
          setProgress(peer, getProgress(peer).withDeliveredSequence(sequence));
      default -> requireInvariant(false, "event is not a notice", event);
    }
  }

  private void applyExit(Address channel, Int128 payout) {
    storeChannel(getChannel(channel).withExit(payout));
    updateGrants(channel, ChannelGrants::withExit);
  }

  private void updateGrants(Address channel, UnaryOperator<ChannelGrants> transition) {
    int row = channels.findRow(channel.key());
    requireInvariant(row >= 0, "a channel that has not opened has a grant", channel);
    grants.update(row, transition);
  }

  private LinkProgress getProgress(int peer) {
    return peer < links.size() ? links.get(peer) : LinkProgress.INITIAL;
  }

  private void setProgress(int peer, LinkProgress progress) {
    while (links.size() <= peer) {
      links.add(LinkProgress.INITIAL);
    }
    links.set(peer, progress);
  }

  private void storeChannel(Channel channel) {
    lastChannel = channel;
    titles.markChanged(channels.put(channel));
  }

  /** Stops the replica before it signs a state that breaks a rule. */
  static void requireInvariant(boolean condition, String violation, Object subject) {
    if (!condition) {
      throw new IllegalStateException(violation + ": " + subject);
    }
  }
}
