package io.nereid.watchtower.acceptor;

import io.nereid.runtime.net.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when a started watchtower again holds every block of a zone that it may have acknowledged
 * before. It cannot tell an old or empty disk from a current one, so every start recovers.
 */
final class ZoneRecovery {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final List<NodeId> peers;
  private final Map<NodeId, Long> peerHeights = new HashMap<>();
  private final Map<NodeId, Long> witnessHeights = new HashMap<>();
  private long leaderHeight = UNKNOWN;
  private long booksHeight = UNKNOWN;
  private long releasedHeight = UNKNOWN;
  private boolean complete;
  private boolean confirmedByLeader;
  private boolean confirmedByPeers;

  ZoneRecovery(List<NodeId> peers) {
    this.peers = peers;
  }

  /** Notes the height that {@code peer} had synced after it recognized this process. */
  void addPeerHeight(NodeId peer, long height) {
    peerHeights.merge(peer, height, Math::min);
  }

  /** Notes the height that {@code peer} held as a read witness, after this recovery had ended. */
  void addWitnessHeight(NodeId peer, long height) {
    witnessHeights.merge(peer, height, Math::min);
  }

  /** Notes the height that a confirmed leader had signed after this process started. */
  void addLeaderHeight(long height) {
    leaderHeight = Math.min(leaderHeight, height);
  }

  /** Notes the height of the zone's books on the ledger. */
  void addBooksHeight(long height) {
    booksHeight = Math.min(booksHeight, height);
  }

  /** Notes the height that a leader has released. Only the first report counts. */
  void addReleasedHeight(long height) {
    if (releasedHeight == UNKNOWN) {
      releasedHeight = height;
    }
  }

  /**
   * Stops waiting for the blocks above {@code discardedHeight}, if a leader whose chain ends at
   * {@code headHeight} retains all of them. It sends them again only after this recovery, and its
   * predecessor may have crashed before it journaled them.
   */
  void excludeRetainedBlocks(long discardedHeight, long headHeight) {
    if (releasedHeight <= headHeight) {
      releasedHeight = Math.min(releasedHeight, discardedHeight);
    }
  }

  /** Stops waiting for the blocks that a new key's cut has made void. */
  void excludeBlocksAbove(long cutHeight) {
    if (releasedHeight != UNKNOWN) {
      releasedHeight = Math.min(releasedHeight, cutHeight);
    }
  }

  /** Forgets the heights, which a cut may have made void. */
  void clearHeights() {
    peerHeights.clear();
    leaderHeight = UNKNOWN;
  }

  boolean isComplete(long syncedHeight) {
    complete =
        complete
            || isConfirmedByLeader(syncedHeight)
            || listSufficientPeers(syncedHeight).size() == peers.size();
    return complete;
  }

  /** Unlike the peers' heights, a leader's also exposes a restore of all three disks. */
  boolean isConfirmedByLeader(long syncedHeight) {
    confirmedByLeader = confirmedByLeader || syncedHeight >= leaderHeight;
    return confirmedByLeader;
  }

  /**
   * Every released block is on one of the two peers. If both have forgotten nothing, they are as
   * good as a leader. One is not enough: it may lag behind two restored watchtowers.
   */
  boolean isConfirmedByPeers(long syncedHeight) {
    confirmedByPeers =
        confirmedByPeers
            || peers.stream()
                .allMatch(it -> syncedHeight >= witnessHeights.getOrDefault(it, UNKNOWN));
    return confirmedByPeers;
  }

  /** Returns the peers with which the chain has caught up, whatever the other one holds. */
  List<NodeId> listSufficientPeers(long syncedHeight) {
    return peers.stream().filter(peer -> hasCaughtUpWithPeer(syncedHeight, peer)).toList();
  }

  /**
   * Peers that were all restored from backups agree with each other, so the chain must also reach
   * the ledger's books and what a leader has released.
   */
  private boolean hasCaughtUpWithPeer(long syncedHeight, NodeId peer) {
    return syncedHeight >= booksHeight
        && (releasedHeight == UNKNOWN || syncedHeight >= releasedHeight)
        && syncedHeight >= peerHeights.getOrDefault(peer, UNKNOWN);
  }
}
