package io.nereid.testkit.bench;

import io.nereid.testkit.bench.merchants.Merchants;
import io.nereid.testkit.load.ExpectedAccounts;
import io.nereid.testkit.load.LaunchWorkload;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.LoadObserver;
import io.nereid.testkit.load.LoadRuntime;
import io.nereid.testkit.load.ReferenceClock;
import io.nereid.testkit.load.WalletVisits;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The listening merchants of a run, and its shoppers' {@code visits} unless they pay in batches.
 */
record WalletClients(
    @Nullable WalletVisits visits,
    ReferenceClock clock,
    Merchants merchants,
    WalletRecorder recorder)
    implements AutoCloseable {
  /** Enough loops for a slow machine, on which a visit takes 4 ms. */
  private static final int VISITS_PER_SECOND_PER_LOOP = 230;

  /**
   * Each collection copies the open visits, so collections must be rare (journal/one-machine.md).
   */
  private static final long HEAP_BYTES_PER_VISIT_PER_SECOND = 400_000;

  /** Returns once every merchant of the shard listens. {@code engine} has funded the accounts. */
  static WalletClients start(
      BenchTarget target,
      BenchOptions options,
      LoadRuntime runtime,
      LoadEngine engine,
      BenchRecorder benchRecorder)
      throws IOException, InterruptedException {
    ReferenceClock clock = new ReferenceClock();
    if (options.shard().count() > 1) {
      clock.followLedger(runtime.startClient("clock"));
    }
    LaunchWorkload.Accounts launch = options.workload().getLaunchAccounts();
    boolean hasVisits = options.clients() == BenchOptions.Clients.WALLETS;
    int firstMerchant = options.firstMerchant();
    int merchantsEnd =
        !hasVisits
            ? firstMerchant + 1
            : launch == null ? options.workload().getAccountCount() : launch.floatAccount();
    int[] accounts =
        IntStream.range(firstMerchant, merchantsEnd).filter(options.shard()::ownsAccount).toArray();
    WalletRecorder recorder =
        benchRecorder.recordWallets(
            account -> account >= firstMerchant && account < merchantsEnd, hasVisits);
    double rate = options.workload().computeMeanRate() / options.shard().count();
    if (hasVisits) {
      LoadRuntime.raiseSoftHeapLimit((long) (rate * HEAP_BYTES_PER_VISIT_PER_SECOND));
    }
    Merchants merchants = new Merchants(clock, recorder);
    try {
      merchants.start(target.config(), engine, accounts, rate);
      merchants.waitUntilConnected(
          count ->
              benchRecorder.onProgress(LoadObserver.Phase.OPENING_STREAMS, count, accounts.length));
    } catch (IOException | InterruptedException | RuntimeException e) {
      merchants.close();
      throw e;
    }
    int loopCount =
        Math.clamp(
            (long) Math.ceil(rate / VISITS_PER_SECOND_PER_LOOP),
            1,
            Runtime.getRuntime().availableProcessors());
    return new WalletClients(
        hasVisits
            ? new WalletVisits(target.config(), loopCount, clock, recorder, runtime::reportFailure)
            : null,
        clock,
        merchants,
        recorder);
  }

  /** Must be called on the loop of {@code engine}. */
  CompletableFuture<ExpectedAccounts> offerLoad(LoadEngine engine, long startTime) {
    return visits == null
        ? engine.offerOrders(clock, startTime, LoadEngine.PAYMENT_TIMEOUT)
        : engine.offerVisits(visits, startTime, LoadEngine.PAYMENT_TIMEOUT);
  }

  @Override
  public void close() {
    if (visits != null) {
      visits.close();
    }
    merchants.close();
  }
}
