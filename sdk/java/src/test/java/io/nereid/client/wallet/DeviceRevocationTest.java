package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device's revocation through a compromised gateway. */
class DeviceRevocationTest {
  private static final String PATH = "/v1/grant-revocations";

  @Test
  @ExpectedToFail(
      value = "journal/bug-revocation-has-no-proof.md",
      withExceptions = AssertionError.class)
  void revocationThatTheZoneDidNotReceiveIsNotReportedAsDone() {
    SimulatedCluster cluster = TestWallet.startCluster(1);
    TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(1_000);
    TestWallet phone =
        alice.addDevice(new DeviceOptions(new Limits(60, 100, 0), Duration.ofHours(1), ""));
    // The zone answers 200 to any key's revocation of an unknown grant with a used number.
    SigningKey gatewayKey = SigningKey.generate(cluster.getSimulation().getRandom());
    GrantRevocation.Terms terms =
        new GrantRevocation.Terms(
            alice.getNetwork().getNetworkId(),
            alice.getAddress(),
            1,
            Hash.ZERO,
            gatewayKey.getPublicKey());
    HttpRequest replacement =
        SimulatedCluster.createPost(
            PATH, new GrantRevocation(terms, gatewayKey.sign(Domain.GRANT_REVOCATION, terms)));
    alice.rewriteRequests(request -> request.path().equals(PATH) ? replacement : request);

    boolean isReportedAsDone =
        alice.join(
            alice
                .getCore()
                .revokeDevice(phone.getSigner().key().getPublicKey(), TIMEOUT)
                .handle((grants, failure) -> failure == null));

    assertThat(isReportedAsDone)
        .isEqualTo(alice.join(alice.getCore().getReader().listGrants(TIMEOUT)).grants().isEmpty());
  }
}
