package io.nereid.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryFloodTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(1),
          ZoneOptions.DEFAULT,
          new StoreOptions(1 << 18, 128 << 20, 0, 1 << 30, 256, 80L << 30));

  @Test
  void restoredWalletPaysPromptlyWhileAnotherOwnerFloodsTheWatchtowers() {
    TestWallet alice = new TestWallet(cluster, 0).fund(100);
    TestWallet shop = new TestWallet(cluster, 0);
    alice.pay(shop, 1, "order-1");
    startFlood();
    TestWallet restored = alice.restoreFromKey();
    Duration startTime = simulation.getElapsedTime();

    assertThat(restored.pay(shop, 1, "order-1").duplicate()).isTrue();
    assertThat(restored.pay(shop, 1, "order-2").status()).isEqualTo(PaymentResult.Status.FINAL);

    assertThat(simulation.getElapsedTime().minus(startTime)).isLessThan(Duration.ofSeconds(2));
  }

  private void startFlood() {
    SigningKey key = SigningKey.generate(simulation.getRandom());
    Address channel = new Address(0, key.getPublicKey());
    cluster.deposit(channel, 1);
    EventLoop loop = cluster.getClientHost().getLoop();
    ReadAuthorization.Request scope =
        new ReadAuthorization.Request(
            cluster.getGenesis().computeNetworkId(), channel, loop.currentTimeMillis() + 300_000);
    HttpRequest read =
        new HttpRequest(
            "GET",
            "/v1/channels/" + channel + "/credits",
            Map.of(),
            Map.of("authorization", ReadAuthorization.sign(scope, key, null).toHeader()),
            Bytes.EMPTY);
    List<NodeId> servers = new ArrayList<>(List.of(cluster.waitForLeader(0)));
    for (Host watchtower : cluster.listWatchtowers(0)) {
      watchtower.getDrive().setReadLatency(Duration.ofMillis(5));
      servers.add(watchtower.getNodeId());
    }
    loop.scheduleRepeating(
        Duration.ofNanos(500_000),
        () -> {
          for (NodeId server : servers) {
            var _ = cluster.send(server, read, TestWallet.TIMEOUT);
          }
        });
    simulation.runFor(Duration.ofSeconds(2));
  }
}
