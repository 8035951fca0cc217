package io.nereid.testkit.calls;

import io.nereid.client.wallet.Payment;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.calls.CallFixture.Account;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Times each call that users make, through HTTP, the Java SDK and the CLI, at two sizes. It runs
 * one call at a time on an otherwise idle cluster, and a wrong answer ends it.
 *
 * @param chainLength the credits of the larger merchant; the other sizes are fractions of it
 * @param channelCount the channels that are created in the zone whose replicas restart
 * @param launcher the {@code nereid} script
 */
public record CallBenchmark(int chainLength, int channelCount, Path launcher) {
  public static final int ZONE_COUNT = 2;
  static final int SIZE_RATIO = 10;
  static final int PAGE_SIZE = 100;
  static final int SUMMARY_DAYS = 365;

  /** How many entries of the sparse channel are spread evenly over the long chain's blocks. */
  private static final int SPREAD_ENTRY_COUNT = 500;

  private static final int WEBHOOK_CONCURRENCY = 32;

  public CallBenchmark {
    Ranges.require("chain length", chainLength, 2_000, 100_000_000);
    Ranges.require("channel count", channelCount, 0, 10_000_000);
  }

  /** Runs on a new cluster of {@link #ZONE_COUNT} zones, with its wallets in {@code directory}. */
  public CallReport run(LocalCluster cluster, Path directory, Consumer<String> progress)
      throws IOException {
    CallTimer timer = new CallTimer(progress);
    try (CallFixture fixture = new CallFixture(BenchTarget.of(cluster), directory);
        HttpCalls http = new HttpCalls(fixture, timer)) {
      Account small = fixture.createAccount("small", chainLength / SIZE_RATIO);
      Account large = fixture.createAccount("large", chainLength);
      Account sparse = fixture.createAccount("sparse", SPREAD_ENTRY_COUNT);
      List<Account> employers =
          List.of(fixture.createAccount("employer-0", 0), fixture.createAccount("employer-1", 0));
      progress.accept(
          "Creating %,d channels and a chain of %,d credits".formatted(channelCount, chainLength));
      fixture.fundChannels(employers);
      buildChains(fixture, small, large, sparse);

      progress.accept(Timing.HEADING);
      SdkCalls sdk = new SdkCalls(fixture, timer);
      CliCalls cli = new CliCalls(fixture, timer, launcher);
      SupportCalls support = new SupportCalls(fixture, timer, cli);
      GrantCalls grants = new GrantCalls(fixture, timer, cli);
      sdk.timeSpreadPage(sparse);
      http.timePayment(CallFixture.deriveAddress(CallFixture.ZONE, 0));
      Address remoteRecipient = CallFixture.deriveAddress(ZONE_COUNT - 1, 0);
      List<Account> merchants = List.of(small, large);
      for (int i = 0; i < merchants.size(); i++) {
        Account merchant = merchants.get(i);
        int rowCount = merchant.creditCount() / SIZE_RATIO;
        cli.timePayouts(employers.get(i), rowCount);
        sdk.timePayment(employers.get(i), rowCount, remoteRecipient);
        cli.timePayment(employers.get(i), rowCount, remoteRecipient);
        grants.timeDevices(employers.get(i), rowCount, remoteRecipient);
        new DrawCalls(fixture, timer, cli, http)
            .timeDraws(employers.get(i), rowCount, remoteRecipient);
        http.timeReads(merchant);
        sdk.timeReads(merchant);
        cli.timeReads(merchant);
        support.timeLookups(merchant);
        sdk.timeSummaryAndRevocation(merchant);
        cli.timeSummaryAndRevocation(merchant);
        cli.timeFunding(rowCount);
        cli.timeWebhooks(merchant, rowCount / SIZE_RATIO, WEBHOOK_CONCURRENCY);
      }
      cli.timeWebhooks(small, small.creditCount() / SIZE_RATIO / SIZE_RATIO, 1);
      grants.timeSplits(employers.getFirst(), fixture.createAccount("seller", 0));
      http.timeGrants(small);
      grants.timePolicyAndFeed(small.getAddress(), chainLength);
      http.timeAudit();
      sdk.timeAudit();
      cli.timeStartUpAndAudit();

      Restarts restarts = new Restarts(fixture);
      CallReport.Failover warm = restarts.measureFailover(false, sparse.getAddress());
      restarts.timeRestarts(timer);
      CallReport.Failover cold = restarts.measureFailover(true, sparse.getAddress());
      return new CallReport(
          Runtime.getRuntime().availableProcessors(),
          ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
          timer.listTimings(),
          List.of(warm, cold));
    }
  }

  private void buildChains(CallFixture fixture, Account small, Account large, Account sparse) {
    fixture.payAll(
        channelCount,
        index -> new Payment(CallFixture.deriveAddress(CallFixture.ZONE, index), 1, "opening"));
    fixture.payAll(small.creditCount(), index -> createPayment(small, index));
    // The last payment of each of the first periods goes to the sparse channel.
    int period = chainLength / SPREAD_ENTRY_COUNT + 1;
    fixture.payAll(
        chainLength + SPREAD_ENTRY_COUNT,
        index -> {
          int sparseCount = Math.min(SPREAD_ENTRY_COUNT, index / period);
          return index % period == period - 1 && sparseCount < SPREAD_ENTRY_COUNT
              ? createPayment(sparse, sparseCount)
              : createPayment(large, index - sparseCount);
        });
  }

  private static Payment createPayment(Account merchant, int index) {
    return new Payment(merchant.getAddress(), 1, CallFixture.formatReference(index));
  }
}
