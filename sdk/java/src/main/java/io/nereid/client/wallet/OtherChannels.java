package io.nereid.client.wallet;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.rpc.SealMonitor;
import io.nereid.client.store.WalletStore;
import io.nereid.client.store.WalletStore.OtherChannel;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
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

  private final ChannelSearch search;

  /**
   * Zones whose watchtowers are lost, by the ledger, and did not answer. The next start asks them
   * again.
   */
  private final Set<Integer> lostZones = new HashSet<>();

  /** The zones whose channels have a {@link FirstPaymentFlag}, or are the key's home. */
  private final Set<Integer> flaggedZones = new HashSet<>();

  private boolean isOwnFlagSet;
  private boolean hasSearchedAfterFlag;

  OtherChannels(NetworkClient network, ReadCredentials owner, WalletStore store) {
    this.network = network;
    this.owner = owner;
    this.store = store;
    this.search = new ChannelSearch(network, owner, store);
    Integer homeZone = owner.key().getHomeZone();
    // The home channel pays without a flag, and may be funded at any time, so no search rules it
    // out.
    if (homeZone != null && !search.isHomeChannel() && store.getLatestSequence() == 0) {
      store.putOtherChannel(new OtherChannel(homeZone, 0, false));
      flaggedZones.add(homeZone);
    }
  }

  /** Returns whether the key may have a payment in another zone that the store lacks. */
  boolean mayLackPayments() {
    return search.needsSearch()
        || store.listOtherChannels().stream().anyMatch(this::mayHaveUnreadStates);
  }

  boolean needsSearch() {
    return search.needsSearch();
  }

  /**
   * Returns the zone of a channel that has begun to pay, which keeps the wallet's own from making
   * its first payment. That channel's stores search no more, so they would repeat its references.
   */
  Optional<Integer> findPayingZone() {
    return store.listOtherChannels().stream()
        .filter(channel -> channel.indexedSequence() > 0 || flaggedZones.contains(channel.zone()))
        .filter(this::mayHaveUnreadStates)
        .filter(unused -> store.getLatestSequence() == 0)
        .map(OtherChannel::zone)
        .findFirst();
  }

  /** Returns whether the next transfer needs {@link #setOwnFlag}, and a search after it. */
  boolean needsSearchAfterFlag() {
    return !search.isHomeChannel()
        && store.getSignedSequence() == 0
        && store.getLatestSequence() == 0
        && !hasSearchedAfterFlag;
  }

  CompletableFuture<Void> setOwnFlag(Duration timeout) {
    return isOwnFlagSet
        ? CompletableFuture.completedFuture(null)
        : new FirstPaymentFlag(network, owner)
            .set(timeout)
            .thenRun(
                () -> {
                  isOwnFlagSet = true;
                  search.discardAnswers();
                });
  }

  /**
   * Takes the channel's first payment, which directly followed a search. Another channel that had
   * no payment then cannot start any more, so it is forgotten.
   */
  void acceptFirstPayment() {
    store.getZoneSearch().markFinal();
    store.listOtherChannels().stream()
        .filter(channel -> channel.indexedSequence() == 0 && mayHaveUnreadStates(channel))
        .forEach(channel -> store.removeOtherChannel(channel.zone()));
  }

  /** Searches the other zones again, and records the key's channels in those that answer. */
  CompletableFuture<?> discoverChannels(Deadline deadline) {
    return search.searchAllZones(deadline).exceptionally(unused -> null);
  }

  /** Stores the current status of another channel's state, if its zone or watchtowers answer. */
  CompletableFuture<?> refreshState(Transfer terms, Duration timeout) {
    ReadCredentials credentials = ReadCredentials.ofOwner(terms.sender().zone(), owner.key());
    Duration share = Collections.min(List.of(READ_TIMEOUT, timeout.dividedBy(2)));
    return store
        .commitAfter(
            network
                .createReader(credentials)
                .readPage(Chain.STATES, terms.sequence(), 1, share)
                .exceptionallyCompose(
                    unused ->
                        network
                            .createWatchtowerReader(credentials)
                            .readPage(Chain.STATES, terms.sequence(), 1, share)),
            page -> page.records().forEach(store::putState))
        .exceptionally(unused -> null);
  }

  /**
   * Indexes each open channel up to its head. It first searches for them, if needed. Each source
   * gets only a few seconds, so an attempt that no source answers is repeated until {@code
   * deadline}.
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
    boolean followsFlag = isOwnFlagSet && search.needsSearch();
    return search
        .searchIfNeeded(deadline)
        .thenCompose(
            unused ->
                Futures.joinAll(
                    store.listOtherChannels().stream()
                        .filter(this::mayHaveUnreadStates)
                        .map(channel -> indexChannel(channel, deadline.clamp(READ_TIMEOUT)))
                        .toList()))
        .thenRun(() -> hasSearchedAfterFlag |= followsFlag);
  }

  private boolean mayHaveUnreadStates(OtherChannel channel) {
    return !channel.isClosed() && !lostZones.contains(channel.zone());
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
                        .thenCombine(
                            readFlag(view, credentials, timeout),
                            (head, unused) -> new OtherChannel(zone, head, view.exiting())))
            .exceptionallyCompose(
                unused ->
                    checkChainEnd(credentials.channel(), timeout.dividedBy(2))
                        .thenCompose(hasEnded -> indexFromWatchtowers(channel, hasEnded, timeout)));
    return store.commitAfter(
        indexed,
        current -> {
          if (current.indexedSequence() == 0
              && search.isOwnChannelPaying()
              && !lostZones.contains(zone)) {
            store.removeOtherChannel(zone);
          } else {
            store.putOtherChannel(current);
          }
        });
  }

  /** A flag matters only between two open channels that have no payment. */
  private CompletableFuture<Void> readFlag(
      ChannelView view, ReadCredentials credentials, Duration timeout) {
    if (view.sequence() > 0 || view.exiting() || store.getLatestSequence() > 0) {
      return CompletableFuture.completedFuture(null);
    }
    return new FirstPaymentFlag(network, credentials)
        .isSet(timeout)
        .thenAccept(
            isSet -> {
              if (isSet) {
                flaggedZones.add(credentials.channel().zone());
              }
            });
  }

  private CompletableFuture<Boolean> checkChainEnd(Address channel, Duration timeout) {
    SealMonitor seals = network.getSeals();
    return seals
        .checkFreeze(channel.zone(), timeout)
        .thenCompose(
            isFrozen ->
                isFrozen
                    ? CompletableFuture.completedFuture(true)
                    : seals.checkApproval(channel, timeout));
  }

  /**
   * The watchtowers' head is the last state only if the chain {@code hasEnded}. Until then, the
   * zone may hold payments that it has committed and will still release.
   */
  private CompletableFuture<OtherChannel> indexFromWatchtowers(
      OtherChannel channel, boolean hasEnded, Duration timeout) {
    int zone = channel.zone();
    ReadCredentials credentials = ReadCredentials.ofOwner(zone, owner.key());
    CompletableFuture<OtherChannel> read =
        indexStates(network.createWatchtowerReader(credentials), channel, timeout)
            .thenApply(
                head -> {
                  if (!hasEnded && (head > 0 || !search.isOwnChannelPaying())) {
                    throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "cannot read the key's last payments in zone %d, which neither answers nor has frozen books"
                            .formatted(zone));
                  }
                  return new OtherChannel(zone, head, hasEnded);
                });
    if (!timeout.equals(READ_TIMEOUT)) {
      return read;
    }
    // A zone that was lost with its watchtowers must not stop the key for good.
    CompletableFuture<?> evidenceOfLoss =
        network
            .getSeals()
            .checkLoss(zone, timeout)
            .thenCompose(
                isLost ->
                    isLost
                        ? CompletableFuture.allOf(
                            search.checkConnection(), indexFromSurvivor(channel, credentials))
                        : read.thenAccept(unused -> {}));
    return read.exceptionallyCompose(
        failure ->
            evidenceOfLoss
                .thenCompose(unused -> search.checkConnection())
                .thenApply(
                    unused -> {
                      lostZones.add(zone);
                      return channel;
                    }));
  }

  /** One watchtower cannot confirm that it has every payment, but proves those that it has. */
  private CompletableFuture<?> indexFromSurvivor(
      OtherChannel channel, ReadCredentials credentials) {
    return indexStates(
            network.createStaleReader(credentials, network.getWatchtowers(channel.zone())),
            channel,
            READ_TIMEOUT)
        .exceptionally(unused -> null);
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
