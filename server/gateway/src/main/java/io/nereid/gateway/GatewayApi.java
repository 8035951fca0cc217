package io.nereid.gateway;

import io.nereid.peer.api.BinaryRead;
import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChainStream;
import io.nereid.peer.api.JsonReply;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.InlineLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The whole HTTP API on one event loop. It finds the node for each request, and converts between a
 * client's JSON and the binary form that a leader handles cheaply. It caches nothing, so reads stay
 * linearizable. Owned by that loop.
 */
final class GatewayApi {
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(20);
  private static final List<String> FORWARDED_HEADERS = List.of("accept", "authorization");

  /** The reads that a leader answers in binary, by their path's segment after the address. */
  private static final Map<String, Class<?>> READ_TYPES =
      Map.of(
          "", ChannelView.class,
          "states", StatePage.class,
          "credits", CreditPage.class,
          "evidence", ChannelEvidence.class,
          "transfers", Outcome.class);

  private static final Set<String> HISTORY_READS = Set.of("states", "credits", "evidence");

  private final EventLoop loop;
  private final Front front;
  private final Backends backends;
  private final LedgerHeadReads anyLedgerHead;
  private final LedgerHeadReads currentLedgerHead;
  private final RateLimiter<Address> readLimiter;
  private final Hash networkId;
  private final ChainStream.Context streams;

  GatewayApi(
      EventLoop loop,
      Front front,
      Backends backends,
      RateLimiter<Address> readLimiter,
      Hash networkId) {
    this.loop = loop;
    this.front = front;
    this.readLimiter = readLimiter;
    this.backends = backends;
    this.anyLedgerHead = new LedgerHeadReads(front, backends, true);
    this.currentLedgerHead = new LedgerHeadReads(front, backends, false);
    this.networkId = networkId;
    this.streams = new ChainStream.Context(new InlineLoop(loop), KEEP_ALIVE_INTERVAL);
  }

  Router createRouter() {
    Router router = new Router();
    router.addRoute("POST", "/v1/transfers", (exchange, _) -> submit(exchange));
    router.addRoute("POST", "/v1/transfers/batch", (exchange, _) -> submitBatch(exchange));
    router.addRoute("POST", "/v1/revocations", (exchange, _) -> revokeDelegate(exchange));
    router.addRoute("POST", "/v1/channels/batch", (exchange, _) -> readBatch(exchange));
    router.addRoute("GET", "/v1/channels/{address}", (exchange, path) -> read(exchange, path, ""));
    for (ChainName chain : ChainName.values()) {
      router.addRoute(
          "GET",
          "/v1/channels/{address}/" + chain.getPathSegment() + "/stream",
          (exchange, path) -> openStream(exchange, Address.parse(path.getFirst()), chain));
    }
    router.addRoute(
        "GET",
        "/v1/channels/{address}/incoming-debits",
        (exchange, _) -> {
          String text = exchange.getRequest().query().getOrDefault("zone", "");
          int zone = (int) Ranges.parse("zone", text, 0, Integer.MAX_VALUE);
          forward(exchange, backends.getZone(zone)::watchtowers);
        });
    for (String suffix : List.of("{read}", "{read}/{id}")) {
      router.addRoute(
          "GET",
          "/v1/channels/{address}/" + suffix,
          (exchange, path) -> read(exchange, path, path.get(1)));
    }
    router.addRoute(
        "GET",
        "/v1/ledger/head",
        (exchange, _) ->
            ("current".equals(exchange.getRequest().query().get("consistency"))
                    ? currentLedgerHead
                    : anyLedgerHead)
                .serve(exchange));
    router.addRoute(
        "GET", "/v1/audit", (exchange, _) -> forward(exchange, backends::getWatchtowers));
    router.addRoute(
        "GET",
        "/v1/zones/{zone}/hashes/{height}",
        (exchange, path) -> {
          int zone = (int) Ranges.parse("zone", path.getFirst(), 0, Integer.MAX_VALUE);
          forward(exchange, backends.getZone(zone)::watchtowers);
        });
    for (String name : List.of("status", "ready", "health", "node", "time", "topology")) {
      router.addRoute("GET", "/v1/" + name, (exchange, _) -> forward(exchange, backends::getSelf));
    }
    router.addRoute("GET", "/metrics", (exchange, _) -> forward(exchange, backends::getSelf));
    router.setFallback((exchange, _) -> forward(exchange, backends::getLedger));
    return router;
  }

  private void submit(HttpExchange exchange) {
    Submission submission = Submission.parse(exchange.takeBody());
    Backends.Zone zone = backends.getZone(submission.terms().sender().zone());
    Bytes body = new Bytes(BatchFormat.SUBMISSIONS.encode(List.of(submission)));
    submit(
        exchange, zone, new HttpRequest("POST", "/v1/transfers/batch", Map.of(), Map.of(), body));
  }

  private void submit(HttpExchange exchange, Backends.Zone zone, HttpRequest request) {
    JsonReply<Outcome> reply = new JsonReply<>(exchange);
    front.fetch(
        zone::replicas,
        request,
        reply.continueWith(
            part -> {
              byte[] frame = part.body().array();
              Outcome outcome =
                  BatchFormat.OUTCOME
                      .decode(Arrays.copyOfRange(frame, Integer.BYTES, frame.length))
                      .outcome();
              if (!(outcome instanceof Outcome.Failed(ApiError error))) {
                if (outcome instanceof Outcome.Pending) {
                  reply.addLabel(Reply.Label.FINALITY_UNKNOWN);
                }
                String trace =
                    TunnelTopics.Field.toMap(part.headers()).get(PaymentTrace.HEADER_NAME);
                if (trace != null) {
                  reply.headers().put(PaymentTrace.HEADER_NAME, trace);
                }
                Decoder encoded = new Decoder(Codec.of(Outcome.class).encode(outcome));
                exchange.respond(
                    200, reply.headers(), JsonTranscoder.transcode(Outcome.class, encoded));
              } else if (error.code() == ErrorCode.NOT_LEADER && exchange.isOpen()) {
                submit(exchange, zone, request);
              } else {
                reply.fail(error);
              }
            }));
  }

  private void submitBatch(HttpExchange exchange) {
    List<Submission> batch = BatchFormat.SUBMISSIONS.decode(exchange.getRequest().body().array());
    Ranges.require("submission count", batch.size(), 1, BatchFormat.MAX_ITEMS);
    forward(exchange, backends.getZone(batch.getFirst().terms().sender().zone())::replicas);
  }

  private void revokeDelegate(HttpExchange exchange) {
    Revocation revocation = Json.decode(exchange.getRequest().body().array(), Revocation.class);
    Address channel = revocation.terms().channel();
    Backends.Zone zone = backends.getZone(channel.zone());
    // A first-payment flag means nothing in a sealed zone.
    if (zone.session().isCurrent() || revocation.terms().delegate().equals(channel.key())) {
      forward(exchange, zone::replicas);
      return;
    }
    // The watchtowers take it if the silent zone is sealed.
    HttpRequest request = exchange.getRequest();
    Reply<Revocation> reply = new JsonReply<>(exchange);
    front.fetch(
        zone::watchtowers,
        new HttpRequest(request.method(), request.path(), Map.of(), Map.of(), request.body()),
        new Reply<>() {
          @Override
          public void succeed(TunnelTopics.ResponsePart part) {
            reply.succeed(revocation);
          }

          @Override
          public void fail(ApiError error) {
            switch (error.code()) {
              case BAD_SIGNATURE, WRONG_NETWORK, OVERLOADED -> reply.fail(error);
              default -> forward(exchange, zone::replicas);
            }
          }
        });
  }

  private void readBatch(HttpExchange exchange) {
    List<ReadAuthorization> tokens = BatchFormat.READS.decode(exchange.getRequest().body().array());
    Ranges.require("token count", tokens.size(), 1, BatchFormat.MAX_ITEMS);
    forward(exchange, backends.getZone(tokens.getFirst().request().channel().zone())::replicas);
  }

  private void read(HttpExchange exchange, List<String> path, String name) {
    HttpRequest request = exchange.getRequest();
    Address channel = Address.parse(path.getFirst());
    int rateSlot = readLimiter.requireWithinRate(channel);
    Backends.Zone zone = backends.getZone(channel.zone());
    Supplier<Backend> selector =
        HISTORY_READS.contains(name) ? selectHistory(zone, request.query()) : zone::replicas;
    Class<?> type = READ_TYPES.get(name);
    if (type == null) {
      forward(exchange, selector);
      return;
    }
    boolean acceptsBinary = BatchFormat.CONTENT_TYPE.equals(request.headers().get("accept"));
    Map<String, String> headers = selectHeaders(request);
    headers.put("accept", BatchFormat.CONTENT_TYPE);
    front.fetch(
        selector,
        new HttpRequest("GET", request.path(), request.query(), headers, Bytes.EMPTY),
        new JsonReply<>(exchange)
            .continueWith(
                part -> {
                  // Only authorized reads count, so that a stranger cannot use up the limit.
                  readLimiter.recordRequest(rateSlot);
                  Map<String, String> labels = TunnelTopics.Field.toMap(part.headers());
                  byte[] body = part.body().array();
                  if (!acceptsBinary) {
                    labels.put("content-type", "application/json");
                    body =
                        BinaryRead.readValue(part.body(), in -> JsonTranscoder.transcode(type, in));
                  }
                  exchange.respond(200, labels, body);
                }));
  }

  /** The watchtowers serve history to a reader who accepts stale data, and for a silent zone. */
  private static Supplier<Backend> selectHistory(Backends.Zone zone, Map<String, String> query) {
    String index = query.get("watchtower");
    if (index != null) {
      Backend chosen =
          zone.eachWatchtower()
              .get((int) Ranges.parse("watchtower", index, 0, Topology.WATCHTOWERS_PER_ZONE - 1));
      return () -> chosen;
    }
    boolean acceptsStale = "stale".equals(query.get("consistency"));
    return () -> acceptsStale || !zone.session().isCurrent() ? zone.watchtowers() : zone.replicas();
  }

  private void openStream(HttpExchange exchange, Address channel, ChainName chain) {
    HttpRequest request = exchange.getRequest();
    long from = PageQuery.parsePositive(request, "from", 1, Long.MAX_VALUE / 2);
    Backends.Zone zone = backends.getZone(channel.zone());
    ReadAuthorization token = ReadAuthorization.fromHeader(request.headers().get("authorization"));
    token.requireChannel(networkId, channel); // The leader checks the rest, by its group's time.
    ChainStream.reserveSlot(exchange);
    new GatewayStream(streams, exchange, front, zone, chain, from, token, loop.currentTimeMillis())
        .start(loop);
  }

  private void forward(HttpExchange exchange, Supplier<Backend> selector) {
    HttpRequest request = exchange.getRequest();
    front.send(
        selector,
        new HttpRequest(
            request.method(),
            request.path(),
            request.query(),
            selectHeaders(request),
            exchange.takeBody()),
        new Relay(exchange));
  }

  private static Map<String, String> selectHeaders(HttpRequest request) {
    Map<String, String> headers = new TreeMap<>();
    for (String name : FORWARDED_HEADERS) {
      String value = request.headers().get(name);
      if (value != null) {
        headers.put(name, value);
      }
    }
    return headers;
  }
}
