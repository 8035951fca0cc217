package io.nereid.ledger;

import io.nereid.peer.api.JsonReply;
import io.nereid.peer.api.LedgerOperations;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.peer.gateway.GatewayEndpoint;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.LedgerBlockPage;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.Router;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's HTTP API. All but a transfer's terms is public, and each claim is its own authority.
 */
final class LedgerApi {
  static final ApiError OVERLOADED =
      ApiError.ofRetryable(
          ErrorCode.OVERLOADED,
          "the ledger has too many requests in progress",
          LedgerLimits.OVERLOAD_RETRY_MILLIS);

  static final ApiError NO_LEADER =
      ApiError.ofRetryable(
          ErrorCode.UNAVAILABLE,
          "this copy of the ledger reaches no leader",
          LedgerLimits.OVERLOAD_RETRY_MILLIS);

  private interface LeaderHandler<A, R> {
    void handle(LedgerLeader leader, A arguments, Reply<R> reply);
  }

  private final EventLoop loop;
  private final Router router;
  private final Service service;
  private final Genesis genesis;
  private final Chain chain;
  private final LedgerCopy copy;
  private final CallForwarder forwarder;
  private final ClaimIntake intake;
  private int openPageCount;

  LedgerApi(
      Environment environment, Genesis genesis, Topology topology, Chain chain, LedgerCopy copy) {
    this.loop = environment.loop();
    this.router = environment.router();
    this.service = GatewayEndpoint.startService(environment);
    this.genesis = genesis;
    this.chain = chain;
    this.copy = copy;
    this.forwarder = new CallForwarder(environment, copy, service);
    this.intake = new ClaimIntake(environment, genesis, topology, chain, "http");
  }

  void start() {
    forwarder.start();
    addCall(LedgerOperations.SUBMIT_CLAIM, this::submitClaim);
    addCall(LedgerOperations.SUBMIT_CLAIMS, this::submitBatch);
    service.setAdmission(LedgerOperations.SUBMIT_CLAIM, this::admitClaims);
    service.setAdmission(LedgerOperations.SUBMIT_CLAIMS, this::admitClaims);
    addEncodedCall(
        LedgerOperations.READ_BLOCKS,
        (leader, range, reply) -> runAsLeader(leader, reply, () -> readBlocks(range, reply)));
    var transfers = new IncomingTransfersRoute(loop, chain.getTransfers(), this::requireHead);
    addCall(
        LedgerOperations.READ_INCOMING_TRANSFERS,
        (leader, query, reply) -> runAsLeader(leader, reply, () -> transfers.handle(query, reply)));
    service.add(LedgerOperations.READ_GENESIS, (_, reply) -> reply.succeed(genesis));
    service.add(LedgerOperations.READ_STATUS, (_, reply) -> sendStatus(reply));
    addRead(LedgerOperations.READ_HEAD, (_, _) -> requireHead());
    addRead(LedgerOperations.READ_ACCOUNT, (leader, key) -> leader.getReader().getAccount(key));
    addRead(
        LedgerOperations.READ_DEPOSIT,
        (leader, read) -> requireFound(findDeposit(leader, read), "deposit " + read.id()));
    addRead(
        LedgerOperations.READ_WITHDRAWAL,
        (leader, read) ->
            requireFound(
                leader
                    .getReader()
                    .findWithdrawal(requireZone(leader, read.zone()), read.linkSequence()),
                "withdrawal " + read.linkSequence() + " of zone " + read.zone()));
    addRead(
        LedgerOperations.READ_EXIT,
        (leader, channel) ->
            requireFound(findExit(leader, channel), "an exit of channel " + channel));
    addRead(
        LedgerOperations.READ_CURSORS,
        (leader, zone) -> leader.getReader().getCursors(requireZone(leader, zone)));
    addRead(
        LedgerOperations.READ_EXITS,
        (leader, read) ->
            leader
                .getReader()
                .listExits(
                    requireZone(leader, read.zone()), read.range().from(), read.range().limit()));
    router.addRoute(
        "GET",
        "/v1/ready",
        (exchange, _) -> {
          if (!copy.isCaughtUp()) {
            throw new ApiException(NO_LEADER);
          }
          sendStatus(new JsonReply<>(exchange));
        });
  }

  /** Serves {@code operation} with {@code handler} on the leader, and forwards it on a follower. */
  private <A> void addEncodedCall(Operation<A, ?> operation, LeaderHandler<A, Bytes> handler) {
    service.addEncoded(
        operation,
        (arguments, reply) -> {
          LedgerLeader leader = copy.getLeader();
          if (leader == null) {
            forwarder.forwardCall(operation, arguments, reply);
          } else {
            requireCapacity(!leader.isBacklogged());
            handler.handle(leader, arguments, reply);
          }
        });
  }

  private <A, R> void addCall(Operation<A, R> operation, LeaderHandler<A, R> handler) {
    addEncodedCall(
        operation,
        (leader, arguments, reply) ->
            handler.handle(
                leader,
                arguments,
                reply.continueWith(result -> reply.succeed(operation.encodeResult(result)))));
  }

  /** A refusal such as {@code not_found} rests on the contract too, so it waits like a result. */
  private <A, R> void addRead(Operation<A, R> operation, BiFunction<LedgerLeader, A, R> read) {
    addCall(
        operation,
        (leader, arguments, reply) -> {
          try {
            R result = read.apply(leader, arguments);
            runAsLeader(leader, reply, () -> reply.succeed(result));
          } catch (ApiException | MalformedException e) {
            runAsLeader(leader, reply, () -> reply.fail(Router.toApiError(e, "a read")));
          }
        });
  }

  /** Runs {@code task} after {@link LedgerLeader#runWhenCommitted}, or fails {@code reply}. */
  private static void runAsLeader(LedgerLeader leader, Reply<?> reply, Runnable task) {
    leader.runWhenCommitted(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            reply.fail(Router.toApiError(e, "a ledger call"));
          }
        },
        () -> reply.fail(NO_LEADER));
  }

  private static <T> T requireFound(@Nullable T record, String description) {
    if (record == null) {
      throw new ApiException(ErrorCode.NOT_FOUND, "the ledger has no record of " + description);
    }
    return record;
  }

  private void submitClaim(LedgerLeader leader, Claim claim, Reply<ClaimResult> reply) {
    intake.submit(
        leader,
        List.of(claim),
        false,
        results -> runAsLeader(leader, reply, () -> sendResult(claim, results.getFirst(), reply)));
  }

  private void sendResult(Claim claim, ClaimResult result, Reply<ClaimResult> reply) {
    switch (result.status()) {
      case QUEUED, DONE, EXPIRED -> reply.succeed(result);
      case REJECTED ->
          reply.fail(
              claim instanceof Claim.Expiring
                  ? ApiError.ofFinalRejection(result.message())
                  : ApiError.of(ErrorCode.CLAIM_REJECTED, result.message()));
      case QUEUE_FULL ->
          reply.fail(
              ApiError.ofRetryable(
                  ErrorCode.OVERLOADED, result.message(), genesis.blockIntervalMillis()));
    }
  }

  private void submitBatch(
      LedgerLeader leader, List<Claim> claims, Reply<List<ClaimResult>> reply) {
    Ranges.require("claim count", claims.size(), 1, ClaimBatchFormat.MAX_CLAIMS);
    intake.submit(
        leader,
        claims,
        false,
        results -> runAsLeader(leader, reply, () -> sendResults(claims, results, reply)));
  }

  private void sendResults(
      List<Claim> claims, List<ClaimResult> results, Reply<List<ClaimResult>> reply) {
    // The first release's TypeScript SDK sends each plain deposit as a batch, and would report the
    // result REJECTED as final. It takes outcome_known only from an error response.
    if (claims.size() == 1
        && claims.getFirst() instanceof Claim.Deposit deposit
        && results.getFirst().status() == ClaimResult.Status.REJECTED) {
      sendResult(deposit, results.getFirst(), reply.continueWith(_ -> reply.succeed(results)));
    } else {
      reply.succeed(results);
    }
  }

  private boolean admitClaims(Reply<?> reply) {
    LedgerLeader leader = copy.getLeader();
    requireCapacity(leader == null || intake.tryAdmit(leader));
    return true;
  }

  private void readBlocks(LedgerOperations.Range range, Reply<Bytes> reply) {
    long fromHeight = Ranges.require("from", range.from(), 1, Long.MAX_VALUE);
    requireCapacity(openPageCount < LedgerLimits.MAX_OPEN_PAGES);
    long height = chain.getHeight();
    requireCapacity(
        chain.tryReadBlocks(
            fromHeight,
            range.limit(),
            blocks -> {
              if (blocks.isEmpty() && fromHeight <= height) {
                reply.fail(
                    ApiError.ofRetryable(
                        ErrorCode.UNAVAILABLE,
                        "block " + fromHeight + " is unreadable on the ledger's disk",
                        genesis.blockIntervalMillis()));
              } else {
                sendPage(new LedgerBlockPage(blocks, chain.getHeight()), reply);
              }
            }));
  }

  /** A page has megabytes, so encoding it on the event loop would delay the next block. */
  private void sendPage(LedgerBlockPage page, Reply<Bytes> reply) {
    openPageCount++;
    loop.compute(
        () -> LedgerOperations.READ_BLOCKS.encodeResult(page),
        body -> {
          openPageCount--;
          reply.succeed(body);
        });
  }

  private static @Nullable ExitView findExit(LedgerLeader leader, Address channel) {
    ExitView exit = leader.getReader().findExit(channel);
    return exit != null ? exit : leader.getQueue().findQueuedExit(channel);
  }

  /**
   * Only a client that names the account gets a queued deposit, which others would take as made.
   */
  private static @Nullable DepositView findDeposit(
      LedgerLeader leader, LedgerOperations.DepositRead read) {
    Hash id = read.id();
    PublicKey account = read.queuedBy();
    DepositView included = leader.getReader().findDeposit(id);
    return included == null && account != null && leader.getQueue().hasDeposit(account, id)
        ? new DepositView(id, 0)
        : included;
  }

  /** Each copy describes itself, and only the leader has lanes. */
  private void sendStatus(Reply<LedgerStatus> reply) {
    LedgerHead head = requireHead();
    LedgerLeader leader = copy.getLeader();
    LedgerStatus status =
        new LedgerStatus(
            head.getHeight(),
            head.signedHeader().header().time(),
            chain.createReader().getPausedBlockCount(),
            head.summary().pool(),
            leader == null ? List.of() : leader.getQueue().describeLanes(),
            copy.hasPeers() ? leader != null : null,
            copy.hasPeers() ? copy.isCaughtUp() : null);
    if (leader == null) {
      reply.succeed(status);
    } else {
      requireCapacity(!leader.isBacklogged());
      runAsLeader(leader, reply, () -> reply.succeed(status));
    }
  }

  private LedgerHead requireHead() {
    LedgerHead head = chain.getHead();
    if (head == null) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.UNAVAILABLE,
              "the first block is not durable yet",
              LedgerLimits.OVERLOAD_RETRY_MILLIS));
    }
    return head;
  }

  private static void requireCapacity(boolean available) {
    if (!available) {
      throw new ApiException(OVERLOADED);
    }
  }

  private static int requireZone(LedgerLeader leader, int zone) {
    return (int) Ranges.require("zone", zone, 0, leader.getReader().getZoneCount() - 1);
  }
}
