package io.nereid.testkit.load;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.LedgerHttpClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.testkit.load.LoadObserver.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Brings a shard's accounts to their initial balances. A deposit fills each zone's treasury
 * channel, which pays what an account lacks and takes back what an earlier run left above it.
 */
final class Funding {
  private static final int MAX_OUTSTANDING_PER_ZONE = 1_024;

  /**
   * The first accounts are paid from all zones in turn, so that every link has carried payments.
   */
  private static final int CROSS_ZONE_ACCOUNTS = 200_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final LoadContext context;
  private final EventLoop loop;
  private final AccountTable accounts;
  private final Workload workload;
  private final Shard shard;
  private final boolean keepsBalances;
  private final int accountCount;
  private final long startTime;
  private final PaymentDriver driver;
  private final CompletableFuture<Void> transfersDone = new CompletableFuture<>();
  private int nextOrdinal;
  private int waitingRetryCount;
  private long lastResultTime;
  private boolean refillQueued;

  Funding(LoadContext context, Workload workload, Shard shard, boolean keepsBalances) {
    this.keepsBalances = keepsBalances;
    this.context = context;
    this.loop = context.getLoop();
    this.accounts = context.accounts();
    this.workload = workload;
    this.shard = shard;
    this.accountCount = shard.countAccounts(workload.getAccountCount());
    this.startTime = loop.nanoTime();
    this.driver = new PaymentDriver(context, SigningPipeline::new, startTime, this::handleResult);
  }

  /** The table must hold the current state of the shard's accounts. */
  CompletableFuture<Void> run(SigningKey treasuryKey) {
    long[] deficits = new long[context.getZoneCount()];
    for (int ordinal = 0; ordinal < accountCount; ordinal++) {
      int account = shard.getAccount(ordinal);
      deficits[getFundingZone(ordinal)] += Math.max(0, computeDeficit(account));
    }
    context.observer().onProgress(Phase.DEPOSITING, 0, deficits.length);
    Duration blockInterval =
        Duration.ofMillis(context.getNetwork().getGenesis().blockIntervalMillis());
    // The ledger guarantees deposits 10 claims of each block.
    Deadline deadline =
        Deadline.after(loop, TIMEOUT.plus(blockInterval.multipliedBy(2 + deficits.length / 10)));
    return readTreasuries()
        .thenCompose(_ -> submitDeposits(treasuryKey, deficits, deadline))
        .thenCompose(_ -> waitForDeposits(deficits, deadline))
        .thenCompose(_ -> transferDeficits());
  }

  private int getFundingZone(int ordinal) {
    boolean isCrossZone =
        shard.getAccount(ordinal) < CROSS_ZONE_ACCOUNTS && workload.allowsCrossZoneFunding();
    int offset = isCrossZone ? ordinal / context.getZoneCount() : 0;
    return (context.keys().getZone(shard.getAccount(ordinal)) + offset) % context.getZoneCount();
  }

  private long computeDeficit(int account) {
    long initialBalance = workload.getInitialBalance(account);
    long deficit = initialBalance - accounts.getBalance(account);
    return keepsBalances && deficit <= initialBalance / 2 ? 0 : deficit;
  }

  private CompletableFuture<Void> readTreasuries() {
    return new AccountReader(context)
        .readAccounts(
            context.getZoneCount(),
            context.keys()::getTreasuryAccount,
            (view, account) -> accounts.storeView(account, view),
            _ -> {});
  }

  private long computeShortfall(long[] deficits, int zone) {
    return deficits[zone] - accounts.getBalance(context.keys().getTreasuryAccount(zone));
  }

  private CompletableFuture<Void> submitDeposits(
      SigningKey treasuryKey, long[] deficits, Deadline deadline) {
    NetworkClient network = context.getNetwork();
    LedgerHttpClient ledger = network.getLedger();
    List<CompletableFuture<?>> deposits = new ArrayList<>();
    for (int zone = 0; zone < deficits.length; zone++) {
      if (computeShortfall(deficits, zone) > 0) {
        DepositOrder order =
            new DepositOrder(
                network.getNetworkId(),
                treasuryKey.getPublicKey(),
                context.keys().getAddress(context.keys().getTreasuryAccount(zone)),
                computeShortfall(deficits, zone),
                Hash.generate(loop.getRandom()));
        deposits.add(
            ledger.submitUntilFound(
                order.sign(treasuryKey),
                timeout -> ledger.findDeposit(order.computeId(), timeout),
                deadline));
      }
    }
    return CompletableFuture.allOf(deposits.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Boolean> waitForDeposits(long[] deficits, Deadline deadline) {
    return Futures.repeatUntilPresent(
        loop,
        () ->
            Futures.delay(loop, POLL_INTERVAL)
                .thenCompose(_ -> readTreasuries())
                .thenApply(_ -> checkDeposits(deficits, deadline)));
  }

  private Optional<Boolean> checkDeposits(long[] deficits, Deadline deadline) {
    List<Integer> waitingZones =
        IntStream.range(0, deficits.length)
            .filter(zone -> computeShortfall(deficits, zone) > 0)
            .boxed()
            .toList();
    if (waitingZones.isEmpty()) {
      context.observer().onProgress(Phase.DEPOSITING, deficits.length, deficits.length);
      return Optional.of(true);
    }
    if (deadline.isExpired()) {
      throw createFailure("zones " + waitingZones + " did not credit their deposits in time");
    }
    return Optional.empty();
  }

  private CompletableFuture<Void> transferDeficits() {
    context.observer().onProgress(Phase.FUNDING, 0, accountCount);
    lastResultTime = loop.nanoTime();
    Cancellable watchdog = loop.scheduleRepeating(Duration.ofSeconds(1), this::checkProgress);
    refill();
    return transfersDone.whenComplete((_, _) -> watchdog.cancel());
  }

  private void refill() {
    refillQueued = false;
    if (transfersDone.isDone()) {
      return;
    }
    while (nextOrdinal < accountCount
        && countOutstanding() < MAX_OUTSTANDING_PER_ZONE * context.getZoneCount()) {
      int treasury = context.keys().getTreasuryAccount(getFundingZone(nextOrdinal));
      int account = shard.getAccount(nextOrdinal++);
      long deficit = computeDeficit(account);
      long offset = loop.nanoTime() - startTime;
      if (deficit > 0) {
        driver.offer(Payment.of(account, offset, treasury, account, deficit));
      } else if (deficit < 0) {
        driver.offer(Payment.of(account, offset, account, treasury, -deficit));
      }
    }
    int fundedCount = nextOrdinal - countOutstanding();
    context.observer().onProgress(Phase.FUNDING, fundedCount, accountCount);
    if (fundedCount == accountCount) {
      accounts.markFunded();
      transfersDone.complete(null);
    }
  }

  private void retryPayment(Payment payment) {
    waitingRetryCount--;
    if (!transfersDone.isDone()) {
      driver.offer(
          Payment.of(
              payment.index(),
              loop.nanoTime() - startTime,
              payment.sender(),
              payment.recipient(),
              payment.amount()));
    }
  }

  private int countOutstanding() {
    return driver.getOutstandingCount() + waitingRetryCount;
  }

  private void handleResult(PaymentResult result) {
    if (result.status() == PaymentResult.Status.ABANDONED
        && loop.nanoTime() - lastResultTime < TIMEOUT.toNanos()) {
      // A link can be down while the nodes of a new cluster compete for the CPU.
      waitingRetryCount++;
      loop.schedule(RETRY_DELAY, () -> retryPayment(result.payment()));
      return;
    }
    lastResultTime = loop.nanoTime();
    if (result.status() != PaymentResult.Status.FINAL) {
      loop.execute(
          () ->
              fail(
                  "the transfer for account %d ended with %s"
                      .formatted(result.payment().index(), result.reason())));
    } else if (!refillQueued) {
      refillQueued = true;
      loop.execute(this::refill);
    }
  }

  private void checkProgress() {
    if (loop.nanoTime() - lastResultTime > TIMEOUT.toNanos()) {
      fail("no transfer became final for " + TIMEOUT.toSeconds() + " s");
    }
  }

  private void fail(String reason) {
    if (transfersDone.completeExceptionally(createFailure(reason))) {
      driver.abort();
    }
  }

  private static ApiException createFailure(String reason) {
    return new ApiException(ErrorCode.UNAVAILABLE, "funding failed: " + reason);
  }
}
