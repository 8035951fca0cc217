package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the zones in which a key has a channel. Owned by the event loop. */
public final class ChannelLocator {
  private static final Duration MAX_SERVER_WAIT = Duration.ofSeconds(4);

  /** Each takes a TLS connection, and many handshakes time out on a slow link. */
  private static final int MAX_CONCURRENT_SEARCHES = 6;

  /**
   * A channel that has been credited.
   *
   * @param isClosed true if it has an exit, or its zone is sealed
   * @param mayHavePaid false if it has no final or pending payment
   */
  public record Location(int zone, boolean isClosed, boolean mayHavePaid) {}

  private final NetworkClient network;
  private final SigningKey key;
  private final Deadline deadline;
  private final Duration maxServerWait;
  private final @Nullable Duration watchtowerDelay;
  private final Set<Integer> silentZones = new TreeSet<>();
  private @Nullable CompletableFuture<LedgerHead> currentHead;

  /** Creates the locator for one search, which ends at {@code deadline}. */
  public ChannelLocator(NetworkClient network, SigningKey key, Deadline deadline) {
    this(network, key, deadline, null);
  }

  /** Also asks a zone's watchtowers once it has been silent for {@code watchtowerDelay}. */
  public ChannelLocator(
      NetworkClient network,
      SigningKey key,
      Deadline deadline,
      @Nullable Duration watchtowerDelay) {
    this.watchtowerDelay = watchtowerDelay;
    this.network = network;
    this.key = key;
    this.deadline = deadline;
    this.maxServerWait =
        Collections.min(List.of(MAX_SERVER_WAIT, deadline.getRemaining().dividedBy(3)));
  }

  /** Searches every zone. It omits those about which no server answers. */
  public CompletableFuture<List<Location>> findChannels() {
    int knownCount = network.getTopology().getZoneCount();
    List<Location> found = new ArrayList<>();
    return forEachZone(
            network
                .getTopologyFollower()
                .fetchListedZoneCount(getServerTimeout())
                .exceptionally(unused -> knownCount),
            zone ->
                findChannel(zone)
                    .thenAccept(it -> it.ifPresent(found::add))
                    .handle((unused, failure) -> failure != null && silentZones.add(zone)))
        .thenApply(
            unused -> found.stream().sorted(Comparator.comparingInt(Location::zone)).toList());
  }

  /** Returns the zones that {@link #findChannels} has omitted. */
  public List<Integer> listSilentZones() {
    return List.copyOf(silentZones);
  }

  /** Runs {@code search} for the known zones, and for the others once they are counted. */
  public CompletableFuture<Void> forEachZone(
      CompletableFuture<Integer> zoneCount, IntFunction<CompletableFuture<?>> search) {
    int knownCount = network.getTopology().getZoneCount();
    return CompletableFuture.allOf(
        searchRange(0, knownCount, search),
        zoneCount.thenCompose(count -> searchRange(knownCount, count, search)));
  }

  /** Returns the key's channel in {@code zone}, which may be listed but not registered yet. */
  public CompletableFuture<Optional<Location>> findChannel(int zone) {
    CompletableFuture<Optional<Location>> search = queryServers(zone);
    if (zone < network.getVerifier().getCurrent().getRegistry().getZoneCount()) {
      return search;
    }
    // A watchtower's head may predate the zone's registration.
    if (currentHead == null) {
      currentHead = network.getLedger().getCurrentHead(getServerTimeout());
    }
    // An unregistered zone never answers, and a registered one must not wait for the ledger.
    CompletableFuture<Optional<Location>> fallback =
        currentHead
            .handle((head, failure) -> failure == null && !head.hasZone(zone))
            .thenCompose(
                isUnregistered ->
                    isUnregistered ? CompletableFuture.completedFuture(Optional.empty()) : search);
    return selectFirstAnswer(search, fallback);
  }

  /**
   * Returns whether the key's channel in {@code zone} has an exit, or the zone is sealed. If
   * neither the zone nor the ledger answers, the result is false.
   */
  public CompletableFuture<Boolean> checkClosed(int zone) {
    ReadCredentials owner = ReadCredentials.ofOwner(zone, key);
    return queryZone(owner)
        .thenApply(found -> found.filter(Location::isClosed).isPresent())
        .exceptionallyCompose(
            unused ->
                network
                    .getLedger()
                    .findExit(owner.channel(), getServerTimeout())
                    .thenCombine(
                        network.getSeals().checkSeal(zone, getServerTimeout()),
                        (exit, isSealed) -> exit.isPresent() || isSealed))
        .exceptionally(unused -> false);
  }

  private CompletableFuture<Void> searchRange(
      int startZone, int endZone, IntFunction<CompletableFuture<?>> search) {
    Iterator<Integer> zones = IntStream.range(startZone, endZone).iterator();
    return Futures.joinAll(
        IntStream.range(0, MAX_CONCURRENT_SEARCHES)
            .mapToObj(unused -> searchRemaining(zones, search))
            .toList());
  }

  /** Continues after a failed search, and then fails. */
  private CompletableFuture<Void> searchRemaining(
      Iterator<Integer> zones, IntFunction<CompletableFuture<?>> search) {
    if (!zones.hasNext()) {
      return CompletableFuture.completedFuture(null);
    }
    if (deadline.isExpired()) {
      return CompletableFuture.failedFuture(
          new ApiException(
              ErrorCode.UNAVAILABLE,
              "the search for the key's earlier payments timed out before zone " + zones.next()));
    }
    CompletableFuture<?> current = search.apply(zones.next());
    return CompletableFuture.allOf(
        current,
        current
            .handle((unused, ignored) -> zones)
            .thenCompose(remaining -> searchRemaining(remaining, search)));
  }

  private Duration getServerTimeout() {
    return deadline.clamp(maxServerWait);
  }

  /** Asks {@code zone}, or else its watchtowers, or else the ledger, which knows only exits. */
  private CompletableFuture<Optional<Location>> queryServers(int zone) {
    ReadCredentials owner = ReadCredentials.ofOwner(zone, key);
    return addFallback(
        network.getSeals().isSealed(zone) ? queryWatchtowers(owner) : queryZoneOrWatchtowers(owner),
        () -> queryLedger(owner));
  }

  private CompletableFuture<Optional<Location>> queryZoneOrWatchtowers(ReadCredentials owner) {
    CompletableFuture<Optional<Location>> fromZone = queryZone(owner);
    if (watchtowerDelay == null) {
      return addFallback(fromZone, () -> queryWatchtowers(owner));
    }
    return selectFirstAnswer(
        fromZone,
        addFallback(
                Futures.limitWait(network.getLoop(), fromZone, watchtowerDelay),
                () -> queryWatchtowers(owner))
            .exceptionallyCompose(unused -> fromZone));
  }

  /** Only a failure of {@code fallback} fails the result. */
  private <T> CompletableFuture<T> selectFirstAnswer(
      CompletableFuture<T> query, CompletableFuture<T> fallback) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Futures.observe(network.getLoop(), query, result::complete, unused -> {});
    Futures.observe(network.getLoop(), fallback, result::complete, result::completeExceptionally);
    return result;
  }

  private <T> CompletableFuture<T> addFallback(
      CompletableFuture<T> query, Supplier<CompletableFuture<T>> fallback) {
    return query.exceptionallyCompose(unused -> deadline.isExpired() ? query : fallback.get());
  }

  /** Its reader does not check for a seal, whose ledger head would saturate a slow link. */
  private CompletableFuture<Optional<Location>> queryZone(ReadCredentials owner) {
    int zone = owner.channel().zone();
    return network
        .createReader(owner, network.getZone(zone).getServers())
        .getView(getServerTimeout())
        .thenApply(
            view ->
                Optional.of(new Location(zone, view.exiting(), view.sequence() > 0))
                    .filter(unused -> view.creditSequence() > 0));
  }

  /** Any watchtower's credit proves a channel, but one that has none may lag. */
  private CompletableFuture<Optional<Location>> queryWatchtowers(ReadCredentials owner) {
    int zone = owner.channel().zone();
    Deadline readDeadline = Deadline.after(network.getLoop(), getServerTimeout());
    return network
        .createStaleReader(owner, network.getWatchtowers(zone))
        .getEvidence(readDeadline.getRemaining())
        .thenCompose(
            evidence ->
                evidence.credit() != null
                    ? CompletableFuture.completedFuture(evidence)
                    : network
                        .createWatchtowerReader(owner)
                        .getEvidence(readDeadline.getRemaining()))
        .thenCompose(
            evidence ->
                evidence.credit() == null
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : network
                        .getSeals()
                        .checkSeal(zone, getServerTimeout())
                        .thenApply(isSealed -> Optional.of(new Location(zone, isSealed, true))));
  }

  /** A channel may have payments and no exit, so an empty result requires lost watchtowers. */
  private CompletableFuture<Optional<Location>> queryLedger(ReadCredentials owner) {
    Duration timeout = getServerTimeout();
    int zone = owner.channel().zone();
    return Futures.emptyOn(
            ErrorCode.UNAVAILABLE, network.getLedger().findExit(owner.channel(), timeout))
        .thenCombine(
            network.getSeals().checkLoss(zone, timeout),
            (response, isLost) -> {
              if (response.isEmpty() || (response.get().isEmpty() && !isLost)) {
                throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "cannot search for the key's earlier payments: zone %d and its watchtowers do not answer"
                        .formatted(zone));
              }
              return response.get().map(unused -> new Location(zone, true, true));
            });
  }
}
