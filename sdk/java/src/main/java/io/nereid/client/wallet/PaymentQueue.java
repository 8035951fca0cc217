package io.nereid.client.wallet;

import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.SealMonitor;
import io.nereid.client.store.WalletStore;
import io.nereid.client.wallet.PaymentCall.CancellationState;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The payments that have no transfer yet, in the order of their calls. Each is matched with an
 * earlier transfer of its reference, signed, or abandoned.
 */
final class PaymentQueue implements Pipeline.Listener {
  static final int MAX_OPEN_CALLS = 16_384;
  static final String ORPHAN_MESSAGE = "a transfer with this reference may still be signed";
  static final String LOST_TRANSFER_MESSAGE =
      "it is not paid yet, but a transfer from before the restore is valid for up to 30 s";

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration WATCHTOWER_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_CONCURRENT_SEARCHES = 32;

  /** Reading this many states costs about as much as one search. */
  private static final int STATES_PER_SEARCH = 8;

  private final WalletContext wallet;
  private final EventLoop loop;
  private final WalletStore store;
  private final SealMonitor seals;
  private final Pipeline pipeline;
  private final PaymentChecks checks;
  private final Set<PaymentCall> openCalls = new LinkedHashSet<>();
  private final NavigableSet<PaymentCall> queue =
      new TreeSet<>(Comparator.comparingLong(call -> call.number));
  private @Nullable CompletableFuture<Void> idleWaiter;
  private @Nullable String lastReadFailure;
  private long callCount;
  private long startedRefreshCount;
  private long lastCompletedRefresh;
  private boolean isReading;
  private boolean isDrainScheduled;
  private boolean isSealCheckScheduled;

  PaymentQueue(WalletContext wallet) {
    this.wallet = wallet;
    this.loop = wallet.getLoop();
    this.store = wallet.store();
    this.seals = wallet.network().getSeals();
    this.pipeline =
        new Pipeline(
            wallet.network(), store, wallet.clock(), wallet.owner(), wallet.signer(), this);
    this.checks = new PaymentChecks(wallet, pipeline);
  }

  Pipeline getPipeline() {
    return pipeline;
  }

  PaymentChecks getChecks() {
    return checks;
  }

  /** Starts a call, which joins the queue once {@code precondition}, if any, has succeeded. */
  CompletableFuture<PaymentResult> add(
      Payment payment,
      PaymentCall.Terms terms,
      @Nullable CompletableFuture<?> precondition,
      Duration timeout) {
    if (openCalls.size() >= MAX_OPEN_CALLS) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "the wallet already has " + MAX_OPEN_CALLS + " payments in progress");
    }
    PaymentCall call = new PaymentCall(++callCount, payment, terms, startedRefreshCount);
    openCalls.add(call);
    Cancellable timer = loop.schedule(timeout, () -> endCall(call));
    if (precondition == null) {
      enqueue(call);
    } else {
      Futures.observe(
          loop, precondition, unused -> enqueue(call), failure -> failCall(call, failure));
    }
    scheduleSealCheck();
    return call.result.whenComplete(
        (unused, ignored) -> {
          timer.cancel();
          openCalls.remove(call);
        });
  }

  List<PaymentCall> listOpenCalls(Payment.Key key) {
    return openCalls.stream().filter(call -> call.key.equals(key)).toList();
  }

  /** Ends {@code call} with what is known now. Nothing is sent for it afterwards. */
  void endCall(PaymentCall call) {
    if (call.decision != null || call.result.isDone()) {
      return;
    }
    queue.remove(call);
    String cause =
        call.transfer == null
            ? Objects.requireNonNullElse(lastReadFailure, "the zone did not answer in time")
            : pipeline.getLastFailure();
    if (call.transfer != null) {
      pipeline.detach(call, call.transfer);
    }
    TrackedTransfer transfer = pipeline.findTransfer(call.key);
    RuntimeException conflict =
        checks.findConflict(call.payment, transfer == null ? null : transfer.terms());
    if (transfer != null && needsSearch(call, transfer)) {
      call.complete(PaymentResult.ofUnknown(call.payment, cause));
    } else if (conflict != null) {
      failCall(call, conflict);
    } else if (transfer != null && transfer.record != null) {
      pipeline.report(call, call.createResult(transfer.record));
    } else if (isUnpaidByEndedChain(call)) {
      call.complete(PaymentResult.ofExitedChannel(call.payment, cause));
    } else {
      call.complete(
          transfer != null || wallet.findOrphan(call.key) != null
              ? PaymentResult.ofUnknown(call.payment, cause)
              : PaymentResult.ofNotSent(call.payment, cause));
    }
    onProgress();
  }

  /** Returns whether only another channel of the key can have paid {@code call}'s reference. */
  private boolean isUnpaidByEndedChain(PaymentCall call) {
    // The gap covers the states before a newly read one only once the pipeline has caught up.
    long requiredSequence =
        store.getLatestSequence() > store.getConfirmedSequence()
            ? store.getLatestSequence()
            : store.getGapEnd();
    return wallet.refresher().hasChainEnded()
        && call.searchedSequence >= requiredSequence
        && pipeline.findTransfer(call.key) == null
        && wallet.findOrphan(call.key) == null;
  }

  /** Completes once no transfer is in flight, and the next one would follow the latest state. */
  CompletableFuture<Void> waitUntilIdle(Duration timeout) {
    if (idleWaiter == null) {
      idleWaiter = new CompletableFuture<>();
    }
    onProgress();
    return Futures.limitWait(loop, idleWaiter, timeout);
  }

  @Override
  public void onRetry(List<PaymentCall> calls) {
    queue.addAll(calls);
    onProgress();
  }

  @Override
  public void onRefusal(PaymentCall call, AbandonReason reason) {
    PaymentResult abandonment = PaymentResult.ofAbandonment(call.payment, reason, null);
    if (reason != AbandonReason.LINK_DOWN || !store.getOrphans().mayHaveLostTransfers()) {
      acceptRefusal(call, abandonment);
      return;
    }
    // A link to a sealed zone stays down, for the lost store's transfers too.
    Futures.observe(
        loop,
        seals.checkSeal(call.key.recipient().zone(), SealMonitor.CHECK_INTERVAL),
        isSealed ->
            acceptRefusal(
                call,
                isSealed
                    ? PaymentResult.ofAbandonment(
                        call.payment, AbandonReason.RECIPIENT_ZONE_SEALED, null)
                    : abandonment),
        failure -> failCall(call, failure));
  }

  @Override
  public void onFirstPayment() {
    wallet.otherChannels().acceptFirstPayment();
  }

  @Override
  public void onProgress() {
    if (!isDrainScheduled) {
      isDrainScheduled = true;
      loop.execute(this::drainQueue);
    }
  }

  private void enqueue(PaymentCall call) {
    if (call.decision == null && !call.result.isDone() && !attachToEarlierTransfer(call)) {
      queue.add(call);
      onProgress();
    }
  }

  private void drainQueue() {
    isDrainScheduled = false;
    if (seals.isSealed(wallet.getZone())) {
      pipeline.orphanAll();
      resolveInSealedZone();
    } else if (pipeline.catchUp()) {
      while (!queue.isEmpty() && !pipeline.isFull() && dispatchCall(queue.first())) {
        queue.pollFirst();
      }
    } else if (!queue.isEmpty()) {
      refreshChannel();
    }
    CompletableFuture<Void> waiter = idleWaiter;
    if (waiter != null && pipeline.getUnconfirmedCount() == 0) {
      idleWaiter = null;
      store.commit(() -> waiter.complete(null));
    }
  }

  /** Returns false if {@code call} must wait for the zone. */
  private boolean dispatchCall(PaymentCall call) {
    if (attachToEarlierTransfer(call)) {
      return true;
    }
    if (pipeline.findTransfer(call.key) != null) {
      searchGap();
      return false;
    }
    boolean isRefreshed = isRefreshed(call);
    Transfer orphan = wallet.findOrphan(call.key);
    // It is sent again only after a search, which a silent zone can block until it has expired.
    if (orphan != null
        && store.getSignedSequence() == 0
        && wallet.otherChannels().needsSearch()
        && call.cancellation == CancellationState.NONE) {
      pipeline.cancelEarlierTransfers(call);
    }
    if (!wallet.clock().trySynchronize(store.getLatestSequence())
        || (!isRefreshed
            && (orphan != null
                || store.getOrphans().mayHaveLostTransfers()
                || wallet.otherChannels().mayLackPayments()))) {
      refreshChannel();
      return false;
    }
    if (orphan != null && call.refusal == null && pipeline.resumeOrphan(call)) {
      return true;
    }
    if (call.searchedSequence < store.getGapEnd()) {
      searchGap();
      return false;
    }
    RuntimeException conflict =
        orphan != null
            ? checks.findConflict(call.payment, orphan)
            : checks.findMisdecodedPayment(call.payment);
    if (conflict != null) {
      failCall(call, conflict);
      return true;
    }
    PaymentResult violation = call.refusal != null ? call.refusal : checks.findViolation(call);
    if (violation == null && wallet.otherChannels().needsSearchAfterFlag()) {
      refreshChannel();
      return false;
    }
    if (violation == null) {
      pipeline.sign(call);
      return true;
    }
    // A new credit, another copy's payment or a refusal in the pipeline may change the answer.
    if (!isRefreshed) {
      refreshChannel();
      return false;
    }
    if (pipeline.getUnconfirmedCount() > 0) {
      return false;
    }
    if (findUncertainty(call, violation) != null
        && call.cancellation != CancellationState.ANSWERED) {
      if (call.cancellation == CancellationState.NONE) {
        pipeline.cancelEarlierTransfers(call);
      }
      return false;
    }
    reportAbandonment(call, violation);
    return true;
  }

  private boolean isRefreshed(PaymentCall call) {
    return lastCompletedRefresh > call.priorRefreshCount;
  }

  /**
   * Returns {@code call} to the queue if earlier transfers must be cancelled before its verdict.
   */
  private void acceptRefusal(PaymentCall call, PaymentResult abandonment) {
    if (findUncertainty(call, abandonment) == null) {
      reportAbandonment(call, abandonment);
    } else {
      call.refusal = abandonment;
      enqueue(call);
    }
  }

  private void reportAbandonment(PaymentCall call, PaymentResult abandonment) {
    String uncertainty = findUncertainty(call, abandonment);
    pipeline.report(
        call,
        uncertainty == null ? abandonment : PaymentResult.ofUnknown(call.payment, uncertainty));
  }

  /** Returns why an earlier transfer may pay the reference in spite of {@code abandonment}. */
  private @Nullable String findUncertainty(PaymentCall call, PaymentResult abandonment) {
    if (wallet.findOrphan(call.key) != null) {
      return ORPHAN_MESSAGE;
    }
    return store.getOrphans().mayHaveLostTransfers()
            && !call.terms.isNewReference()
            && !excludesEarlierTransfers(abandonment.reason())
        ? LOST_TRANSFER_MESSAGE + "; this call failed because " + abandonment.message()
        : null;
  }

  /**
   * Returns whether the zone would also refuse an earlier transfer of the reference, whatever its
   * amount. {@code CHANNEL_EXITING} does not show that: the ledger has an exit before the zone
   * does.
   */
  private boolean excludesEarlierTransfers(@Nullable AbandonReason reason) {
    return reason == AbandonReason.RECIPIENT_ZONE_SEALED
        || (reason == AbandonReason.INSUFFICIENT_FUNDS
            && pipeline.getSpendableTotals().computeBalance().signum() == 0);
  }

  /** See {@link WalletStore#mayLackFirstPayment}. */
  private boolean needsSearch(PaymentCall call, TrackedTransfer earlier) {
    return earlier.record != null
        && store.mayLackFirstPayment(earlier.record)
        && call.searchedSequence
            < (store.getGapEnd() > 0 ? store.getGapEnd() : earlier.getSequence() - 1);
  }

  private boolean attachToEarlierTransfer(PaymentCall call) {
    TrackedTransfer earlier = pipeline.findTransfer(call.key);
    if (earlier == null || needsSearch(call, earlier)) {
      return false;
    }
    RuntimeException conflict = checks.findConflict(call.payment, earlier.terms());
    if (conflict == null) {
      pipeline.attach(call, earlier);
    } else {
      failCall(call, conflict);
    }
    return true;
  }

  private void refreshChannel() {
    if (isReading) {
      return;
    }
    if (lastReadFailure != null && store.getGapEnd() > 0) {
      searchWaitingCalls();
    }
    long number = ++startedRefreshCount;
    PaymentCall first = queue.first();
    boolean isBehind = pipeline.isBehind();
    CompletableFuture<ChannelView> viewRead = wallet.refresher().readView(isBehind, READ_TIMEOUT);
    // A store that may lack states would need a search next, so starting it saves a round trip.
    CompletableFuture<Void> search =
        first.searchedSequence == 0
                && (isBehind || store.getLatestSequence() == 0 || store.getGapEnd() > 0)
            ? searchHistory(first)
            : viewRead.thenCompose(
                view ->
                    view.sequence() > store.getSignedSequence() + 1
                        ? searchHistory(first)
                        : CompletableFuture.completedFuture(null));
    observeRead(
        wallet
            .refresher()
            .refreshBeforePayment(
                viewRead,
                () -> isRefreshed(first) && checks.findViolation(first) == null,
                READ_TIMEOUT)
            .thenCompose(unused -> search)
            .thenRun(() -> lastCompletedRefresh = number));
  }

  /** A silent zone can fail every refresh, but this zone alone proves an earlier payment. */
  private void searchWaitingCalls() {
    for (PaymentCall call :
        queue.stream()
            .skip(1)
            .filter(it -> it.searchedSequence < store.getGapEnd())
            .limit(MAX_CONCURRENT_SEARCHES)
            .toList()) {
      Futures.observe(
          loop,
          searchHistory(call),
          unused -> {
            if (queue.contains(call) && attachToEarlierTransfer(call)) {
              queue.remove(call);
            }
          },
          unused -> {});
    }
  }

  private void searchGap() {
    if (isReading) {
      return;
    }
    observeRead(
        store.getGapEnd() - store.getGapStart() < (long) STATES_PER_SEARCH * queue.size()
            ? wallet.zoneHistory().indexGap(READ_TIMEOUT)
            : Futures.joinAll(
                queue.stream()
                    .filter(call -> call.searchedSequence < store.getGapEnd())
                    .limit(MAX_CONCURRENT_SEARCHES)
                    .map(this::searchHistory)
                    .toList()));
  }

  private CompletableFuture<Void> searchHistory(PaymentCall call) {
    HistoryIndexer history = wallet.zoneHistory();
    Receipt refunded = call.terms.refunded();
    return (refunded == null
            ? history.searchPayment(call.key.recipient(), call.payment.reference(), READ_TIMEOUT)
            : history.searchRefunds(refunded.debit().transfer().id(), READ_TIMEOUT))
        .thenAccept(sequence -> call.searchedSequence = sequence);
  }

  /** Nothing can be paid any more, but the watchtowers may prove an earlier payment. */
  private void resolveInSealedZone() {
    if (isReading || queue.isEmpty()) {
      return;
    }
    List<PaymentCall> calls = queue.stream().limit(MAX_CONCURRENT_SEARCHES).toList();
    CompletableFuture<Void> orphans =
        store.getOrphans().listAll().isEmpty()
            ? CompletableFuture.completedFuture(null)
            : wallet.resolveOrphansAfterSeal(WATCHTOWER_TIMEOUT);
    CompletableFuture<Void> searches =
        Futures.joinAll(
            calls.stream()
                .map(
                    call ->
                        wallet
                            .watchtowerHistory()
                            .searchPayment(
                                call.key.recipient(), call.payment.reference(), WATCHTOWER_TIMEOUT))
                .toList());
    observeRead(
        store.commitAfter(
            CompletableFuture.allOf(searches, orphans).exceptionally(unused -> null),
            unused -> calls.stream().filter(queue::remove).forEach(this::endCallInSealedZone)));
  }

  private void endCallInSealedZone(PaymentCall call) {
    if (pipeline.findTransfer(call.key) == null && wallet.findOrphan(call.key) == null) {
      failCall(call, new ZoneSealedException(wallet.getZone()));
    } else {
      endCall(call);
    }
  }

  /** Reads find a seal by themselves, but submissions do not. */
  private void scheduleSealCheck() {
    if (isSealCheckScheduled || openCalls.isEmpty()) {
      return;
    }
    isSealCheckScheduled = true;
    long confirmedSequence = store.getConfirmedSequence();
    loop.schedule(
        SealMonitor.CHECK_INTERVAL,
        () -> {
          isSealCheckScheduled = false;
          if (pipeline.getUnconfirmedCount() > 0
              && store.getConfirmedSequence() == confirmedSequence) {
            Futures.observe(
                loop,
                seals.checkSeal(wallet.getZone(), READ_TIMEOUT),
                unused -> onProgress(),
                unused -> {});
          }
          scheduleSealCheck();
        });
  }

  private void observeRead(CompletableFuture<?> read) {
    isReading = true;
    Futures.observe(
        loop,
        read,
        unused -> {
          isReading = false;
          lastReadFailure = null;
          onProgress();
        },
        failure -> {
          isReading = false;
          lastReadFailure = Futures.describeFailure(failure);
          if (!Futures.hasCode(failure, ErrorCode.UNAVAILABLE)
              && !(failure instanceof ZoneSealedException)) {
            List.copyOf(queue).forEach(call -> failQueuedCall(call, failure));
          }
          // No later search could let these calls pay, so they wait for only one.
          queue.stream()
              .filter(call -> call.priorRefreshCount < startedRefreshCount)
              .filter(this::isUnpaidByEndedChain)
              .toList()
              .forEach(this::endCall);
          onProgress();
        });
  }

  /** An exception must not hide a transfer that the call may have sent. */
  private void failQueuedCall(PaymentCall call, Throwable failure) {
    if (call.transferIds.isEmpty()) {
      queue.remove(call);
      failCall(call, failure);
    } else {
      endCall(call);
    }
  }

  /** Completes {@code call} in a later task, since its caller may add calls to the queue. */
  private void failCall(PaymentCall call, Throwable failure) {
    loop.execute(() -> call.result.completeExceptionally(failure));
  }
}
