package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A destroyed zone of which only one watchtower reaches the ledger. */
class FallbackTest extends ZoneFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void challengesWithTheBlocksOfPeersThatRestartedWithoutTheLedger(boolean keyIsReplaced) {
    if (keyIsReplaced) {
      rebuildZone();
    }
    Host challenger = watchtowers.getFirst();
    List<Host> peers = watchtowers.subList(1, 3);
    Claim staleExit = ledger.signExit(alice);
    challenger.crash();
    pay(alice, bob, 700);
    replicas.forEach(ZoneFixture::wipeDisk);
    peers.forEach(Host::losePower);
    network.partition(peers, List.of(simulation.getHost(NodeId.LEDGER)));
    watchtowers.forEach(Host::start);

    cluster.submitClaim(staleExit);
    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    ledger.waitUntil("the fallback", () -> ledger.readHead().getDisputes(0).isInFallback());
    ledger.runForBlocks(WINDOW);

    assertThat(ledger.readBalance(alice)).isEqualTo(9_300);
  }
}
