package io.nereid.testkit.load;

import io.nereid.protocol.api.Outcome;
import io.nereid.runtime.Mailbox;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.netty.Descriptors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each payment as one shopper's {@link Visit}, on a connection of its own. The visits run on
 * their own event loops. The rest is owned by the engine's loop.
 */
public final class WalletVisits implements AutoCloseable {
  /** A visit connects and reads its channel this long before its scheduled send. */
  public static final Duration LEAD_TIME = Duration.ofMillis(500);

  /**
   * The engine passes work to the visits this long before it is due, and collects their outcomes
   * every quarter of it. Visits keep their own times, so no hand-off between threads is in a
   * latency.
   */
  private static final Duration ADVANCE = Duration.ofMillis(20);

  /** Each holds a descriptor, and two while it retries. Further payments are misses. */
  private static final int MAX_OPEN_VISITS =
      Math.min(50_000, Descriptors.ofProcess().getMaxHttpConnections()) * 3 / 4;

  private final ClientConfig config;
  private final ReferenceClock clock;
  private final VisitObserver observer;
  private final VisitLoops loops;

  public WalletVisits(
      ClientConfig config,
      int maxLoopCount,
      ReferenceClock clock,
      VisitObserver observer,
      Consumer<Throwable> failureHandler) {
    this.config = config;
    this.clock = clock;
    this.observer = observer;
    this.loops = new VisitLoops(maxLoopCount, config.caCertificate(), failureHandler);
  }

  @Override
  public void close() {
    loops.close();
  }

  SubmissionPath createPath(LoadContext context, BiConsumer<Attempt, Outcome> receiver) {
    return new VisitPath(context, receiver);
  }

  private record OpenVisit(Visit visit, String reference, Mailbox<Runnable> mailbox) {}

  private final class VisitPath implements SubmissionPath, Visit.Listener {
    private final LoadContext context;
    private final List<Visit.Context> visitContexts = new ArrayList<>();
    private final List<Mailbox<Runnable>> mailboxes = new ArrayList<>();
    private final Map<Long, OpenVisit> visitsByIndex = new HashMap<>();
    private final BiConsumer<Attempt, Outcome> receiver;

    /** From the visits' loops. A visit has one event for each outcome, and one for its end. */
    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();

    private int openCount;

    VisitPath(LoadContext context, BiConsumer<Attempt, Outcome> receiver) {
      this.context = context;
      this.receiver = receiver;
      context.getLoop().scheduleRepeating(ADVANCE.dividedBy(4), this::handleEvents);
      for (VisitLoops.Member member : loops.getMembers()) {
        mailboxes.add(new Mailbox<>(context.getLoop(), member.thread(), Runnable::run));
        visitContexts.add(
            new Visit.Context(
                member.loop(), config, member.clientFactory(), context.keys(), observer, this));
      }
    }

    @Override
    public long getLeadNanos() {
      return LEAD_TIME.plus(ADVANCE).toNanos();
    }

    @Override
    public long getAdvanceNanos() {
      return ADVANCE.toNanos();
    }

    @Override
    public boolean isRamped(Payment payment) {
      return true;
    }

    @Override
    public void prepare(Payment payment, long sendTime) {
      if (openCount >= MAX_OPEN_VISITS) {
        return;
      }
      openCount++;
      int loopIndex = loops.selectLoop();
      long signedSequence = context.accounts().getSequence(payment.sender());
      Visit visit = new Visit(visitContexts.get(loopIndex), payment, sendTime, signedSequence);
      String reference = new OrderReference(payment.index(), clock.toMicros(sendTime)).toString();
      Mailbox<Runnable> mailbox = mailboxes.get(loopIndex);
      visitsByIndex.put(payment.index(), new OpenVisit(visit, reference, mailbox));
      mailbox.post(visit::start);
    }

    @Override
    public boolean isDropped(Payment payment) {
      return !visitsByIndex.containsKey(payment.index());
    }

    @Override
    public String getReference(Payment payment) {
      return getVisit(payment).reference;
    }

    @Override
    public void send(Attempt attempt) {
      OpenVisit open = getVisit(attempt.payment);
      open.mailbox.post(() -> open.visit.pay(attempt));
    }

    @Override
    public void cancel(Attempt attempt) {
      OpenVisit open = getVisit(attempt.payment);
      open.mailbox.post(open.visit::cancelPayment);
    }

    @Override
    public void finish(Payment payment) {
      OpenVisit open = visitsByIndex.remove(payment.index());
      if (open != null) {
        open.mailbox.post(open.visit::finish);
      }
    }

    @Override
    public void onOutcome(
        Attempt attempt, Outcome outcome, long time, @Nullable VisitTiming timing) {
      events.add(
          () -> {
            if (timing != null && attempt.payment.offsetNanos() >= 0) {
              observer.onReceipt(timing);
            }
            attempt.outcomeAgeNanos = context.getLoop().nanoTime() - time;
            receiver.accept(attempt, outcome);
          });
    }

    @Override
    public void onViolation(String description) {
      events.add(() -> context.observer().onViolation(description));
    }

    @Override
    public void onClose() {
      events.add(() -> openCount--);
    }

    private void handleEvents() {
      for (Runnable event = events.poll(); event != null; event = events.poll()) {
        event.run();
      }
    }

    private OpenVisit getVisit(Payment payment) {
      return Objects.requireNonNull(visitsByIndex.get(payment.index()));
    }
  }
}
