package io.nereid.watchtower.history;

import io.nereid.ledger.LedgerNode;
import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import io.nereid.watchtower.acceptor.AcceptorEnvironment;
import io.nereid.watchtower.history.endpoint.PublicReader;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.watchtower.history.read.ArchiveStatus;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.history.read.ZoneHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A ledger, three watchtowers with tiny buffers, and the replicas of two scripted zones. */
final class StoreFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(20);
  static final Duration CHALLENGE_WINDOW = Duration.ofSeconds(15);
  static final int CHANNEL_COUNT = 6;

  static final StoreOptions OPTIONS =
      new StoreOptions(48, 64 << 10, 96 << 10, 32 << 10, 2, 64 << 10);

  static final StoreOptions UNTRIMMED_OPTIONS =
      new StoreOptions(48, 64 << 10, 96 << 10, 32 << 10, 1_000, 64 << 10);

  /** One leadership. */
  final class Leader {
    final ScriptedZone zone;
    final Host host;
    final BlockReleaser releaser;
    long releasedHeight;
    boolean confirmsLeadership = true;

    /** Appends the blocks of {@code zone} above {@code releasedHeight}. */
    Leader(ScriptedZone zone, int replica, long releasedHeight) {
      this.zone = zone;
      this.host = simulation.getHost(NodeId.ofReplica(zone.zone, replica));
      this.releasedHeight = releasedHeight;
      this.releaser =
          getClient(zone.zone, replica)
              .startReleasing(
                  zone.zone,
                  zone.getGeneration(),
                  releasedHeight,
                  height -> this.releasedHeight = height,
                  task -> {
                    if (confirmsLeadership) {
                      host.getLoop().execute(task);
                    }
                  });
      for (long height = releasedHeight + 1; height <= zone.getHeight(); height++) {
        releaser.append(zone.getBlock(height));
      }
    }

    void appendBlocks(int count) {
      for (int i = 0; i < count; i++) {
        releaser.append(zone.signPayments(1 + simulation.getRandom().nextInt(3)).getBlock());
      }
    }

    void releaseBlocks(int count) {
      appendBlocks(count);
      simulation.runUntil(() -> releasedHeight == zone.getHeight(), TIMEOUT);
    }

    /** Lets the watchtowers drop the released blocks from their logs. */
    void uploadSnapshot() {
      waitForResult(
          callback ->
              getClient(zone.zone, 0)
                  .uploadSnapshot(
                      zone.zone,
                      releasedHeight,
                      List.of(new byte[1]),
                      () -> callback.accept(true)));
    }

    /** Returns whether a read would be confirmed within a second. */
    boolean tryConfirm() {
      boolean[] confirmed = {false};
      releaser.confirmChain(_ -> confirmed[0] = true);
      return simulation.tryRunUntil(() -> confirmed[0], Duration.ofSeconds(1));
    }
  }

  /** The generation of the key with which each watchtower starts; 1 if absent. */
  final Map<NodeId, Integer> keyGenerations = new HashMap<>();

  /** The topology with which each watchtower starts, if it is not the common one. */
  final Map<NodeId, Topology> topologies = new HashMap<>();

  final Simulation simulation;
  final Genesis genesis;
  final List<SigningKey> zoneKeys;
  final List<ScriptedZone> zones = new ArrayList<>();
  final List<Host> watchtowers = new ArrayList<>();
  final List<List<SignedHeader>> equivocations = new ArrayList<>();

  /** For the next start of a watchtower. */
  StoreOptions options;

  /** For the next start of a watchtower. */
  UnaryOperator<Disk> diskWrapper = disk -> disk;

  private final SigningKey ledgerKey;
  private final SigningKey operatorKey;
  private final Topology topology;
  private final Map<NodeId, WatchtowerClient> clients = new HashMap<>();
  private final Map<NodeId, WatchtowerStore> stores = new HashMap<>();
  private final LedgerClient operatorClient;

  StoreFixture(long seed) {
    this(seed, OPTIONS);
  }

  StoreFixture(long seed, StoreOptions options) {
    this(seed, options, 2);
  }

  StoreFixture(long seed, StoreOptions options, int zoneCount) {
    this.options = options;
    simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    ledgerKey = SigningKey.generate(random);
    operatorKey = SigningKey.generate(random);
    zoneKeys = Stream.generate(() -> SigningKey.generate(random)).limit(zoneCount).toList();
    genesis = createGenesis(ledgerKey, operatorKey, zoneKeys);
    topology = Topologies.create(zoneKeys.size(), 3);
    for (Topology.Node node : topology.nodes()) {
      Host host = simulation.addNode(node, this::startNode);
      if (node.name().role() == NodeId.Role.WATCHTOWER) {
        watchtowers.add(host);
      }
    }
    for (int zone = 0; zone < zoneKeys.size(); zone++) {
      zones.add(new ScriptedZone(genesis, zone, zoneKeys.get(zone), CHANNEL_COUNT, random));
    }
    operatorClient =
        new LedgerClient(simulation.getHost(NodeId.ofReplica(1, 2)).getEnvironment(), genesis);
    operatorClient.followHead(_ -> {});
  }

  static Genesis createGenesis(
      SigningKey ledgerKey, SigningKey operatorKey, List<SigningKey> zoneKeys) {
    return new Genesis(
        Genesis.VERSION,
        "test",
        new Genesis.Currency("TST", 2),
        ledgerKey.getPublicKey(),
        operatorKey.getPublicKey(),
        500,
        (int) CHALLENGE_WINDOW.toMillis() / 500,
        1,
        zoneKeys.stream().map(key -> new Genesis.Zone(key.getPublicKey(), 1_000)).toList(),
        List.of());
  }

  private void startNode(Environment environment) {
    NodeId node = environment.network().getLocalNode();
    switch (node.role()) {
      case LEDGER -> LedgerNode.start(environment, genesis, topology, ledgerKey);
      case ZONE -> clients.put(node, new WatchtowerClient(environment, topology));
      case WATCHTOWER -> {
        LedgerClient ledger = new LedgerClient(environment, genesis);
        WatchtowerStore opened =
            new WatchtowerStore(
                new Environment(
                    environment.loop(),
                    environment.network(),
                    diskWrapper.apply(environment.disk()),
                    environment.router(),
                    environment.metrics()),
                new AcceptorEnvironment(
                    environment.loop(),
                    environment.network(),
                    simulation.getHost(node).createDelayedExecutor()),
                genesis,
                topologies.getOrDefault(node, topology),
                ledger,
                options,
                keyGenerations.getOrDefault(node, 1));
        opened
            .listArchives()
            .getFirst()
            .addEquivocationListener((first, second) -> equivocations.add(List.of(first, second)));
        stores.put(node, opened);
      }
    }
  }

  /**
   * Starts a second process of {@code watchtower} on an empty host, which takes over its address.
   */
  Host startReplacement(int watchtower, int keyGeneration) {
    NodeId node = NodeId.ofWatchtower(watchtower);
    keyGenerations.put(node, keyGeneration);
    Host host = simulation.addSpareHost(node, this::startNode);
    moveAddress(host);
    host.start();
    return host;
  }

  /** Delivers the messages for the node of {@code host} to that host. */
  void moveAddress(Host host) {
    simulation.addZoneNode(topology.getNode(host.getNodeId()), host);
  }

  /** Starts a leader of zone 0, and waits until every watchtower has its first 5 blocks. */
  Leader startLeader() {
    Leader leader = new Leader(zones.getFirst(), 0, 0);
    leader.releaseBlocks(5);
    waitUntilConverged(leader.zone);
    simulation.runFor(Duration.ofMillis(300));
    return leader;
  }

  WatchtowerClient getClient(int zone, int replica) {
    return Objects.requireNonNull(clients.get(NodeId.ofReplica(zone, replica)));
  }

  ZoneArchive getArchive(int watchtower, int zone) {
    return getReader(watchtower, zone).getArchive();
  }

  PublicReader getReader(int watchtower, int zone) {
    return getStore(watchtower).listReaders().get(zone);
  }

  WatchtowerStore getStore(int watchtower) {
    return Objects.requireNonNull(stores.get(NodeId.ofWatchtower(watchtower)));
  }

  ArchiveStatus getStatus(int watchtower) {
    return getArchive(watchtower, 0).getStatus();
  }

  /** Waits until every running watchtower has recovered and serves exactly {@code zone}'s chain. */
  void waitUntilConverged(ScriptedZone zone) {
    simulation.runUntil(
        () ->
            IntStream.range(0, watchtowers.size())
                .filter(index -> watchtowers.get(index).isRunning())
                .mapToObj(index -> getArchive(index, zone.zone).getStatus())
                .allMatch(
                    status ->
                        status.actionableHeight() == zone.getHeight()
                            && !status.recovering()
                            && status.stored().equals(zone.getId(zone.getHeight()))),
        TIMEOUT);
  }

  /** Submits {@code action} for zone 0 until the ledger's head satisfies {@code isApplied}. */
  void submitOrder(OperatorOrder.Action action, Predicate<ZoneAccount> isApplied) {
    submitClaim(
        new OperatorOrder(genesis.computeNetworkId(), 0, action).sign(operatorKey), isApplied);
  }

  void settleBooks(ScriptedZone zone) {
    submitClaim(
        new Claim.Settlement(zone.getBlock(zone.getHeight()).signedHeader(), zone.books.getLast()),
        account -> account.booksHeight() == zone.getHeight());
  }

  private void submitClaim(Claim claim, Predicate<ZoneAccount> isApplied) {
    operatorClient.submit(claim);
    simulation.runUntil(
        () ->
            operatorClient.getHead() instanceof LedgerHead head && isApplied.test(head.getZone(0)),
        TIMEOUT);
    simulation.runFor(Duration.ofMillis(100));
  }

  void retireKey() {
    submitOrder(new OperatorOrder.RetireKey(0), account -> account.keys().getLast().retired());
  }

  /** Registers generation 1 after block {@code cutHeight} of {@code zone}. */
  ScriptedZone registerKey(ScriptedZone zone, long cutHeight) {
    SigningKey key = SigningKey.generate(simulation.getRandom());
    submitOrder(
        new OperatorOrder.RegisterKey(
            1, key.getPublicKey(), cutHeight, zone.getId(cutHeight).hash()),
        account -> account.getGeneration() == 1);
    return zone.fork(genesis, cutHeight, 1, key);
  }

  /** Runs the simulation until {@code call} has passed a result to its callback. */
  <T> Optional<T> waitForResult(Consumer<Consumer<@Nullable T>> call) {
    List<Optional<T>> results = new ArrayList<>();
    call.accept(result -> results.add(Optional.ofNullable(result)));
    simulation.runUntil(() -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }

  <T> Optional<T> read(int watchtower, int zone, Function<ZoneHistory, @Nullable T> query) {
    return waitForResult(callback -> getArchive(watchtower, zone).read(query, callback));
  }
}
