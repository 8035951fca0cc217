package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.SplitReceipt;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Invoices that pay a seller, a platform and the operator in three zones, on real processes. */
@Timeout(300)
class MerchantSplitIT {
  @TempDir private static Path clusterDirectory;
  private static LocalCluster cluster;

  @TempDir private Path directory;
  private MerchantFixture shop;
  private Wallet alice;
  private Wallet platform;
  private Wallet operator;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            clusterDirectory,
            ClusterOptions.ofZones(3)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(1_000));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createShop() throws IOException {
    shop =
        new MerchantFixture(cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")));
    shop.startServer(shop.wallet, shop.database, MerchantConfig.AutoRefund.WRONG_AMOUNT);
    alice = shop.createPayer("alice", 1);
    platform = shop.createPayer("platform", 1);
    operator = shop.createPayer("operator", 2);
  }

  @AfterEach
  void closeShop() {
    shop.close();
  }

  @Test
  void onlyTheWholeSplitPaysTheInvoiceAndEachRecipientRefundsItsPart() {
    JsonNode invoice = createInvoice("order", 70);
    assertThat(createInvoice("order", 70)).isEqualTo(invoice);
    assertThat(joinFields(createInvoice("order", 71), "/code")).isEqualTo("conflict");
    assertThat(joinFields(createInvoice("other", 970), "/code")).isEqualTo("malformed");
    shop.pay(shop.createPayer("without shares"), 900, "order");
    shop.pay(shop.createPayer("total"), 1_000, "order");
    shop.createPayer("other shares")
        .payAsync(
            new Payment(
                shop.signer.address(),
                901,
                "order",
                List.of(new Split.Part(alice.getAddress(), 1))))
        .join();
    shop.waitForWebhooks("payment_wrong_amount", 3);

    SplitReceipt proof =
        alice.pay(Invoice.parseUri(invoice.get("uri").asString())).toSplitReceipt().orElseThrow();

    String hash = proof.split().computeHash().toString();
    JsonNode event = shop.waitForWebhooks("invoice_paid", 1).getFirst();
    assertThat(
            Stream.of(
                    "/invoice/amount",
                    "/payment/amount",
                    "/invoice/split_hash",
                    "/payment/split/hash")
                .map(field -> joinFields(event, field)))
        .containsExactly("1000", "900", hash, hash);
    assertThat(listGains()).containsExactly(-1_000L + 1, 70L, 30L);
    Map<String, Object> refund =
        Map.of("payment_sequence", event.at("/payment/sequence").asString(), "amount", 900);
    shop.post("/v1/refunds", "return", refund);
    shop.waitForWebhooks("refund_final", 4);
    for (Wallet recipient : List.of(platform, operator)) {
      Receipt part = recipient.getViewer().getEvidence().credit().toReceipt();
      recipient.verifySplitReceipt(new SplitReceipt(proof.split(), part));
      assertThat(recipient.refund(part).status()).isEqualTo(PaymentResult.Status.FINAL);
    }
    assertThat(listGains()).containsExactly(1L, 0L, 0L);
  }

  @Test
  void paysEachInvoiceWholeAndOnceWhileLeadersAreKilledAndAZoneIsPaused() {
    int count = 60;
    List<Payment> payments =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    Payment.fromInvoice(
                        Invoice.parseUri(
                            createInvoice("order-" + index, 70).get("uri").asString())))
            .toList();
    alice.setTimeout(Duration.ofSeconds(3));
    List<CompletableFuture<PaymentResult>> results = new ArrayList<>();
    for (int zone : List.of(1, 0, 2)) {
      NodeId leader = cluster.waitForLeader(zone);
      payments
          .subList(results.size(), results.size() + 15)
          .forEach(it -> results.add(alice.payAsync(it)));
      cluster.kill(leader);
      cluster.start(leader);
      cluster.waitUntilReady();
    }
    NodeId.listReplicas(2).forEach(cluster::pause);
    try {
      assertThat(payments.subList(results.size(), count).stream().map(alice::payAsync).toList())
          .noneMatch(result -> result.join().status() == PaymentResult.Status.FINAL);
    } finally {
      NodeId.listReplicas(2).forEach(cluster::resume);
    }

    for (Payment payment : payments) {
      waitUntil(() -> alice.payAsync(payment).join().status(), PaymentResult.Status.FINAL::equals);
    }

    shop.waitForWebhooks("invoice_paid", count);
    shop.assertAllDelivered(count);
    assertThat(listGains()).containsExactly(-1_000L * count, 70L * count, 30L * count);
  }

  @Test
  void commandsCreatePayAndVerifyASplit() throws IOException {
    String seller = shop.copyWallet("seller").path().toString();
    String payer = directory.resolve("alice").toString();
    Path receipt = directory.resolve("receipt.json");
    alice.close();

    String uri =
        runCommand(
                0,
                "wallet",
                "invoice",
                "-w",
                seller,
                "10",
                "-r",
                "order",
                "--share",
                platform.getAddress() + "=0.70",
                "--share",
                operator.getAddress() + "=0.30")
            .get("uri")
            .asString();
    JsonNode paid =
        runCommand(0, "wallet", "pay", "-w", payer, uri, "10", "--receipt", receipt.toString());

    assertThat(runCommand(0, "wallet", "status", "-w", payer, uri)).isEqualTo(paid);
    String[] verify = {
      "receipt",
      "verify",
      receipt.toString(),
      "--genesis",
      cluster.getManifest().genesis().toString()
    };
    assertThat(runCommand(0, verify).at("/split/parts").values())
        .map(part -> part.get("amount").asString())
        .containsExactly("900", "70", "30");
    Files.writeString(receipt, Files.readString(receipt).replace("\"70\"", "\"71\""));
    assertThat(joinFields(runCommand(1, verify), "/error/message"))
        .contains("is not a part of the split");
  }

  private static JsonNode runCommand(int expectedExitCode, String... arguments) {
    return CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new))
        .readJson(expectedExitCode);
  }

  private JsonNode createInvoice(String reference, long platformAmount) {
    List<Split.Part> shares =
        List.of(
            new Split.Part(platform.getAddress(), platformAmount),
            new Split.Part(operator.getAddress(), 30));
    return shop.post(
        "/v1/invoices", null, Map.of("reference", reference, "amount", 1_000, "shares", shares));
  }

  /** Returns the changes in the balances of Alice, the platform and the operator. */
  private List<Long> listGains() {
    return Stream.of(alice, platform, operator)
        .map(wallet -> wallet.getBalance().balance() - 100_000)
        .toList();
  }
}
