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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the key's channels in other zones. A key pays from one channel at a time, so a channel that
 * pays needs no search: only one that is about to start, or is closed (docs/payments.md). A search
 * needs an answer about every zone, since a copy of the key may have paid in any.
 *
 * <p>A key's home channel counts as paying from the start: every copy of the key knows its home,
 * and signs nothing elsewhere until that channel is closed. While it is open, nothing can be found.
 */
final class ChannelSearch {
  /** A repeated search must not wait long for an unrelated zone whose watchtowers answer. */
  private static final Duration WATCHTOWER_DELAY = Duration.ofMillis(500);

  private static final Duration CONNECTION_CHECK_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FLAG_READ_TIMEOUT = Duration.ofSeconds(4);

  /** For this long, a repeated search skips a zone, so that it makes progress on a slow link. */
  private static final Duration MAX_RESULT_AGE = Duration.ofMinutes(1);

  private final NetworkClient network;
  private final ReadCredentials owner;
  private final WalletStore store;

  /** The zones that have answered the current search, with the expiry of each answer. */
  private Map<Integer, Deadline> answeredZones = new HashMap<>();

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

  /**
   * Returns whether this store's first transfer is in flight, or was followed by a state. An orphan
   * does not count: a wallet of an earlier release, which reads no flag, may have paid since.
   */
  private boolean hasStartedPaying() {
    return store.getZoneSearch().isFirstTransferSigned()
        && (store.getLatestSequence() > 0 || store.getSignedSequence() > 0);
  }

  boolean isHomeChannel() {
    return isDevice() || owner.key().hasHomeZone(owner.channel().zone());
  }

  /** The owner has searched before the grant, and a device can read no other channel. */
  private boolean isDevice() {
    return owner.delegation() != null;
  }

  boolean needsSearch() {
    if (isHomeChannel()) {
      return !isDevice() && isOwnChannelClosed();
    }
    return !store.hasSearchedZones()
        || isOwnChannelClosed()
        || !(store.getZoneSearch().isFinal() || hasStartedPaying());
  }

  /** Returns whether the key may come from a release that set no flag, and has no search yet. */
  private boolean mayPredateFlags() {
    return owner.key().getHomeZone() == null && !store.hasSearchedZones();
  }

  CompletableFuture<Void> searchIfNeeded(Deadline deadline) {
    return needsSearch() ? searchZones(deadline) : CompletableFuture.completedFuture(null);
  }

  CompletableFuture<Void> searchAllZones(Deadline deadline) {
    answeredZones.clear();
    return isHomeChannel() ? searchIfNeeded(deadline) : searchZones(deadline);
  }

  /** Makes the next search ask every zone, whatever the requests that are in flight return. */
  void discardAnswers() {
    answeredZones = new HashMap<>();
  }

  /** Silence says something about a server only if the device is online, which this shows. */
  CompletableFuture<?> checkConnection() {
    return network.getTopologyFollower().fetchListedZoneCount(CONNECTION_CHECK_TIMEOUT);
  }

  private boolean isOwnChannelClosed() {
    return store.isExiting() || network.getSeals().isSealed(owner.channel().zone());
  }

  private CompletableFuture<Void> searchZones(Deadline deadline) {
    ChannelLocator locator =
        new ChannelLocator(
            network, owner.key(), deadline, mayPredateFlags() ? null : WATCHTOWER_DELAY);
    return store.commitAfter(
        locator.forEachZone(
            network.getTopologyFollower().fetchListedZoneCount(deadline.getRemaining()),
            zone ->
                isKnownZone(zone) || sealedZones.contains(zone) || isRecent(answeredZones.get(zone))
                    ? CompletableFuture.completedFuture(null)
                    : searchZone(zone, locator, deadline)),
        unused -> {
          answeredZones.clear();
          store.markZonesSearched();
          if (store.getLatestSequence() > 0) {
            store.getZoneSearch().markFinal();
          }
        });
  }

  private CompletableFuture<?> searchZone(int zone, ChannelLocator locator, Deadline deadline) {
    Map<Integer, Deadline> answers = answeredZones;
    return store.commitAfter(
        locator
            .findChannel(zone)
            .thenCompose(
                found -> {
                  if (found.isPresent()) {
                    return checkUse(found.get(), deadline);
                  }
                  if (network.getSeals().isSealed(zone)) {
                    sealedZones.add(zone);
                  }
                  return CompletableFuture.completedFuture(false);
                }),
        mayBeUsed -> {
          answers.put(zone, createExpiry());
          if (mayBeUsed && !isKnownZone(zone)) {
            store.putOtherChannel(new OtherChannel(zone, 0, false));
          }
        });
  }

  /**
   * Returns false if the owner has not begun to pay from {@code channel}, which anyone can open.
   *
   * <p>The watchtowers hold a flag before its wallet signs anything, so their answer is enough. But
   * an imported key may come from an earlier release, which set no flag, and whose first payment
   * may be in the zone's log alone. Its first search therefore needs the zone's own answer.
   */
  private CompletableFuture<Boolean> checkUse(Location channel, Deadline deadline) {
    if (channel.mayHavePaid() && mayPredateFlags()) {
      return CompletableFuture.completedFuture(true);
    }
    if (!channel.mayHavePaid() && isOwnChannelPaying()) {
      return CompletableFuture.completedFuture(false);
    }
    return new FirstPaymentFlag(network, ReadCredentials.ofOwner(channel.zone(), owner.key()))
        .findFlagOrPayment(deadline.clamp(FLAG_READ_TIMEOUT))
        .exceptionallyCompose(
            failure ->
                // A stored channel needs its zone or its chain's end, so an open one in a silent
                // zone is asked about again instead.
                Futures.hasCode(failure, ErrorCode.UNAVAILABLE)
                        && (channel.isClosed() || !channel.mayHavePaid())
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.failedFuture(failure));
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
