package io.nereid.testkit.bench;

import io.nereid.testkit.bench.merchants.Merchants;
import io.nereid.testkit.load.LaunchWorkload;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.LoadObserver;
import io.nereid.testkit.load.LoadRuntime;
import io.nereid.testkit.load.ReferenceClock;
import io.nereid.testkit.load.WalletVisits;
import java.io.IOException;
import java.util.stream.IntStream;

/** The shoppers and the listening merchants of a run with {@code --clients wallets}. */
record WalletClients(WalletVisits visits, Merchants merchants, WalletRecorder recorder)
    implements AutoCloseable {
  /** Enough loops for a slow machine, on which a visit takes 4 ms. */
  private static final int VISITS_PER_SECOND_PER_LOOP = 230;

  /** Returns once every merchant of the shard listens. {@code engine} has funded the accounts. */
  static WalletClients start(
      BenchTarget target,
      BenchOptions options,
      int firstMerchant,
      LoadRuntime runtime,
      LoadEngine engine,
      BenchRecorder benchRecorder)
      throws IOException, InterruptedException {
    ReferenceClock clock = new ReferenceClock();
    if (options.shard().count() > 1) {
      clock.followLedger(runtime.startClient("clock"));
    }
    LaunchWorkload.Accounts launch = options.workload().getLaunchAccounts();
    int merchantsEnd =
        launch == null ? options.workload().getAccountCount() : launch.floatAccount();
    int[] accounts =
        IntStream.range(firstMerchant, merchantsEnd).filter(options.shard()::ownsAccount).toArray();
    WalletRecorder recorder =
        benchRecorder.recordWallets(account -> account >= firstMerchant && account < merchantsEnd);
    double rate = options.workload().computeMeanRate() / options.shard().count();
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
        new WalletVisits(target.config(), loopCount, clock, recorder, runtime::reportFailure),
        merchants,
        recorder);
  }

  @Override
  public void close() {
    visits.close();
    merchants.close();
  }
}
