package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ZoneReadsTest extends ZoneFixture {
  @Test
  void readsAddNoLogEntries() {
    Host leader = waitForLeader(0);
    long priorIndex = leader.getMetrics().getValue("nereid_raft_commit_index");

    for (int index = 0; index < 100; index++) {
      assertThat(alice.readBalance()).isEqualTo(10_000);
    }

    // Only the ledger's blocks add some.
    assertThat(leader.getMetrics().getValue("nereid_raft_commit_index") - priorIndex)
        .isLessThan(10);
  }

  @Test
  void deposedLeaderThatReachesTheWatchtowersAnswersNoRead() {
    Host deposed = waitForLeader(0);
    HttpRequest read = alice.createRead("", Map.of(), alice.key, null);
    // Without the ledger's blocks, it has no uncommitted batches that would stall the read.
    network.partition(List.of(deposed), List.of(simulation.getHost(NodeId.LEDGER)));
    network.partition(List.of(deposed), cluster.listReplicas(1));
    simulation.runFor(Duration.ofMillis(200));
    network.partition(
        List.of(deposed), replicas.stream().filter(host -> !host.equals(deposed)).toList());
    deposed.pause();
    pay(alice, bob, 1);
    deposed.resume();

    HttpResponse response = cluster.fetch(deposed.getNodeId(), read);

    assertThatThrownBy(() -> response.decodeJson(ChannelView.class))
        .hasMessageContaining("does not lead");
  }

  @Test
  void reportsTheAgeOfTheOldestPendingTransfer() {
    pay(alice, carol, 5);
    Host leader = waitForLeader(0);
    Submission payment = alice.sign(carol, 5);
    cluster.listReplicas(1).forEach(Host::pause);
    alice.send(leader.getNodeId(), payment);
    simulation.runFor(Duration.ofSeconds(7));
    assertThat(leader.getMetrics().getValue("nereid_zone_pending_transfers")).isPositive();
    assertThat(leader.getMetrics().getValue("nereid_zone_oldest_pending_seconds"))
        .isBetween(5L, 7L);
  }

  @Test
  void reportsNoConflictForAFinalTransferWhenTheSequenceIsMissing() {
    pay(alice, bob, 1);
    Submission second = alice.sign(bob, 2);
    assertThat(alice.submit(second)).isInstanceOf(Outcome.Final.class);

    HttpResponse response = alice.read("/transfers/" + second.transfer().id(), Map.of());
    assertThatThrownBy(() -> response.decodeJson(Outcome.class))
        .hasMessage("the query parameter sequence is missing");
  }
}
