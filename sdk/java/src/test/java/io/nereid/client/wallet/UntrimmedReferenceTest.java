package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The first release signed a reference with its white space. */
class UntrimmedReferenceTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(9);
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);
  private final TestWallet shop = new TestWallet(cluster, 1);
  private final Receipt receipt = alice.pay(shop, 1_000, "order").toReceipt().orElseThrow();

  @Test
  void refundKeyRefundsOnce() {
    payAsFirstRelease(new RefundReference(receipt.debit().transfer().id(), " cup").toString());

    for (TestWallet wallet : List.of(shop, shop.restoreFromKey())) {
      for (String key : List.of(" cup", "cup")) {
        assertThat(wallet.join(wallet.getCore().refund(receipt, 200, key, TIMEOUT)).duplicate())
            .isTrue();
      }
    }
    assertThat(alice.getBalance()).isEqualTo(9_200);
  }

  @Test
  void restoredKeyRecognizesTheSameText() {
    assertThat(payFromRestoredKey("rent ", "rent ").duplicate()).isTrue();
  }

  @Test
  void restoredKeyRecognizesTheTrimmedText() {
    assertThat(payFromRestoredKey("rent ", "rent").duplicate()).isTrue();
  }

  @Test
  void searchWithoutTheMatchParameterStaysExact() {
    payAsFirstRelease("rent ");

    assertThat(searchExactly("rent")).isEmpty();
    assertThat(searchExactly("rent ")).hasSize(1);
  }

  private List<StateRecord> searchExactly(String reference) {
    ReadAuthorization.Request scope =
        new ReadAuthorization.Request(
            shop.getNetwork().getNetworkId(),
            shop.getAddress(),
            shop.getHost().getLoop().currentTimeMillis() + 60_000);
    HttpRequest request =
        new HttpRequest(
            "GET",
            "/v1/channels/" + shop.getAddress() + "/states",
            Map.of(
                "recipient", alice.getAddress().toString(), "reference", reference, "limit", "1"),
            Map.of(
                "authorization",
                ReadAuthorization.sign(scope, shop.getSigner().key(), null).toHeader()),
            Bytes.EMPTY);
    return cluster.fetch(cluster.waitForLeader(1), request).decodeJson(StatePage.class).states();
  }

  private PaymentResult payFromRestoredKey(String signedReference, String reference) {
    payAsFirstRelease(signedReference);
    shop.joinAll(shop.startPayments(alice, "p", 100));
    return shop.restoreFromKey().pay(alice, 200, reference);
  }

  private void payAsFirstRelease(String reference) {
    Hash networkId = shop.getNetwork().getNetworkId();
    StateOpening opening =
        new StateOpening(
            shop.getViewer()
                .getEvidence()
                .credit()
                .credit()
                .state()
                .opening()
                .totals()
                .addDebit(200),
            Hash.ZERO);
    Transfer terms =
        Transfer.create(
            networkId,
            shop.getAddress(),
            alice.getAddress(),
            200,
            1,
            Transfer.computeInitialStateHash(networkId, shop.getAddress()),
            shop.getHost().getLoop().currentTimeMillis() + 20_000,
            reference,
            opening);
    cluster.fetch(
        cluster.waitForLeader(1),
        SimulatedCluster.createPost(
            "/v1/transfers",
            new Submission(SignedTransfer.sign(terms, shop.getSigner().key()), opening)));
    assertThat(alice.getBalance()).isEqualTo(9_200);
  }
}
