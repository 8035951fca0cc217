package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A zone that keeps running after its seal, and whose last blocks only its watchtowers know of. */
class SealedZoneTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withChallengeWindow(30));
  private final LedgerView ledger = new LedgerView(cluster);
  private final Account alice = new Account(cluster, 0, 10_000);
  private final Account carol = new Account(cluster, 1, 10_000);

  @Test
  void exchangesTheTransfersThatItNeverAnnounced() {
    Claim exit = ledger.signExit(alice);
    Submission outgoing = alice.sign(carol, 700);
    Submission incoming = carol.sign(alice, 30);
    NodeId leader = cluster.waitForLeader(0);
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.destination().isReplicaOf(0)
                    && message.topicId() == ReleaseTopics.ACKNOWLEDGEMENTS.id());
    CompletableFuture<HttpResponse> response = alice.send(leader, outgoing);
    assertThat(carol.submit(incoming)).isInstanceOf(Outcome.Pending.class);
    simulation.runUntil(response::isDone, Duration.ofSeconds(20));

    cluster.submitClaim(exit);
    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    ledger.runForBlocks(5);

    assertThat(carol.readBalance()).isEqualTo(10_670);
    assertThat(carol.submit(incoming)).isInstanceOf(Outcome.Final.class);
  }
}
