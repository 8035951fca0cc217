package io.nereid.peer.watchtower;

import io.nereid.protocol.codec.Codec;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one query to all of a zone's watchtowers. Once two have answered, the third has only {@code
 * lastAnswerTimeout}, so that a lost watchtower costs little. Owned by the event loop.
 */
final class QuorumQuery<T> {

  private final ScopedLoop loop;
  private final Duration lastAnswerTimeout;
  private final Consumer<List<T>> callback;
  private final List<T> answers = new ArrayList<>();
  private int openCount;

  /**
   * {@code callback} receives fewer than {@link Topology#WATCHTOWER_QUORUM} answers if the query
   * timed out.
   */
  QuorumQuery(EventLoop loop, Duration lastAnswerTimeout, Consumer<List<T>> callback) {
    this.loop = new ScopedLoop(loop);
    this.lastAnswerTimeout = lastAnswerTimeout;
    this.callback = callback;
  }

  void send(
      QueryDispatcher dispatcher,
      List<NodeId> watchtowers,
      int zone,
      QueryTopics.Query query,
      Codec<T> codec) {
    openCount = watchtowers.size();
    for (NodeId watchtower : watchtowers) {
      dispatcher.send(
          List.of(watchtower),
          zone,
          query,
          ReadPriority.SETTLEMENT,
          codec::decode,
          WatchtowerClient.QUERY_TIMEOUT,
          loop.bind(this::receiveAnswer));
    }
  }

  private void receiveAnswer(@Nullable T answer) {
    if (answer != null) {
      answers.add(answer);
    }
    if (--openCount == 0) {
      complete();
    } else if (answers.size() == Topology.WATCHTOWER_QUORUM) {
      loop.schedule(lastAnswerTimeout, this::complete);
    }
  }

  private void complete() {
    loop.cancel();
    callback.accept(answers);
  }
}
