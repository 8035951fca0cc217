package io.nereid.zone;

import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.replication.ServerLatency;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.api.ClientEnvironment;
import io.nereid.zone.api.GroupApi;
import io.nereid.zone.api.KeyApi;
import io.nereid.zone.api.MoveApi;
import io.nereid.zone.leader.GroupLeader;
import io.nereid.zone.leader.LinkUpdate;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.replica.GroupContext;
import io.nereid.zone.replica.GroupReplica;
import io.nereid.zone.replica.ReadinessProbe;
import io.nereid.zone.replica.RecoveryProbe;
import io.nereid.zone.replica.Replica;
import io.nereid.zone.replica.ZoneKeys;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a group of zones. It runs the newest log for which it holds a registered key.
 * Owned by the event loop.
 */
public final class GroupNode {
  private static final Logger LOG = LoggerFactory.getLogger(GroupNode.class);

  /** Which log the data directory holds. The first release stored only the generation. */
  private record CurrentLog(int generation, List<Integer> zones) {}

  private final GroupContext group;
  private final AtomicFile currentLogFile;
  private GroupReplica replica;

  /** From then on, each head from the ledger extends the chain that the group's log follows. */
  private boolean isEpochReported;

  private GroupNode(GroupContext group) {
    this.group = group;
    currentLogFile =
        new AtomicFile(
            group.env().disk(),
            "generation",
            new FileIdentity(group.genesis().computeNetworkId(), "zone-" + group.getFirstZone()));
    replica = startReplica(readLogGeneration());
  }

  /**
   * Starts the replica on the event loop's thread. {@code env} is that of the group's first zone.
   */
  public static GroupNode start(
      Environment env,
      ClientEnvironment clients,
      Genesis genesis,
      Topology topology,
      ZoneOptions options,
      ZoneKeys keys,
      Supplier<Permissions> permissions,
      ServerLatency server) {
    GroupApi api = new GroupApi(env, clients, genesis, topology);
    GroupContext group =
        GroupContext.create(env, genesis, topology, options, keys, permissions, server, api);
    GroupNode node = new GroupNode(group);
    LedgerHead storedHead = group.registryStore().getHead();
    if (storedHead != null) {
      group.ledger().reportStoredHeader(storedHead.signedHeader());
      // The subscription sends only a later head, which may be a block interval away.
      group.ledger().fetchFreshHead(_ -> {});
    }
    group.contexts().listContexts().forEach(zone -> node.serveZone(zone, keys, api));
    api.finishStart();
    group.contexts().setListener(zone -> node.serveZone(zone, keys, api));
    MoveApi.addRoute(group, keys, () -> node.replica);
    if (topology.groups() != null) {
      env.loop().scheduleRepeating(ZoneLimits.TOPOLOGY_PERIOD, () -> node.replica.followTopology());
    }
    env.network().subscribe(LinkUpdate.TOPIC, node::onLinkUpdate);
    ReadinessProbe.start(group, () -> node.replica);
    RecoveryProbe.start(group.getFirstContext(), () -> node.findReplica(group.getFirstZone()));
    group.ledger().followHead(node::onLedgerHead);
    group.registryStore().setPeerHeadListener(node::onPeerHead);
    return node;
  }

  /** Hands the leadership to another replica if this one leads, then runs {@code onDone}. */
  public void prepareShutdown(Runnable onDone) {
    replica.getLog().prepareShutdown(onDone);
  }

  private void serveZone(ZoneContext context, ZoneKeys keys, GroupApi api) {
    int zone = context.getZone();
    Environment env = context.env();

    api.serveZone(context, () -> findReplica(zone), () -> replica.getZone(zone).findMoveRedirect());
    KeyApi.addRoute(env.router(), zone, keys);
    env.metrics()
        .registerHealthCheck(HealthCheck.DIVERGED, () -> replica.getZone(zone).findDivergence());
  }

  /** See {@link Replica#describeMovePhase}. */
  public @Nullable String describeMovePhase(int zone) {
    Replica zoneReplica = replica.findZone(zone);
    return zoneReplica == null ? null : zoneReplica.describeMovePhase();
  }

  /** Returns null unless this replica holds the zone's current key. */
  public @Nullable Replica findReplica(int zone) {
    Replica zoneReplica = replica.getZone(zone);
    return zoneReplica.hasCurrentKey() ? zoneReplica : null;
  }

  private void onLinkUpdate(NodeId sender, LinkUpdate update) {
    if (sender.role() == NodeId.Role.ZONE) {
      group.getFirstContext().peerLeaders().put(sender.zone(), sender);
      GroupLeader leader = replica.getLeader();
      if (leader != null) {
        leader.onLinkUpdate(sender, update);
      }
    }
  }

  private void onLedgerHead(LedgerHead head) {
    group.topology().requireZones(head);
    group.registryStore().onLedgerHead(head, isEpochReported);
    refreshKeys(head);
    replica.onLedgerHead(head);
    if (!isEpochReported && replica.getLog().isCaughtUp() && replica.reportEpochHeaders()) {
      isEpochReported = true;
      group.ledger().fetchFreshHead(fresh -> group.registryStore().onLedgerHead(fresh, true));
    }
  }

  /** Applies only until the ledger's first head, since a leader's zone must be in that head. */
  private void onPeerHead(LedgerHead head) {
    if (group.ledger().getHead() == null) {
      refreshKeys(head);
    }
  }

  private void refreshKeys(LedgerHead head) {
    int logGeneration = group.keyring().refreshKeys(head);
    if (logGeneration > replica.getLogGeneration()) {
      replica.stop();
      writeLogGeneration(logGeneration);
      replica = startReplica(logGeneration);
    }
    replica.onKeysRefreshed();
  }

  private GroupReplica startReplica(int logGeneration) {
    return new GroupReplica(
        group,
        logGeneration,
        discarded -> {
          // A later log may have started while the files were closed.
          if (discarded.equals(replica)) {
            replica = startReplica(logGeneration);
          }
        });
  }

  /** The file is a hint for starting without the ledger, which corrects a missing or old one. */
  private int readLogGeneration() {
    Optional<CurrentLog> stored = Optional.empty();
    try {
      stored = currentLogFile.read().map(createCodec()::decode);
    } catch (CorruptDataException e) {
      LOG.warn("Ignored the corrupt generation file: {}", e.getMessage());
    }
    if (stored.isEmpty()) {
      writeLogGeneration(0);
      return 0;
    } else if (!stored.get().zones.equals(group.listInitialZones())) {
      throw new IllegalArgumentException(
          "%s holds the zones %s, but the topology's group has the zones %s"
              .formatted(group.env().disk(), stored.get().zones, group.listInitialZones()));
    }
    return stored.get().generation;
  }

  private void writeLogGeneration(int generation) {
    currentLogFile.write(
        createCodec().encode(new CurrentLog(generation, group.listInitialZones())));
  }

  private Codec<CurrentLog> createCodec() {
    List<Integer> onlyZone = List.of(group.getFirstZone());
    return Codec.of(CurrentLog.class)
        .withVersion(
            2, Map.of(1, in -> new CurrentLog(Codec.of(Integer.class).read(in), onlyZone)));
  }
}
