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
import java.util.ArrayList;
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
    List<ZoneContext> zones) {

  public static GroupContext create(
      Environment env,
      Genesis genesis,
      Topology topology,
      ZoneOptions options,
      ZoneKeys keys,
      Supplier<Permissions> permissions,
      ServerLatency server,
      Clients clients) {
    List<Integer> zones = topology.getGroup(env.network().getLocalNode().zone());
    LedgerClient ledger = new LedgerClient(env, genesis);
    RegistryStore registryStore = new RegistryStore(env, genesis);
    Map<Integer, NodeId> peerLeaders = new HashMap<>();

    ReleaseJournal journal = new ReleaseJournal(env, genesis.computeNetworkId(), topology);
    RouteMonitor routes = new RouteMonitor(env, topology);
    List<ZoneContext> contexts = new ArrayList<>();
    for (int zone : zones) {
      Environment zoneEnv = zones.size() == 1 ? env : createZoneEnvironment(env, zone);
      contexts.add(
          new ZoneContext(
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
              routes));
    }
    Map<Integer, WatchtowerClient> watchtowers = new TreeMap<>();
    contexts.forEach(context -> watchtowers.put(context.getZone(), context.watchtowers()));
    JournalBackfill.start(env.loop(), journal, watchtowers, ledger::getHead);
    Keyring keyring = new Keyring(genesis, registryStore.getHead(), zones, keys);
    return new GroupContext(
        env, genesis, topology, options, ledger, registryStore, keyring, server, contexts);
  }

  public int getFirstZone() {
    return zones.getFirst().getZone();
  }

  public List<Integer> listZones() {
    return zones.stream().map(ZoneContext::getZone).toList();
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
