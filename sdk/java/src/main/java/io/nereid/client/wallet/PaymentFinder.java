package io.nereid.client.wallet;

import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.StateRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds out what became of payments. It never signs or sends one. */
record PaymentFinder(
    WalletContext wallet, PaymentQueue payments, LedgerOperations ledger, SplitTracker splits) {
  private static final Duration MAX_WATCHTOWER_WAIT = Duration.ofSeconds(5);

  private record ZoneAnswer(boolean isConfirmed, @Nullable Throwable failure) {}

  CompletableFuture<PaymentLookup> getPayment(
      Address recipient, String reference, Deadline deadline) {
    Payment.Key key = new Payment.Key(recipient, reference);
    StateRecord stored = findRecord(key);
    if (stored != null
        && stored.status() != StateRecord.Status.PENDING
        && !wallet.store().mayLackFirstPayment(stored)) {
      return describeRecord(stored, deadline);
    }
    if (stored != null && isOfOtherChannel(stored)) {
      return refreshIfOfOtherChannel(key, deadline.getRemaining())
          .thenCompose(unused -> describePayment(key, null, deadline));
    }
    Duration reserve =
        Collections.min(List.of(MAX_WATCHTOWER_WAIT, deadline.getRemaining().dividedBy(3)));
    Deadline zoneDeadline =
        Deadline.after(wallet.getLoop(), deadline.getRemaining().minus(reserve));
    return wallet
        .refresher()
        .refreshAllChannels(zoneDeadline)
        .thenCompose(view -> cancelIfExpired(key, view.zoneTime(), zoneDeadline))
        .thenCompose(
            unused -> search(wallet.zoneHistory(), key, reference, zoneDeadline.getRemaining()))
        .handle((isConfirmed, failure) -> new ZoneAnswer(failure == null && isConfirmed, failure))
        .thenCompose(
            answer ->
                answer.failure == null
                    ? describePayment(key, null, deadline)
                        .thenApply(
                            lookup ->
                                answer.isConfirmed && !isSplit(lookup)
                                    ? lookup.withKnownFinality()
                                    : lookup)
                    : searchWatchtowers(
                        key, reference, Futures.unwrap(answer.failure), reserve, deadline));
  }

  /** A server confirms the status of one state, and a split has several. */
  private static boolean isSplit(PaymentLookup lookup) {
    return lookup.debit() != null && lookup.debit().terms().split() != null;
  }

  private CompletableFuture<Void> cancelIfExpired(
      Payment.Key key, long zoneTime, Deadline deadline) {
    Transfer orphan = wallet.findOrphan(key);
    boolean isExpired =
        orphan == null
            ? wallet.store().getOrphans().haveLostTransfersExpired(zoneTime)
            : orphan.expiresAt() < zoneTime;
    return isExpired && findRecord(key) == null
        ? payments
            .getPipeline()
            .cancelExpiredTransfers(zoneTime, deadline.getRemaining().dividedBy(2))
        : CompletableFuture.completedFuture(null);
  }

  /** Updates the payment {@code key} if it is pending in another channel of the wallet's key. */
  CompletableFuture<?> refreshIfOfOtherChannel(Payment.Key key, Duration timeout) {
    StateRecord stored = findRecord(key);
    return stored != null
            && stored.status() == StateRecord.Status.PENDING
            && isOfOtherChannel(stored)
        ? wallet.otherChannels().refreshState(stored.terms(), timeout)
        : CompletableFuture.completedFuture(null);
  }

  /** Ends the calls for a pending payment if the watchtowers of its sealed zone show it settled. */
  CompletableFuture<?> refreshIfZoneIsSealed(Payment.Key key, Duration timeout) {
    StateRecord stored = findRecord(key);
    if (stored == null
        || stored.status() != StateRecord.Status.PENDING
        || isOfOtherChannel(stored)) {
      return CompletableFuture.completedFuture(null);
    }
    return wallet
        .network()
        .getSeals()
        .checkSeal(wallet.getZone(), timeout)
        .thenCompose(
            isSealed ->
                isSealed
                    ? wallet.watchtowerHistory().indexState(stored.terms().sequence(), timeout)
                    : CompletableFuture.completedFuture(null))
        .thenRun(
            () -> {
              if (!stored.equals(findRecord(key))) {
                payments.listOpenCalls(key).forEach(payments::endCall);
              }
            });
  }

  /**
   * They prove a payment at any time, but its absence only once a sealed zone's chain has ended.
   */
  private CompletableFuture<PaymentLookup> searchWatchtowers(
      Payment.Key key,
      String reference,
      Throwable zoneFailure,
      Duration timeout,
      Deadline deadline) {
    CompletableFuture<Void> chainEnd =
        zoneFailure instanceof ZoneSealedException
            ? wallet.resolveOrphansAfterSeal(timeout)
            : CompletableFuture.failedFuture(zoneFailure);
    return chainEnd
        .exceptionally(unused -> null)
        .thenCompose(
            unused -> search(wallet.watchtowerHistory(), key, reference, deadline.clamp(timeout)))
        .thenCompose(unused -> chainEnd)
        .thenCompose(
            unused ->
                findRecord(key) == null
                    ? wallet.otherChannels().indexOpenChannels(deadline)
                    : CompletableFuture.completedFuture(null))
        .handle((unused, failure) -> failure == null)
        .thenCompose(isComplete -> describePayment(key, isComplete ? null : zoneFailure, deadline));
  }

  private boolean isOfOtherChannel(StateRecord record) {
    return !record.terms().sender().equals(wallet.owner().channel());
  }

  /** Returns the stored payments that are unknown or pending. */
  List<PaymentResult> listUnresolvedPayments() {
    Map<Payment.Key, PaymentResult> results = new LinkedHashMap<>();
    List<StateRecord> records = new ArrayList<>(wallet.store().listPendingStates());
    records.addAll(wallet.store().getWithdrawals().listUnresolved());
    // A stolen device can sign a transfer without a reference, which is no call's payment.
    records.removeIf(record -> record.terms().reference().isEmpty());
    List<Transfer> unanswered =
        Stream.concat(
                wallet.store().getOrphans().listAll().stream().map(Submission::terms),
                payments.getPipeline().listUnanswered().stream())
            .toList();
    for (StateRecord record : records) {
      Payment payment = splits.toPayment(record.terms(), unanswered);
      StateRecord first = payment.shares() == null ? record : findRecord(payment.toKey());
      if (first != null) {
        results.put(
            payment.toKey(), splits.describeStored(PaymentResult.ofRecord(payment, first, false)));
      }
    }
    for (Transfer terms : unanswered) {
      Payment payment = splits.toPayment(terms, unanswered);
      StateRecord first = findRecord(payment.toKey());
      if (first == null) {
        results.put(payment.toKey(), PaymentResult.ofUnknown(payment, PaymentQueue.ORPHAN_MESSAGE));
      } else if (terms.split() != null && payment.hasTerms(first.terms())) {
        results.put(
            payment.toKey(), splits.describeStored(PaymentResult.ofRecord(payment, first, false)));
      }
    }
    return List.copyOf(results.values());
  }

  /** Returns true if the server has confirmed the status of a pending payment. */
  private CompletableFuture<Boolean> search(
      HistoryIndexer history, Payment.Key key, String reference, Duration timeout) {
    StateRecord stored = findRecord(key);
    if (stored == null || wallet.store().mayLackFirstPayment(stored)) {
      return history.searchPayment(key.recipient(), reference, timeout).thenApply(unused -> false);
    }
    return stored.status() == StateRecord.Status.PENDING && !isOfOtherChannel(stored)
        ? history.confirmState(stored.terms().sequence(), timeout)
        : CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<PaymentLookup> describePayment(
      Payment.Key key, @Nullable Throwable zoneFailure, Deadline deadline) {
    StateRecord record = findRecord(key);
    if (record != null) {
      return zoneFailure != null && wallet.store().mayLackFirstPayment(record)
          ? CompletableFuture.completedFuture(
              PaymentLookup.ofUnknown(Futures.describeFailure(zoneFailure)))
          : describeRecord(record, deadline);
    }
    if (wallet.findOrphan(key) != null || !payments.listOpenCalls(key).isEmpty()) {
      return CompletableFuture.completedFuture(
          PaymentLookup.ofUnknown(PaymentQueue.ORPHAN_MESSAGE));
    }
    if (zoneFailure == null) {
      return CompletableFuture.completedFuture(
          wallet.store().getOrphans().mayHaveLostTransfers()
              ? PaymentLookup.ofUnknown(PaymentQueue.LOST_TRANSFER_MESSAGE)
              : PaymentLookup.ofNotFound());
    }
    return Futures.hasCode(zoneFailure, ErrorCode.UNAVAILABLE)
        ? CompletableFuture.completedFuture(
            PaymentLookup.ofUnknown(Futures.describeFailure(zoneFailure)))
        : CompletableFuture.failedFuture(zoneFailure);
  }

  private CompletableFuture<PaymentLookup> describeRecord(StateRecord record, Deadline deadline) {
    PaymentResult result =
        PaymentResult.ofRecord(Payment.fromTransfer(record.terms()), record, true);
    if (record.terms().split() != null) {
      return splits
          .readMembers(result, deadline)
          .thenApply(
              whole ->
                  PaymentLookup.fromResult(whole, splits.findSplit(record.terms(), List.of())));
    }
    CompletableFuture<PaymentResult> current =
        record.terms().isWithdrawal()
            ? ledger.checkWithdrawal(result, deadline)
            : CompletableFuture.completedFuture(result);
    return wallet.store().commitAfter(current, unused -> {}).thenApply(PaymentLookup::fromResult);
  }

  private @Nullable StateRecord findRecord(Payment.Key key) {
    return wallet.store().getIndex().findPayment(key.recipient(), key.reference());
  }
}
