package io.nereid.zone.state;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksHasher;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.SumNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns committed batches into blocks. It is deterministic and does no I/O, so every replica would
 * sign the same bytes. One thread owns it.
 */
public final class ZoneStateMachine {
  /**
   * A block if the key or the rules changed, a checkpoint if the epoch did, then the batch's
   * entries, if any.
   */
  public record Result(
      List<Block> blocks, List<Decision> decisions, List<OrderResult> orderResults) {}

  /** Stored snapshots and replicas of other releases compare its hash, so its layout is frozen. */
  private record DigestInput(
      Hash state,
      long ledgerHeight,
      Hash titleSeed,
      Int128 netDebitCap,
      @Nullable SignedLedgerHeader epochHeader,
      int unreleasedBlockCount) {}

  /** Fewer changed rows do not pay for waking a worker. */
  private static final int MIN_EARLY_ROWS = 256;

  /** The limit just before a checkpoint, which then hashes fewer rows than this itself. */
  private static final int MIN_LATE_ROWS = 16;

  /** The late limit applies in this fraction of an epoch. */
  private static final int LATE_FRACTION_DIVISOR = 16;

  private final ZoneState state;
  private final BooksHasher booksHasher = new BooksHasher();
  private final int generation;
  private final long minimumWithdrawal;
  private final long blockIntervalMillis;

  /** Every replica keeps these, because the next leader may have to store them. */
  private final Deque<Block> unreleasedBlocks;

  private long expectedCheckpointTime = Long.MAX_VALUE;

  private Hash titleSeed;
  private Int128 netDebitCap;
  private @Nullable SignedLedgerHeader epochHeader;
  private @Nullable Block lastCheckpoint;

  /** Resumes from {@code snapshot}. {@code slotSeed} is a local secret that affects no output. */
  public ZoneStateMachine(
      Genesis genesis, int zone, int generation, StateSnapshot snapshot, long slotSeed) {
    this.generation = generation;
    minimumWithdrawal = genesis.minimumWithdrawal();
    blockIntervalMillis = genesis.blockIntervalMillis();
    state =
        new ZoneState(
            genesis.computeNetworkId(),
            zone,
            ExecutionRules.fromVersion(snapshot.manifest.rulesVersion()),
            snapshot.manifest.summary(),
            snapshot.channelPages,
            slotSeed);
    snapshot.refusals.forEach(state.refusals::add);
    snapshot.grantChunks.forEach(
        chunk -> state.grants.loadChunk(chunk.get(), state.getChannelCount()));
    unreleasedBlocks = new ArrayDeque<>(snapshot.unreleasedBlocks);
    titleSeed = snapshot.manifest.titleSeed();
    netDebitCap = snapshot.manifest.netDebitCap();
    epochHeader = snapshot.manifest.epochHeader();
  }

  public int getGeneration() {
    return generation;
  }

  public ZoneState getState() {
    return state;
  }

  public List<Block> getUnreleasedBlocks() {
    return List.copyOf(unreleasedBlocks);
  }

  /** Returns the highest height that the log records as released. */
  public long getReleasedHeight() {
    return state.getHead().height() - unreleasedBlocks.size();
  }

  /** Returns the hash of block {@code height}, if it is the last released one or a later one. */
  public @Nullable Hash findBlockHash(long height) {
    for (Block block : unreleasedBlocks) {
      if (block.header().height() == height + 1) {
        return block.header().priorHash();
      }
    }
    return height == state.getHead().height() ? state.getHead().hash() : null;
  }

  /** Extends {@link ZoneState#computeDigest} by what the log determines and the blocks do not. */
  public Hash computeDigest() {
    return extendDigest(state.computeDigest());
  }

  /** Like {@link #computeDigest}, at a lower cost. It detects faults, but not a crafted state. */
  public Hash computeFingerprint() {
    return extendDigest(state.computeFingerprint());
  }

  private Hash extendDigest(Hash stateDigest) {
    return Domain.REPLICA_STATE.hash(
        new DigestInput(
            stateDigest,
            state.getHead().ledgerHeight(),
            titleSeed,
            netDebitCap,
            epochHeader,
            unreleasedBlocks.size()));
  }

  /** Returns the cap of the last batch, for a leader that cannot reach the ledger. */
  public Int128 getNetDebitCap() {
    return netDebitCap;
  }

  public @Nullable SignedLedgerHeader getEpochHeader() {
    return epochHeader;
  }

  public Result execute(Batch batch) {
    ExecutionRules rules = ExecutionRules.fromVersion(batch.rulesVersion());
    markReleased(batch.releasedHeight());
    netDebitCap = batch.netDebitCap();
    if (titleSeed.equals(Hash.ZERO)) {
      titleSeed = BatchExecution.deriveSalt(batch.seed(), -1);
    }
    long time = Math.max(state.getHead().time(), batch.time());
    state.setBlockTime(time);
    List<Block> blocks = new ArrayList<>(2);
    if (batch.isFirst() || !state.getRules().isAtLeast(rules)) {
      blocks.add(createBlock(state.createDigestEntry(rules), time));
    }
    BatchExecution execution = new BatchExecution(state, batch, time, minimumWithdrawal);
    if (startsEpoch(batch)) {
      blocks.add(closeEpoch(Objects.requireNonNull(batch.epochHeader()), time));
      if (state.getRules().isAtLeast(ExecutionRules.V2)) {
        execution.appendDigest();
      }
    }
    List<Decision> decisions = execution.run();
    if (!execution.getEntries().isEmpty()) {
      blocks.add(
          createBlock(
              execution.getEntries(), execution.buildTree(), execution.getCreditHashes(), time));
    }
    return new Result(blocks, decisions, execution.getOrderResults());
  }

  /** Returns whether {@code batch} would write a checkpoint, and so sign the state's digest. */
  public boolean startsEpoch(Batch batch) {
    SignedLedgerHeader header = batch.epochHeader();
    return header != null && header.header().height() > state.getHead().epoch();
  }

  /** Applies a block that the watchtowers hold, to rebuild a lost zone. */
  public void replay(SignedBlock block) {
    replay(block.header(), block.entries());
  }

  public void replay(BlockHeader header, List<Entry> entries) {
    state.setBlockTime(header.time());
    Hash[] leaves = entries.stream().map(state::apply).toArray(Hash[]::new);
    ZoneState.requireInvariant(
        MerkleTree.fromLeaves(leaves).getRoot().equals(header.entriesRoot()),
        "replayed entries differ",
        header);
    state.closeBlock(header, entries);
    ZoneState.requireInvariant(
        state.getBooks().computeHash().equals(header.booksHash()), "replayed books differ", header);
  }

  /** Gives a replayed state without a title seed one, so that its titles can be hashed early. */
  public void seedTitles(Hash seed) {
    if (titleSeed.equals(Hash.ZERO)) {
      titleSeed = seed;
    }
  }

  /** Gives a replayed state the values of its last batch, which no block holds. */
  public void setLedgerInputs(Int128 cap, @Nullable SignedLedgerHeader header) {
    netDebitCap = cap;
    epochHeader = header;
  }

  /** Forgets the blocks up to {@code height}, which two watchtowers hold. */
  public void markReleased(long height) {
    while (!unreleasedBlocks.isEmpty() && unreleasedBlocks.getFirst().header().height() <= height) {
      unreleasedBlocks.removeFirst();
    }
  }

  /**
   * Returns tasks for a worker, which hash the recent changes so that the next checkpoint does not
   * stall payments (journal/title-tree.md). Whether and when they run changes no block.
   */
  public List<Runnable> takeDeferredWork() {
    if (titleSeed.equals(Hash.ZERO)) {
      return List.of();
    }
    long remainingMillis = expectedCheckpointTime - state.getHead().time();
    // A checkpoint that is a whole interval overdue shows an outage of the ledger.
    boolean isLate =
        remainingMillis <= blockIntervalMillis / LATE_FRACTION_DIVISOR
            && remainingMillis > -blockIntervalMillis;
    int minRowCount = isLate ? MIN_LATE_ROWS : MIN_EARLY_ROWS;
    state.titles.setRules(state.getRules());
    Runnable titles = state.titles.takeWork(titleSeed, minRowCount, isLate);
    Runnable channels = state.channels.takeDigestWork(minRowCount);
    // A changed row leaves the set, and enters it again.
    Runnable refusals = state.refusals.takeDigestWork(2 * minRowCount);
    Runnable grants = state.grants.takeDigestWork(2 * minRowCount);
    return titles == null && channels == null && refusals == null && grants == null
        ? List.of()
        : Stream.of(titles, channels, refusals, grants).filter(Objects::nonNull).toList();
  }

  /**
   * Returns null before this machine's first checkpoint, or if the last one predates the channel.
   */
  public @Nullable TitleProof proveTitle(Address channel, SigningKey zoneKey) {
    int row = state.channels.findRow(channel.key());
    if (lastCheckpoint == null || row < 0 || row >= state.titles.getLeafCount()) {
      return null;
    }
    return new TitleProof(
        signCheckpoint(lastCheckpoint, zoneKey),
        channel,
        state.titles.getTitle(row),
        BatchExecution.deriveSalt(titleSeed, row),
        row,
        state.titles.getPath(row));
  }

  /**
   * Copies the leaves of the last checkpoint, or returns null before this machine's first. The
   * result derives their salts, on any thread.
   */
  public @Nullable Supplier<TitleList> listTitles(SigningKey zoneKey) {
    if (lastCheckpoint == null) {
      return null;
    }
    CheckpointEvidence checkpoint = signCheckpoint(lastCheckpoint, zoneKey);
    int leafCount = state.titles.getLeafCount();
    List<PublicKey> keys =
        IntStream.range(0, leafCount).mapToObj(row -> state.channels.get(row).key()).toList();
    List<Int128> titles = IntStream.range(0, leafCount).mapToObj(state.titles::getTitle).toList();
    Hash seed = titleSeed;
    return () ->
        new TitleList(
            checkpoint,
            IntStream.range(0, leafCount)
                .mapToObj(
                    row ->
                        new TitleList.Leaf(
                            keys.get(row), titles.get(row), BatchExecution.deriveSalt(seed, row)))
                .toList());
  }

  private static CheckpointEvidence signCheckpoint(Block block, SigningKey zoneKey) {
    return new CheckpointEvidence(
        block.header().sign(zoneKey), (Entry.Checkpoint) block.entries().getFirst());
  }

  public StateSnapshot takeSnapshot() {
    List<Supplier<byte[]>> grantChunks = state.grants.takeSnapshot();
    return new StateSnapshot(
        new StateSnapshot.Manifest(
            state.getRules().getVersion(),
            state.toSummary(),
            titleSeed,
            netDebitCap,
            epochHeader,
            unreleasedBlocks.size(),
            grantChunks.size()),
        state.refusals.toList(),
        getUnreleasedBlocks(),
        grantChunks,
        state.channels.openSnapshot());
  }

  private Block closeEpoch(SignedLedgerHeader nextEpoch, long time) {
    state.titles.setRules(state.getRules());
    SumNode root = state.titles.update(titleSeed);
    Books books = state.getBooks();
    ZoneState.requireInvariant(
        !books.titlesTotal().isGreaterThan(root.sum()),
        "titles_total exceeds the sum of titles",
        books);
    ZoneState.requireInvariant(books.isBalanced(), "the links do not add up", books);
    Entry checkpoint = new Entry.Checkpoint(nextEpoch.header().height(), root, books);
    epochHeader = nextEpoch;
    expectedCheckpointTime = time + blockIntervalMillis;

    lastCheckpoint = createBlock(checkpoint, time);
    return lastCheckpoint;
  }

  private Block createBlock(Entry onlyEntry, long time) {
    return createBlock(
        List.of(onlyEntry),
        MerkleTree.fromLeaves(new Hash[] {state.apply(onlyEntry)}),
        List.of(),
        time);
  }

  private Block createBlock(
      List<Entry> entries, MerkleTree tree, List<Hash> creditHashes, long time) {
    ChainHead head = state.getHead();
    Books books = state.getBooks();
    ZoneState.requireInvariant(
        books.isBalancedAt(state.getNetOutflow()), "books do not balance", books);

    BlockHeader header =
        new BlockHeader(
            state.getNetworkId(),
            state.getZone(),
            generation,
            head.height() + 1,
            head.hash(),
            head.epoch(),
            head.ledgerHeight(),
            time,
            entries.size(),
            tree.getRoot(),
            booksHasher.computeHash(books));
    state.closeBlock(header, entries);
    Block block = new Block(header, entries, books, tree, creditHashes);
    unreleasedBlocks.add(block);
    return block;
  }
}
