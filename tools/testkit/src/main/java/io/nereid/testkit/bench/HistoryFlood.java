package io.nereid.testkit.bench;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.ApiException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.HttpClient;
import io.nereid.testkit.load.AccountKeys;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Reads pages of history in an open loop, through the SDK and on a few lasting connections. Half
 * are the states of any shopper, and half lie anywhere in a merchant's credits, so no cache holds
 * them. Owned by its own loop.
 */
final class HistoryFlood {
  private static final int PAGE_SIZE = 50;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Each holds a descriptor. Further reads fail at once. */
  private static final int MAX_OPEN_READS = 2_000;

  /** Each selects a gateway of its own. */
  private static final int CLIENT_COUNT = 64;

  private final EventLoop loop;
  private final List<NetworkClient> clients = new ArrayList<>();
  private final AccountKeys keys;
  private final Shard shard;
  private final int shopperCount;

  /** The lengths of the shard's merchants' credit chains before the load, the busiest first. */
  private final long[] creditCounts;

  private final double meanIntervalNanos;
  private final Violations violations;
  private final Histogram latency = Histograms.create();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private long servedCount;
  private long requestCount;
  private int openCount;
  private boolean isOffering = true;

  /** Reads {@code engine}'s accounts, so it must be idle. {@code client} lends its loop. */
  HistoryFlood(
      NetworkClient client,
      ClientConfig config,
      LoadEngine engine,
      Shard shard,
      BenchReport.Settings settings,
      Violations violations) {
    this.loop = client.getLoop();
    this.keys = engine.getKeys();
    this.shard = shard;
    this.shopperCount = shard.countAccounts(Objects.requireNonNull(settings.shoppers()));
    this.creditCounts =
        IntStream.range(shopperCount, shard.countAccounts(settings.accounts()))
            .mapToLong(it -> engine.getAccounts().getCreditSequence(shard.getAccount(it)))
            .toArray();
    this.meanIntervalNanos = 1e9 * shard.count() / Objects.requireNonNull(settings.historyRate());
    this.violations = violations;
    HttpClient countingClient =
        (url, request, timeout, listener) -> {
          requestCount++;
          return client.getHttpClient().send(url, request, timeout, listener);
        };
    loop.execute(
        () -> {
          while (clients.size() < CLIENT_COUNT) {
            clients.add(
                new NetworkClient(loop, countingClient, config.genesis(), config.topology()));
          }
        });
  }

  /** Reads between two {@code nanoTime}s, and completes after the last read. Thread-safe. */
  CompletableFuture<Void> start(long startTime, long endTime) {
    loop.execute(() -> scheduleRead(startTime, endTime));
    return completion;
  }

  /** Must be called after the completion. */
  void addTo(Tally tally) {
    tally.addLatencies(Tally.Series.FLOOD_READ, latency);
    tally.addCount(Tally.Counter.FLOOD_READS, latency.getTotalCount());
    tally.addCount(Tally.Counter.FLOOD_PAGES, servedCount);
    tally.addCount(Tally.Counter.FLOOD_REQUESTS, requestCount);
  }

  private void scheduleRead(long time, long endTime) {
    if (time - endTime >= 0) {
      isOffering = false;
      completeIfDrained();
      return;
    }
    loop.schedule(
        Duration.ofNanos(Math.max(0, time - loop.nanoTime())),
        () -> {
          long next = time;
          for (; next - loop.nanoTime() <= 0 && next - endTime < 0; next += drawIntervalNanos()) {
            startRead(next);
          }
          scheduleRead(next, endTime);
        });
  }

  private long drawIntervalNanos() {
    return (long) (loop.getRandom().nextExponential() * meanIntervalNanos);
  }

  private void startRead(long dueTime) {
    if (openCount++ >= MAX_OPEN_READS) {
      finishRead(TIMEOUT.toNanos());
      return;
    }
    Futures.observe(
        loop,
        readRandomPage(),
        _ -> {
          servedCount++;
          finishRead(loop.nanoTime() - dueTime);
        },
        failure -> {
          if (!(failure instanceof ApiException)) {
            violations.add("a page of history is invalid: " + failure);
          }
          finishRead(Math.max(TIMEOUT.toNanos(), loop.nanoTime() - dueTime));
        });
  }

  private CompletableFuture<?> readRandomPage() {
    RandomGenerator random = loop.getRandom();
    if (creditCounts.length == 0 || (shopperCount > 0 && random.nextBoolean())) {
      return readPage(random.nextInt(shopperCount), Chain.STATES, 1);
    }
    // Log-uniform, like the merchants' shares of the payments.
    int rank = (int) Math.pow(creditCounts.length + 1.0, random.nextDouble()) - 1;
    long from = 1 + random.nextLong(Math.max(1, creditCounts[rank] - PAGE_SIZE));
    return readPage(shopperCount + rank, Chain.CREDITS, from);
  }

  private CompletableFuture<?> readPage(int ordinal, Chain<?> chain, long from) {
    int account = shard.getAccount(ordinal);
    return clients
        .get(loop.getRandom().nextInt(clients.size()))
        .createReader(ReadCredentials.ofOwner(keys.getZone(account), keys.getSigningKey(account)))
        .readPage(chain, from, PAGE_SIZE, TIMEOUT);
  }

  private void finishRead(long latencyNanos) {
    Histograms.recordNanos(latency, latencyNanos);
    openCount--;
    completeIfDrained();
  }

  private void completeIfDrained() {
    if (!isOffering && openCount == 0) {
      completion.complete(null);
    }
  }
}
