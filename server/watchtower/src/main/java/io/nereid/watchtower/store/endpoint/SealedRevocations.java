package io.nereid.watchtower.store.endpoint;

import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.QueryTopics.ListRevocations;
import io.nereid.peer.watchtower.QueryTopics.RevocationPage;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.store.log.LogNote;
import io.nereid.watchtower.store.quorum.StoreContext;
import io.nereid.watchtower.store.quorum.ZoneStore;
import io.nereid.watchtower.store.read.BlockReader;
import io.nereid.watchtower.store.read.HistoryReader;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The revocations of one zone after its seal. One is confirmed once two watchtowers have synced it,
 * so a current read asks two. Each also copies its peers' in the background, which restores them
 * after the loss of a disk. Owned by the event loop.
 */
public final class SealedRevocations {
  /** The peer version from which a watchtower stores them. */
  private static final int MIN_PEER_VERSION = 3;

  private static final Duration COPY_PERIOD = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Duration.ofMillis(500);
  private static final int PAGE_SIZE = 64;

  private final StoreContext context;
  private final EventLoop loop;
  private final WatchtowerClient client;
  private final ZoneStore store;
  private final int zone;

  /** Tells peers that their positions are void, since a restart may follow a restore. */
  private final long processId;

  public SealedRevocations(StoreContext context, WatchtowerClient client, ZoneStore store) {
    this.context = context;
    this.loop = context.environment().loop();
    this.client = client;
    this.store = store;
    this.zone = store.getChain().getZone();
    this.processId = context.incarnations().getIncarnation(context.getNetwork().getLocalNode());
    context.listPeers(zone).forEach(peer -> scheduleCopy(peer, new ListRevocations(0, 0)));
  }

  /**
   * Passes true to {@code callback} once this watchtower and a peer have synced {@code revocation}.
   */
  public void replicateRevocation(Revocation revocation, Consumer<Boolean> callback) {
    storeRevocations(
        List.of(revocation),
        isStored -> {
          List<NodeId> peers = listCurrentPeers();
          if (!isStored || peers.isEmpty()) {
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
   * Passes on whether a peer has a revocation that this watchtower lacks, or null without an
   * answer.
   */
  public void queryPeer(Revocation.Terms terms, Consumer<@Nullable Boolean> callback) {
    List<NodeId> peers = listCurrentPeers();
    if (!isSealed() || peers.isEmpty()) {
      callback.accept(false);
    } else {
      client.queryAny(
          peers, zone, new QueryTopics.FindRevocation(terms, 0), QueryTopics.IS_REVOKED, callback);
    }
  }

  /**
   * Passes true to {@code callback} once all of {@code revocations}, which must be valid, are
   * synced.
   */
  void storeRevocations(List<Revocation> revocations, Consumer<Boolean> callback) {
    read(
        blocks -> selectNew(blocks, revocations),
        added -> {
          if (added == null) {
            callback.accept(false);
            return;
          }
          added.forEach(it -> context.store().appendNote(new LogNote.SealedRevocation(it)));
          context.store().getLog().flush(() -> callback.accept(true));
        });
  }

  void readPage(ListRevocations query, Consumer<@Nullable RevocationPage> callback) {
    long fromPosition = query.processId() == processId ? query.fromPosition() : 0;
    read(
        blocks -> {
          NavigableMap<Long, Revocation> page =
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
  private @Nullable List<Revocation> selectNew(BlockReader blocks, List<Revocation> revocations) {
    HistoryReader history = new HistoryReader(blocks, context);
    List<Revocation> added =
        revocations.stream().filter(it -> !history.isRevoked(it.terms())).toList();
    return added.stream().allMatch(this::isValid) ? added : null;
  }

  private void scheduleCopy(NodeId peer, ListRevocations query) {
    loop.schedule(COPY_PERIOD, () -> copyPage(peer, query));
  }

  private void copyPage(NodeId peer, ListRevocations query) {
    if (!isSealed() || !listCurrentPeers().contains(peer)) {
      scheduleCopy(peer, query);
      return;
    }
    client.queryAny(
        List.of(peer),
        zone,
        query,
        QueryTopics.REVOCATION_PAGE,
        page -> {
          if (page == null || page.revocations().isEmpty()) {
            scheduleCopy(peer, query);
          } else {
            storeRevocations(
                page.revocations(),
                isStored -> {
                  if (isStored) {
                    copyPage(peer, page.nextQuery());
                  } else {
                    scheduleCopy(peer, query);
                  }
                });
          }
        });
  }

  private boolean isSealed() {
    return store.getTracker().getStatus().sealed();
  }

  private List<NodeId> listCurrentPeers() {
    return context.listPeers(zone).stream()
        .filter(peer -> context.getNetwork().getPeerVersion(peer) >= MIN_PEER_VERSION)
        .toList();
  }

  private <T> void read(Function<BlockReader, @Nullable T> query, Consumer<@Nullable T> callback) {
    context.reads().read(zone, null, ReadPriority.RESUBMISSION, READ_TIMEOUT, query, callback);
  }
}
