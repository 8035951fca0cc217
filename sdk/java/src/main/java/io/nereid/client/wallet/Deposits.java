package io.nereid.client.wallet;

import io.nereid.client.References;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.ExpiringOrder;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DepositOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Moves money from a ledger account to the wallet's channel, once in all the zones of its key. */
record Deposits(WalletContext wallet) {
  CompletableFuture<DepositResult> deposit(
      SigningKey accountKey, long amount, String reference, Deadline deadline) {
    DepositOrder order =
        createOrder(accountKey, wallet.getZone(), amount, References.requireValid(reference));
    CompletableFuture<?> discovery = wallet.otherChannels().discoverChannels(deadline);
    Supplier<CompletableFuture<Optional<DepositResult>>> findEarlier =
        () -> findEarlierDeposit(accountKey, amount, reference, deadline);
    CompletableFuture<DepositResult> result =
        findEarlier
            .get()
            .thenCompose(
                earlier ->
                    earlier.isPresent()
                        ? CompletableFuture.completedFuture(earlier.get())
                        : submitOrder(order, accountKey, deadline)
                            .thenApply(status -> createResult(status, order, reference, false))
                            .exceptionallyCompose(
                                failure -> explainRejection(failure, findEarlier)));
    return Futures.emptyOn(ErrorCode.UNAVAILABLE, result)
        .thenCombine(
            discovery,
            (known, unused) -> known.orElse(createResult(Status.UNKNOWN, order, reference, false)));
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

  private CompletableFuture<Optional<DepositResult>> findEarlierDeposit(
      SigningKey accountKey, long amount, String reference, Deadline deadline) {
    return getLedger()
        .getHead(deadline.getRemaining())
        .thenCompose(
            head ->
                findEarlierOrder(
                    accountKey,
                    amount,
                    reference,
                    Math.max(head.getZoneCount(), wallet.getZone() + 1),
                    deadline))
        .thenCompose(
            earlier ->
                earlier.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : waitForCredit(earlier.get(), deadline)
                        .thenApply(
                            status ->
                                Optional.of(createResult(status, earlier.get(), reference, true))));
  }

  private CompletableFuture<Optional<DepositOrder>> findEarlierOrder(
      SigningKey accountKey, long amount, String reference, int zoneCount, Deadline deadline) {
    List<CompletableFuture<Optional<DepositOrder>>> lookups = new ArrayList<>();

    for (int i = 0; i < zoneCount; i++) {
      for (String spelling : References.listSpellings(reference)) {
        DepositOrder order =
            createOrder(accountKey, (wallet.getZone() + i) % zoneCount, amount, spelling);
        lookups.add(
            checkInclusion(order, deadline)
                .thenApply(isIncluded -> Optional.of(order).filter(unused -> isIncluded)));
      }
    }
    return Futures.joinAll(lookups)
        .thenApply(
            unused -> lookups.stream().flatMap(lookup -> lookup.join().stream()).findFirst());
  }

  /** Waits while {@code order} is queued, since the ledger may still execute or lose it. */
  private CompletableFuture<Boolean> checkInclusion(DepositOrder order, Deadline deadline) {
    return getLedger()
        .pollUntilFound(
            timeout ->
                getLedger()
                    .findDepositOrQueued(order, timeout)
                    .thenApply(
                        view ->
                            view.isPresent() && view.get().includedAt() == 0
                                ? Optional.<Boolean>empty()
                                : Optional.of(view.isPresent())),
            deadline)
        .thenApply(
            isIncluded ->
                isIncluded.orElseThrow(
                    () ->
                        new ApiException(
                            ErrorCode.UNAVAILABLE,
                            "the ledger has not decided the deposit " + order.computeId())));
  }

  private CompletableFuture<Status> submitOrder(
      DepositOrder order, SigningKey accountKey, Deadline deadline) {
    return requireOpenChannel(deadline)
        .thenCompose(
            unused ->
                getLedger()
                    .submitUntilFound(
                        new ExpiringOrder(
                                getLedger(), height -> order.signExpiring(accountKey, height))
                            ::submit,
                        timeout -> getLedger().findDeposit(order.computeId(), timeout),
                        deadline))
        .thenCompose(
            included ->
                included.isEmpty()
                    ? CompletableFuture.completedFuture(Status.UNKNOWN)
                    : waitForCredit(order, deadline));
  }

  /** The ledger would accept a deposit to a closed channel, and pay it out again. */
  private CompletableFuture<Void> requireOpenChannel(Deadline deadline) {
    Address channel = wallet.owner().channel();
    return getLedger()
        .getHead(deadline.getRemaining())
        .thenAcceptBoth(
            getLedger().findExit(channel, deadline.getRemaining()),
            (head, exit) -> {
              if (head.isSealed(channel.zone())) {
                throw new ZoneSealedException(channel.zone());
              }
              if (exit.isPresent()) {
                throw new ApiException(
                    ApiError.ofFinalRejection(
                        "channel " + channel + " has exited; deposit to a new wallet instead"));
              }
            });
  }

  private CompletableFuture<Status> waitForCredit(DepositOrder order, Deadline deadline) {
    if (!order.recipient().equals(wallet.owner().channel())) {
      return CompletableFuture.completedFuture(Status.FINAL);
    }
    ChannelReader reader = wallet.refresher().getZoneReader();
    return wallet
        .store()
        .commitAfter(
            getLedger()
                .pollUntilFound(
                    timeout -> reader.findDeposit(order.computeId(), timeout), deadline),
            credit -> wallet.store().mergeEvidence(new ChannelEvidence(null, credit.orElse(null))))
        .thenApply(credit -> credit.isPresent() ? Status.FINAL : Status.PENDING);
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
