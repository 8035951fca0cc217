package io.nereid.ledger;

import io.nereid.ledger.contract.ContractReader;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.LedgerBlockPage;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.codec.Json;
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
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's HTTP API. All but a transfer's terms is public, and each claim is its own authority.
 */
final class LedgerApi {
  /** The largest claim in JSON, of 64 receipts with the longest paths and references, is less. */
  private static final int MAX_CLAIM_BYTES = 1 << 20;

  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_OPEN_PAGES = 8;
  private static final int OVERLOAD_RETRY_MILLIS = 100;

  private final EventLoop loop;
  private final Router router;
  private final Genesis genesis;
  private final Chain chain;
  private final ContractReader reader;
  private final ClaimIntake intake;
  private int openPageCount;

  LedgerApi(Environment environment, Genesis genesis, Topology topology, Chain chain) {
    this.loop = environment.loop();
    this.router = environment.router();
    this.genesis = genesis;
    this.chain = chain;
    this.reader = chain.createReader();
    this.intake = new ClaimIntake(environment, genesis, topology, chain, "http");
  }

  void start() {
    router.addRoute("POST", "/v1/claims", (exchange, _) -> submitClaim(exchange));
    router.addRoute("POST", "/v1/claims/batch", (exchange, _) -> submitBatch(exchange));
    router.addRoute("GET", "/v1/ledger/blocks", (exchange, _) -> sendBlocks(exchange));
    router.addRoute(
        "GET",
        "/v1/incoming-transfers/{address}",
        new IncomingTransfersRoute(loop, chain.getTransfers(), this::requireHead));
    addRead("/v1/genesis", (_, _) -> genesis);
    addRead("/v1/ledger/head", (_, _) -> requireHead());
    addRead("/v1/status", (_, _) -> getStatus());
    addRead("/v1/ready", (_, _) -> getStatus());
    addRead("/v1/accounts/{key}", (_, path) -> reader.getAccount(PublicKey.parse(path.getFirst())));
    addRead(
        "/v1/deposits/{id}", (request, path) -> findDeposit(Hash.parse(path.getFirst()), request));
    addRead(
        "/v1/withdrawals/{zone}/{link_sequence}",
        (_, path) ->
            reader.findWithdrawal(
                parseZone(path), Ranges.parse("link_sequence", path.get(1), 1, Long.MAX_VALUE)));
    addRead("/v1/exits/{address}", (_, path) -> findExit(Address.parse(path.getFirst())));
    addRead("/v1/zones/{zone}/cursors", (_, path) -> reader.getCursors(parseZone(path)));
    addRead(
        "/v1/zones/{zone}/exits",
        (request, path) ->
            reader.listExits(parseZone(path), parseFrom(request, 0), parseLimit(request)));
  }

  /** Adds a route that answers with the result of {@code read}, or 404 if that is null. */
  private void addRead(
      String pathTemplate, BiFunction<HttpRequest, List<String>, @Nullable Object> read) {
    router.addRoute(
        "GET",
        pathTemplate,
        (exchange, path) -> {
          requireCapacity(!chain.isBacklogged());
          Object body = read.apply(exchange.getRequest(), path);
          if (body == null) {
            throw new ApiException(
                ErrorCode.NOT_FOUND, "the ledger has no record at " + exchange.getRequest().path());
          }
          chain.runWhenDurable(() -> Responses.sendJson(exchange, body));
        });
  }

  private void submitClaim(HttpExchange exchange) {
    byte[] body = admitBody(exchange);
    if (body.length > MAX_CLAIM_BYTES) {
      throw new ApiException(
          ErrorCode.REQUEST_TOO_LARGE,
          "the body has " + body.length + " bytes, expected at most " + MAX_CLAIM_BYTES);
    }
    Claim claim = Json.decode(body, Claim.class);
    intake.submit(
        List.of(claim), false, results -> sendResult(exchange, claim, results.getFirst()));
  }

  private void sendResult(HttpExchange exchange, Claim claim, ClaimResult result) {
    switch (result.status()) {
      case QUEUED, DONE, EXPIRED -> Responses.sendJson(exchange, result);
      case REJECTED ->
          Responses.sendError(
              exchange,
              claim instanceof Claim.Expiring
                  ? ApiError.ofFinalRejection(result.message())
                  : ApiError.of(ErrorCode.CLAIM_REJECTED, result.message()));
      case QUEUE_FULL ->
          Responses.sendError(
              exchange,
              ApiError.ofRetryable(
                  ErrorCode.OVERLOADED, result.message(), genesis.blockIntervalMillis()));
    }
  }

  private void submitBatch(HttpExchange exchange) {
    List<Claim> claims = ClaimBatchFormat.CLAIMS.decode(admitBody(exchange));
    Ranges.require("claim count", claims.size(), 1, ClaimBatchFormat.MAX_CLAIMS);
    intake.submit(claims, false, results -> sendResults(exchange, claims, results));
  }

  private void sendResults(HttpExchange exchange, List<Claim> claims, List<ClaimResult> results) {
    // The first release's TypeScript SDK sends each plain deposit as a batch, and would report the
    // result REJECTED as final. It takes outcome_known only from an error response.
    if (claims.size() == 1
        && claims.getFirst() instanceof Claim.Deposit deposit
        && results.getFirst().status() == ClaimResult.Status.REJECTED) {
      sendResult(exchange, deposit, results.getFirst());
    } else {
      exchange.respond(
          200,
          Map.of("content-type", BatchFormat.CONTENT_TYPE),
          ClaimBatchFormat.RESULTS.encode(results));
    }
  }

  /** Sheds overload before it costs any parsing. */
  private byte[] admitBody(HttpExchange exchange) {
    requireCapacity(intake.tryAdmit());
    return exchange.getRequest().body().array();
  }

  private void sendBlocks(HttpExchange exchange) {
    HttpRequest request = exchange.getRequest();
    long fromHeight = parseFrom(request, 1);
    requireCapacity(openPageCount < MAX_OPEN_PAGES);
    long height = chain.getHeight();
    requireCapacity(
        chain.tryReadBlocks(
            fromHeight,
            parseLimit(request),
            blocks -> {
              if (blocks.isEmpty() && fromHeight <= height) {
                Responses.sendError(
                    exchange,
                    ApiError.ofRetryable(
                        ErrorCode.UNAVAILABLE,
                        "block " + fromHeight + " is unreadable on the ledger's disk",
                        genesis.blockIntervalMillis()));
              } else {
                sendPage(exchange, new LedgerBlockPage(blocks, chain.getHeight()));
              }
            }));
  }

  /** A page has megabytes, so encoding it on the event loop would delay the next block. */
  private void sendPage(HttpExchange exchange, LedgerBlockPage page) {
    openPageCount++;
    loop.compute(
        () -> Json.encode(page),
        body -> {
          openPageCount--;
          exchange.respond(200, Map.of("content-type", "application/json"), body);
        });
  }

  private @Nullable ExitView findExit(Address channel) {
    ExitView exit = reader.findExit(channel);
    return exit != null ? exit : chain.getQueue().findQueuedExit(channel);
  }

  /**
   * Only a client that names the account gets a queued deposit, which others would take as made.
   */
  private @Nullable DepositView findDeposit(Hash id, HttpRequest request) {
    String account = request.query().get("queued_by");
    DepositView included = reader.findDeposit(id);
    return included == null
            && account != null
            && chain.getQueue().hasDeposit(PublicKey.parse(account), id)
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

  private int parseZone(List<String> path) {
    return (int) Ranges.parse("zone", path.getFirst(), 0, reader.getZoneCount() - 1);
  }

  private static long parseFrom(HttpRequest request, long first) {
    return Ranges.parse(
        "from", request.query().getOrDefault("from", "" + first), first, Long.MAX_VALUE);
  }

  private static int parseLimit(HttpRequest request) {
    return (int)
        Ranges.parse(
            "limit",
            request.query().getOrDefault("limit", "" + DEFAULT_PAGE_SIZE),
            1,
            ExitPage.MAX_EXITS);
  }
}
