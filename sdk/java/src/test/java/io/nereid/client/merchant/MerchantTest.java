package io.nereid.client.merchant;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import io.nereid.client.ChannelViewer;
import io.nereid.client.TestWallet;
import io.nereid.client.rpc.Chain;
import io.nereid.client.store.ReceivedCredits;
import io.nereid.client.store.StoredCredits;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.Balance;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

class MerchantTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(5);
  private final Simulation simulation = cluster.getSimulation();
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);
  private final TestWallet shop = new TestWallet(cluster, 1).fund(50_000);
  private long storedSequence;

  @Test
  void scannedInvoiceIsPaidOnceAndNotAfterExpiry() throws Exception {
    Invoice invoice =
        shop.getSigner().signInvoice(700, "order-1", "Two teas", getTime().plusSeconds(5));
    Invoice unpaid = shop.getSigner().signInvoice(800, "order-2", "", getTime().plusSeconds(5));
    Invoice scanned = Invoice.parseUri(scanQrCode(invoice));

    assertThat(alice.join(alice.getCore().payInvoice(scanned, TIMEOUT)).status())
        .isEqualTo(Status.FINAL);
    simulation.runFor(Duration.ofSeconds(6));
    TestWallet restored = alice.restoreFromKey();
    assertThat(restored.join(restored.getCore().payInvoice(scanned, TIMEOUT)).duplicate()).isTrue();
    assertThat(alice.join(alice.getCore().payInvoice(unpaid, TIMEOUT)).reason())
        .isEqualTo(AbandonReason.INVOICE_EXPIRED);
    assertThatThrownBy(
            () ->
                alice
                    .getCore()
                    .payInvoice(new Invoice(unpaid.terms(), invoice.signature()), TIMEOUT))
        .isInstanceOf(VerificationException.class);
    assertThat(shop.getViewer().findByReference(Chain.CREDITS, "order-1", 10)).hasSize(1);
    assertThat(alice.getBalance()).isEqualTo(9_300);
  }

  @Test
  void refundsNeverExceedPaymentAcrossCopies() {
    Receipt receipt = alice.pay(shop, 1_000, "order").toReceipt().orElseThrow();
    TestWallet copy = shop.restoreFromKey();
    List<CompletableFuture<PaymentResult>> started = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      started.add(shop.getCore().refund(receipt, 300, "a" + i, TIMEOUT));
      started.add(copy.getCore().refund(receipt, 300, "b" + i, TIMEOUT));
    }

    List<PaymentResult> results = shop.joinAll(started);
    assertThat(results).filteredOn(result -> result.status() == Status.FINAL).hasSize(3);
    assertThat(results)
        .filteredOn(result -> result.reason() == AbandonReason.REFUND_EXCEEDS_PAYMENT)
        .hasSize(5);

    TestWallet restored = shop.restoreFromKey();
    assertThat(restored.join(restored.getCore().refund(receipt, 101, "c", TIMEOUT)).reason())
        .isEqualTo(AbandonReason.REFUND_EXCEEDS_PAYMENT);
    assertThat(restored.join(restored.getCore().refund(receipt, 100, "c", TIMEOUT)).status())
        .isEqualTo(Status.FINAL);
    assertThat(shop.join(shop.getCore().refund(receipt, 100, "c", TIMEOUT)).duplicate()).isTrue();
    assertThat(alice.getBalance()).isEqualTo(10_000);
    assertThatThrownBy(
            () -> shop.startPayment(alice, 1, "refund:" + receipt.debit().transfer().id() + ":d"))
        .hasMessageContaining("reserved");
  }

  @Test
  void statementReconcilesWithinItsRange() {
    alice.pay(shop, 100, "before");
    shop.pay(alice, 30, "before");
    simulation.runFor(Duration.ofSeconds(1));
    Instant from = getTime();
    Receipt receipt = alice.pay(shop, 500, "=SUM(A1:A9)").toReceipt().orElseThrow();
    shop.join(shop.getCore().refund(receipt, 200, "cup", TIMEOUT));
    alice.pay(shop, 7, "00123");
    simulation.runFor(Duration.ofSeconds(1));
    Instant to = getTime();
    alice.pay(shop, 9, "after");
    simulation.runFor(Duration.ofSeconds(1));
    ChannelViewer viewer = shop.getViewer();

    StringWriter csv = new StringWriter();
    Statement.write(viewer, from, to, new CsvStatementSink(csv, viewer.getAmounts()));
    StringWriter json = new StringWriter();
    Statement.write(viewer.withWatchtowers(), Instant.EPOCH, null, new JsonStatementSink(json));

    assertThat(
            csv.toString()
                .lines()
                .skip(1)
                .map(line -> line.split(",", -1))
                .map(
                    cells ->
                        String.join(
                            " ", cells[1], cells[5].replaceAll(":.{64}", ""), cells[7], cells[8])))
        .containsExactly(
            "opening_balance   500.70",
            "payment_received '=SUM(A1:A9) 5.00 505.70",
            "refund_sent refund:cup -2.00 503.70",
            "payment_received '00123 0.07 503.77",
            "closing_balance   503.77");
    JsonNode document = Json.MAPPER.readTree(json.toString());
    assertThat(document.at("/rows/3/reference").asString()).isEqualTo("=SUM(A1:A9)");
    assertThat(document.at("/rows").size()).isEqualTo(7);
    assertThat(document.at("/closing/balance").asString())
        .isEqualTo(Long.toString(shop.getBalance()));
  }

  /** When the transfers that are in flight at the power loss reach the zone. */
  enum Arrival {
    BEFORE_RESTART,
    DURING_RESTART,
    AFTER_PLAN,
    NEVER
  }

  @ParameterizedTest
  @EnumSource
  void payoutsResumeAfterPowerLoss(Arrival arrival) {
    List<PayoutRow> rows =
        IntStream.range(0, 1_000)
            .mapToObj(i -> new PayoutRow(i + 2, new Payment(alice.getAddress(), 2, "row" + i)))
            .toList();
    int[] finished = new int[1];
    PayoutPlan firstPlan = shop.join(PayoutPlan.compute(shop.getCore(), rows, TIMEOUT));
    PayoutRun.start(shop.getCore(), rows, firstPlan, TIMEOUT, count -> finished[0] = count);
    simulation.runUntil(() -> finished[0] > 100, TIMEOUT);
    if (arrival == Arrival.AFTER_PLAN || arrival == Arrival.NEVER) {
      Duration delay = arrival == Arrival.NEVER ? Duration.ofDays(1) : Duration.ofMillis(500);
      setRequestConditions(NetworkConditions.RELIABLE.withDelay(delay, delay));
      simulation.runFor(Duration.ofMillis(100));
    }
    shop.getHost().losePower();
    setRequestConditions(NetworkConditions.RELIABLE);
    simulation.runFor(Duration.ofSeconds(arrival == Arrival.BEFORE_RESTART ? 1 : 0));
    shop.getHost().start();
    Balance stored = shop.getCore().getStoredBalance();

    PayoutPlan plan = shop.join(PayoutPlan.compute(shop.getCore(), rows, TIMEOUT));
    long paidCount = plan.alreadyPaidCount();
    if (arrival == Arrival.AFTER_PLAN) {
      simulation.runFor(Duration.ofSeconds(1));
      paidCount = (alice.getBalance() - 10_000) / 2;
      assertThat(paidCount).isGreaterThan(plan.alreadyPaidCount());
    } else if (arrival == Arrival.NEVER) {
      assertThat(shop.getCore().listUnresolvedPayments()).isNotEmpty();
    }
    List<PayoutRun.RowResult> results =
        shop.join(PayoutRun.start(shop.getCore(), rows, plan, TIMEOUT, _ -> {}));

    assertThat(plan.alreadyPaidCount()).isBetween(101, 999);
    assertThat(results).hasSize(1_000).allMatch(result -> result.status() == Status.FINAL);
    long duplicateCount = results.stream().filter(PayoutRun.RowResult::duplicate).count();
    assertThat(results.stream().limit(duplicateCount)).allMatch(PayoutRun.RowResult::duplicate);
    // A transfer that both runs send belongs to either.
    assertThat(duplicateCount)
        .isBetween(
            paidCount,
            arrival == Arrival.DURING_RESTART
                ? stored.sequence() + stored.inFlightCount()
                : paidCount);
    assertThat(alice.getBalance()).isEqualTo(12_000);

    List<PayoutRow> edited =
        List.of(
            new PayoutRow(2, new Payment(alice.getAddress(), 3, "row0")),
            new PayoutRow(3, new Payment(alice.getAddress(), 48_001, "new")));
    assertThat(shop.join(PayoutPlan.compute(shop.getCore(), edited, TIMEOUT)).problems())
        .containsExactly(
            "line 2: reference 'row0' was already paid with 0.02 EUR, not 0.03 EUR",
            "the unpaid rows need 480.01 EUR, but the balance is 480.00 EUR");
  }

  private void setRequestConditions(NetworkConditions conditions) {
    simulation
        .listHosts()
        .forEach(host -> simulation.getNetwork().setConditions(shop.getHost(), host, conditions));
  }

  @Test
  void webhooksRetryResumeAndReplay() {
    WebhookSecret secret = WebhookSecret.generate(simulation.getRandom());
    List<Long> accepted = new ArrayList<>();
    int[] requestCount = new int[1];
    startEndpoint(
        request -> {
          Map<String, String> headers = request.headers();
          WebhookEvent event =
              WebhookSecret.parse(secret.encode())
                  .verify(
                      headers.get("webhook-id"),
                      headers.get("webhook-timestamp"),
                      "v1,b3RoZXI= " + headers.get("webhook-signature"),
                      request.body().array(),
                      getTime());
          assertThat(storedSequence).isGreaterThanOrEqualTo(event.data().sequence());
          boolean accept = ++requestCount[0] % 3 != 1;
          if (accept) {
            accepted.add(event.data().sequence());
          }
          return accept;
        });
    WebhookEndpoint endpoint = new WebhookEndpoint(URI.create("http://merchant/hooks"), secret, 1);
    createForwarder(endpoint).run(shop.getHost().getDisk().openDirectory("listen"), null);
    alice.joinAll(alice.startPayments(shop, "a", 3));
    simulation.runFor(Duration.ofSeconds(5));
    shop.getHost().losePower();
    alice.joinAll(alice.startPayments(shop, "b", 2));
    shop.getHost().start();
    createForwarder(endpoint).run(shop.getHost().getDisk().openDirectory("listen"), null);
    simulation.runFor(Duration.ofSeconds(5));
    shop.join(createForwarder(endpoint).replay(2, 3));

    assertThat(accepted).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 2L, 3L);
    byte[] body = {'{', '}'};
    long now = getTime().getEpochSecond();
    assertThatThrownBy(
            () ->
                secret.verify(
                    "other", Long.toString(now), secret.sign("id", now, body), body, getTime()))
        .hasMessageContaining("invalid signature");
    assertThatThrownBy(
            () -> secret.verify("id", "1000", secret.sign("id", 1_000, body), body, getTime()))
        .hasMessageContaining("webhook-timestamp");
  }

  @Test
  void rejectedWebhookBlocksNothingAndSurvivesPowerLoss() {
    List<Long> accepted = new ArrayList<>();
    long[] rejectedSequence = {2};
    WebhookEndpoint endpoint = startEndpoint(accepted, rejectedSequence, 1);
    alice.pay(shop, 1, "order\0");
    alice.joinAll(alice.startPayments(shop, "a", 2));

    createForwarder(endpoint).run(shop.getHost().getDisk().openDirectory("listen"), null);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(accepted).containsExactly(1L, 3L, 4L);
    assertThatThrownBy(() -> shop.join(createForwarder(endpoint).limitRejections(1).replay(2, 2)))
        .hasMessage("credit 2: the endpoint answered 500");

    shop.getHost().losePower();
    shop.getHost().start();
    rejectedSequence[0] = 0;
    Disk directory = shop.getHost().getDisk().openDirectory("listen");
    createForwarder(endpoint).run(directory, null);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(accepted).containsExactly(1L, 3L, 4L, 2L);
    assertThat(directory.openDirectory("dead-letters").listFiles()).isEmpty();
  }

  @Test
  void batchedWebhooksPassARejectedEvent() {
    List<List<Long>> accepted = new ArrayList<>();
    startEndpoint(
        request -> {
          List<Long> sequences =
              Json.MAPPER
                  .readTree(request.body().array())
                  .get("events")
                  .valueStream()
                  .map(event -> event.at("/data/sequence").asLong())
                  .toList();
          return !sequences.contains(2L) && accepted.add(sequences);
        });
    alice.joinAll(alice.startPayments(shop, "a", 7));
    WebhookSecret secret = WebhookSecret.generate(simulation.getRandom());
    Disk directory = shop.getHost().getDisk().openDirectory("listen");

    createForwarder(new WebhookEndpoint(URI.create("http://merchant/hooks"), secret, 1, 4))
        .run(directory, null);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(accepted).anyMatch(batch -> batch.size() > 1).allMatch(batch -> batch.size() <= 4);
    assertThat(accepted.stream().flatMap(List::stream)).containsExactly(1L, 3L, 4L, 5L, 6L, 7L, 8L);
    assertThat(directory.openDirectory("dead-letters").listFiles()).containsExactly("2");
  }

  @Test
  void statementAndSummaryIncludeExitPayout() {
    alice.pay(shop, 100, "order");
    shop.pay(alice, 30, "change");
    simulation.runFor(Duration.ofSeconds(2));
    Instant beforeExit = getTime().minusSeconds(1);
    shop.join(shop.getCore().exit(TIMEOUT));
    shop.waitForExitPhase(ExitView.Phase.PAID);

    for (ChannelViewer viewer : List.of(shop.getViewer(), shop.getViewer().withWatchtowers())) {
      StringWriter csv = new StringWriter();
      Statement.Sink sink = new CsvStatementSink(csv, viewer.getAmounts());
      Statement.Summary before = Statement.write(viewer, Instant.EPOCH, beforeExit, sink);
      Statement.Summary during = Statement.write(viewer, beforeExit, getTime(), sink);
      Statement.Summary after = Statement.write(viewer, getTime(), null, sink);

      assertThat(before.closing().balance()).isEqualTo(Int128.of(50_070));
      assertThat(during.heading().opening()).isEqualTo(before.closing());
      assertThat(after.heading().opening()).isEqualTo(during.closing()).isEqualTo(after.closing());
      assertThat(after.closing().balance()).isEqualTo(Int128.ZERO);
      assertThat(csv.toString()).containsOnlyOnce("exit_payout").contains(",-500.70,0.00,");
    }

    LocalDate today = LocalDate.ofInstant(getTime(), ZoneOffset.UTC);
    assertThat(
            DailySummary.listDays(
                shop.getViewer(), today.minusDays(1), today.plusDays(1), ZoneOffset.UTC))
        .map(
            day ->
                List.of(
                        day.creditCount(),
                        day.debitCount(),
                        day.received(),
                        day.deposited(),
                        day.sent(),
                        day.exitPayouts(),
                        day.closing().balance())
                    .toString())
        .containsExactly(
            "[0, 0, 0, 0, 0, 0, 0]", "[2, 1, 100, 50000, 30, 50070, 0]", "[0, 0, 0, 0, 0, 0, 0]");
  }

  @Test
  void concurrentWebhooksResumeAtFirstRejectedEvent() {
    List<Long> accepted = new ArrayList<>();
    long[] rejectedSequence = {3};
    WebhookEndpoint endpoint = startEndpoint(accepted, rejectedSequence, 4);
    alice.joinAll(alice.startPayments(shop, "a", 9));

    createForwarder(endpoint).run(shop.getHost().getDisk().openDirectory("listen"), null);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(accepted).containsExactlyInAnyOrder(1L, 2L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);

    shop.getHost().losePower();
    shop.getHost().start();
    accepted.clear();
    rejectedSequence[0] = 0;
    createForwarder(endpoint).run(shop.getHost().getDisk().openDirectory("listen"), null);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(accepted).containsExactlyInAnyOrder(3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
  }

  @Test
  void subscriptionCatchesUpAcrossLeaderChangeAndSavesItsCredits(@TempDir Path directory) {
    alice.joinAll(alice.startPayments(shop, "a", 4_200));
    ReceivedCredits files =
        new ReceivedCredits(directory.resolve("received"), shop.getAddress(), shop);
    ChannelViewer viewer = shop.getViewer().withCreditStore(files::saveCredits);
    ChannelViewer.Subscription<CreditRecord> subscription = viewer.subscribe(Chain.CREDITS, 1);

    List<Long> sequences = new ArrayList<>();
    for (int poll = 1; sequences.size() < 4_201; poll++) {
      subscription.poll(TIMEOUT).forEach(credit -> sequences.add(credit.getCreditSequence()));
      assertThat(files.listBackups().getLast().evidence().credit().getCreditSequence())
          .isEqualTo(sequences.getLast());

      if (poll == 2) {
        simulation.getHost(cluster.waitForLeader(1)).crash();
      }
    }
    // A replay of earlier credits must not replace the saved one.
    viewer.subscribe(Chain.CREDITS, 1).poll(TIMEOUT);

    assertThat(sequences).isEqualTo(LongStream.rangeClosed(1, 4_201).boxed().toList());
    shop.join(shop.getCore().importEvidence(files.listBackups().getLast(), TIMEOUT));
    assertThat(shop.getCore().getStoredBalance().balance()).isEqualTo(54_200);
  }

  @Test
  void savedCreditsArePrunedToWhatAnExitNeeds(@TempDir Path directory) {
    ReceivedCredits files =
        new ReceivedCredits(directory.resolve("received"), shop.getAddress(), shop);
    ChannelViewer.Subscription<CreditRecord> subscription =
        shop.getViewer().withCreditStore(files::saveCredits).subscribe(Chain.CREDITS, 2);
    for (int i = 0; i < 80; i++) {
      alice.pay(shop, 1, "order-" + i);
      subscription.poll(TIMEOUT);
      simulation.runFor(Duration.ofMillis(100));
    }

    List<Long> sequences =
        files.listBackups().stream()
            .flatMap(backup -> backup.listAllCredits().stream())
            .map(CreditRecord::getCreditSequence)
            .toList();
    assertThat(sequences)
        .hasSizeLessThan(64)
        .isEqualTo(LongStream.rangeClosed(sequences.getFirst(), 81).boxed().toList());
    long booksHeight =
        shop.getNetwork().getVerifier().findHead().orElseThrow().getZone(1).booksHeight();
    assertThat(StoredCredits.getHeight(files.listBackups().getFirst().evidence().credit()))
        .isLessThanOrEqualTo(booksHeight);
  }

  private WebhookEndpoint startEndpoint(
      List<Long> accepted, long[] rejectedSequence, int concurrency) {
    startEndpoint(
        request -> {
          long sequence = Json.decode(request.body().array(), WebhookEvent.class).data().sequence();
          boolean accept = sequence != rejectedSequence[0];
          if (accept) {
            accepted.add(sequence);
          }
          return accept;
        });
    return new WebhookEndpoint(
        URI.create("http://merchant/hooks"),
        WebhookSecret.generate(simulation.getRandom()),
        concurrency);
  }

  private void startEndpoint(Predicate<HttpRequest> isAccepted) {
    simulation.addNode(
        new Topology.Node(NodeId.ofWatchtower(99), "merchant", 1, "http://merchant"),
        env ->
            env.router()
                .addRoute(
                    "POST",
                    "/hooks",
                    (exchange, _) -> {
                      exchange.respond(
                          isAccepted.test(exchange.getRequest()) ? 204 : 500,
                          Map.of(),
                          new byte[0]);
                    }));
  }

  private WebhookForwarder createForwarder(WebhookEndpoint endpoint) {
    return new WebhookForwarder(
        shop.getNetwork(),
        shop.getSigner().toCredentials(),
        shop.getExternalHttpClient(),
        endpoint,
        credits -> storedSequence = credits.getLast().getCreditSequence(),
        new WebhookForwarder.Listener() {
          @Override
          public void onDelivered(WebhookEvent event) {}

          @Override
          public void onRetry(String failure) {}
        });
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(cluster.getClientHost().getLoop().currentTimeMillis());
  }

  private static String scanQrCode(Invoice invoice) throws Exception {
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    new QrCode(invoice).writePng(png);
    BufferedImage image = ImageIO.read(new ByteArrayInputStream(png.toByteArray()));
    int size = image.getWidth();
    RGBLuminanceSource pixels =
        new RGBLuminanceSource(size, size, image.getRGB(0, 0, size, size, null, 0, size));
    return new QRCodeReader()
        .decode(
            new BinaryBitmap(new HybridBinarizer(pixels)),
            Map.of(DecodeHintType.PURE_BARCODE, true))
        .getText();
  }
}
