package io.nereid.ledger;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.ledger.queue.ExpiringOrders;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DisputeSummary;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.metrics.HealthCheck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy's files, and the contract that follows from their blocks. The files get only what is
 * committed, and a block is signed as it enters them. Owned by the event loop.
 */
final class Chain {
  private static final Logger LOG = LoggerFactory.getLogger(Chain.class);

  /** A block that the contract has executed. */
  private record Execution(LedgerHeader header, List<LedgerEvent> events) {}

  private final EventLoop loop;
  private final Genesis genesis;
  private final Hash networkId;
  private final SigningKey key;
  private final Instruction.ActivateRules rules;
  private final BlockStore store;
  private final TransferStore transfers;
  private final ZoneBlockStore zoneBlocks;
  private final ContractStore contractStore;
  private final RollbackGuard rollbackGuard;
  private final List<Consumer<LedgerHead>> listeners = new ArrayList<>();
  private Contract contract;

  /** Of the last appended block. */
  private @Nullable LedgerHead lastHead;

  private @Nullable LedgerHead durableHead;

  /** True while the contract has executed what no appended block holds. */
  private boolean isContractAhead;

  /** The block that this copy has built as a leader, until any block is appended. */
  private @Nullable Execution builtBlock;

  private long fetchedBlockCount;
  private long reloadCount;

  Chain(
      Environment environment,
      Genesis genesis,
      SigningKey key,
      long fallbackWindow,
      int minSnapshotInterval) {
    this.loop = environment.loop();
    this.genesis = genesis;
    this.networkId = genesis.computeNetworkId();
    this.key = key;
    this.rules = new Instruction.ActivateRules(Contract.RULES_VERSION, fallbackWindow);
    Disk disk = environment.disk();
    FileIdentity identity = new FileIdentity(networkId, "ledger");
    this.store = new BlockStore(loop, disk, identity);
    environment.metrics().registerHealthCheck(HealthCheck.DATA_DAMAGED, store::findDamage);
    this.contractStore = new ContractStore(loop, disk, genesis, store, minSnapshotInterval);
    ContractStore.Recovered recovered = contractStore.loadContract();
    this.contract = recovered.contract();
    this.lastHead = recovered.head();
    this.durableHead = lastHead;
    store.repairFromBackups();
    this.rollbackGuard = new RollbackGuard(disk, identity, genesis, store, this::getHeight);
    this.transfers =
        new TransferStore(loop, disk.openDirectory("transfers"), identity.resolve("transfers"));
    this.zoneBlocks =
        new ZoneBlockStore(
            loop,
            disk.openDirectory("zone-blocks"),
            new FileIdentity(networkId, "ledger/zone-blocks"));
  }

  /** Passes each new head to {@code listener}, once its block is durable. */
  void addListener(Consumer<LedgerHead> listener) {
    listeners.add(listener);
  }

  /** Returns the newest durable head. */
  @Nullable LedgerHead getHead() {
    return durableHead;
  }

  long getHeight() {
    return durableHead == null ? 0 : durableHead.getHeight();
  }

  /** Includes the records that are not durable yet. */
  Position getPosition() {
    return new Position(getLastHeight(), transfers.getEntryCount(), zoneBlocks.getBlockCount());
  }

  long getFetchedBlockCount() {
    return fetchedBlockCount;
  }

  long getReloadCount() {
    return reloadCount;
  }

  RollbackGuard getRollbackGuard() {
    return rollbackGuard;
  }

  TransferStore getTransfers() {
    return transfers;
  }

  ZoneBlockStore getZoneBlocks() {
    return zoneBlocks;
  }

  /** Returns the queue of a new term, whose first block activates this process's rules. */
  ClaimQueue createQueue() {
    discardUncommitted();
    isContractAhead = contract.isEffective(rules);
    return new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, rules.fallbackWindow());
  }

  ExpiringOrders createExpiringOrders() {
    return new ExpiringOrders(contract, genesis);
  }

  /** The result is valid until this copy next gains or loses the leadership. */
  ContractReader createReader() {
    return new ContractReader(contract);
  }

  /** Runs {@code task} once every appended record is durable. Tasks run in order. */
  void runWhenDurable(Runnable task) {
    transfers.runWhenDurable(() -> zoneBlocks.runWhenDurable(() -> store.runWhenDurable(task)));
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

  /** Returns a blocking reader of the appended blocks from {@code fromHeight} on. */
  Iterator<BlockStore.StoredBlock> openBlockReader(long fromHeight, IntConsumer onBytesRead) {
    return store.openReader(fromHeight, getLastHeight(), onBytesRead);
  }

  /** Executes the next block of {@code queue}. The previous one must have been appended. */
  Update.UnsignedBlock buildBlock(ClaimQueue queue) {
    isContractAhead = true;
    ClaimQueue.Selection selection = queue.fillBlock();
    List<LedgerEvent> events = contract.finishBlock(selection.windowsPaused());
    // The time may fall. A floor would keep one jump of the clock in every later block.
    builtBlock = new Execution(createHeader(selection, events, loop.currentTimeMillis()), events);
    return new Update.UnsignedBlock(builtBlock.header, selection);
  }

  /**
   * Applies a committed {@code update}.
   *
   * @throws CorruptDataException if the files lack the blocks before that of {@code update}
   */
  void applyUpdate(Update update) {
    update.transfers().forEach(transfers::applyAddition);
    update.zoneBlocks().forEach(zoneBlocks::applyAddition);
    Update.UnsignedBlock block = update.block();
    if (block != null && isNextBlock(block.header())) {
      List<LedgerEvent> events = executeBlock(block.header(), block.selection());
      requireSameEffects(
          block.header(),
          createHeader(block.selection(), events, block.header().time()).equals(block.header()));
      appendBlock(
          new BlockStore.StoredBlock(
              new LedgerBlock(signHead(block.header()), events), block.selection()));
    }
  }

  /** Appends those of another copy's {@code records} that the files lack. */
  void appendRecords(CopyTopics.Records records) {
    Position from = records.request().from();
    records.transfers().stream()
        .skip(transfers.getEntryCount() - from.transferCount())
        .forEach(transfers::appendEntry);
    records.zoneBlocks().stream()
        .skip(zoneBlocks.getBlockCount() - from.zoneBlockCount())
        .forEach(zoneBlocks::appendBlock);
    for (BlockStore.StoredBlock stored : records.blocks()) {
      LedgerHead head = stored.block().head();
      LedgerHeader header = head.signedHeader().header();
      if (isNextBlock(header)) {
        List<LedgerEvent> events = executeBlock(header, stored.selection());
        requireSameEffects(
            header,
            header.priorHash().equals(computePriorHash())
                && events.equals(stored.block().events()));
        appendBlock(stored);
        fetchedBlockCount++;
      }
    }
  }

  private long getLastHeight() {
    return lastHead == null ? 0 : lastHead.getHeight();
  }

  private Hash computePriorHash() {
    return lastHead == null ? Hash.ZERO : lastHead.signedHeader().header().computeHash();
  }

  /** Returns false for a block that the files hold already. */
  private boolean isNextBlock(LedgerHeader header) {
    if (header.height() > getLastHeight() + 1) {
      throw new CorruptDataException(
          "%s ends at block %d, so block %d cannot follow"
              .formatted(store, getLastHeight(), header.height()));
    }
    if (header.height() == getLastHeight()) {
      requireSameEffects(header, header.computeHash().equals(computePriorHash()));
    }
    return header.height() > getLastHeight();
  }

  private List<LedgerEvent> executeBlock(LedgerHeader header, ClaimQueue.Selection selection) {
    if (builtBlock != null && builtBlock.header.equals(header)) {
      return builtBlock.events;
    }
    discardUncommitted();
    requireSameEffects(header, selection.instructions().stream().allMatch(contract::tryApply));
    return contract.finishBlock(selection.windowsPaused());
  }

  /** Stops the process, since a copy that disagrees with a committed block must sign nothing. */
  private void requireSameEffects(LedgerHeader header, boolean isSame) {
    if (!isSame) {
      throw new IllegalStateException(
          "the committed block %d does not follow from the blocks in %s; replace this copy's disk"
              .formatted(header.height(), store));
    }
  }

  /** The contract cannot undo a block, so a deposed leader loads it again, as a start does. */
  private void discardUncommitted() {
    if (isContractAhead) {
      LOG.warn("Loads the contract again, since block {} was not committed", getLastHeight() + 1);
      try {
        contract = contractStore.loadContract().contract();
      } catch (CorruptDataException e) {
        // The replicated log would take this for damage of its own files, and continue.
        throw new UncheckedIOException(e.getMessage(), new IOException(e));
      }
      reloadCount++;
      isContractAhead = false;
      builtBlock = null;
    }
  }

  private LedgerHeader createHeader(
      ClaimQueue.Selection selection, List<LedgerEvent> events, long timeMillis) {
    Hash[] leaves =
        selection.instructions().stream().map(Instruction::computeHash).toArray(Hash[]::new);
    return new LedgerHeader(
        networkId,
        contract.getHeight(),
        computePriorHash(),
        timeMillis,
        leaves.length,
        MerkleTree.fromLeaves(leaves).getRoot(),
        LedgerBlock.hashEvents(events),
        contract.summarize().computeHash());
  }

  private LedgerHead signHead(LedgerHeader header) {
    return new LedgerHead(
        new SignedLedgerHeader(header, key.sign(Domain.LEDGER_HEADER, header)),
        contract.summarize(),
        new DisputeSummary(
                header.computeHash(), contract.getFallbackWindow(), contract.summarizeDisputes())
            .sign(key));
  }

  private void appendBlock(BlockStore.StoredBlock stored) {
    LedgerHead head = stored.block().head();
    isContractAhead = false;
    builtBlock = null;
    lastHead = head;
    store.append(stored);
    runWhenDurable(
        () -> {
          durableHead = head;
          listeners.forEach(listener -> listener.accept(head));
        });
    contractStore.takeSnapshotIfDue(contract, stored);
  }
}
