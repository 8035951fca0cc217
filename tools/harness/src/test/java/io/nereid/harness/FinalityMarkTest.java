package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A debit that may be final is marked in streams and batches too. */
class FinalityMarkTest extends GatewayFixture {
  private static final String MARK = "\"finality_unknown\":true";

  private Submission payment;
  private List<NodeId> servers;

  @BeforeEach
  void leaveAPaymentPending() {
    payInOneBatch(merchant, 1);
    cluster.listReplicas(1).forEach(Host::pause);
    payment = shopper.sign(merchant, 5);
    assertThat(shopper.submit(payment)).isInstanceOf(Outcome.Pending.class);
    servers = List.of(cluster.waitForLeader(0), GATEWAY);
  }

  @Test
  void streamMarksAPendingStateOnlyIfTheRecipientsZoneIsSilent() {
    servers.forEach(server -> assertThat(streamStates(server)).noneMatch(it -> it.contains(MARK)));

    cluster.listWatchtowers(1).forEach(Host::pause);

    for (NodeId server : servers) {
      List<String> lines = streamStates(server);
      assertThat(lines.getFirst()).doesNotContain(MARK);
      assertThat(lines.getLast()).contains(MARK);
      StateRecord state =
          Json.decode(lines.getLast().getBytes(StandardCharsets.UTF_8), StateRecord.class);
      assertThat(state.status()).isEqualTo(StateRecord.Status.PENDING);
      assertThat(state.terms()).isEqualTo(payment.terms());
    }
  }

  @Test
  void batchResponseHasTheHeader() {
    cluster.listWatchtowers(1).forEach(Host::pause);
    Bytes body = new Bytes(BatchFormat.SUBMISSIONS.encode(List.of(payment)));
    HttpRequest batch = new HttpRequest("POST", "/v1/transfers/batch", Map.of(), Map.of(), body);

    for (NodeId server : servers) {
      assertThat(cluster.fetch(server, batch).headers())
          .containsEntry("nereid-finality", "unknown");
    }
  }

  private List<String> streamStates(NodeId server) {
    CreditStream stream = new CreditStream();
    cluster
        .getClientHost()
        .getHttpClient()
        .send(
            cluster.getTopology().getNode(server).url(),
            shopper.createRead("/states/stream", Map.of(), shopper.key, null),
            TIMEOUT,
            stream);
    simulation.runFor(Duration.ofSeconds(5));
    List<String> lines = stream.text.toString().lines().filter(line -> !line.isEmpty()).toList();
    assertThat(lines).hasSize(2);
    return lines;
  }
}
