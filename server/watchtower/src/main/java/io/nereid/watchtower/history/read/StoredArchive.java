package io.nereid.watchtower.history.read;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.ArchiveStatus;
import io.nereid.watchtower.acceptor.StandingTracker;
import io.nereid.watchtower.acceptor.ZoneChain;
import io.nereid.watchtower.acceptor.ZoneStore;
import io.nereid.watchtower.block.ZoneHead;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The read side of a {@link ZoneStore}. Owned by the event loop. */
public final class StoredArchive implements ZoneArchive {
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

  private final StoreContext context;
  private final ZoneChain chain;
  private final StandingTracker tracker;
  private final List<Consumer<ProvenBlock>> blockListeners = new ArrayList<>();
  private final List<BiConsumer<SignedHeader, SignedHeader>> equivocationListeners =
      new ArrayList<>();

  public StoredArchive(StoreContext context, ZoneChain chain, StandingTracker tracker) {
    this.context = context;
    this.chain = chain;
    this.tracker = tracker;
  }

  @Override
  public int getZone() {
    return chain.getZone();
  }

  @Override
  public @Nullable ZoneHead getHead() {
    return chain.getReleasedHead();
  }

  @Override
  public ArchiveStatus getStatus() {
    return tracker.getStatus();
  }

  @Override
  public boolean hasRecovered(Set<NodeId> lostPeers) {
    return tracker.hasRecovered(lostPeers);
  }

  @Override
  public boolean hasRecentHeader(BlockHeader header) {
    return header.height() <= chain.getReleasedHeight() && chain.containsRecent(BlockId.of(header));
  }

  @Override
  public void findHeader(long height, Consumer<@Nullable SignedHeader> callback) {
    SignedHeader known = chain.findHeader(height);
    if (known != null) {
      callback.accept(known);
    } else {
      context.reads().read(getZone(), blocks -> blocks.findHeader(height), callback);
    }
  }

  @Override
  public void lookUpHeader(long height, Consumer<@Nullable SignedHeader> callback) {
    if (chain.findHeader(height) != null) {
      findHeader(height, callback);
    } else {
      context
          .reads()
          .read(
              getZone(),
              null,
              ReadPriority.RESUBMISSION,
              LOOKUP_TIMEOUT,
              blocks -> blocks.findHeader(height),
              callback);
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

  public void publishBlock(ProvenBlock block) {
    blockListeners.forEach(listener -> listener.accept(block));
  }

  public void publishEquivocation(SignedHeader stored, SignedHeader other) {
    equivocationListeners.forEach(listener -> listener.accept(stored, other));
  }
}
