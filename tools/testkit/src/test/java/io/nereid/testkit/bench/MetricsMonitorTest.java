package io.nereid.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.harness.SimulatedCluster;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HandshakeException;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.simulator.Simulation;
import io.nereid.testkit.load.ProgressPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricsMonitorTest {
  private static final String STREAM_URL = "https://streams.invalid";

  @Test
  void measuresAGatewayThatShedsVisitsAndCountsAProcessWithoutMetrics() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new Simulation(1), SimulatedCluster.Options.ofZones(1).withGateways(1));
    Topology simulated = cluster.getTopology();
    Topology.Node gateway = simulated.getNode(simulated.listNames(NodeId.Role.GATEWAY).getFirst());
    List<Topology.Node> nodes =
        simulated.nodes().stream()
            .map(
                it ->
                    it.equals(gateway)
                        ? new Topology.Node(
                            it.name(), it.host(), it.peerPort(), it.url(), STREAM_URL)
                        : it)
            .toList();
    Topology topology = new Topology(nodes, simulated.zoneWatchtowers(), simulated.listGateways());
    String silentUrl = topology.getNode(topology.getWatchtowers(0).getFirst()).url();

    try (NettyEventLoop loop = NettyEventLoop.start("metrics", 1, Throwable::printStackTrace)) {
      HttpClient http =
          (url, _, _, listener) -> {
            loop.execute(() -> respond(listener, url.equals(gateway.url()), url.equals(silentUrl)));
            return () -> {};
          };
      NetworkClient network = new NetworkClient(loop, http, cluster.getGenesis(), topology);
      ProgressPrinter progress = new ProgressPrinter(new PrintWriter(Writer.nullWriter()), false);

      Map<String, BenchReport.RoleUsage> roles =
          new MetricsMonitor(network, progress).stop().summarize(1);

      assertThat(roles.get("gateway"))
          .returns(1, BenchReport.RoleUsage::processes)
          .returns(0, BenchReport.RoleUsage::omittedProcesses);
      assertThat(roles.get("watchtower"))
          .returns(2, BenchReport.RoleUsage::processes)
          .returns(1, BenchReport.RoleUsage::omittedProcesses);
    }
  }

  private static void respond(HttpClient.Listener listener, boolean isShed, boolean isEmpty) {
    if (isShed) {
      listener.onFailure(new HandshakeException(new IOException("closed"), false));
      return;
    }
    String metrics = isEmpty ? "\n" : "nereid_process_cpu_milliseconds_total 5\n";
    listener.onHeaders(200, Map.of());
    listener.onData(metrics.getBytes(StandardCharsets.UTF_8));
    listener.onEnd();
  }
}
