package io.nereid.zone.api;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.net.NodeId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's subscriptions at a group's leader, and the notices for it. Owned by the client
 * loop.
 */
final class GatewaySession {
  private final GatewaySessions owner;
  private final NodeId gateway;
  private final long id;
  private final NoticeQueue queue = new NoticeQueue();
  private final Map<Long, GatewaySubscriber> subscribers = new LinkedHashMap<>();

  /** The subscriptions in zones that this replica does not lead yet. */
  private final Map<Long, GatewayTopics.Subscription> waiting = new LinkedHashMap<>();

  private long updateCount;
  private long noticeCount;
  private int silentTickCount;
  private boolean isNoticeScheduled;
  private boolean isClosed;

  /** {@code id} is 0 for a gateway that has started no session. */
  GatewaySession(GatewaySessions owner, NodeId gateway, long id) {
    this.owner = owner;
    this.gateway = gateway;
    this.id = id;
  }

  long getId() {
    return id;
  }

  /** Ignores an update that is repeated, or that follows a lost one. */
  void applyUpdate(GatewayTopics.Update update) {
    silentTickCount = 0;
    if (update.session() == id && update.index() == updateCount) {
      updateCount++;
      update.added().forEach(this::addSubscription);
      update.removedIds().forEach(this::removeSubscription);
    }
  }

  /** Returns for how many ticks the gateway has held subscriptions without a sign of life. */
  int countSilentTick() {
    silentTickCount = subscribers.isEmpty() && waiting.isEmpty() ? 0 : silentTickCount + 1;
    return silentTickCount;
  }

  /** Ends the expired subscriptions that the gateway has kept. */
  void endExpiredSubscriptions(long now) {
    subscribers.values().stream()
        .filter(subscriber -> subscriber.getToken().computeExpiry() < now)
        .toList()
        .forEach(GatewaySubscriber::checkScope);
  }

  void startZone(int zone) {
    for (GatewayTopics.Subscription subscription : List.copyOf(waiting.values())) {
      if (getZone(subscription) == zone) {
        waiting.remove(subscription.id());
        addSubscription(subscription);
      }
    }
  }

  void stopZone(int zone) {
    for (GatewaySubscriber subscriber : List.copyOf(subscribers.values())) {
      GatewayTopics.Subscription subscription = subscriber.getSubscription();
      if (getZone(subscription) == zone) {
        removeSubscription(subscription.id());
        waiting.put(subscription.id(), subscription);
      }
    }
  }

  void close() {
    isClosed = true;
    subscribers.values().forEach(GatewaySubscriber::stop);
  }

  void addAdvance(long subscriptionId, long sequence, @Nullable CreditRecord credit) {
    if (credit != null && queue.hasRecordCapacity(owner.getEndpoint().getQueuedBytes(gateway))) {
      queue.addRecord(
          subscriptionId, sequence, new Bytes(Codec.of(CreditRecord.class).encode(credit)));
    } else {
      queue.addHead(subscriptionId, sequence);
    }
    scheduleNotice();
  }

  void endSubscription(long subscriptionId, ApiError error) {
    removeSubscription(subscriptionId);
    queue.addEnd(new GatewayTopics.Event.Ended(subscriptionId, error));
    scheduleNotice();
  }

  /** The notice shares its frame with the outcomes of the same round. */
  void scheduleNotice() {
    if (!isNoticeScheduled) {
      isNoticeScheduled = true;
      owner.getEndpoint().getOutbox().addProducer(this::sendNotices);
    }
  }

  private void sendNotices() {
    isNoticeScheduled = false;
    if (isClosed) {
      return;
    }
    for (List<GatewayTopics.Event> events : queue.takeNotices()) {
      GatewayTopics.Notice notice =
          new GatewayTopics.Notice(
              owner.getTerm(), id, noticeCount++, updateCount, owner.listZoneStatuses(), events);
      owner.getEndpoint().getOutbox().add(gateway, notice, NoticeQueue.countBytes(events), true);
    }
  }

  private void addSubscription(GatewayTopics.Subscription subscription) {
    if (subscribers.containsKey(subscription.id())) {
      return;
    }
    int zone = getZone(subscription);
    ZoneFeed feed = owner.findFeed(zone);
    if (feed != null) {
      GatewaySubscriber subscriber = new GatewaySubscriber(this, subscription, feed);
      subscribers.put(subscription.id(), subscriber);
      subscriber.start(() -> owner.scheduleVerification(subscriber));
    } else if (owner.hasZone(zone)) {
      waiting.put(subscription.id(), subscription);
    } else {
      endSubscription(
          subscription.id(), ApiError.of(ErrorCode.WRONG_ZONE, "the network has no zone " + zone));
    }
  }

  private void removeSubscription(long subscriptionId) {
    waiting.remove(subscriptionId);
    GatewaySubscriber subscriber = subscribers.remove(subscriptionId);
    if (subscriber != null) {
      subscriber.stop();
    }
  }

  private static int getZone(GatewayTopics.Subscription subscription) {
    return subscription.token().request().channel().zone();
  }
}
