package io.nereid.peer.watchtower;

import io.nereid.peer.watchtower.ReleaseTopics.Acknowledgement;
import io.nereid.peer.watchtower.ReleaseTopics.Notice;
import io.nereid.peer.watchtower.ReleaseTopics.Probe;
import io.nereid.peer.watchtower.ReleaseTopics.ProcessSeen;
import io.nereid.peer.watchtower.ReleaseTopics.RecoveryPoint;
import io.nereid.peer.watchtower.ReleaseTopics.Released;
import io.nereid.peer.watchtower.ReleaseTopics.Standing;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores a leader's blocks on its watchtowers, and reports a height as released once two of them
 * have synced it. It keeps only unreleased blocks, whose number the caller bounds. Owned by the
 * event loop.
 *
 * <p>Two acknowledgements form a quorum only if each names the other's incarnation. A watchtower
 * that lost its disk backfills what its peers held when they learned of its new incarnation, so its
 * earlier acknowledgement can complete a quorum only for a block that it recovers.
 */
public final class BlockReleaser {
  private static final Duration TICK_PERIOD = Duration.ofMillis(50);

  /** Without work and with all watchtowers active, only every this many ticks sends a probe. */
  private static final int IDLE_PROBE_TICKS = 5;

  private static final int MIN_RETRANSMIT_TICKS = 3;
  private static final int MAX_RETRANSMIT_TICKS = 20;
  private static final int RECOVERY_RETRY_TICKS = 10;
  private static final int MAX_SILENT_TICKS = 40;
  private static final long WINDOW_BYTES = 8 << 20;

  /**
   * @param shortPayload without {@link CheckpointBooks}
   * @param startOffset counts the bytes of the blocks appended before this one
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record PendingBlock(BlockId id, byte[] payload, byte[] shortPayload, long startOffset) {}

  private record Confirmation(long round, long height, LongConsumer callback) {}

  /** What the leader knows about one watchtower. */
  private static final class Target {
    final NodeId node;
    final int index;
    List<Long> incarnations;
    boolean active;
    long syncedHeight;
    long sentHeight;

    /** A block up to this one is sent again, and then whole. */
    long maxSentHeight;

    long confirmedRound;

    /** The end of its chain when it confirmed that round. */
    long storedHeight;

    long missingHeight;
    int stalledTicks;
    int retransmitTicks = MIN_RETRANSMIT_TICKS;
    long nextRecoveryTick;
    long acknowledgementTick;

    Target(NodeId node, int index, int watchtowerCount) {
      this.node = node;
      this.index = index;
      this.incarnations = Collections.nCopies(watchtowerCount, 0L);
    }

    long getIncarnation() {
      return incarnations.get(index);
    }

    boolean formsQuorumWith(Target other) {
      return isCurrentFor(other) && other.isCurrentFor(this);
    }

    private boolean isCurrentFor(Target other) {
      return active && getIncarnation() == other.incarnations.get(index);
    }
  }

  private final EventLoop loop;
  private final Network network;
  private final int generation;
  private final @Nullable ReleaseJournal journal;
  private final LongConsumer onReleased;
  private final Consumer<Runnable> leadershipBarrier;
  private final List<Target> targets = new ArrayList<>();
  private final Map<Long, PendingBlock> unreleased = new HashMap<>();
  private final Deque<Confirmation> confirmations = new ArrayDeque<>();

  /** A probe's nonce is this plus its round, so no answer to another leadership matches. */
  private final long nonceBase;

  /** A notice that waits for the next block, query or tick, so that it shares their system call. */
  private @Nullable Released pendingNotice;

  private Cancellable ticker;
  private long releasedHeight;
  private long journaledHeight;

  private long appendedHeight;
  private long appendedBytes;
  private long startedRound;
  private long tickCount;
  private long roundAtLastTick;
  private boolean stopped;

  BlockReleaser(
      Environment environment,
      List<NodeId> watchtowers,
      @Nullable ReleaseJournal journal,
      int generation,
      long releasedHeight,
      LongConsumer onReleased,
      Consumer<Runnable> leadershipBarrier) {
    this.loop = environment.loop();
    this.network = environment.network();
    this.generation = generation;
    this.journal = journal;
    this.journaledHeight = releasedHeight;
    this.releasedHeight = releasedHeight;
    this.appendedHeight = releasedHeight;
    this.onReleased = onReleased;
    this.leadershipBarrier = leadershipBarrier;
    this.nonceBase = loop.getRandom().nextLong(1, Long.MAX_VALUE / 2);
    for (NodeId watchtower : watchtowers) {
      targets.add(new Target(watchtower, targets.size(), watchtowers.size()));
    }
    this.ticker = scheduleTick();
    sendProbe(false);
  }

  /** Sends {@code block}, whose height must follow that of the last one. */
  public void append(SignedBlock block) {
    append(block.header(), encodeBlock(block));
  }

  /** Like {@link #append(SignedBlock)}, given the result of {@link #encodeBlock}. */
  public void append(BlockHeader header, byte[] encodedBlock) {
    if (stopped) {
      return;
    }
    if (header.height() != appendedHeight + 1) {
      throw new IllegalArgumentException(
          "height is " + header.height() + ", expected " + (appendedHeight + 1));
    }
    appendedHeight++;
    unreleased.put(
        appendedHeight,
        new PendingBlock(
            BlockId.of(header),
            encodedBlock,
            CheckpointBooks.omitBooks(header, encodedBlock),
            appendedBytes));
    appendedBytes += encodedBlock.length;
    sendPendingNotice();
    targets.forEach(this::sendBlocks);
  }

  /** Encodes {@code block} for {@link #append(BlockHeader, byte[])}, on any thread. */
  public static byte[] encodeBlock(SignedBlock block) {
    return ReleaseTopics.BLOCKS.codec().encode(block);
  }

  /**
   * Runs {@code callback} once every block appended so far is released, and two watchtowers have
   * confirmed the key generation after this call. It receives an appended height above which no
   * leader had released a block before this call. The caller bounds the number of waiting calls.
   */
  public void confirmChain(LongConsumer callback) {
    if (!stopped) {
      confirmations.add(new Confirmation(++startedRound, appendedHeight, callback));
      sendProbe(true);
    }
  }

  /**
   * Returns the height up to which the replicas may forget their blocks. It trails the release by a
   * sync of the journal, so that a leader's crash leaves no gap between its journal and its
   * successor's.
   */
  public long getDiscardableHeight() {
    return journaledHeight;
  }

  /**
   * Returns the active watchtowers that have answered in the last 2 s, except two that form no
   * quorum with each other.
   */
  public List<NodeId> listQuorumWatchtowers() {
    List<Target> answering =
        targets.stream()
            .filter(it -> it.active && tickCount - it.acknowledgementTick <= MAX_SILENT_TICKS)
            .toList();
    return answering.stream()
        .filter(target -> answering.stream().allMatch(target::formsQuorumWith))
        .map(target -> target.node)
        .toList();
  }

  /** Drops the unreleased blocks. No callback runs afterwards. */
  public void stop() {
    sendPendingNotice();
    stopped = true;
    ticker.cancel();
    unreleased.clear();
    confirmations.clear();
  }

  void receiveAcknowledgement(NodeId sender, Acknowledgement acknowledgement) {
    if (stopped || acknowledgement.incarnations().size() != targets.size()) {
      return;
    }
    for (Target target : targets) {
      if (!target.node.equals(sender)) {
        continue;
      }
      if (acknowledgement.incarnations().get(target.index) < target.getIncarnation()) {
        // A replaced process may still run, but its successor has not copied what it stores now.
        sendProcess(target, target);
      } else {
        target.acknowledgementTick = tickCount;
        updateTarget(target, acknowledgement);
        sendBlocks(target);
        advanceRelease();
        completeConfirmations();
      }
    }
  }

  private void updateTarget(Target target, Acknowledgement acknowledgement) {
    boolean sameGeneration = acknowledgement.generation() == generation;
    boolean active = sameGeneration && acknowledgement.standing() == Standing.ACTIVE;
    if (active != target.active || !acknowledgement.incarnations().equals(target.incarnations)) {
      // A height counts only with the standing and the incarnations that it was sent with.
      target.active = active;
      target.incarnations = acknowledgement.incarnations();
      target.syncedHeight = 0;
      target.confirmedRound = 0;
      target.retransmitTicks = MIN_RETRANSMIT_TICKS;
    }
    target.missingHeight = acknowledgement.missingHeight();
    BlockId synced = acknowledgement.synced();
    PendingBlock block = unreleased.get(synced.height());
    if (synced.height() > target.syncedHeight
        && (synced.height() <= releasedHeight || (block != null && block.id.equals(synced)))) {
      target.syncedHeight = synced.height();
      target.retransmitTicks = MIN_RETRANSMIT_TICKS;
      target.stalledTicks = 0;
    }
    long round = acknowledgement.nonce() - nonceBase;
    if (active
        && !acknowledgement.needsRecoveryPoint()
        && round > target.confirmedRound
        && round <= startedRound
        && acknowledgement.storedHeight() <= appendedHeight) {
      target.confirmedRound = round;
      target.storedHeight = acknowledgement.storedHeight();
    }
    if (sameGeneration
        && acknowledgement.needsRecoveryPoint()
        && tickCount >= target.nextRecoveryTick
        && (acknowledgement.isKeyEstablished() || isKnownToPeers(target))) {
      target.nextRecoveryTick = tickCount + RECOVERY_RETRY_TICKS;
      long incarnation = target.getIncarnation();
      leadershipBarrier.accept(() -> sendRecoveryPoint(target, incarnation));
    }
  }

  private void sendRecoveryPoint(Target target, long incarnation) {
    if (!stopped) {
      network.send(
          target.node,
          ReleaseTopics.NOTICES,
          new RecoveryPoint(generation, incarnation, appendedHeight));
    }
  }

  private boolean isKnownToPeers(Target target) {
    return targets.stream()
        .allMatch(peer -> peer.incarnations.get(target.index) == target.getIncarnation());
  }

  /** Lets a watchtower refuse a replaced process although it cannot reach the successor. */
  private void relayProcesses(Target receiver) {
    for (Target target : targets) {
      if (receiver.incarnations.get(target.index) < target.getIncarnation()
          && receiver.getIncarnation() != 0
          && tickCount - receiver.acknowledgementTick <= MAX_SILENT_TICKS) {
        sendProcess(receiver, target);
      }
    }
  }

  private void sendProcess(Target receiver, Target target) {
    network.send(
        receiver.node,
        ReleaseTopics.NOTICES,
        new ProcessSeen(target.node, target.getIncarnation()));
  }

  private void sendBlocks(Target target) {
    long baseHeight = Math.max(target.syncedHeight, releasedHeight);
    target.sentHeight = Math.max(target.sentHeight, baseHeight);
    while (target.sentHeight < appendedHeight) {
      PendingBlock block = getBlock(target.sentHeight + 1);
      if (block.startOffset - getBlock(baseHeight + 1).startOffset >= WINDOW_BYTES) {
        return;
      }
      boolean hasBooks =
          target.sentHeight >= target.maxSentHeight && target.syncedHeight == target.sentHeight;
      network.sendBytes(
          target.node, ReleaseTopics.BLOCKS.id(), hasBooks ? block.shortPayload : block.payload);
      target.maxSentHeight = Math.max(target.maxSentHeight, ++target.sentHeight);
    }
  }

  private void advanceRelease() {
    long quorumHeight = releasedHeight;
    for (Target first : targets) {
      for (Target second : targets.subList(0, first.index)) {
        if (first.formsQuorumWith(second)) {
          quorumHeight = Math.max(quorumHeight, Math.min(first.syncedHeight, second.syncedHeight));
        }
      }
    }
    if (quorumHeight == releasedHeight) {
      return;
    }
    pendingNotice = new Released(getBlock(quorumHeight).id);
    while (releasedHeight < quorumHeight) {
      long height = ++releasedHeight;
      byte[] payload = getBlock(height).payload;
      unreleased.remove(height);
      if (journal == null) {
        journaledHeight = height;
      } else {
        journal.append(payload, () -> journaledHeight = Math.max(journaledHeight, height));
      }
    }
    targets.forEach(this::sendBlocks);
    onReleased.accept(releasedHeight);
  }

  private void completeConfirmations() {
    for (Target first : targets) {
      for (Target second : targets.subList(0, first.index)) {
        while (!confirmations.isEmpty()
            && confirmations.getFirst().round
                <= Math.min(first.confirmedRound, second.confirmedRound)
            && confirmations.getFirst().height <= releasedHeight
            && first.formsQuorumWith(second)) {
          confirmations
              .removeFirst()
              .callback
              .accept(Math.max(first.storedHeight, second.storedHeight));
        }
      }
    }
  }

  /** All releasers of a loop tick together, so that their probes share a packet. */
  private Cancellable scheduleTick() {
    long periodNanos = TICK_PERIOD.toNanos();
    return loop.schedule(
        Duration.ofNanos(periodNanos - Math.floorMod(loop.nanoTime(), periodNanos)), this::tick);
  }

  private void tick() {
    ticker = scheduleTick();
    if (isProbeDue()) {
      sendProbe(false);
    } else {
      sendPendingNotice();
    }
    roundAtLastTick = startedRound;
    if (++tickCount % IDLE_PROBE_TICKS == 0) {
      targets.forEach(this::relayProcesses);
    }
    for (Target target : targets) {
      if (Math.max(target.syncedHeight, releasedHeight) >= appendedHeight) {
        target.stalledTicks = 0;
      } else {
        retransmitIfDue(target);
      }
    }
  }

  private boolean isProbeDue() {
    if (startedRound > roundAtLastTick) {
      // The reads' own probes suffice while every watchtower answers them.
      return targets.stream().anyMatch(target -> target.confirmedRound <= roundAtLastTick);
    }
    boolean isIdle =
        confirmations.isEmpty()
            && targets.stream().allMatch(it -> it.active && it.syncedHeight >= appendedHeight);
    return !isIdle || Math.floorDiv(loop.nanoTime(), TICK_PERIOD.toNanos()) % IDLE_PROBE_TICKS == 0;
  }

  /** Only a reported loss is repaired early: duplicates would keep a slow watchtower slow. */
  private void retransmitIfDue(Target target) {
    boolean isLossReported = target.missingHeight > 0 && target.missingHeight <= target.sentHeight;
    if (++target.stalledTicks >= (isLossReported ? target.retransmitTicks : MAX_RETRANSMIT_TICKS)) {
      target.stalledTicks = 0;
      target.retransmitTicks = Math.min(2 * target.retransmitTicks, MAX_RETRANSMIT_TICKS);
      target.sentHeight = isLossReported ? target.missingHeight - 1 : 0;
      sendBlocks(target);
    }
  }

  /** Tells the watchtowers the released height, if it has risen. */
  void sendPendingNotice() {
    if (pendingNotice != null) {
      broadcastNotice(pendingNotice);
      pendingNotice = null;
    }
  }

  private void sendProbe(boolean awaitsSync) {
    sendPendingNotice();
    broadcastNotice(
        new Probe(nonceBase + startedRound, appendedHeight, releasedHeight, awaitsSync));
  }

  private void broadcastNotice(Notice notice) {
    byte[] payload = ReleaseTopics.NOTICES.codec().encode(notice);
    targets.forEach(target -> network.sendBytes(target.node, ReleaseTopics.NOTICES.id(), payload));
  }

  private PendingBlock getBlock(long height) {
    return Objects.requireNonNull(unreleased.get(height));
  }
}
