package io.nereid.client.wallet;

import io.nereid.client.Amounts;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The payments that have no transfer yet, in the order of their calls. Each is matched with an
 * earlier transfer of its reference, signed, or abandoned.
 */
final class PaymentQueue implements Pipeline.Listener {
  static final int MAX_OPEN_CALLS = 16_384;

  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(10);
  private static final String NO_ANSWER = "the zone did not answer";

  private final EventLoop loop;
  private final Amounts amounts;
  private final WalletStore store;
  private final ZoneClock clock;
  private final ChannelRefresher refresher;
  private final Pipeline pipeline;
  private final SequencedSet<PaymentCall> queue = new LinkedHashSet<>();
  private @Nullable CompletableFuture<Void> resolution;
  private int openCallCount;
  private long startedRefreshCount;
  private long lastCompletedRefresh;
  private boolean reading;
  private String lastReadFailure = NO_ANSWER;
  private boolean drainScheduled;

  PaymentQueue(
      NetworkClient network,
      WalletStore store,
      ZoneClock clock,
      ChannelRefresher refresher,
      ReadCredentials owner) {
    this.loop = network.getLoop();
    this.amounts = new Amounts(network.getGenesis().currency());
    this.store = store;
    this.clock = clock;
    this.refresher = refresher;
    this.pipeline = new Pipeline(network, store, clock, owner, this);
  }

  Pipeline getPipeline() {
    return pipeline;
  }

  CompletableFuture<PaymentResult> add(
      Payment payment, PaymentCall.Limits limits, Duration timeout) {
    if (openCallCount >= MAX_OPEN_CALLS) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "the wallet already has " + MAX_OPEN_CALLS + " payments in progress");
    }
    openCallCount++;
    PaymentCall call = new PaymentCall(payment, limits, startedRefreshCount);
    Cancellable timer = loop.schedule(timeout, () -> expireCall(call));
    if (!attachToEarlierTransfer(call)) {
      queue.add(call);
      onProgress();
    }
    return call.result.whenComplete(
        (_, _) -> {
          timer.cancel();
          openCallCount--;
        });
  }

  /** Completes once no transfer is in flight and the whole known history is indexed. */
  CompletableFuture<Void> waitUntilResolved(Deadline deadline) {
    if (resolution == null) {
      resolution = new CompletableFuture<>();
    }
    CompletableFuture<Void> result = resolution.copy();
    onProgress();
    Cancellable timer =
        loop.schedule(
            deadline.getRemaining(),
            () ->
                result.completeExceptionally(
                    new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the wallet has indexed %d of %d states, and %d transfers are in flight"
                            .formatted(
                                store.getConfirmedSequence(),
                                store.getLatestSequence(),
                                pipeline.getUnconfirmedCount()))));
    return result.whenComplete((_, _) -> timer.cancel());
  }

  @Override
  public void onRetry(List<PaymentCall> calls) {
    calls.reversed().forEach(queue::addFirst);
    onProgress();
  }

  @Override
  public void onProgress() {
    if (!drainScheduled) {
      drainScheduled = true;
      loop.execute(this::drainQueue);
    }
  }

  private void drainQueue() {
    drainScheduled = false;
    if (pipeline.isBehind()) {
      if (!queue.isEmpty() || resolution != null) {
        readHistory();
      }
      return;
    }
    while (!queue.isEmpty() && !pipeline.isFull() && dispatchCall(queue.getFirst())) {
      queue.removeFirst();
    }
    CompletableFuture<Void> waiter = resolution;
    if (waiter != null && pipeline.getUnconfirmedCount() == 0) {
      resolution = null;
      store.commit(() -> waiter.complete(null));
    }
  }

  /** Returns false if {@code call} must wait for the zone. */
  private boolean dispatchCall(PaymentCall call) {
    if (attachToEarlierTransfer(call)) {
      return true;
    }
    if (!clock.isSynchronized()) {
      refreshChannel();
      return false;
    }
    AbandonReason violation = findViolation(call);
    if (violation == null) {
      pipeline.sign(call);
      return true;
    }
    // A new credit, another copy's payment or a refusal in the pipeline may change the answer.
    if (lastCompletedRefresh <= call.priorRefreshCount) {
      refreshChannel();
      return false;
    }
    if (pipeline.getUnconfirmedCount() > 0) {
      return false;
    }
    PaymentResult result =
        PaymentResult.ofAbandonment(call.payment, violation, describeViolation(call, violation));
    call.decision = result;
    loop.execute(() -> call.result.complete(result));
    return true;
  }

  private @Nullable AbandonReason findViolation(PaymentCall call) {
    Payment payment = call.payment;
    if (clock.getTimeMillis() > call.limits.notAfter()) {
      return AbandonReason.INVOICE_EXPIRED;
    }
    Optional<Int128> refunded = sumEarlierRefunds(payment);
    if (refunded.isPresent()
        && refunded
            .get()
            .add(payment.amount())
            .isGreaterThan(Int128.of(call.limits.refundableAmount()))) {
      return AbandonReason.REFUND_EXCEEDS_PAYMENT;
    }
    if (Int128.of(payment.amount()).isGreaterThan(pipeline.getSpendableTotals().computeBalance())) {
      return AbandonReason.INSUFFICIENT_FUNDS;
    }
    return null;
  }

  /** Returns nothing unless {@code payment} is a refund. */
  private Optional<Int128> sumEarlierRefunds(Payment payment) {
    return RefundReference.parse(payment.reference())
        .map(refund -> pipeline.sumRefunds(payment.recipient(), refund.paymentId()));
  }

  private @Nullable String describeViolation(PaymentCall call, AbandonReason violation) {
    return violation != AbandonReason.REFUND_EXCEEDS_PAYMENT
        ? null
        : "%s of %s is refunded already"
            .formatted(
                amounts.format(sumEarlierRefunds(call.payment).orElseThrow()),
                amounts.format(call.limits.refundableAmount()));
  }

  private boolean attachToEarlierTransfer(PaymentCall call) {
    TrackedTransfer earlier = pipeline.findTransfer(call.payment.toKey());
    if (earlier == null) {
      return false;
    }
    if (earlier.terms().amount() == call.payment.amount()) {
      pipeline.attach(call, earlier);
    } else {
      failCall(
          call, new ReferenceConflictException(call.payment, earlier.terms().amount(), amounts));
    }
    return true;
  }

  private void expireCall(PaymentCall call) {
    if (queue.remove(call)) {
      onProgress();
      if (!attachToEarlierTransfer(call)) {
        call.decision =
            pipeline.isBehind()
                ? PaymentResult.ofUnknown(
                    call.payment, "the search of the history for the reference is incomplete")
                : PaymentResult.ofAbandonment(
                    call.payment, AbandonReason.TIMEOUT, reading ? lastReadFailure : null);
      }
    }
    if (call.decision != null) {
      call.result.complete(call.decision);
    } else if (call.transfer != null) {
      call.result.complete(pipeline.detach(call, call.transfer));
    }
  }

  private void refreshChannel() {
    if (!reading) {
      long number = ++startedRefreshCount;
      observeRead(
          refresher.refreshFromZone(Deadline.after(loop, REFRESH_TIMEOUT)),
          _ -> lastCompletedRefresh = number);
    }
  }

  private void readHistory() {
    if (reading) {
      return;
    }
    long from = store.getConfirmedSequence() + 1;
    Hash priorHash = store.getConfirmedHash();
    ChannelReader reader = refresher.getZoneReader();
    observeRead(
        reader
            .readPage(Chain.STATES, from, ChannelReader.MAX_PAGE_SIZE, REFRESH_TIMEOUT)
            .thenApply(
                page -> {
                  reader.requireConsecutive(Chain.STATES, page.records(), from, priorHash);
                  if (page.records().isEmpty()) {
                    throw new VerificationException(
                        "the zone's history ends before state " + from + ", which it signed");
                  }
                  return page;
                }),
        page -> {
          pipeline.observeSequence(page.headSequence());
          page.records().forEach(pipeline::acceptHistory);
          store.commit(() -> {});
        });
  }

  private <T> void observeRead(CompletableFuture<T> read, Consumer<T> onSuccess) {
    reading = true;
    Futures.observe(
        loop,
        read,
        value -> {
          reading = false;
          lastReadFailure = NO_ANSWER;
          onSuccess.accept(value);
          onProgress();
        },
        failure -> {
          reading = false;
          lastReadFailure = Futures.describeFailure(failure);
          if (!Futures.hasCode(failure, ErrorCode.UNAVAILABLE)) {
            failWaiters(failure);
          }
          onProgress();
        });
  }

  private void failWaiters(Throwable failure) {
    while (!queue.isEmpty()) {
      failCall(queue.removeFirst(), failure);
    }
    CompletableFuture<Void> waiter = resolution;
    resolution = null;
    if (waiter != null) {
      waiter.completeExceptionally(failure);
    }
  }

  /** Completes {@code call} in a later task, since its caller may add calls to the queue. */
  private void failCall(PaymentCall call, Throwable failure) {
    loop.execute(() -> call.result.completeExceptionally(failure));
  }
}
