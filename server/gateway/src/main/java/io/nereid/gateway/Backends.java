package io.nereid.gateway;

import io.nereid.peer.gateway.SubscriptionTopics;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Every node, as a gateway reaches it. The getters are thread-safe, and what they return is owned
 * by the core loop.
 */
final class Backends {
  private static final Duration TICK_PERIOD = Duration.ofMillis(100);

  /** The nodes that answer for one zone. */
  record Zone(
      Backend replicas, ZoneSession session, Backend watchtowers, List<Backend> eachWatchtower) {}

  private final List<Backend> all = new ArrayList<>();
  private final List<Zone> zones = new ArrayList<>();
  private final Environment env;
  private final Tunnel tunnel;
  private final Backend self;
  private final Backend ledger;
  private final Backend ledgerHead;
  private final Backend ledgerFollowers;
  private final Backend watchtowers;

  Backends(Environment env, Topology topology) {
    this.env = env;
    this.tunnel = new Tunnel(env);
    List<NodeId> pool = topology.listNames(NodeId.Role.WATCHTOWER);
    self = add("this gateway", List.of(env.network().getLocalNode()), Backend.Timing.LONG);
    ledger = add("the ledger", List.of(NodeId.LEDGER), Backend.Timing.LONG);
    ledgerHead = add("the ledger", List.of(NodeId.LEDGER), Backend.Timing.BRIEF);
    ledgerFollowers = add("the watchtowers", pool, Backend.Timing.ANY_NODE);
    watchtowers = add("the watchtowers", pool, Backend.Timing.LONG);
    for (int zone = 0; zone < topology.zoneWatchtowers().size(); zone++) {
      Backend replicas = add("zone " + zone, NodeId.listReplicas(zone), Backend.Timing.ZONE);
      List<NodeId> own = topology.getWatchtowers(zone);
      zones.add(
          new Zone(
              replicas,
              new ZoneSession(env, zone, replicas),
              add("the watchtowers of zone " + zone, own, Backend.Timing.WATCHTOWERS),
              own.stream()
                  .map(node -> add(node.toString(), List.of(node), Backend.Timing.WATCHTOWERS))
                  .toList()));
    }
    env.network()
        .subscribe(
            SubscriptionTopics.NOTICES,
            (sender, notice) -> {
              if (sender.role() == NodeId.Role.ZONE && sender.zone() < zones.size()) {
                getZone(sender.zone()).session.onNotice(sender, notice);
              }
            });
    env.loop()
        .scheduleRepeating(
            TICK_PERIOD,
            () -> {
              zones.forEach(zone -> zone.session.onTick());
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

  Backend getSelf() {
    return self;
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

  private Backend add(String name, List<NodeId> nodes, Backend.Timing timing) {
    Backend backend = new Backend(name, env.loop(), tunnel, nodes, timing);
    all.add(backend);
    return backend;
  }
}
