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
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.WithdrawalView;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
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
            ledger.findWithdrawal(Objects.requireNonNull(result.debit()), deadline.getRemaining()))
        .thenApply(
            view ->
                view.flatMap(Function.identity()).filter(WithdrawalView::paid).isPresent()
                    ? result.withStatus(Status.FINAL)
                    : result);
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
    Function<Duration, CompletableFuture<Optional<WithdrawalView>>> findPayout =
        timeout ->
            ledger
                .findWithdrawal(debit, timeout)
                .thenApply(view -> view.filter(WithdrawalView::paid));
    return Futures.emptyOn(
            ErrorCode.CLAIM_REJECTED,
            ledger.submitUntilFound(new Claim.Withdrawal(debit), findPayout, deadline))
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
                    .thenApply(exit -> new ExitResult(exit, source)));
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
        .thenApply(
            done ->
                done.orElseThrow(
                    () ->
                        new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "the ledger has the exit, but did not confirm the proofs of its last payments; file it again")));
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
