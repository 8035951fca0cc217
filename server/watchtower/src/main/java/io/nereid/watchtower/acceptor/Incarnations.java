package io.nereid.watchtower.acceptor;

import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.PeerTopics.ChainReport;
import io.nereid.watchtower.acceptor.PeerTopics.Heartbeat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Tracks which process runs on each peer watchtower. An empty disk rules out a counter, so each
 * process picks a random id. A peer's new id is recognized only if it comes with the current
 * challenge, which then changes, so a delayed heartbeat cannot bring an earlier process back. A
 * process whose key has been replaced is never recognized again, although it may still run.
 */
final class Incarnations {
  private static final class Peer {
    long incarnation;
    long challenge;
    long echo;
    int keyGeneration;
  }

  private final RandomGenerator random;
  private final NodeId localNode;
  private final int localKeyGeneration;
  private final long localIncarnation;
  private final Map<NodeId, Peer> peers = new HashMap<>();

  Incarnations(RandomGenerator random, NodeId localNode, int localKeyGeneration) {
    this.localKeyGeneration = localKeyGeneration;
    this.random = random;
    this.localNode = localNode;
    this.localIncarnation = generateId();
  }

  /** Returns the id of the process on {@code watchtower}, or 0 if none is recognized. */
  long getIncarnation(NodeId watchtower) {
    return watchtower.equals(localNode) ? localIncarnation : getPeer(watchtower).incarnation;
  }

  int getLocalKeyGeneration() {
    return localKeyGeneration;
  }

  /**
   * Returns the id of the process on {@code watchtower}, or 0 if none is recognized or its key is
   * older than {@code slotGeneration}. The slot's generation applies only to the slot's zone: after
   * a move, the ledger has the key of another watchtower there.
   */
  long getIncarnation(NodeId watchtower, int slotGeneration) {
    return watchtower.equals(localNode) || getPeer(watchtower).keyGeneration >= slotGeneration
        ? getIncarnation(watchtower)
        : 0;
  }

  /** Notes that {@code watchtower} has a key of {@code generation}, which outranks earlier ones. */
  private void raiseKeyGeneration(NodeId watchtower, int generation) {
    Peer peer = getPeer(watchtower);
    if (generation > peer.keyGeneration) {
      peer.keyGeneration = generation;
      peer.incarnation = 0;
    }
  }

  Heartbeat createHeartbeat(NodeId receiver, List<ChainReport> chains) {
    Peer peer = getPeer(receiver);
    return new Heartbeat(
        localKeyGeneration, localIncarnation, peer.challenge, peer.echo, peer.incarnation, chains);
  }

  /** Returns whether this process and the one that sent {@code heartbeat} recognize each other. */
  boolean acceptHeartbeat(NodeId sender, Heartbeat heartbeat) {
    Peer peer = getPeer(sender);
    raiseKeyGeneration(sender, heartbeat.keyGeneration());
    if (heartbeat.keyGeneration() < peer.keyGeneration) {
      return false;
    }
    peer.echo = heartbeat.challenge();
    if (heartbeat.incarnation() != peer.incarnation && heartbeat.echo() == peer.challenge) {
      peer.incarnation = heartbeat.incarnation();
      peer.challenge = generateId();
    }
    return heartbeat.incarnation() == peer.incarnation
        && heartbeat.receiverIncarnation() == localIncarnation;
  }

  private Peer getPeer(NodeId watchtower) {
    return peers.computeIfAbsent(
        watchtower,
        _ -> {
          Peer peer = new Peer();
          peer.challenge = generateId();
          return peer;
        });
  }

  private long generateId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
