package io.nereid.client.wallet;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.ExpiringOrder;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.StoredCredits;
import io.nereid.client.store.WalletStore;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.core.Backports;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.ZoneAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A wallet's claims on the ledger: withdrawals and its exit. Each can be repeated. */
final class LedgerOperations {
  /** An exit must not spend its time on servers that are gone. */
  private static final Duration MAX_EVIDENCE_WAIT = Duration.ofSeconds(6);

  /** A balance must not wait for a silent ledger. */
  private static final Duration MAX_CHECK_WAIT = Duration.ofSeconds(2);

  private static final int MAX_CONCURRENT_CHECKS = 6;

  private final NetworkClient network;
  private final LedgerHttpClient ledger;
  private final ReadCredentials owner;
  private final WalletStore store;
  private final ChannelRefresher refresher;

  LedgerOperations(WalletContext wallet) {
    this.network = wallet.network();
    this.ledger = network.getLedger();
    this.owner = wallet.owner();
    this.store = wallet.store();
    this.refresher = wallet.refresher();
  }

  /** Returns the {@code result} of a withdrawal as final if the ledger says that it has paid it. */
  CompletableFuture<PaymentResult> checkWithdrawal(PaymentResult result, Deadline deadline) {
    return Futures.emptyOn(
            ErrorCode.UNAVAILABLE,
            findPayout(Objects.requireNonNull(result.debit()), deadline.getRemaining()))
        .thenApply(
            view ->
                view.flatMap(Function.identity()).isPresent()
                    ? result.withStatus(Status.FINAL)
                    : result);
  }

  /** Asks the ledger about each unpaid withdrawal. Those that it does not confirm stay unpaid. */
  CompletableFuture<Void> checkUnpaidWithdrawals(Deadline callDeadline) {
    Deadline deadline = Deadline.after(network.getLoop(), callDeadline.clamp(MAX_CHECK_WAIT));
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (List<StateRecord> records :
        Backports.partition(store.getWithdrawals().listAll(), MAX_CONCURRENT_CHECKS)) {
      done =
          done.thenCompose(
              unused ->
                  Futures.joinAll(
                      records.stream()
                          .filter(ignored -> !deadline.isExpired())
                          .map(
                              record -> findPayout(record.state().debit(), deadline.getRemaining()))
                          .toList()));
    }
    return done.exceptionally(unused -> null);
  }

  /** Returns the withdrawal of {@code debit} if the ledger has paid it, and stores that. */
  private CompletableFuture<Optional<WithdrawalView>> findPayout(
      DebitEvidence debit, Duration timeout) {
    return store.commitAfter(
        ledger.findWithdrawal(debit, timeout).thenApply(view -> view.filter(WithdrawalView::paid)),
        payout -> {
          if (payout.isPresent() && debit.terms().sender().equals(owner.channel())) {
            store.getWithdrawals().markPaid(debit.terms().sequence());
          }
        });
  }

  /** Returns the ledger's view of the channel's exit, and stores that there is one. */
  CompletableFuture<Optional<ExitView>> findExit(Duration timeout) {
    return store.commitAfter(
        ledger.findExit(owner.channel(), timeout),
        exit ->
            exit.filter(view -> view.phase() != ExitView.Phase.QUEUED)
                .ifPresent(unused -> store.markExiting()));
  }

  /** Files the claim of a signed withdrawal, as watchtowers also do, and waits for its payout. */
  CompletableFuture<PaymentResult> waitForWithdrawal(PaymentResult result, Deadline deadline) {
    DebitEvidence debit = result.debit();
    if (debit == null) {
      return CompletableFuture.completedFuture(result);
    }
    return Futures.emptyOn(
            ErrorCode.CLAIM_REJECTED,
            ledger.submitUntilFound(
                new Claim.Withdrawal(debit), timeout -> findPayout(debit, timeout), deadline))
        // The ledger rejects the claim while the zone's key is retired; the money is still owed.
        .thenApply(
            paid ->
                paid.flatMap(Function.identity()).isPresent()
                    ? result.withStatus(Status.FINAL)
                    : result);
  }

  CompletableFuture<ExitResult> exit(Deadline deadline) {
    Duration evidenceWait =
        Collections.min(List.of(MAX_EVIDENCE_WAIT, deadline.getRemaining().dividedBy(2)));
    return refresher
        .refreshFromAnySource(Deadline.after(network.getLoop(), evidenceWait))
        .thenCompose(
            source ->
                (source == EvidenceSource.ZONE
                        ? fileExit(deadline)
                        : fileExitFromLostZone(deadline))
                    // Also if the exit is rejected, since the withdrawals may leave no balance.
                    .thenCombine(
                        fileWithdrawals(deadline),
                        (exit, isFiled) -> {
                          if (!isFiled && exit.phase() != ExitView.Phase.QUEUED) {
                            throw createUnconfirmedError();
                          }
                          return new ExitResult(exit, source);
                        }));
  }

  /**
   * Returns whether the ledger has decided each unpaid withdrawal. One that it rejects, because the
   * zone's key is retired, stays unresolved.
   */
  private CompletableFuture<Boolean> fileWithdrawals(Deadline deadline) {
    List<Claim> claims =
        store.getWithdrawals().listAll().stream()
            .<Claim>map(record -> new Claim.Withdrawal(record.state().debit()))
            .toList();
    List<CompletableFuture<Optional<Boolean>>> batches =
        Backports.partition(claims, ClaimBatchFormat.MAX_CLAIMS).stream()
            .map(
                batch ->
                    ledger.pollUntilFound(
                        timeout ->
                            ledger
                                .submitAll(batch, timeout)
                                .thenApply(
                                    results ->
                                        Optional.of(true).filter(unused -> areDecided(results))),
                        deadline))
            .toList();
    return Futures.joinAll(batches)
        .thenCompose(unused -> checkUnpaidWithdrawals(deadline))
        .thenApply(unused -> batches.stream().allMatch(batch -> batch.join().isPresent()));
  }

  private static boolean areDecided(List<ClaimResult> results) {
    return results.stream()
        .map(ClaimResult::status)
        .allMatch(
            status -> status == ClaimResult.Status.DONE || status == ClaimResult.Status.REJECTED);
  }

  /**
   * Also proves what the zone's books on the ledger may lack. The ledger takes those proofs once
   * the zone is sealed, or an exit has started its countdown; they may be all that the channel has.
   */
  private CompletableFuture<ExitView> fileExitFromLostZone(Deadline deadline) {
    return ledger
        .getHead(deadline.getRemaining())
        .thenCompose(
            head -> {
              ZoneAccount zone = head.getZone(owner.channel().zone());
              List<CreditRecord> credits = store.getCredits().listForExit(zone.booksHeight());
              List<Claim> proofs =
                  new ArrayList<>(
                      PaymentClaims.packDebits(
                          store.listPendingStates().stream()
                              .map(record -> record.state().debit())
                              .toList()));
              proofs.addAll(
                  PaymentClaims.packReceipts(
                      credits.stream()
                          .filter(credit -> StoredCredits.getHeight(credit) > zone.booksHeight())
                          .map(CreditRecord::toReceipt)
                          .filter(Objects::nonNull)
                          .toList()));
              List<Claim> afterExit = new ArrayList<>(proofs);
              if (credits.size() > 1) {
                afterExit.add(
                    new Claim.Challenge(owner.channel(), null, credits.get(0).credit(), null));
              }
              return fileUntilDone(
                      zone.isSealed() ? proofs : List.of(),
                      Deadline.after(network.getLoop(), deadline.getRemaining().dividedBy(2)))
                  .thenCompose(unused -> fileExit(deadline))
                  // The payees need the proofs even if their payments have emptied the channel.
                  .exceptionallyCompose(
                      failure ->
                          Futures.hasCode(failure, ErrorCode.CLAIM_REJECTED) && !proofs.isEmpty()
                              ? fileUntilDone(proofs, deadline)
                                  .thenCompose(unused -> CompletableFuture.failedFuture(failure))
                              : CompletableFuture.failedFuture(failure))
                  .thenCompose(
                      exit ->
                          exit.phase() == ExitView.Phase.QUEUED
                              ? CompletableFuture.completedFuture(exit)
                              : requireFiled(afterExit, deadline).thenApply(unused -> exit));
            });
  }

  /** The payout is too low without {@code proofs}, and the ledger's queue is not durable. */
  private CompletableFuture<?> requireFiled(List<Claim> proofs, Deadline deadline) {
    return fileUntilDone(proofs, deadline)
        .thenApply(done -> done.orElseThrow(LedgerOperations::createUnconfirmedError));
  }

  private static ApiException createUnconfirmedError() {
    return new ApiException(
        ErrorCode.UNAVAILABLE,
        "the ledger has the exit, but did not confirm the proofs of its last payments; file it again");
  }

  private CompletableFuture<Optional<Boolean>> fileUntilDone(
      List<Claim> claims, Deadline deadline) {
    return ledger.pollUntilFound(
        unused ->
            ledger
                .fileClaims(claims, deadline)
                .thenApply(isDone -> Optional.of(true).filter(ignored -> isDone)),
        deadline);
  }

  private CompletableFuture<ExitView> fileExit(Deadline deadline) {
    ChannelEvidence evidence = store.getEvidence();
    ExpiringOrder order =
        new ExpiringOrder(
            ledger,
            height ->
                new ExitOrder(network.getNetworkId(), owner.channel())
                    .signExpiring(
                        owner.key(),
                        height,
                        evidence.state() == null ? null : evidence.state().state(),
                        evidence.credit() == null ? null : evidence.credit().credit()));
    List<ExitView> lastView = new ArrayList<>(1);
    Function<Duration, CompletableFuture<Optional<ExitView>>> findIncluded =
        timeout ->
            findExit(timeout)
                .thenApply(
                    view -> {
                      lastView.clear();
                      view.ifPresent(lastView::add);
                      return view.filter(exit -> exit.phase() != ExitView.Phase.QUEUED);
                    });
    // The first submission also raises an earlier exit that had older evidence.
    CompletableFuture<?> firstSubmission =
        ledger.pollUntilFound(
            timeout ->
                order
                    .submit(timeout)
                    .thenApply(
                        it ->
                            Optional.of(it)
                                .filter(unused -> it.status() != ClaimResult.Status.EXPIRED)),
            deadline);
    return Futures.emptyOn(ErrorCode.CLAIM_REJECTED, firstSubmission)
        .thenCompose(unused -> ledger.submitUntilFound(order::submit, findIncluded, deadline))
        .thenApply(
            unused ->
                lastView.stream()
                    .findAny()
                    .orElseThrow(
                        () ->
                            new ApiException(
                                ErrorCode.UNAVAILABLE,
                                "the ledger did not confirm the exit; file it again")));
  }
}
