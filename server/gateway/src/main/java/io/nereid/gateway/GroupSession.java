package io.nereid.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.peer.gateway.GatewayTopics.Event;
import io.nereid.peer.gateway.Outbox;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one group's leader, and keeps this gateway's subscriptions there. Its subscribers notice
 * neither a lost message nor a new leader. Owned by the core loop.
 */
final class GroupSession {

  /** One stream. Its fields belong to the core loop. */
  static final class Subscriber {
    private final ReadAuthorization token;
    private final ChainName chain;
    private final Consumer<Event> listener;
    private long id;

    /** It is 0 until the first event, which makes the leader answer even if it has no news. */
    private long nextSequence;

    Subscriber(ReadAuthorization token, ChainName chain, Consumer<Event> listener) {
      this.token = token;
      this.chain = chain;
      this.listener = listener;
    }
  }

  private final EventLoop loop;
  private final Outbox<GatewayTopics.Request> outbox;
  private final List<NodeId> replicas;
  private final Map<Integer, ZoneLeader> zones = new TreeMap<>();
  private final Map<Long, Subscriber> subscribers = new LinkedHashMap<>();
  private final Set<Subscriber> unsent = new LinkedHashSet<>();
  private List<Long> removedIds = new ArrayList<>();
  private long subscriberCount;
  private boolean isUpdateScheduled;
  private @Nullable NodeId leader;
  private long term;
  private long previousTerm;
  private long noticeTime;
  private long nextHeartbeatTime;
  private long session;
  private long updateCount;
  private long noticeCount;

  /** The leader must acknowledge this many updates soon after {@link #expectedSince}. */
  private long expectedUpdateCount;

  private long expectedSince;

  GroupSession(EventLoop loop, Outbox<GatewayTopics.Request> outbox, List<NodeId> replicas) {
    this.loop = loop;
    this.outbox = outbox;
    this.replicas = replicas;

    this.nextHeartbeatTime = loop.nanoTime();
    loop.schedule(GatewayLimits.MAX_START_TIME, () -> zones.values().forEach(ZoneLeader::endStart));
  }

  int countSubscribers() {
    return subscribers.size();
  }

  List<NodeId> listReplicas() {
    return replicas;
  }

  void addZone(int zone, ZoneLeader zoneLeader, List<Subscriber> zoneSubscribers) {
    zones.put(zone, zoneLeader);
    zoneSubscribers.forEach(this::subscribe);
  }

  /** Returns the subscribers of {@code zone}, which this session has dropped. */
  List<Subscriber> removeZone(int zone) {
    zones.remove(zone);
    List<Subscriber> removed =
        subscribers.values().stream()
            .filter(subscriber -> subscriber.token.request().channel().zone() == zone)
            .toList();
    removed.forEach(this::unsubscribe);
    return removed;
  }

  void subscribe(Subscriber subscriber) {
    subscriber.id = ++subscriberCount;
    subscribers.put(subscriber.id, subscriber);
    unsent.add(subscriber);
    scheduleUpdate();
  }

  void unsubscribe(Subscriber subscriber) {
    if (subscribers.remove(subscriber.id) != null && !unsent.remove(subscriber)) {
      removedIds.add(subscriber.id);
      scheduleUpdate();
    }
  }

  void onTick() {
    if (leader != null
        && loop.nanoTime() - noticeTime > GatewayLimits.LEADER_SILENCE_TIMEOUT.toNanos()) {
      leader = null;
      zones.values().forEach(ZoneLeader::forget);
    }
    if (loop.nanoTime() - nextHeartbeatTime >= 0) {
      nextHeartbeatTime = loop.nanoTime() + GatewayTopics.HEARTBEAT_PERIOD.toNanos();
      sendUpdates();
      // A replica that started before this gateway was added does not know it yet, and a follower
      // learns that it would reach this gateway as the leader.
      for (NodeId replica : replicas) {
        if (!replica.equals(leader)) {
          outbox.add(replica, GatewayTopics.Update.GREETING, 0, false);
        }
      }
    }
  }

  void onNotice(NodeId sender, GatewayTopics.Notice notice) {
    if (leader != null && notice.term() == previousTerm) {
      return;
    }
    noticeTime = loop.nanoTime();
    if (leader == null || notice.term() != term) {
      previousTerm = notice.term() == term ? previousTerm : term;
      term = notice.term();
      leader = sender;
      zones.values().forEach(ZoneLeader::endTerm);
      startSession();
      applyStatuses(sender, notice.zones(), false);
      return;
    }
    boolean isOwnSession = notice.session() == session;
    if (isOwnSession && notice.updateCount() >= expectedUpdateCount) {
      expectedUpdateCount = updateCount;
      expectedSince = noticeTime;
    }
    boolean hasLeaderEndedSession = notice.session() == 0 && noticeCount > 0;
    if (noticeTime - expectedSince > GatewayLimits.LEADER_SILENCE_TIMEOUT.toNanos()
        || hasLeaderEndedSession
        || (isOwnSession && notice.index() > noticeCount)) {
      // Calls or results may have been lost too, and would otherwise wait for their timeout.
      zones.values().forEach(ZoneLeader::endTerm);
      startSession();
      applyStatuses(sender, notice.zones(), false);
    } else if (isOwnSession && notice.index() == noticeCount) {
      noticeCount++;
      applyStatuses(sender, notice.zones(), true);
      notice.events().forEach(this::deliver);
    } else if (!isOwnSession) {
      applyStatuses(sender, notice.zones(), false);
    }
  }

  /** Only a notice that {@code isInSequence} shows that no event is missing. */
  private void applyStatuses(
      NodeId sender, List<GatewayTopics.ZoneStatus> statuses, boolean isInSequence) {
    int followedCount = 0;
    for (GatewayTopics.ZoneStatus status : statuses) {
      ZoneLeader zone = zones.get(status.zone());
      if (zone != null) {
        followedCount++;
        zone.follow(sender);
        if (isInSequence) {
          zone.setConfirmed(status.isConfirmed());
        }
      }
    }
    if (followedCount != zones.size()) {
      zones.forEach(
          (index, zone) -> {
            if (statuses.stream().noneMatch(status -> status.zone() == index)) {
              zone.forget();
            }
          });
    }
  }

  private void deliver(Event event) {
    Subscriber subscriber = subscribers.get(event.id());
    if (subscriber == null) {
      return;
    }
    if (event instanceof Event.Advanced advanced) {
      subscriber.nextSequence = Math.max(subscriber.nextSequence, advanced.sequence() + 1);
    } else {
      subscribers.remove(event.id());
    }
    subscriber.listener.accept(event);
  }

  private void startSession() {
    session = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    updateCount = 0;
    noticeCount = 0;
    expectedUpdateCount = 1;
    expectedSince = loop.nanoTime();
    removedIds.clear();
    unsent.addAll(subscribers.values());
    scheduleUpdate();
  }

  /** The update follows the calls of the same task, so a new leader takes the payments first. */
  private void scheduleUpdate() {
    if (!isUpdateScheduled) {
      isUpdateScheduled = true;
      outbox.addProducer(
          () -> {
            isUpdateScheduled = false;
            sendUpdates();
          });
    }
  }

  private void sendUpdates() {
    NodeId destination = leader;
    if (destination == null) {
      removedIds.clear();
      return;
    }
    do {
      List<GatewayTopics.Subscription> added = new ArrayList<>();
      for (Iterator<Subscriber> remaining = unsent.iterator();
          remaining.hasNext() && added.size() < GatewayLimits.MAX_SUBSCRIPTIONS_PER_UPDATE;
          remaining.remove()) {
        Subscriber next = remaining.next();
        added.add(
            new GatewayTopics.Subscription(next.id, next.token, next.chain, next.nextSequence));
      }
      outbox.add(
          destination,
          new GatewayTopics.Update(session, updateCount++, added, removedIds),
          added.size() * GatewayLimits.MAX_SUBSCRIPTION_BYTES + removedIds.size() * Long.BYTES,
          false);
      removedIds = new ArrayList<>();
    } while (!unsent.isEmpty());
  }
}
