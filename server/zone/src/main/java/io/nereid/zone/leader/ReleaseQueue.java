package io.nereid.zone.leader;

import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Block;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Store, then release: signs committed blocks, hands them to the watchtowers, and holds back each
 * block's effects until two of them have synced it. Owned by the event loop.
 */
final class ReleaseQueue {
  /** Receives each block once it is released, in order. */
  interface Listener {
    void onReleased(ProvenBlock block, Books books);
  }

  private record Unreleased(
      ProvenBlock block, Books books, long appendedNanos, List<Runnable> actions) {}

  private final ZoneContext context;
  private final SigningKey key;
  private final Listener listener;
  private final BlockReleaser releaser;
  private final Deque<Unreleased> unreleased = new ArrayDeque<>();
  private long releasedHeight;

  ReleaseQueue(
      ZoneContext context,
      int generation,
      SigningKey key,
      long releasedHeight,
      Listener listener,
      Consumer<Runnable> leadershipBarrier) {
    this.context = context;
    this.key = key;
    this.listener = listener;
    this.releasedHeight = releasedHeight;
    releaser =
        context
            .watchtowers()
            .startReleasing(
                context.getZone(), generation, releasedHeight, this::onReleased, leadershipBarrier);
  }

  long getReleasedHeight() {
    return releasedHeight;
  }

  /** See {@link BlockReleaser#getDiscardableHeight}. */
  long getDiscardableHeight() {
    return releaser.getDiscardableHeight();
  }

  /** Returns how long the oldest unreleased block has waited. */
  Duration getOldestAge() {
    return unreleased.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(context.env().loop().nanoTime() - unreleased.getFirst().appendedNanos);
  }

  List<NodeId> listQuorumWatchtowers() {
    return releaser.listQuorumWatchtowers();
  }

  boolean isFull() {
    return unreleased.size() >= ZoneLimits.MAX_UNRELEASED_BLOCKS;
  }

  /** Signs and stores {@code block}. The result must not leave this process before its release. */
  ProvenBlock append(Block block) {
    ProvenBlock signed = block.sign(key);
    unreleased.add(
        new Unreleased(signed, block.books(), context.env().loop().nanoTime(), new ArrayList<>()));
    releaser.append(signed.getBlock());
    return signed;
  }

  /** Runs {@code action} once every block appended so far is released. */
  void runWhenReleased(Runnable action) {
    if (unreleased.isEmpty()) {
      action.run();
    } else {
      unreleased.getLast().actions.add(action);
    }
  }

  /** See {@link BlockReleaser#confirmChain}. */
  void confirmChain(LongConsumer callback) {
    releaser.confirmChain(callback);
  }

  void stop() {
    releaser.stop();
  }

  private void onReleased(long height) {
    while (!unreleased.isEmpty() && unreleased.getFirst().block.getHeader().height() <= height) {
      Unreleased next = unreleased.remove();
      releasedHeight = next.block.getHeader().height();
      context.metrics().releaseTime.accept(context.env().loop().nanoTime() - next.appendedNanos);
      listener.onReleased(next.block, next.books);
      next.actions.forEach(Runnable::run);
    }
  }
}
