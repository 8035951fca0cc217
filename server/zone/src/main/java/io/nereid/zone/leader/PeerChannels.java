package io.nereid.zone.leader;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What a leader knows about the channels of one peer zone: whether a transfer may open one, and
 * otherwise whether its recipient has one. See journal/channel-limit.md. Owned by the event loop.
 */
final class PeerChannels {
  /** What the recipient's zone has said about a transfer's recipient. */
  enum RecipientStatus {
    UNKNOWN,
    OPEN,
    /** It has no channel, and its zone's reserve has room for one. */
    RESERVABLE,
    ABSENT,
    UNREACHABLE
  }

  private static final class Query {
    final List<Consumer<RecipientStatus>> callbacks = new ArrayList<>(1);
    long sentNanos;
  }

  private final EventLoop loop;
  private final ZoneState state;
  private final PeerZone peer;
  private final Consumer<List<PublicKey>> querySender;
  private final Runnable onResolved;

  /** By recipient key. Payers choose the keys, and a {@link Hash} is comparable if they collide. */
  private final Map<Hash, Query> queries = new LinkedHashMap<>();

  private List<PublicKey> unsentKeys = new ArrayList<>();

  /** A link sequence that the peer had received while it was below its limit. */
  private long receivedCountBelowLimit;

  private int proposedCount;

  PeerChannels(
      EventLoop loop,
      ZoneState state,
      PeerZone peer,
      Consumer<List<PublicKey>> querySender,
      Runnable onResolved) {
    this.loop = loop;
    this.state = state;
    this.peer = peer;
    this.querySender = querySender;
    this.onResolved = onResolved;
    receivedCountBelowLimit = state.getConfirmedCount(peer.getZone());
  }

  boolean isFull() {
    return peer.getAllowance() == 0;
  }

  /** Returns whether the peer has room even if every transfer in flight to it opens a channel. */
  boolean mayOpenChannel() {
    return !isFull()
        && state.getLink(peer.getZone()).sentCount() + proposedCount - receivedCountBelowLimit
            < peer.getAllowance();
  }

  void onProposed() {
    proposedCount++;
  }

  void onApplied() {
    proposedCount--;
  }

  /** Asks the peer about {@code recipient}. The queries of one loop task share a message. */
  void queryRecipient(PublicKey recipient, Consumer<RecipientStatus> callback) {
    Query query = queries.get(recipient.value());
    if (query == null) {
      query = new Query();
      queries.put(recipient.value(), query);
      enqueueQuery(recipient, query);
    }
    query.callbacks.add(callback);
  }

  void onUpdate(LinkUpdate.PeerUpdate update) {
    if (!isFull()) {
      receivedCountBelowLimit = Math.max(receivedCountBelowLimit, update.receivedCount());
    }
    if (queries.isEmpty()) {
      return;
    }
    for (LinkUpdate.Answer answer : update.answers()) {
      resolveQuery(
          answer.recipient().value(),
          answer.isOpen()
              ? RecipientStatus.OPEN
              : answer.hasReserve() ? RecipientStatus.RESERVABLE : RecipientStatus.ABSENT);
    }
    onResolved.run();
  }

  /** Ends the queries that were needed only because the peer's allowance was unknown or 0. */
  void onAllowanceGranted() {
    if (!queries.isEmpty() && mayOpenChannel()) {
      resolveAll(RecipientStatus.UNKNOWN);
      onResolved.run();
    }
  }

  /** Repeats the overdue queries, or ends all of them if the link is down. */
  void tick(boolean isLinkDown) {
    if (queries.isEmpty()) {
      return;
    }
    if (isLinkDown) {
      resolveAll(RecipientStatus.UNREACHABLE);
      onResolved.run();
      return;
    }
    long now = loop.nanoTime();
    queries.forEach(
        (key, query) -> {
          if (now - query.sentNanos >= ZoneLimits.RECIPIENT_QUERY_RETRY_NANOS) {
            enqueueQuery(new PublicKey(key), query);
          }
        });
  }

  private void enqueueQuery(PublicKey recipient, Query query) {
    query.sentNanos = loop.nanoTime();
    if (unsentKeys.isEmpty()) {
      loop.execute(this::sendQueries);
    }
    unsentKeys.add(recipient);
  }

  private void sendQueries() {
    List<PublicKey> keys = unsentKeys;
    unsentKeys = new ArrayList<>();
    querySender.accept(keys);
  }

  private void resolveAll(RecipientStatus status) {
    List.copyOf(queries.keySet()).forEach(key -> resolveQuery(key, status));
  }

  private void resolveQuery(Hash key, RecipientStatus status) {
    Query query = queries.remove(key);
    if (query != null) {
      query.callbacks.forEach(callback -> callback.accept(status));
    }
  }
}
