package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.ledger.Claim;
import io.nereid.simulator.Host;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A zone credits a transfer and posts its books, but is lost before the payer's zone hears of it.
 */
class LostCountersignatureTest extends ZoneFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void payeeIsPaidOnce(boolean readsCredit) {
    Account payer = new Account(cluster, 1, 1_000);
    pay(alice, bob, 5);
    ledger.runForBlocks(10);
    Claim exit = ledger.signExit(bob);
    ledger.runForBlocks(10);
    network.partitionOneWay(listHosts(0), listHosts(1));
    assertThat(payer.submit(payer.sign(bob, 70))).isInstanceOf(Outcome.Pending.class);
    ledger.runForBlocks(10);
    assertThat(bob.readBalance()).isEqualTo(75);
    exit = readsCredit ? ledger.signExit(bob) : exit;
    listHosts(0).forEach(Host::crash);

    cluster.submitClaim(exit);
    ledger.waitUntil("the fallback", () -> ledger.readHead().getDisputes(0).isInFallback());
    ledger.runForBlocks(WINDOW);
    assertThat(ledger.readBalance(bob)).isEqualTo(75);
  }

  private List<Host> listHosts(int zone) {
    return Stream.concat(
            cluster.listReplicas(zone).stream(), cluster.listWatchtowers(zone).stream())
        .toList();
  }
}
