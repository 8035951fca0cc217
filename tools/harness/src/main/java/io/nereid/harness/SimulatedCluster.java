package io.nereid.harness;

import io.nereid.gateway.GatewayNode;
import io.nereid.gateway.GatewayOptions;
import io.nereid.ledger.LedgerNode;
import io.nereid.ledger.LedgerOptions;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.replication.ServerLatency;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.EdgeControl;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import io.nereid.watchtower.WatchtowerNode;
import io.nereid.watchtower.acceptor.AcceptorEnvironment;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.GroupNode;
import io.nereid.zone.api.ClientEnvironment;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.replica.ReplicaKey;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneStateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A ledger, zones and watchtowers, all production code, on one {@link Simulation}. The methods that
 * wait advance its virtual time, so they must be called from outside the simulation's tasks.
 */
public final class SimulatedCluster {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final long TREASURY_BALANCE = 1L << 60;

  /**
   * So that a short run restarts the ledger from a snapshot, and a short fault deposes its leader.
   */
  private static final LedgerOptions LEDGER_OPTIONS =
      new LedgerOptions(200, Duration.ofMillis(400));

  /** The size and genesis parameters of a cluster. */
  public record Options(
      int zoneCount,
      int watchtowerCount,
      int blockIntervalMillis,
      int challengeWindow,
      long bond,
      int gatewayCount,
      int groupSize,
      boolean hasLedgerCopies) {
    public static Options ofZones(int zoneCount) {
      return new Options(zoneCount, 3, 500, 120, 1_000_000_000_000L, 0, 1, false);
    }

    public Options withWatchtowers(int count) {
      return new Options(
          zoneCount,
          count,
          blockIntervalMillis,
          challengeWindow,
          bond,
          gatewayCount,
          groupSize,
          hasLedgerCopies);
    }

    public Options withBlockIntervalMillis(int millis) {
      return new Options(
          zoneCount,
          watchtowerCount,
          millis,
          challengeWindow,
          bond,
          gatewayCount,
          groupSize,
          hasLedgerCopies);
    }

    public Options withChallengeWindow(int blockCount) {
      return new Options(
          zoneCount,
          watchtowerCount,
          blockIntervalMillis,
          blockCount,
          bond,
          gatewayCount,
          groupSize,
          hasLedgerCopies);
    }

    public Options withGateways(int count) {
      return new Options(
          zoneCount,
          watchtowerCount,
          blockIntervalMillis,
          challengeWindow,
          bond,
          count,
          groupSize,
          hasLedgerCopies);
    }

    public Options withBond(long amount) {
      return new Options(
          zoneCount,
          watchtowerCount,
          blockIntervalMillis,
          challengeWindow,
          amount,
          gatewayCount,
          groupSize,
          hasLedgerCopies);
    }

    public Options withLedgerCopies(boolean hasCopies) {
      return new Options(
          zoneCount,
          watchtowerCount,
          blockIntervalMillis,
          challengeWindow,
          bond,
          gatewayCount,
          groupSize,
          hasCopies);
    }

    /** Puts every {@code size} consecutive zones in one group. */
    public Options withGroupSize(int size) {
      return new Options(
          zoneCount,
          watchtowerCount,
          blockIntervalMillis,
          challengeWindow,
          bond,
          gatewayCount,
          size,
          hasLedgerCopies);
    }
  }

  private record GroupKeyId(int group, int zone, int generation) {}

  private final Simulation simulation;
  private final SigningKey treasuryKey;
  private final SigningKey operatorKey;
  private final Genesis genesis;
  private final SigningKey ledgerKey;
  private final ZoneOptions zoneOptions;
  private final StoreOptions storeOptions;
  private Topology topology;
  private final Map<NodeId, Topology> installedTopologies = new HashMap<>();
  private final Map<NodeId, EdgeControl> edges = new HashMap<>();
  private SupportAgents supportAgents = SupportAgents.NONE;
  private Permissions permissions = Permissions.INITIAL;
  private final Host client;
  private final Map<NodeId, GroupNode> groupNodes = new HashMap<>();
  private final Map<NodeId, LedgerNode> ledgerNodes = new HashMap<>();
  private BiConsumer<NodeId, LedgerHead> ledgerHeadListener = (_, _) -> {};
  private boolean hasSignedSeal;
  private final Set<NodeId> upgradedNodes = new HashSet<>();

  /** By zone and generation. Keys are configuration, so they survive the loss of a disk. */
  private final List<Map<Integer, ReplicaKey>> zoneKeys = new ArrayList<>();

  /** What each group holds. The source of a move keeps its copy. */
  private final Map<GroupKeyId, ReplicaKey> groupKeys = new HashMap<>();

  private @Nullable SimulatedMoves moves;

  private final Map<NodeId, WatchtowerCredentials> watchtowerCredentials = new HashMap<>();

  /** Starts every node, without waiting for leaders. */
  public SimulatedCluster(Simulation simulation, Options options) {
    this(simulation, options, ZoneOptions.DEFAULT, StoreOptions.DEFAULT);
  }

  public SimulatedCluster(
      Simulation simulation, Options options, ZoneOptions zoneOptions, StoreOptions storeOptions) {
    this.simulation = simulation;
    RandomGenerator random = simulation.getRandom();
    this.zoneOptions = zoneOptions;
    this.storeOptions = storeOptions;
    ledgerKey = SigningKey.generate(random);
    treasuryKey = SigningKey.generate(random);
    operatorKey = SigningKey.generate(random);
    List<Genesis.Zone> zones = new ArrayList<>();
    for (int zone = 0; zone < options.zoneCount; zone++) {
      SigningKey key = SigningKey.generate(random);
      zoneKeys.add(new HashMap<>(Map.of(0, new ReplicaKey(key, 0))));
      zones.add(new Genesis.Zone(key.getPublicKey(), options.bond));
    }
    genesis =
        new Genesis(
            Genesis.VERSION,
            "simulation",
            new Genesis.Currency("EUR", 2),
            ledgerKey.getPublicKey(),
            operatorKey.getPublicKey(),
            options.blockIntervalMillis,
            options.challengeWindow,
            100,
            zones,
            List.of(
                new Genesis.Account(treasuryKey.getPublicKey(), TREASURY_BALANCE),
                new Genesis.Account(operatorKey.getPublicKey(), TREASURY_BALANCE)));
    topology =
        Topologies.addGateways(
            Topologies.formGroups(
                Topologies.create(options.zoneCount, options.watchtowerCount), options.groupSize),
            options.gatewayCount);
    if (options.hasLedgerCopies) {
      topology = Topologies.addLedgerCopies(topology);
    }
    IntStream.range(0, options.zoneCount).forEach(this::installFirstKey);
    startNodes(List.of());
    client = simulation.addClient("harness", _ -> {});
  }

  /** Starts the nodes that are not {@code known}. Each process reads the topology as it starts. */
  private void startNodes(List<NodeId> known) {
    for (Topology.Node node : topology.listPeers()) {
      if (!known.contains(node.name())) {
        startNode(node);
      }
    }
    for (Topology.Node node : topology.nodes()) {
      if (!known.contains(node.name())) {
        simulation.addZoneNode(node, simulation.getHost(topology.getGroupReplica(node.name())));
      }
    }
  }

  void startNode(Topology.Node node) {
    if (node.name().role() == NodeId.Role.WATCHTOWER) {
      replaceWatchtowerKey(node.name());
    }
    simulation.addNode(
        node,
        process -> {
          Environment env =
              switch (node.name().role()) {
                case GATEWAY, ZONE -> createCoreEnvironment(process);
                case LEDGER, WATCHTOWER -> process;
              };

          Topology installed =
              moves == null
                  ? installedTopologies.getOrDefault(node.name(), topology)
                  : moves.startGossip(env);
          switch (node.name().role()) {
            case GATEWAY ->
                GatewayNode.start(
                        env,
                        genesis,
                        installed,
                        GatewayOptions.DEFAULT,
                        () -> true,
                        edges.getOrDefault(node.name(), EdgeControl.IDLE))
                    .addFront(env.loop(), process.router());
            case LEDGER -> startLedger(env, installed);
            case WATCHTOWER ->
                WatchtowerNode.start(
                    env,
                    new AcceptorEnvironment(
                        env.loop(),
                        env.network(),
                        simulation.getHost(node.name()).createDelayedExecutor()),
                    genesis,
                    installed,
                    storeOptions,
                    Objects.requireNonNull(watchtowerCredentials.get(node.name())),
                    () -> supportAgents,
                    () -> permissions);
            case ZONE ->
                groupNodes.put(
                    node.name(),
                    GroupNode.start(
                        env,
                        new ClientEnvironment(
                            env.loop(),
                            env.network(),
                            process.router(),
                            simulation.getHost(node.name()).createDelayedExecutor(),
                            simulation.getHost(node.name()).createDelayedExecutor()),
                        genesis,
                        installed,
                        getZoneOptions(node.name()),
                        (zone, generation) ->
                            groupKeys.get(new GroupKeyId(node.name().zone(), zone, generation)),
                        () -> permissions,
                        new ServerLatency()));
          }
        });
  }

  private void startLedger(Environment env, Topology installed) {
    NodeId node = env.network().getLocalNode();
    LedgerNode ledger =
        LedgerNode.start(
            env, genesis, installed, ledgerKey, getFallbackWindow(node), LEDGER_OPTIONS);
    // The previous process may have stopped between the write of a head and its listeners.
    Optional.ofNullable(ledger.findHead()).ifPresent(this::recordSeal);
    ledger.addHeadListener(
        head -> {
          recordSeal(head);
          ledgerHeadListener.accept(node, head);
        });
    ledgerNodes.put(node, ledger);
  }

  private void recordSeal(LedgerHead head) {
    hasSignedSeal |= IntStream.range(0, head.getZoneCount()).anyMatch(head::isSealed);
  }

  /** Returns whether any copy of the ledger has signed a head in which a zone is sealed. */
  public boolean hasSignedSeal() {
    return hasSignedSeal;
  }

  /** Passes to {@code listener} each head that any copy of the ledger has signed and stored. */
  public void setLedgerHeadListener(BiConsumer<NodeId, LedgerHead> listener) {
    ledgerHeadListener = listener;
  }

  /** Lists two more copies and starts them. The ledger joins them once it restarts. */
  public void addLedgerCopies() {
    List<NodeId> known = topology.listNames();
    topology = Topologies.addLedgerCopies(topology);
    startNodes(known);
  }

  public List<Host> listLedgerHosts() {
    return topology.listNames(NodeId.Role.LEDGER).stream().map(simulation::getHost).toList();
  }

  /**
   * The client loop of a gateway or a replica forwards some paths to its core. With one router for
   * both, a path that the core lacks would be forwarded again without end.
   */
  private static Environment createCoreEnvironment(Environment process) {
    return new Environment(
        process.loop(), process.network(), process.disk(), new Router(), process.metrics());
  }

  /**
   * Returns the state of {@code zone} in the running {@code replica}, so that a test can damage it.
   */
  public ZoneStateMachine getMachine(Host replica, int zone) {
    GroupNode node = Objects.requireNonNull(groupNodes.get(replica.getNodeId()));
    return Objects.requireNonNull(Objects.requireNonNull(node.findReplica(zone)).getMachine());
  }

  /** Returns the phase of the last move of {@code zone} that {@code groupReplica} has applied. */
  public @Nullable String findMovePhase(NodeId groupReplica, int zone) {
    return Objects.requireNonNull(groupNodes.get(groupReplica)).describeMovePhase(zone);
  }

  /** Starts what SIGTERM does to the running {@code replica}, which stops when that is done. */
  public void shutDownReplica(Host replica) {
    NodeId node = replica.getNodeId();
    Consumer<Runnable> shutdown =
        node.role() == NodeId.Role.LEDGER
            ? Objects.requireNonNull(ledgerNodes.get(node))::prepareShutdown
            : Objects.requireNonNull(groupNodes.get(node))::prepareShutdown;
    EventLoop loop = replica.getLoop();
    loop.execute(() -> shutdown.accept(() -> loop.execute(replica::crash)));
  }

  /** Lists one more zone and starts its replicas. The other nodes learn of it as they restart. */
  public int addZone() {
    int zone = topology.getZoneCount();
    List<NodeId> known = topology.listNames();
    topology = Topologies.addZone(topology);
    zoneKeys.add(
        new HashMap<>(Map.of(0, new ReplicaKey(SigningKey.generate(simulation.getRandom()), 0))));
    installFirstKey(zone);
    watchtowerCredentials.replaceAll(
        (node, prior) ->
            prior.withSlots(genesis.computeNetworkId(), operatorKey, topology.getSlots(node)));
    startNodes(known);
    return zone;
  }

  /** Gives the next process of {@code node} a topology that differs in the zones' watchtowers. */
  public void installTopology(NodeId node, Topology next) {
    installedTopologies.put(node, next);
    watchtowerCredentials.computeIfPresent(
        node,
        (_, prior) ->
            prior.withSlots(genesis.computeNetworkId(), operatorKey, next.getSlots(node)));
  }

  /** Gives {@code gateway} the state of its listeners, from its next start. */
  public void setEdge(NodeId gateway, EdgeControl edge) {
    edges.put(gateway, edge);
  }

  /**
   * Restarts every node with the topology's gossip and the fetch of revocations. A move needs them.
   */
  public SimulatedMoves enableGossip() {
    SimulatedMoves enabled = new SimulatedMoves(this);
    moves = enabled;
    topology.listPeerNames().forEach(node -> simulation.getHost(node).restart());
    return enabled;
  }

  /** Returns the nodes that have a host of their own. */
  public List<NodeId> listPeers() {
    return moves == null ? topology.listPeerNames() : moves.listPeers();
  }

  void setTopology(Topology next) {
    topology = next;
    for (Topology.Node node : next.nodes()) {
      simulation.addZoneNode(
          node, simulation.getHost(next.getGroupReplica(node.name()).toString()));
    }
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns the key of a ledger account that holds 2^60 minor units. */
  public SigningKey getTreasuryKey() {
    return treasuryKey;
  }

  /** Replaces the {@code support.json} of every watchtower. */
  public void setSupportAgents(SupportAgents agents) {
    supportAgents = agents;
  }

  public Permissions getPermissions() {
    return permissions;
  }

  /** Gives every node the {@code permissions} of a new revision of the topology. */
  public void setPermissions(Permissions permissions) {
    this.permissions = permissions;
  }

  public SigningKey getOperatorKey() {
    return operatorKey;
  }

  public SigningKey getZoneKey(int zone, int generation) {
    return Objects.requireNonNull(zoneKeys.get(zone).get(generation)).signingKey();
  }

  /** Gives the zone's replicas a key. In a group of one zone it starts a new log. */
  public void installZoneKey(int zone, int generation, SigningKey key) {
    boolean isAlone = topology.getGroup(zone).size() == 1;
    installZoneKey(
        zone, generation, new ReplicaKey(key, isAlone ? generation : getLogGeneration(zone)));
  }

  public void installZoneKey(int zone, int generation, ReplicaKey key) {
    zoneKeys.get(zone).put(generation, key);
    groupKeys.put(new GroupKeyId(topology.getGroup(zone).getFirst(), zone, generation), key);
  }

  private void installFirstKey(int zone) {
    installZoneKey(zone, 0, new ReplicaKey(getZoneKey(zone, 0), 0));
  }

  /** Returns the newest log of the group of {@code zone} that an installed key names. */
  public int getLogGeneration(int zone) {
    return groupKeys.entrySet().stream()
        .filter(key -> key.getKey().group == topology.getGroup(zone).getFirst())
        .mapToInt(key -> key.getValue().logGeneration())
        .max()
        .orElseThrow();
  }

  public SigningKey getWatchtowerKey(NodeId watchtower) {
    return Objects.requireNonNull(watchtowerCredentials.get(watchtower)).toSigningKey();
  }

  /** Gives the next process of {@code watchtower} a key of the next generation. */
  public void replaceWatchtowerKey(NodeId watchtower) {
    WatchtowerCredentials prior = watchtowerCredentials.get(watchtower);
    watchtowerCredentials.put(
        watchtower,
        WatchtowerCredentials.create(
            genesis.computeNetworkId(),
            operatorKey,
            topology.getSlots(watchtower),
            prior == null ? 1 : prior.generation() + 1,
            simulation.getRandom()));
  }

  /** Gives the next process of {@code node} the newest zone rules, or a longer fallback window. */
  public void upgradeNode(NodeId node) {
    upgradedNodes.add(node);
  }

  public ZoneOptions getZoneOptions(NodeId replica) {
    return upgradedNodes.contains(replica)
        ? zoneOptions.withMaxRules(ExecutionRules.LATEST)
        : zoneOptions;
  }

  /** Returns how many blocks a sealed zone waits for attestations. */
  public long getFallbackWindow() {
    return getFallbackWindow(NodeId.LEDGER);
  }

  private long getFallbackWindow(NodeId ledger) {
    return 2L * genesis.challengeWindow() + (upgradedNodes.contains(ledger) ? 4 : 0);
  }

  public List<Host> listReplicas(int zone) {
    return NodeId.listReplicas(topology.getGroup(zone).getFirst()).stream()
        .map(simulation::getHost)
        .toList();
  }

  public List<Host> listWatchtowers(int zone) {
    return topology.getWatchtowers(zone).stream().map(simulation::getHost).toList();
  }

  /** Returns the host from which this class sends its requests. */
  public Host getClientHost() {
    return client;
  }

  /** Starts a request; the result completes exceptionally if the exchange fails. */
  public CompletableFuture<HttpResponse> send(NodeId node, HttpRequest request, Duration timeout) {
    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    client
        .getHttpClient()
        .fetch(
            topology.getNode(node).url(),
            request,
            timeout,
            response::complete,
            response::completeExceptionally);
    return response;
  }

  /** Runs the simulation until {@code result} is complete, and returns its value. */
  public <T> T await(CompletableFuture<T> result) {
    simulation.runUntil(result::isDone, TIMEOUT);
    return result.join();
  }

  public HttpResponse fetch(NodeId node, HttpRequest request) {
    return await(send(node, request, Duration.ofSeconds(10)));
  }

  /** Runs the simulation until {@code probe}, which may itself wait, yields a value. */
  public <T> T pollUntil(String description, Duration timeout, Supplier<Optional<T>> probe) {
    Duration deadline = simulation.getElapsedTime().plus(timeout);
    for (Optional<T> value = probe.get(); ; value = probe.get()) {
      if (value.isPresent()) {
        return value.get();
      }
      if (simulation.getElapsedTime().compareTo(deadline) > 0) {
        throw new AssertionError(
            "timeout of "
                + timeout
                + " waiting for "
                + description
                + ", seed "
                + simulation.getSeed());
      }
      simulation.runFor(POLL_INTERVAL);
    }
  }

  /** Returns a replica of {@code zone} that says that it leads. */
  public NodeId waitForLeader(int zone) {
    return pollUntil(
        "a leader of zone " + zone,
        TIMEOUT,
        () ->
            NodeId.listReplicas(zone).stream()
                .filter(replica -> findStatus(replica).filter(ReplicaStatus::leader).isPresent())
                .findFirst());
  }

  public Optional<ReplicaStatus> findStatus(NodeId replica) {
    return await(
        send(replica, HttpRequest.ofGet("/v1/status"), Duration.ofMillis(50))
            .handle(
                (response, _) ->
                    Optional.ofNullable(response)
                        .map(answer -> answer.decodeJson(ReplicaStatus.class))));
  }

  /** Submits {@code claim} until the ledger reports that it has taken effect. */
  public void submitClaim(Claim claim) {
    pollUntil(
        "the inclusion of " + claim,
        TIMEOUT,
        () ->
            Optional.of(fetch(NodeId.LEDGER, createPost("/v1/claims", claim)))
                .filter(
                    response ->
                        response.status() == 200
                            && response.decodeJson(ClaimResult.class).status()
                                == ClaimResult.Status.DONE));
  }

  /** Deposits from the treasury, and waits until the zone has consumed that ledger block. */
  public void deposit(Address channel, long amount) {
    submitClaim(
        new DepositOrder(
                genesis.computeNetworkId(),
                treasuryKey.getPublicKey(),
                channel,
                amount,
                Hash.generate(simulation.getRandom()))
            .sign(treasuryKey));
    long height =
        fetch(NodeId.LEDGER, HttpRequest.ofGet("/v1/ledger/head"))
                .decodeJson(LedgerHead.class)
                .getHeight()
            + 1;
    pollUntil(
        "ledger block " + height + " in zone " + channel.zone(),
        TIMEOUT,
        () ->
            findStatus(waitForLeader(channel.zone()))
                .filter(status -> status.ledgerHeight() >= height));
  }

  public static HttpRequest createPost(String path, Object body) {
    return new HttpRequest(
        "POST",
        path,
        Map.of(),
        Map.of("content-type", "application/json"),
        new Bytes(Json.encode(body)));
  }
}
