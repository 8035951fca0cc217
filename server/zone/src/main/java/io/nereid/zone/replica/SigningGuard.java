package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.Block;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneStateMachine;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a newly elected leader may sign. If all three disks were lost or rolled back, or
 * its state is wrong, it would sign heights a second time. So its chain must contain the head of
 * each recovered watchtower, by hash, which also covers every state digest that the zone has
 * signed. Every term checks, because a follower of a refused leader knows no more.
 *
 * <p>While one watchtower is lost, a restarted one recovers only from a leader that signs. So the
 * {@link ContinuityCheck} replaces the watchtowers' heads for as long as there are too few.
 */
final class SigningGuard {
  private final ZoneContext context;
  private final ScopedLoop loop;

  /** Ends as soon as either the heads or the continuity check decide. */
  private final ScopedLoop checks;

  private final int generation;
  private final SigningKey key;
  private final ZoneStateMachine machine;
  private final Runnable onPassed;
  private final Consumer<String> onConflict;
  private final long startNanos;

  private long resentLedgerHeight;
  private boolean isReplaying;

  SigningGuard(
      ZoneContext context,
      ScopedLoop loop,
      int generation,
      SigningKey key,
      ZoneStateMachine machine,
      Runnable onPassed,
      Consumer<String> onConflict) {
    this.context = context;
    this.loop = loop;
    this.checks = new ScopedLoop(loop);
    this.generation = generation;
    this.key = key;
    this.machine = machine;
    this.onPassed = onPassed;
    this.onConflict = onConflict;
    this.startNanos = loop.nanoTime();
  }

  void start(ContinuityCheck continuity) {
    queryHeads();
    continuity.start(checks, machine.computeDigest(), this::verifyState);
  }

  /** Describes the wait if it has lasted too long, or returns null. */
  @Nullable String findStall() {
    Duration wait = Duration.ofNanos(loop.nanoTime() - startNanos);
    return wait.compareTo(ZoneLimits.MAX_SIGNING_WAIT) <= 0
        ? null
        : "this leader has waited %d s for two recovered watchtowers to confirm its chain up to block %d"
            .formatted(wait.toSeconds(), machine.getReleasedHeight());
  }

  private void queryHeads() {
    context
        .watchtowers()
        .queryRecoveredHeads(
            context.getZone(), generation, loop.bind(checks.bind(this::checkHeads)));
  }

  private void checkHeads(@Nullable List<BlockId> heads) {
    long releasedHeight = machine.getReleasedHeight();
    if (heads == null || heads.stream().allMatch(head -> head.height() < releasedHeight)) {
      announceReleasedHeight();
      if (heads == null) {
        resendSettledBlocks();
      }
      checks.schedule(ZoneLimits.HEAD_QUERY_RETRY_DELAY, this::queryHeads);
      return;
    }
    for (BlockId head : heads) {
      if (head.height() >= releasedHeight
          && !head.hash().equals(machine.findBlockHash(head.height()))) {
        checks.cancel();
        onConflict.accept(
            "its chain ends at block %d, and lacks a watchtower's block %d with the hash %s"
                .formatted(machine.getState().getHead().height(), head.height(), head.hash()));
        return;
      }
    }
    verifyState();
  }

  private void verifyState() {
    checks.cancel();
    if (machine.getState().getRules().isAtLeast(ExecutionRules.V2)
        || machine.getReleasedHeight() == 0) {
      onPassed.run();
    } else {
      // No digest has been signed yet, so only a replay can verify a state of the first release.
      isReplaying = true;
      announceReleaseWhileReplaying();
      new Rebuilder(
              context, loop, generation, getReleasedBlock(), this::compareWithReplay, onConflict)
          .start();
    }
  }

  /** The replay reads only released blocks, and restored watchtowers have forgotten the release. */
  private void announceReleaseWhileReplaying() {
    if (isReplaying) {
      announceReleasedHeight();
      sendNotice(context, new ReleaseTopics.Released(getReleasedBlock()));
      loop.schedule(ZoneLimits.RELEASE_NOTICE_PERIOD, this::announceReleaseWhileReplaying);
    }
  }

  /**
   * Makes restored watchtowers fetch the blocks that the replicas have discarded, since older heads
   * cannot be compared. They stop waiting for the later ones, which no journal may hold.
   */
  private void announceReleasedHeight() {
    long headHeight = machine.getState().getHead().height();
    sendNotice(context, new ReleaseTopics.Probe(0, headHeight, machine.getReleasedHeight(), false));
  }

  /** Tells the watchtowers that the chain ends in the released {@code block}. */
  static void announceRelease(ZoneContext context, BlockId block) {
    sendNotice(context, new ReleaseTopics.Probe(0, block.height(), block.height(), false));
    sendNotice(context, new ReleaseTopics.Released(block));
  }

  private static void sendNotice(ZoneContext context, ReleaseTopics.Notice notice) {
    for (NodeId watchtower : context.topology().getWatchtowers(context.getZone())) {
      context.env().network().send(watchtower, ReleaseTopics.NOTICES, notice);
    }
  }

  /**
   * Restored watchtowers recover only with the block of the ledger's books, which a power loss may
   * have taken from the journal. Its hash proves that these very headers were signed before.
   */
  private void resendSettledBlocks() {
    LedgerHead head = context.ledger().getHead();
    if (head == null || head.getHeight() == resentLedgerHeight) {
      return;
    }
    resentLedgerHeight = head.getHeight();
    long height = head.getZone(context.getZone()).booksHeight();
    if (!head.getDisputes(context.getZone()).booksHash().equals(machine.findBlockHash(height))) {
      return;
    }
    for (Block block : machine.getUnreleasedBlocks()) {
      if (block.header().height() <= height) {
        SignedBlock signed = block.sign(key).getBlock();
        context
            .topology()
            .getWatchtowers(context.getZone())
            .forEach(it -> context.env().network().send(it, ReleaseTopics.BLOCKS, signed));
      }
    }
  }

  private BlockId getReleasedBlock() {
    long height = machine.getReleasedHeight();
    return new BlockId(height, Objects.requireNonNull(machine.findBlockHash(height)));
  }

  private void compareWithReplay(ZoneStateMachine replayed) {
    isReplaying = false;
    try {
      for (Block block : machine.getUnreleasedBlocks()) {
        replayed.replay(block.header(), block.entries());
      }
    } catch (IllegalStateException e) {
      onConflict.accept(
          "its unreleased blocks do not follow from the watchtowers': " + e.getMessage());
      return;
    }
    if (replayed.getState().computeDigest().equals(machine.getState().computeDigest())) {
      onPassed.run();
    } else {
      onConflict.accept(
          "its state differs from a replay of the watchtowers' blocks up to "
              + machine.getReleasedHeight());
    }
  }
}
