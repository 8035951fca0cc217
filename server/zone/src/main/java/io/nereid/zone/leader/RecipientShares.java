package io.nereid.zone.leader;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Directs back-pressure at its cause. A link and a log are ordered, so whatever is in them delays
 * every later payment. While a destination is congested, payments to the recipients that fill it
 * therefore wait here, unverified, and all others pass them. Owned by the event loop.
 */
final class RecipientShares {
  /** A recipient is hot if it has this fraction of the open payments to its zone. */
  private static final int HOT_FRACTION_DIVISOR = 8;

  private static final int MIN_HOT_COUNT = 4;
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(1_500).toNanos();

  private final EventLoop loop;
  private final OpenReplies replies;
  private final Consumer<Request> onReady;
  private final Consumer<Request> onTimeout;
  private final List<Destination> destinations;
  private final Map<Hash, Integer> openCountByRecipient = new HashMap<>();

  /** Where each waiting payment is, by its next state. Its successor must wait behind it. */
  private final Map<Hash, Destination> queuesByState = new HashMap<>();

  RecipientShares(
      ZoneContext context,
      EventLoop loop,
      OpenReplies replies,
      Links links,
      Consumer<Request> onReady,
      Consumer<Request> onTimeout) {
    this.loop = loop;
    this.replies = replies;
    this.onReady = onReady;
    this.onTimeout = onTimeout;
    int zoneCount = context.getZoneCount();
    destinations =
        IntStream.range(0, zoneCount)
            .mapToObj(
                zone ->
                    new Destination(
                        zone == context.getZone() ? null : links.getLink(zone), zoneCount))
            .toList();
    loop.scheduleRepeating(
        DestinationWindow.INTERVAL, () -> destinations.forEach(Destination::startInterval));
  }

  boolean shouldShed(Transfer terms) {
    Destination destination = findDestination(terms);
    if (destination != null && destination.link != null && destination.link.isLagging()) {
      destination.window.recordCongestion();
    }
    Destination queue = findQueue(terms);
    if (queue != null) {
      return queue.waiting.size() >= queue.window.getWaitingLimit();
    }
    if (destination == null || !destination.isLinkFull()) {
      return false;
    }
    destination.window.recordCongestion();
    return true;
  }

  /** Returns whether at least half of each queue is free. */
  boolean isHalfEmpty() {
    return destinations.stream()
        .allMatch(it -> it.waiting.size() <= it.window.getWaitingLimit() / 2);
  }

  /** Passes a request for {@code submission} to {@code onReady}, now or after its wait. */
  void enqueue(Submission submission, Reply<Outcome> reply) {
    routePayment(new Payment(submission, reply));
  }

  private void routePayment(Payment payment) {
    Transfer terms = payment.request.terms();
    Destination queue = findQueue(terms);
    if (queue == null) {
      payment.start();
    } else {
      queue.waiting.add(payment);
      queue.window.recordCongestion();
      queuesByState.put(terms.nextStateHash(), queue);
    }
  }

  /** Returns the destination in whose queue a payment must wait, or null. */
  private @Nullable Destination findQueue(Transfer terms) {
    Destination predecessorQueue =
        queuesByState.isEmpty() ? null : queuesByState.get(terms.priorStateHash());
    if (predecessorQueue != null) {
      return predecessorQueue;
    }
    Destination destination = findDestination(terms);
    return destination != null
            && (destination.isWindowFull() || !destination.waiting.isEmpty())
            && destination.isHot(terms.recipient())
        ? destination
        : null;
  }

  private @Nullable Destination findDestination(Transfer terms) {
    int zone = terms.recipient().zone();
    return terms.isWithdrawal() || zone >= destinations.size() ? null : destinations.get(zone);
  }

  /** A recipient's zone, which has no link if it is this one. */
  private final class Destination {
    final @Nullable Link link;
    final DestinationWindow window;
    final Deque<Payment> waiting = new ArrayDeque<>();
    int openCount;
    int hotInFlightCount;
    int otherInFlightCount;
    boolean isDrainScheduled;

    Destination(@Nullable Link link, int zoneCount) {
      this.link = link;
      this.window = new DestinationWindow(zoneCount);
    }

    boolean isHot(Address recipient) {
      return openCountByRecipient.getOrDefault(recipient.key().value(), 0)
          >= Math.max(MIN_HOT_COUNT, openCount / HOT_FRACTION_DIVISOR);
    }

    /**
     * Hot recipients may always have as many payments in flight as all others, which at most
     * doubles the others' wait. Otherwise a zone that the others keep busy would throttle them
     * indefinitely. No limit applies to a link that is down, whose payments get a signed refusal.
     */
    boolean isWindowFull() {
      return hotInFlightCount - otherInFlightCount >= window.getHotLimit()
          && (link == null || !link.isDown());
    }

    boolean isLinkFull() {
      return window.isCongested()
          && link != null
          && link.countUncredited() >= window.getLinkLimit()
          && !link.isDown();
    }

    void addOpenCount(Address recipient, int difference) {
      openCount += difference;
      openCountByRecipient.merge(
          recipient.key().value(),
          difference,
          (count, added) -> count + added == 0 ? null : count + added);
    }

    void startInterval() {
      window.startInterval();
      drainQueue();
      while (!waiting.isEmpty()
          && loop.nanoTime() - waiting.getFirst().request.arrivalNanos > MAX_WAIT_NANOS) {
        onTimeout.accept(removeOldest().request);
      }
    }

    /** In a later task, since a payment can complete while its caller iterates over requests. */
    void scheduleDrain() {
      if (!isDrainScheduled && !waiting.isEmpty()) {
        isDrainScheduled = true;
        loop.execute(this::drainQueue);
      }
    }

    private void drainQueue() {
      isDrainScheduled = false;
      while (!waiting.isEmpty() && !isWindowFull()) {
        Payment payment = removeOldest();
        Destination predecessorQueue = queuesByState.get(payment.request.terms().priorStateHash());
        // A predecessor in this queue arrived out of order, which Admission handles.
        if (predecessorQueue == this || (predecessorQueue == null && payment.destination == this)) {
          payment.start();
        } else {
          routePayment(payment);
        }
      }
    }

    private Payment removeOldest() {
      Payment payment = waiting.remove();
      queuesByState.remove(payment.request.terms().nextStateHash());
      return payment;
    }
  }

  /** Counts as open until its request completes. */
  private final class Payment implements Reply<Outcome> {
    final Reply<Outcome> reply;
    final Request request;
    final @Nullable Destination destination;
    boolean isHotInFlight;
    boolean isOtherInFlight;

    Payment(Submission submission, Reply<Outcome> reply) {
      this.reply = reply;
      destination = findDestination(submission.terms());
      request = new Request(replies, this, submission, loop.nanoTime());
      if (destination != null) {
        destination.addOpenCount(submission.terms().recipient(), 1);
      }
    }

    void start() {
      request.startNanos = loop.nanoTime();
      if (destination != null && destination.isHot(request.terms().recipient())) {
        isHotInFlight = true;
        destination.hotInFlightCount++;
      } else if (destination != null) {
        isOtherInFlight = true;
        destination.otherInFlightCount++;
        destination.scheduleDrain();
      }
      onReady.accept(request);
    }

    @Override
    public void addLabel(Label label) {
      reply.addLabel(label);
    }

    @Override
    public void setTrace(PaymentTrace trace) {
      reply.setTrace(trace);
    }

    @Override
    public void succeed(Outcome outcome) {
      if (destination != null && request.isProposed && outcome instanceof Outcome.Final) {
        destination.window.recordFinal(loop.nanoTime() - request.startNanos);
      }
      close();
      reply.succeed(outcome);
    }

    @Override
    public void fail(ApiError error) {
      close();
      reply.fail(error);
    }

    private void close() {
      if (destination != null) {
        destination.addOpenCount(request.terms().recipient(), -1);
        if (isHotInFlight) {
          destination.hotInFlightCount--;
          destination.scheduleDrain();
        } else if (isOtherInFlight) {
          destination.otherInFlightCount--;
        }
      }
    }
  }
}
