package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.OwnerKeyRequiredException;
import io.nereid.client.TestWallet;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.DeliveryReader;
import io.nereid.client.rpc.FeedCursor;
import io.nereid.client.rpc.ServiceClient;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A device's wallet pays within its grant, and keeps the owner's guarantees. */
class DeviceTest {
  private static final int WINDOW = 100;
  private static final DeviceOptions OPTIONS =
      new DeviceOptions(new Limits(60, 100, 60_000), Duration.ofHours(1), "phone");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2)
              .withWatchtowers(6)
              .withGateways(1)
              .withChallengeWindow(WINDOW));
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(1_000);
  private final TestWallet shop = TestWallet.withHomeKey(cluster, 1);

  @Test
  void paysWithinItsLimitsAndSharesReferencesWithTheOwner() {
    alice.pay(shop, 5, "rent");
    TestWallet phone = alice.addDevice(OPTIONS);

    assertThat(phone.pay(shop, 5, "rent").duplicate()).isTrue();
    assertThat(phone.pay(shop, 61, "sofa").reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    Receipt receipt = phone.pay(shop, 60, "tea").toReceipt().orElseThrow();
    assertThat(phone.pay(shop, 41, "cake").reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    assertThat(alice.pay(shop, 60, "tea").duplicate()).isTrue();
    assertThat(alice.pay(shop, 200, "sofa").status()).isEqualTo(Status.FINAL);
    assertThat(shop.join(shop.getCore().refund(receipt, 10, "cup", TIMEOUT)).status())
        .isEqualTo(Status.FINAL);
    assertThat(listGrants().grants())
        .extracting(ActiveGrant::computeRemainder)
        .containsExactly(40L);
    simulation.runFor(Duration.ofSeconds(50));
    assertThat(phone.pay(shop, 41, "cake").status()).isEqualTo(Status.FINAL);
    assertThat(phone.getBalance()).isEqualTo(704);
  }

  @Test
  void ownerAndTwoDevicesPayEachReferenceOnceTogether() {
    List<TestWallet> payers = List.of(alice, alice.addDevice(OPTIONS), alice.addDevice(OPTIONS));

    List<PaymentResult> results =
        alice.joinAll(
            payers.stream().flatMap(it -> it.startPayments(shop, "order-", 40).stream()).toList());

    assertThat(results).extracting(PaymentResult::status).containsOnly(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(40);
  }

  @Test
  void copyCanNeitherPayReadNorExitAfterARevocationFromTheKeyAlone() {
    TestWallet phone = alice.addDevice(OPTIONS);
    TestWallet copy = phone.restoreFromKey();
    assertThat(copy.pay(shop, 1, "theft").status()).isEqualTo(Status.FINAL);
    PublicKey key = phone.getSigner().key().getPublicKey();
    TestWallet restored = alice.restoreFromKey();

    assertThat(restored.join(restored.getCore().revokeDevice(key, TIMEOUT))).hasSize(1);

    assertThat(copy.pay(shop, 1, "again").status()).isEqualTo(Status.NOT_SENT);
    assertThatThrownBy(() -> phone.pay(shop, 1, "again")).hasMessageContaining("has revoked");
    assertThatThrownBy(copy::getBalance).hasMessageContaining("has revoked");
    assertThatThrownBy(() -> copy.getCore().exit(TIMEOUT))
        .isInstanceOf(OwnerKeyRequiredException.class);
    assertThatThrownBy(() -> alice.join(alice.getCore().addDevice(key, OPTIONS, TIMEOUT)))
        .hasMessageContaining("give the device a new one");
    assertThat(listGrants().grants()).isEmpty();
    assertThat(alice.getBalance()).isEqualTo(999);
  }

  @Test
  void repeatedAdditionLogsOneGrant() {
    PublicKey key = SigningKey.generate(simulation.getRandom()).getPublicKey();
    TestWallet other = alice.restoreFromKey();
    var first = alice.getCore().addDevice(key, OPTIONS, TIMEOUT);
    simulation.runFor(Duration.ofMillis(1));

    assertThat(other.join(other.getCore().addDevice(key, OPTIONS, TIMEOUT)))
        .isEqualTo(alice.join(first));
    DeviceOptions larger =
        new DeviceOptions(new Limits(61, 100, 60_000), OPTIONS.lifetime(), OPTIONS.label());
    assertThatThrownBy(() -> alice.join(alice.getCore().addDevice(key, larger, TIMEOUT)))
        .hasMessageContaining("other terms");
    assertThat(listGrants().grants()).hasSize(1);
  }

  @Test
  void grantCountsAsTheFirstPaymentOfAKeyWithoutAHome() {
    TestWallet first = new TestWallet(cluster, 0);
    assertThatThrownBy(() -> first.addDevice(OPTIONS))
        .hasMessageContaining("has received no deposit");
    TestWallet second = first.restoreInZone(1).fund(100);

    TestWallet phone = first.fund(100).addDevice(OPTIONS);

    assertThat(second.pay(shop, 5, "tea").reason()).isEqualTo(AbandonReason.OTHER_CHANNEL_OPEN);
    assertThatThrownBy(() -> second.addDevice(OPTIONS)).hasMessageContaining("in zone 0");
    assertThat(phone.pay(shop, 5, "tea").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void ownerExitsALostZoneWithTheDevicesEvidence() {
    TestWallet phone = alice.addDevice(OPTIONS);
    phone.pay(shop, 60, "final");
    List<Host> lostHosts =
        Stream.concat(cluster.listReplicas(0).stream(), cluster.listWatchtowers(0).stream())
            .toList();
    simulation
        .getNetwork()
        .partitionOneWay(
            lostHosts,
            Stream.concat(
                    cluster.listReplicas(1).stream(), Stream.of(simulation.getHost(NodeId.LEDGER)))
                .toList());
    assertThat(
            phone
                .join(
                    phone
                        .getCore()
                        .pay(new Payment(shop.getAddress(), 30, "pending"), Duration.ofSeconds(3)))
                .status())
        .isEqualTo(Status.PENDING);
    lostHosts.forEach(Host::crash);

    alice.join(alice.getCore().importEvidence(phone.getCore().exportEvidence(), TIMEOUT));
    alice.join(alice.getCore().exit(TIMEOUT));
    alice.waitForExitPhase(ExitView.Phase.PAID);

    assertThat(List.of(alice.getLedgerBalance(), shop.getBalance())).containsExactly(910L, 90L);
    DeliveryReader deliveries =
        shop.getNetwork().createDeliveryReader(shop.getSigner().toCredentials());
    assertThat(shop.join(deliveries.findCandidates("pending", TIMEOUT)))
        .extracting(it -> it.terms().grantId())
        .hasSize(1)
        .doesNotContainNull();
  }

  @Test
  void revocationInASealedZoneEndsTheDevicesReads() {
    TestWallet phone = alice.addDevice(OPTIONS);
    phone.pay(shop, 60, "tea");
    cluster.listReplicas(0).forEach(Host::crash);
    alice.join(alice.getCore().exit(TIMEOUT));
    assertThat(alice.waitForExitPhase(ExitView.Phase.PAID).paidTotal()).isEqualTo(Int128.of(940));
    ChannelReader reader =
        phone.getNetwork().createWatchtowerReader(phone.getSigner().toCredentials());
    assertThat(phone.join(reader.getEvidence(TIMEOUT)).state()).isNotNull();

    alice.join(alice.getCore().revokeDevice(phone.getSigner().key().getPublicKey(), TIMEOUT));

    assertThatThrownBy(() -> phone.join(reader.getEvidence(TIMEOUT)))
        .hasMessageContaining("has revoked");
  }

  @Test
  void concurrentPolicyChangesAreBothKept() {
    SigningKey key = SigningKey.generate(simulation.getRandom());
    cluster.setPermissions(
        Permissions.INITIAL.withKey(
            new Permissions.ServiceKey("aml", Permissions.Role.COMPLIANCE, key.getPublicKey())));
    ServiceClient compliance = new ServiceClient(shop.getNetwork(), key);

    shop.join(
        CompletableFuture.allOf(
            compliance.setFrozen(alice.getAddress(), true, TIMEOUT),
            compliance.setLimits(alice.getAddress(), OPTIONS.limits(), TIMEOUT)));

    assertThat(alice.pay(shop, 5, "tea").reason()).isEqualTo(AbandonReason.CHANNEL_FROZEN);
    shop.join(compliance.setFrozen(alice.getAddress(), false, TIMEOUT));
    assertThat(alice.pay(shop, 61, "tea").reason()).isEqualTo(AbandonReason.POLICY_LIMIT);
    assertThat(alice.pay(shop, 60, "tea").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void feedContinuesPastAWatchtowerThatIsCutOffFromItsZone() {
    SigningKey key = SigningKey.generate(simulation.getRandom());
    cluster.setPermissions(
        Permissions.INITIAL.withKey(
            new Permissions.ServiceKey("push", Permissions.Role.FEED, key.getPublicKey())));
    ServiceClient feed = new ServiceClient(shop.getNetwork(), key);
    FeedCursor cursor = FeedCursor.createInitial(0);
    for (Host isolated : cluster.listWatchtowers(0)) {
      simulation
          .getNetwork()
          .partition(
              List.of(isolated),
              Stream.concat(cluster.listReplicas(0).stream(), cluster.listWatchtowers(0).stream())
                  .filter(it -> it != isolated)
                  .toList());
      long height = alice.pay(shop, 1, isolated.toString()).debit().inclusion().header().height();
      for (int readCount = 0; cursor.height() < height; readCount++) {
        assertThat(readCount).isLessThan(30);
        simulation.runFor(Duration.ofMillis(50));
        for (ProvenBlock block : shop.join(feed.readBlocks(cursor, TIMEOUT))) {
          cursor = cursor.advanceTo(block.getHeader());
        }
      }
      simulation.getNetwork().heal();
      simulation.runFor(Duration.ofSeconds(3));
    }
    assertThatThrownBy(() -> shop.join(feed.readBlocks(new FeedCursor(0, 1, Hash.ZERO), TIMEOUT)))
        .hasMessageContaining("does not follow");
  }

  private GrantList listGrants() {
    return alice.join(alice.getCore().getReader().listGrants(TIMEOUT));
  }
}
