package io.nereid.client.wallet;

import io.nereid.client.rpc.ChannelLocator;
import io.nereid.client.rpc.ChannelLocator.Location;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.client.store.WalletStore.OtherChannel;
import io.nereid.protocol.api.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the key's channels in other zones. A key pays from one channel at a time, so a channel that
 * pays needs no search: only one that is about to start, or is closed (docs/payments.md).
 */
final class ChannelSearch {
  /** A third of it for each of a zone, its watchtowers and the ledger. */
  private static final Duration OPTIONAL_SEARCH_TIMEOUT = Duration.ofSeconds(6);

  /** A zone that was silent may have returned, but many that have not must leave time to pay. */
  private static final Duration RECHECK_TIMEOUT = Duration.ofMillis(4_500);

  /** A repeated search must not wait long for an unrelated zone whose watchtowers answer. */
  private static final Duration WATCHTOWER_DELAY = Duration.ofMillis(500);

  private static final Duration CONNECTION_CHECK_TIMEOUT = Duration.ofSeconds(2);

  /** For this long, a repeated search skips a zone, so that it makes progress on a slow link. */
  private static final Duration MAX_RESULT_AGE = Duration.ofMinutes(1);

  private final NetworkClient network;
  private final ReadCredentials owner;
  private final WalletStore store;

  /** The zones that have answered the current search, with the expiry of each answer. */
  private Map<Integer, Deadline> answeredZones = new HashMap<>();

  private final Map<Integer, Deadline> silentZones = new HashMap<>();

  /** The sealed zones that have been searched, where no channel can appear any more. */
  private final Set<Integer> sealedZones = new HashSet<>();

  ChannelSearch(NetworkClient network, ReadCredentials owner, WalletStore store) {
    this.network = network;
    this.owner = owner;
    this.store = store;
  }

  /** Returns whether the wallet's channel has made a payment, and can make more. */
  boolean isOwnChannelPaying() {
    return store.getLatestSequence() > 0 && !isOwnChannelClosed();
  }

  boolean needsFullSearch() {
    boolean isFirstPaymentInFlight =
        store.getLatestSequence() == 0 && store.getSignedSequence() > 0;
    return needsEveryZone() || !(store.getZoneSearch().isFinal() || isFirstPaymentInFlight);
  }

  /** Returns whether a channel that has not paid yet has passed over a zone. */
  boolean hasSkippedZone() {
    return store.getLatestSequence() == 0 && !silentZones.isEmpty();
  }

  boolean needsSearch() {
    return needsFullSearch()
        || store.getZoneSearch().listUnsearchedZones().stream().anyMatch(this::needsRetry);
  }

  /** Records the key's channels in the zones for which {@link #needsSearch} holds. */
  CompletableFuture<Void> searchIfNeeded(Deadline deadline) {
    if (!needsSearch()) {
      return CompletableFuture.completedFuture(null);
    }
    return searchZones(needsFullSearch() ? unused -> true : this::needsRetry, deadline);
  }

  CompletableFuture<Void> searchAllZones(Deadline deadline) {
    answeredZones.clear();
    return searchZones(unused -> true, deadline);
  }

  /** Makes the next search ask every zone, whatever the requests that are in flight return. */
  void discardAnswers() {
    answeredZones = new HashMap<>();
  }

  /** Silence says something about a server only if the device is online, which this shows. */
  CompletableFuture<?> checkConnection() {
    return network.getTopologyFollower().fetchListedZoneCount(CONNECTION_CHECK_TIMEOUT);
  }

  /** An imported key may have paid anywhere, and a closed channel's key may have moved anywhere. */
  private boolean needsEveryZone() {
    return !store.hasSearchedZones() || isOwnChannelClosed();
  }

  private boolean isOwnChannelClosed() {
    return store.isExiting() || network.getSeals().isSealed(owner.channel().zone());
  }

  private boolean needsRetry(int zone) {
    return store.getZoneSearch().listUnsearchedZones().contains(zone)
        && !silentZones.containsKey(zone);
  }

  private CompletableFuture<Void> searchZones(IntPredicate isSelected, Deadline deadline) {
    boolean needsEveryZone = needsEveryZone();
    ChannelLocator locator =
        new ChannelLocator(
            network, owner.key(), deadline, store.hasSearchedZones() ? WATCHTOWER_DELAY : null);
    CompletableFuture<Integer> zoneCount =
        network.getTopologyFollower().fetchListedZoneCount(deadline.getRemaining());
    CompletableFuture<Void> searches =
        locator.forEachZone(
            zoneCount,
            zone -> {
              if (!isSelected.test(zone)
                  || sealedZones.contains(zone)
                  || isRecent(answeredZones.get(zone))) {
                return CompletableFuture.completedFuture(null);
              } else if (isKnownZone(zone)) {
                store.getZoneSearch().setSearched(zone, true);
                return CompletableFuture.completedFuture(null);
              }
              return needsEveryZone
                  ? storeResult(zone, locator.findChannel(zone))
                  : searchOrSkipZone(zone, zoneCount);
            });
    return store.commitAfter(
        needsEveryZone
            ? searches
            : Futures.limitWait(network.getLoop(), searches, deadline.getRemaining()),
        unused -> {
          answeredZones.clear();
          store.markZonesSearched();
          if (store.getLatestSequence() > 0) {
            store.getZoneSearch().markFinal();
          }
        });
  }

  /** Its timeout is not the caller's, which may be too short to tell a silent zone. */
  private CompletableFuture<?> searchOrSkipZone(int zone, CompletableFuture<?> firstCheck) {
    Deadline deadline =
        Deadline.after(
            network.getLoop(),
            isRecent(silentZones.get(zone)) ? RECHECK_TIMEOUT : OPTIONAL_SEARCH_TIMEOUT);
    ChannelLocator locator = new ChannelLocator(network, owner.key(), deadline, WATCHTOWER_DELAY);
    return storeResult(zone, locator.findChannel(zone))
        .exceptionallyCompose(
            failure ->
                Futures.hasCode(failure, ErrorCode.UNAVAILABLE)
                    ? store.commitAfter(
                        firstCheck.thenCompose(
                            unused -> checkConnection().thenApply(ignored -> Optional.empty())),
                        unused -> {
                          silentZones.put(zone, createExpiry());
                          store.getZoneSearch().setSearched(zone, false);
                        })
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Optional<Location>> storeResult(
      int zone, CompletableFuture<Optional<Location>> search) {
    Map<Integer, Deadline> answers = answeredZones;
    return store.commitAfter(
        search,
        found -> {
          answers.put(zone, createExpiry());
          silentZones.remove(zone);
          if (found.isEmpty() && network.getSeals().isSealed(zone)) {
            sealedZones.add(zone);
          }
          store.getZoneSearch().setSearched(zone, true);
          // Anyone can open a channel for the key, and only its owner can pay from it.
          if (found.filter(it -> it.mayHavePaid() || !isOwnChannelPaying()).isPresent()
              && !isKnownZone(zone)) {
            store.putOtherChannel(new OtherChannel(zone, 0, false));
          }
        });
  }

  private boolean isKnownZone(int zone) {
    return zone == owner.channel().zone()
        || store.listOtherChannels().stream().anyMatch(channel -> channel.zone() == zone);
  }

  private Deadline createExpiry() {
    return Deadline.after(network.getLoop(), MAX_RESULT_AGE);
  }

  private static boolean isRecent(@Nullable Deadline expiry) {
    return expiry != null && !expiry.isExpired();
  }
}
