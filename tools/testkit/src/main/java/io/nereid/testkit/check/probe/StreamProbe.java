package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainFeed;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.Cancellable;
import java.time.Duration;
import java.util.List;

/** Follows both chains of a channel through the SDK's feeds, across leader changes. */
public final class StreamProbe {
  private static final Duration POLL_PERIOD = Duration.ofMillis(20);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  /** Passes consecutive elements of one chain to the checker. */
  private interface Sink<R> {
    void recordElements(Address channel, long from, List<R> records);
  }

  private final ProbeContext context;
  private long elementCount;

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
    return elementCount;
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
                          elementCount += records.size();
                        }));
    return () -> {
      polls.cancel();
      feed.close();
    };
  }
}
