package io.nereid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Topology.Node SERVER = Topologies.createNode(NodeId.LEDGER);
  private static final List<Byte> PAYLOADS =
      IntStream.range(0, 100).mapToObj(index -> (byte) index).toList();

  private final Simulation simulation = new Simulation(3);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<Byte> received = new ArrayList<>();
  private final List<HttpExchange> exchanges = new ArrayList<>();
  private final StringBuilder transcript = new StringBuilder();
  private final Host server = simulation.addNode(SERVER, this::startNode);
  private final Host peer =
      simulation.addNode(Topologies.createNode(NodeId.ofWatchtower(0)), this::startNode);
  private final Host client = simulation.addClient("client", _ -> {});

  @Test
  void isReliableAndInOrderByDefault() {
    assertThat(sendPayloads(peer, server)).isEqualTo(PAYLOADS);
  }

  @Test
  void dropsDuplicatesAndReorders() {
    network.setConditions(NetworkConditions.RELIABLE.withLoss(0.5));
    assertThat(sendPayloads(peer, server)).isSorted().hasSizeBetween(1, 99);

    network.setConditions(NetworkConditions.RELIABLE.withDuplication(1));
    assertThat(sendPayloads(peer, server)).isSorted().hasSize(200);

    network.setConditions(NetworkConditions.RELIABLE.withReordering(0.5));
    assertThat(sendPayloads(peer, server))
        .containsExactlyInAnyOrderElementsOf(PAYLOADS)
        .isNotEqualTo(PAYLOADS);
  }

  @Test
  void aOneWayPartitionBlocksOneDirectionButNotObservers() {
    List<SentMessage> observed = new ArrayList<>();
    network.addMessageObserver(observed::add);
    network.partitionOneWay(List.of(peer), List.of(server));
    assertThat(sendPayloads(peer, server)).isEmpty();
    assertThat(observed).hasSize(100);
    assertThat(sendPayloads(server, peer)).isEqualTo(PAYLOADS);

    network.heal();
    assertThat(sendPayloads(peer, server)).isEqualTo(PAYLOADS);
  }

  @Test
  void aStreamResumesAfterAPartitionHeals() {
    List<SentResponse> observed = new ArrayList<>();
    network.addResponseObserver(observed::add);
    HttpExchange exchange = openStream();
    network.isolate(client);
    exchange.write("one ".getBytes(StandardCharsets.UTF_8));
    exchange.write("two".getBytes(StandardCharsets.UTF_8));
    exchange.end();
    simulation.runFor(SECOND);
    assertThat(transcript).hasToString("<200>");
    assertThat(observed).hasSize(2);

    network.heal();
    simulation.runFor(SECOND.multipliedBy(20));
    assertThat(transcript).hasToString("<200>one two<end>");
  }

  @Test
  void aRequestTimesOutAfterTheServerActed() {
    network.partitionOneWay(List.of(server), List.of(client));
    HttpExchange exchange = openStream();
    simulation.runFor(SECOND.multipliedBy(20));

    assertThat(transcript).hasToString("<SocketTimeoutException>");
    assertThat(exchange.isOpen()).isFalse();
  }

  @Test
  void aCrashedServerResetsAndThenRefusesConnections() {
    openStream();
    server.crash();
    simulation.runFor(SECOND);
    sendRequest();
    simulation.runFor(SECOND);

    assertThat(transcript).hasToString("<200><SocketException><ConnectException>");
  }

  @Test
  void aPowerLossLeavesTheClientToTimeOut() {
    openStream();
    server.losePower();
    simulation.runFor(SECOND.multipliedBy(20));

    assertThat(transcript).hasToString("<200><SocketTimeoutException>");
  }

  @Test
  void aCancelledRequestStillArrivesButNeverCallsBack() {
    sendRequest().cancel();
    simulation.runFor(SECOND.multipliedBy(20));

    assertThat(exchanges).singleElement().matches(exchange -> !exchange.isOpen());
    assertThat(transcript).isEmpty();
  }

  @Test
  void aPausedClientExertsBackpressure() {
    HttpExchange exchange = openStream();
    client.pause();
    exchange.write("data".getBytes(StandardCharsets.UTF_8));
    exchange.runWhenWritable(() -> transcript.append("<writable>"));
    simulation.runFor(SECOND);
    assertThat(transcript).hasToString("<200>");

    client.resume();
    simulation.runFor(SECOND);
    assertThat(transcript).hasToString("<200>data<writable>");
  }

  private void startNode(Environment environment) {
    environment.network().subscribeBytes(1, (_, payload) -> received.add(payload[0]));
    environment
        .router()
        .addRoute(
            "GET",
            "/stream",
            (exchange, _) -> {
              exchanges.add(exchange);
              exchange.startStream(200, Map.of());
            });
  }

  private List<Byte> sendPayloads(Host source, Host destination) {
    received.clear();
    for (byte payload : PAYLOADS) {
      source.getEnvironment().network().sendBytes(destination.getNodeId(), 1, new byte[] {payload});
    }
    simulation.runFor(SECOND);
    return received;
  }

  private HttpExchange openStream() {
    sendRequest();
    simulation.runFor(SECOND);
    return exchanges.getLast();
  }

  private Cancellable sendRequest() {
    HttpRequest request = new HttpRequest("GET", "/stream", Map.of(), Map.of(), Bytes.EMPTY);
    return client
        .getHttpClient()
        .send(SERVER.url(), request, SECOND.multipliedBy(10), new TranscriptListener());
  }

  private final class TranscriptListener implements HttpClient.Listener {
    @Override
    public void onHeaders(int status, Map<String, String> headers) {
      transcript.append("<" + status + ">");
    }

    @Override
    public void onData(byte[] data) {
      transcript.append(new String(data, StandardCharsets.UTF_8));
    }

    @Override
    public void onEnd() {
      transcript.append("<end>");
    }

    @Override
    public void onFailure(IOException cause) {
      transcript.append("<" + cause.getClass().getSimpleName() + ">");
    }
  }
}
