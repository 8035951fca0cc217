package io.nereid.client.rpc;

import io.nereid.protocol.core.SigningKey;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the zones in which a key has a channel. Owned by the event loop. */
public record ChannelLocator(NetworkClient network, SigningKey key) {
  private static final Duration MAX_SERVER_WAIT = Duration.ofSeconds(4);

  /**
   * A channel that has been credited.
   *
   * @param isClosed true if it has an exit, or its zone is sealed
   */
  public record Location(int zone, boolean isClosed) {}

  /** Searches each of {@code zones}. It omits those about which no server answers. */
  public CompletableFuture<List<Location>> findChannels(List<Integer> zones, Deadline deadline) {
    List<CompletableFuture<Optional<Location>>> searches =
        zones.stream()
            .map(zone -> findChannel(zone, deadline).exceptionally(unused -> Optional.empty()))
            .toList();
    return Futures.joinAll(searches)
        .thenApply(unused -> searches.stream().flatMap(search -> search.join().stream()).toList());
  }

  /** Asks {@code zone}, or else its watchtowers, or else the ledger, which knows only exits. */
  public CompletableFuture<Optional<Location>> findChannel(int zone, Deadline deadline) {
    ReadCredentials owner = ReadCredentials.ofOwner(zone, key);
    Duration timeout =
        Collections.min(List.of(MAX_SERVER_WAIT, deadline.getRemaining().dividedBy(3)));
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
        .exceptionallyCompose(
            unused ->
                network
                    .getLedger()
                    .findExit(owner.channel(), timeout)
                    .thenApply(exit -> exit.map(ignored -> new Location(zone, true))));
  }
}
