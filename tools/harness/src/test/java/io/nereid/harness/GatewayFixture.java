package io.nereid.harness;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Two gateways in front of two zones, each with its own watchtowers. */
abstract class GatewayFixture {
  static final NodeId GATEWAY = NodeId.ofGateway(0);
  static final NodeId OTHER_GATEWAY = NodeId.ofGateway(1);
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Simulation simulation = new Simulation(1);
  final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, SimulatedCluster.Options.ofZones(2).withWatchtowers(6).withGateways(2));
  final Account shopper = new Account(cluster, 0, 10_000);
  final Account merchant = new Account(cluster, 1, 0);

  /** Returns the calls in {@code message}, if it is from a gateway. */
  static List<GatewayTopics.Call> listCalls(SentMessage message) {
    return message.decode(GatewayTopics.REQUESTS).stream()
        .flatMap(requests -> requests.items().stream())
        .filter(GatewayTopics.Call.class::isInstance)
        .map(GatewayTopics.Call.class::cast)
        .toList();
  }

  /** Pays 1 to {@code recipient}, {@code count} times in one batch. */
  void payInOneBatch(Account recipient, int count) {
    cluster.await(
        shopper.sendBatch(
            cluster.waitForLeader(0),
            shopper.signPipeline(Collections.nCopies(count, recipient), 1)));
  }

  /** Returns {@code count} streams, once each has a status. */
  List<CreditStream> openStreams(NodeId gateway, Account owner, int count) {
    List<CreditStream> streams =
        requestStreams(
            gateway, owner.createRead("/credits/stream", Map.of(), owner.key, null), count);
    simulation.runUntil(() -> streams.stream().allMatch(stream -> stream.status != 0), TIMEOUT);
    return streams;
  }

  List<CreditStream> requestStreams(NodeId gateway, HttpRequest request, int count) {
    List<CreditStream> streams = Stream.generate(CreditStream::new).limit(count).toList();
    String url = cluster.getTopology().getNode(gateway).streamUrl();
    for (CreditStream stream : streams) {
      cluster.getClientHost().getHttpClient().send(url, request, Duration.ofMinutes(5), stream);
    }
    return streams;
  }
}
