package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.Futures;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.ReadStart;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Reads busy channels from random replicas and watchtowers. It does not look for the leader, so a
 * deposed or recovering replica that answers is caught.
 */
public final class ReadProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int PAGE_SIZE = 8;

  private final ProbeContext context;
  private final HistoryChecker checker;
  private final RandomGenerator random;
  private long answerCount;

  public ReadProbe(ProbeContext context) {
    this.context = context;
    this.checker = context.checker();
    this.random = context.getLoop().getRandom();
  }

  /** Starts one read after every {@code period}, whatever is outstanding. */
  public Cancellable start(Duration period, Supplier<Address> channelSource) {
    EventLoop loop = context.getLoop();
    return loop.scheduleRepeating(
        period,
        () ->
            Futures.observe(
                loop,
                readChannel(channelSource.get()),
                _ -> answerCount++,
                failure -> context.handleFailure("a read", failure)));
  }

  public long getAnswerCount() {
    return answerCount;
  }

  private CompletableFuture<Void> readChannel(Address channel) {
    int index = random.nextInt(NodeId.REPLICAS_PER_ZONE);
    NodeId replica = NodeId.ofReplica(channel.zone(), index);
    NodeId watchtower = context.network().getTopology().getWatchtowers(channel.zone()).get(index);
    ReadStart start = checker.beginRead(channel);
    long state = chooseSequence(start.sequence());
    long credit = chooseSequence(start.creditSequence());
    return switch (random.nextInt(10)) {
      case 0, 1, 2, 3 ->
          fetch(replica, channel, "", 0, ChannelView.class)
              .thenAccept(view -> checker.recordView(start, view));
      case 4 ->
          fetch(replica, channel, "/evidence", 0, ChannelEvidence.class)
              .thenAccept(evidence -> checker.recordEvidence(start, evidence));
      case 5 ->
          fetch(replica, channel, "/states", state, StatePage.class)
              .thenAccept(page -> checker.recordStatePage(start, state, page));
      case 6 ->
          fetch(replica, channel, "/credits", credit, CreditPage.class)
              .thenAccept(page -> checker.recordCreditPage(start, credit, page));
      case 7 ->
          fetch(watchtower, channel, "/evidence", 0, ChannelEvidence.class)
              .thenAccept(evidence -> checker.recordStoredEvidence(channel, evidence));
      case 8 ->
          fetch(watchtower, channel, "/states", state, StatePage.class)
              .thenAccept(page -> checker.recordStates(channel, state, page.states()));
      default ->
          fetch(watchtower, channel, "/credits", credit, CreditPage.class)
              .thenAccept(page -> checker.recordCredits(channel, credit, page.credits()));
    };
  }

  /** Half the pages are at the head, where races are, and half anywhere in the history. */
  private long chooseSequence(long head) {
    return random.nextBoolean() ? Math.max(1, head - 2) : random.nextLong(head + 1) + 1;
  }

  private <T> CompletableFuture<T> fetch(
      NodeId node, Address channel, String suffix, long from, Class<T> type) {
    Map<String, String> query = new TreeMap<>();
    if (from > 0) {
      query.put("from", Long.toString(from));
      query.put("limit", Integer.toString(PAGE_SIZE));
    }
    Map<String, String> headers = Map.of("authorization", context.signToken(channel).toHeader());
    HttpRequest request =
        new HttpRequest("GET", "/v1/channels/" + channel + suffix, query, headers, Bytes.EMPTY);
    return context.fetchOnce(node, request, type, TIMEOUT);
  }
}
