package io.nereid.client.wallet;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelLocator;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.client.store.WalletStore.OtherChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Indexes the payments that the wallet's key made in other zones, so that a move repeats none. */
record OtherChannels(NetworkClient network, ReadCredentials owner, WalletStore store) {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);

  boolean hasOpenChannel() {
    return store.listOtherChannels().stream().anyMatch(channel -> !channel.isClosed());
  }

  /** Records the key's channels in the other zones that answer. */
  CompletableFuture<?> discoverChannels(Deadline deadline) {
    Set<Integer> knownZones = new HashSet<>(Set.of(owner.channel().zone()));
    store.listOtherChannels().forEach(channel -> knownZones.add(channel.zone()));
    List<Integer> zones =
        IntStream.range(0, network.getGenesis().zones().size())
            .boxed()
            .filter(zone -> !knownZones.contains(zone))
            .toList();
    return store.commitAfter(
        new ChannelLocator(network, owner.key()).findChannels(zones, deadline),
        found ->
            found.forEach(
                location -> store.putOtherChannel(new OtherChannel(location.zone(), 0, false))));
  }

  /** Indexes each open channel up to its head. */
  CompletableFuture<Void> indexOpenChannels(Deadline deadline) {
    return Futures.joinAll(
        store.listOtherChannels().stream()
            .filter(channel -> !channel.isClosed())
            .map(channel -> indexChannel(channel, deadline.clamp(READ_TIMEOUT)))
            .toList());
  }

  private CompletableFuture<OtherChannel> indexChannel(OtherChannel channel, Duration timeout) {
    int zone = channel.zone();
    ReadCredentials credentials = ReadCredentials.ofOwner(zone, owner.key());
    ChannelReader zoneReader = network.createReader(credentials);
    CompletableFuture<OtherChannel> indexed =
        zoneReader
            .getView(timeout)
            .thenCompose(
                view ->
                    (view.sequence() <= channel.indexedSequence()
                            ? CompletableFuture.completedFuture(view.sequence())
                            : indexStates(zoneReader, channel, timeout))
                        .thenApply(head -> new OtherChannel(zone, head, view.exiting())))
            .exceptionallyCompose(
                unused -> {
                  boolean isSealed = network.getSeals().isSealed(zone);
                  CompletableFuture<Long> head =
                      indexStates(network.createWatchtowerReader(credentials), channel, timeout);
                  // A zone that was lost with its watchtowers must not stop the key for good.
                  return (isSealed
                          ? head.exceptionally(ignored -> channel.indexedSequence())
                          : head)
                      .thenApply(sequence -> new OtherChannel(zone, sequence, isSealed));
                });
    return store.commitAfter(indexed, store::putOtherChannel);
  }

  /** Returns the head's sequence, once every state up to it is stored. */
  private CompletableFuture<Long> indexStates(
      ChannelReader reader, OtherChannel channel, Duration timeout) {
    long[] indexed = {channel.indexedSequence()};
    return Futures.repeatUntilPresent(
        network.getLoop(),
        () ->
            store
                .commitAfter(
                    reader.readPage(
                        Chain.STATES, indexed[0] + 1, ChannelReader.MAX_PAGE_SIZE, timeout),
                    page -> {
                      page.records().forEach(store::putState);
                      indexed[0] += page.records().size();
                      store.putOtherChannel(new OtherChannel(channel.zone(), indexed[0], false));
                    })
                .thenApply(
                    page ->
                        Optional.of(indexed[0])
                            .filter(sequence -> sequence >= page.headSequence())));
  }
}
