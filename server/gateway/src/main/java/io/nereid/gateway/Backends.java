package io.nereid.gateway;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.peer.watchtower.PageReader;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Every node, as a gateway reaches it. The getters are thread-safe, and what they return is owned
 * by the core loop.
 */
final class Backends {

  /** The nodes that answer for one zone. */
  record Zone(
      Backend replicas,
      ZoneLeader leader,
      ZoneSession session,
      Backend watchtowers,
      List<Backend> eachWatchtower) {}

  private final List<Backend> all = new ArrayList<>();

  /** By the first zone of each group. */
  private final Map<Integer, GroupSession> sessions = new LinkedHashMap<>();

  private final List<Zone> zones;
  private final EventLoop loop;
  private final Calls calls;
  private final PageReader pages;
  private final Backend ledger;
  private final Backend ledgerHead;
  private final Backend ledgerFollowers;
  private final Backend watchtowers;
  private Topology newestTopology;

  Backends(Environment env, Topology topology) {
    this.loop = env.loop();
    this.calls = new Calls(env, this::onNotice);
    this.pages = new PageReader(env, topology);
    List<NodeId> pool = topology.listNames(NodeId.Role.WATCHTOWER);
    ledger = add("the ledger", env.network().listLedgerNodes(), 0, GatewayLimits.LEDGER_TIMING);
    ledgerHead = add("the ledger", env.network().listLedgerNodes(), 0, GatewayLimits.BRIEF_TIMING);
    ledgerFollowers = add("the watchtowers", pool, 0, GatewayLimits.ANY_NODE_TIMING);
    watchtowers = add("the watchtowers", pool, 0, GatewayLimits.LONG_TIMING);
    newestTopology = topology;
    zones =
        IntStream.range(0, topology.getZoneCount())
            .mapToObj(it -> createZone(topology, it))
            .toList();
    followTopology(env.network().getTopology(topology));
    loop.scheduleRepeating(
        GatewayLimits.TICK_PERIOD,
        () -> {
          List<NodeId> ledgerNodes = env.network().listLedgerNodes();
          ledger.addNodes(ledgerNodes);
          ledgerHead.addNodes(ledgerNodes);
          followTopology(env.network().getTopology(topology));
          sessions.values().forEach(GroupSession::onTick);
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
    return sessions.values().stream().mapToInt(GroupSession::countSubscribers).sum();
  }

  Calls getCalls() {
    return calls;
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

  private Zone createZone(Topology topology, int zone) {
    List<GroupSession> candidates = listSessions(zone);
    GroupSession group = candidates.getFirst();
    Backend replicas = add("zone " + zone, group.listReplicas(), zone, GatewayLimits.ZONE_TIMING);
    ZoneLeader leader = new ZoneLeader(replicas);
    List<NodeId> own = topology.getWatchtowers(zone);
    return new Zone(
        replicas,
        leader,
        new ZoneSession(zone, replicas, leader, group),
        add("the watchtowers of zone " + zone, own, 0, GatewayLimits.WATCHTOWERS_TIMING),
        own.stream()
            .map(node -> add(node.toString(), List.of(node), 0, GatewayLimits.WATCHTOWERS_TIMING))
            .toList());
  }

  /** Returns the sessions with the groups that may serve {@code zone}, and starts missing ones. */
  private List<GroupSession> listSessions(int zone) {
    return newestTopology.listServingGroups(zone).stream()
        .map(
            group ->
                sessions.computeIfAbsent(
                    group,
                    _ -> new GroupSession(loop, calls.getOutbox(), NodeId.listReplicas(group))))
        .toList();
  }

  @SuppressWarnings("ReferenceEquality") // The instance changes only with the topology.
  private void followTopology(Topology topology) {
    if (topology != newestTopology) {
      newestTopology = topology;
      for (int zone = 0; zone < zones.size(); zone++) {
        List<GroupSession> candidates = listSessions(zone);
        if (!candidates.contains(zones.get(zone).session.getGroup())) {
          zones.get(zone).session.moveTo(candidates.getFirst());
        }
      }
    }
  }

  private void onNotice(NodeId sender, GatewayTopics.Notice notice) {
    GroupSession group = sender.role() == NodeId.Role.ZONE ? sessions.get(sender.zone()) : null;
    if (group == null) {
      return;
    }
    // A moving zone is where a leader last announced it.
    ZoneMove move = newestTopology.move();
    if (move != null
        && move.zone() < zones.size()
        && notice.zones().stream().anyMatch(status -> status.zone() == move.zone())
        && !getZone(move.zone()).session.getGroup().equals(group)
        && listSessions(move.zone()).contains(group)) {
      getZone(move.zone()).session.moveTo(group);
    }
    group.onNotice(sender, notice);
  }

  private Backend add(String name, List<NodeId> nodes, int zone, Backend.Timing timing) {
    Backend backend = new Backend(name, loop, calls, nodes, zone, timing);
    all.add(backend);
    return backend;
  }
}
