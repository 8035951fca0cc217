package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.Limits;
import java.time.Duration;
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
