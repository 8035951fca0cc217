package io.nereid.testkit.check.probe;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.ReadStart;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

  /** A sealed zone never changes, so it is read once. */
  private final Set<Integer> completedZones = new HashSet<>();

  public FinalReads(ProbeContext context) {
    this.context = context;
    this.checker = context.checker();
  }

  /** Reads a sealed zone's channels from its watchtowers, and all others from their zones. */
  public CompletableFuture<Void> readEverything() {
    return readZones(true);
  }

  /** Gives every transfer from a sealed zone its verdict, which the zone itself cannot give. */
  public CompletableFuture<Void> readSealedZones() {
    return readZones(false);
  }

  /**
   * Reads both chains of each of {@code channels}, which have one zone and fit in one page each.
   */
  public CompletableFuture<Void> readWholeChains(List<Address> channels, Duration timeout) {
    return runAll(
        channels,
        channel -> {
          ChannelReader reader =
              context.createReader(
                  channel, context.network().getZone(channel.zone()).getReplicas());
          ReadStart start = checker.beginRead(channel);
          return CompletableFuture.allOf(
              reader.getView(timeout).thenAccept(view -> checker.recordView(start, view)),
              reader
                  .readPage(Chain.STATES, 1, ChannelReader.MAX_PAGE_SIZE, timeout)
                  .thenAccept(page -> checker.recordStates(channel, 1, page.records())),
              reader
                  .readPage(Chain.CREDITS, 1, ChannelReader.MAX_PAGE_SIZE, timeout)
                  .thenAccept(page -> checker.recordCredits(channel, 1, page.records())));
        });
  }

  private CompletableFuture<Void> readZones(boolean includesLiveZones) {
    return new LedgerProbe(context)
        .readBlocks()
        .thenCompose(head -> readNewChannels(new HashSet<>(), head, includesLiveZones));
  }

  /** Repeats, since a state that no client recorded can name a recipient that none has seen. */
  private CompletableFuture<Void> readNewChannels(
      Set<Address> visited, LedgerHead head, boolean includesLiveZones) {
    List<Address> channels = checker.listChannels().stream().filter(visited::add).toList();
    if (channels.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return runAll(groupByZone(channels).values(), it -> readZone(it, head, includesLiveZones))
        .thenCompose(_ -> readNewChannels(visited, head, includesLiveZones));
  }

  private static Map<Integer, List<Address>> groupByZone(List<Address> channels) {
    return channels.stream()
        .collect(Collectors.groupingBy(Address::zone, TreeMap::new, Collectors.toList()));
  }

  private CompletableFuture<?> readZone(
      List<Address> channels, LedgerHead head, boolean includesLiveZones) {
    int zone = channels.getFirst().zone();
    boolean isSealed = head.getZone(zone).isSealed();
    if (isSealed ? !completedZones.add(zone) : !includesLiveZones) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<?> states =
        checker.isHistoryLost(zone)
            ? CompletableFuture.completedFuture(null)
            : readChannels(channels, getServers(zone, head), isSealed);
    return isSealed ? states.thenCompose(_ -> resolveTransfers(zone, head)) : states;
  }

  /** A sealed zone logs no countersignature, so the recipients' credits supply the last ones. */
  private CompletableFuture<Void> resolveTransfers(int zone, LedgerHead head) {
    checker.recordSealedHistory(zone);
    return runAll(
        checker.listPendingRecipients(zone).stream()
            .filter(it -> !checker.isHistoryLost(it.zone()))
            .toList(),
        recipient -> readCredits(recipient, getServers(recipient.zone(), head), 1));
  }

  private CompletableFuture<Void> readCredits(Address channel, ServerGroup servers, long from) {
    return context
        .createReader(channel, servers)
        .readPage(Chain.CREDITS, from, 100, TIMEOUT)
        .thenCompose(
            page -> {
              checker.recordCredits(channel, from, page.records());
              return page.records().isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : readCredits(channel, servers, from + page.records().size());
            });
  }

  private ServerGroup getServers(int zone, LedgerHead head) {
    NetworkClient network = context.network();
    return head.getZone(zone).isSealed()
        ? network.getWatchtowers(zone)
        : network.getZone(zone).getReplicas();
  }

  private CompletableFuture<?> readChannels(
      List<Address> channels, ServerGroup servers, boolean isSealed) {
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
        .thenAccept(evidence -> checker.recordStoredEvidence(channel, evidence))
        // The ledger also delivers what the zone credited above its frozen books.
        .thenCompose(
            _ ->
                checker.hasUnmatchedDelivery(channel)
                    ? readCredits(channel, servers, 1)
                    : CompletableFuture.completedFuture(null));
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
