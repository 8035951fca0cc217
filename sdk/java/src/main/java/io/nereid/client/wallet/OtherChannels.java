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
import io.nereid.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Indexes the payments that the wallet's key made in other zones, so that a move repeats none. */
final class OtherChannels {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final NetworkClient network;
  private final ReadCredentials owner;
  private final WalletStore store;

  /** A repeated search skips these, so that it makes progress on a slow link. */
  private final Set<Integer> searchedZones = new HashSet<>();

  /** Sealed zones whose watchtowers did not answer. The next start asks them again. */
  private final Set<Integer> lostZones = new HashSet<>();

  OtherChannels(NetworkClient network, ReadCredentials owner, WalletStore store) {
    this.network = network;
    this.owner = owner;
    this.store = store;
  }

  /** Returns whether the key may have a payment in another zone that the store lacks. */
  boolean mayLackPayments() {
    return !store.hasSearchedZones()
        || store.listOtherChannels().stream().anyMatch(this::mayHaveUnreadStates);
  }

  /** Searches the other zones again, and records the key's channels in those that answer. */
  CompletableFuture<?> discoverChannels(Deadline deadline) {
    searchedZones.clear();
    return searchZones(deadline).exceptionally(unused -> null);
  }

  /**
   * Indexes each open channel up to its head. A new store first searches for them. Each source gets
   * only a few seconds, so an attempt that no source answers is repeated until {@code deadline}.
   */
  CompletableFuture<Void> indexOpenChannels(Deadline deadline) {
    return attemptIndexing(deadline)
        .exceptionallyCompose(
            failure ->
                Futures.hasCode(failure, ErrorCode.UNAVAILABLE)
                        && deadline.getRemaining().compareTo(RETRY_DELAY) > 0
                    ? Futures.delay(network.getLoop(), RETRY_DELAY)
                        .thenCompose(unused -> indexOpenChannels(deadline))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> attemptIndexing(Deadline deadline) {
    return (store.hasSearchedZones()
            ? CompletableFuture.<Void>completedFuture(null)
            : searchZones(deadline))
        .thenCompose(
            unused ->
                Futures.joinAll(
                    store.listOtherChannels().stream()
                        .filter(this::mayHaveUnreadStates)
                        .map(channel -> indexChannel(channel, deadline.clamp(READ_TIMEOUT)))
                        .toList()));
  }

  private CompletableFuture<Void> searchZones(Deadline deadline) {
    ChannelLocator locator = new ChannelLocator(network, owner.key(), deadline);
    CompletableFuture<Void> searches =
        locator.forEachZone(
            network.getTopologyFollower().fetchListedZoneCount(deadline.getRemaining()),
            zone ->
                searchedZones.contains(zone) || isKnownZone(zone)
                    ? CompletableFuture.completedFuture(null)
                    : store.commitAfter(
                        locator.findChannel(zone),
                        found -> {
                          searchedZones.add(zone);
                          if (found.isPresent() && !isKnownZone(zone)) {
                            store.putOtherChannel(new OtherChannel(zone, 0, false));
                          }
                        }));
    return store.commitAfter(searches, unused -> store.markZonesSearched());
  }

  private boolean mayHaveUnreadStates(OtherChannel channel) {
    return !channel.isClosed() && !lostZones.contains(channel.zone());
  }

  private boolean isKnownZone(int zone) {
    return zone == owner.channel().zone()
        || store.listOtherChannels().stream().anyMatch(channel -> channel.zone() == zone);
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
                  CompletableFuture<OtherChannel> read =
                      indexStates(network.createWatchtowerReader(credentials), channel, timeout)
                          .thenApply(head -> new OtherChannel(zone, head, isSealed));
                  return isSealed && timeout.equals(READ_TIMEOUT)
                      ? tolerateLoss(read, channel)
                      : read;
                });
    return store.commitAfter(indexed, store::putOtherChannel);
  }

  /**
   * A zone that was lost with its watchtowers must not stop the key for good. A failure of {@code
   * read} means a loss only if the device is online, which an answer at its start and after its end
   * shows.
   */
  private CompletableFuture<OtherChannel> tolerateLoss(
      CompletableFuture<OtherChannel> read, OtherChannel channel) {
    CompletableFuture<?> firstCheck = checkConnection();
    return read.exceptionallyCompose(
        failure ->
            firstCheck
                .thenCompose(unused -> checkConnection())
                .thenApply(
                    unused -> {
                      lostZones.add(channel.zone());
                      return channel;
                    }));
  }

  private CompletableFuture<?> checkConnection() {
    return network.getTopologyFollower().fetchListedZoneCount(READ_TIMEOUT.dividedBy(2));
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
