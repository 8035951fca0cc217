package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.DeliveryReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.IncomingDebits;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.core.Hash;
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
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which deposits are payments that the ledger has delivered after a seal. The watchtowers
 * of the payer's zone supply the terms while the ledger is down, and those that an earlier
 * release's ledger did not keep.
 */
record DeliveryFinder(Connection connection, ReadCredentials owner) {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryFinder.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * An id that is in neither component is an ordinary deposit.
   *
   * @param transfers the delivered payments, by id
   * @param unresolvedIds the ids that neither the ledger nor a watchtower has explained
   */
  record Result(
      Map<Hash, IncomingTransfer> transfers, Set<Hash> unresolvedIds, boolean isLedgerSilent) {
    static final Result EMPTY = new Result(Map.of(), Set.of(), false);

    private void addTransfer(IncomingTransfer transfer) {
      Hash id = transfer.computeId();
      transfers.put(id, transfer);
      unresolvedIds.remove(id);
    }
  }

  /** Returns false if no zone was sealed up to {@code ledgerHeight}. It needs no ledger. */
  boolean mayHaveDeliveries(long ledgerHeight) {
    return connection.await(() -> createReader().mayHaveDeliveries(ledgerHeight));
  }

  Result findDeliveries(List<Hash> ids) {
    if (ids.isEmpty()) {
      return Result.EMPTY;
    }
    // The event loop changes it, while this thread waits.
    Result result = new Result(new HashMap<>(), new HashSet<>(ids), false);
    boolean hasLedgerAnswered =
        connection.await(() -> runInChunks("the ledger", ids, chunk -> askLedger(chunk, result)));
    List<Hash> remainingIds = ids.stream().filter(result.unresolvedIds::contains).toList();
    connection.await(
        () ->
            Futures.joinAll(
                IntStream.range(0, connection.getNetwork().getTopology().getZoneCount())
                    .mapToObj(zone -> addDebits(zone, remainingIds, result))
                    .toList()));
    return new Result(result.transfers, result.unresolvedIds, !hasLedgerAnswered);
  }

  private CompletableFuture<Void> askLedger(List<Hash> ids, Result result) {
    DeliveryReader reader = createReader();
    return Futures.joinAll(
        ids.stream()
            .flatMap(
                id ->
                    Stream.of(
                        reader
                            .findTransfer(id, TIMEOUT)
                            .thenAccept(found -> found.ifPresent(result::addTransfer)),
                        connection
                            .getNetwork()
                            .getLedger()
                            .findDeposit(id, TIMEOUT)
                            .thenAccept(
                                found -> found.ifPresent(_ -> result.unresolvedIds.remove(id)))))
            .toList());
  }

  private CompletableFuture<Boolean> addDebits(int zone, List<Hash> ids, Result result) {
    NetworkClient network = connection.getNetwork();
    ChannelReader reader = network.createStaleReader(owner, network.getWatchtowers(zone));
    return runInChunks(
        "the watchtowers of zone " + zone,
        ids,
        chunk ->
            reader
                .findIncomingDebits(zone, chunk, TIMEOUT)
                .thenAccept(
                    debits ->
                        debits.stream().map(IncomingTransfer::of).forEach(result::addTransfer)));
  }

  /** Returns false at the first failure, so that a silent {@code source} costs one timeout. */
  private static CompletableFuture<Boolean> runInChunks(
      String source, List<Hash> ids, Function<List<Hash>, CompletableFuture<Void>> lookup) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (List<Hash> chunk :
        ids.stream().gather(Gatherers.<Hash>windowFixed(IncomingDebits.MAX_ID_COUNT)).toList()) {
      done = done.thenCompose(_ -> lookup.apply(chunk));
    }
    return done.thenApply(_ -> true)
        .exceptionally(
            failure -> {
              LOG.warn(
                  "A deposit's lookup at {} failed: {}", source, Futures.describeFailure(failure));
              return false;
            });
  }

  private DeliveryReader createReader() {
    return connection.getNetwork().createDeliveryReader(owner);
  }
}
