package io.nereid.client.store;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a wallet keeps on disk: the states of its chain that it has seen, with their {@link
 * PaymentIndex}; the transfers that it has signed beyond them; and its credits. Owned by the event
 * loop.
 */
public final class WalletStore implements AutoCloseable {
  /**
   * The key's channel in another zone, whose payments count as the wallet's own.
   *
   * @param indexedSequence its states up to this one are in the index
   * @param isClosed true once it has no other state that can ever be read
   */
  public record OtherChannel(int zone, long indexedSequence, boolean isClosed) {}

  /** The head of version 1, in which exactly the states up to the confirmed one were indexed. */
  record Head(long confirmedSequence, long signedSequence, long latestSequence) {}

  /**
   * @param confirmedSequence the stored state on which the transfers in flight build
   * @param signedSequence the transfers after the confirmed state, up to this one, are in flight
   * @param latestSequence the highest stored state
   * @param gapStart the first confirmed state that may not be stored
   * @param gapEnd the last such state; 0 if there is none
   */
  record Position(
      long confirmedSequence,
      long signedSequence,
      long latestSequence,
      long gapStart,
      long gapEnd) {}

  /** What changes rarely. {@code pendingSequences} are the stored states without a receipt yet. */
  record Summary(
      List<Long> pendingSequences,
      List<OtherChannel> otherChannels,
      boolean hasSearchedZones,
      boolean isExiting) {}

  record Identity(Hash networkId, Address address) {}

  private static final int VERSION = 3;
  private static final TrieKey VERSION_KEY = TrieKey.ofName("version");
  private static final TrieKey IDENTITY = TrieKey.ofName("identity");
  private static final TrieKey HEAD = TrieKey.ofName("head");
  private static final TrieKey SUMMARY = TrieKey.ofName("summary");

  private static final String GENERATED_KEY_FILE = "generated-key";
  private static final String EXIT_FILE = "exit";
  private static final int STATE_TABLE = 1;
  private static final int SIGNED_TABLE = 2;

  private final EventLoop loop;
  private final KeyValueLog log;
  private final Compactor compactor;
  private final Address address;
  private final Hash initialStateHash;
  private final PaymentIndex index;
  private final PayoutKeyMigration payoutKeyMigration;
  private final OrphanedTransfers orphans;
  private final UnpaidWithdrawals withdrawals;
  private final ZoneSearch zoneSearch;
  private final StoredZoneTime zoneTime;
  private final StoredCredits credits;
  private final StoredKeys keys;
  private final Set<Long> pendingSequences = new TreeSet<>();
  private final Map<Integer, OtherChannel> otherChannels = new TreeMap<>();
  private List<Runnable> commitCallbacks = new ArrayList<>();
  private @Nullable Position committedPosition;
  private boolean isSummaryChanged;
  private boolean isExiting;
  private boolean hasSearchedZones;
  private long confirmedSequence;
  private long signedSequence;
  private long latestSequence;
  private long gapStart;
  private long gapEnd;
  private @Nullable StateEvidence confirmedState;
  private @Nullable StoredDraws draws;

  /** Opens or creates the store of {@code address}. The transfers in flight become orphans. */
  public WalletStore(NetworkClient network, Disk directory, int segmentBytes, Address address) {
    Hash networkId = network.getNetworkId();
    this.loop = network.getLoop();
    this.log = new KeyValueLog(loop, directory, segmentBytes);
    this.compactor = new Compactor(loop, log, this::isObsolete, this::commit);
    this.address = address;
    this.initialStateHash = Transfer.computeInitialStateHash(networkId, address);
    int version = Objects.requireNonNullElse(log.get(VERSION_KEY, Integer.class), 1);
    try {
      requireCompatible(version, new Identity(networkId, address));
      this.keys = new StoredKeys(log, network.getVerifier(), network.getGenesis());
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
    Summary summary = log.get(SUMMARY, Summary.class);
    if (summary != null) {
      pendingSequences.addAll(summary.pendingSequences);
      summary.otherChannels.forEach(channel -> otherChannels.put(channel.zone, channel));
      hasSearchedZones = summary.hasSearchedZones;
      isExiting = summary.isExiting;
    } else {
      hasSearchedZones = hasMarker(directory, GENERATED_KEY_FILE, address);
    }
    isExiting |= hasMarker(directory, EXIT_FILE, address);
    this.zoneSearch = new ZoneSearch(log);
    this.zoneTime = new StoredZoneTime(log);
    this.index = new PaymentIndex(log, this::getState, !otherChannels.isEmpty());
    this.payoutKeyMigration = new PayoutKeyMigration(log, index, this::findState);
    this.orphans = new OrphanedTransfers(log);
    this.withdrawals = new UnpaidWithdrawals(log, this::getState);
    committedPosition = version >= 2 ? log.get(HEAD, Position.class) : null;
    Position position = committedPosition == null ? migrateFromVersion1() : committedPosition;
    confirmedSequence = position.confirmedSequence;
    signedSequence = position.signedSequence;
    latestSequence = position.latestSequence;
    gapStart = position.gapStart;
    gapEnd = position.gapEnd;
    confirmedState = confirmedSequence == 0 ? null : getState(confirmedSequence).state();
    this.credits = new StoredCredits(log);
    if (version < VERSION) {
      migrateFromVersion2();
    }
    List<Submission> inFlight = new ArrayList<>();
    for (long sequence = confirmedSequence + 1; sequence <= signedSequence; sequence++) {
      inFlight.add(
          Objects.requireNonNull(
              log.get(TrieKey.ofSequence(SIGNED_TABLE, sequence), Submission.class)));
    }
    addOrphans(inFlight);
    dropSignedTransfersFrom(confirmedSequence + 1);
    confirmLatestState();
  }

  /**
   * Records, for the store in {@code directory}, that its key is new and has no other channel. A
   * key with a home zone needs no such record.
   */
  public static void markKeyGenerated(Disk directory, Address address) {
    writeMarker(directory, GENERATED_KEY_FILE, address);
  }

  /** Records the channel's exit for the next process that opens the store. It needs no lock. */
  public static void markExit(Disk directory, Address address) {
    writeMarker(directory, EXIT_FILE, address);
  }

  private static void writeMarker(Disk directory, String name, Address address) {
    if (!hasMarker(directory, name, address)) {
      new AtomicFile(directory, name).write(Address.CUSTOM_CODEC.encode(address));
    }
  }

  private static boolean hasMarker(Disk directory, String name, Address address) {
    return new AtomicFile(directory, name)
        .read()
        .filter(content -> Arrays.equals(content, Address.CUSTOM_CODEC.encode(address)))
        .isPresent();
  }

  public StoredZoneTime getZoneTime() {
    return zoneTime;
  }

  public ZoneSearch getZoneSearch() {
    return zoneSearch;
  }

  public PaymentIndex getIndex() {
    return index;
  }

  public OrphanedTransfers getOrphans() {
    return orphans;
  }

  public UnpaidWithdrawals getWithdrawals() {
    return withdrawals;
  }

  /** Reads them at the first call, since most wallets have none. */
  public StoredDraws getDraws() {
    if (draws == null) {
      draws = new StoredDraws(log);
    }
    return draws;
  }

  public long getConfirmedSequence() {
    return confirmedSequence;
  }

  public long getSignedSequence() {
    return signedSequence;
  }

  public long getLatestSequence() {
    return latestSequence;
  }

  /** Returns the first state that may not be stored. Every earlier one is indexed. */
  public long getGapStart() {
    return gapEnd == 0 ? confirmedSequence + 1 : gapStart;
  }

  /** Returns the last confirmed state that may not be stored, or 0 if all are. */
  public long getGapEnd() {
    return gapEnd;
  }

  public Hash getConfirmedHash() {
    return confirmedState == null
        ? initialStateHash
        : confirmedState.debit().terms().nextStateHash();
  }

  public Totals getConfirmedTotals() {
    return confirmedState == null ? Totals.ZERO : confirmedState.opening().totals();
  }

  public StoredCredits getCredits() {
    return credits;
  }

  public long getCreditSequence() {
    CreditRecord latestCredit = credits.getLatest();
    return latestCredit == null ? 0 : latestCredit.getCreditSequence();
  }

  /** Returns the totals of the latest credit. */
  public Totals getCreditTotals() {
    CreditRecord latestCredit = credits.getLatest();
    return latestCredit == null ? Totals.ZERO : latestCredit.credit().state().opening().totals();
  }

  public ChannelEvidence getEvidence() {
    return new ChannelEvidence(findState(latestSequence), credits.getLatest());
  }

  /** Keeps each part of the verified {@code evidence}. */
  public void mergeEvidence(ChannelEvidence evidence) {
    if (evidence.state() != null) {
      putState(evidence.state());
    }
    if (evidence.credit() != null) {
      credits.add(evidence.credit());
    }
  }

  public @Nullable StateRecord findState(long sequence) {
    return log.get(TrieKey.ofSequence(STATE_TABLE, sequence), StateRecord.class);
  }

  public List<StateRecord> listPendingStates() {
    return pendingSequences.stream().map(this::getState).toList();
  }

  /** Stores and indexes a verified state of any channel of the key, unless it is settled here. */
  public void putState(StateRecord record) {
    Transfer terms = record.terms();
    if (!terms.sender().equals(address)) {
      index.putStateOfOtherChannel(record);
      return;
    }
    long sequence = terms.sequence();
    boolean isNew = sequence > latestSequence || findState(sequence) == null;
    boolean isPending = record.status() == StateRecord.Status.PENDING;
    if (isNew || (!isPending && pendingSequences.contains(sequence))) {
      log.put(TrieKey.ofSequence(STATE_TABLE, sequence), StateRecord.class, record);
      isSummaryChanged |=
          isPending ? pendingSequences.add(sequence) : pendingSequences.remove(sequence);
    }
    if (isNew) {
      latestSequence = Math.max(latestSequence, sequence);
      index.addState(terms);
      orphans.removeDecidedBy(terms);
      if (terms.isWithdrawal()) {
        withdrawals.add(sequence);
      }
    }
  }

  /**
   * Returns the stored state {@code sequence} of {@code sender}, if that is a member of a split.
   */
  public @Nullable StateRecord findSplitMember(Address sender, long sequence) {
    return sender.equals(address)
        ? findState(sequence)
        : index.findMemberOfOtherChannel(sender, sequence);
  }

  /**
   * Returns whether a state that the store lacks may be the payment of the reference of {@code
   * record}. A stolen device can repeat a paid reference, which the zone does not forbid.
   */
  public boolean mayLackFirstPayment(StateRecord record) {
    Transfer terms = record.terms();
    return terms.grantId() != null
        && terms.sender().equals(address)
        && terms.sequence() > (gapEnd > 0 ? gapStart : signedSequence + 1)
        && !index.isMarkedFirst(terms);
  }

  /** Records that a search has found no earlier state with the reference of {@code record}. */
  public void markFirstPayment(StateRecord record) {
    if (mayLackFirstPayment(record)) {
      index.markFirst(record.terms());
    }
  }

  /** Records that the states {@code from} to {@code to} are stored. */
  public void shrinkGap(long from, long to) {
    if (from <= gapStart && to >= gapEnd) {
      gapEnd = 0;
    } else if (from <= gapStart) {
      gapStart = Math.max(gapStart, to + 1);
    } else if (to >= gapEnd) {
      gapEnd = Math.min(gapEnd, from - 1);
    }
  }

  /** Confirms {@code state}, which is stored and is the successor of the confirmed state. */
  public void confirmState(StateEvidence state) {
    Transfer terms = state.debit().terms();
    new Chain.Link(terms.sender(), terms.sequence(), terms.priorStateHash(), terms.nextStateHash())
        .requirePosition(confirmedSequence + 1, getConfirmedHash());
    setConfirmedState(state);
  }

  /** Confirms the latest state, even across a gap. No transfer may be in flight. */
  public void confirmLatestState() {
    for (StateRecord next; (next = findState(confirmedSequence + 1)) != null; ) {
      confirmState(next.state());
    }
    if (latestSequence > confirmedSequence) {
      gapStart = getGapStart();
      gapEnd = latestSequence - 1;
      setConfirmedState(getState(latestSequence).state());
    }
  }

  public void appendSignedTransfer(Submission submission) {
    Ranges.require(
        "sequence", submission.terms().sequence(), signedSequence + 1, signedSequence + 1);
    log.put(TrieKey.ofSequence(SIGNED_TABLE, ++signedSequence), Submission.class, submission);
  }

  /** Forgets the transfers in flight from {@code sequence}, which are abandoned or orphans. */
  public void dropSignedTransfersFrom(long sequence) {
    signedSequence = sequence - 1;
  }

  /** Keeps the transfers of {@code chain} that no stored state has decided, even indirectly. */
  public void addOrphans(List<Submission> chain) {
    chain.forEach(orphans::add);
    for (Submission submission : chain) {
      StateRecord stored = findState(submission.terms().sequence());
      if (stored != null) {
        orphans.removeDecidedBy(stored.terms());
      }
    }
  }

  public List<OtherChannel> listOtherChannels() {
    return List.copyOf(otherChannels.values());
  }

  /** Keeps the progress of a concurrent read that has come further. */
  public void putOtherChannel(OtherChannel channel) {
    OtherChannel known = otherChannels.getOrDefault(channel.zone, channel);
    OtherChannel merged =
        new OtherChannel(
            channel.zone,
            Math.max(known.indexedSequence, channel.indexedSequence),
            known.isClosed || channel.isClosed);
    isSummaryChanged |= !merged.equals(otherChannels.put(channel.zone, merged));
  }

  public void removeOtherChannel(int zone) {
    isSummaryChanged |= otherChannels.remove(zone) != null;
  }

  /** Returns whether every other zone has been searched once, or the key was generated here. */
  public boolean hasSearchedZones() {
    return hasSearchedZones;
  }

  public void markZonesSearched() {
    isSummaryChanged |= !hasSearchedZones;
    hasSearchedZones = true;
  }

  public boolean isExiting() {
    return isExiting;
  }

  public void markExiting() {
    isSummaryChanged |= !isExiting;
    isExiting = true;
  }

  /**
   * Runs {@code callback} once every change so far is durable. The commit is a task of its own, so
   * it never separates the changes of one task.
   */
  public void commit(Runnable callback) {
    if (commitCallbacks.isEmpty()) {
      loop.execute(this::writeCommit);
    }
    commitCallbacks.add(callback);
  }

  /**
   * Applies {@code change} to the result of {@code read}, and returns that result once the change
   * is durable. The change is a task, so that a failed write stops the event loop.
   */
  public <T> CompletableFuture<T> commitAfter(CompletableFuture<T> read, Consumer<T> change) {
    CompletableFuture<T> durable = new CompletableFuture<>();
    Futures.observe(
        loop,
        read,
        value -> {
          change.accept(value);
          commit(() -> durable.complete(value));
        },
        durable::completeExceptionally);
    return durable;
  }

  /** Completes the {@link PayoutKeyMigration} of a store that an earlier release wrote. */
  public CompletableFuture<?> migratePayoutKeys() {
    return Futures.<Boolean>repeatUntilPresent(
        loop,
        () ->
            payoutKeyMigration.isComplete()
                ? CompletableFuture.completedFuture(Optional.of(true))
                : commitAfter(
                        CompletableFuture.completedFuture(payoutKeyMigration),
                        PayoutKeyMigration::runStep)
                    .thenApply(unused -> Optional.empty()));
  }

  /** Compacts the whole log, and returns its size in bytes. */
  public CompletableFuture<Long> compactLog() {
    return compactor.runFullPass().thenApply(unused -> log.getSizeBytes());
  }

  @Override
  public void close() {
    log.close();
  }

  private StateRecord getState(long sequence) {
    return Objects.requireNonNull(findState(sequence));
  }

  private void setConfirmedState(StateEvidence state) {
    confirmedState = state;
    confirmedSequence = state.debit().terms().sequence();
    signedSequence = Math.max(signedSequence, confirmedSequence);
  }

  private void requireCompatible(int version, Identity expected) {
    if (version > VERSION) {
      throw new NewerVersionException(
          "the wallet store has version " + version + ", expected at most " + VERSION);
    }
    Identity stored = log.get(IDENTITY, Identity.class);
    if (stored == null) {
      log.put(IDENTITY, Identity.class, expected);
    } else if (!stored.equals(expected)) {
      throw new IllegalArgumentException(
          "the wallet store is for " + stored + ", expected " + expected);
    }
  }

  /** Indexes the states whose references are not canonical. The next commit makes it durable. */
  private Position migrateFromVersion1() {
    Head head = Objects.requireNonNullElse(log.get(HEAD, Head.class), new Head(0, 0, 0));
    for (long sequence = 1; sequence <= head.latestSequence; sequence++) {
      StateRecord record = findState(sequence);
      if (record == null) {
        continue;
      }
      if (sequence <= head.confirmedSequence) {
        index.addMissingReference(record.terms());
      } else {
        index.addState(record.terms());
      }
      if (record.status() == StateRecord.Status.PENDING) {
        isSummaryChanged |= pendingSequences.add(sequence);
      }
    }
    return new Position(head.confirmedSequence, head.signedSequence, head.latestSequence, 0, 0);
  }

  /** Finds the withdrawals, which that version did not track. The next commit makes it durable. */
  private void migrateFromVersion2() {
    for (long sequence = 1; sequence <= latestSequence; sequence++) {
      StateRecord record = findState(sequence);
      if (record == null) {
        continue;
      }
      index.addMissingRefundKey(record.terms());
      if (record.terms().isWithdrawal()) {
        withdrawals.addMigrated(sequence);
      }
    }
    log.put(VERSION_KEY, Integer.class, VERSION);
    payoutKeyMigration.schedule(latestSequence, !otherChannels.isEmpty());
  }

  private boolean isObsolete(TrieKey key) {
    return key.isSequenceAtMost(SIGNED_TABLE, confirmedSequence) || credits.isObsolete(key);
  }

  private void writeCommit() {
    Position position =
        new Position(confirmedSequence, signedSequence, latestSequence, gapStart, gapEnd);
    if (!position.equals(committedPosition)) {
      committedPosition = position;
      log.put(HEAD, Position.class, position);
    }
    if (isSummaryChanged) {
      isSummaryChanged = false;
      log.put(
          SUMMARY,
          Summary.class,
          new Summary(
              List.copyOf(pendingSequences), listOtherChannels(), hasSearchedZones, isExiting));
    }
    orphans.writeChanges();
    withdrawals.writeChanges();
    keys.writeChanges();
    List<Runnable> callbacks = commitCallbacks;
    commitCallbacks = new ArrayList<>();
    log.commit(() -> callbacks.forEach(Runnable::run));
    compactor.schedulePass();
  }
}
