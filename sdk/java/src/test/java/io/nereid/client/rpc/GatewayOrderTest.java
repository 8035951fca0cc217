package io.nereid.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayOrderTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsAnywhereAndContinuesInAnotherSiteOrOnAnotherHost(boolean hasSites) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int index = 0; index < 9; index++) {
      String host = "host-" + (hasSites ? index : index / 3);
      String url = "https://gateway-" + index + ".invalid";
      nodes.add(
          new Topology.Node(NodeId.ofGateway(index), host, 1, url, url)
              .withSite(hasSites ? "site-" + index / 3 : null));
    }
    List<Topology.Endpoint> endpoints = new Topology(nodes, List.of()).listNodeEndpoints();
    Topology topology = new Topology(nodes, List.of(), endpoints);
    Random random = new Random(1);
    Set<Topology.Endpoint> firstChoices = new HashSet<>();

    for (int client = 0; client < 200; client++) {
      List<Topology.Endpoint> order = GatewayOrder.shuffleGateways(topology, null, random);
      firstChoices.add(order.get(0));
      assertThat(order).containsExactlyInAnyOrderElementsOf(endpoints);
      for (int index = 1; index < 6; index++) {
        assertThat(endpoints.indexOf(order.get(index)) / 3)
            .isNotEqualTo(endpoints.indexOf(order.get(index - 1)) / 3);
      }
    }

    assertThat(firstChoices).hasSameSizeAs(endpoints);
  }

  @Test
  void startsInTheShareOfItsGroupAndLoadsAllGatewaysEqually() {
    List<Topology.Endpoint> endpoints =
        IntStream.range(0, 10)
            .mapToObj(index -> "https://gateway-" + index + ".invalid")
            .map(url -> new Topology.Endpoint(url, url))
            .toList();
    List<List<NodeId>> watchtowers =
        Collections.nCopies(4, IntStream.range(0, 3).mapToObj(NodeId::ofWatchtower).toList());
    Topology topology =
        new Topology(List.of(), watchtowers, endpoints, List.of(List.of(0, 2, 3), List.of(1)));
    Random random = new Random(1);
    int[] firstCounts = new int[endpoints.size()];
    Set<Topology.Endpoint> secondChoices = new HashSet<>();

    for (int client = 0; client < 10_000; client++) {
      int zone = client % 4;
      List<Topology.Endpoint> order = GatewayOrder.shuffleGateways(topology, zone, random);
      int first = endpoints.indexOf(order.get(0));
      firstCounts[first]++;
      assertThat(first).isBetween(zone == 1 ? 7 : 0, zone == 1 ? 9 : 7);
      if (zone == 1) {
        secondChoices.add(order.get(1));
      }
    }

    assertThat(IntStream.of(firstCounts)).allMatch(count -> Math.abs(count - 1_000) < 120);
    assertThat(secondChoices).hasSameSizeAs(endpoints);
  }
}
