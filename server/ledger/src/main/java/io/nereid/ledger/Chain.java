package io.nereid.ledger;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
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
  private static final int SNAPSHOT_INTERVAL = 100_000;

  /** What one block counts for: its summary costs more to decode than an instruction does. */
  private static final int BLOCK_WEIGHT = 50;

  private static final int MAX_DEFERRED_RESPONSES = 8_192;

  private final EventLoop loop;
  private final Genesis genesis;
  private final Hash networkId;
  private final SigningKey key;
  private final BlockStore store;
  private final Contract contract;
  private final ClaimQueue queue;
  private final LongConsumer blockTimer;
  private final List<Consumer<LedgerHead>> listeners = new ArrayList<>();

  private @Nullable LedgerHead head;
  private long replayWeight;
  private boolean writingSnapshot;

  private int deferredCount;

  Chain(Environment environment, Genesis genesis, SigningKey key) {
    this.loop = environment.loop();
    this.genesis = genesis;
    this.networkId = genesis.computeNetworkId();
    this.key = key;
    this.store = new BlockStore(loop, environment.disk());
    this.blockTimer =
        environment
            .metrics()
            .registerTimer("nereid_ledger_block_seconds", "Time to build and sync a block");
    BlockStore.Snapshot snapshot = store.readSnapshot();
    if (snapshot == null) {
      contract = new Contract(genesis);
    } else {
      snapshot.head().verify(genesis);
      head = snapshot.head();
      contract = new Contract(genesis, snapshot.contract());
    }
    store.replayAfter(snapshot, this::replayBlock);
    if (head != null && !contract.summarize().equals(head.summary())) {
      throw new CorruptDataException("the recovered state does not match block " + getHeight());
    }
    this.queue = new ClaimQueue(contract, ClaimQueue.DEFAULT_DISPUTE_CAPACITY);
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

  /**
   * Stops the node, before it forks the chain, if a follower holds a block that the disk has lost.
   */
  void requireNoRollback(SignedLedgerHeader known) {
    LedgerHeader header = known.header();
    if (header.height() > getHeight()
        && header.networkId().equals(networkId)
        && genesis.ledgerKey().verify(Domain.LEDGER_HEADER, header, known.signature())) {
      throw new CorruptDataException(
          "a follower holds block "
              + header.height()
              + ", but the log ends at block "
              + getHeight()
              + ": the disk is old or empty");
    }
  }

  ClaimQueue getQueue() {
    return queue;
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
   * is positive. Returns false instead if too many reads are in progress.
   */
  boolean tryReadBlocks(long fromHeight, int maxCount, Consumer<List<LedgerBlock>> callback) {
    long count = Math.min(maxCount, getHeight() - fromHeight + 1);
    if (count <= 0) {
      callback.accept(List.of());
      return true;
    }
    return store.tryReadBlocks(fromHeight, (int) count, callback);
  }

  private void produceBlock() {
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
    long earliestTime = prior == null ? 0 : prior.time() + genesis.blockIntervalMillis();
    Hash[] leaves = instructions.stream().map(Instruction::computeHash).toArray(Hash[]::new);
    LedgerSummary summary = contract.summarize();
    LedgerHeader header =
        new LedgerHeader(
            networkId,
            contract.getHeight(),
            prior == null ? Hash.ZERO : prior.computeHash(),
            Math.max(loop.currentTimeMillis(), earliestTime),
            leaves.length,
            MerkleTree.fromLeaves(leaves).getRoot(),
            LedgerBlock.hashEvents(events),
            summary.computeHash());
    return new LedgerHead(
        new SignedLedgerHeader(header, key.sign(Domain.LEDGER_HEADER, header)), summary);
  }

  private void publishBlock(BlockStore.StoredBlock stored) {
    LedgerHead newHead = stored.block().head();
    advanceHead(stored);
    listeners.forEach(listener -> listener.accept(newHead));
    if (replayWeight >= SNAPSHOT_INTERVAL && !writingSnapshot) {
      replayWeight = 0;
      writingSnapshot = true;
      store.writeSnapshot(newHead, contract.takeSnapshot(), () -> writingSnapshot = false);
    }
    // The interval runs from here, on the monotonic clock, so a pause never brings blocks closer.
    loop.schedule(getInterval(), this::produceBlock);
  }

  private void replayBlock(BlockStore.StoredBlock stored) {
    if (head == null) {
      stored.block().head().verify(genesis);
    }
    boolean applied = stored.selection().instructions().stream().allMatch(contract::tryApply);
    List<LedgerEvent> events = contract.finishBlock(stored.selection().windowsPaused());
    if (!applied || !events.equals(stored.block().events())) {
      throw new CorruptDataException(
          "the replay of block " + contract.getHeight() + " has other effects than the block");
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
