package io.nereid.cluster.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TitleExportTest {
  /** The title list of 400,000 channels has this size. */
  private static final int PADDING_BYTES = 69_000_000;

  @Test
  void readsTheListOfALargeZone() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(1));
    simulation.runFor(Duration.ofSeconds(3));
    Host host = cluster.getClientHost();
    EventLoop loop = host.getLoop();
    HttpClient http =
        (url, request, timeout, listener) ->
            host.getHttpClient()
                .fetch(
                    url,
                    request,
                    timeout,
                    response -> padList(response, request.path().endsWith("/title-list"), listener),
                    listener::onFailure);
    AuditClient client =
        new AuditClient(new NetworkClient(loop, http, cluster.getGenesis(), cluster.getTopology()));

    CompletableFuture<TitleList> list =
        client.fetchTitles(0, cluster.getOperatorKey(), Duration.ofSeconds(2));

    assertThat(cluster.await(list).getEpoch()).isPositive();
  }

  private static void padList(HttpResponse response, boolean isList, HttpClient.Listener listener) {
    byte[] body = response.body().array();
    byte[] padded =
        Arrays.copyOf(body, body.length + (isList && response.status() == 200 ? PADDING_BYTES : 0));
    Arrays.fill(padded, body.length, padded.length, (byte) ' ');
    listener.onHeaders(response.status(), response.headers());
    listener.onData(padded);
    listener.onEnd();
  }
}
