package io.nereid.ledger;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.table.PageCache;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Recovers the contract from its snapshot and the later blocks. Owned by the event loop. */
final class ContractStore {
  /** A larger state has rarer snapshots, so that each unit of replay costs a bounded write. */
  private static final int RECORDS_PER_REPLAY_WEIGHT = 256;

  /** What one block counts for: its summary costs more to decode than an instruction does. */
  private static final int BLOCK_WEIGHT = 50;

  /** The contract after the block of {@code head}, or before the first block. */
  record Recovered(Contract contract, @Nullable LedgerHead head) {}

  private final EventLoop loop;
  private final Genesis genesis;
  private final Hash networkId;
  private final BlockStore blocks;
  private final ContractSnapshotFile file;
  private final PageCache cache;
  private final int minSnapshotInterval;

  /** Held while a snapshot reads the cache's pages, and while a load discards them. */
  private final Object pageLock = new Object();

  /** Changes under {@link #pageLock}. A snapshot of an earlier load has lost its pages. */
  private int loadCount;

  private long snapshotInterval;
  private long replayWeight;
  private boolean isWriting;

  ContractStore(
      EventLoop loop, Disk disk, Genesis genesis, BlockStore blocks, int minSnapshotInterval) {
    this.loop = loop;
    this.genesis = genesis;
    this.networkId = genesis.computeNetworkId();
    this.blocks = blocks;
    this.file = new ContractSnapshotFile(disk, genesis);
    this.cache = createPageCache(disk);
    this.minSnapshotInterval = minSnapshotInterval;
    this.snapshotInterval = minSnapshotInterval;
  }

  /** The cache takes half of the heap, and leaves the rest to the queue and the collector. */
  static PageCache createPageCache(Disk disk) {
    return new PageCache(disk, Runtime.getRuntime().maxMemory() / 2);
  }

  /** Returns the contract after the last appended block. Blocks, and ends any earlier contract. */
  Recovered loadContract() {
    synchronized (pageLock) {
      loadCount++;
      cache.discardPages();
    }
    blocks.resetIndex();
    replayWeight = 0;
    Recovered start = readSnapshot();
    Contract contract = start.contract;
    AtomicReference<@Nullable LedgerHead> lastHead = new AtomicReference<>(start.head);
    blocks.replayAfter(
        contract.getHeight(),
        stored -> {
          replayBlock(contract, stored);
          lastHead.set(stored.block().head());
        });
    LedgerHead head = lastHead.get();
    if (head != null && !contract.summarize().equals(head.summary())) {
      throw new CorruptDataException(
          "the recovered state does not match block " + head.getHeight() + " in " + blocks);
    }
    return new Recovered(contract, head);
  }

  /** {@code stored} is the last appended block, and the last that {@code contract} has executed. */
  void takeSnapshotIfDue(Contract contract, BlockStore.StoredBlock stored) {
    addReplayWeight(stored);
    if (replayWeight < snapshotInterval || isWriting) {
      return;
    }
    ContractSnapshotFile.Snapshot snapshot =
        new ContractSnapshotFile.Snapshot(
            stored.block().head(),
            blocks.copyIndex(),
            contract.takeSnapshot(),
            contract.takeTables());
    scaleSnapshotInterval(snapshot.tables());
    replayWeight = 0;
    isWriting = true;
    int snapshotLoadCount = loadCount;
    blocks.runWhenDurable(
        () ->
            loop.runBlocking(
                () -> {
                  synchronized (pageLock) {
                    if (snapshotLoadCount == loadCount) {
                      file.write(snapshot);
                    }
                  }
                },
                () -> {
                  if (snapshotLoadCount == loadCount) {
                    snapshot.tables().releasePages();
                  }
                  isWriting = false;
                }));
  }

  private Recovered readSnapshot() {
    ContractSnapshotFile.Snapshot snapshot = file.read(cache);
    if (snapshot == null) {
      cache.discardPages();
      return new Recovered(new Contract(genesis, cache), null);
    }
    if (!snapshot.head().equals(blocks.restoreIndex(snapshot.index()))) {
      throw new CorruptDataException(
          "%s is of block %d, which the log %s lacks: the log is old, empty or foreign"
              .formatted(file, snapshot.head().getHeight(), blocks));
    }
    Contract contract = new Contract(genesis, snapshot.contract(), snapshot.tables());
    scaleSnapshotInterval(snapshot.tables());
    snapshot.tables().releasePages();
    return new Recovered(contract, snapshot.head());
  }

  private void replayBlock(Contract contract, BlockStore.StoredBlock stored) {
    Hash storedNetworkId = stored.block().head().signedHeader().header().networkId();
    if (!storedNetworkId.equals(networkId)) {
      throw new CorruptDataException(
          "%s belongs to network %s, expected %s".formatted(blocks, storedNetworkId, networkId));
    }
    boolean applied = stored.selection().instructions().stream().allMatch(contract::tryApply);
    List<LedgerEvent> events = contract.finishBlock(stored.selection().windowsPaused());
    if (!applied || !events.equals(stored.block().events())) {
      throw new CorruptDataException(
          "the replay of block %d in %s has other effects than the block"
              .formatted(contract.getHeight(), blocks));
    }
    addReplayWeight(stored);
  }

  private void addReplayWeight(BlockStore.StoredBlock stored) {
    replayWeight +=
        BLOCK_WEIGHT + stored.selection().instructions().size() + stored.block().events().size();
  }

  private void scaleSnapshotInterval(TableSet.Snapshot tables) {
    snapshotInterval =
        Math.max(minSnapshotInterval, tables.countRecords() / RECORDS_PER_REPLAY_WEIGHT);
  }
}
