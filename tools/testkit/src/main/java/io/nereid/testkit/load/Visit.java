package io.nereid.testkit.load;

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
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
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
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /** What the visits of one loop share. */
  record Context(
      EventLoop loop,
      ClientConfig config,
      Supplier<NettyHttpClient> clientFactory,
      AccountKeys keys,
      WalletVisits.ReadObserver readObserver,
      BiConsumer<Attempt, Outcome> outcomeReceiver,
      Consumer<String> violationReceiver) {}

  private record Session(
      NettyHttpClient http, NetworkClient network, SigningKey key, ChannelReader reader) {}

  private final Context context;
  private final Payment payment;
  private final CompletableFuture<Void> firstRead = new CompletableFuture<>();
  private @Nullable Session session;
  private @Nullable Attempt currentAttempt;
  private boolean isFinished;

  /** The last state of the channel that its zone is known to have signed. */
  private long signedSequence;

  Visit(Context context, Payment payment) {
    this.context = context;
    this.payment = payment;
  }

  void start(long knownSequence) {
    signedSequence = knownSequence;
    NettyHttpClient http = context.clientFactory.get();
    NetworkClient network =
        new NetworkClient(context.loop, http, context.config.genesis(), context.config.topology());
    SigningKey key = context.keys.getSigningKey(payment.sender());
    ReadCredentials owner = ReadCredentials.ofOwner(context.keys.getZone(payment.sender()), key);
    session = new Session(http, network, key, network.createReader(owner));
    startFirstRead();
  }

  private void startFirstRead() {
    Futures.observe(
        context.loop,
        readChannel(),
        _ -> firstRead.complete(null),
        failure -> {
          reportIfInvalid(failure);
          if (!isFinished) {
            context.loop.schedule(RETRY_DELAY, this::startFirstRead);
          }
        });
  }

  /** Signs {@code attempt} once the channel has been read, and submits it until it is decided. */
  void pay(Attempt attempt) {
    currentAttempt = attempt;
    Futures.observe(
        context.loop,
        firstRead,
        _ ->
            submit(
                attempt,
                new Submission(
                    SignedTransfer.sign(attempt.terms, getSession().key), attempt.opening)),
        _ -> {});
  }

  void cancelPayment() {
    currentAttempt = null;
  }

  /** Makes the reads that follow a payment, and disconnects. */
  void finish() {
    NettyHttpClient http = getSession().http;
    isFinished = true;
    cancelPayment();
    if (!firstRead.isDone()) {
      http.close();
      return;
    }
    CompletableFuture<?> reads =
        measureRead(WalletVisits.Read.BALANCE, this::readChannel)
            .thenCompose(
                view ->
                    payment.index() % VISITS_PER_HISTORY_READ == 0
                        ? measureRead(WalletVisits.Read.HISTORY, () -> readHistory(view))
                        : CompletableFuture.completedFuture(null));
    Futures.observe(
        context.loop,
        reads,
        _ -> http.close(),
        failure -> {
          reportIfInvalid(failure);
          http.close();
        });
  }

  private void submit(Attempt attempt, Submission submission) {
    if (currentAttempt != attempt) {
      return;
    }
    Runnable resubmit = () -> context.loop.schedule(RETRY_DELAY, () -> submit(attempt, submission));
    Futures.observe(
        context.loop,
        getSession().network.getZone(attempt.terms.sender().zone()).submit(submission, TIMEOUT),
        outcome -> {
          if (outcome instanceof Outcome.Final) {
            signedSequence = attempt.terms.sequence();
          } else if (outcome instanceof Outcome.Pending) {
            resubmit.run();
          }
          context.outcomeReceiver.accept(attempt, outcome);
        },
        failure -> {
          reportIfInvalid(failure);
          if (failure instanceof ApiException api && api.getError().outcomeKnown()) {
            context.outcomeReceiver.accept(attempt, new Outcome.Failed(api.getError()));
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

  private void requireSequence(String source, long sequence, long minSequence) {
    if (sequence < minSequence) {
      reportViolation(
          "its %s ends at sequence %d, after %d was seen".formatted(source, sequence, minSequence));
    }
  }

  private <T> CompletableFuture<T> measureRead(
      WalletVisits.Read read, Supplier<CompletableFuture<T>> call) {
    long startTime = context.loop.nanoTime();
    return call.get()
        .whenComplete(
            (_, failure) -> {
              long nanos = context.loop.nanoTime() - startTime;
              if (payment.offsetNanos() >= 0) {
                context.readObserver.onRead(
                    read, failure == null ? nanos : Math.max(nanos, TIMEOUT.toNanos()));
              }
            });
  }

  private void reportIfInvalid(Throwable failure) {
    if (!(failure instanceof ApiException)) {
      reportViolation(failure.toString());
    }
  }

  private void reportViolation(String description) {
    context.violationReceiver.accept("account " + payment.sender() + ": " + description);
  }

  private Session getSession() {
    return Objects.requireNonNull(session);
  }
}
