package io.nereid.client.rpc;

import io.nereid.protocol.api.AccountView;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.LedgerBlockPage;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The ledger's HTTP API. Heads and blocks are signed and verified here; the other answers are the
 * ledger's unsigned word, authenticated by TLS. Owned by the event loop.
 */
public final class LedgerHttpClient {
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(200);

  /** This many claims of 64 receipts each fit in one request. */
  private static final int MAX_LARGE_CLAIMS = 4;

  private final ServerGroup server;
  private final ServerGroup node;
  private final Genesis genesis;
  private final RefreshingVerifier verifier;

  /** {@code node} is the ledger itself, which {@code server} may reach through a gateway. */
  LedgerHttpClient(
      ServerGroup server, ServerGroup node, Genesis genesis, RefreshingVerifier verifier) {
    this.node = node;
    this.server = server;
    this.genesis = genesis;
    this.verifier = verifier;
  }

  public CompletableFuture<LedgerHead> getHead(Duration timeout) {
    return fetchHead(Map.of(), timeout);
  }

  /** Like {@link #getHead}, but a gateway may not answer with a watchtower's older head. */
  CompletableFuture<LedgerHead> getCurrentHead(Duration timeout) {
    return fetchHead(Map.of("consistency", "current"), timeout);
  }

  private CompletableFuture<LedgerHead> fetchHead(Map<String, String> query, Duration timeout) {
    return server
        .getJson("/v1/ledger/head", query, LedgerHead.class, timeout)
        .thenApply(
            head -> {
              verifier.acceptHead(head);
              return head;
            });
  }

  /** Returns at most {@code limit} consecutive blocks from {@code fromHeight}. */
  public CompletableFuture<LedgerBlockPage> readBlocks(
      long fromHeight, int limit, Duration timeout) {
    return server
        .getJson(
            "/v1/ledger/blocks", createPageQuery(fromHeight, limit), LedgerBlockPage.class, timeout)
        .thenApply(
            page -> {
              LedgerBlock.verifyConsecutive(page.blocks(), fromHeight, genesis);
              return page;
            });
  }

  /** Queues {@code claim}; fails with {@code CLAIM_REJECTED} if the ledger does not accept it. */
  public CompletableFuture<ClaimResult> submit(Claim claim, Duration timeout) {
    return server.postJson("/v1/claims", claim, ClaimResult.class, timeout);
  }

  /** Queues at most {@link ClaimBatchFormat#MAX_CLAIMS} claims, and returns a result for each. */
  public CompletableFuture<List<ClaimResult>> submitAll(List<Claim> claims, Duration timeout) {
    return server.fetch(
        ServerGroup.createPost(
            "/v1/claims/batch", BatchFormat.CONTENT_TYPE, ClaimBatchFormat.CLAIMS.encode(claims)),
        body -> {
          List<ClaimResult> results = ClaimBatchFormat.RESULTS.decode(body);
          Ranges.require("result count", results.size(), claims.size(), claims.size());
          return results;
        },
        timeout);
  }

  /** Like {@link #submitAll}, for any number of claims. Returns true if all are done. */
  public CompletableFuture<Boolean> fileClaims(List<Claim> claims, Deadline deadline) {
    CompletableFuture<Boolean> isDone = CompletableFuture.completedFuture(true);
    for (List<Claim> batch : Backports.partition(claims, MAX_LARGE_CLAIMS)) {
      isDone =
          isDone.thenCompose(
              earlier ->
                  submitAll(batch, deadline.getRemaining())
                      .thenApply(
                          results ->
                              earlier
                                  && results.stream()
                                      .allMatch(
                                          result -> result.status() == ClaimResult.Status.DONE)));
    }
    return isDone;
  }

  /**
   * Submits {@code claim} until {@code lookup} finds its effect, since a restart of the ledger
   * empties its queue. The result is empty if {@code deadline} passes first.
   */
  public <T> CompletableFuture<Optional<T>> submitUntilFound(
      Claim claim, Function<Duration, CompletableFuture<Optional<T>>> lookup, Deadline deadline) {
    return submitUntilFound(timeout -> submit(claim, timeout), lookup, deadline);
  }

  /** The same for a {@code submission} such as {@link ExpiringOrder#submit}. */
  public <T> CompletableFuture<Optional<T>> submitUntilFound(
      Function<Duration, CompletableFuture<ClaimResult>> submission,
      Function<Duration, CompletableFuture<Optional<T>>> lookup,
      Deadline deadline) {
    return pollUntilFound(
        timeout ->
            lookup
                .apply(timeout)
                .thenCompose(
                    found ->
                        found.isPresent()
                            ? CompletableFuture.completedFuture(found)
                            : submission.apply(deadline.getRemaining()).thenApply(unused -> found)),
        deadline);
  }

  /** Repeats {@code lookup}, several times per block, until it finds a value or time runs out. */
  public <T> CompletableFuture<Optional<T>> pollUntilFound(
      Function<Duration, CompletableFuture<Optional<T>>> lookup, Deadline deadline) {
    Duration interval =
        Duration.ofMillis(
            Backports.clamp(genesis.blockIntervalMillis() / 4, 1, MAX_POLL_INTERVAL.toMillis()));
    CompletableFuture<Optional<T>> result =
        Futures.repeatUntilPresent(
            server.loop(),
            () ->
                lookup
                    .apply(deadline.getRemaining())
                    .thenCompose(
                        found ->
                            found.isPresent()
                                ? CompletableFuture.completedFuture(Optional.of(found))
                                : Futures.delay(server.loop(), deadline.clamp(interval))
                                    .thenApply(
                                        unused ->
                                            Optional.of(found)
                                                .filter(ignored -> deadline.isExpired()))));
    return Futures.emptyOn(ErrorCode.UNAVAILABLE, result)
        .thenApply(found -> found.flatMap(Function.identity()));
  }

  public CompletableFuture<LedgerStatus> getStatus(Duration timeout) {
    return node.getJson("/v1/status", Map.of(), LedgerStatus.class, timeout);
  }

  public CompletableFuture<AccountView> getAccount(PublicKey key, Duration timeout) {
    return get("/v1/accounts/" + key, AccountView.class, timeout);
  }

  public CompletableFuture<Optional<DepositView>> findDeposit(Hash id, Duration timeout) {
    return find("/v1/deposits/" + id, DepositView.class, timeout);
  }

  /** Like {@link #findDeposit}, but a deposit in the queue is found too, with a height of 0. */
  public CompletableFuture<Optional<DepositView>> findDepositOrQueued(
      DepositOrder order, Duration timeout) {
    return Futures.emptyOn(
        ErrorCode.NOT_FOUND,
        server.getJson(
            "/v1/deposits/" + order.computeId(),
            Map.of("queued_by", order.account().toString()),
            DepositView.class,
            timeout));
  }

  public CompletableFuture<Optional<WithdrawalView>> findWithdrawal(
      DebitEvidence debit, Duration timeout) {
    return find(
        "/v1/withdrawals/" + debit.terms().sender().zone() + "/" + debit.linkSequence(),
        WithdrawalView.class,
        timeout);
  }

  public CompletableFuture<Optional<ExitView>> findExit(Address channel, Duration timeout) {
    return find("/v1/exits/" + channel, ExitView.class, timeout);
  }

  /** Returns the exits of {@code zone} in the order of inclusion, from {@code fromIndex}. */
  public CompletableFuture<ExitPage> readExits(
      int zone, long fromIndex, int limit, Duration timeout) {
    return server.getJson(
        "/v1/zones/" + zone + "/exits", createPageQuery(fromIndex, limit), ExitPage.class, timeout);
  }

  private <T> CompletableFuture<T> get(String path, Class<T> type, Duration timeout) {
    return server.getJson(path, Map.of(), type, timeout);
  }

  private <T> CompletableFuture<Optional<T>> find(String path, Class<T> type, Duration timeout) {
    return Futures.emptyOn(ErrorCode.NOT_FOUND, get(path, type, timeout));
  }

  private static Map<String, String> createPageQuery(long from, int limit) {
    return new TreeMap<>(Map.of("from", Long.toString(from), "limit", Integer.toString(limit)));
  }
}
