package io.nereid.watchtower.store;

import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.store.BlockInbox.Source;
import io.nereid.watchtower.store.PeerTopics.ChainReport;
import io.nereid.watchtower.store.PeerTopics.RepairRequest;
import io.nereid.watchtower.store.PeerTopics.RepairResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one zone's missing and corrupt blocks from peers, one batch at a time, and serves theirs.
 */
final class ZoneRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneRepair.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(500);
  private static final Duration MAX_REQUEST_TIMEOUT = Duration.ofSeconds(8);
  private static final int MAX_CORRUPT_BLOCKS = 1_024;

  /** A block that a peer reported fewer ticks ago is probably still in flight from the leader. */
  private static final int GRACE_TICKS = 2;

  private final StoreContext context;
  private final ZoneStore zoneStore;
  private final StandingTracker tracker;
  private final ZoneChain chain;
  private final BlockInbox inbox;
  private final List<NodeId> peers;

  /** By peer, the last block that it offers. */
  private final long[] offeredHeights;

  /** The highest offer at each of the last ticks, oldest first. */
  private final Deque<Long> offerHistory = new ArrayDeque<>(List.of(0L));

  private final Deque<Long> corruptHeights = new ArrayDeque<>();
  private @Nullable RepairRequest request;
  private long requestNanos;
  private long timeoutNanos = REQUEST_TIMEOUT.toNanos();
  private int peerIndex;
  private long repairedCount;

  ZoneRepair(StoreContext context, ZoneStore zoneStore) {
    this.context = context;
    this.zoneStore = zoneStore;
    this.tracker = zoneStore.getTracker();
    this.chain = zoneStore.getChain();
    this.inbox = zoneStore.getInbox();
    this.peers = context.listPeers(chain.getZone());
    this.offeredHeights = new long[peers.size()];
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

  void addCorruptBlock(long height) {
    if (corruptHeights.size() < MAX_CORRUPT_BLOCKS && !corruptHeights.contains(height)) {
      LOG.error("Block {} of zone {} is corrupt; copying it from a peer", height, chain.getZone());
      corruptHeights.add(height);
    }
  }

  void tick() {
    offerHistory.add(Arrays.stream(offeredHeights).max().orElse(0));
    if (offerHistory.size() > GRACE_TICKS + 1) {
      offerHistory.removeFirst();
    }
    if (request != null && getNanos() - requestNanos > timeoutNanos) {
      // The peer is tried again after its next heartbeat.
      offeredHeights[peerIndex] = 0;
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_REQUEST_TIMEOUT.toNanos());
      request = null;
      selectNextPeer();
    }
    if (request == null && zoneStore.takeForkSuspicion()) {
      selectNextPeer();
      sendRequest(chain.getReleasedHeight() + 1, chain.getLastHeight());
    }
    if (request == null && !corruptHeights.isEmpty()) {
      // A later read reports the block again if this attempt fails.
      sendRequest(corruptHeights.getFirst(), corruptHeights.getFirst());
    }
    requestMissingBlocks();
  }

  private void requestMissingBlocks() {
    long fromHeight = inbox.getFirstMissingHeight();
    if (request == null && fromHeight <= offerHistory.getFirst() && inbox.hasRoomForRepair()) {
      sendRequest(fromHeight, inbox.getLastMissingHeight());
    }
  }

  private void sendRequest(long fromHeight, long toHeight) {
    if (tracker.getFence() == null || fromHeight > toHeight) {
      return;
    }
    for (int i = 0; i < peers.size(); i++) {
      if (offeredHeights[peerIndex] >= fromHeight) {
        request = new RepairRequest(chain.getZone(), tracker.getGeneration(), fromHeight, toHeight);
        requestNanos = getNanos();
        context.getNetwork().send(peers.get(peerIndex), PeerTopics.REPAIR_REQUESTS, request);
        return;
      }
      selectNextPeer();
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
    timeoutNanos = Math.max(REQUEST_TIMEOUT.toNanos(), 4 * (getNanos() - requestNanos));
    ZoneFence fence = tracker.getFence();
    if (fence == null || fence.getGeneration() != response.request().generation()) {
      return;
    }
    boolean corrupt = corruptHeights.remove(response.request().fromHeight());
    long priorMissingHeight = inbox.getFirstMissingHeight();
    for (Bytes payload : response.blocks()) {
      SignedHeader signed = DecodedBlock.findZoneHeader(payload.array(), chain.getZone());
      if (signed == null) {
        break;
      } else if (corrupt && response.released()) {
        replaceBlock(fence.findKey(signed.header()), payload);
      } else {
        Source source = response.released() ? Source.PEER_RELEASED : Source.PEER;
        zoneStore.receiveBlock(signed, payload.array(), source);
      }
      repairedCount++;
    }
    if (inbox.getFirstMissingHeight() > priorMissingHeight) {
      requestMissingBlocks();
    } else {
      selectNextPeer();
    }
  }

  private void replaceBlock(@Nullable PublicKey key, Bytes payload) {
    if (key != null) {
      context
          .verifier()
          .verify(
              payload.array(),
              key,
              block -> {
                if (block != null) {
                  context.store().replaceBlock(chain.getZone(), block);
                }
              });
    }
  }

  void serveRequest(NodeId peer, RepairRequest received) {
    boolean released = received.fromHeight() <= chain.getReleasedHeight();
    Consumer<@Nullable List<Bytes>> responder =
        blocks ->
            context
                .getNetwork()
                .send(
                    peer,
                    PeerTopics.REPAIR_RESPONSES,
                    new RepairResponse(received, released, blocks == null ? List.of() : blocks));
    if (released) {
      context
          .reads()
          .read(
              chain.getZone(),
              blocks -> blocks.readPayloads(received.fromHeight(), received.toHeight()),
              responder);
    } else {
      responder.accept(listUnreleased(received));
    }
  }

  /** Offers unreleased blocks only from a chain that is known to agree with the requester's cut. */
  private List<Bytes> listUnreleased(RepairRequest received) {
    ZoneFence fence = tracker.getFence();
    if (fence == null
        || fence.getGeneration() != received.generation()
        || chain.getLastHeight() < fence.getCut().height()) {
      return List.of();
    }
    return chain.listUnreleasedBatch(received.fromHeight(), received.toHeight()).stream()
        .map(DecodedBlock::payload)
        .toList();
  }

  private long getNanos() {
    return context.environment().loop().nanoTime();
  }
}
