package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ZoneReadsTest extends ZoneFixture {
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
