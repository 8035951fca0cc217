package io.nereid.gateway;

import io.nereid.peer.api.BatchResponse;
import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChainStream;
import io.nereid.peer.api.ChannelRead;
import io.nereid.peer.api.GrantOperations;
import io.nereid.peer.api.LedgerOperations;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.WatchtowerOperations;
import io.nereid.peer.api.ZoneOperations;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.health.SilentRoutes;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import java.util.List;

/**
 * The whole HTTP API on one event loop. It finds the node for each request. It caches nothing, so
 * reads stay linearizable. Owned by that loop.
 */
final class GatewayApi {

  private static final List<String> OWN_PATHS =
      List.of(
          "/v1/status",
          "/v1/ready",
          "/v1/health",
          "/v1/node",
          SilentRoutes.PATH,
          "/v1/time",
          "/v1/topology",
          "/metrics");

  private final Front front;
  private final Backends backends;
  private final Hash networkId;
  private final Router router = new Router();
  private final Routes routes;
  private final HistoryRoutes history;
  private final ChainStream.Context streams;

  GatewayApi(Front front, Backends backends, ReadGuard readGuard, Hash networkId) {
    this.front = front;
    this.backends = backends;
    this.networkId = networkId;
    this.routes = new Routes(router, front, backends, readGuard);
    this.history = new HistoryRoutes(front, backends);
    this.streams = new ChainStream.Context(front.getLoop(), GatewayLimits.KEEP_ALIVE_INTERVAL);
  }

  Router createRouter() {
    addZoneRoutes();
    history.addTo(routes);
    addWatchtowerRoutes();
    addLedgerRoutes();
    OWN_PATHS.forEach(path -> router.addRoute("GET", path, (it, _) -> front.serveAtCore(it)));
    return router;
  }

  private void addZoneRoutes() {
    routes.add(ZoneOperations.SUBMIT, (_, submission, reply) -> submit(submission, reply));
    routes.forwardRead(ZoneOperations.READ_CHANNEL, read -> read);
    addGrantRoutes();
    routes.forwardRead(ZoneOperations.READ_OUTCOME, ZoneOperations.OutcomeRead::read);
    new SearchRoute(front, backends).addTo(routes);
    routes.forwardRead(ZoneOperations.READ_TITLE_PROOF, read -> read);
    routes.forwardRead(ZoneOperations.READ_TITLE_LIST, read -> read);
    routes.forward(
        ZoneOperations.READ_CHANNELS,
        tokens -> backends.getZone(tokens.getFirst().request().channel().zone()).replicas());
    routes.add(
        ZoneOperations.REVOKE_DELEGATE,
        (_, revocation, reply) -> revokeDelegate(revocation, reply));
    router.addRoute(
        "POST",
        BatchResponse.PATH,
        (exchange, _) ->
            BatchResponse.<Bytes>serve(
                front.getLoop(),
                exchange,
                BatchResponse.parseBody(exchange.takeBody()),
                (out, outcome) -> out.writeRaw(outcome.array()),
                this::submit));
    for (ChainName chain : ChainName.values()) {
      router.addRoute(
          "GET",
          "/v1/channels/{address}/" + chain.getPathSegment() + "/stream",
          (exchange, path) -> openStream(exchange, path, chain));
    }
  }

  private void addGrantRoutes() {
    routes.forward(GrantOperations.LOG_GRANT, it -> getReplicas(it.terms().channel()));
    routes.forward(GrantOperations.REVOKE_GRANT, it -> getReplicas(it.terms().channel()));
    routes.forward(GrantOperations.REVOKE_KEY, it -> getReplicas(it.terms().channel()));
    routes.forward(GrantOperations.SET_POLICY, it -> getReplicas(it.terms().channel()));
    routes.forward(GrantOperations.READ_POLICY, it -> getReplicas(it.channel()));
    routes.forwardRead(GrantOperations.LIST_GRANTS, read -> read);
    routes.forward(GrantOperations.PREPARE_DRAW, it -> getReplicas(it.grants().terms().channel()));
    routes.forward(GrantOperations.SUBMIT_DRAW, it -> getReplicas(it.terms().sender()));
    routes.forward(
        GrantOperations.READ_GRANT_STATUS, it -> getReplicas(it.grants().terms().channel()));
  }

  private Backend getReplicas(Address channel) {
    return backends.getZone(channel.zone()).replicas();
  }

  private void addWatchtowerRoutes() {
    routes.forward(WatchtowerOperations.READ_AUDIT, _ -> backends.getWatchtowers());
    routes.forward(
        WatchtowerOperations.READ_BLOCK_HASH, read -> backends.getZone(read.zone()).watchtowers());
    routes.forward(
        WatchtowerOperations.READ_INCOMING_DEBITS,
        read -> backends.getZone(read.zone()).watchtowers());
  }

  private void addLedgerRoutes() {
    LedgerHeadReads anyHead = new LedgerHeadReads(front, backends, true);
    LedgerHeadReads currentHead = new LedgerHeadReads(front, backends, false);
    routes.add(
        LedgerOperations.READ_HEAD,
        (request, _, reply) ->
            ("current".equals(request.query().get("consistency")) ? currentHead : anyHead)
                .read(reply));
    for (Operation<?, ?> operation :
        List.of(
            LedgerOperations.SUBMIT_CLAIM,
            LedgerOperations.SUBMIT_CLAIMS,
            LedgerOperations.READ_GENESIS,
            LedgerOperations.READ_BLOCKS,
            LedgerOperations.READ_ACCOUNT,
            LedgerOperations.READ_DEPOSIT,
            LedgerOperations.READ_WITHDRAWAL,
            LedgerOperations.READ_EXIT,
            LedgerOperations.READ_CURSORS,
            LedgerOperations.READ_EXITS,
            LedgerOperations.READ_INCOMING_TRANSFERS)) {
      routes.forward(operation, _ -> backends.getLedger());
    }
  }

  private void submit(Submission submission, Reply<Bytes> reply) {
    Backends.Zone zone = backends.getZone(submission.terms().sender().zone());
    front.call(zone.replicas(), ZoneOperations.SUBMIT, submission, reply);
  }

  private void revokeDelegate(Revocation revocation, Reply<Bytes> reply) {
    Address channel = revocation.terms().channel();
    Backends.Zone zone = backends.getZone(channel.zone());
    Runnable callLeader =
        () -> front.call(zone.replicas(), ZoneOperations.REVOKE_DELEGATE, revocation, reply);
    // A first-payment flag means nothing in a sealed zone.
    if (zone.leader().isCurrent() || revocation.terms().delegate().equals(channel.key())) {
      callLeader.run();
      return;
    }
    // The watchtowers take it if the silent zone is sealed.
    front.call(
        zone.watchtowers(),
        ZoneOperations.REVOKE_DELEGATE,
        revocation,
        new Reply<>() {
          @Override
          public void succeed(Bytes result) {
            reply.succeed(result);
          }

          @Override
          public void fail(ApiError error) {
            switch (error.code()) {
              case BAD_SIGNATURE, WRONG_NETWORK, OVERLOADED -> reply.fail(error);
              default -> callLeader.run();
            }
          }
        });
  }

  private void openStream(HttpExchange exchange, List<String> path, ChainName chain) {
    HttpRequest request = exchange.getRequest();
    long from = PageQuery.parsePositive(request, "from", 1, StatePage.MAX_SEQUENCE);
    ChannelRead read = ChannelRead.parse(request, path);
    Backends.Zone zone = backends.getZone(read.channel().zone());
    // The leader checks the rest, by its group's time.
    read.token().requireChannel(networkId, read.channel());
    ChainStream.reserveSlot(exchange);
    new GatewayStream(streams, exchange, front, history, zone, chain, from, read.token()).start();
  }
}
