package io.nereid.cluster;

import io.nereid.cluster.deploy.GroupLayout;
import io.nereid.cluster.deploy.JvmOptions;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a {@link LocalCluster}. A resumed cluster keeps its genesis and ports, and uses
 * only {@code fallbackWindow}, {@code jvmOptions} and {@code peerRouter}.
 *
 * @param serverCount the zone servers; with 0 each replica is a process
 * @param hotZones the zones that get a group of their own on the servers
 * @param ledgerCount 1, or 3 for a ledger with copies
 * @param fallbackWindow in ledger blocks; null keeps the stored one, or the default of 7 days
 * @param basePort the first of two consecutive ports per node, and three per gateway; 0 picks free
 *     ones
 * @param tls whether the HTTP ports serve HTTPS, as in a deployment; peers always use TLS
 * @param jvmOptions the options that follow a node's own, and so override them
 */
public record ClusterOptions(
    int zoneCount,
    int watchtowerCount,
    int gatewayCount,
    int serverCount,
    List<Integer> hotZones,
    int ledgerCount,
    Duration blockInterval,
    int challengeWindow,
    @Nullable Long fallbackWindow,
    long bond,
    int basePort,
    boolean tls,
    Function<NodeId, List<String>> jvmOptions,
    PeerRouter peerRouter) {
  /** The initial balance of the treasury's ledger account, in minor units. */
  public static final long TREASURY_BALANCE = 1_000_000_000_000_000_000L;

  /** Covers the funding of a whole benchmark from one zone, between two books claims. */
  private static final long DEFAULT_BOND = 1_000_000_000_000_000L;

  private static final int PORTS_PER_NODE = 2;
  private static final int PORTS_PER_GATEWAY = 3;
  private static final String HOST = "127.0.0.1";

  /**
   * On fewer cores, the optimizing compilers of ten JVMs and the profiling code that feeds them
   * take more CPU time than they save, for minutes after a start (journal/start-up.md).
   */
  private static final int MIN_CORES_FOR_OPTIMIZING_COMPILER = 4;

  /**
   * C1 compiles a method after 8 calls and C2 after 24, however long their queues are. That halves
   * the latency of a new, idle cluster. It is not the default because it doubles the CPU time of a
   * start and delays a restart by over a second (journal/idle-latency.md).
   */
  private static final List<String> EAGER_COMPILER_OPTIONS =
      JvmOptions.readSharedOptions("eager-compilation");

  /** Each node has two C2 threads, which are then busy for its first seconds. */
  private static final int MIN_CORES_PER_NODE_FOR_EAGER_COMPILER = 2;

  /** Gives each node its own view of the topology, for example through TCP proxies. */
  public interface PeerRouter {
    /**
     * Returns the loopback port that {@code source} dials for {@code destination}. A connection
     * carries both directions, and either node may have dialled it.
     */
    int getPeerPort(NodeId source, Topology.Node destination);
  }

  public ClusterOptions {
    Ranges.require("zone count", zoneCount, 1, Genesis.MAX_ZONES);
    Ranges.require("watchtower count", watchtowerCount, 3, 3L * Genesis.MAX_ZONES);
    Ranges.require("gateway count", gatewayCount, 0, 1_000);
    Ranges.require("block interval in ms", blockInterval.toMillis(), 1, Integer.MAX_VALUE);
    Ranges.require(
        "base port",
        basePort,
        0,
        65_536
            - countPorts(
                ledgerCount + watchtowerCount,
                countGroups(zoneCount, serverCount, hotZones),
                gatewayCount));
  }

  /** Returns the production defaults, with three watchtowers and the JIT mode for this machine. */
  public static ClusterOptions ofZones(int zoneCount) {
    List<String> compilerOptions =
        Runtime.getRuntime().availableProcessors() < MIN_CORES_FOR_OPTIMIZING_COMPILER
            ? List.of("-XX:TieredStopAtLevel=1", "-XX:CompilerThreadPriority=0")
            : List.of();
    return new ClusterOptions(
        zoneCount,
        3,
        0,
        0,
        List.of(),
        1,
        Duration.ofMillis(Genesis.DEFAULT_BLOCK_INTERVAL_MILLIS),
        Genesis.DEFAULT_CHALLENGE_WINDOW,
        null,
        DEFAULT_BOND,
        0,
        false,
        _ -> compilerOptions,
        (_, destination) -> destination.peerPort());
  }

  public ClusterOptions withWatchtowers(int count) {
    return modify(copy -> copy.watchtowerCount = count);
  }

  public ClusterOptions withGateways(int count) {
    return modify(copy -> copy.gatewayCount = count);
  }

  public ClusterOptions withServers(int count, List<Integer> zonesWithOwnGroup) {
    return modify(
        copy -> {
          copy.serverCount = count;
          copy.hotZones = zonesWithOwnGroup;
        });
  }

  public ClusterOptions withLedgerCopies() {
    return modify(copy -> copy.ledgerCount = NodeId.LEDGER_COPIES.size());
  }

  public ClusterOptions withBlockInterval(Duration interval) {
    return modify(copy -> copy.blockInterval = interval);
  }

  public ClusterOptions withChallengeWindow(int blocks) {
    return modify(copy -> copy.challengeWindow = blocks);
  }

  public ClusterOptions withFallbackWindow(long blocks) {
    return modify(copy -> copy.fallbackWindow = blocks);
  }

  public ClusterOptions withBond(long amount) {
    return modify(copy -> copy.bond = amount);
  }

  public ClusterOptions withBasePort(int port) {
    return modify(copy -> copy.basePort = port);
  }

  public ClusterOptions withTls(boolean isEnabled) {
    return modify(copy -> copy.tls = isEnabled);
  }

  /** Replaces the JIT mode of {@link #ofZones} too, so a benchmark measures the production one. */
  public ClusterOptions withJvmOptions(Function<NodeId, List<String>> options) {
    return modify(copy -> copy.jvmOptions = options);
  }

  /**
   * Selects eager JIT compilation if {@code coreCount} is enough for the nodes. It suits a cluster
   * whose traffic is too light to reach the usual thresholds.
   */
  public ClusterOptions withEagerCompilation(int coreCount) {
    int replicaProcessCount = serverCount > 0 ? serverCount : NodeId.REPLICAS_PER_ZONE * zoneCount;
    return coreCount
            < MIN_CORES_PER_NODE_FOR_EAGER_COMPILER
                * (ledgerCount + watchtowerCount + replicaProcessCount)
        ? this
        : withJvmOptions(_ -> EAGER_COMPILER_OPTIONS);
  }

  public ClusterOptions withPeerRouter(PeerRouter router) {
    return modify(copy -> copy.peerRouter = router);
  }

  /** Returns the network on loopback ports, which this call reserves if {@code basePort} is 0. */
  public NetworkSpec createSpec() {
    int portCount =
        countPorts(
            ledgerCount + watchtowerCount,
            countGroups(zoneCount, serverCount, hotZones),
            gatewayCount);
    AtomicInteger nextPort =
        new AtomicInteger(basePort != 0 ? basePort : FreePorts.findRange(portCount));
    IntFunction<NetworkSpec.Machine> takePorts =
        count -> {
          int port = nextPort.getAndAdd(count);
          Integer streamPort = count == PORTS_PER_GATEWAY ? port + 2 : null;
          return new NetworkSpec.Machine(HOST, port + 1, port, streamPort);
        };
    IntFunction<List<NetworkSpec.Machine>> takeMachines =
        count -> IntStream.range(0, count).mapToObj(_ -> takePorts.apply(PORTS_PER_NODE)).toList();
    List<NetworkSpec.Machine> ledger = takeMachines.apply(ledgerCount);
    List<NetworkSpec.Machine> watchtowers = takeMachines.apply(watchtowerCount);
    List<NetworkSpec.Zone> zones =
        IntStream.range(0, zoneCount)
            .mapToObj(
                _ ->
                    new NetworkSpec.Zone(
                        serverCount > 0 ? null : takeMachines.apply(NodeId.REPLICAS_PER_ZONE),
                        null,
                        null))
            .toList();
    List<NetworkSpec.Machine> servers = null;
    if (serverCount > 0) {
      GroupLayout layout = GroupLayout.create(zoneCount, serverCount, hotZones);
      servers =
          IntStream.range(0, serverCount)
              .mapToObj(
                  server -> takePorts.apply(PORTS_PER_NODE * layout.listReplicas(server).size()))
              .toList();
    }
    return new NetworkSpec(
        "local",
        new Genesis.Currency("USD", 2),
        TREASURY_BALANCE,
        bond,
        Math.toIntExact(blockInterval.toMillis()),
        challengeWindow,
        fallbackWindow,
        null,
        tls,
        ledger,
        watchtowers,
        zones,
        IntStream.range(0, gatewayCount).mapToObj(_ -> takePorts.apply(PORTS_PER_GATEWAY)).toList(),
        null,
        null,
        servers,
        null,
        servers == null ? null : hotZones);
  }

  private ClusterOptions modify(Consumer<MutableCopy> change) {
    MutableCopy copy = new MutableCopy();
    change.accept(copy);
    return new ClusterOptions(
        zoneCount,
        copy.watchtowerCount,
        copy.gatewayCount,
        copy.serverCount,
        copy.hotZones,
        copy.ledgerCount,
        copy.blockInterval,
        copy.challengeWindow,
        copy.fallbackWindow,
        copy.bond,
        copy.basePort,
        copy.tls,
        copy.jvmOptions,
        copy.peerRouter);
  }

  private final class MutableCopy {
    int watchtowerCount = watchtowerCount();
    int gatewayCount = gatewayCount();
    int serverCount = serverCount();
    List<Integer> hotZones = hotZones();
    int ledgerCount = ledgerCount();
    Duration blockInterval = blockInterval();
    int challengeWindow = challengeWindow();
    @Nullable Long fallbackWindow = fallbackWindow();
    long bond = bond();
    int basePort = basePort();
    boolean tls = tls();
    Function<NodeId, List<String>> jvmOptions = jvmOptions();
    PeerRouter peerRouter = peerRouter();
  }

  private static int countPorts(int otherNodeCount, int groupCount, int gatewayCount) {
    return PORTS_PER_NODE * (otherNodeCount + NodeId.REPLICAS_PER_ZONE * groupCount)
        + PORTS_PER_GATEWAY * gatewayCount;
  }

  private static int countGroups(int zoneCount, int serverCount, List<Integer> hotZones) {
    return serverCount == 0
        ? zoneCount
        : GroupLayout.create(zoneCount, serverCount, hotZones).groups().size();
  }
}
