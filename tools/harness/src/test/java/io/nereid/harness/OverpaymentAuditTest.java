package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ClosingTotals;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The audit of an overpaid exit, while the zone is down and one of its watchtowers is lost. */
class OverpaymentAuditTest extends ZoneFixture {
  private final Host holder = watchtowers.getFirst();
  private final List<Host> peers = watchtowers.subList(1, 3);

  /** False closing totals approve a stale exit, and no challenge reaches the ledger. */
  @BeforeEach
  void approveStaleExit() {
    Claim staleExit = ledger.signExit(alice);
    pay(alice, bob, 600);
    network.dropMessages(
        message ->
            message.decode(LedgerTopics.REQUESTS).orElse(null)
                    instanceof LedgerTopics.SubmitClaims submit
                && submit.claims().stream()
                    .anyMatch(it -> it instanceof Claim.Challenge || it instanceof Claim.Closing));
    cluster.submitClaim(staleExit);
    ExitTotals totals = new ExitTotals(alice.address.key(), 0, Int128.ZERO, Int128.ZERO);
    cluster.submitClaim(
        new ClosingTotals(cluster.getGenesis().computeNetworkId(), 0, 0, 1, 0, List.of(totals))
            .sign(cluster.getZoneKey(0, 0)));
    ledger.runForBlocks(15);
    network.partition(List.of(holder), peers);
  }

  @Test
  void namesTheOverpaymentIfEveryBlockIsReleased() {
    stopZoneAndWaitForPayout();
    assertThat(countUnreleasedBlocks(holder)).isZero();
    assertThat(countUnreleasedBlocks(peers.getFirst())).isZero();

    assertThat(readAuditFailure()).contains("exits of zone 0 were overpaid by 600");
  }

  @Test
  void completesACutThatFailsTheZoneIfAWatchtowerHoldsAnUnreleasedBlock() {
    Submission payment = bob.sign(carol, 1);
    NodeId leader = cluster.waitForLeader(0);
    network.partition(peers, replicas);
    var _ = bob.send(leader, payment);
    stopZoneAndWaitForPayout();
    assertThat(countUnreleasedBlocks(holder)).isPositive();

    assertThat(readAuditFailure())
        .containsAnyOf("exits of zone 0 were overpaid by 600", "zones [0] are unproved");
    AuditProof proof =
        ledger.fetchProof(cluster.listWatchtowers(1).getFirst().getNodeId().index(), Map.of());
    assertThat(proof.missing()).anyMatch(reason -> reason.contains("zone 0 overpaid by 600"));
    assertThat(proof.zones().get(1).position()).isInstanceOf(ZonePosition.Checkpoint.class);
    assertThatNoException()
        .isThrownBy(() -> new AuditVerifier(cluster.getGenesis()).verifyPartial(proof));
  }

  private void stopZoneAndWaitForPayout() {
    simulation.runFor(Duration.ofMillis(50));
    replicas.forEach(Host::crash);
    wipeDisk(peers.getLast());
    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(10_000);
    ledger.runForBlocks(2 * WINDOW);
  }

  private static long countUnreleasedBlocks(Host watchtower) {
    return watchtower.getMetrics().getValue("nereid_watchtower_synced_height", "zone", "0")
        - watchtower.getMetrics().getValue("nereid_watchtower_released_height", "zone", "0");
  }

  /** Returns why a watchtower of the healthy zone serves no cut, or why its cut does not verify. */
  private String readAuditFailure() {
    HttpResponse response =
        ledger.requestAudit(
            cluster.listWatchtowers(1).getFirst().getNodeId().index(), Map.of("after", "now"));
    if (response.status() != 200) {
      return Json.decode(response.body().array(), ApiError.class).message();
    }
    AuditProof proof = response.decodeJson(AuditProof.class);
    return String.valueOf(
        catchThrowableOfType(VerificationException.class, () -> ledger.verifyProof(proof)));
  }
}
