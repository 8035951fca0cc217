package io.nereid.zone.leader;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Directs back-pressure at its cause. A link and a log are ordered, so whatever is in them delays
 * every later payment. Each recipient therefore has a share of payments in flight. Further ones
 * need room in their zone's {@link DestinationWindow}, and otherwise wait here, unverified, where
 * the recipients take turns. Nothing that has entered is shed. Owned by the event loop.
 */
final class FairQueue {
  /** What the queue needs to know about the way to a zone. */
  interface Route {
    /** The route to this zone itself. */
    Route LOCAL = new Route() {};

    /** A link that is down has no limit, since its payments get a signed refusal. */
    default boolean isDown() {
      return false;
    }

    /** Returns whether the zone is responsive, but has left a debit uncredited for too long. */
    default boolean isLagging() {
      return false;
    }

    /** Returns the debits that a responsive zone has not credited. */
    default long countBacklog() {
      return 0;
    }
  }

  /** A request's position, from {@link #enqueue} until it completes. */
  private static final class Payment {
    final Request request;
    final long ordinal;
    final @Nullable Recipient recipient;

    /** The destination whose limit counts this payment, while it waits. */
    @Nullable Destination waitsAt;

    /** The sender's next transfers, which must wait for this one. */
    List<Payment> successors = List.of();

    Payment(Request request, long ordinal, @Nullable Recipient recipient) {
      this.request = request;
      this.ordinal = ordinal;
      this.recipient = recipient;
    }
  }

  private static final class Recipient {
    final Hash key;
    final Destination destination;
    final Queue<Payment> waiting = new PriorityQueue<>(1, ARRIVAL_ORDER);
    int openCount;
    int inFlightCount;

    Recipient(Hash key, Destination destination) {
      this.key = key;
      this.destination = destination;
    }
  }

  private static final class Destination {
    final Route route;
    final DestinationWindow window;
    final Map<Hash, Recipient> recipients = new HashMap<>();

    /** The recipients that have a waiting payment, in the order of their turns. */
    final Deque<Recipient> turns = new ArrayDeque<>();

    int waitingCount;

    /** The payments in flight beyond their recipients' shares, and those within. */
    int excessCount;

    int sharedCount;

    Destination(Route route, long nowNanos) {
      this.route = route;
      this.window = new DestinationWindow(nowNanos);
    }
  }

  private static final Comparator<Payment> ARRIVAL_ORDER =
      Comparator.comparingLong(payment -> payment.ordinal);

  private final EventLoop loop;
  private final Consumer<Request> onStart;
  private final List<Destination> destinations;

  /** Those in which a payment waits. */
  private final Set<Destination> busyDestinations = new LinkedHashSet<>();

  /** The open payments, by their next state. */
  private final Map<Hash, Payment> payments = new HashMap<>();

  private long nextOrdinal;
  private boolean isDrainScheduled;

  /** {@code routes} are by zone. {@code onStart} receives each request when its wait is over. */
  FairQueue(EventLoop loop, List<Route> routes, Consumer<Request> onStart) {
    this.loop = loop;
    this.onStart = onStart;
    destinations = routes.stream().map(route -> new Destination(route, loop.nanoTime())).toList();
  }

  /** Returns false if a payment with {@code terms} would exceed the {@link DelayLimit}. */
  boolean hasCapacity(Transfer terms) {
    long nowNanos = loop.nanoTime();
    Destination destination = findDestination(terms);
    if (destination != null && destination.route.isLagging()) {
      destination.window.recordCongestion(nowNanos);
    }
    Payment predecessor = payments.get(terms.priorStateHash());
    if (predecessor != null && predecessor.waitsAt != null) {
      return predecessor.waitsAt.waitingCount < getMaxWaitingCount(predecessor.waitsAt);
    }
    if (destination == null || !destination.window.isCongested(nowNanos)) {
      return true;
    }
    Recipient recipient = destination.recipients.get(terms.recipient().key().value());
    if (recipient != null && mustWait(recipient)) {
      return destination.waitingCount < getMaxWaitingCount(destination);
    }
    return destination.route.countBacklog()
            < destination.window.getLimit().getMaxLength(ZoneLimits.MIN_LINK_LIMIT)
        || destination.route.isDown();
  }

  /** Returns whether at least half of each queue is free. */
  boolean isHalfEmpty() {
    return busyDestinations.stream().allMatch(it -> it.waitingCount <= getMaxWaitingCount(it) / 2);
  }

  /** Returns whether an open payment leads to the state {@code stateHash}. */
  boolean contains(Hash stateHash) {
    return payments.containsKey(stateHash);
  }

  void enqueue(Request request) {
    Transfer terms = request.terms();
    Destination destination = findDestination(terms);
    Recipient recipient =
        destination == null
            ? null
            : destination.recipients.computeIfAbsent(
                terms.recipient().key().value(), key -> new Recipient(key, destination));
    if (recipient != null) {
      recipient.openCount++;
    }
    Payment payment = new Payment(request, nextOrdinal++, recipient);

    payments.put(terms.nextStateHash(), payment);
    request.setCompletionListener(isFinal -> completePayment(payment, isFinal));
    Payment predecessor = payments.get(terms.priorStateHash());
    if (predecessor != null && predecessor.waitsAt != null) {
      if (predecessor.successors.isEmpty()) {
        predecessor.successors = new ArrayList<>(1);
      }
      predecessor.successors.add(payment);
      setWaitsAt(payment, predecessor.waitsAt);
    } else if (recipient != null && mustWait(recipient)) {
      addWaiting(recipient, payment);
    } else {
      startPayment(payment);
    }
  }

  /** Starts the payments whose window has opened. Time alone can open one, so call it regularly. */
  void drain() {
    isDrainScheduled = false;
    for (Destination destination : List.copyOf(busyDestinations)) {
      int blockedCount = 0;
      while (blockedCount < destination.turns.size()) {
        Recipient recipient = destination.turns.remove();
        Payment payment = mayStart(recipient) ? recipient.waiting.remove() : null;
        if (!recipient.waiting.isEmpty()) {
          destination.turns.add(recipient);
        }
        blockedCount = payment == null ? blockedCount + 1 : 0;
        if (payment != null) {
          startPipeline(payment);
        }
      }
      if (destination.waitingCount == 0) {
        busyDestinations.remove(destination);
      } else {
        destination.window.recordWait(loop.nanoTime());
      }
    }
  }

  private boolean mustWait(Recipient recipient) {
    return !recipient.waiting.isEmpty() || !mayStart(recipient);
  }

  /**
   * The excess may always equal the other payments within their shares, which at most doubles their
   * latency. A zone that those keep busy would otherwise throttle its busiest merchant
   * indefinitely.
   */
  private boolean mayStart(Recipient recipient) {
    Destination destination = recipient.destination;
    return recipient.inFlightCount < ZoneLimits.RECIPIENT_SHARE
        || destination.excessCount - (destination.sharedCount - ZoneLimits.RECIPIENT_SHARE)
            < destination.window.getSize(loop.nanoTime(), loop.currentTimeMillis())
        || destination.route.isDown();
  }

  private void addWaiting(Recipient recipient, Payment payment) {
    if (recipient.waiting.isEmpty()) {
      recipient.destination.turns.add(recipient);
    }
    recipient.waiting.add(payment);
    setWaitsAt(payment, recipient.destination);
  }

  private void setWaitsAt(Payment payment, @Nullable Destination destination) {
    if (payment.waitsAt != null) {
      payment.waitsAt.waitingCount--;
    }
    payment.waitsAt = destination;
    if (destination != null) {
      destination.waitingCount++;
      destination.window.recordWait(loop.nanoTime());
      busyDestinations.add(destination);
    }
  }

  /** Starts {@code first}, and moves its successors on. A loop, since a pipeline can be long. */
  private void startPipeline(Payment first) {
    Deque<Payment> startable = new ArrayDeque<>(List.of(first));
    while (!startable.isEmpty()) {
      Payment payment = startable.remove();
      startPayment(payment);
      for (Payment successor : payment.successors) {
        if (successor.recipient != null && mustWait(successor.recipient)) {
          addWaiting(successor.recipient, successor);
        } else {
          startable.add(successor);
        }
      }
      payment.successors = List.of();
    }
  }

  private void startPayment(Payment payment) {
    setWaitsAt(payment, null);
    if (payment.recipient != null) {
      addInFlight(payment.recipient, 1);
    }
    payment.request.startNanos = loop.nanoTime();
    onStart.accept(payment.request);
  }

  /** A waiting payment completes only when the term ends, and this queue with it. */
  private void completePayment(Payment payment, boolean isFinal) {
    payments.remove(payment.request.terms().nextStateHash(), payment);
    Recipient recipient = payment.recipient;
    if (recipient == null || payment.waitsAt != null) {
      return;
    }
    Destination destination = recipient.destination;
    addInFlight(recipient, -1);
    if (--recipient.openCount == 0) {
      destination.recipients.remove(recipient.key);
    }
    if (isFinal && payment.request.isProposed) {
      long nowNanos = loop.nanoTime();
      destination.window.recordFinal(nowNanos - payment.request.startNanos, nowNanos);
    }
    // In a later task, since a payment can complete while its caller iterates over requests.
    if (!destination.turns.isEmpty() && !isDrainScheduled) {
      isDrainScheduled = true;
      loop.execute(this::drain);
    }
  }

  private static void addInFlight(Recipient recipient, int difference) {
    int priorCount = recipient.inFlightCount;
    recipient.inFlightCount += difference;
    if (Math.max(priorCount, recipient.inFlightCount) > ZoneLimits.RECIPIENT_SHARE) {
      recipient.destination.excessCount += difference;
    } else {
      recipient.destination.sharedCount += difference;
    }
  }

  private static long getMaxWaitingCount(Destination destination) {
    return destination.window.getLimit().getMaxLength(ZoneLimits.MIN_WAITING_LIMIT);
  }

  private @Nullable Destination findDestination(Transfer terms) {
    int zone = terms.recipient().zone();
    return terms.isWithdrawal() || zone >= destinations.size() ? null : destinations.get(zone);
  }
}
