package io.nereid.testkit.calls;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Wallet;
import io.nereid.client.merchant.DailySummary;
import io.nereid.client.rpc.Chain;
import io.nereid.cluster.operator.AuditClient;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.core.Address;
import io.nereid.testkit.calls.CallFixture.Account;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/** The Java SDK in a JVM that has made payments already. Every answer is verified. */
final class SdkCalls {
  private static final int SAMPLE_COUNT = 101;

  private final CallFixture fixture;
  private final CallTimer timer;

  SdkCalls(CallFixture fixture, CallTimer timer) {
    this.fixture = fixture;
    this.timer = timer;
  }

  /** {@code paymentCount} is the length of the state chain of {@code payer}. */
  void timePayment(Account payer, int paymentCount, Address recipient) {
    try (Wallet wallet = payer.openWallet()) {
      timeCall(
          "pay",
          paymentCount,
          SAMPLE_COUNT,
          index -> CallFixture.requireFinal(wallet.pay(recipient, 1, "sdk-" + index)));
    }
  }

  void timeAudit() {
    AuditVerifier verifier = new AuditVerifier(fixture.getCluster().getClientConfig().genesis());
    AuditClient client =
        fixture.connection.call(() -> new AuditClient(fixture.connection.getNetwork()));
    timeCall(
        "audit",
        0,
        SAMPLE_COUNT,
        _ ->
            verifier.verify(
                fixture.connection.await(() -> client.fetchNewest(CallFixture.TIMEOUT))));
  }

  /** Each sample reads other entries, so none finds them cached by the one before. */
  void timeSpreadPage(Account merchant) {
    ChannelViewer viewer = fixture.createViewer(merchant);
    timeCall(
        "history page, one entry a block",
        merchant.creditCount(),
        Math.min(5, merchant.creditCount() / CallBenchmark.PAGE_SIZE),
        index -> readPage(viewer, 1 + index * CallBenchmark.PAGE_SIZE));
  }

  void timeReads(Account merchant) {
    ChannelViewer viewer = fixture.createViewer(merchant);
    int size = merchant.creditCount();
    RandomGenerator random = new SplittableRandom();
    timeCall(
        "balance",
        size,
        SAMPLE_COUNT,
        _ -> CallTimer.requireEqual("balance", viewer.getBalance().balance(), size));
    timeCall("exit evidence", size, SAMPLE_COUNT, _ -> viewer.getEvidence());
    timeCall(
        "history page",
        size,
        SAMPLE_COUNT,
        _ -> readPage(viewer, random.nextInt(1, size - CallBenchmark.PAGE_SIZE)));
    timeCall(
        "lookup by reference",
        size,
        SAMPLE_COUNT,
        _ -> {
          String reference = CallFixture.formatReference(random.nextInt(size));
          CallTimer.requireEqual(
              "the match count", viewer.findByReference(Chain.CREDITS, reference, 1).size(), 1);
        });
    int eventCount = size / CallBenchmark.SIZE_RATIO;
    timeCall(
        "stream catch-up",
        eventCount,
        1,
        _ -> {
          try (var subscription = viewer.subscribe(Chain.CREDITS, size - eventCount + 1L)) {
            while (subscription.getCursor() <= size) {
              subscription.poll(CallFixture.TIMEOUT);
            }
          }
        });
  }

  void timeSummaryAndRevocation(Account merchant) {
    ChannelViewer viewer = fixture.createViewer(merchant);
    int size = merchant.creditCount();
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    timeCall(
        "summary of a year",
        size,
        SAMPLE_COUNT,
        _ ->
            CallTimer.requireEqual(
                "the credit count",
                DailySummary.listDays(
                        viewer,
                        today.minusDays(CallBenchmark.SUMMARY_DAYS - 1L),
                        today,
                        ZoneOffset.UTC)
                    .stream()
                    .mapToLong(DailySummary::creditCount)
                    .sum(),
                size));
    timeCall(
        "revoke a delegate",
        size,
        SAMPLE_COUNT,
        index -> {
          Revocation revocation =
              merchant
                  .signer()
                  .signRevocation(CallFixture.deriveAddress(CallFixture.ZONE, index).key());
          fixture.connection.await(
              () ->
                  fixture.connection.getNetwork().revokeDelegate(revocation, CallFixture.TIMEOUT));
        });
  }

  private void timeCall(String call, int size, int sampleCount, IntConsumer operation) {
    timer.timeCall(call, Timing.Interface.SDK, size, sampleCount, operation);
  }

  private static void readPage(ChannelViewer viewer, int from) {
    viewer
        .iterate(Chain.CREDITS, from, from + CallBenchmark.PAGE_SIZE - 1L)
        .forEachRemaining(_ -> {});
  }
}
