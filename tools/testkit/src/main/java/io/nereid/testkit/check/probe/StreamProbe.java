package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainFeed;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.Cancellable;
import io.nereid.testkit.check.ReadStart;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Follows both chains of a channel through the SDK's feeds, across leader changes. */
public final class StreamProbe {
  private static final Duration POLL_PERIOD = Duration.ofMillis(20);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  /** Passes consecutive elements of one chain to the checker. */
  private interface Sink<R> {
    void recordElements(Address channel, long from, List<R> records);
  }

  private final ProbeContext context;

  /** By feed, the last sequence that it has delivered. */
  private final Map<Feed, Long> cursors = new HashMap<>();

  private record Feed(Address channel, Chain<?> chain) {}

  public StreamProbe(ProbeContext context) {
    this.context = context;
  }

  public Cancellable start(Address channel) {
    Cancellable states = followChain(channel, Chain.STATES, context.checker()::recordStates);
    Cancellable credits = followChain(channel, Chain.CREDITS, context.checker()::recordCredits);
    return () -> {
      states.cancel();
      credits.cancel();
    };
  }

  public long getElementCount() {
    return cursors.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns whether both feeds have delivered all that clients had seen at {@code start}. */
  public boolean hasReached(ReadStart start) {
    return getCursor(start.channel(), Chain.STATES) >= start.sequence()
        && getCursor(start.channel(), Chain.CREDITS) >= start.creditSequence();
  }

  private long getCursor(Address channel, Chain<?> chain) {
    return cursors.getOrDefault(new Feed(channel, chain), 0L);
  }

  private <R> Cancellable followChain(Address channel, Chain<R> chain, Sink<R> sink) {
    ChainFeed<R> feed = context.createReader(channel).openFeed(chain, 1);
    long[] nextSequence = {1};
    Cancellable polls =
        context.repeatStep(
            "a stream of " + chain,
            POLL_PERIOD,
            () ->
                feed.poll(POLL_TIMEOUT)
                    .thenAccept(
                        records -> {
                          sink.recordElements(channel, nextSequence[0], records);
                          nextSequence[0] += records.size();
                          cursors.put(new Feed(channel, chain), nextSequence[0] - 1);
                        }));
    return () -> {
      polls.cancel();
      feed.close();
    };
  }
}
