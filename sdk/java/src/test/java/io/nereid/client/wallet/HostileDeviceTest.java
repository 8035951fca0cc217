package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Signer;
import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owner's wallet after a stolen device has signed transfers that no wallet would. */
class HostileDeviceTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(1);
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(100_000);
  private final TestWallet shop = TestWallet.withHomeKey(cluster, 1);
  private final TestWallet phone =
      alice.addDevice(new DeviceOptions(new Limits(10_000, 10_000, 0), Duration.ofHours(1), ""));

  @Test
  void laterTransferWithAPaidReferenceDoesNotReplaceThePayment() {
    PaymentResult rent = alice.pay(shop, 500, "rent");
    payAsThief(shop.getAddress(), 1, "rent");
    TestWallet restored = alice.restoreFromKey();

    for (TestWallet wallet : List.of(alice, restored)) {
      wallet.join(wallet.getCore().synchronize(TIMEOUT));

      assertThat(wallet.pay(shop, 500, "rent").debit()).isEqualTo(rent.debit());
    }
  }

  @Test
  void restoredWalletFindsThePaymentBeforeALaterTransferWithItsReference() {
    PaymentResult rent = alice.pay(shop, 500, "rent");
    payAsThief(shop.getAddress(), 1, "rent");
    TestWallet restored = alice.restoreFromKey();

    assertThat(restored.getPayment(shop, "rent").debit()).isEqualTo(rent.debit());
  }

  @Test
  void repeatSearchesBeforeItTrustsAStoredTransferOfADevice() {
    PaymentResult rent = alice.pay(shop, 500, "rent");
    payAsThief(shop.getAddress(), 1, "rent");
    TestWallet restored = alice.restoreFromKey();
    restored.getBalance();

    assertThat(restored.pay(shop, 500, "rent").debit()).isEqualTo(rent.debit());
  }

  @Test
  void storedTransferOfADeviceIsUnknownWhileNoServerCanSearch() {
    alice.pay(shop, 500, "rent");
    payAsThief(shop.getAddress(), 1, "rent");
    TestWallet restored = alice.restoreFromKey();
    restored.getBalance();
    cluster
        .getSimulation()
        .getNetwork()
        .partition(
            List.of(restored.getHost()),
            cluster.getSimulation().listHosts().stream()
                .filter(it -> it != restored.getHost())
                .toList());

    assertThat(restored.pay(shop, 500, "rent").status()).isEqualTo(Status.UNKNOWN);
    assertThat(restored.getPayment(shop, "rent").status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void deviceRepeatsItsOwnPaymentWithoutARequest() {
    alice.joinAll(alice.startPayments(shop, "earlier-", 30));
    PaymentResult tea = phone.pay(shop, 5, "tea");

    assertThat(
            phone.recordRequests(
                () -> assertThat(phone.pay(shop, 5, "tea").debit()).isEqualTo(tea.debit())))
        .isEmpty();
  }

  @Test
  void withdrawalWithoutAReferenceDoesNotFailTheListOfUnresolvedPayments() {
    assertThat(alice.pay(shop, 500, "rent").status()).isEqualTo(Status.FINAL);
    cluster.getSimulation().getHost(NodeId.LEDGER).crash();
    payAsThief(Address.ofLedgerAccount(shop.getAddress().key()), 5_000, "");

    assertThat(alice.getBalance()).isEqualTo(94_500);

    assertThat(alice.getCore().listUnresolvedPayments()).isEmpty();
  }

  /** Extends the state chain, which must not be empty, without a wallet's checks. */
  private void payAsThief(Address recipient, long amount, String reference) {
    StateRecord head = phone.join(phone.getCore().getReader().getEvidence(TIMEOUT)).state();
    StateOpening opening =
        new StateOpening(head.state().opening().totals().addDebit(amount), Hash.ZERO);
    Transfer terms =
        Transfer.create(
            head.terms().networkId(),
            alice.getAddress(),
            recipient,
            amount,
            head.terms().sequence() + 1,
            head.terms().nextStateHash(),
            head.terms().expiresAt(),
            reference,
            opening);
    Signer thief = phone.getSigner();
    TransferSigner signer = new TransferSigner(thief.key(), thief.device().toChain());
    HttpRequest request =
        SimulatedCluster.createPost("/v1/transfers", signer.signTransfer(terms, opening));
    assertThat(cluster.fetch(cluster.waitForLeader(0), request).decodeJson(Outcome.class))
        .isInstanceOfAny(Outcome.Final.class, Outcome.Withdrawal.class);
  }
}
