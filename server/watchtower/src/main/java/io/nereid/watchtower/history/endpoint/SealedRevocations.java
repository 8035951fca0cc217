package io.nereid.watchtower.history.endpoint;

import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.QueryTopics.ListRevocations;
import io.nereid.peer.watchtower.QueryTopics.RevocationPage;
import io.nereid.peer.watchtower.QueryTopics.StoredRevocation;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.read.BlockReader;
import io.nereid.watchtower.history.read.HistoryReader;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.read.StoredArchive;
import io.nereid.watchtower.index.IndexView;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The revocations of one zone after its seal. One is confirmed once two watchtowers have synced it,
 * so a current read asks at least two. Each also copies its peers' in the background, which
 * restores them after the loss of a disk. Owned by the event loop.
 */
public final class SealedRevocations {
  private static final int PAGE_SIZE = 64;

  private final StoreContext context;
  private final EventLoop loop;
  private final WatchtowerClient client;
  private final StoredArchive archive;
  private final int zone;

  /** Tells peers that their positions are void, since a restart may follow a restore. */
  private final long processId;

  /** The peers whose revocations from before this process started are all stored here. */
  private final Set<NodeId> copiedPeers = new HashSet<>();

  /** The other peers that have answered. */
  private final Set<NodeId> partlyCopiedPeers = new HashSet<>();

  public SealedRevocations(StoreContext context, WatchtowerClient client, StoredArchive archive) {
    this.context = context;
    this.loop = context.environment().loop();
    this.client = client;
    this.archive = archive;
    this.zone = archive.getZone();
    this.processId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    context.listPeers(zone).forEach(peer -> scheduleCopy(peer, new ListRevocations(0, 0)));
  }

  /**
   * Passes true to {@code callback} once this watchtower and a peer have synced {@code revocation}.
   */
  public void replicateRevocation(Revocation revocation, Consumer<Boolean> callback) {
    storeRevocation(
        revocation,
        isStored -> {
          List<NodeId> peers = context.listPeers(zone);
          if (!isStored) {
            callback.accept(false);
            return;
          }
          client.queryAny(
              peers,
              zone,
              new QueryTopics.StoreRevocation(revocation),
              QueryTopics.IS_REVOKED,
              answer -> callback.accept(answer != null));
        });
  }

  /**
   * Returns null unless this process may still lack revocations that its peers have, so that no
   * drain or replacement removes their last copy. A silent peer does not count if the other
   * answers.
   */
  public @Nullable String describeIncompleteCopy() {
    List<NodeId> peers = context.listPeers(zone);
    boolean isIncomplete =
        peers.stream().anyMatch(peer -> copiedPeers.isEmpty() || partlyCopiedPeers.contains(peer));
    return isSealed() && isIncomplete && !isIndexIncomplete()
        ? "the revocations of sealed zone " + zone + " are not yet copied from " + peers
        : null;
  }

  /**
   * Passes on whether a peer has a revocation that this watchtower lacks, or null without an
   * answer. It asks both, since one of a revocation's two holders may have a new disk.
   */
  public void queryPeer(Revocation.Terms terms, Consumer<@Nullable Boolean> callback) {
    List<NodeId> peers = context.listPeers(zone);
    if (isSealExcluded()) {
      callback.accept(false);
      return;
    }
    PeerLookup lookup = new PeerLookup(peers.size(), callback);
    QueryTopics.Query query = new QueryTopics.FindRevocation(terms, 0);
    for (NodeId peer : peers) {
      client.queryAny(List.of(peer), zone, query, QueryTopics.IS_REVOKED, lookup::receiveAnswer);
    }
  }

  /** Combines the peers' answers to one {@link QueryTopics.FindRevocation}. */
  private final class PeerLookup {
    private final Consumer<@Nullable Boolean> callback;
    private int pendingCount;
    private @Nullable Boolean result;
    private boolean isComplete;

    PeerLookup(int peerCount, Consumer<@Nullable Boolean> callback) {
      this.pendingCount = peerCount;
      this.callback = callback;
    }

    void receiveAnswer(@Nullable Boolean isRevoked) {
      result = isRevoked == null ? result : isRevoked;
      if (--pendingCount == 0 || Objects.equals(isRevoked, true)) {
        completeLookup();
      } else if (isRevoked != null) {
        loop.schedule(WatchtowerLimits.LAST_REVOCATION_ANSWER_TIMEOUT, this::completeLookup);
      }
    }

    private void completeLookup() {
      if (!isComplete) {
        isComplete = true;
        callback.accept(result);
      }
    }
  }

  void storeRevocation(Revocation revocation, Consumer<Boolean> callback) {
    storeRevocations(List.of(new StoredRevocation(revocation, false)), callback);
  }

  /**
   * Passes true to {@code callback} once all of {@code revocations}, which must be valid, are
   * synced.
   */
  private void storeRevocations(List<StoredRevocation> revocations, Consumer<Boolean> callback) {
    read(
        blocks -> selectNew(blocks, revocations),
        added -> {
          if (added == null) {
            callback.accept(false);
            return;
          }
          added.forEach(it -> context.store().appendNote(new LogNote.SealedRevocation(it)));
          context.store().flushLog(() -> callback.accept(true));
        });
  }

  void readPage(ListRevocations query, Consumer<@Nullable RevocationPage> callback) {
    long fromPosition = query.processId() == processId ? query.fromPosition() : 0;
    read(
        blocks -> {
          NavigableMap<Long, StoredRevocation> page =
              blocks.readSealedRevocations(fromPosition, PAGE_SIZE);
          long nextPosition = page.isEmpty() ? fromPosition : page.lastKey() + 1;
          return new RevocationPage(
              List.copyOf(page.values()), new ListRevocations(processId, nextPosition));
        },
        callback);
  }

  /** Returns whether the owner has signed {@code revocation} for this zone. Thread-safe. */
  public boolean isValid(Revocation revocation) {
    SignatureBatch batch = new SignatureBatch();
    revocation.addTo(batch);
    return revocation.terms().networkId().equals(context.store().getNetworkId())
        && revocation.terms().channel().zone() == zone
        && batch.verify()[0];
  }

  /** Returns null if one is invalid. */
  private @Nullable List<StoredRevocation> selectNew(
      BlockReader blocks, List<StoredRevocation> revocations) {
    HistoryReader history = new HistoryReader(blocks, context);
    List<StoredRevocation> added = new ArrayList<>();
    for (StoredRevocation stored : revocations) {
      Revocation.Terms terms = stored.revocation().terms();
      Address channel = terms.channel();
      if (stored.revokesAll()) {
        if (!history.areAllDelegatesRevoked(channel)) {
          added.add(stored);
        }
      } else if (!history.isRevoked(terms)) {
        boolean exceedsLimit =
            !terms.delegate().equals(channel.key())
                && blocks.countSealedRevocations(channel)
                    >= WatchtowerLimits.MAX_SEALED_REVOCATIONS_PER_CHANNEL;
        added.add(new StoredRevocation(stored.revocation(), exceedsLimit));
      }
    }
    return added.stream().map(StoredRevocation::revocation).allMatch(this::isValid) ? added : null;
  }

  private void scheduleCopy(NodeId peer, ListRevocations query) {
    Duration delay =
        isSealed() && copiedPeers.isEmpty()
            ? WatchtowerLimits.INITIAL_REVOCATION_COPY_PERIOD
            : WatchtowerLimits.REVOCATION_COPY_PERIOD;
    loop.schedule(delay, () -> copyPage(peer, query));
  }

  private void copyPage(NodeId peer, ListRevocations query) {
    boolean isKnownUnsealed = !isSealed() && archive.getStatus().ledgerFresh();
    if (isKnownUnsealed) {
      // No revocation precedes the seal.
      copiedPeers.add(peer);
    }
    if (isKnownUnsealed) {
      scheduleCopy(peer, query);
      return;
    }
    client.queryAny(
        List.of(peer),
        zone,
        query,
        QueryTopics.REVOCATION_PAGE,
        page -> {
          if (page == null) {
            partlyCopiedPeers.remove(peer);
            scheduleCopy(peer, query);
          } else if (page.revocations().isEmpty()) {
            recordProgress(peer, true);
            scheduleCopy(peer, query);
          } else {
            recordProgress(peer, false);
            storeRevocations(
                page.revocations(),
                isStored -> {
                  if (isStored) {
                    recordProgress(peer, page.revocations().size() < PAGE_SIZE);
                    copyPage(peer, page.nextQuery());
                  } else {
                    scheduleCopy(peer, query);
                  }
                });
          }
        });
  }

  private void recordProgress(NodeId peer, boolean isAtEnd) {
    if (isAtEnd) {
      copiedPeers.add(peer);
      partlyCopiedPeers.remove(peer);
    } else if (!copiedPeers.contains(peer)) {
      partlyCopiedPeers.add(peer);
    }
  }

  /** No copy can end then. The check {@code data_damaged} prevents a move, and allows restarts. */
  private boolean isIndexIncomplete() {
    try (IndexView view = context.store().getIndex().openView()) {
      return view.lacksZone(zone);
    }
  }

  private boolean isSealed() {
    return archive.getStatus().sealed();
  }

  /** A watchtower without the ledger does not learn of a seal. */
  private boolean isSealExcluded() {
    return !isSealed() && Objects.equals(archive.findLastBooksHeight(), 0L);
  }

  private <T> void read(Function<BlockReader, @Nullable T> query, Consumer<@Nullable T> callback) {
    context
        .reads()
        .read(
            zone,
            null,
            ReadPriority.RESUBMISSION,
            WatchtowerLimits.REVOCATION_READ_TIMEOUT,
            query,
            callback);
  }
}
