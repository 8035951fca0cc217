package io.nereid.client.rpc;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.SigningKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Finds the zones in which a key has a channel. Owned by the event loop. */
public record ChannelLocator(NetworkClient network, SigningKey key) {
  private static final Duration MAX_SERVER_WAIT = Duration.ofSeconds(4);

  /**
   * A channel that has been credited.
   *
   * @param isClosed true if it has an exit, or its zone is sealed
   */
  public record Location(int zone, boolean isClosed) {}

  /** Searches every zone. It omits those about which no server answers. */
  public CompletableFuture<List<Location>> findChannels(Deadline deadline) {
    int knownCount = network.getTopology().getZoneCount();
    List<Location> found = new ArrayList<>();
    return forEachZone(
            network
                .getTopologyFollower()
                .fetchListedZoneCount(getServerTimeout(deadline))
                .exceptionally(unused -> knownCount),
            zone ->
                findChannel(zone, deadline)
                    .thenAccept(it -> it.ifPresent(found::add))
                    .exceptionally(unused -> null))
        .thenApply(
            unused -> found.stream().sorted(Comparator.comparingInt(Location::zone)).toList());
  }

  /** Runs {@code search} for the known zones at once, and later for the others. */
  public CompletableFuture<Void> forEachZone(
      CompletableFuture<Integer> zoneCount, IntFunction<CompletableFuture<?>> search) {
    int knownCount = network.getTopology().getZoneCount();
    return CompletableFuture.allOf(
        Futures.joinAll(IntStream.range(0, knownCount).mapToObj(search).toList()),
        zoneCount.thenCompose(
            count ->
                Futures.joinAll(IntStream.range(knownCount, count).mapToObj(search).toList())));
  }

  private static Duration getServerTimeout(Deadline deadline) {
    return Collections.min(List.of(MAX_SERVER_WAIT, deadline.getRemaining().dividedBy(3)));
  }

  /** Returns the key's channel in {@code zone}, which may be listed but not registered yet. */
  public CompletableFuture<Optional<Location>> findChannel(int zone, Deadline deadline) {
    CompletableFuture<Optional<Location>> search = queryServers(zone, deadline);
    if (zone < network.getGenesis().zones().size()) {
      return search;
    }
    // An unregistered zone never answers, and a registered one must not wait for the ledger.
    CompletableFuture<Optional<Location>> result = new CompletableFuture<>();
    CompletableFuture<Optional<Location>> fallback =
        network
            .fetchZoneCount(getServerTimeout(deadline))
            .handle((count, failure) -> failure == null && zone >= count)
            .thenCompose(
                isUnregistered ->
                    isUnregistered ? CompletableFuture.completedFuture(Optional.empty()) : search);
    Futures.observe(network.getLoop(), search, result::complete, unused -> {});
    Futures.observe(network.getLoop(), fallback, result::complete, result::completeExceptionally);
    return result;
  }

  /** Asks {@code zone}, or else its watchtowers, or else the ledger, which knows only exits. */
  private CompletableFuture<Optional<Location>> queryServers(int zone, Deadline deadline) {
    ReadCredentials owner = ReadCredentials.ofOwner(zone, key);
    Duration timeout = getServerTimeout(deadline);
    return network
        .createReader(owner)
        .getView(timeout)
        .thenApply(
            view ->
                Optional.of(new Location(zone, view.exiting()))
                    .filter(unused -> view.creditSequence() > 0))
        .exceptionallyCompose(
            unused ->
                network
                    .createStaleReader(owner, network.getWatchtowers(zone))
                    .getEvidence(timeout)
                    .thenApply(
                        evidence ->
                            Optional.of(new Location(zone, network.getSeals().isSealed(zone)))
                                .filter(ignored -> evidence.credit() != null)))
        .exceptionallyCompose(unused -> queryLedger(owner, timeout));
  }

  /** A channel may have payments and no exit, so an empty result requires a sealed zone. */
  private CompletableFuture<Optional<Location>> queryLedger(
      ReadCredentials owner, Duration timeout) {
    int zone = owner.channel().zone();
    return Futures.emptyOn(
            ErrorCode.UNAVAILABLE, network.getLedger().findExit(owner.channel(), timeout))
        .thenCombine(
            network.getSeals().checkSeal(zone, timeout),
            (response, isSealed) -> {
              if (response.isEmpty() || (response.get().isEmpty() && !isSealed)) {
                throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "cannot search for the key's earlier payments: zone %d and its watchtowers do not answer"
                        .formatted(zone));
              }
              return response.get().map(unused -> new Location(zone, true));
            });
  }
}
