package io.nereid.testkit.chaos.exit;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Clients;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.load.AccountKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What many channels' owners do at once: read evidence, sign claims and file them. Calls block. */
final class Owners {
  private static final int READS_IN_FLIGHT = 256;
  private static final int BATCHES_IN_FLIGHT = 8;

  private final Clients clients;

  Owners(ChaosRun run) {
    this.clients = run.getClients();
  }

  /** Returns the first {@code count} of the load's accounts in {@code zone}. */
  List<Address> listChannels(int zone, int count) {
    AccountKeys keys = clients.getEngine().getKeys();
    int zoneCount = keys.getSize() - keys.getTreasuryAccount(0);
    return IntStream.range(0, count)
        .mapToObj(it -> keys.getAddress(it * zoneCount + zone))
        .toList();
  }

  /** Applies {@code query} to each channel's reader on its watchtowers, and keeps the order. */
  <T> List<T> readArchives(
      List<Address> channels, Function<ChannelReader, CompletableFuture<T>> query) {
    return mapConcurrently(
        channels,
        READS_IN_FLIGHT,
        (network, channel) -> {
          // Every watchtower takes a share, as it would of independent wallets.
          List<ServerGroup> servers = network.getWatchtowers(channel.zone()).split();
          ServerGroup server = servers.get(Math.floorMod(channel.hashCode(), servers.size()));
          ReadCredentials owner = new ReadCredentials(channel, clients.getKey(channel), null);
          return query.apply(network.createReader(owner, server));
        });
  }

  /** Returns each owner's exit with their latest evidence. */
  List<Claim> prepareLatestExits(List<Address> channels) {
    return readArchives(
        channels,
        reader ->
            reader
                .getEvidence(LedgerTally.TIMEOUT)
                .thenApply(it -> signExit(reader.getChannel(), it.state(), it.credit())));
  }

  /** Returns each owner's exit with their first credit, and their first state if they keep one. */
  List<Claim> prepareStaleExits(List<Address> channels, boolean includesState) {
    return readArchives(
        channels,
        reader ->
            readFirst(reader, Chain.CREDITS)
                .thenCompose(
                    credit ->
                        includesState
                            ? readFirst(reader, Chain.STATES)
                                .thenApply(state -> signExit(reader.getChannel(), state, credit))
                            : CompletableFuture.completedFuture(
                                signExit(reader.getChannel(), null, credit))));
  }

  /** Submits valid {@code claims}. None may be refused. */
  void fileClaims(List<Claim> claims) {
    for (ClaimResult result : submitClaims(claims)) {
      if (!result.equals(ClaimResult.QUEUED) && !result.equals(ClaimResult.DONE)) {
        throw new ScenarioFailure("the ledger answered a valid claim with " + result);
      }
    }
  }

  /** Submits {@code claims} as fast as the ledger takes them. */
  List<ClaimResult> submitClaims(List<Claim> claims) {
    return mapConcurrently(
            claims.stream().gather(Gatherers.windowFixed(ClaimBatchFormat.MAX_CLAIMS)).toList(),
            BATCHES_IN_FLIGHT,
            (network, batch) -> network.getLedger().submitAll(batch, LedgerTally.TIMEOUT))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  ClaimResult submitClaim(Claim claim) {
    return submitClaims(List.of(claim)).getFirst();
  }

  static <R> CompletableFuture<R> readFirst(ChannelReader reader, Chain<R> chain) {
    return reader
        .readPage(chain, 1, 1, LedgerTally.TIMEOUT)
        .thenApply(
            page ->
                page.records().stream()
                    .findFirst()
                    .orElseThrow(
                        () -> new ScenarioFailure(reader.getChannel() + " has no " + chain)));
  }

  private Claim signExit(
      Address channel, @Nullable StateRecord state, @Nullable CreditRecord credit) {
    Hash networkId = clients.getRuntime().getSubmitters().getFirst().getNetwork().getNetworkId();
    return new ExitOrder(networkId, channel)
        .sign(
            clients.getKey(channel),
            state == null ? null : state.state(),
            credit == null ? null : credit.credit());
  }

  private <S, T> List<T> mapConcurrently(
      List<S> items, int concurrency, BiFunction<NetworkClient, S, CompletableFuture<T>> step) {
    List<CompletableFuture<T>> results = new ArrayList<>(items.size());
    for (S item : items) {
      if (results.size() >= concurrency) {
        clients.getRuntime().await(results.get(results.size() - concurrency));
      }
      results.add(clients.callAsync(network -> step.apply(network, item)));
    }
    return results.stream().map(clients.getRuntime()::await).toList();
  }
}
