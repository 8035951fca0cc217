package io.nereid.watchtower.acceptor;

import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.BlockInbox.Source;
import io.nereid.watchtower.acceptor.PeerTopics.ChainReport;
import io.nereid.watchtower.acceptor.PeerTopics.RepairRequest;
import io.nereid.watchtower.acceptor.PeerTopics.RepairResponse;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the blocks that follow one zone's chain from peers, one batch at a time, and serves
 * theirs. Released blocks that no peer offers come from the zone's replicas.
 */
final class ZoneRepair implements CatchUpBudget.Requester {
  /** A block that a peer reported fewer ticks ago is probably still in flight from the leader. */
  private static final int GRACE_TICKS = 2;

  private static final int INITIAL_BLOCK_BYTES = 8 << 10;

  private final AcceptorContext context;
  private final ZoneStore zoneStore;
  private final StandingTracker tracker;
  private final ZoneChain chain;
  private final BlockInbox inbox;
  private final List<NodeId> peers;

  /** By peer, the last block that it offers. */
  private final long[] offeredHeights;

  /** The highest offer at each of the last ticks, oldest first. */
  private final Deque<Long> offerHistory = new ArrayDeque<>(List.of(0L));

  private @Nullable RepairRequest request;
  private long requestNanos;
  private long timeoutNanos = WatchtowerLimits.MIN_CATCH_UP_TIMEOUT.toNanos();
  private int peerIndex;

  /** The part of the selected peer's budget that the request holds. */
  private long reservedBytes;

  /** The mean of the last answer, from which the next one's size is estimated. */
  private int meanBlockBytes = INITIAL_BLOCK_BYTES;

  private long repairedCount;
  private long leaderReleasedHeight;
  private boolean backfilling;

  /** When the chain last held, or a peer offered, every block that is known to be released. */
  private long lastSuppliedNanos;

  private long nextBackfillNanos;

  /** Consecutive values of {@code zoneIndex} start at different peers, which share the work. */
  ZoneRepair(AcceptorContext context, ZoneStore zoneStore, int zoneIndex) {
    this.context = context;
    this.lastSuppliedNanos = getNanos();
    this.nextBackfillNanos = lastSuppliedNanos;
    this.zoneStore = zoneStore;
    this.tracker = zoneStore.getTracker();
    this.chain = zoneStore.getChain();
    this.inbox = zoneStore.getInbox();
    this.peers = context.listPeers(chain.getZone());
    this.offeredHeights = new long[peers.size()];
    this.peerIndex = zoneIndex % Math.max(1, peers.size());
    zoneStore.addSyncListener(this::requestMissingBlocks);
  }

  long getRepairedCount() {
    return repairedCount;
  }

  boolean isPeer(NodeId node) {
    return peers.contains(node);
  }

  void receiveReport(NodeId peer, ChainReport report) {
    boolean sameGeneration = report.generation() == tracker.getGeneration();
    offeredHeights[peers.indexOf(peer)] =
        Math.max(report.released().height(), sameGeneration ? report.synced().height() : 0);
  }

  void receiveReleasedHeight(long height) {
    leaderReleasedHeight = height;
  }

  /** Describes the released blocks that no node has supplied for a while, if there are any. */
  @Nullable String describeLostBlocks() {
    ZoneFence fence = tracker.getFence();
    // The fallback pays without them, and this node must stay usable for its other zones.
    return getNanos() - lastSuppliedNanos < WatchtowerLimits.LOST_BLOCK_ALERT_DELAY.toNanos()
            || (fence != null && fence.disputes().isInFallback())
        ? null
        : "zone %d has released block %d, but no watchtower or replica supplies block %d"
            .formatted(chain.getZone(), getKnownReleasedHeight(), inbox.getFirstMissingHeight());
  }

  void tick() {
    offerHistory.add(Arrays.stream(offeredHeights).max().orElse(0));
    if (offerHistory.size() > GRACE_TICKS + 1) {
      offerHistory.removeFirst();
    }
    if (getNanos() - requestNanos >= WatchtowerLimits.MAX_RESERVATION_TIME.toNanos()) {
      endReservation();
    }
    if (request != null && getNanos() - requestNanos > timeoutNanos) {
      // The peer is tried again after its next heartbeat.
      offeredHeights[peerIndex] = 0;
      timeoutNanos = Math.min(2 * timeoutNanos, WatchtowerLimits.MAX_CATCH_UP_TIMEOUT.toNanos());
      request = null;
      selectNextPeer();
    }
    if (request == null && zoneStore.takeForkSuspicion()) {
      selectNextPeer();
      if (selectOfferingPeer(chain.getReleasedHeight() + 1)) {
        sendRequest(chain.getReleasedHeight() + 1, chain.getLastHeight());
      }
    }
    requestMissingBlocks();
    backfillFromReplicas();
  }

  /** A retired key's leader does not count, since the operator may be choosing the cut. */
  private long getKnownReleasedHeight() {
    ZoneFence fence = tracker.getFence();
    return fence == null
        ? 0
        : Math.max(fence.account().booksHeight(), fence.isOpen() ? leaderReleasedHeight : 0);
  }

  private void backfillFromReplicas() {
    long fromHeight = inbox.getFirstMissingHeight();
    if (fromHeight > getKnownReleasedHeight() || fromHeight <= offerHistory.getLast()) {
      lastSuppliedNanos = getNanos();
      nextBackfillNanos = lastSuppliedNanos + WatchtowerLimits.REPLICA_BACKFILL_DELAY.toNanos();
    } else if (!backfilling && getNanos() - nextBackfillNanos >= 0 && inbox.hasRepairCapacity()) {
      backfilling = true;
      int zone = chain.getZone();
      long toHeight = Math.min(getKnownReleasedHeight(), inbox.getLastMissingHeight());
      context
          .feed()
          .<List<DecodedBlock>>request(
              (history, reply) -> history.fetchBlocks(zone, fromHeight, toHeight, reply),
              this::receiveBackfill);
    }
  }

  private void receiveBackfill(List<DecodedBlock> blocks) {
    backfilling = false;
    if (blocks.isEmpty()) {
      nextBackfillNanos = getNanos() + WatchtowerLimits.REPLICA_BACKFILL_DELAY.toNanos();
      return;
    }
    lastSuppliedNanos = getNanos();
    repairedCount += blocks.size();
    for (DecodedBlock block : blocks) {
      if (block.id().height() <= getKnownReleasedHeight()) {
        zoneStore.receiveBlock(
            block.getSignedHeader(), block.payload().array(), Source.PEER_RELEASED);
      }
    }
  }

  private void requestMissingBlocks() {
    if (isRequestDue() && context.catchUp().addRequester(this)) {
      context.catchUp().startRequests();
    }
  }

  private boolean isRequestDue() {
    return request == null
        && inbox.getFirstMissingHeight() <= offerHistory.getFirst()
        && inbox.hasRepairCapacity();
  }

  @Override
  public boolean tryRequestBlocks() {
    if (isRequestDue() && selectOfferingPeer(inbox.getFirstMissingHeight())) {
      if (!context.catchUp().hasCapacity(peers.get(peerIndex))) {
        return false;
      }
      sendRequest(inbox.getFirstMissingHeight(), inbox.getLastMissingHeight());
    }
    return true;
  }

  /** Returns false if no peer offers block {@code height}. */
  private boolean selectOfferingPeer(long height) {
    for (int i = 0; i < peers.size(); i++) {
      if (offeredHeights[peerIndex] >= height) {
        return true;
      }
      selectNextPeer();
    }
    return false;
  }

  private void sendRequest(long fromHeight, long toHeight) {
    if (tracker.getFence() == null || fromHeight > toHeight) {
      return;
    }
    long blockCount =
        Math.min(
            Math.min(toHeight, offeredHeights[peerIndex]) - fromHeight + 1,
            WatchtowerLimits.MAX_BATCH_BLOCKS);
    reservedBytes = Math.min(blockCount * meanBlockBytes, WatchtowerLimits.MAX_BATCH_BYTES);
    context.catchUp().addRequestedBytes(peers.get(peerIndex), reservedBytes);
    request = new RepairRequest(chain.getZone(), tracker.getGeneration(), fromHeight, toHeight);
    requestNanos = getNanos();
    context.network().send(peers.get(peerIndex), PeerTopics.REPAIR_REQUESTS, request);
  }

  /** Must precede the selection of another peer. */
  private void endReservation() {
    if (reservedBytes > 0) {
      context.catchUp().addRequestedBytes(peers.get(peerIndex), -reservedBytes);
      reservedBytes = 0;
    }
  }

  private void selectNextPeer() {
    peerIndex = (peerIndex + 1) % peers.size();
  }

  void receiveResponse(RepairResponse response) {
    if (!response.request().equals(request)) {
      return;
    }
    request = null;
    endReservation();
    timeoutNanos =
        Math.max(WatchtowerLimits.MIN_CATCH_UP_TIMEOUT.toNanos(), 4 * (getNanos() - requestNanos));
    ZoneFence fence = tracker.getFence();
    if (fence == null || fence.getGeneration() != response.request().generation()) {
      return;
    }

    long priorMissingHeight = inbox.getFirstMissingHeight();
    meanBlockBytes =
        (int) response.blocks().stream().mapToInt(Bytes::size).average().orElse(meanBlockBytes);
    for (Bytes payload : response.blocks()) {
      SignedHeader signed = DecodedBlock.findZoneHeader(payload.array(), chain.getZone());
      if (signed == null) {
        break;
      }
      Source source = response.released() ? Source.PEER_RELEASED : Source.PEER;
      zoneStore.receiveBlock(signed, payload.array(), source);
      repairedCount++;
    }
    if (inbox.getFirstMissingHeight() > priorMissingHeight) {
      context.catchUp().addRequester(this);
    } else {
      selectNextPeer();
    }
    context.catchUp().startRequests();
  }

  void serveRequest(NodeId peer, RepairRequest received) {
    boolean released = received.fromHeight() <= chain.getReleasedHeight();
    Consumer<List<Bytes>> responder =
        blocks ->
            context
                .network()
                .send(
                    peer,
                    PeerTopics.REPAIR_RESPONSES,
                    new RepairResponse(received, released, blocks));
    if (!released) {
      responder.accept(listUnreleased(received));
    } else if (context.feed().hasTaskCapacity()) {
      context
          .feed()
          .<List<Bytes>>request(
              (history, reply) ->
                  history.readPayloads(
                      received.zone(), received.fromHeight(), received.toHeight(), reply),
              responder);
    }
  }

  /** Offers unreleased blocks only from a chain that is known to agree with the requester's cut. */
  private List<Bytes> listUnreleased(RepairRequest received) {
    ZoneFence fence = tracker.getFence();
    if (tracker.getChainGeneration() != received.generation()
        || (fence != null && chain.getLastHeight() < fence.getCut().height())) {
      return List.of();
    }
    return chain.listUnreleasedBatch(received.fromHeight(), received.toHeight()).stream()
        .map(DecodedBlock::payload)
        .toList();
  }

  private long getNanos() {
    return context.loop().nanoTime();
  }
}
