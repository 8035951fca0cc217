package io.nereid.peer.watchtower;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks all of a zone's watchtowers for their last stored block. Owned by the event loop. */
final class StoredHeightQuery {
  private static final int QUORUM = 2;

  /** A new leader waits this long for the third answer, so a lost watchtower costs it little. */
  private static final Duration LAST_ANSWER_TIMEOUT = Duration.ofMillis(30);

  private final ScopedLoop loop;
  private final Consumer<@Nullable Long> callback;
  private final List<Long> heights = new ArrayList<>();
  private int openCount;

  StoredHeightQuery(EventLoop loop, Consumer<@Nullable Long> callback) {
    this.loop = new ScopedLoop(loop);
    this.callback = callback;
  }

  void send(QueryDispatcher dispatcher, List<NodeId> watchtowers, int zone, int generation) {
    openCount = watchtowers.size();
    for (NodeId watchtower : watchtowers) {
      dispatcher.send(
          List.of(watchtower),
          zone,
          new QueryTopics.StoredHeight(generation),
          QueryTopics.HEIGHT::decode,
          WatchtowerClient.QUERY_TIMEOUT,
          loop.bind(this::receiveHeight));
    }
  }

  private void receiveHeight(@Nullable Long height) {
    if (height != null) {
      heights.add(height);
    }
    if (--openCount == 0) {
      complete();
    } else if (heights.size() == QUORUM) {
      loop.schedule(LAST_ANSWER_TIMEOUT, this::complete);
    }
  }

  private void complete() {
    loop.cancel();
    callback.accept(heights.size() < QUORUM ? null : Collections.max(heights));
  }
}
