package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.LEDGER;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.ZONE_COUNT;
import static io.nereid.ledger.LedgerFixture.createGenesis;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A ledger, one follower that checks every head that it is sent, and one HTTP client. */
final class LedgerCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(30);

  final Genesis genesis = createGenesis(ZONE_COUNT, WINDOW);
  private final LedgerOptions options;

  /** Every head that any copy has stored. */
  final Set<LedgerHead> signedHeads = new HashSet<>();

  final Simulation simulation;
  final Host ledger;
  final Host wallet;
  final LedgerClient client;
  final NavigableMap<Long, LedgerHeader> headers = new TreeMap<>();

  /** What each ledger process reads at its start. */
  Topology topology;

  /** The copy that gets the HTTP requests. */
  NodeId target = NodeId.LEDGER;

  LedgerCluster(long seed) {
    this(seed, Topologies.create(ZONE_COUNT, 3), LedgerOptions.DEFAULT);
  }

  LedgerCluster(long seed, Topology topology, LedgerOptions options) {
    this.topology = topology;
    this.options = options;
    simulation = new Simulation(seed);
    topology.listNames(NodeId.Role.LEDGER).forEach(this::startCopy);
    ledger = simulation.getHost(NodeId.LEDGER);
    wallet = simulation.addClient("wallet", _ -> {});
    client =
        new LedgerClient(
            simulation.addNode(topology.getNode(NodeId.ofWatchtower(0)), _ -> {}).getEnvironment(),
            genesis);
    client.followHead(head -> headers.put(head.getHeight(), head.signedHeader().header()));
    waitForBlocks(1);
  }

  void startCopy(NodeId copy) {
    simulation.addNode(
        topology.getNode(copy),
        environment ->
            LedgerNode.start(
                    environment, genesis, topology, LEDGER, genesis.challengeWindow(), options)
                .addHeadListener(signedHeads::add));
  }

  void waitForBlocks(long count) {
    long target = (headers.isEmpty() ? 0 : headers.lastKey()) + count;
    simulation.runUntil(() -> headers.ceilingKey(target) != null, TIMEOUT);
  }

  <T> T await(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    simulation.runUntil(() -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }

  void startRequest(
      String method,
      String path,
      Map<String, String> query,
      byte[] body,
      Consumer<HttpResponse> callback) {
    startRequest(new HttpRequest(method, path, query, Map.of(), new Bytes(body)), callback);
  }

  void startRequest(HttpRequest request, Consumer<HttpResponse> callback) {
    wallet
        .getHttpClient()
        .fetch(
            topology.getNode(target).url(),
            request,
            TIMEOUT,
            callback,
            failure -> {
              throw new AssertionError(failure);
            });
  }

  HttpResponse send(String method, String path, Map<String, String> query, byte[] body) {
    return await(callback -> startRequest(method, path, query, body, callback));
  }

  <T> T get(String path, Class<T> type) {
    return send("GET", path, Map.of(), new byte[0]).decodeJson(type);
  }

  ClaimResult post(Claim claim) {
    return send("POST", "/v1/claims", Map.of(), Json.encode(claim)).decodeJson(ClaimResult.class);
  }

  /** Reads the whole chain, and checks its links and that it holds every head that was seen. */
  List<LedgerBlock> readChain() {
    List<LedgerBlock> chain = new ArrayList<>();
    long height = headers.lastKey();
    while (chain.size() < height) {
      chain.addAll(
          this.<List<LedgerBlock>>await(
              callback -> client.fetchBlocks(chain.size() + 1L, callback)));
    }
    Hash priorHash = Hash.ZERO;
    for (LedgerBlock block : chain) {
      LedgerHeader header = block.head().signedHeader().header();
      assertThat(header.priorHash()).isEqualTo(priorHash);
      assertThat(headers.getOrDefault(header.height(), header)).isEqualTo(header);
      priorHash = header.computeHash();
    }
    return chain;
  }
}
