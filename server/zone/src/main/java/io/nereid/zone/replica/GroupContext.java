package io.nereid.zone.replica;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.JournalBackfill;
import io.nereid.peer.watchtower.ReleaseJournal;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.core.Genesis;
import io.nereid.replication.ServerLatency;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.metrics.LabeledMetrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.leader.Clients;
import io.nereid.zone.leader.RegistryStore;
import io.nereid.zone.leader.RouteMonitor;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.leader.ZoneMetrics;
import io.nereid.zone.leader.ZoneOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What the zones of a group replica share for the life of its process. */
public record GroupContext(
    Environment env,
    Genesis genesis,
    Topology topology,
    ZoneOptions options,
    LedgerClient ledger,
    RegistryStore registryStore,
    Keyring keyring,
    ServerLatency server,
    ReleaseJournal journal,
    ZoneContexts contexts) {

  public static GroupContext create(
      Environment env,
      Genesis genesis,
      Topology topology,
      ZoneOptions options,
      ZoneKeys keys,
      Supplier<Permissions> permissions,
      ServerLatency server,
      Clients clients) {
    int firstZone = env.network().getLocalNode().zone();
    LedgerClient ledger = new LedgerClient(env, genesis);
    RegistryStore registryStore = new RegistryStore(env, genesis);
    Map<Integer, NodeId> peerLeaders = new HashMap<>();
    ReleaseJournal journal = new ReleaseJournal(env, genesis.computeNetworkId(), topology);
    RouteMonitor routes = new RouteMonitor(env, topology);
    ZoneContexts contexts =
        new ZoneContexts(
            zone -> {
              Environment zoneEnv =
                  topology.groups() == null ? env : createZoneEnvironment(env, zone);
              journal.serveZone(zone);
              return new ZoneContext(
                  zoneEnv,
                  genesis,
                  topology,
                  options,
                  ledger,
                  registryStore,
                  new WatchtowerClient(zoneEnv, topology, journal),
                  new ZoneMetrics(zoneEnv.metrics()),
                  peerLeaders,
                  clients,
                  permissions,
                  routes);
            });
    contexts.getContext(firstZone);
    Supplier<List<Integer>> zones =
        () ->
            env.network().getTopology(topology).getGroup(firstZone).stream()
                .filter(zone -> zone < topology.getZoneCount())
                .toList();
    Keyring keyring = new Keyring(genesis, registryStore.getHead(), zones, keys);
    GroupContext group =
        new GroupContext(
            env,
            genesis,
            topology,
            options,
            ledger,
            registryStore,
            keyring,
            server,
            journal,
            contexts);
    group.startBackfill(ReleaseJournal.INITIAL_BACKFILL, group.listInitialZones());
    return group;
  }

  public int getFirstZone() {
    return env.network().getLocalNode().zone();
  }

  public ZoneContext getFirstContext() {
    return contexts.getContext(getFirstZone());
  }

  /** Returns the zones with which the group's first log started. They name all its logs. */
  public List<Integer> listInitialZones() {
    return topology.listInitialZones(getFirstZone());
  }

  /** Returns the zones that the group may serve by the newest topology. */
  public List<Integer> listServedZones() {
    return env.network().getTopology(topology).listServedZones(getFirstZone()).stream()
        .filter(zone -> zone < topology.getZoneCount())
        .toList();
  }

  /** Copies the recent blocks of {@code zones} into the journal, once for each {@code name}. */
  void startBackfill(String name, List<Integer> zones) {
    Map<Integer, WatchtowerClient> watchtowers = new TreeMap<>();
    zones.forEach(zone -> watchtowers.put(zone, contexts.getContext(zone).watchtowers()));
    JournalBackfill.start(
        env.loop(),
        journal,
        name,
        watchtowers,
        zone -> listServedZones().contains(zone),
        ledger::getHead);
  }

  private static Environment createZoneEnvironment(Environment env, int zone) {
    boolean isFirst = env.network().getLocalNode().zone() == zone;
    return new Environment(
        env.loop(),
        env.network().getZoneView(zone),
        env.disk(),
        isFirst ? env.router() : env.router().createChild(Topology.getPathPrefix(zone)),
        new LabeledMetrics(env.metrics(), "zone", Integer.toString(zone)));
  }
}
