package io.nereid.peer.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopologyGossipTest {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(15);
  private static final NodeId REPLICA = NodeId.ofReplica(0, 0);

  /** Nodes that run only the gossip. Each checks every network that it applies. */
  private static final class Cluster {
    final Simulation simulation;
    final RandomGenerator random;
    final SigningKey operatorKey;
    final List<Host> hosts = new ArrayList<>();
    final Host operator;

    /** What the operator has signed, by revision. */
    final List<ClientConfig> revisions = new ArrayList<>();

    final Map<NodeId, ClientConfig> installed = new HashMap<>();
    final Map<NodeId, ClientConfig> applied = new HashMap<>();
    final Map<NodeId, TopologyGossip> gossips = new HashMap<>();

    Cluster(long seed) {
      simulation = new Simulation(seed);
      random = simulation.getRandom();
      operatorKey = SigningKey.generate(random);
      var key = operatorKey.getPublicKey();
      Genesis genesis =
          new Genesis(
              Genesis.VERSION,
              "test",
              new Genesis.Currency("USD", 2),
              SigningKey.generate(random).getPublicKey(),
              key,
              1_000,
              60,
              1,
              List.of(new Genesis.Zone(SigningKey.generate(random).getPublicKey(), 1)),
              List.of(new Genesis.Account(key, 1)));
      Topology topology = Topologies.addGateways(Topologies.create(3, 4), 3);
      revisions.add(new ClientConfig(genesis, topology, ""));
      topology.nodes().forEach(node -> hosts.add(simulation.addNode(node, this::startNode)));
      operator = simulation.addClient("operator", _ -> {});
    }

    private void startNode(Environment env) {
      NodeId node = env.network().getLocalNode();
      TopologyStore store =
          new TopologyStore(env.disk(), installed.getOrDefault(node, revisions.getFirst()));
      applied.remove(node);
      gossips.put(
          node,
          TopologyGossip.start(
              env,
              store,
              store.readNewest(),
              network -> {
                assertThat(network).as("applied by %s", node).isIn(revisions);
                ClientConfig previous = applied.put(node, network);
                assertThat(network.getRevision())
                    .isGreaterThanOrEqualTo(previous == null ? 0 : previous.getRevision());
              }));
    }

    /** Signs a revision that moves {@link #REPLICA}, and revokes one more certificate. */
    ClientConfig signChange() {
      ClientConfig last = revisions.getLast();
      int revision = revisions.size();
      Topology moved =
          last.topology()
              .withNodes(
                  last.topology().nodes().stream()
                      .map(it -> it.name().equals(REPLICA) ? it.withPeerPort(revision) : it)
                      .toList());
      List<String> serials =
          IntStream.rangeClosed(1, revision).mapToObj(Integer::toHexString).toList();
      revisions.add(last.withTopology(moved).signTopology(operatorKey, serials));
      return revisions.getLast();
    }

    /** Returns later revisions with another key, an edited field, and another network's id. */
    List<SignedTopology> listForgeries() {
      SignedTopology genuine = revisions.getLast().signedTopology();
      Hash networkId = genuine.terms().networkId();
      String json = genuine.terms().json();
      SignedTopology.Terms terms = new SignedTopology.Terms(networkId, 1_000, json);
      return List.of(
          terms.sign(SigningKey.generate(random)),
          new SignedTopology(terms, genuine.signature()),
          new SignedTopology.Terms(Hash.generate(random), 1_000, json).sign(operatorKey));
    }

    /** Returns the HTTP status, or 0 without an answer. */
    int postTopology(NodeId node, SignedTopology topology) {
      CompletableFuture<Integer> status = new CompletableFuture<>();
      operator
          .getHttpClient()
          .fetch(
              revisions.getFirst().topology().getNode(node).url(),
              new HttpRequest(
                  "POST", "/v1/topology", Map.of(), Map.of(), new Bytes(Json.encode(topology))),
              Duration.ofSeconds(1),
              response -> status.complete(response.status()),
              _ -> status.complete(0));
      simulation.runUntil(status::isDone, Duration.ofSeconds(2));
      return status.join();
    }

    void sendUpdate(Host sender, NodeId receiver, SignedTopology topology) {
      sender
          .getEnvironment()
          .network()
          .send(receiver, TopologyGossip.TOPIC, new TopologyGossip.Update(topology));
    }

    Host chooseHost() {
      return hosts.get(random.nextInt(hosts.size()));
    }

    void waitForConvergence() {
      simulation.runUntil(
          () -> applied.values().stream().allMatch(revisions.getLast()::equals),
          CONVERGENCE_TIMEOUT);
      assertThat(applied).hasSameSizeAs(hosts);
    }
  }

  private final Cluster cluster = new Cluster(1);

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 50);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void nodesApplyOnlyRisingSignedRevisionsUnderFaultsAndThenConverge(long seed) {
    Cluster faulty = new Cluster(seed);
    Simulation simulation = faulty.simulation;
    simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.RELIABLE.withLoss(0.2).withDuplication(0.1).withReordering(0.3));
    faulty.signChange();
    for (int step = 0; step < 80; step++) {
      Host host = faulty.chooseHost();
      NodeId other = faulty.chooseHost().getNodeId();
      if (!host.isRunning()) {
        host.start();
      }
      switch (faulty.random.nextInt(8)) {
        case 0 -> faulty.postTopology(host.getNodeId(), faulty.signChange().signedTopology());
        case 1 -> host.losePower();
        case 2 -> {
          host.crash();
          host.getDrive().wipe();
        }
        case 3 -> simulation.getNetwork().isolate(host);
        case 4 -> simulation.getNetwork().heal();
        case 5 -> faulty.listForgeries().forEach(it -> faulty.sendUpdate(host, other, it));
        case 6 -> faulty.sendUpdate(host, other, faulty.revisions.get(1).signedTopology());
        default -> faulty.gossips.get(host.getNodeId()).install(faulty.revisions.getFirst());
      }
      simulation.runFor(Duration.ofMillis(faulty.random.nextInt(500)));
    }

    simulation.getNetwork().heal();
    simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    faulty.hosts.stream().filter(host -> !host.isRunning()).forEach(Host::start);
    // The operator repeats the last command, whose only receiver may have lost it.
    assertThat(faulty.postTopology(NodeId.LEDGER, faulty.revisions.getLast().signedTopology()))
        .isEqualTo(200);
    faulty.waitForConvergence();
  }

  @Test
  void replacementsDirectoryReachesItsQuorumAtOnceAndThenEveryNodeWithoutTheLedger() {
    cluster.simulation.getHost(NodeId.LEDGER).crash();
    cluster.hosts.remove(cluster.simulation.getHost(NodeId.LEDGER));
    cluster.applied.remove(NodeId.LEDGER);
    cluster.installed.put(REPLICA, cluster.signChange());
    cluster.simulation.getHost(REPLICA).restart();

    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(NodeId.listReplicas(0))
        .allSatisfy(
            node ->
                assertThat(cluster.applied.get(node).listRevokedSerials())
                    .containsExactly(BigInteger.ONE));
    cluster.waitForConvergence();
  }

  @Test
  void restartWithTheFirstFilesAndNoPeerKeepsTheRevocations() {
    cluster.postTopology(REPLICA, cluster.signChange().signedTopology());
    cluster.postTopology(REPLICA, cluster.signChange().signedTopology());
    cluster.waitForConvergence();
    cluster.simulation.runFor(Duration.ofSeconds(1));

    cluster.hosts.forEach(Host::losePower);
    for (Host host : cluster.hosts) {
      host.start();
      assertThat(cluster.applied.get(host.getNodeId())).isEqualTo(cluster.revisions.getLast());
      host.crash();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void emptyReplicaFetchesRevocationsBesideAnEmptyWatchtower(long seed) {
    Cluster faulty = new Cluster(seed);
    Simulation simulation = faulty.simulation;
    faulty.postTopology(REPLICA, faulty.signChange().signedTopology());
    faulty.waitForConvergence();
    List<NodeId> watchtowers = faulty.revisions.getLast().topology().getWatchtowers(0);
    Host replica = simulation.getHost(REPLICA);
    Host emptyWatchtower = simulation.getHost(watchtowers.get(faulty.random.nextInt(3)));
    List<Host> emptyHosts = List.of(replica, emptyWatchtower);
    simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.RELIABLE.withLoss(0.2).withDuplication(0.3).withReordering(0.3));
    simulation
        .getNetwork()
        .partition(
            emptyHosts, faulty.hosts.stream().filter(it -> !emptyHosts.contains(it)).toList());
    for (Host host : emptyHosts) {
      host.crash();
      host.getDrive().wipe();
      host.start();
    }
    List<Long> fetchedRevisions = new ArrayList<>();

    faulty
        .gossips
        .get(REPLICA)
        .fetchRevocations(() -> fetchedRevisions.add(faulty.applied.get(REPLICA).getRevision()));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(fetchedRevisions).isEmpty();

    simulation.getNetwork().heal();
    simulation.runFor(CONVERGENCE_TIMEOUT);
    assertThat(fetchedRevisions).containsExactly(1L);
  }

  @Test
  void corruptFileIsFetchedAgain() {
    cluster.postTopology(REPLICA, cluster.signChange().signedTopology());
    cluster.waitForConvergence();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    Host host = cluster.simulation.getHost(REPLICA);
    AtomicFile.replaceFile(host.getDisk(), "topology", new byte[100]);

    host.restart();
    assertThat(cluster.applied.get(REPLICA).getRevision()).isZero();
    cluster.waitForConvergence();
  }

  @Test
  void routeRefusesAForgeryARollbackAndAFork() {
    SignedTopology first = cluster.signChange().signedTopology();
    SignedTopology fork =
        cluster.revisions.getLast().signTopology(cluster.operatorKey, List.of()).signedTopology();
    SignedTopology second = cluster.signChange().signedTopology();

    assertThat(cluster.postTopology(REPLICA, second)).isEqualTo(200);
    assertThat(cluster.postTopology(REPLICA, second)).isEqualTo(200);
    List<SignedTopology> refused = new ArrayList<>(cluster.listForgeries());
    refused.addAll(List.of(first, fork));
    assertThat(refused).allMatch(topology -> cluster.postTopology(REPLICA, topology) == 400);
    cluster.waitForConvergence();
  }
}
