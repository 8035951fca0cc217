package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.rpc.ServiceClient;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Orders through a compromised gateway. */
class DeviceRevocationTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(1);
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(1_000);
  private final TestWallet phone =
      alice.addDevice(new DeviceOptions(new Limits(60, 100, 0), Duration.ofHours(1), ""));
  private final PublicKey phoneKey = phone.getSigner().key().getPublicKey();
  private final SigningKey gatewayKey = SigningKey.generate(cluster.getSimulation().getRandom());

  @Test
  void revocationThatTheZoneDidNotReceiveIsNotReportedAsDone() {
    // The zone logs any key's revocation in that key's own channel.
    Revocation other =
        Revocation.sign(
            new Revocation.Terms(
                alice.getNetwork().getNetworkId(),
                new Address(0, gatewayKey.getPublicKey()),
                phoneKey),
            gatewayKey);
    replaceBodies("/v1/key-revocations", other);

    assertThatThrownBy(() -> alice.join(alice.getCore().revokeDevice(phoneKey, TIMEOUT)))
        .hasMessageContaining("the entry is not in block");
    assertThat(listGrants().grants()).hasSize(1);
  }

  @Test
  void revocationEndsAGrantThatNoListShowed() {
    alice.rewriteRequests(
        request ->
            request.path().endsWith("/grants")
                ? SimulatedCluster.createPost("/v1/none", "")
                : request);

    assertThat(alice.join(alice.getCore().revokeDevice(phoneKey, TIMEOUT))).isEmpty();

    alice.rewriteRequests(request -> request);
    assertThat(listGrants().grants()).isEmpty();
  }

  @Test
  void revocationOfADelegateEndsItsPaymentsToo() {
    alice.join(
        alice.getNetwork().revokeReadAccess(alice.getSigner().signRevocation(phoneKey), TIMEOUT));

    assertThat(listGrants().grants()).isEmpty();
  }

  @Test
  void freezeThatTheZoneDidNotReceiveIsNotReportedAsDone() {
    ServiceClient service = createComplianceClient();
    PolicyOrder.Terms thaw = alice.join(service.setFrozen(alice.getAddress(), false, TIMEOUT));
    replaceBodies("/v1/policy-orders", thaw.sign(gatewayKey));

    assertThatThrownBy(() -> alice.join(service.setFrozen(alice.getAddress(), true, TIMEOUT)))
        .hasMessageContaining("the entry is not in block");
  }

  @Test
  void falsePolicyInAReadCannotEndAFreeze() {
    ServiceClient service = createComplianceClient();
    Address other = new Address(0, phoneKey);
    alice.join(service.setFrozen(alice.getAddress(), true, TIMEOUT));
    alice.join(service.setFrozen(other, false, TIMEOUT));
    alice.rewriteRequests(
        it ->
            it.path().endsWith("/policy")
                ? new HttpRequest(
                    it.method(),
                    "/v1/channels/" + other + "/policy",
                    it.query(),
                    it.headers(),
                    it.body())
                : it);

    assertThatThrownBy(
            () -> alice.join(service.setLimits(alice.getAddress(), null, Duration.ofMillis(300))))
        .isInstanceOf(ApiException.class);

    assertThat(listGrants().policy().terms().frozen()).isTrue();
  }

  private ServiceClient createComplianceClient() {
    cluster.setPermissions(
        Permissions.INITIAL.withKey(
            new Permissions.ServiceKey(
                "aml", Permissions.Role.COMPLIANCE, gatewayKey.getPublicKey())));
    return new ServiceClient(alice.getNetwork(), gatewayKey);
  }

  private void replaceBodies(String path, Record body) {
    alice.rewriteRequests(
        request -> request.path().equals(path) ? SimulatedCluster.createPost(path, body) : request);
  }

  private GrantList listGrants() {
    return alice.join(alice.getCore().getReader().listGrants(TIMEOUT));
  }
}
