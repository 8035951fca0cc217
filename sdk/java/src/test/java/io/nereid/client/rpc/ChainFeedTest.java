package io.nereid.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChainFeedTest {
  private static final int CREDIT_COUNT = 2_200;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(1).withGateways(1));
  private final Host host = cluster.getClientHost();
  private final List<String> paths = new ArrayList<>();
  private final ByteArrayOutputStream heldData = new ByteArrayOutputStream();
  private Runnable releaseData = () -> {};

  @Test
  void keepsItsStreamThroughABurstOfSeveralPages() {
    SigningKey key = SigningKey.generate(host.getLoop().getRandom());
    ReadCredentials shop = ReadCredentials.ofOwner(0, key);
    TestWallet payer = new TestWallet(cluster, 0).fund(CREDIT_COUNT);
    ChainFeed<CreditRecord> feed =
        new NetworkClient(
                host.getLoop(), this::sendAndHoldData, cluster.getGenesis(), cluster.getTopology())
            .createReader(shop)
            .openFeed(Chain.CREDITS, 1);
    assertThat(cluster.await(feed.poll(Duration.ofSeconds(1)))).isEmpty();
    payer.joinAll(
        IntStream.range(0, CREDIT_COUNT)
            .mapToObj(index -> new Payment(shop.channel(), 1, "r" + index))
            .map(payment -> payer.submit(() -> payer.getCore().pay(payment, TestWallet.TIMEOUT)))
            .toList());
    simulation.runFor(Duration.ofMillis(500));
    releaseData.run();
    while (feed.getNextSequence() <= CREDIT_COUNT) {
      assertThat(cluster.await(feed.poll(Duration.ofSeconds(1)))).isNotEmpty();
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(paths).singleElement().asString().endsWith("/stream");
  }

  private Cancellable sendAndHoldData(
      String url, HttpRequest request, Duration timeout, HttpClient.Listener listener) {
    paths.add(request.path());
    releaseData = () -> listener.onData(heldData.toByteArray());
    HttpClient.Listener holder =
        new HttpClient.Listener() {
          @Override
          public void onHeaders(int status, Map<String, String> headers) {
            listener.onHeaders(status, headers);
          }

          @Override
          public void onData(byte[] data) {
            heldData.writeBytes(data);
          }

          @Override
          public void onEnd() {
            throw new AssertionError(request.path() + " ended");
          }

          @Override
          public void onFailure(IOException cause) {
            throw new AssertionError(cause);
          }
        };
    return host.getHttpClient().send(url, request, timeout, holder);
  }
}
