package io.nereid.watchtower.history.read;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.AcceptorState;
import io.nereid.watchtower.acceptor.ZoneChain;
import io.nereid.watchtower.acceptor.ZoneFence;
import io.nereid.watchtower.block.HashWindow;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** History's view of one zone, as of the acceptor's last update. Owned by history's loop. */
public final class StoredArchive implements ZoneArchive {
  private final StoreContext context;
  private final int zone;
  private final HashWindow recentHashes;
  private final List<Consumer<ProvenBlock>> blockListeners = new ArrayList<>();
  private final List<BiConsumer<SignedHeader, SignedHeader>> equivocationListeners =
      new ArrayList<>();
  private AcceptorState state;

  public StoredArchive(StoreContext context, AcceptorState initialState) {
    this.context = context;
    this.zone = initialState.zone();
    this.state = initialState;
    ZoneHead head = context.store().findReleasedHead(zone);
    BlockId id = head == null ? BlockId.EMPTY_CHAIN : BlockId.of(head.block().header());
    this.recentHashes = new HashWindow(id.height(), id.hash());
  }

  @Override
  public int getZone() {
    return zone;
  }

  @Override
  public @Nullable ZoneHead getHead() {
    return context.store().findReleasedHead(zone);
  }

  public long getReleasedHeight() {
    ZoneHead head = getHead();
    return head == null ? 0 : head.getHeight();
  }

  public AcceptorState getState() {
    return state;
  }

  public void setState(AcceptorState newState) {
    state = newState;
  }

  @Override
  public ArchiveStatus getStatus() {
    ZoneFence fence = state.fence();
    return new ArchiveStatus(
        zone,
        state.synced(),
        getReleasedHeight(),
        fence == null ? 0 : fence.account().booksHeight(),
        fence == null ? 0 : fence.getGeneration(),
        fence != null && fence.isRetired(),
        fence != null && fence.account().isSealed(),
        state.recovery().isRecovering(),
        state.recovery().isAwaitingBackfill(),
        state.recovery().isOutdated(),
        isLedgerFresh(),
        state.recovery().incarnations());
  }

  @Override
  public void awaitUpdate(Runnable callback) {
    context.store().getAcceptor().awaitUpdate(zone, callback);
  }

  private boolean isLedgerFresh() {
    return state.lease().isFresh(context.environment().loop().nanoTime());
  }

  @Override
  public boolean hasRecovered(Set<NodeId> lostPeers) {
    List<NodeId> remainingPeers =
        context.listPeers(zone).stream().filter(peer -> !lostPeers.contains(peer)).toList();
    return state.contradiction() == null
        && (!state.recovery().isRecovering()
            || (!remainingPeers.isEmpty()
                && state.recovery().sufficientPeers().containsAll(remainingPeers)));
  }

  /**
   * Returns the height of a sealed zone's books, 0 for a zone that is not sealed, or null if the
   * ledger may know more. A countdown that starts after the lease's head outlasts the lease.
   */
  public @Nullable Long findLastBooksHeight() {
    ZoneFence fence = state.fence();
    if (fence != null && fence.disputes().isFrozen()) {
      return fence.account().booksHeight();
    }
    boolean isSealExcluded =
        fence != null
            && !fence.account().isSealed()
            && fence.account().unacknowledgedSince() == 0
            && isLedgerFresh();
    return isSealExcluded ? Long.valueOf(0) : null;
  }

  /** Asks the ledger for the value of {@link #findLastBooksHeight}. */
  public Cancellable fetchLastBooksHeight(LongConsumer callback) {
    return context
        .ledger()
        .fetchFreshHead(
            head -> callback.accept(head.isSealed(zone) ? head.getZone(zone).booksHeight() : 0));
  }

  @Override
  public boolean hasRecentHeader(BlockHeader header) {
    return BlockId.of(header).hash().equals(recentHashes.findHash(header.height()));
  }

  @Override
  public void findHeader(long height, Consumer<@Nullable SignedHeader> callback) {
    findHeader(
        height,
        callback,
        () -> context.reads().read(zone, blocks -> blocks.findHeader(height), callback));
  }

  @Override
  public void lookUpHeader(long height, Consumer<@Nullable SignedHeader> callback) {
    findHeader(
        height,
        callback,
        () ->
            context
                .reads()
                .read(
                    zone,
                    null,
                    ReadPriority.RESUBMISSION,
                    WatchtowerLimits.HEADER_READ_TIMEOUT,
                    blocks -> blocks.findHeader(height),
                    callback));
  }

  /** Runs {@code readFromLog} instead of {@code callback} for a block before the released head. */
  private void findHeader(
      long height, Consumer<@Nullable SignedHeader> callback, Runnable readFromLog) {
    ZoneHead head = getHead();
    if (height > getReleasedHeight()) {
      context
          .store()
          .getAcceptor()
          .findHeader(
              zone,
              height,
              header -> {
                // The acceptor may have released the block and later ones meanwhile.
                if (header == null && height <= getReleasedHeight()) {
                  readFromLog.run();
                } else {
                  callback.accept(header);
                }
              });
    } else if (head != null && head.getHeight() == height) {
      callback.accept(head.block());
    } else {
      readFromLog.run();
    }
  }

  @Override
  public <T> void read(Function<ZoneHistory, @Nullable T> query, Consumer<@Nullable T> callback) {

    context
        .reads()
        .read(getZone(), blocks -> query.apply(new HistoryReader(blocks, context)), callback);
  }

  @Override
  public void addBlockListener(Consumer<ProvenBlock> listener) {
    blockListeners.add(listener);
  }

  @Override
  public void addEquivocationListener(BiConsumer<SignedHeader, SignedHeader> listener) {
    equivocationListeners.add(listener);
  }

  /** Takes the id of the next released block. */
  public void addRecentBlock(BlockId id) {
    recentHashes.append(id.hash());
    recentHashes.removeBelow(id.height() - ZoneChain.RECENT_HASH_COUNT);
  }

  public void publishBlock(ProvenBlock block) {
    blockListeners.forEach(listener -> listener.accept(block));
  }

  public void publishEquivocation(SignedHeader stored, SignedHeader other) {
    equivocationListeners.forEach(listener -> listener.accept(stored, other));
  }
}
