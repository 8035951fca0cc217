package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.IncomingDebits;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.LedgerHead;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which deposits are payments that the ledger has delivered after a seal. The ledger
 * keeps only their ids, so the terms come from the watchtowers of the payer's zone.
 */
record DeliveryFinder(Connection connection, ReadCredentials owner) {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryFinder.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * An id that is in neither component is an ordinary deposit.
   *
   * @param debits the delivered payments, by id
   * @param unresolvedIds the ids that neither the ledger nor a watchtower has explained
   */
  record Result(Map<Hash, DebitEvidence> debits, Set<Hash> unresolvedIds) {
    static final Result EMPTY = new Result(Map.of(), Set.of());
  }

  /** Returns false if no zone was sealed up to {@code ledgerHeight}. It needs no ledger. */
  boolean mayHaveDeliveries(long ledgerHeight) {
    NetworkClient network = connection.getNetwork();
    return connection.await(
        () ->
            network
                .getVerifier()
                .findHead()
                .filter(head -> head.getHeight() >= ledgerHeight)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> network.fetchHeadFromZone(owner.channel().zone(), TIMEOUT))
                .thenApply(head -> head.getHeight() < ledgerHeight || hasSealedZone(head))
                .exceptionally(_ -> true));
  }

  Result findDeliveries(List<Hash> ids) {
    if (ids.isEmpty()) {
      return Result.EMPTY;
    }
    // The event loop changes it, while this thread waits.
    Result result = new Result(new HashMap<>(), new HashSet<>(ids));
    connection.await(() -> runInChunks("the ledger", ids, chunk -> removeDeposits(chunk, result)));
    List<Hash> remainingIds = ids.stream().filter(result.unresolvedIds::contains).toList();
    connection.await(
        () ->
            Futures.joinAll(
                IntStream.range(0, connection.getNetwork().getTopology().getZoneCount())
                    .mapToObj(zone -> addDebits(zone, remainingIds, result))
                    .toList()));
    return result;
  }

  private CompletableFuture<Void> removeDeposits(List<Hash> ids, Result result) {
    return Futures.joinAll(
        ids.stream()
            .map(
                id ->
                    connection
                        .getNetwork()
                        .getLedger()
                        .findDeposit(id, TIMEOUT)
                        .thenAccept(found -> found.ifPresent(_ -> result.unresolvedIds.remove(id))))
            .toList());
  }

  private CompletableFuture<Void> addDebits(int zone, List<Hash> ids, Result result) {
    NetworkClient network = connection.getNetwork();
    ChannelReader reader = network.createStaleReader(owner, network.getWatchtowers(zone));
    return runInChunks(
        "the watchtowers of zone " + zone,
        ids,
        chunk ->
            reader
                .findIncomingDebits(zone, chunk, TIMEOUT)
                .thenAccept(
                    debits -> {
                      for (DebitEvidence debit : debits) {
                        result.debits.put(debit.transfer().id(), debit);
                        result.unresolvedIds.remove(debit.transfer().id());
                      }
                    }));
  }

  /** Stops at the first failure, so that a silent {@code source} costs one timeout. */
  private static CompletableFuture<Void> runInChunks(
      String source, List<Hash> ids, Function<List<Hash>, CompletableFuture<Void>> lookup) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (List<Hash> chunk :
        ids.stream().gather(Gatherers.<Hash>windowFixed(IncomingDebits.MAX_ID_COUNT)).toList()) {
      done = done.thenCompose(_ -> lookup.apply(chunk));
    }
    return done.exceptionally(
        failure -> {
          LOG.warn("A deposit's lookup at {} failed: {}", source, Futures.describeFailure(failure));
          return null;
        });
  }

  private static boolean hasSealedZone(LedgerHead head) {
    return IntStream.range(0, head.getZoneCount()).anyMatch(head::isSealed);
  }
}
