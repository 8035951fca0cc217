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
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One ledger, one follower that checks every head that it is sent, and one HTTP client. */
final class LedgerCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(30);

  final Genesis genesis = createGenesis(ZONE_COUNT, WINDOW);
  final Topology topology = Topologies.create(ZONE_COUNT, 3);
  final Simulation simulation;
  final Host ledger;
  final Host wallet;
  final LedgerClient client;
  final NavigableMap<Long, LedgerHeader> headers = new TreeMap<>();

  LedgerCluster(long seed) {
    simulation = new Simulation(seed);
    ledger =
        simulation.addNode(
            topology.getNode(NodeId.LEDGER),
            environment ->
                LedgerNode.start(
                    environment, genesis, topology, LEDGER, genesis.challengeWindow()));
    wallet = simulation.addClient("wallet", _ -> {});
    client =
        new LedgerClient(
            simulation.addNode(topology.getNode(NodeId.ofWatchtower(0)), _ -> {}).getEnvironment(),
            genesis);
    client.followHead(head -> headers.put(head.getHeight(), head.signedHeader().header()));
    waitForBlocks(1);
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
    HttpRequest request = new HttpRequest(method, path, query, Map.of(), new Bytes(body));
    wallet
        .getHttpClient()
        .fetch(
            topology.getNode(NodeId.LEDGER).url(),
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
