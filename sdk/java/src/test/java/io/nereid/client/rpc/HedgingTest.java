package io.nereid.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.harness.SimulatedCluster;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HandshakeException;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HedgingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final IOException CLOSED = new HandshakeException(new IOException(), false);
  private static final IOException RESET = new HandshakeException(new IOException(), true);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(1));
  private final EventLoop loop = cluster.getClientHost().getLoop();
  private final Deque<Duration> responseTimes = new ArrayDeque<>();
  private final Deque<IOException> refusals = new ArrayDeque<>();
  private final List<String> requestedUrls = new ArrayList<>();
  private final Set<String> connectedUrls = new HashSet<>();
  private final List<String> abortedUrls = new ArrayList<>();
  private final ServerGroup gateways = createGateways();

  /** Whether a connected gateway reports its progress, as one that runs does. */
  private boolean reportsProgress = true;

  private boolean acceptsConnections;

  @Test
  void staysWithTheGatewayThatAnswersFirst() {
    Duration elapsed = fetch(10_000, 20);
    fetch(20);

    assertThat(elapsed).isLessThan(Duration.ofMillis(250));
    assertThat(requestedUrls.get(2)).isEqualTo(requestedUrls.get(1));
    assertThat(abortedUrls).containsExactly(requestedUrls.get(0));
  }

  @Test
  void triesAtMostThreeGatewaysIfAllAreSlow() {
    fetch(3_000, 3_000, 3_000);
    fetch(20);

    assertThat(requestedUrls).hasSize(4).endsWith(requestedUrls.get(0));
    assertThat(abortedUrls).isEqualTo(requestedUrls.subList(1, 3));
  }

  @Test
  void waitsForASlowAnswerOnAnOpenConnection() {
    fetch(20);
    fetch(3_000);

    assertThat(requestedUrls).containsExactly(requestedUrls.get(0), requestedUrls.get(0));
  }

  @Test
  void waitsForASlowFirstAnswerAfterAQuickHandshake() {
    loop.schedule(Duration.ofMillis(20), () -> connectedUrls.add(requestedUrls.getFirst()));
    fetch(3_000);

    assertThat(requestedUrls).hasSize(1);
  }

  @Test
  void waitsForAnAnswerWithinTheHedgeDelayWithoutAReportOfProgress() {
    reportsProgress = false;
    loop.schedule(Duration.ofMillis(20), () -> connectedUrls.add(requestedUrls.getFirst()));
    fetch(1_300);
    fetch(1_300);

    assertThat(requestedUrls).containsExactly(requestedUrls.get(0), requestedUrls.get(0));
  }

  @Test
  void waitsASecondForTheHandshakeOfAGatewayThatAcceptedTheConnection() {
    acceptsConnections = true;
    fetch(950);

    assertThat(requestedUrls).hasSize(1);
  }

  @Test
  void leavesAGatewayThatAcceptsConnectionsAndNeverAnswers() {
    acceptsConnections = true;

    assertThat(fetch(60_000, 100)).isLessThan(Duration.ofMillis(1_200));
    assertThat(abortedUrls).containsExactly(requestedUrls.get(0));
  }

  @Test
  void leavesAGatewayWithinTwoSecondsOfItsLastReportOfProgress() {
    fetch(20);
    loop.schedule(Duration.ofMillis(1_500), () -> reportsProgress = false);

    assertThat(fetch(60_000, 100)).isBetween(Duration.ofMillis(2_800), Duration.ofMillis(3_400));
  }

  @Test
  void leavesAConnectedGatewayThatWentSilentWithinTwoSeconds() {
    reportsProgress = false;
    fetch(20);
    Duration elapsed = fetch(60_000, 100);
    fetch(20);

    assertThat(elapsed).isLessThan(Duration.ofSeconds(2));
    assertThat(requestedUrls.get(3))
        .isEqualTo(requestedUrls.get(2))
        .isNotEqualTo(requestedUrls.get(1));
  }

  @Test
  void hedgesTwiceInAllWhileEveryAnswerIsSlow() {
    reportsProgress = false;
    fetch(20);
    fetch(4_500, 4_500);
    fetch(4_500, 4_500);
    for (int call = 0; call < 10; call++) {
      fetch(4_500);
    }
    assertThat(requestedUrls).hasSize(15);

    fetch(20);
    assertThat(fetch(60_000, 100)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void doesNotBlameTheGatewayForItsOwnPause() {
    Host client = cluster.getClientHost();
    simulation.schedule(Duration.ofMillis(50), client::pause);
    simulation.schedule(Duration.ofMillis(400), client::resume);
    fetch(450);

    assertThat(requestedUrls).hasSize(1);
  }

  @Test
  void leavesGatewaysThatCloseItsConnectionWithoutAWait() {
    refusals.addAll(Collections.nCopies(4, CLOSED));

    assertThat(fetch(5, 5, 5, 5, 20)).isLessThan(Duration.ofMillis(50));
    assertThat(requestedUrls).hasSize(5).doesNotHaveDuplicates();
  }

  @Test
  void backsOffAfterAReset() {
    refusals.add(RESET);
    assertThat(fetch(5, 20)).isBetween(Duration.ofMillis(500), Duration.ofMillis(1_050));
  }

  /** Seven closed connections in a row had cost 6.5 to 13 s. */
  @ParameterizedTest
  @CsvSource({
    "5, 100, 200",
    "7, 100, 200",
    "10, 350, 700",
    "14, 350, 700",
    "15, 850, 1700",
    "17, 6850, 13700"
  })
  void pausesAfterEveryFifthClosedConnectionAndBacksOffFromTheFifteenth(
      int closedCount, long minWaitMillis, long maxWaitMillis) {
    refusals.addAll(Collections.nCopies(closedCount, CLOSED));

    Duration elapsed = fetch(LongStream.rangeClosed(0, closedCount).map(_ -> 1).toArray());

    assertThat(elapsed.toMillis() - closedCount).isBetween(minWaitMillis, maxWaitMillis + 10);
    assertThat(requestedUrls).hasSize(closedCount + 1);
  }

  /** Makes one call, whose requests take {@code responseMillis}, and returns its duration. */
  private Duration fetch(long... responseMillis) {
    LongStream.of(responseMillis).mapToObj(Duration::ofMillis).forEach(responseTimes::add);
    long startTime = loop.nanoTime();
    cluster.await(gateways.fetch(HttpRequest.ofGet("/"), body -> body.length, TIMEOUT));
    return Duration.ofNanos(loop.nanoTime() - startTime);
  }

  private ServerGroup createGateways() {
    HttpClient http =
        new HttpClient() {
          @Override
          public Cancellable send(
              String url, HttpRequest request, Duration timeout, Listener listener) {
            requestedUrls.add(url);
            Cancellable reports =
                loop.scheduleRepeating(
                    Duration.ofMillis(700),
                    () -> {
                      if (reportsProgress
                          && isConnected(url)
                          && request.requestsProgressReports()) {
                        listener.onProgress();
                      }
                    });
            Cancellable response =
                loop.schedule(
                    responseTimes.remove(),
                    () -> {
                      reports.cancel();
                      if (!refusals.isEmpty()) {
                        listener.onFailure(refusals.remove());
                        return;
                      }
                      connectedUrls.add(url);
                      listener.onHeaders(200, Map.of());
                      listener.onEnd();
                    });
            return () -> {
              reports.cancel();
              response.cancel();
            };
          }

          @Override
          public boolean isAccepted(String url) {
            return acceptsConnections || isConnected(url);
          }

          @Override
          public boolean isConnected(String url) {
            return connectedUrls.contains(url);
          }

          @Override
          public void abortConnecting(String url) {
            abortedUrls.add(url);
          }
        };
    List<Topology.Endpoint> endpoints =
        IntStream.range(0, 5)
            .mapToObj(index -> "https://gateway-" + index + ".invalid")
            .map(url -> new Topology.Endpoint(url, url))
            .toList();
    Topology direct = cluster.getTopology();
    Topology topology = new Topology(direct.nodes(), direct.zoneWatchtowers(), endpoints);
    return new NetworkClient(loop, http, cluster.getGenesis(), topology).getZone(0).getServers();
  }
}
