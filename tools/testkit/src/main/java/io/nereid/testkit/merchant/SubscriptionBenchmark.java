package io.nereid.testkit.merchant;

import io.nereid.client.Connection;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.GrantClient;
import io.nereid.client.wallet.Payment;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.calls.CallFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Measures how long one merchant server takes to bill subscribers who are all due at once. */
public final class SubscriptionBenchmark {
  private static final long PRICE = 10;
  private static final Duration PERIOD = Duration.ofDays(30);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_OPEN_ENROLLMENTS = 256;
  private static final int MAX_HOLD_SAMPLES = 101;

  /**
   * Each time runs from the start of the period to a shop's commit of the event.
   *
   * @param enrollmentRate mandates a second that were logged and then posted to the server
   * @param listSeconds to page through the list of all these payments
   * @param holds the median of each request for a hold afterwards
   */
  public record Report(
      int count,
      double enrollmentRate,
      double halfSeconds,
      double p90Seconds,
      double lastSeconds,
      double serverCpuSeconds,
      long peakMemoryMib,
      double listSeconds,
      HoldMillis holds) {
    public String toText() {
      return """
          Enrolled %.0f subscribers a second.
          Billed half after %.1f s, 90%% after %.1f s and all after %.1f s, with %.0f s of the server's CPU and a peak RSS of %d MiB.
          Listed their payments in %.1f s.
          A hold took %.0f ms to authorize, %.0f ms to capture and %.0f ms to void.
          Each of %d subscribers was charged once."""
          .formatted(
              enrollmentRate,
              halfSeconds,
              p90Seconds,
              lastSeconds,
              serverCpuSeconds,
              peakMemoryMib,
              listSeconds,
              holds.authorize,
              holds.capture,
              holds.release,
              count);
    }
  }

  public record HoldMillis(double authorize, double capture, double release) {}

  private final CallFixture fixture;
  private final CallFixture.Account merchant;
  private final List<SigningKey> keys;
  private final int zoneCount;
  private final AtomicLongArray commitMillis;
  private final Semaphore commits = new Semaphore(0);

  private SubscriptionBenchmark(CallFixture fixture, int count, int zoneCount) {
    this.fixture = fixture;
    this.merchant = fixture.createAccount("merchant", 0);
    SecureRandom random = new SecureRandom();
    this.keys =
        IntStream.range(0, count).parallel().mapToObj(_ -> SigningKey.generate(random)).toList();
    this.zoneCount = zoneCount;
    this.commitMillis = new AtomicLongArray(count);
  }

  /**
   * The mandates start {@code leadTime} after the enrollment does. Throws if that is too short, or
   * unless each subscriber is charged exactly once.
   */
  public static Report run(
      int count,
      Duration leadTime,
      BenchTarget target,
      Path directory,
      Path launcher,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    Ranges.require("--subscribers", count, 1, 10_000_000);
    try (CallFixture fixture = new CallFixture(target, directory);
        NettyEventLoop loop =
            NettyEventLoop.start(
                "load-balancer", 1, failure -> progress.accept(failure.toString()))) {
      SubscriptionBenchmark benchmark =
          new SubscriptionBenchmark(fixture, count, target.getZoneCount());
      progress.accept("Funding the subscribers");
      fixture.fundChannels(List.of());
      fixture.payAll(
          count, index -> new Payment(benchmark.getChannel(index), 2 * PRICE, "funding"));
      try (MerchantSite site =
          new MerchantSite(
              loop,
              launcher,
              directory,
              new WalletDirectory(benchmark.merchant.directory()),
              benchmark::recordCommit)) {
        site.startServer(0);
        progress.accept("Enrolling");
        long startMillis = System.currentTimeMillis();
        long dueMillis = startMillis + leadTime.toMillis();
        benchmark.enrollSubscribers(site, loop, dueMillis);
        long enrollmentMillis = System.currentTimeMillis() - startMillis;
        VerificationException.require(
            enrollmentMillis < leadTime.toMillis(),
            "the enrollment took %s ms, which is above --lead-time",
            enrollmentMillis);
        progress.accept("Enrolled in " + enrollmentMillis + " ms; waiting for the period");
        Thread.sleep(leadTime.toMillis() - enrollmentMillis);
        return benchmark.measureBilling(site, loop, dueMillis, count * 1e3 / enrollmentMillis);
      }
    }
  }

  private void enrollSubscribers(MerchantSite site, NettyEventLoop loop, long dueMillis)
      throws InterruptedException {
    JsonCalls calls = new JsonCalls(loop, new NettyHttpClient(loop, null));
    Connection connection = fixture.getConnection();
    Semaphore slots = new Semaphore(MAX_OPEN_ENROLLMENTS);
    CompletableFuture<Void> failure = new CompletableFuture<>();
    for (int index = 0; index < keys.size(); index++) {
      slots.acquire();
      failure.getNow(null);
      // The zone would allow a second charge, so the count of credits tests the server.
      Limits limits = new Limits(PRICE, 2 * PRICE, PERIOD.toMillis());
      GrantChain mandate =
          signGrant(index, 1, Grant.Kind.MANDATE, dueMillis, limits, PERIOD.multipliedBy(12));
      Map<String, String> headers = Map.of("idempotency-key", mandate.terms().label());
      int shopIndex = index;
      var _ =
          connection
              .submit(() -> new GrantClient(connection.getNetwork()).logGrant(mandate, TIMEOUT))
              .thenComposeAsync(
                  evidence -> {
                    Object body =
                        Map.of(
                            "mandate",
                            evidence,
                            "amount",
                            PRICE,
                            "period_seconds",
                            PERIOD.toSeconds());
                    return calls.post(
                        site.shopUrls,
                        shopIndex,
                        "/v1/subscriptions",
                        headers,
                        new Bytes(Json.encode(body)));
                  },
                  loop)
              .whenComplete(
                  (_, cause) -> {
                    if (cause != null) {
                      failure.completeExceptionally(cause);
                    }
                    slots.release();
                  });
    }
    slots.acquire(MAX_OPEN_ENROLLMENTS);
    failure.getNow(null);
  }

  private GrantChain signGrant(
      int index, long number, Grant.Kind kind, long startMillis, Limits limits, Duration lifetime) {
    Address payee = merchant.signer().address();
    Grant.Terms terms =
        new Grant.Terms(
            merchant.signer().networkId(),
            getChannel(index),
            number,
            kind,
            payee.key(),
            payee,
            null,
            startMillis + TIMEOUT.toMillis(),
            startMillis,
            startMillis + lifetime.toMillis(),
            limits,
            CallFixture.formatReference(index));
    return new GrantChain(terms.sign(keys.get(index)), null);
  }

  private Report measureBilling(
      MerchantSite site, NettyEventLoop loop, long dueMillis, double enrollmentRate)
      throws InterruptedException {
    int count = keys.size();
    Duration priorCpuTime = site.readCpuTime(0);
    for (int index = 0; index < count; index++) {
      VerificationException.require(
          commits.tryAcquire(TIMEOUT.toSeconds(), TimeUnit.SECONDS),
          "the charges stopped at %s of %s",
          index,
          count);
    }
    Duration cpuTime = site.readCpuTime(0).minus(priorCpuTime);
    long creditCount = fixture.createViewer(merchant).getView().creditSequence();
    long rowCount = site.shopDatabase.call(sql -> sql.queryLong("SELECT COUNT(*) FROM orders"));
    VerificationException.require(
        creditCount == count && rowCount == count,
        "the merchant has %s credits and the shops %s rows, expected %s",
        creditCount,
        rowCount,
        count);
    double[] seconds =
        IntStream.range(0, count)
            .mapToDouble(index -> (commitMillis.get(index) - dueMillis) / 1e3)
            .sorted()
            .toArray();
    return new Report(
        count,
        enrollmentRate,
        seconds[count / 2],
        seconds[(int) (count * 0.9)],
        seconds[count - 1],
        cpuTime.toMillis() / 1e3,
        site.readPeakMemoryMib(0),
        measureList(site, loop),
        measureHolds(site, loop));
  }

  /** Returns the seconds that an accountant takes to read every page, which must add up. */
  private double measureList(MerchantSite site, NettyEventLoop loop) {
    JsonCalls calls = new JsonCalls(loop, new NettyHttpClient(loop, null));
    long startNanos = System.nanoTime();
    long total = 0;
    for (String after = "0"; !after.isEmpty(); ) {
      HttpRequest request =
          site.createRead(
              "/v1/payments",
              Map.of("from", "1970-01-01", "to", "9999-12-31", "limit", "1000", "after", after));
      JsonNode page = callServer(site, calls, request);
      total +=
          page.get("entries").valueStream().mapToLong(entry -> entry.get("amount").asLong()).sum();
      after = page.path("next_after").asString("");
    }
    VerificationException.require(total == PRICE * keys.size(), "the list adds up to %s", total);
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private HoldMillis measureHolds(MerchantSite site, NettyEventLoop loop) {
    JsonCalls calls = new JsonCalls(loop, new NettyHttpClient(loop, null));
    Connection connection = fixture.getConnection();
    int count = Math.min(MAX_HOLD_SAMPLES, keys.size());
    double[][] millis = new double[3][count];
    for (int index = 0; index < count; index++) {
      GrantChain hold =
          signGrant(
              index,
              2,
              Grant.Kind.HOLD,
              System.currentTimeMillis() - 10_000,
              new Limits(PRICE, PRICE, 0),
              Duration.ofHours(1));
      GrantEvidence evidence =
          connection.await(() -> new GrantClient(connection.getNetwork()).logGrant(hold, TIMEOUT));
      String id = hold.terms().label();
      List<HttpRequest> requests =
          List.of(
              site.createPost(
                  "/v1/holds",
                  id,
                  Map.of("hold", evidence, "amount", PRICE, "valid_for_seconds", 60)),
              site.createPost("/v1/holds/" + id + "/captures", "fare", Map.of("amount", 1)),
              site.createPost("/v1/holds/" + id + "/void", id, Map.of()));
      for (int step = 0; step < requests.size(); step++) {
        long startNanos = System.nanoTime();
        String status = callServer(site, calls, requests.get(step)).get("status").asString();
        millis[step][index] = (System.nanoTime() - startNanos) / 1e6;
        VerificationException.require(
            status.equals(List.of("active", "final", "voided").get(step)),
            "%s is %s",
            requests.get(step).path(),
            status);
      }
    }
    Stream.of(millis).forEach(Arrays::sort);
    return new HoldMillis(millis[0][count / 2], millis[1][count / 2], millis[2][count / 2]);
  }

  private static JsonNode callServer(MerchantSite site, JsonCalls calls, HttpRequest request) {
    Bytes body =
        CompletableFuture.completedFuture(request)
            .thenComposeAsync(it -> calls.send(List.of(site.getServerUrl(0)), 0, it), calls.loop())
            .join();
    return Json.MAPPER.readTree(body.array());
  }

  private Address getChannel(int index) {
    return new Address(index % zoneCount, keys.get(index).getPublicKey());
  }

  private void recordCommit(String reference) {
    if (commitMillis.compareAndSet(
        CallFixture.parseReference(reference), 0, System.currentTimeMillis())) {
      commits.release();
    }
  }
}
