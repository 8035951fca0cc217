package io.nereid.ledger;

import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.ledger.queue.ExpiringOrders;
import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.ScopedLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's work in one term: it queues claims and builds blocks. It is dropped whole when the
 * term ends, so a failover loses the queue and voids expiring orders, as a restart does.
 *
 * <p>The contract is ahead of the log while a block commits, and this copy may have been deposed.
 * So whatever is read from it leaves through {@link #runWhenCommitted}. Owned by the event loop.
 */
final class LedgerLeader {
  private record Waiter(Runnable onCommitted, Runnable onDeposed) {}

  /** The parts of one {@link Update}. */
  private static final class Batch {
    final List<TransferStore.Addition> transfers = new ArrayList<>();
    final List<ZoneBlockStore.Addition> zoneBlocks = new ArrayList<>();
    final List<Waiter> waiters = new ArrayList<>();
    Update.@Nullable UnsignedBlock block;
    long zoneByteCount;
    boolean isProposed;
  }

  private final ScopedLoop loop;
  private final Chain chain;
  private final Duration blockInterval;
  private final LongConsumer blockTimer;
  private final Consumer<Update> proposer;
  private final ClaimQueue queue;
  private final ContractReader reader;
  private final ExpiringOrders expiringOrders;

  /** Only the first is proposed, and the next follows once it is in this copy's files. */
  private final Deque<Batch> batches = new ArrayDeque<>();

  private boolean isDeposed;

  /** Every block that earlier leaders committed must be durable in {@code chain}. */
  LedgerLeader(
      EventLoop loop,
      Chain chain,
      Genesis genesis,
      LongConsumer blockTimer,
      Consumer<Update> proposer) {
    this.loop = new ScopedLoop(loop);
    this.chain = chain;
    this.blockInterval = Duration.ofMillis(genesis.blockIntervalMillis());
    this.blockTimer = blockTimer;
    this.proposer = proposer;
    this.queue = chain.createQueue();
    this.reader = chain.createReader();
    this.expiringOrders = chain.createExpiringOrders();
    // A whole interval, whatever the clock says, so that no failover shortens a window.
    this.loop.schedule(chain.getHead() == null ? Duration.ZERO : blockInterval, this::produceBlock);
  }

  ClaimQueue getQueue() {
    return queue;
  }

  ContractReader getReader() {
    return reader;
  }

  ExpiringOrders getExpiringOrders() {
    return expiringOrders;
  }

  /** Once this is true, the queue and the reader must not be used. */
  boolean isDeposed() {
    return isDeposed;
  }

  /** Returns true if so much awaits a stalled commit that requests must be shed. */
  boolean isBacklogged() {
    return sumBatches(batch -> batch.waiters.size()) >= LedgerLimits.MAX_WAITERS
        || sumBatches(batch -> batch.transfers.size()) >= LedgerLimits.MAX_WAITING_TRANSFERS
        || sumBatches(batch -> batch.zoneByteCount) >= LedgerLimits.MAX_WAITING_ZONE_BYTES;
  }

  void addTransfer(TransferStore.Addition addition) {
    if (chain.getTransfers().accepts(addition)) {
      getOpenBatch().transfers.add(addition);
    }
  }

  void addZoneBlocks(ZoneBlockStore.Addition addition) {
    Batch batch = getOpenBatch();
    batch.zoneBlocks.add(addition);
    batch.zoneByteCount += addition.blocks().stream().mapToLong(it -> it.payload().size()).sum();
  }

  void runWhenCommitted(Runnable task) {
    runWhenCommitted(task, () -> {});
  }

  /**
   * Runs {@code task} once the present state is committed, and a commit that started after this
   * call has proved that no other copy led meanwhile. Runs {@code onDeposed} if the term ends
   * first.
   */
  void runWhenCommitted(Runnable task, Runnable onDeposed) {
    if (isDeposed) {
      onDeposed.run();
    } else {
      getOpenBatch().waiters.add(new Waiter(task, onDeposed));
    }
  }

  /** The proposed update is committed, and appended to the chain. */
  void onApplied() {
    chain.runWhenDurable(
        () -> {
          if (!isDeposed) {
            Batch batch = batches.removeFirst();
            proposeFirstBatch();
            batch.waiters.forEach(waiter -> waiter.onCommitted.run());
          }
        });
  }

  void stop() {
    isDeposed = true;
    loop.cancel();
    batches.forEach(batch -> batch.waiters.forEach(waiter -> waiter.onDeposed.run()));
    batches.clear();
  }

  private void produceBlock() {
    long startNanos = loop.nanoTime();
    // No block may deliver a transfer whose terms a crash can lose, so those are synced first.
    if (!getOpenBatch().transfers.isEmpty()) {
      batches.add(new Batch());
    }
    getOpenBatch().block = chain.buildBlock(queue);
    runWhenCommitted(
        () -> {
          blockTimer.accept(loop.nanoTime() - startNanos);
          // On the monotonic clock, so a pause never brings blocks closer.
          loop.schedule(blockInterval, this::produceBlock);
        });
  }

  private Batch getOpenBatch() {
    if (batches.isEmpty()) {
      loop.execute(this::proposeFirstBatch);
    }
    if (batches.isEmpty() || batches.getLast().isProposed) {
      batches.add(new Batch());
    }
    return batches.getLast();
  }

  private void proposeFirstBatch() {
    Batch batch = batches.peekFirst();
    if (batch != null && !batch.isProposed) {
      batch.isProposed = true;
      proposer.accept(new Update(batch.transfers, batch.zoneBlocks, batch.block));
    }
  }

  private long sumBatches(ToLongFunction<Batch> measure) {
    return batches.stream().mapToLong(measure).sum();
  }
}
