package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.DepositOrder;
import org.junit.jupiter.api.Test;

/** A zone that is lost after its last owner has exited, so that no exit is left to seal it. */
class EmptyZoneTest extends ZoneFixture {
  @Test
  void strandsNoMoneyThatReachesItLater() {
    Account dave = new Account(cluster, 1, 5_000);
    cluster.submitClaim(ledger.signExit(alice));
    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(10_000);
    Submission payment = dave.sign(alice, 30);
    replicas.forEach(ZoneFixture::wipeDisk);
    assertThat(dave.submit(payment)).isInstanceOf(Outcome.Pending.class);

    cluster.submitClaim(
        new DepositOrder(
                cluster.getGenesis().computeNetworkId(),
                cluster.getTreasuryKey().getPublicKey(),
                alice.address,
                7,
                Hash.ZERO)
            .sign(cluster.getTreasuryKey()));

    assertThat(ledger.waitForPayout(alice, 10_000)).isEqualTo(10_007);
    assertThat(ledger.readZone(0).isSealed()).isFalse();
    assertThat(ledger.waitForPayout(alice, 10_007)).isEqualTo(10_037);
    assertThat(dave.readBalance()).isEqualTo(4_970);
    assertThat(ledger.readZone(0).slice()).isEqualTo(Int128.ZERO);
  }
}
