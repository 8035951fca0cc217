package io.nereid.zone.leader;

import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.LinkUpdate.PeerUpdate;
import io.nereid.zone.leader.LinkUpdate.ZoneUpdate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The numbered {@link LinkUpdate}s between a group's leader and one group. Nothing is
 * retransmitted: after a gap in the numbers, a complete update shows each link what it must pull.
 * Owned by the event loop.
 */
final class PeerGroup {
  private static final int ITEM_BYTES = 64;

  private final EventLoop loop;
  private final Network network;
  private final GroupLinks owner;
  private final int firstZone;
  private final List<PeerZone> zones = new ArrayList<>();
  private final boolean isOwnGroup;
  private final List<ZoneUpdate> unsent = new ArrayList<>();

  private @Nullable NodeId leader;
  private boolean isUpdateDue;
  private boolean isCompleteDue;
  private boolean isBroadcastDue;
  private long sentSequence;
  private long sentEpoch;
  private long lastSentNanos;
  private long lastBroadcastNanos;

  private boolean hasHeardLeader;
  private boolean needsComplete = true;
  private long receivedSession;
  private long receivedSequence;
  private long lastHeardNanos;

  PeerGroup(ZoneContext context, EventLoop loop, GroupLinks owner, int firstZone) {
    this.loop = loop;
    this.network = context.env().network();
    this.owner = owner;
    this.firstZone = firstZone;
    isOwnGroup = firstZone == context.getZone();
    // A new leader is connected to its peers' leaders only. Dialling all their followers at once
    // would delay the failover by the handshakes (journal/tail-latency.md).
    leader = isOwnGroup ? network.getLocalNode() : context.peerLeaders().get(firstZone);
    lastSentNanos = loop.nanoTime();
    lastBroadcastNanos =
        lastSentNanos
            - ZoneLimits.LINK_BROADCAST_NANOS * 3 / 4 * firstZone / context.getZoneCount();
  }

  int getFirstZone() {
    return firstZone;
  }

  void addZone(PeerZone zone) {
    zones.add(zone);
  }

  void removeZone(PeerZone zone) {
    zones.remove(zone);
  }

  void enqueue(ZoneUpdate update) {
    unsent.add(update);
    scheduleUpdate();
  }

  void sendComplete() {
    isCompleteDue = true;
    scheduleUpdate();
  }

  /** Asks for a complete update with the next one sent, which is a heartbeat at the latest. */
  void requestComplete() {
    needsComplete = true;
  }

  /** Returns false if the contents of {@code update} must be ignored. */
  boolean acceptUpdate(NodeId sender, LinkUpdate update) {
    NodeId replica = NodeId.ofReplica(firstZone, sender.index());
    if (isOwnGroup && !replica.equals(leader)) {
      return false;
    }
    boolean isNewLeader = !hasHeardLeader || !replica.equals(leader);
    leader = replica;
    hasHeardLeader = true;
    lastHeardNanos = loop.nanoTime();
    boolean hasGap =
        update.session() != receivedSession || update.sequence() != receivedSequence + 1;
    receivedSession = update.session();
    receivedSequence = update.sequence();
    if (update.isComplete()) {
      needsComplete = false;
    } else if (isNewLeader || (hasGap && !needsComplete)) {
      needsComplete = true;
      scheduleUpdate();
    }
    if (update.needsComplete()) {
      sendComplete();
    }
    return true;
  }

  void markZonesHeard() {
    for (PeerZone zone : zones) {
      zone.onGroupHeard(lastHeardNanos);
    }
  }

  void tick(long nowNanos) {
    // The peer's leader may have changed together with this group's, and then knows no better.
    if (!isOwnGroup
        && leader != null
        && (hasHeardLeader
            ? nowNanos - lastHeardNanos > ZoneLimits.LINK_SILENCE_NANOS
            : sentSequence > 0)) {
      leader = null;
      scheduleUpdate();
    }
    if (!isOwnGroup && nowNanos - lastBroadcastNanos >= ZoneLimits.LINK_BROADCAST_NANOS) {
      lastBroadcastNanos = nowNanos;
      isBroadcastDue = true;
      scheduleUpdate();
    }
    if (nowNanos - lastSentNanos >= ZoneLimits.LINK_HEARTBEAT_NANOS) {
      scheduleUpdate();
    }
  }

  /** Sends what is due. {@code epochHeader} is the newest that one of this group's zones has. */
  void flush(@Nullable SignedLedgerHeader epochHeader) {
    if (!isUpdateDue) {
      return;
    }
    int start = 0;
    long byteCount = 0;
    for (int end = 0; end < unsent.size(); end++) {
      if (byteCount > ZoneLimits.MAX_LINK_UPDATE_BYTES) {
        send(unsent.subList(start, end), false, epochHeader);
        start = end;
        byteCount = 0;
      }
      byteCount += estimateBytes(unsent.get(end));
    }
    // The totals come last, or the receiver would pull the segments that follow them.
    if (isCompleteDue) {
      unsent.addAll(owner.describeZones(zones));
    }
    send(unsent.subList(start, unsent.size()), isCompleteDue, epochHeader);
    if (isBroadcastDue && leader != null) {
      notifyFollowers(leader);
    }
    discardUnsent();
  }

  void discardUnsent() {
    unsent.clear();
    isUpdateDue = false;
    isCompleteDue = false;
    isBroadcastDue = false;
  }

  private void scheduleUpdate() {
    isUpdateDue = true;
    owner.scheduleFlush();
  }

  private void send(
      List<ZoneUpdate> updates, boolean isComplete, @Nullable SignedLedgerHeader epochHeader) {
    long epoch = epochHeader == null ? 0 : epochHeader.header().height();
    LinkUpdate update =
        new LinkUpdate(
            owner.getSession(),
            ++sentSequence,
            isComplete,
            needsComplete,
            isComplete || epoch > sentEpoch ? epochHeader : null,
            updates);
    sentEpoch = epoch;
    lastSentNanos = loop.nanoTime();
    byte[] payload = LinkUpdate.TOPIC.codec().encode(update);
    for (NodeId replica : leader == null ? NodeId.listReplicas(firstZone) : List.of(leader)) {
      network.sendBytes(replica, LinkUpdate.TOPIC.id(), payload);
    }
  }

  /** Its sequence is 0, so a replica that has become the leader takes it for a gap. */
  private void notifyFollowers(NodeId knownLeader) {
    LinkUpdate notice = new LinkUpdate(owner.getSession(), 0, false, false, null, List.of());
    for (NodeId replica : NodeId.listReplicas(firstZone)) {
      if (!replica.equals(knownLeader)) {
        network.send(replica, LinkUpdate.TOPIC, notice);
      }
    }
  }

  private static long estimateBytes(ZoneUpdate update) {
    long byteCount = ITEM_BYTES;
    for (PeerUpdate link : update.links()) {
      byteCount += (1L + link.queries().size() + link.answers().size()) * ITEM_BYTES;
      if (link.debits() != null) {
        byteCount +=
            SegmentSizes.estimateDebitBytes(link.debits().proof(), link.debits().transfers());
      }
      if (link.credits() != null) {
        byteCount +=
            SegmentSizes.estimateCreditBytes(link.credits().proof(), link.credits().items().size());
      }
    }
    return byteCount;
  }
}
