package io.nereid.testkit.load;

import io.nereid.client.rpc.Backoff;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.InlineLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shopper's use of the SDK, with no connection, session or verified header from anyone else: it
 * reads its channel, pays, reads its balance and perhaps its history, and disconnects. Owned by its
 * loop.
 */
final class Visit {
  private static final int VISITS_PER_HISTORY_READ = 5;
  private static final int HISTORY_LENGTH = 10;
  private static final Duration TIMEOUT = LoadEngine.PAYMENT_TIMEOUT;

  /** A visit that its generator starts later is a miss, or the backlog would only grow. */
  private static final Duration MAX_START_LATENESS = Duration.ofSeconds(5);

  private static final Duration BACKPRESSURE_TIMEOUT = Duration.ofSeconds(2);

  /** For what the SDK does not retry itself: its timeout, and a transfer that is out of order. */
  private static final Backoff BACKOFF = new Backoff(50, 2_000);

  private record Session(NetworkClient network, SigningKey key, ChannelReader reader) {}

  private final VisitContext context;
  private final Payment payment;
  private final long sendTime;
  private final NettyHttpClient http;
  private final VisitTracer tracer;
  private final CompletableFuture<Void> firstRead = new CompletableFuture<>();
  private @Nullable Session session;
  private @Nullable Attempt currentAttempt;
  private boolean isFinished;
  private String leaveReason = "";
  private int retryCount;

  /** The last state of the channel that its zone is known to have signed. */
  private long signedSequence;

  /** May be called on any thread. {@code sendTime} is the scheduled send's {@code nanoTime}. */
  Visit(VisitContext context, Payment payment, long sendTime, long knownSequence) {
    this.context = context;
    this.payment = payment;
    this.sendTime = sendTime;
    this.signedSequence = knownSequence;
    this.http = context.clientFactory().get();
    this.tracer = new VisitTracer(context.loop(), http, context.observer());
  }

  /** Connects and reads the channel, {@link WalletVisits#LEAD_TIME} before the scheduled send. */
  void start() {
    context.scheduleStart(sendTime, this::connect);
  }

  private void connect() {
    if (isFinished) {
      return;
    }
    if (context.loop().nanoTime() - sendTime > MAX_START_LATENESS.toNanos()) {
      leave("generator_backlog");
      return;
    }
    NetworkClient network =
        new NetworkClient(
            new ClientLoop(), tracer, context.config().genesis(), context.config().topology());
    SigningKey key = context.keys().getSigningKey(payment.sender());
    ReadCredentials owner = ReadCredentials.ofOwner(context.keys().getZone(payment.sender()), key);
    session = new Session(network, key, network.createReader(owner));
    startFirstRead();
  }

  private void startFirstRead() {
    if (isFinished) {
      return;
    }
    Futures.observe(
        context.loop(),
        readChannel(),
        _ -> firstRead.complete(null),
        failure -> {
          reportIfInvalid(failure);
          scheduleRetry(this::startFirstRead);
        });
  }

  /**
   * Signs {@code attempt} at the scheduled send, or else once the channel has been read, and
   * submits it until it is decided.
   */
  void pay(Attempt attempt) {
    if (isFinished) {
      // The shopper left while the engine replaced the first attempt.
      context.listener().onUnsigned(attempt, leaveReason);
      return;
    }
    currentAttempt = attempt;
    context
        .loop()
        .runAt(
            sendTime,
            () -> {
              tracer.recordDue();
              Futures.observe(context.loop(), firstRead, _ -> sign(attempt), _ -> {});
              if (context.obeysBackpressure() && !firstRead.isDone()) {
                context
                    .loop()
                    .runAt(sendTime + BACKPRESSURE_TIMEOUT.toNanos(), () -> leaveIfUnread(attempt));
              }
            });
  }

  private void leaveIfUnread(Attempt attempt) {
    if (currentAttempt == attempt && !firstRead.isDone()) {
      leave("backpressure");
    }
  }

  /** Ends a visit that has signed nothing. */
  private void leave(String reason) {
    leaveReason = reason;
    if (currentAttempt != null) {
      context.listener().onUnsigned(currentAttempt, reason);
    }
    finish();
  }

  private void sign(Attempt attempt) {
    tracer.recordSigning();
    SignedTransfer transfer = SignedTransfer.sign(attempt.terms, getSession().key);
    submit(attempt, new Submission(transfer, attempt.opening));
  }

  void cancelPayment() {
    currentAttempt = null;
  }

  /** Makes the reads that follow a payment, and disconnects. A second call does nothing. */
  void finish() {
    if (isFinished) {
      return;
    }
    isFinished = true;
    cancelPayment();
    if (!firstRead.isDone()) {
      disconnect();
      return;
    }
    CompletableFuture<?> reads =
        measureRead(VisitObserver.Read.BALANCE, this::readChannel)
            .thenCompose(
                view ->
                    payment.index() % VISITS_PER_HISTORY_READ == 0
                        ? measureRead(VisitObserver.Read.HISTORY, () -> readHistory(view))
                        : CompletableFuture.completedFuture(null));
    Futures.observe(
        context.loop(),
        reads,
        _ -> disconnect(),
        failure -> {
          reportIfInvalid(failure);
          disconnect();
        });
  }

  private void disconnect() {
    http.close();
    context.listener().onClose();
  }

  private void submit(Attempt attempt, Submission submission) {
    if (currentAttempt != attempt) {
      return;
    }
    Runnable resubmit = () -> scheduleRetry(() -> submit(attempt, submission));
    Futures.observe(
        context.loop(),
        getSession().network.getZone(attempt.terms.sender().zone()).submit(submission, TIMEOUT),
        outcome -> {
          long now = context.loop().nanoTime();
          if (outcome instanceof Outcome.Final) {
            context
                .listener()
                .onOutcome(attempt, outcome, now, tracer.computeTiming(sendTime, now));
            signedSequence = attempt.terms.sequence();
            finish();
            return;
          }
          context.listener().onOutcome(attempt, outcome, now, null);
          if (outcome instanceof Outcome.Pending) {
            resubmit.run();
          }
        },
        failure -> {
          reportIfInvalid(failure);
          if (failure instanceof ApiException api && api.getError().outcomeKnown()) {
            context
                .listener()
                .onOutcome(
                    attempt, new Outcome.Failed(api.getError()), context.loop().nanoTime(), null);
          } else {
            resubmit.run();
          }
        });
  }

  private CompletableFuture<ChannelView> readChannel() {
    long minSequence = signedSequence;
    return getSession()
        .reader
        .getView(TIMEOUT)
        .thenApply(
            view -> {
              requireSequence("channel", view.sequence(), minSequence);
              return view;
            });
  }

  private CompletableFuture<Chain.Page<StateRecord>> readHistory(ChannelView view) {
    long from = Math.max(1, view.sequence() - HISTORY_LENGTH + 1);
    return getSession()
        .reader
        .readPage(Chain.STATES, from, HISTORY_LENGTH, TIMEOUT)
        .thenApply(
            page -> {
              requireSequence("history", from + page.records().size() - 1, view.sequence());
              return page;
            });
  }

  private void scheduleRetry(Runnable retry) {
    context
        .loop()
        .schedule(BACKOFF.computeDelay(++retryCount, 0, context.loop().getRandom()), retry);
  }

  private void requireSequence(String source, long sequence, long minSequence) {
    if (sequence < minSequence) {
      reportViolation(
          "its %s ends at sequence %d, after %d was seen".formatted(source, sequence, minSequence));
    }
  }

  private <T> CompletableFuture<T> measureRead(
      VisitObserver.Read read, Supplier<CompletableFuture<T>> call) {
    long startTime = context.loop().nanoTime();
    return call.get()
        .whenComplete(
            (_, failure) -> {
              long nanos = context.loop().nanoTime() - startTime;
              if (payment.offsetNanos() >= 0) {
                context
                    .observer()
                    .onRead(read, failure == null ? nanos : Math.max(nanos, TIMEOUT.toNanos()));
              }
            });
  }

  private void reportIfInvalid(Throwable failure) {
    if (!(failure instanceof ApiException)) {
      reportViolation(failure.toString());
    }
  }

  private void reportViolation(String description) {
    context.listener().onViolation("account " + payment.sender() + ": " + description);
  }

  /** Verifies the history in the background, so that it delays no other visit's payment. */
  private final class ClientLoop extends InlineLoop {
    ClientLoop() {
      super(context.loop());
    }

    @Override
    public <T> void compute(Supplier<T> work, Consumer<T> callback) {
      if (isFinished) {
        context.loop().executeInBackground(() -> callback.accept(work.get()));
      } else {
        super.compute(work, callback);
      }
    }
  }

  private Session getSession() {
    return Objects.requireNonNull(session);
  }
}
