package io.nereid.gateway;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.gateway.SubscriptionTopics;
import io.nereid.peer.gateway.SubscriptionTopics.Event;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one zone's leader, and keeps this gateway's subscriptions there. Its subscribers notice
 * neither a lost message nor a new leader. Owned by the core loop.
 */
final class ZoneSession {
  private static final int MAX_SUBSCRIPTIONS_PER_UPDATE = 4_096;

  /** After this long without a notice, or without an acknowledgement, a message was lost. */
  private static final long SILENCE_NANOS = SubscriptionTopics.NOTICE_PERIOD.toNanos() * 5 / 2;

  /** A held stream is answered within 8 s more, before its client gives up. */
  private static final Duration MAX_START_TIME = Duration.ofSeconds(32);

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
  private final Network network;
  private final List<NodeId> replicas;
  private final Backend backend;
  private final Map<Long, Subscriber> subscribers = new LinkedHashMap<>();
  private final Set<Subscriber> unsent = new LinkedHashSet<>();
  private List<Long> removedIds = new ArrayList<>();
  private long subscriberCount;
  private boolean isFlushScheduled;

  private @Nullable NodeId leader;
  private long term;
  private long previousTerm;
  private long noticeTime;
  private long nextGreetingTime;

  private long session;
  private long updateCount;
  private long updateTime;
  private long noticeCount;

  /** The leader must acknowledge this many updates soon after {@link #expectedSince}. */
  private long expectedUpdateCount;

  private long expectedSince;

  /** Is read on every loop. */
  private volatile boolean isCurrent;

  private volatile boolean isStarting = true;

  ZoneSession(Environment env, int zone, Backend backend) {
    this.replicas = NodeId.listReplicas(zone);
    this.nextGreetingTime = env.loop().nanoTime();
    this.loop = env.loop();
    this.network = env.network();
    this.backend = backend;
    loop.schedule(MAX_START_TIME, () -> isStarting = false);
  }

  /** Returns true if the leader has confirmed that no record is missing. Thread-safe. */
  boolean isCurrent() {
    return isCurrent;
  }

  /** Returns true if this gateway is new, and has heard no leader of the zone yet. Thread-safe. */
  boolean isStarting() {
    return isStarting;
  }

  int countSubscribers() {
    return subscribers.size();
  }

  void subscribe(Subscriber subscriber) {
    subscriber.id = ++subscriberCount;
    subscribers.put(subscriber.id, subscriber);
    unsent.add(subscriber);
    scheduleFlush();
  }

  void unsubscribe(Subscriber subscriber) {
    if (subscribers.remove(subscriber.id) != null && !unsent.remove(subscriber)) {
      removedIds.add(subscriber.id);
      scheduleFlush();
    }
  }

  void onTick() {
    if (leader != null && loop.nanoTime() - noticeTime > SILENCE_NANOS) {
      leader = null;
      isCurrent = false;
      backend.forgetLeader();
    }
    if (!subscribers.isEmpty()
        && loop.nanoTime() - updateTime >= SubscriptionTopics.NOTICE_PERIOD.toNanos()) {
      sendUpdates();
    }
    if (leader == null && loop.nanoTime() - nextGreetingTime >= 0) {
      // Replicas that started before this gateway was added do not know it yet.
      nextGreetingTime = loop.nanoTime() + SubscriptionTopics.NOTICE_PERIOD.toNanos();
      for (NodeId replica : replicas) {
        network.send(replica, SubscriptionTopics.UPDATES, SubscriptionTopics.Update.GREETING);
      }
    }
  }

  void onNotice(NodeId sender, SubscriptionTopics.Notice notice) {
    if (leader != null && notice.term() == previousTerm) {
      return;
    }
    noticeTime = loop.nanoTime();
    if (leader == null || notice.term() != term) {
      previousTerm = notice.term() == term ? previousTerm : term;
      term = notice.term();
      leader = sender;
      startSession();
      backend.startTerm(sender);
      return;
    }
    if (!backend.hasLeader()) {
      backend.startTerm(sender);
    }
    boolean isOwnSession = notice.session() == session;
    if (isOwnSession && notice.updateCount() >= expectedUpdateCount) {
      expectedUpdateCount = updateCount;
      expectedSince = noticeTime;
    }
    boolean hasLeaderEndedSession = notice.session() == 0 && noticeCount > 0;
    if (noticeTime - expectedSince > SILENCE_NANOS
        || hasLeaderEndedSession
        || (isOwnSession && notice.index() > noticeCount)) {
      startSession();
    } else if (isOwnSession && notice.index() == noticeCount) {
      noticeCount++;
      isCurrent = notice.isConfirmed();
      isStarting = false;
      notice.events().forEach(this::deliver);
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
    sendUpdates();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(
          () -> {
            isFlushScheduled = false;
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
    updateTime = loop.nanoTime();
    do {
      List<SubscriptionTopics.Subscription> added = new ArrayList<>();
      for (Iterator<Subscriber> remaining = unsent.iterator();
          remaining.hasNext() && added.size() < MAX_SUBSCRIPTIONS_PER_UPDATE;
          remaining.remove()) {
        Subscriber next = remaining.next();
        added.add(
            new SubscriptionTopics.Subscription(
                next.id, next.token, next.chain, next.nextSequence));
      }
      network.send(
          destination,
          SubscriptionTopics.UPDATES,
          new SubscriptionTopics.Update(session, updateCount++, added, removedIds));
      removedIds = new ArrayList<>();
    } while (!unsent.isEmpty());
  }
}
