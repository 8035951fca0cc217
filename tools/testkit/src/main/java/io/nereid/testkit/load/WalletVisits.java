package io.nereid.testkit.load;

import io.nereid.protocol.api.Outcome;
import io.nereid.runtime.InlineLoop;
import io.nereid.runtime.Mailbox;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends each payment as one shopper's {@link Visit}, on a connection of its own. The visits run on
 * their own event loops. The rest is owned by the engine's loop.
 */
public final class WalletVisits implements AutoCloseable {
  /** A visit connects and reads its channel this long before its scheduled send. */
  public static final Duration LEAD_TIME = Duration.ofMillis(500);

  /** Each holds a descriptor. Further payments are misses. */
  private static final int MAX_OPEN_VISITS = 8_000;

  /** The reads of a visit. */
  public enum Read {
    BALANCE,
    HISTORY
  }

  /** Sees the reads of the measured visits, on their loops. */
  public interface ReadObserver {
    /** A read that failed takes at least {@link LoadEngine#PAYMENT_TIMEOUT}. */
    void onRead(Read read, long latencyNanos);
  }

  private final ClientConfig config;
  private final ReferenceClock clock;
  private final ReadObserver readObserver;
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final List<Supplier<NettyHttpClient>> clientFactories = new ArrayList<>();

  public WalletVisits(
      ClientConfig config,
      int loopCount,
      ReferenceClock clock,
      ReadObserver readObserver,
      Consumer<Throwable> failureHandler) {
    this.config = config;
    this.clock = clock;
    this.readObserver = readObserver;
    for (int index = 0; index < loopCount; index++) {
      NettyEventLoop loop = NettyEventLoop.start("visits-" + index, 1, failureHandler);
      loops.add(loop);
      clientFactories.add(NettyHttpClient.createIsolatedFactory(loop, config.caCertificate()));
    }
  }

  @Override
  public void close() {
    loops.forEach(NettyEventLoop::close);
  }

  SubmissionPath createPath(LoadContext context, BiConsumer<Attempt, Outcome> receiver) {
    return new VisitPath(context, receiver);
  }

  private record OpenVisit(Visit visit, String reference, Mailbox<Runnable> mailbox) {}

  private final class VisitPath implements SubmissionPath {
    private final LoadContext context;
    private final List<Visit.Context> visitContexts = new ArrayList<>();
    private final List<Mailbox<Runnable>> mailboxes = new ArrayList<>();
    private final Map<Long, OpenVisit> visitsByIndex = new HashMap<>();
    private int nextLoopIndex;

    VisitPath(LoadContext context, BiConsumer<Attempt, Outcome> receiver) {
      this.context = context;
      for (int index = 0; index < loops.size(); index++) {
        NettyEventLoop loop = loops.get(index);
        Mailbox<Runnable> toEngine = new Mailbox<>(loop, context.getLoop(), Runnable::run);
        mailboxes.add(new Mailbox<>(context.getLoop(), loop, Runnable::run));
        visitContexts.add(
            new Visit.Context(
                new InlineLoop(loop),
                config,
                clientFactories.get(index),
                context.keys(),
                readObserver,
                (attempt, outcome) -> toEngine.post(() -> receiver.accept(attempt, outcome)),
                text -> toEngine.post(() -> context.observer().onViolation(text))));
      }
    }

    @Override
    public long getLeadNanos() {
      return LEAD_TIME.toNanos();
    }

    @Override
    public void prepare(Payment payment, long sendTime) {
      if (visitsByIndex.size() >= MAX_OPEN_VISITS) {
        return;
      }
      nextLoopIndex = (nextLoopIndex + 1) % loops.size();
      Visit visit = new Visit(visitContexts.get(nextLoopIndex), payment);
      String reference = new OrderReference(payment.index(), clock.toMicros(sendTime)).toString();
      Mailbox<Runnable> mailbox = mailboxes.get(nextLoopIndex);
      visitsByIndex.put(payment.index(), new OpenVisit(visit, reference, mailbox));
      long signedSequence = context.accounts().getSequence(payment.sender());
      mailbox.post(() -> visit.start(signedSequence));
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

    private OpenVisit getVisit(Payment payment) {
      return Objects.requireNonNull(visitsByIndex.get(payment.index()));
    }
  }
}
