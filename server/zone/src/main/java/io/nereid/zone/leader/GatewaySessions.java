package io.nereid.zone.leader;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.Reply;
import io.nereid.peer.gateway.SubscriptionTopics;
import io.nereid.peer.gateway.SubscriptionTopics.Event;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.state.Channel;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of the {@link SubscriptionTopics}. A new leader gets all of its zone's
 * subscriptions at once, so it verifies their tokens in the background, and a token at once only if
 * its channel has news. Owned by the event loop.
 */
final class GatewaySessions {
  private static final int MAX_TOKENS_PER_CHECK = 256;
  private static final int NOTICES_PER_CONFIRMATION = 5;

  /** Frees a dead gateway's streams within the 5 s in which their clients reconnect. */
  private static final int MAX_SILENT_TICKS = 3;

  private static final ApiError BAD_SIGNATURE =
      ApiError.of(
          ErrorCode.UNAUTHORIZED, "the token is not signed by the channel's owner or delegate");

  private final ZoneContext context;
  private final EventLoop loop;
  private final LongSupplier groupClock;
  private final Network network;
  private final ZoneState state;
  private final ChannelWatchers watchers;
  private final ZoneReads reads;
  private final Hash networkId;
  private final long term;
  private final Map<NodeId, Session> sessions = new LinkedHashMap<>();

  /** Those with news are first. */
  private final Deque<Subscriber> unverified = new ArrayDeque<>();

  private boolean isVerifying;
  private boolean isConfirming;
  private long tickCount;
  private long confirmedTick;

  GatewaySessions(
      ZoneContext context,
      EventLoop loop,
      LongSupplier groupClock,
      ZoneState state,
      ChannelWatchers watchers,
      ZoneReads reads) {
    this.context = context;
    this.loop = loop;
    this.groupClock = groupClock;
    this.network = context.env().network();
    this.state = state;
    this.watchers = watchers;
    this.reads = reads;
    this.networkId = context.genesis().computeNetworkId();
    this.term = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    for (NodeId gateway : context.gateways()) {
      sessions.put(gateway, new Session(gateway, 0));
    }
    loop.execute(this::onTick);
    loop.scheduleRepeating(SubscriptionTopics.NOTICE_PERIOD, this::onTick);
  }

  void onUpdate(NodeId gateway, SubscriptionTopics.Update update) {
    Session session = sessions.computeIfAbsent(gateway, _ -> new Session(gateway, 0));
    if (update.equals(SubscriptionTopics.Update.GREETING)) {
      session.sendNotice();
      return;
    }
    session.updateTick = tickCount;
    if (update.index() == 0 && session.id != update.session()) {
      session.restart(update.session());
    }
    if (session.id != update.session() || session.updateCount != update.index()) {
      return;
    }
    session.updateCount++;
    for (SubscriptionTopics.Subscription subscription : update.added()) {
      new Subscriber(session, subscription).start();
    }
    for (long id : update.removedIds()) {
      Optional.ofNullable(session.subscribers.get(id)).ifPresent(Subscriber::remove);
    }
    verifyTokens();
  }

  /** It confirms also without streams, since a gateway routes history reads by that. */
  private void onTick() {
    for (Session session : sessions.values()) {
      if (!session.subscribers.isEmpty() && tickCount - session.updateTick >= MAX_SILENT_TICKS) {
        session.restart(0);
      }
      session.sendNotice();
    }
    tickCount++;
    if (sessions.isEmpty()) {
      confirmedTick = tickCount;
    } else if (!isConfirming && tickCount - confirmedTick >= NOTICES_PER_CONFIRMATION) {
      isConfirming = true;
      reads.confirm(this::onConfirmed);
    }
  }

  /** Also ends the expired subscriptions that a gateway has kept. */
  private void onConfirmed() {
    isConfirming = false;
    confirmedTick = tickCount;
    long now = groupClock.getAsLong();
    for (Session session : sessions.values()) {
      session.subscribers.values().stream()
          .filter(subscriber -> subscriber.expiresAt < now)
          .toList()
          .forEach(Subscriber::checkScope);
    }
  }

  private void verifyTokens() {
    if (isVerifying) {
      return;
    }
    List<Subscriber> batch = new ArrayList<>();
    while (!unverified.isEmpty() && batch.size() < MAX_TOKENS_PER_CHECK) {
      Subscriber next = unverified.remove();
      if (!next.isVerified && !next.isRemoved) {
        batch.add(next);
      }
    }
    if (batch.isEmpty()) {
      return;
    }
    isVerifying = true;
    loop.compute(
        () -> verifySignatures(batch),
        valid -> {
          isVerifying = false;
          for (int i = 0; i < valid.length; i++) {
            batch.get(i).onVerified(valid[i]);
          }
          verifyTokens();
        });
  }

  private static boolean[] verifySignatures(List<Subscriber> subscribers) {
    return SignatureBatch.verifyGroups(
        subscribers, (subscriber, batch) -> subscriber.subscription.token().addTo(batch));
  }

  private final class Session {
    final NodeId gateway;
    long id;
    final Map<Long, Subscriber> subscribers = new LinkedHashMap<>();
    NoticeQueue queue = new NoticeQueue();
    long updateCount;
    long noticeCount;
    long updateTick;

    Session(NodeId gateway, long id) {
      this.gateway = gateway;
      this.id = id;
    }

    void restart(long newId) {
      List.copyOf(subscribers.values()).forEach(Subscriber::remove);
      id = newId;
      queue = new NoticeQueue();
      updateCount = 0;
      noticeCount = 0;
    }

    void addAdvance(long subscriptionId, long sequence, @Nullable CreditRecord credit) {
      scheduleNotice();
      if (credit != null && queue.hasRecordCapacity(network.getQueuedBytes(gateway))) {
        queue.addRecord(
            subscriptionId, sequence, new Bytes(Codec.of(CreditRecord.class).encode(credit)));
      } else {
        queue.addHead(subscriptionId, sequence);
      }
    }

    void addEnd(long subscriptionId, ApiError error) {
      scheduleNotice();
      queue.addEnd(new Event.Ended(subscriptionId, error));
    }

    private void scheduleNotice() {
      if (queue.isEmpty()) {
        loop.execute(this::sendNotice);
      }
    }

    void sendNotice() {
      LedgerHead head = context.ledger().getHead();
      boolean isConfirmed =
          tickCount - confirmedTick <= 2 * NOTICES_PER_CONFIRMATION
              && (head == null || !head.isSealed(context.getZone()));
      for (List<Event> events : queue.takeNotices()) {
        network.send(
            gateway,
            SubscriptionTopics.NOTICES,
            new SubscriptionTopics.Notice(
                term, id, noticeCount++, updateCount, isConfirmed, events));
      }
    }
  }

  private final class Subscriber implements ChannelWatchers.Watcher {
    final Session session;
    final SubscriptionTopics.Subscription subscription;
    final Address channel;
    final long expiresAt;

    /** The chain's head until the subscription is authorized. Every later element is pushed. */
    long initialHead;

    boolean isWatching;
    boolean isVerified;

    /**
     * The token is verified, and its delegate, if any, was not revoked before this subscription.
     */
    boolean isAuthorized;

    boolean isRemoved;

    Subscriber(Session session, SubscriptionTopics.Subscription subscription) {
      this.session = session;
      this.subscription = subscription;
      this.channel = subscription.token().request().channel();
      this.expiresAt = subscription.token().computeExpiry();
    }

    void start() {
      if (session.subscribers.putIfAbsent(subscription.id(), this) != null || !checkScope()) {
        return;
      }
      readInitialHead();
      isWatching = watchers.addUnverified(channel, subscription.chain(), this);
      if (initialHead >= subscription.nextSequence()) {
        unverified.addFirst(this);
      } else {
        unverified.addLast(this);
      }
    }

    private void readInitialHead() {
      Channel current = state.getChannel(channel);
      initialHead =
          subscription.chain() == ChainName.STATES ? current.sequence() : current.creditSequence();
    }

    boolean checkScope() {
      try {
        Address own = new Address(context.getZone(), channel.key());
        subscription.token().requireScope(networkId, own, groupClock.getAsLong());
        return true;
      } catch (ApiException e) {
        end(e.getError());
        return false;
      }
    }

    void onVerified(boolean isValid) {
      if (isVerified || isRemoved) {
        return;
      }
      if (!isValid) {
        end(BAD_SIGNATURE);
        return;
      }
      if (!isWatching) {
        readInitialHead();
      }
      watchers.remove(channel, subscription.chain(), this);
      isVerified = true;
      watchers.add(channel, subscription.chain(), this);
      Revocation.Terms terms = getToken().toRevocationTerms();
      if (terms == null || isRemoved) {
        onAuthorized();
      } else {
        checkRevocation(terms);
      }
    }

    private void checkRevocation(Revocation.Terms terms) {
      reads.readRevocation(
          terms,
          new Reply<>() {
            @Override
            public void succeed(Boolean isRevoked) {
              if (isRevoked) {
                end(terms.toReadError());
              } else {
                onAuthorized();
              }
            }

            @Override
            public void fail(ApiError error) {
              end(error);
            }
          });
    }

    private void onAuthorized() {
      isAuthorized = true;
      if (!isRemoved && initialHead >= subscription.nextSequence()) {
        session.addAdvance(subscription.id(), initialHead, null);
      }
    }

    @Override
    public boolean isVerified() {
      return isVerified;
    }

    @Override
    public ReadAuthorization getToken() {
      return subscription.token();
    }

    @Override
    public void onAdvanced(long sequence, @Nullable CreditRecord credit) {
      if (!isVerified) {
        onVerified(verifySignatures(List.of(this))[0]);
      }
      if (!isAuthorized) {
        initialHead = Math.max(initialHead, sequence);
      } else if (!isRemoved && checkScope()) {
        session.addAdvance(subscription.id(), sequence, credit);
      }
    }

    /** At the end of the term the event is never sent, so the stream goes on with the next. */
    @Override
    public void onClosed(ApiError error) {
      end(error);
    }

    void end(ApiError error) {
      if (!isRemoved) {
        remove();
        session.addEnd(subscription.id(), error);
      }
    }

    void remove() {
      isRemoved = true;
      session.subscribers.remove(subscription.id());
      watchers.remove(channel, subscription.chain(), this);
    }
  }
}
