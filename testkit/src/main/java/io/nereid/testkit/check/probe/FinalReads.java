package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.ReadStart;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Makes the reads that {@link HistoryChecker#finish} needs, once the network is idle. */
public final class FinalReads {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int BATCH_SIZE = 256;

  private final ProbeContext context;
  private final HistoryChecker checker;

  public FinalReads(ProbeContext context) {
    this.context = context;
    this.checker = context.checker();
  }

  /** Reads a sealed zone's channels from its watchtowers, and all others from their zones. */
  public CompletableFuture<Void> readEverything() {
    return new LedgerProbe(context).readBlocks().thenCompose(this::readZones);
  }

  private CompletableFuture<Void> readZones(LedgerHead head) {
    Map<Integer, List<Address>> channelsByZone =
        checker.listChannels().stream()
            .collect(Collectors.groupingBy(Address::zone, TreeMap::new, Collectors.toList()));
    return runAll(
        channelsByZone.entrySet(),
        zone -> readZone(zone.getValue(), head.getZone(zone.getKey()).isSealed()));
  }

  private CompletableFuture<?> readZone(List<Address> channels, boolean isSealed) {
    int zone = channels.getFirst().zone();
    NetworkClient network = context.network();
    ServerGroup servers =
        isSealed ? network.getWatchtowers(zone) : network.getZone(zone).getReplicas();
    int[] nextIndex = {0};
    return Futures.repeatUntilPresent(
        context.getLoop(),
        () -> {
          int end = Math.min(channels.size(), nextIndex[0] + BATCH_SIZE);
          List<Address> batch = channels.subList(nextIndex[0], end);
          nextIndex[0] = end;
          return (isSealed ? runAll(batch, it -> readEvidence(it, servers)) : readViews(batch))
              .thenCompose(_ -> runAll(batch, channel -> readMissingStates(channel, servers)))
              .thenApply(_ -> Optional.of(end).filter(_ -> end == channels.size()));
        });
  }

  private CompletableFuture<Void> readViews(List<Address> channels) {
    List<ReadStart> starts = channels.stream().map(checker::beginRead).toList();
    return context
        .network()
        .getZone(channels.getFirst().zone())
        .readChannels(channels.stream().map(context::signToken).toList(), TIMEOUT)
        .thenAccept(
            views -> {
              for (int i = 0; i < starts.size(); i++) {
                checker.recordView(starts.get(i), views.get(i));
              }
            });
  }

  private CompletableFuture<Void> readEvidence(Address channel, ServerGroup servers) {
    return context
        .createReader(channel, servers)
        .getEvidence(TIMEOUT)
        .thenAccept(evidence -> checker.recordStoredEvidence(channel, evidence));
  }

  private CompletableFuture<Void> readMissingStates(Address channel, ServerGroup servers) {
    long from = checker.findFirstMissingState(channel);
    if (from == 0) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .createReader(channel, servers)
        .readPage(Chain.STATES, from, 100, TIMEOUT)
        .thenCompose(
            page -> {
              checker.recordStates(channel, from, page.records());
              // The checker reports a state that no page returns.
              return checker.findFirstMissingState(channel) == from
                  ? CompletableFuture.completedFuture(null)
                  : readMissingStates(channel, servers);
            });
  }

  private static <T> CompletableFuture<Void> runAll(
      Collection<T> items, Function<T, CompletableFuture<?>> step) {
    return CompletableFuture.allOf(items.stream().map(step).toArray(CompletableFuture<?>[]::new));
  }
}
