package io.nereid.testkit.load;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.Mailbox;
import io.nereid.runtime.netty.Descriptors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes each payment to a visit on one of the {@link VisitLoops}, and a float's to a submitter.
 * Owned by the engine's loop, except for the methods of {@link VisitContext.Listener}.
 */
final class VisitPath implements SubmissionPath, VisitContext.Listener {
  /**
   * The engine passes work to the visits this long before it is due, and collects their outcomes
   * every quarter of it. Visits keep their own times, so no hand-off between threads is in a
   * latency.
   */
  private static final Duration ADVANCE = Duration.ofMillis(20);

  /** Each holds a descriptor, and two while it retries. Further payments are misses. */
  private static final int MAX_OPEN_VISITS =
      Math.min(50_000, Descriptors.ofProcess().getMaxHttpConnections()) * 3 / 4;

  /** A payment between {@link #prepare} and {@link #finish}. */
  private sealed interface OpenPayment {}

  private record OpenVisit(Visit visit, String reference, Mailbox<Runnable> mailbox)
      implements OpenPayment {}

  private record OpenFirstVisit(FirstVisit visit, Mailbox<Runnable> mailbox)
      implements OpenPayment {}

  private record OpenTopUp(long sendTime) implements OpenPayment {}

  private final LoadContext context;
  private final VisitLoops loops;
  private final ReferenceClock clock;
  private final Receiver receiver;
  private final LaunchWorkload.@Nullable Accounts launch;
  private final VisitObserver observer;
  private final SigningPipeline floatPath;
  private final List<VisitContext> visitContexts = new ArrayList<>();
  private final List<Mailbox<Runnable>> mailboxes = new ArrayList<>();
  private final Map<Long, OpenPayment> paymentsByIndex = new HashMap<>();

  /** From the visits' loops. A visit has one event for each outcome, and one for its end. */
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();

  private int openCount;

  VisitPath(
      LoadContext context,
      VisitLoops loops,
      ReferenceClock clock,
      Receiver receiver,
      LaunchWorkload.@Nullable Accounts launch,
      VisitObserver observer,
      BiFunction<VisitLoops.Member, VisitContext.Listener, VisitContext> contextFactory) {
    this.context = context;
    this.loops = loops;
    this.clock = clock;
    this.receiver = receiver;
    this.launch = launch;
    this.observer = observer;
    this.floatPath = new SigningPipeline(context, receiver);
    context.getLoop().scheduleRepeating(ADVANCE.dividedBy(4), this::handleEvents);
    for (VisitLoops.Member member : loops.getMembers()) {
      mailboxes.add(new Mailbox<>(context.getLoop(), member.thread(), Runnable::run));
      visitContexts.add(contextFactory.apply(member, this));
    }
  }

  @Override
  public long getLeadNanos() {
    return WalletVisits.LEAD_TIME.plus(ADVANCE).toNanos();
  }

  @Override
  public long getAdvanceNanos() {
    return ADVANCE.toNanos();
  }

  /** A first payment needs its top-up. */
  @Override
  public boolean isRamped(Payment payment) {
    return !isTopUp(payment);
  }

  private boolean isTopUp(Payment payment) {
    return launch != null && payment.sender() == launch.floatAccount();
  }

  @Override
  public void prepare(Payment payment, long sendTime) {
    if (isTopUp(payment)) {
      paymentsByIndex.put(payment.index(), new OpenTopUp(sendTime));
    } else if (openCount < MAX_OPEN_VISITS) {
      openCount++;
      paymentsByIndex.put(payment.index(), startVisit(payment, sendTime));
    }
  }

  private OpenPayment startVisit(Payment payment, long sendTime) {
    int loopIndex = loops.selectLoop();
    VisitContext visitContext = visitContexts.get(loopIndex);
    Mailbox<Runnable> mailbox = mailboxes.get(loopIndex);
    String reference = new OrderReference(payment.index(), clock.toMicros(sendTime)).toString();
    if (launch != null && launch.isNewWallet(payment.sender())) {
      FirstVisit visit = new FirstVisit(visitContext, payment, sendTime, reference);
      mailbox.post(visit::start);
      return new OpenFirstVisit(visit, mailbox);
    }
    long signedSequence = context.accounts().getSequence(payment.sender());
    Visit visit = new Visit(visitContext, payment, sendTime, signedSequence);
    mailbox.post(visit::start);
    return new OpenVisit(visit, reference, mailbox);
  }

  @Override
  public boolean isDropped(Payment payment) {
    return !paymentsByIndex.containsKey(payment.index());
  }

  @Override
  public String getReference(Payment payment) {
    return paymentsByIndex.get(payment.index()) instanceof OpenVisit open ? open.reference : "";
  }

  @Override
  public boolean sendByWallet(Payment payment) {
    if (paymentsByIndex.get(payment.index()) instanceof OpenFirstVisit open) {
      open.mailbox.post(open.visit::pay);
      return true;
    }
    return false;
  }

  @Override
  public void send(Attempt attempt) {
    OpenPayment payment = paymentsByIndex.get(attempt.payment.index());
    if (payment instanceof OpenVisit open) {
      open.mailbox.post(() -> open.visit.pay(attempt));
    } else if (payment instanceof OpenTopUp(long sendTime)) {
      EventLoop loop = context.getLoop();
      loop.schedule(
          Duration.ofNanos(Math.max(0, sendTime - loop.nanoTime())),
          () -> {
            if (attempt.state != Attempt.State.CLOSED) {
              floatPath.send(attempt);
            }
          });
    }
  }

  @Override
  public void cancel(Attempt attempt) {
    if (paymentsByIndex.get(attempt.payment.index()) instanceof OpenVisit open) {
      open.mailbox.post(open.visit::cancelPayment);
    } else {
      floatPath.cancel(attempt);
    }
  }

  @Override
  public void finish(Payment payment) {
    switch (paymentsByIndex.remove(payment.index())) {
      case OpenVisit open -> open.mailbox.post(open.visit::finish);
      case OpenFirstVisit open -> open.mailbox.post(open.visit::finish);
      case OpenTopUp _ -> {}
      case null -> {}
    }
  }

  @Override
  public void onOutcome(Attempt attempt, Outcome outcome, long time, @Nullable VisitTiming timing) {
    events.add(
        () -> {
          if (timing != null && attempt.payment.offsetNanos() >= 0) {
            observer.onReceipt(attempt.payment, timing);
          }
          attempt.outcomeAgeNanos = context.getLoop().nanoTime() - time;
          receiver.accept(attempt, outcome);
        });
  }

  @Override
  public void onUnsigned(Attempt attempt, String reason) {
    events.add(() -> receiver.onUnsigned(attempt, reason));
  }

  @Override
  public void onWalletReceipt(Payment payment, Receipt receipt, long time) {
    events.add(
        () -> receiver.onWalletReceipt(payment, receipt, context.getLoop().nanoTime() - time));
  }

  @Override
  public void onWalletAbandonment(Payment payment, String reason) {
    events.add(() -> receiver.onWalletAbandonment(payment, reason));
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
}
