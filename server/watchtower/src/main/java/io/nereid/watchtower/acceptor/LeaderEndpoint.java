package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.CheckpointBooks;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.peer.watchtower.ReleaseTopics.Acknowledgement;
import io.nereid.peer.watchtower.ReleaseTopics.Notice;
import io.nereid.peer.watchtower.ReleaseTopics.Probe;
import io.nereid.peer.watchtower.ReleaseTopics.ProcessSeen;
import io.nereid.peer.watchtower.ReleaseTopics.RecoveryPoint;
import io.nereid.peer.watchtower.ReleaseTopics.Released;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.runtime.net.NodeId;

/** Takes blocks and notices from one zone's replicas, and acknowledges what is synced. */
final class LeaderEndpoint {
  private final AcceptorContext context;
  private final ZoneStore zoneStore;
  private final ZoneRepair repair;
  private final StandingTracker tracker;
  private final ZoneChain chain;

  /** By replica, the last block that it sent. A leader cannot check the hash of a later one. */
  private final long[] sentHeights = new long[NodeId.REPLICAS_PER_ZONE];

  private final long[] acknowledgedHeights = new long[NodeId.REPLICAS_PER_ZONE];

  /** By replica, the nonce of a probe that the next sync answers, or 0. */
  private final long[] deferredNonces = new long[NodeId.REPLICAS_PER_ZONE];

  LeaderEndpoint(AcceptorContext context, ZoneStore zoneStore, ZoneRepair repair) {
    this.context = context;
    this.repair = repair;
    this.zoneStore = zoneStore;
    this.tracker = zoneStore.getTracker();
    this.chain = zoneStore.getChain();
    zoneStore.addSyncListener(this::acknowledgeSync);
  }

  void receiveBlock(NodeId replica, SignedHeader signed, byte[] payload) {
    long height = signed.header().height();
    sentHeights[replica.index()] = Math.max(sentHeights[replica.index()], height);
    zoneStore.receiveBlock(
        signed,
        height == chain.getLastHeight() + 1
            ? CheckpointBooks.restoreBooks(signed.header(), payload, chain.getLastBooks())
            : payload,
        BlockInbox.Source.LEADER);
    BlockId stored = height <= chain.getSyncedHeight() ? chain.findId(height) : null;
    if (stored != null) {
      sendAcknowledgement(replica, stored, 0);
    }
  }

  void receiveNotice(NodeId replica, Notice notice) {
    switch (notice) {
      case Released(BlockId block) -> zoneStore.markReleased(block);
      case Probe(long nonce, long appendedHeight, long releasedHeight, boolean awaitsSync) -> {
        repair.receiveReleasedHeight(releasedHeight);
        tracker.receiveLeaderHeights(releasedHeight, appendedHeight);
        sentHeights[replica.index()] = appendedHeight;
        if (awaitsSync && isSyncDue(appendedHeight)) {
          deferredNonces[replica.index()] = nonce;
        } else {
          acknowledge(replica, nonce);
        }
      }
      case RecoveryPoint point -> {
        if (point.incarnation() == tracker.getSlotIncarnation(context.network().getLocalNode())) {
          tracker.receiveRecoveryPoint(point.generation(), point.height());
        }
      }
      case ProcessSeen(NodeId watchtower, long incarnation) ->
          context.incarnations().learnNumber(watchtower, incarnation);
    }
  }

  private boolean isSyncDue(long height) {
    return chain.getSyncedHeight() < height
        && height < zoneStore.getInbox().getFirstMissingHeight();
  }

  private void acknowledgeSync() {
    for (int index = 0; index < sentHeights.length; index++) {
      if (Math.min(sentHeights[index], chain.getSyncedHeight()) > acknowledgedHeights[index]) {
        acknowledge(NodeId.ofReplica(chain.getZone(), index), deferredNonces[index]);
        deferredNonces[index] = 0;
      }
    }
  }

  private void acknowledge(NodeId replica, long nonce) {
    long height = Math.min(sentHeights[replica.index()], chain.getSyncedHeight());
    acknowledgedHeights[replica.index()] = height;
    BlockId id = chain.findId(height);
    if (id != null) {
      sendAcknowledgement(replica, id, nonce);
      return;
    }
    zoneStore.findHeader(
        height,
        signed ->
            sendAcknowledgement(
                replica,
                signed == null ? BlockId.EMPTY_CHAIN : BlockId.of(signed.header()),
                nonce));
  }

  private void sendAcknowledgement(NodeId replica, BlockId synced, long nonce) {
    if (!context.incarnations().hasNumber()) {
      return;
    }
    long missingHeight = zoneStore.getInbox().getFirstMissingHeight();
    context
        .network()
        .send(
            replica,
            ReleaseTopics.ACKNOWLEDGEMENTS,
            new Acknowledgement(
                chain.getZone(),
                tracker.getGeneration(),
                tracker.getStanding(),
                tracker.needsRecoveryPoint(),
                tracker.isKeyEstablished(),
                synced,
                chain.getSyncedHeight(),
                missingHeight <= sentHeights[replica.index()] ? missingHeight : 0,
                tracker.listSlotIncarnations(),
                nonce));
  }
}
