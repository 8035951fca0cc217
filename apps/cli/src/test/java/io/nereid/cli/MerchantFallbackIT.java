package io.nereid.cli;

import static io.nereid.cli.MerchantFixture.waitUntil;
import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merchant's zone is lost with its watchtowers, while its server is behind. */
class MerchantFallbackIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void eachCreditHasOneEvent(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                ClusterOptions.ofZones(2)
                    .withWatchtowers(6)
                    .withBlockInterval(Duration.ofMillis(100))
                    .withChallengeWindow(100)
                    .withFallbackWindow(100));
        MerchantFixture shop =
            new MerchantFixture(
                cluster, directory, Database.toSqliteUrl(directory.resolve("shop.db")))) {
      Connection connection = shop.closeLater(shop.wallet.connect());
      Wallet payer = shop.createPayer("payer", 1);
      Wallet neighbour = shop.createPayer("neighbour");
      Receipt readReceipt;
      try (MerchantServer _ = shop.startServer(shop.wallet, shop.database)) {
        List.of("read", "matched", "no receipt", "in books", "above books")
            .forEach(name -> shop.createInvoice(name, 10));
        readReceipt = payInvoice(payer, shop, "read");
        shop.waitForWebhooks("invoice_paid", 1);
      }
      Receipt matchedReceipt = payInvoice(payer, shop, "matched");
      DebitEvidence debitWithoutReceipt = payInvoice(payer, shop, "no receipt").debit();
      Receipt unreadReceipt = payInvoice(payer, shop, "in books");
      waitForHead(
          connection,
          head ->
              head.getZone(0).booksHeight() >= unreadReceipt.credit().inclusion().header().height()
                  && head.getZone(1).booksHeight()
                      >= unreadReceipt.debit().inclusion().header().height());
      cluster.kill(NodeId.LEDGER);
      payInvoice(payer, shop, "above books");
      List<NodeId> watchtowers = cluster.getClientConfig().topology().getWatchtowers(0);
      NodeId.listReplicas(0).forEach(cluster::kill);
      watchtowers.forEach(cluster::kill);
      cluster.start(NodeId.LEDGER);
      neighbour.setTimeout(Duration.ofSeconds(20));
      waitForHead(connection, _ -> true);
      neighbour.exit();
      waitForHead(connection, head -> head.isSealed(0));
      NetworkClient network = connection.getNetwork();
      connection.await(
          () ->
              network
                  .getLedger()
                  .fileClaims(
                      List.of(
                          new Claim.Received(readReceipt),
                          new Claim.Received(matchedReceipt),
                          new Claim.Received(unreadReceipt),
                          new Claim.Payments(
                              List.of(debitWithoutReceipt, readReceipt.debit()), List.of())),
                      Deadline.after(network.getLoop(), TIMEOUT)));
      // A crash between the matcher's commit and the recorder's leaves these rows.
      shop.database.call(
          sql ->
              sql.update(
                  "UPDATE invoices SET status = 'PAID', payment_sequence = CASE reference WHEN 'matched' THEN 2 ELSE 5 END WHERE reference IN ('matched', 'above books')"));

      shop.startServer(shop.wallet, shop.database);

      waitUntil(() -> listEvents(shop), events -> events.size() >= 5);
      List<String> expectedEvents =
          List.of(
              "invoice_paid read payment_received",
              "invoice_paid matched ledger_credit",
              "payment_unconfirmed no receipt payment_received",
              "invoice_paid in books ledger_credit",
              "invoice_paid above books ledger_credit");
      assertThat(listEvents(shop)).containsExactlyInAnyOrderElementsOf(expectedEvents);
      shop.waitForWebhooks("invoice_paid", 4);

      watchtowers.forEach(cluster::start);

      waitUntil(() -> shop.get("/v1/status").get("credit_cursor").asLong(), cursor -> cursor == 5);
      assertThat(listEvents(shop))
          .hasSize(expectedEvents.size() + 1)
          .containsAll(expectedEvents)
          .endsWith("invoice_paid no receipt payment_received");
    }
  }

  private static Receipt payInvoice(Wallet payer, MerchantFixture shop, String reference) {
    return payer.pay(shop.signer.address(), 10, reference).toReceipt().orElseThrow();
  }

  private static void waitForHead(Connection connection, Predicate<LedgerHead> condition) {
    waitUntil(
        () -> connection.await(() -> connection.getNetwork().getLedger().getHead(TIMEOUT)),
        condition);
  }

  private static List<String> listEvents(MerchantFixture shop) {
    return shop.get("/v1/events")
        .get("events")
        .valueStream()
        .map(event -> joinFields(event, "/type", "/payment/reference", "/payment/type"))
        .toList();
  }
}
