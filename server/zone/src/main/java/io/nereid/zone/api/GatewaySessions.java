package io.nereid.zone.api;

import io.nereid.peer.gateway.GatewayEndpoint;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.ZoneLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A group replica's sessions with the gateways, while it leads any zone. A new leader gets all of
 * the group's subscriptions at once, so it verifies their tokens in the background, and a token at
 * once only if its channel has news. Owned by the client loop.
 */
final class GatewaySessions {
  private final EventLoop loop;
  private final GatewayEndpoint endpoint;
  private final int zoneCount;

  /** Those of the topology at the start, and any that have greeted since. */
  private final Set<NodeId> gateways;

  private final SequencedMap<Integer, ZoneFeed> feeds = new TreeMap<>();
  private final Map<NodeId, GatewaySession> sessions = new LinkedHashMap<>();

  /** Those with news are first. */
  private final Deque<GatewaySubscriber> unverified = new ArrayDeque<>();

  private List<GatewayTopics.ZoneStatus> zoneStatuses = List.of();

  private long term;
  private long tickCount;
  private boolean isVerifying;

  GatewaySessions(ClientEnvironment env, Topology topology) {
    this.loop = env.loop();
    this.endpoint = new GatewayEndpoint(loop, env.network());
    this.zoneCount = topology.getZoneCount();
    this.gateways = new LinkedHashSet<>(topology.listNames(NodeId.Role.GATEWAY));
    endpoint.setUpdateListener(this::onUpdate);
  }

  GatewayEndpoint getEndpoint() {
    return endpoint;
  }

  /** Announces that this replica leads the zone of {@code feed}. */
  void startZone(ZoneFeed feed) {
    if (feeds.isEmpty()) {
      term = loop.getRandom().nextLong(1, Long.MAX_VALUE);
      gateways.forEach(gateway -> startSession(gateway, 0));
    }
    feeds.put(feed.getZone(), feed);
    sessions.values().forEach(session -> session.startZone(feed.getZone()));
    announceZones();
  }

  /** The zone's subscriptions wait for its next leader, here or at another replica. */
  void stopZone(int zone) {
    feeds.remove(zone);
    if (feeds.isEmpty()) {

      sessions.values().forEach(GatewaySession::close);
      sessions.clear();
      unverified.clear();
    }
    sessions.values().forEach(session -> session.stopZone(zone));
    announceZones();
  }

  long getTerm() {
    return term;
  }

  /** Any zone of the network may move here. */
  boolean hasZone(int zone) {
    return zone < zoneCount;
  }

  @Nullable ZoneFeed findFeed(int zone) {
    return feeds.get(zone);
  }

  List<GatewayTopics.ZoneStatus> listZoneStatuses() {
    return zoneStatuses;
  }

  void scheduleVerification(GatewaySubscriber subscriber) {
    if (unverified.isEmpty()) {
      loop.execute(this::verifyTokens);
    }
    if (subscriber.hasNews()) {
      unverified.addFirst(subscriber);
    } else {
      unverified.addLast(subscriber);
    }
  }

  private void onUpdate(NodeId gateway, GatewayTopics.Update update) {
    gateways.add(gateway);
    if (feeds.isEmpty()) {
      return;
    }
    GatewaySession session = sessions.get(gateway);
    if (session == null) {
      session = startSession(gateway, 0);
    }
    if (update.equals(GatewayTopics.Update.GREETING)) {
      session.scheduleNotice();
      return;
    }
    if (update.index() == 0 && update.session() != session.getId()) {
      session = startSession(gateway, update.session());
      session.scheduleNotice();
    }
    session.applyUpdate(update);
  }

  private GatewaySession startSession(NodeId gateway, long id) {
    GatewaySession session = new GatewaySession(this, gateway, id);
    GatewaySession replaced = sessions.put(gateway, session);
    if (replaced != null) {
      replaced.close();
    }
    return session;
  }

  /** Must run every {@link GatewayTopics#HEARTBEAT_PERIOD} while a zone is served. */
  void onTick() {
    if (sessions.isEmpty()) {
      return;
    }
    List<NodeId> names = List.copyOf(sessions.keySet());
    // One session a tick, since a scan of all would delay a round.
    Objects.requireNonNull(sessions.get(names.get((int) (tickCount++ % names.size()))))
        .endExpiredSubscriptions(feeds.firstEntry().getValue().getTimeMillis());
    for (NodeId gateway : names) {
      if (Objects.requireNonNull(sessions.get(gateway)).countSilentTick()
          > ZoneLimits.MAX_SILENT_GATEWAY_TICKS) {
        startSession(gateway, 0);
      }
    }

    announceZones();
  }

  private void announceZones() {
    zoneStatuses = feeds.values().stream().map(ZoneFeed::getStatus).toList();
    sessions.values().forEach(GatewaySession::scheduleNotice);
  }

  private void verifyTokens() {
    List<GatewaySubscriber> batch = new ArrayList<>();
    while (!isVerifying
        && !unverified.isEmpty()
        && batch.size() < ZoneLimits.MAX_TOKENS_PER_CHECK) {
      GatewaySubscriber next = unverified.remove();
      if (next.needsVerification()) {
        batch.add(next);
      }
    }
    if (batch.isEmpty()) {
      return;
    }
    isVerifying = true;
    loop.compute(
        () -> GatewaySubscriber.verifySignatures(batch),
        valid -> {
          isVerifying = false;
          for (int i = 0; i < valid.length; i++) {
            batch.get(i).onVerified(valid[i]);
          }
          verifyTokens();
        });
  }
}
