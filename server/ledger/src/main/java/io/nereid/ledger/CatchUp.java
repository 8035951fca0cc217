package io.nereid.ledger;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from the other copies the records that this one's files lack. It stays with a peer while
 * that has more, and otherwise asks them in turn. Owned by the event loop.
 */
final class CatchUp {
  /** The peers whose records were all fetched since the start, and what each then was. */
  interface Goal extends Predicate<Map<NodeId, CopyTopics.Membership>> {}

  private final EventLoop loop;
  private final Network network;
  private final Chain chain;
  private final List<NodeId> peers;
  private @Nullable Run run;

  CatchUp(Environment env, Chain chain) {
    this.loop = env.loop();
    this.network = env.network();
    this.chain = chain;
    this.peers =
        NodeId.LEDGER_COPIES.stream().filter(it -> !it.equals(network.getLocalNode())).toList();
    network.subscribe(
        CopyTopics.RECORDS,
        (peer, records) -> {
          if (run != null && peers.contains(peer) && records.request().nonce() == run.nonce) {
            run.receiveRecords(peer, records);
          }
        });
  }

  /** Replaces any earlier run. {@code onDone} runs once the records of {@code goal} are durable. */
  void start(@Nullable NodeId firstSource, Goal goal, Runnable onDone) {
    cancel();
    run = new Run(goal, onDone);
    run.fetchFrom(Objects.requireNonNullElse(firstSource, peers.getFirst()));
  }

  void cancel() {
    if (run != null) {
      run.retryTimer.cancel();
      run = null;
    }
  }

  private NodeId getOtherPeer(NodeId peer) {
    return peers.get(1 - peers.indexOf(peer));
  }

  private final class Run {
    private final long nonce = loop.getRandom().nextLong(Long.MAX_VALUE);
    private final Map<NodeId, CopyTopics.Membership> completeSources = new HashMap<>();
    private final Goal goal;
    private final Runnable onDone;
    private Cancellable retryTimer = () -> {};
    private boolean isSyncing;

    Run(Goal goal, Runnable onDone) {
      this.goal = goal;
      this.onDone = onDone;
    }

    void fetchFrom(NodeId peer) {
      network.send(
          peer, CopyTopics.FETCHES, new CopyTopics.FetchRecords(nonce, chain.getPosition()));
      scheduleRetry(peer);
    }

    private void scheduleRetry(NodeId askedPeer) {
      retryTimer =
          loop.schedule(
              LedgerLimits.CATCH_UP_RETRY_DELAY,
              () -> {
                if (network.isReceivingFrom(askedPeer)) {
                  scheduleRetry(askedPeer);
                } else {
                  fetchFrom(getOtherPeer(askedPeer));
                }
              });
    }

    /** A late reply counts too, so a link that is slower than the retries still makes progress. */
    void receiveRecords(NodeId peer, CopyTopics.Records records) {
      if (isSyncing) {
        return;
      }
      Position prior = chain.getPosition();
      chain.appendRecords(records);
      if (!records.isComplete() && chain.getPosition().equals(prior)) {
        return; // The other peer has sent the same ones.
      }
      retryTimer.cancel();
      isSyncing = true;
      chain.runWhenDurable(
          () -> {
            isSyncing = false;
            if (equals(run)) {
              continueAfter(peer, records);
            }
          });
    }

    private void continueAfter(NodeId peer, CopyTopics.Records records) {
      if (!records.isComplete()) {
        fetchFrom(peer);
        return;
      }
      completeSources.put(peer, records.membership());
      if (goal.test(completeSources)) {
        run = null;
        onDone.run();
      } else if (completeSources.containsKey(getOtherPeer(peer))) {
        scheduleRetry(peer);
      } else {
        fetchFrom(getOtherPeer(peer));
      }
    }
  }
}
