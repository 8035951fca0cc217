package io.nereid.testkit.merchant;

import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.Futures;
import io.nereid.client.wallet.Payment;
import io.nereid.merchant.api.PayoutRoutes;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.bench.Histograms;
import io.nereid.testkit.calls.CallFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Measures the merchant server: orders across a takeover, refunds during a payout, a backlog and a
 * restart.
 */
public final class MerchantBenchmark {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
  private static final int REFUND_RATE = 40;
  private static final int WARM_UP_REFUND_COUNT = 100;
  private static final int RECIPIENT_COUNT = 10_000;
  private static final int ROWS_PER_INSERT = 100_000;
  private static final long PRICE = 10;

  /** {@code historyCount} is the size to which the tables are filled before the restart. */
  public record Options(
      int rate,
      Duration warmUp,
      Duration duration,
      int payoutRowCount,
      int backlogCount,
      int historyCount) {
    public Options {
      Ranges.require("--rate", rate, 2, 50_000);
      Ranges.require("--warm-up in seconds", warmUp.toSeconds(), 0, 600);
      Ranges.require("--duration in seconds", duration.toSeconds(), 4, 3_600);
      Ranges.require("--payout-rows", payoutRowCount, 1, 10_000_000);
      Ranges.require("--backlog", backlogCount, 1, 100_000_000);
      Ranges.requireNonNegative("--history", historyCount);
    }
  }

  private final Options options;
  private final CallFixture fixture;
  private final Address merchant;
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final NettyEventLoop loop =
      NettyEventLoop.start("shoppers", 1, failure::completeExceptionally);
  private final JsonCalls calls = new JsonCalls(loop, new NettyHttpClient(loop, null));
  private final int warmUpCount;
  private final int liveCount;
  private final int backlogEnd;
  private final AtomicLongArray commitNanos;
  private final AtomicInteger commitCount = new AtomicInteger();

  private MerchantBenchmark(Options options, CallFixture fixture, Address merchant) {
    this.options = options;
    this.fixture = fixture;
    this.merchant = merchant;
    this.warmUpCount = (int) (options.rate * options.warmUp.toSeconds() / 2);
    this.liveCount = warmUpCount + (int) (options.rate * options.duration.toSeconds());
    this.backlogEnd = liveCount + options.backlogCount;
    // The last order is paid before the restart.
    this.commitNanos = new AtomicLongArray(backlogEnd + 1);
  }

  /** Throws if any request or payment fails, or an order is not recorded exactly once. */
  public static MerchantReport run(
      Options options, BenchTarget target, Path directory, Path launcher, Consumer<String> progress)
      throws IOException {
    try (CallFixture fixture = new CallFixture(target, directory)) {
      CallFixture.Account account = fixture.createAccount("merchant", 0);
      fixture.fundChannels(List.of(account));
      MerchantBenchmark benchmark =
          new MerchantBenchmark(options, fixture, account.signer().address());
      try (NettyEventLoop _ = benchmark.loop;
          NettyEventLoop balancer =
              NettyEventLoop.start("load-balancer", 1, benchmark.failure::completeExceptionally);
          MerchantSite site =
              new MerchantSite(
                  balancer,
                  launcher,
                  directory,
                  new WalletDirectory(account.directory()),
                  benchmark::recordCommit)) {
        site.startServer(0);
        site.startServer(1);
        progress.accept("Offering orders");
        MerchantReport.Orders orders = benchmark.measureOrders(site);
        progress.accept(orders.toString());
        MerchantReport.Refunds refunds = benchmark.measureRefunds(site, target.getZoneCount());
        progress.accept(refunds.toString());
        long debitCount = fixture.createViewer(account).getBalance().sequence();
        VerificationException.require(
            debitCount == (long) refunds.count() + WARM_UP_REFUND_COUNT + options.payoutRowCount,
            "the merchant has %s debits",
            debitCount);
        MerchantReport.CatchUp catchUp = benchmark.measureCatchUp(site, progress);
        progress.accept(catchUp.toString());
        MerchantReport.Restart restart = benchmark.measureRestart(site);
        return new MerchantReport(orders, refunds, catchUp, restart, benchmark.checkOrders(site));
      }
    }
  }

  private MerchantReport.Orders measureOrders(MerchantSite site) {
    AtomicLongArray receiptNanos = new AtomicLongArray(liveCount);
    AtomicInteger receiptCount = new AtomicInteger();
    int killIndex = (warmUpCount + liveCount) / 2;
    long start = System.nanoTime();
    IntToLongFunction schedule = index -> start + computeOffsetNanos(index);
    IntStream.range(0, liveCount)
        .forEach(
            index -> {
              sleepUntil(schedule.applyAsLong(index));
              if (index == killIndex) {
                observe(CompletableFuture.runAsync(() -> site.killServer(0)));
              }
              observe(
                  post(
                          site,
                          index,
                          "/v1/invoices",
                          Map.of("reference", CallFixture.formatReference(index), "amount", PRICE))
                      .thenCompose(
                          invoice ->
                              fixture.startPayment(
                                  index,
                                  Payment.fromInvoice(
                                      Invoice.parseUri(invoice.get("uri").asString()))))
                      .thenRun(
                          () -> {
                            receiptNanos.set(index, System.nanoTime());
                            receiptCount.incrementAndGet();
                          }));
            });
    waitForCount("receipts", receiptCount::get, liveCount);
    waitForCount("orders", commitCount::get, liveCount);

    IntToLongFunction latency = index -> commitNanos.get(index) - receiptNanos.get(index);
    long[] commits =
        IntStream.range(warmUpCount, liveCount).mapToLong(commitNanos::get).sorted().toArray();
    return new MerchantReport.Orders(
        options.rate,
        commits.length,
        Histograms.summarizeNanos(IntStream.range(warmUpCount, liveCount).mapToLong(latency)),
        Histograms.summarizeNanos(
            IntStream.range(warmUpCount, killIndex - options.rate).mapToLong(latency)),
        Histograms.summarizeNanos(
            IntStream.range(warmUpCount, liveCount)
                .mapToLong(index -> commitNanos.get(index) - schedule.applyAsLong(index))),
        IntStream.range(1, commits.length)
                .mapToLong(index -> commits[index] - commits[index - 1])
                .max()
                .orElseThrow()
            / 1e9);
  }

  /** The rate rises linearly during the warm-up. */
  private long computeOffsetNanos(int index) {
    return index < warmUpCount
        ? (long) (options.warmUp.toNanos() * Math.sqrt((double) index / warmUpCount))
        : options.warmUp.toNanos() + (index - warmUpCount) * 1_000_000_000L / options.rate;
  }

  private MerchantReport.Refunds measureRefunds(MerchantSite site, int zoneCount) {
    List<Address> recipients =
        IntStream.range(0, Math.min(RECIPIENT_COUNT, options.payoutRowCount))
            .mapToObj(index -> CallFixture.deriveAddress(index % zoneCount, index))
            .toList();
    IntStream.range(0, WARM_UP_REFUND_COUNT).forEach(index -> sendRefund(site, index).join());
    long start = System.nanoTime();
    CompletableFuture<Long> payoutEnd =
        CompletableFuture.supplyAsync(
            () -> {
              runPayout(site, recipients);
              return System.nanoTime();
            },
            Thread::startVirtualThread);
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    do {
      int index = latencies.size();
      long scheduled = start + index * 1_000_000_000L / REFUND_RATE;
      sleepUntil(scheduled);
      latencies.add(
          sendRefund(site, WARM_UP_REFUND_COUNT + index)
              .thenApply(_ -> System.nanoTime() - scheduled));
    } while (!payoutEnd.isDone());
    return new MerchantReport.Refunds(
        latencies.size(),
        Histograms.summarizeNanos(latencies.stream().mapToLong(CompletableFuture::join)),
        options.payoutRowCount,
        (payoutEnd.join() - start) / 1e9);
  }

  private CompletableFuture<Void> sendRefund(MerchantSite site, int index) {
    // Credit 1 is the funding.
    return post(
            site,
            index,
            "/v1/refunds",
            Map.of("payment_sequence", 2 + index * 7_919L % liveCount, "amount", 1))
        .thenCompose(
            refund ->
                switch (refund.get("status").asString()) {
                  case "final" -> CompletableFuture.completedFuture(null);
                  case "failed" ->
                      throw new VerificationException("a refund has failed: " + refund);
                  default -> sendRefund(site, index);
                });
  }

  private void runPayout(MerchantSite site, List<Address> recipients) {
    for (int from = 0; from < options.payoutRowCount; from += PayoutRoutes.MAX_ROW_COUNT) {
      List<Payment> rows =
          IntStream.range(from, Math.min(options.payoutRowCount, from + PayoutRoutes.MAX_ROW_COUNT))
              .mapToObj(
                  index ->
                      new Payment(recipients.get(index % recipients.size()), 1, "salary-" + index))
              .toList();
      post(site, from, "/v1/payouts", Map.of("rows", rows)).join();
    }
    waitForCount(
        "payout rows",
        () ->
            site.merchantDatabase.call(
                sql -> sql.queryLong("SELECT SUM(final_count) FROM payouts")),
        options.payoutRowCount);
  }

  private MerchantReport.CatchUp measureCatchUp(MerchantSite site, Consumer<String> progress)
      throws IOException {
    killIdleServer(site);
    progress.accept("Building the history and the backlog");
    CompletableFuture<Void> tables =
        CompletableFuture.runAsync(
            () -> fillTables(site.merchantDatabase), Thread::startVirtualThread);
    fixture.payAll(
        options.backlogCount,
        index -> new Payment(merchant, PRICE, CallFixture.formatReference(liveCount + index)));
    tables.join();

    progress.accept("Catching up");
    site.startServer(1);
    waitForCount("orders", commitCount::get, backlogEnd);
    LongSummaryStatistics commits =
        IntStream.range(liveCount, backlogEnd).mapToLong(commitNanos::get).summaryStatistics();
    return new MerchantReport.CatchUp(
        options.backlogCount,
        options.backlogCount * 1e9 / Math.max(1, commits.getMax() - commits.getMin()),
        site.readPeakMemoryMib(1));
  }

  private MerchantReport.Restart measureRestart(MerchantSite site) throws IOException {
    killIdleServer(site);
    fixture.payAll(1, _ -> new Payment(merchant, PRICE, CallFixture.formatReference(backlogEnd)));
    long start = System.nanoTime();
    site.startServer(1);
    long apiNanos = System.nanoTime();
    waitForCount("orders", commitCount::get, commitNanos.length());
    return new MerchantReport.Restart(
        Math.max(backlogEnd, options.historyCount),
        (apiNanos - start) / 1e9,
        (commitNanos.get(backlogEnd) - start) / 1e9);
  }

  private void killIdleServer(MerchantSite site) {
    waitForCount(
        "saved webhook cursors",
        () ->
            site.merchantDatabase.call(
                sql ->
                    sql.queryLong("SELECT COUNT(*) FROM leader WHERE webhook_cursor = last_event")),
        1);
    site.killServer(1);
  }

  /** Adds the backlog's invoices, and a synthetic history of paid invoices and delivered events. */
  private void fillTables(Database database) {
    insertSeries(
        database,
        "INSERT INTO invoices SELECT 'history-' || i, 1, '', 0, 'PAID', i FROM generate_series(?, ?) i",
        backlogEnd,
        options.historyCount);
    insertSeries(
        database,
        "INSERT INTO events SELECT i, created_at, id, body FROM generate_series(?, ?) i, events WHERE sequence = (SELECT MIN(sequence) + 1 FROM events WHERE sequence > 0)",
        backlogEnd - options.historyCount,
        0);
    long expiry = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
    insertSeries(
        database,
        "INSERT INTO invoices SELECT 'order-' || i, "
            + PRICE
            + ", '', "
            + expiry
            + " FROM generate_series(?, ?) i",
        liveCount,
        commitNanos.length());
  }

  private static void insertSeries(Database database, String statement, int start, int end) {
    IntStream.iterate(start, from -> from < end, from -> from + ROWS_PER_INSERT)
        .forEach(
            from ->
                database.call(
                    sql -> sql.update(statement, from, Math.min(end, from + ROWS_PER_INSERT) - 1)));
  }

  /** Each order has been committed, so equal counts leave no room for a second row. */
  private long checkOrders(MerchantSite site) {
    long rowCount =
        site.shopDatabase.call(sql -> sql.queryLong("SELECT COUNT(reference) FROM orders"));
    VerificationException.require(
        rowCount == commitNanos.length(),
        "the shops have %s rows, expected %s",
        rowCount,
        commitNanos.length());
    return rowCount;
  }

  private void recordCommit(String reference) {
    if (commitNanos.compareAndSet(CallFixture.parseReference(reference), 0, System.nanoTime())) {
      commitCount.incrementAndGet();
    }
  }

  private CompletableFuture<JsonNode> post(MerchantSite site, int index, String path, Object body) {
    return CompletableFuture.completedFuture(new Bytes(Json.encode(body)))
        .thenComposeAsync(
            json ->
                calls.post(
                    site.shopUrls,
                    index,
                    path,
                    Map.of("idempotency-key", "request-" + index),
                    json),
            loop)
        .thenApply(response -> Json.MAPPER.readTree(response.array()));
  }

  private void observe(CompletableFuture<?> task) {
    Futures.observe(loop, task, _ -> {}, failure::completeExceptionally);
  }

  private void waitForCount(String name, LongSupplier counter, long expected) {
    long previous = -1;
    long deadline = 0;
    for (long count = counter.getAsLong(); count < expected; count = counter.getAsLong()) {
      if (count > previous) {
        previous = count;
        deadline = System.nanoTime() + STALL_TIMEOUT.toNanos();
      }
      VerificationException.require(
          System.nanoTime() < deadline, "the %s stopped at %s of %s", name, count, expected);
      sleepUntil(System.nanoTime() + 50_000_000);
    }
  }

  private void sleepUntil(long nanos) {
    failure.getNow(null);
    while (System.nanoTime() < nanos) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }
}
