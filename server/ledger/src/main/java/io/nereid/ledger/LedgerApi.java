package io.nereid.ledger;

import io.nereid.ledger.contract.ContractReader;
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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's HTTP API. All but a transfer's terms is public, and each claim is its own authority.
 */
final class LedgerApi {
  private static final int MAX_OPEN_PAGES = 8;
  private static final int OVERLOAD_RETRY_MILLIS = 100;

  private final EventLoop loop;
  private final Router router;
  private final Service service;
  private final Genesis genesis;
  private final Chain chain;
  private final ContractReader reader;
  private final ClaimIntake intake;
  private int openPageCount;

  LedgerApi(Environment environment, Genesis genesis, Topology topology, Chain chain) {
    this.loop = environment.loop();
    this.router = environment.router();
    this.service = GatewayEndpoint.startService(environment);
    this.genesis = genesis;
    this.chain = chain;
    this.reader = chain.createReader();
    this.intake = new ClaimIntake(environment, genesis, topology, chain, "http");
  }

  void start() {
    service.add(LedgerOperations.SUBMIT_CLAIM, this::submitClaim);
    service.add(LedgerOperations.SUBMIT_CLAIMS, this::submitBatch);
    service.setAdmission(LedgerOperations.SUBMIT_CLAIM, this::admitClaims);
    service.setAdmission(LedgerOperations.SUBMIT_CLAIMS, this::admitClaims);
    service.addEncoded(LedgerOperations.READ_BLOCKS, this::readBlocks);
    service.add(
        LedgerOperations.READ_INCOMING_TRANSFERS,
        new IncomingTransfersRoute(loop, chain.getTransfers(), this::requireHead));
    addRead(LedgerOperations.READ_GENESIS, _ -> genesis);
    addRead(LedgerOperations.READ_HEAD, _ -> requireHead());
    addRead(LedgerOperations.READ_STATUS, _ -> getStatus());
    addRead(LedgerOperations.READ_ACCOUNT, reader::getAccount);
    addRead(
        LedgerOperations.READ_DEPOSIT,
        read -> requireFound(findDeposit(read), "deposit " + read.id()));
    addRead(
        LedgerOperations.READ_WITHDRAWAL,
        read ->
            requireFound(
                reader.findWithdrawal(requireZone(read.zone()), read.linkSequence()),
                "withdrawal " + read.linkSequence() + " of zone " + read.zone()));
    addRead(
        LedgerOperations.READ_EXIT,
        channel -> requireFound(findExit(channel), "an exit of channel " + channel));
    addRead(LedgerOperations.READ_CURSORS, zone -> reader.getCursors(requireZone(zone)));
    addRead(
        LedgerOperations.READ_EXITS,
        read ->
            reader.listExits(requireZone(read.zone()), read.range().from(), read.range().limit()));
    router.addRoute(
        "GET",
        "/v1/ready",
        (exchange, _) -> readDurably(this::getStatus, new JsonReply<>(exchange)));
  }

  private <A, R> void addRead(Operation<A, R> operation, Function<A, R> read) {
    service.add(operation, (arguments, reply) -> readDurably(() -> read.apply(arguments), reply));
  }

  private <R> void readDurably(Supplier<R> read, Reply<R> reply) {
    requireCapacity(!chain.isBacklogged());
    R result = read.get();
    chain.runWhenDurable(() -> reply.succeed(result));
  }

  private static <T> T requireFound(@Nullable T record, String description) {
    if (record == null) {
      throw new ApiException(ErrorCode.NOT_FOUND, "the ledger has no record of " + description);
    }
    return record;
  }

  private void submitClaim(Claim claim, Reply<ClaimResult> reply) {
    intake.submit(List.of(claim), false, results -> sendResult(claim, results.getFirst(), reply));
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

  private void submitBatch(List<Claim> claims, Reply<List<ClaimResult>> reply) {
    Ranges.require("claim count", claims.size(), 1, ClaimBatchFormat.MAX_CLAIMS);
    intake.submit(claims, false, results -> sendResults(claims, results, reply));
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
    requireCapacity(intake.tryAdmit());
    return true;
  }

  private void readBlocks(LedgerOperations.Range range, Reply<Bytes> reply) {
    long fromHeight = Ranges.require("from", range.from(), 1, Long.MAX_VALUE);
    requireCapacity(openPageCount < MAX_OPEN_PAGES);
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

  private @Nullable ExitView findExit(Address channel) {
    ExitView exit = reader.findExit(channel);
    return exit != null ? exit : chain.getQueue().findQueuedExit(channel);
  }

  /**
   * Only a client that names the account gets a queued deposit, which others would take as made.
   */
  private @Nullable DepositView findDeposit(LedgerOperations.DepositRead read) {
    Hash id = read.id();
    PublicKey account = read.queuedBy();
    DepositView included = reader.findDeposit(id);
    return included == null && account != null && chain.getQueue().hasDeposit(account, id)
        ? new DepositView(id, 0)
        : included;
  }

  private LedgerStatus getStatus() {
    LedgerHead head = requireHead();
    return new LedgerStatus(
        head.getHeight(),
        head.signedHeader().header().time(),
        reader.getPausedBlockCount(),
        head.summary().pool(),
        chain.getQueue().describeLanes());
  }

  private LedgerHead requireHead() {
    LedgerHead head = chain.getHead();
    if (head == null) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.UNAVAILABLE, "the first block is not durable yet", OVERLOAD_RETRY_MILLIS));
    }
    return head;
  }

  private static void requireCapacity(boolean available) {
    if (!available) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.OVERLOADED,
              "the ledger has too many requests in progress",
              OVERLOAD_RETRY_MILLIS));
    }
  }

  private int requireZone(int zone) {
    return (int) Ranges.require("zone", zone, 0, reader.getZoneCount() - 1);
  }
}
