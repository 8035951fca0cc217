package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.membership.Membership;
import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.membership.ProcessRegistry;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries messages between replicas under the rules of {@link ProcessRegistry} and {@link
 * Membership}: Raft's messages pass only between the newest processes of two replicas, neither of
 * which excludes the other.
 */
final class PeerSessions {
  static final Topic<Packet> TOPIC = Topic.of(10, Packet.class);

  /** 1 s. A replica that crashes sooner after a peer's loss has left no record. */
  static final int EXCLUSION_TICKS = 20;

  private static final Logger LOG = LoggerFactory.getLogger(PeerSessions.class);
  private static final int HEARTBEAT_TICKS = 4;
  private static final int MAX_HELD_MESSAGES = 64;

  /** A process that has paused for this long may have been replaced, and its records withdrawn. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

  private static final Duration SHUTDOWN_PROBE_TIMEOUT = Duration.ofMillis(200);

  /** The wire format. */
  record Packet(Hash logHash, ProcessNumbers numbers, Message message) {}

  /** Receives what the peers send. */
  interface Listener {
    /** From now on, nothing that {@code peer} acknowledged earlier may count toward a quorum. */
    void onPeerRestarted(NodeId peer);

    /** The guard has a bound, so this replica may take part in Raft. */
    void onJoined();

    /** A later process of this replica has run since this one joined. */
    void onSuperseded();

    void onMessage(NodeId peer, Message message);
  }

  private final Environment env;
  private final List<NodeId> members;
  private final List<NodeId> peers;
  private final Hash logHash;
  private final int supportedVersion;
  private final LogStore store;
  private final StartupGuard guard;
  private final Continuity continuity;
  private final Listener listener;
  private final ProcessRegistry registry;
  private final Membership membership;
  private final Encoder encoder = new Encoder();

  /** They await the readmission, since a large one on a slow link looks like silence each time. */
  private final List<Runnable> heldMessages = new ArrayList<>();

  private @Nullable NodeId loggedExclusion;
  private NodeId lastSender;
  private long tickCount;
  private long lastEventNanos;
  private boolean stopped;

  /** Non-null while a shutdown waits for the first probe reply. */
  private @Nullable Runnable onShutdownAnnounced;

  /** {@code members} has the same order on all three replicas. */
  PeerSessions(
      Environment env,
      List<NodeId> members,
      LogId logId,
      int supportedVersion,
      LogStore store,
      StartupGuard guard,
      Listener listener) {
    NodeId localNode = env.network().getLocalNode();
    int localMember = members.indexOf(localNode);
    this.env = env;
    this.members = members;
    this.peers = members.stream().filter(node -> !node.equals(localNode)).toList();
    this.logHash = logId.computeHash();
    this.supportedVersion = supportedVersion;
    this.store = store;
    this.guard = guard;
    this.listener = listener;
    this.lastEventNanos = env.loop().nanoTime();
    this.lastSender = peers.getFirst();
    this.registry =
        new ProcessRegistry(
            localMember, 0, store.getNumbers(), env.loop().getRandom(), new RegistryOwner());
    this.membership = new Membership(localMember, EXCLUSION_TICKS, guard::createRecord);
    this.continuity = new Continuity(membership, store, guard);
    env.network().subscribe(TOPIC, this::receive);
    registry.takeNumber();
  }

  /** Returns the peer with which this replica forms no quorum, if any. */
  @Nullable NodeId findExcludedPeer() {
    int member = membership.getExcludedMember();
    return member == Membership.NOBODY ? null : members.get(member);
  }

  Continuity getContinuity() {
    return continuity;
  }

  void tick() {
    dropRecordsAfterPause();
    membership.tick();
    boolean isPeriodOver = ++tickCount % HEARTBEAT_TICKS == 0;
    for (NodeId peer : peers) {
      int member = members.indexOf(peer);
      if (isPeriodOver || membership.awaitsConfirmation(member)) {
        sendHeartbeat(peer);
      }
      if (membership.needsRelay(member)) {
        sendThroughThird(peer, true);
      }
      if (isPeriodOver && !(guard.isCaughtUp() && membership.hasReplied(member))) {
        sendPacket(peer, new Message.Probe());
      }
    }
  }

  /** Sends {@code message}, unless {@code peer} is excluded. */
  void send(NodeId peer, Message message) {
    if (!isExcluded(peer)) {
      sendPacket(peer, message);
    }
  }

  /**
   * Stops, and leaves a record with the first peer that answers a probe, since the last sender may
   * be a leader that has just crashed.
   */
  void announceShutdown(Runnable onDone) {
    boolean canLeaveRecord = !stopped && membership.isJoined();
    stop();
    if (!canLeaveRecord) {
      onDone.run();
      return;
    }
    onShutdownAnnounced = onDone;
    peers.forEach(peer -> sendPacket(peer, new Message.Probe()));
    env.loop().schedule(SHUTDOWN_PROBE_TIMEOUT, () -> finishShutdown(lastSender));
  }

  private void finishShutdown(NodeId holder) {
    Runnable onDone = onShutdownAnnounced;
    onShutdownAnnounced = null;
    if (onDone != null) {
      membership.leaveRecord(members.indexOf(holder));
      peers.forEach(this::sendHeartbeat);
      onDone.run();
    }
  }

  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void receive(NodeId peer, Packet packet) {
    if (!peers.contains(peer)
        || !packet.logHash().equals(logHash)
        || (stopped && onShutdownAnnounced == null)) {
      return;
    }
    dropRecordsAfterPause();
    if (!registry.isKnown(packet.numbers())) {
      registry.runWhenKnown(packet.numbers(), () -> receive(peer, packet));
    } else if (packet.message() instanceof Message.Probe) {
      // The reply's numbers also refuse a prober that is not its replica's newest process.
      answerProbe(peer);
    } else if (registry.isCurrent(members.indexOf(peer), packet.numbers())) {
      receiveCurrent(peer, packet);
    }
  }

  private void dropRecordsAfterPause() {
    long nowNanos = env.loop().nanoTime();
    if (nowNanos - lastEventNanos > MAX_PAUSE.toNanos()) {
      membership.dropRecords();
    }
    lastEventNanos = nowNanos;
  }

  private void receiveCurrent(NodeId peer, Packet packet) {
    Message message = packet.message();
    if (stopped) {
      if (message instanceof Message.ProbeReply && !isExcluded(peer)) {
        finishShutdown(peer);
      }
      return;
    }
    int member = members.indexOf(peer);
    if (message instanceof Message.Heartbeat heartbeat) {
      receiveHeartbeat(peer, heartbeat.state());
      continuity.receiveReport(member, heartbeat.continuity());
    }
    if (membership.markResponsive(member)) {
      peers.forEach(this::sendHeartbeat);
    }
    logExclusion();
    switch (message) {
      case Message.Heartbeat _ -> {}
      case Message.ProbeReply reply -> receiveReply(peer, reply);
      case Message.RelayRequest request -> sendPacket(getThird(peer), new Message.Relayed(request));
      case Message.Relayed(Message.RelayRequest request) -> receiveRelayed(getThird(peer), request);
      case Message _ when isExcluded(peer) -> {
        if (heldMessages.size() < MAX_HELD_MESSAGES) {
          heldMessages.add(() -> receive(peer, packet));
        }
      }
      default -> {
        lastSender = peer;
        listener.onMessage(peer, message);
      }
    }
  }

  private void receiveReply(NodeId peer, Message.ProbeReply reply) {
    if (mayCarryWithdrawnRecord(peer, reply)) {
      return; // Not taken without its record, since a process that joins must inherit it.
    }
    guard.recordReply(peer, reply);
    listener.onMessage(peer, reply);
    boolean joins = membership.receiveReply(members.indexOf(peer), reply.heldRecord());
    if (joins) {
      guard.join(reply.heldRecord());
      listener.onJoined();
    }
    if (peers.stream().allMatch(it -> membership.hasReplied(members.indexOf(it)))) {
      guard.dropRecord();
    }
  }

  /**
   * A replaced process may hold a record that this replica has withdrawn at its successor. The
   * third replica's reply or the revocation exposes such a process.
   */
  private boolean mayCarryWithdrawnRecord(NodeId peer, Message.ProbeReply reply) {
    return reply.heldRecord() != null
        && !membership.isJoined()
        && !membership.hasReplied(members.indexOf(getThird(peer)))
        && !env.network().hasCurrentRevocations();
  }

  private void receiveRelayed(NodeId author, Message.RelayRequest request) {
    if (registry.isCurrent(members.indexOf(author), request.numbers())) {
      receiveHeartbeat(author, request.state());
      if (request.needsReply()) {
        sendThroughThird(author, false);
      }
    }
  }

  private void receiveHeartbeat(NodeId peer, Membership.Heartbeat heartbeat) {
    int member = members.indexOf(peer);
    continuity.forgetDeletedRecord(member);
    if (membership.receiveHeartbeat(member, heartbeat)) {
      sendHeartbeat(peer);
    }
    if (!heldMessages.isEmpty() && findExcludedPeer() == null) {
      heldMessages.forEach(env.loop()::execute);
      heldMessages.clear();
    }
  }

  private void answerProbe(NodeId peer) {
    if (stopped || !registry.hasNumber()) {
      return;
    }
    Bytes heldRecord = membership.getHeldRecord(members.indexOf(peer));
    // The numbers are those of now: the state would be too old for a process that starts later.
    byte[] reply =
        encodePacket(
            new Message.ProbeReply(
                store.getTerm(),
                store.getLastPosition(),
                supportedVersion,
                env.loop().currentTimeMillis(),
                heldRecord));
    store.flush(() -> env.network().sendBytes(peer, TOPIC.id(), reply));
  }

  private void sendHeartbeat(NodeId peer) {
    int member = members.indexOf(peer);
    sendPacket(peer, new Message.Heartbeat(createState(peer), continuity.createReport(member)));
  }

  private void sendThroughThird(NodeId peer, boolean needsReply) {
    sendPacket(
        getThird(peer),
        new Message.RelayRequest(registry.getNumbers(), createState(peer), needsReply));
  }

  private Membership.Heartbeat createState(NodeId peer) {
    return membership.createHeartbeat(members.indexOf(peer), !store.isSyncStalled());
  }

  private NodeId getThird(NodeId peer) {
    return members.get(membership.getThirdMember(members.indexOf(peer)));
  }

  private void sendPacket(NodeId peer, Message message) {
    if (registry.hasNumber()) {
      env.network().sendBytes(peer, TOPIC.id(), encodePacket(message));
    }
  }

  private byte[] encodePacket(Message message) {
    TOPIC.codec().write(encoder.reset(), new Packet(logHash, registry.getNumbers(), message));
    return encoder.toByteArray();
  }

  private boolean isExcluded(NodeId peer) {
    return membership.isExcluded(members.indexOf(peer));
  }

  private void logExclusion() {
    NodeId excluded = findExcludedPeer();
    if (loggedExclusion != null && !loggedExclusion.equals(excluded)) {
      LOG.info("{} readmits {}", env.network().getLocalNode(), loggedExclusion);
    }
    if (excluded != null && !excluded.equals(loggedExclusion)) {
      LOG.info("{} excludes {}", env.network().getLocalNode(), excluded);
    }
    loggedExclusion = excluded;
  }

  private final class RegistryOwner implements ProcessRegistry.Owner {
    @Override
    public void storeNumbers(ProcessNumbers numbers, Runnable onDurable) {
      for (NodeId peer : peers) {
        int member = members.indexOf(peer);
        if (numbers.get(member) != store.getNumbers().get(member)) {
          continuity.onPeerRestarted(member);
          listener.onPeerRestarted(peer);
        }
      }
      store.setNumbers(numbers);
      store.flush(onDurable);
    }

    @Override
    public void onNumbersChanged(ProcessNumbers prior) {
      for (NodeId peer : peers) {
        int member = members.indexOf(peer);
        if (registry.getNumbers().get(member) != prior.get(member)) {
          membership.onPeerRestarted(member);
        }
        if (!stopped && !membership.hasReplied(member)) {
          sendPacket(peer, new Message.Probe());
        }
      }
    }

    @Override
    public void onSuperseded() {
      if (stopped) {
        return;
      }
      if (membership.isJoined()) {
        listener.onSuperseded();
      } else {
        membership.discardReplies();
        registry.takeNumber();
      }
    }
  }
}
