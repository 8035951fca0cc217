package io.nereid.ledger;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.ledger.queue.ExpiringOrders;
import io.nereid.ledger.table.PageCache;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DisputeSummary;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.protocol.ledger.LedgerSummary;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.metrics.HealthCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Produces the ledger's blocks, and recovers the contract from them. The contract is ahead of the
 * disk while a block syncs, so whatever is read from it leaves through {@link #runWhenDurable}.
 * Owned by the event loop.
 */
final class Chain {
  /** Bounds a restart's replay, counted in instructions, events and weighted blocks. */
  static final int DEFAULT_SNAPSHOT_INTERVAL = 100_000;

  /** A larger state has rarer snapshots, so that each unit of replay costs a bounded write. */
  private static final int RECORDS_PER_REPLAY_WEIGHT = 256;

  /** What one block counts for: its summary costs more to decode than an instruction does. */
  private static final int BLOCK_WEIGHT = 50;

  private static final int MAX_DEFERRED_RESPONSES = 8_192;

  private final EventLoop loop;
  private final Genesis genesis;
  private final Hash networkId;
  private final SigningKey key;
  private final BlockStore store;
  private final TransferStore transfers;
  private final ContractSnapshotFile snapshotFile;
  private final RollbackGuard rollbackGuard;
  private final Contract contract;
  private final ClaimQueue queue;
  private final ExpiringOrders expiringOrders;
  private final LongConsumer blockTimer;
  private final List<Consumer<LedgerHead>> listeners = new ArrayList<>();

  private @Nullable LedgerHead head;
  private long replayWeight;
  private final int minSnapshotInterval;
  private long snapshotInterval;
  private boolean writingSnapshot;

  private int deferredCount;

  Chain(
      Environment environment,
      Genesis genesis,
      SigningKey key,
      long fallbackWindow,
      int minSnapshotInterval) {
    this.minSnapshotInterval = minSnapshotInterval;
    this.snapshotInterval = minSnapshotInterval;
    this.loop = environment.loop();
    this.genesis = genesis;
    this.networkId = genesis.computeNetworkId();
    this.key = key;
    FileIdentity identity = new FileIdentity(networkId, "ledger");
    this.store = new BlockStore(loop, environment.disk(), identity);
    this.blockTimer =
        environment
            .metrics()
            .registerTimer("nereid_ledger_block_seconds", "Time to build and sync a block");
    environment.metrics().registerHealthCheck(HealthCheck.DATA_DAMAGED, store::findDamage);
    this.snapshotFile = new ContractSnapshotFile(environment.disk(), genesis);
    PageCache cache = createPageCache(environment.disk());
    ContractSnapshotFile.Snapshot snapshot = snapshotFile.read(cache);
    if (snapshot == null) {
      cache.discardPages();
      contract = new Contract(genesis, cache);
    } else {
      head = snapshot.head();
      if (!head.equals(store.restoreIndex(snapshot.index()))) {
        throw new CorruptDataException(
            "%s is of block %d, which the log %s lacks: the log is old, empty or foreign"
                .formatted(snapshotFile, getHeight(), store));
      }
      contract = new Contract(genesis, snapshot.contract(), snapshot.tables());
      scaleSnapshotInterval(snapshot.tables());
      snapshot.tables().releasePages();
    }
    store.replayAfter(getHeight(), this::replayBlock);
    store.repairFromBackups();
    if (head != null && !contract.summarize().equals(head.summary())) {
      throw new CorruptDataException(
          "the recovered state does not match block " + getHeight() + " in " + store);
    }
    this.rollbackGuard =
        new RollbackGuard(environment.disk(), identity, genesis, store, this::getHeight);
    this.transfers =
        new TransferStore(
            loop, environment.disk().openDirectory("transfers"), identity.resolve("transfers"));
    this.queue = new ClaimQueue(contract, ClaimQueue.DEFAULT_DISPUTE_CAPACITY, fallbackWindow);
    this.expiringOrders = new ExpiringOrders(contract, genesis);
  }

  /** The cache takes half of the heap, and leaves the rest to the queue and the collector. */
  static PageCache createPageCache(Disk disk) {
    return new PageCache(disk, Runtime.getRuntime().maxMemory() / 2);
  }

  /**
   * Starts producing blocks. After a restart it waits a whole interval, whatever the clock says.
   */
  void start() {
    loop.schedule(head == null ? Duration.ZERO : getInterval(), this::produceBlock);
  }

  /** Passes each new head to {@code listener}, once its block is durable. */
  void addListener(Consumer<LedgerHead> listener) {
    listeners.add(listener);
  }

  /** Returns the newest durable head. */
  @Nullable LedgerHead getHead() {
    return head;
  }

  long getHeight() {
    return head == null ? 0 : head.getHeight();
  }

  RollbackGuard getRollbackGuard() {
    return rollbackGuard;
  }

  ClaimQueue getQueue() {
    return queue;
  }

  TransferStore getTransfers() {
    return transfers;
  }

  ExpiringOrders getExpiringOrders() {
    return expiringOrders;
  }

  ContractReader createReader() {
    return new ContractReader(contract);
  }

  /** Returns true if a stalled disk has deferred so many responses that requests must be shed. */
  boolean isBacklogged() {
    return deferredCount >= MAX_DEFERRED_RESPONSES;
  }

  /** Runs {@code response} once the contract's present state is durable. */
  void runWhenDurable(Runnable response) {
    deferredCount++;
    store.runWhenDurable(
        () -> {
          deferredCount--;
          response.run();
        });
  }

  /**
   * Passes to {@code callback} up to {@code maxCount} durable blocks from {@code fromHeight}, which
   * is positive; none if that block is unreadable. Returns false instead if too many reads are in
   * progress.
   */
  boolean tryReadBlocks(long fromHeight, int maxCount, Consumer<List<LedgerBlock>> callback) {
    long count = Math.min(maxCount, getHeight() - fromHeight + 1);
    if (count <= 0) {
      callback.accept(List.of());
      return true;
    }
    return store.tryReadBlocks(fromHeight, (int) count, callback);
  }

  /** No block may deliver a transfer whose terms a crash can lose. */
  private void produceBlock() {
    transfers.syncAndRun(this::appendBlock);
  }

  private void appendBlock() {
    long startNanos = loop.nanoTime();
    ClaimQueue.Selection selection = queue.fillBlock();
    List<LedgerEvent> events = contract.finishBlock(selection.windowsPaused());
    LedgerBlock block = new LedgerBlock(signHead(selection.instructions(), events), events);
    BlockStore.StoredBlock stored = new BlockStore.StoredBlock(block, selection);
    store.append(stored);
    store.runWhenDurable(
        () -> {
          blockTimer.accept(loop.nanoTime() - startNanos);
          publishBlock(stored);
        });
  }

  private LedgerHead signHead(List<Instruction> instructions, List<LedgerEvent> events) {
    LedgerHeader prior = head == null ? null : head.signedHeader().header();
    Hash[] leaves = instructions.stream().map(Instruction::computeHash).toArray(Hash[]::new);
    LedgerSummary summary = contract.summarize();
    LedgerHeader header =
        new LedgerHeader(
            networkId,
            contract.getHeight(),
            prior == null ? Hash.ZERO : prior.computeHash(),
            // It may fall. A floor would keep one jump of the clock in every later block.
            loop.currentTimeMillis(),
            leaves.length,
            MerkleTree.fromLeaves(leaves).getRoot(),
            LedgerBlock.hashEvents(events),
            summary.computeHash());
    return new LedgerHead(
        new SignedLedgerHeader(header, key.sign(Domain.LEDGER_HEADER, header)),
        summary,
        new DisputeSummary(
                header.computeHash(), contract.getFallbackWindow(), contract.summarizeDisputes())
            .sign(key));
  }

  private void publishBlock(BlockStore.StoredBlock stored) {
    LedgerHead newHead = stored.block().head();
    advanceHead(stored);
    listeners.forEach(listener -> listener.accept(newHead));
    if (replayWeight >= snapshotInterval && !writingSnapshot) {
      writeSnapshot(newHead);
    }
    // The interval runs from here, on the monotonic clock, so a pause never brings blocks closer.
    loop.schedule(getInterval(), this::produceBlock);
  }

  private void writeSnapshot(LedgerHead newHead) {
    ContractSnapshotFile.Snapshot snapshot =
        new ContractSnapshotFile.Snapshot(
            newHead, store.copyIndex(), contract.takeSnapshot(), contract.takeTables());
    scaleSnapshotInterval(snapshot.tables());
    replayWeight = 0;
    writingSnapshot = true;
    loop.runBlocking(
        () -> snapshotFile.write(snapshot),
        () -> {
          snapshot.tables().releasePages();
          writingSnapshot = false;
        });
  }

  private void scaleSnapshotInterval(TableSet.Snapshot tables) {
    snapshotInterval =
        Math.max(minSnapshotInterval, tables.countRecords() / RECORDS_PER_REPLAY_WEIGHT);
  }

  private void replayBlock(BlockStore.StoredBlock stored) {
    Hash storedNetworkId = stored.block().head().signedHeader().header().networkId();
    if (!storedNetworkId.equals(networkId)) {
      throw new CorruptDataException(
          "%s belongs to network %s, expected %s".formatted(store, storedNetworkId, networkId));
    }
    boolean applied = stored.selection().instructions().stream().allMatch(contract::tryApply);
    List<LedgerEvent> events = contract.finishBlock(stored.selection().windowsPaused());
    if (!applied || !events.equals(stored.block().events())) {
      throw new CorruptDataException(
          "the replay of block "
              + contract.getHeight()
              + " in "
              + store
              + " has other effects than the block");
    }
    advanceHead(stored);
  }

  private void advanceHead(BlockStore.StoredBlock stored) {
    head = stored.block().head();
    replayWeight +=
        BLOCK_WEIGHT + stored.selection().instructions().size() + stored.block().events().size();
  }

  private Duration getInterval() {
    return Duration.ofMillis(genesis.blockIntervalMillis());
  }
}
