package io.nereid.gateway;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.peer.watchtower.PageReader;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Every node, as a gateway reaches it. The getters are thread-safe, and what they return is owned
 * by the core loop.
 */
final class Backends {
  private static final Duration TICK_PERIOD = Duration.ofMillis(100);

  /** The nodes that answer for one zone. */
  record Zone(
      Backend replicas,
      ZoneLeader leader,
      GroupSession session,
      Backend watchtowers,
      List<Backend> eachWatchtower) {}

  private final List<Backend> all = new ArrayList<>();
  private final List<GroupSession> sessions = new ArrayList<>();
  private final List<Zone> zones;
  private final EventLoop loop;
  private final Calls calls;
  private final PageReader pages;
  private final Backend ledger;
  private final Backend ledgerHead;
  private final Backend ledgerFollowers;
  private final Backend watchtowers;

  Backends(Environment env, Topology topology) {
    this.loop = env.loop();
    this.calls = new Calls(env, this::onNotice);
    this.pages = new PageReader(env, topology);
    List<NodeId> pool = topology.listNames(NodeId.Role.WATCHTOWER);
    ledger = add("the ledger", env.network().listLedgerNodes(), 0, Backend.Timing.LEDGER);
    ledgerHead = add("the ledger", env.network().listLedgerNodes(), 0, Backend.Timing.BRIEF);
    ledgerFollowers = add("the watchtowers", pool, 0, Backend.Timing.ANY_NODE);
    watchtowers = add("the watchtowers", pool, 0, Backend.Timing.LONG);
    Map<Integer, Zone> zonesByIndex = new TreeMap<>();
    topology.listGroups().forEach(group -> addGroup(topology, group, zonesByIndex));
    zones = List.copyOf(zonesByIndex.values());
    loop.scheduleRepeating(
        TICK_PERIOD,
        () -> {
          List<NodeId> ledgerNodes = env.network().listLedgerNodes();
          ledger.addNodes(ledgerNodes);
          ledgerHead.addNodes(ledgerNodes);
          sessions.forEach(GroupSession::onTick);
          all.forEach(Backend::onTick);
        });
  }

  Zone getZone(int zone) {
    if (zone < 0 || zone >= zones.size()) {
      throw new ApiException(
          ErrorCode.WRONG_ZONE, "zone is " + zone + ", expected 0 to " + (zones.size() - 1));
    }
    return zones.get(zone);
  }

  List<Zone> listZones() {
    return zones;
  }

  int countSubscribers() {
    return sessions.stream().mapToInt(GroupSession::countSubscribers).sum();
  }

  PageReader getPages() {
    return pages;
  }

  Backend getLedger() {
    return ledger;
  }

  /** Returns the ledger with a short timeout, after which a watchtower's copy of its head does. */
  Backend getLedgerHead() {
    return ledgerHead;
  }

  Backend getLedgerFollowers() {
    return ledgerFollowers;
  }

  Backend getWatchtowers() {
    return watchtowers;
  }

  private void addGroup(Topology topology, List<Integer> group, Map<Integer, Zone> zonesByIndex) {
    List<NodeId> nodes = NodeId.listReplicas(group.getFirst());
    Map<Integer, ZoneLeader> leaders = new TreeMap<>();
    GroupSession session = new GroupSession(loop, calls.getOutbox(), nodes, leaders);
    sessions.add(session);
    for (int zone : group) {
      Backend replicas = add("zone " + zone, nodes, zone, Backend.Timing.ZONE);
      ZoneLeader leader = new ZoneLeader(replicas);
      leaders.put(zone, leader);
      List<NodeId> own = topology.getWatchtowers(zone);
      zonesByIndex.put(
          zone,
          new Zone(
              replicas,
              leader,
              session,
              add("the watchtowers of zone " + zone, own, 0, Backend.Timing.WATCHTOWERS),
              own.stream()
                  .map(node -> add(node.toString(), List.of(node), 0, Backend.Timing.WATCHTOWERS))
                  .toList()));
    }
  }

  private void onNotice(NodeId sender, GatewayTopics.Notice notice) {
    if (sender.role() == NodeId.Role.ZONE && sender.zone() < zones.size()) {
      getZone(sender.zone()).session.onNotice(sender, notice);
    }
  }

  private Backend add(String name, List<NodeId> nodes, int zone, Backend.Timing timing) {
    Backend backend = new Backend(name, loop, calls, nodes, zone, timing);
    all.add(backend);
    return backend;
  }
}
