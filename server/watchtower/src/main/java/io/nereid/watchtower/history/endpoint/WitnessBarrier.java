package io.nereid.watchtower.history.endpoint;

import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.peer.watchtower.WitnessHead;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.AcceptorState;
import io.nereid.watchtower.acceptor.BlockAcceptor;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.read.StoredArchive;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a watchtower's reads of one zone linearizable. A released block is on two of the three
 * watchtowers, so the higher of any two recovered heads covers it. A sealed zone's last blocks may
 * have their second copy on the ledger instead, so they take the ledger's books or the third head
 * too. Owned by the event loop.
 */
public final class WitnessBarrier {
  private final EventLoop loop;
  private final WatchtowerClient client;
  private final List<NodeId> watchtowers;
  private final StoredArchive archive;
  private final BlockAcceptor acceptor;

  /** The rounds whose callbacks have not run, oldest first. */
  private final List<Round> rounds = new ArrayList<>();

  private List<Consumer<Boolean>> waiting = new ArrayList<>();

  public WitnessBarrier(StoreContext context, WatchtowerClient client, StoredArchive archive) {
    this.loop = context.environment().loop();
    this.client = client;
    this.archive = archive;
    this.acceptor = context.store().getAcceptor();
    this.watchtowers = context.topology().getWatchtowers(archive.getZone());
    archive.addBlockListener(
        _ -> {
          if (!rounds.isEmpty()) {
            loop.execute(this::advanceRounds);
          }
        });
    context.listPeers(archive.getZone()).forEach(this::scheduleConfirmation);
  }

  private void scheduleConfirmation(NodeId peer) {
    loop.schedule(WatchtowerLimits.WITNESS_RETRY_DELAY, () -> requestConfirmation(peer));
  }

  /**
   * Lets this watchtower become a read witness while the zone has no leader. The query waits for
   * the recovery, after which the peers form no new quorum with an earlier process.
   */
  private void requestConfirmation(NodeId peer) {
    AcceptorState.Recovery recovery = archive.getState().recovery();
    if (!recovery.isWitness() || recovery.isReadWitness()) {
      scheduleConfirmation(peer); // A process that is superseded recovers again.
    } else {
      client.queryRecoveredHead(
          peer,
          archive.getZone(),
          head -> {
            if (head != null) {
              acceptor.receiveWitnessHead(archive.getZone(), head, recovery);
            }
            scheduleConfirmation(peer);
          });
    }
  }

  /**
   * Passes true to {@code callback} once the archive holds every block that was released anywhere
   * before this call, or false after a timeout. The caller bounds the open calls.
   */
  void awaitCurrent(Consumer<Boolean> callback) {
    waiting.add(callback);
    if (waiting.size() == 1) {
      loop.execute(this::advanceRounds);
    }
  }

  private void advanceRounds() {
    for (Round round : List.copyOf(rounds)) {
      if (round.isCoveredBy(archive.getReleasedHeight())) {
        completeRound(round, true);
      }
    }
    // Reads that arrive while a round collects heights share the next one.
    if (!waiting.isEmpty() && (rounds.isEmpty() || rounds.getLast().isCoveredBy(Long.MAX_VALUE))) {
      startRound();
    }
  }

  private void startRound() {
    Round round = new Round(waiting);
    waiting = new ArrayList<>();
    rounds.add(round);
    round.timer =
        loop.schedule(
            WatchtowerLimits.WITNESS_TIMEOUT,
            () -> {
              completeRound(round, false);
              advanceRounds();
            });
    round.lastBooksHeight = archive.findLastBooksHeight();
    if (round.lastBooksHeight == null) {
      round.ledgerRequest =
          archive.fetchLastBooksHeight(
              height -> {
                round.lastBooksHeight = height;
                advanceRounds();
              });
    }
    for (NodeId watchtower : watchtowers) {
      client.queryRecoveredHead(
          watchtower,
          archive.getZone(),
          head -> {
            if (head != null) {
              round.heads.add(head);
              advanceRounds();
            }
          });
    }
  }

  private void completeRound(Round round, boolean isCurrent) {
    round.timer.cancel();
    round.ledgerRequest.cancel();
    rounds.remove(round);
    round.callbacks.forEach(callback -> callback.accept(isCurrent));
  }

  private static final class Round {
    final List<Consumer<Boolean>> callbacks;
    final List<WitnessHead> heads = new ArrayList<>();
    Cancellable timer = () -> {};
    Cancellable ledgerRequest = () -> {};
    @Nullable Long lastBooksHeight;

    Round(List<Consumer<Boolean>> callbacks) {
      this.callbacks = callbacks;
    }

    /** Returns whether the answers so far exclude a released block above {@code height}. */
    boolean isCoveredBy(long height) {
      long coveredCount =
          WitnessHead.listCurrentBlocks(heads).stream().filter(it -> it.height() <= height).count();
      boolean coversLedger = lastBooksHeight != null && lastBooksHeight <= height;
      return coveredCount + (coversLedger ? 1 : 0) > Topology.WATCHTOWER_QUORUM;
    }
  }
}
