package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.rpc.Futures;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.Limits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Grants and draws outlast the replacement of the payer's zone key. */
class GrantKeyRotationTest extends DrawFixture {
  @Test
  void usageHoldsAndRevocationsSurvive() {
    GrantChain hold = placeHold(alice, 900, LIFETIME, "ride");
    TestWallet phone = alice.addDevice(new DeviceOptions(new Limits(9, 9, 0), LIFETIME, ""));
    revokeDevice(phone);
    capture(hold, 500, "fare");

    ZoneKeys.replaceKey(cluster, 0);

    assertThat(capture(hold, 500, "fare").duplicate()).isTrue();
    assertThat(capture(hold, 401, "tip").reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    assertThat(alice.pay(shop, 101, "sofa").reason()).isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);
    assertThat(listGrants()).map(grant -> grant.terms().label()).containsExactly("ride");
    assertThat(capture(hold, 400, "tip").status()).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(900);
  }

  @Test
  void grantThatARetiredKeyLoggedWaitsForTheNextKey() {
    CompletableFuture<GrantEvidence> mandate = startMandateUnderRetiredKey(TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(mandate).isNotDone();

    simulation.getNetwork().heal();
    ZoneKeys.registerKey(cluster, 0);

    GrantEvidence evidence = alice.join(mandate);
    assertThat(evidence.inclusion().header().generation()).isZero();
    assertThat(charge(evidence.grants(), 10, "a").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void grantThatARetiredKeyLoggedIsUnavailableAtTheTimeout() {
    CompletableFuture<GrantEvidence> mandate = startMandateUnderRetiredKey(Duration.ofSeconds(2));

    assertThatThrownBy(() -> alice.join(mandate))
        .matches(failure -> Futures.hasCode(failure, ErrorCode.UNAVAILABLE))
        .hasMessageContaining("retired key of generation 0");
  }

  /** The wallet knows of the retirement, while the zone and its watchtowers lack the ledger. */
  private CompletableFuture<GrantEvidence> startMandateUnderRetiredKey(Duration timeout) {
    simulation.getNetwork().partition(cluster.listReplicas(0), cluster.listLedgerHosts());
    simulation.getNetwork().partition(cluster.listWatchtowers(0), cluster.listLedgerHosts());
    ZoneKeys.retireKey(cluster, 0);
    alice.join(alice.getNetwork().getVerifier().refreshKeys(0));
    MandateOptions options =
        new MandateOptions(shop.getAddress(), new Limits(60, 100, 60_000), LIFETIME, "music");
    return alice.getCore().createMandate(options, timeout);
  }

  @Test
  void drawThatWasPreparedUnderTheRetiredKeyIsReplacedAndPaidOnce() {
    GrantChain mandate = createMandate(alice, "music");
    shop.rewriteRequests(
        request ->
            request.path().equals("/v1/draws")
                ? SimulatedCluster.createPost("/v1/missing", "")
                : request);
    assertThat(shop.join(getPayee().charge(mandate, 10, "a", Duration.ofSeconds(1))).status())
        .isEqualTo(Status.UNKNOWN);
    shop.rewriteRequests(request -> request);

    ZoneKeys.replaceKey(cluster, 0);

    assertThat(shop.join(getPayee().charge(mandate, 10, "a", TIMEOUT)).status())
        .isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(10);
  }
}
