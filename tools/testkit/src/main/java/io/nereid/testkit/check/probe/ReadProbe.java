package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.Futures;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.ReadStart;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Reads busy channels from random replicas, watchtowers and gateways. It does not look for the
 * leader, so a deposed replica or a lagging watchtower that answers is caught.
 */
public final class ReadProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int PAGE_SIZE = 8;

  private final ProbeContext context;
  private final HistoryChecker checker;
  private final DirectClient client;
  private final RandomGenerator random;
  private long answerCount;

  public ReadProbe(ProbeContext context) {
    this.context = context;
    this.checker = context.checker();
    this.client = new DirectClient(context);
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
    List<NodeId> gateways = context.network().getTopology().listNames(NodeId.Role.GATEWAY);
    NodeId zoneServer =
        gateways.isEmpty() || random.nextInt(3) > 0
            ? NodeId.ofReplica(channel.zone(), index)
            : gateways.get(random.nextInt(gateways.size()));
    NodeId watchtower = context.network().getTopology().getWatchtowers(channel.zone()).get(index);
    ReadStart start = checker.beginRead(channel);
    long state = chooseSequence(start.sequence());
    long credit = chooseSequence(start.creditSequence());
    NodeId node = random.nextBoolean() ? zoneServer : watchtower;
    return switch (random.nextInt(10)) {
      case 0, 1, 2, 3 ->
          fetch(zoneServer, channel, "", 0)
              .thenAccept(
                  response -> checker.recordView(start, response.decodeJson(ChannelView.class)));
      case 4, 5 ->
          fetch(node, channel, "/evidence", 0)
              .thenAccept(
                  response -> {
                    ChannelEvidence evidence = response.decodeJson(ChannelEvidence.class);
                    checker.recordEvidence(start, evidence);
                    recordStatuses(start, response, Stream.ofNullable(evidence.state()).toList());
                  });
      case 6, 7 ->
          fetch(node, channel, "/states", state)
              .thenAccept(
                  response -> {
                    StatePage page = response.decodeJson(StatePage.class);
                    checker.recordStatePage(start, state, page);
                    recordStatuses(start, response, page.states());
                  });
      default ->
          fetch(node, channel, "/credits", credit)
              .thenAccept(
                  response ->
                      checker.recordCreditPage(
                          start, credit, response.decodeJson(CreditPage.class)));
    };
  }

  private void recordStatuses(ReadStart start, HttpResponse response, List<StateRecord> records) {
    checker.recordStatuses(
        start, records, "unknown".equals(response.headers().get("nereid-finality")));
  }

  /** Half the pages are at the head, where races are, and half anywhere in the history. */
  private long chooseSequence(long head) {
    return random.nextBoolean() ? Math.max(1, head - 2) : random.nextLong(head + 1) + 1;
  }

  private CompletableFuture<HttpResponse> fetch(
      NodeId node, Address channel, String suffix, long from) {
    Map<String, String> query = new TreeMap<>();
    if (from > 0) {
      query.put("from", Long.toString(from));
      query.put("limit", Integer.toString(PAGE_SIZE));
    }
    return context.sendOnce(node, client.createRead(channel, suffix, query), TIMEOUT);
  }
}
