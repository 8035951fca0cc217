package io.nereid.client.wallet;

import io.nereid.client.References;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.ExpiringOrder;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.LedgerHead;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Moves money from a ledger account to the wallet's channel, once in all the zones of its key. */
record Deposits(WalletContext wallet) {
  /** An order waits for at most one block, so this bounds the requests of an ordinary deposit. */
  private static final int POLLS_PER_BLOCK = 6;

  /** A zone credits a deposit as soon as it has the ledger's block. The delay then doubles. */
  private static final Duration FIRST_CREDIT_POLL_DELAY = Duration.ofMillis(50);

  private static final Duration MAX_CREDIT_POLL_DELAY = Duration.ofMillis(800);

  /** What the ledger says about the wallet's channel. */
  private record Standing(LedgerHead head, boolean isSealed, boolean hasExit) {}

  CompletableFuture<DepositResult> deposit(
      SigningKey accountKey, long amount, String reference, Deadline deadline) {
    DepositOrder order =
        createOrder(accountKey, wallet.getZone(), amount, References.requireValid(reference));
    CompletableFuture<?> discovery = wallet.otherChannels().discoverChannels(deadline);
    CompletableFuture<DepositResult> result =
        readStanding(deadline)
            .thenCompose(
                standing -> {
                  boolean isOpenHome =
                      wallet.owner().key().hasHomeZone(wallet.getZone())
                          && !standing.isSealed
                          && !standing.hasExit;
                  List<DepositOrder> candidates =
                      isOpenHome
                          ? List.of(order)
                          : listOrders(accountKey, amount, reference, standing.head);
                  return findEarlierDeposit(candidates, reference, deadline)
                      .thenCompose(
                          earlier ->
                              earlier.isPresent()
                                  ? CompletableFuture.completedFuture(earlier.get())
                                  : depositAnew(order, accountKey, reference, standing, deadline));
                });
    return Futures.emptyOn(ErrorCode.UNAVAILABLE, result)
        .thenCombine(
            discovery,
            (known, unused) -> known.orElse(createResult(Status.UNKNOWN, order, reference, false)));
  }

  private CompletableFuture<Standing> readStanding(Deadline deadline) {
    return getLedger()
        .getHead(deadline.getRemaining())
        .thenCombine(
            getLedger().findExit(wallet.owner().channel(), deadline.getRemaining()),
            (head, exit) -> new Standing(head, head.isSealed(wallet.getZone()), exit.isPresent()));
  }

  private CompletableFuture<DepositResult> depositAnew(
      DepositOrder order,
      SigningKey accountKey,
      String reference,
      Standing standing,
      Deadline deadline) {
    requireOpenChannel(standing);
    ExpiringOrder submission =
        new ExpiringOrder(
            getLedger(),
            height -> order.signExpiring(accountKey, height),
            standing.head.getHeight());
    Supplier<CompletableFuture<Optional<DepositResult>>> findEarlier =
        () ->
            getLedger()
                .getHead(deadline.getRemaining())
                .thenCompose(
                    head ->
                        findEarlierDeposit(
                            listOrders(accountKey, order.amount(), reference, head),
                            reference,
                            deadline));
    return requireClosedHome(standing.head, deadline)
        .thenCompose(unused -> submitOrder(order, submission, deadline))
        .thenCompose(unused -> waitForCredit(order, deadline))
        .thenApply(status -> createResult(status, order, reference, false))
        .exceptionallyCompose(failure -> explainRejection(failure, findEarlier));
  }

  /** The ledger rejects an order if the key's wallet in another zone has overtaken it. */
  private static CompletableFuture<DepositResult> explainRejection(
      Throwable failure, Supplier<CompletableFuture<Optional<DepositResult>>> findEarlier) {
    if (!Futures.hasCode(failure, ErrorCode.CLAIM_REJECTED)) {
      return CompletableFuture.failedFuture(failure);
    }
    return findEarlier
        .get()
        .thenCompose(
            earlier ->
                earlier
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> CompletableFuture.failedFuture(failure)));
  }

  /** Returns the deposit's order for each zone and spelling, from the wallet's own zone on. */
  private List<DepositOrder> listOrders(
      SigningKey accountKey, long amount, String reference, LedgerHead head) {
    int zoneCount = Math.max(head.getZoneCount(), wallet.getZone() + 1);
    List<DepositOrder> orders = new ArrayList<>();
    for (int i = 0; i < zoneCount; i++) {
      for (String spelling : References.listSpellings(reference)) {
        orders.add(createOrder(accountKey, (wallet.getZone() + i) % zoneCount, amount, spelling));
      }
    }
    return orders;
  }

  private CompletableFuture<Optional<DepositResult>> findEarlierDeposit(
      List<DepositOrder> candidates, String reference, Deadline deadline) {
    List<CompletableFuture<Boolean>> inclusions =
        candidates.stream().map(order -> checkInclusion(order, deadline)).toList();
    return Futures.joinAll(inclusions)
        .thenCompose(
            unused -> {
              int index = inclusions.stream().map(CompletableFuture::join).toList().indexOf(true);
              if (index < 0) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              DepositOrder earlier = candidates.get(index);
              return waitForCredit(earlier, deadline)
                  .thenApply(status -> Optional.of(createResult(status, earlier, reference, true)));
            });
  }

  /** Waits while {@code order} is queued, since the ledger may still execute or lose it. */
  private CompletableFuture<Boolean> checkInclusion(DepositOrder order, Deadline deadline) {
    return Futures.repeatUntilPresent(
        wallet.getLoop(),
        () ->
            getLedger()
                .findDepositOrQueued(order, deadline.getRemaining())
                .thenCompose(
                    view ->
                        view.isPresent() && view.get().includedAt() == 0
                            ? waitForPoll(getLedgerPollDelay(), order, deadline)
                                .thenApply(unused -> Optional.empty())
                            : CompletableFuture.completedFuture(Optional.of(view.isPresent()))));
  }

  /** Completes once a block has {@code order}. A restart of the ledger empties its queue. */
  private CompletableFuture<?> submitOrder(
      DepositOrder order, ExpiringOrder submission, Deadline deadline) {
    return Futures.repeatUntilPresent(
        wallet.getLoop(),
        () ->
            submission
                .submit(deadline.getRemaining())
                .thenCompose(unused -> waitForPoll(getLedgerPollDelay(), order, deadline))
                .thenCompose(unused -> checkInclusion(order, deadline))
                .thenApply(isIncluded -> Optional.of(order).filter(unused -> isIncluded)));
  }

  private Duration getLedgerPollDelay() {
    return Duration.ofMillis(wallet.network().getGenesis().blockIntervalMillis())
        .dividedBy(POLLS_PER_BLOCK);
  }

  /** Fails with {@code UNAVAILABLE} once {@code deadline} has passed. */
  private CompletableFuture<Void> waitForPoll(
      Duration delay, DepositOrder order, Deadline deadline) {
    return Futures.delay(wallet.getLoop(), deadline.clamp(delay))
        .thenRun(
            () -> {
              if (deadline.isExpired()) {
                throw new ApiException(
                    ErrorCode.UNAVAILABLE, "the deposit " + order.computeId() + " timed out");
              }
            });
  }

  /** The ledger would accept a deposit to a closed channel, and pay it out again. */
  private void requireOpenChannel(Standing standing) {
    if (standing.isSealed) {
      throw new ZoneSealedException(wallet.getZone());
    }
    if (standing.hasExit) {
      throw new ApiException(
          ApiError.ofFinalRejection(
              "channel "
                  + wallet.owner().channel()
                  + " has exited; deposit to a new wallet instead"));
    }
  }

  /** Away from its open home channel, a key could not spend the deposit. */
  private CompletableFuture<Void> requireClosedHome(LedgerHead head, Deadline deadline) {
    Integer homeZone = wallet.owner().key().getHomeZone();
    if (homeZone == null || homeZone == wallet.getZone() || head.isSealed(homeZone)) {
      return CompletableFuture.completedFuture(null);
    }
    Address home = new Address(homeZone, wallet.owner().channel().key());
    return getLedger()
        .findExit(home, deadline.getRemaining())
        .thenAccept(
            exit -> {
              if (exit.filter(view -> view.phase() != ExitView.Phase.QUEUED).isEmpty()) {
                throw new ApiException(
                    ApiError.ofFinalRejection(
                        "the key's home channel %s in zone %d is open; exit it before a deposit in zone %d, or create a new wallet"
                            .formatted(home, homeZone, wallet.getZone())));
              }
            });
  }

  private CompletableFuture<Status> waitForCredit(DepositOrder order, Deadline deadline) {
    if (!order.recipient().equals(wallet.owner().channel())) {
      return CompletableFuture.completedFuture(Status.FINAL);
    }
    return wallet
        .store()
        .commitAfter(
            Futures.emptyOn(
                ErrorCode.UNAVAILABLE, pollCredit(order, FIRST_CREDIT_POLL_DELAY, deadline)),
            credit -> wallet.store().mergeEvidence(new ChannelEvidence(null, credit.orElse(null))))
        .thenApply(credit -> credit.isPresent() ? Status.FINAL : Status.PENDING);
  }

  private CompletableFuture<CreditRecord> pollCredit(
      DepositOrder order, Duration delay, Deadline deadline) {
    Duration nextDelay = Collections.min(List.of(delay.multipliedBy(2), MAX_CREDIT_POLL_DELAY));
    return wallet
        .refresher()
        .getZoneReader()
        .findDeposit(order.computeId(), deadline.getRemaining())
        .thenCompose(
            credit ->
                credit.isPresent()
                    ? CompletableFuture.completedFuture(credit.get())
                    : waitForPoll(delay, order, deadline)
                        .thenCompose(unused -> pollCredit(order, nextDelay, deadline)));
  }

  private DepositOrder createOrder(SigningKey accountKey, int zone, long amount, String reference) {
    return new DepositOrder(
        wallet.network().getNetworkId(),
        accountKey.getPublicKey(),
        new Address(zone, wallet.owner().channel().key()),
        amount,
        Domain.hashEncoded(reference.getBytes(StandardCharsets.UTF_8)));
  }

  private static DepositResult createResult(
      Status status, DepositOrder order, String reference, boolean duplicate) {
    return new DepositResult(
        status, order.computeId(), order.amount(), reference, order.recipient(), duplicate);
  }

  private LedgerHttpClient getLedger() {
    return wallet.network().getLedger();
  }
}
