package io.nereid.client.wallet;

import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.Comparator;

final class ZoneKeys {
  private ZoneKeys() {}

  /** Retires generation 0 of {@code zone}, and registers generation 1 at its last stored block. */
  static void replaceKey(SimulatedCluster cluster, int zone) {
    retireKey(cluster, zone);
    registerKey(cluster, zone);
  }

  static void retireKey(SimulatedCluster cluster, int zone) {
    cluster.installZoneKey(zone, 1, SigningKey.generate(cluster.getSimulation().getRandom()));
    submitOrder(cluster, zone, new OperatorOrder.RetireKey(0));
  }

  static void registerKey(SimulatedCluster cluster, int zone) {
    SigningKey nextKey = cluster.getZoneKey(zone, 1);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    WatchtowerStatus.Zone cut =
        cluster.getTopology().getWatchtowers(zone).stream()
            .flatMap(
                node ->
                    cluster
                        .fetch(node, HttpRequest.ofGet("/v1/status"))
                        .decodeJson(WatchtowerStatus.class)
                        .zones()
                        .stream())
            .filter(stored -> stored.zone() == zone)
            .max(Comparator.comparingLong(WatchtowerStatus.Zone::storedHeight))
            .orElseThrow();
    submitOrder(
        cluster,
        zone,
        new OperatorOrder.RegisterKey(
            1, nextKey.getPublicKey(), cut.storedHeight(), cut.storedHash()));
  }

  private static void submitOrder(SimulatedCluster cluster, int zone, OperatorOrder.Action action) {
    cluster.submitClaim(
        new OperatorOrder(cluster.getGenesis().computeNetworkId(), zone, action)
            .sign(cluster.getOperatorKey()));
  }
}
