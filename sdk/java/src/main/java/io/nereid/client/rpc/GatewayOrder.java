package io.nereid.client.rpc;

import io.nereid.protocol.core.Backports;
import io.nereid.runtime.config.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The order in which a client tries the gateways. */
final class GatewayOrder {
  /** With fewer, one slow gateway would be the first choice of all the clients of a group. */
  private static final int MIN_GATEWAYS_PER_GROUP = 2;

  /** {@code failureDomain} is the gateway's site, or else its host. */
  private record Gateway(Topology.Endpoint endpoint, String failureDomain) {}

  private record Listing(Topology topology, List<Gateway> gateways) {}

  /** A service that opens a client for each of its users passes the same topology each time. */
  private static volatile @Nullable Listing lastListing;

  private GatewayOrder() {}

  /**
   * Returns a random order, so that the clients of a lost gateway spread over all others. While
   * several failure domains remain, each gateway is followed by one of another.
   *
   * @param zone the one that the client will mostly call, if that is known
   */
  static List<Topology.Endpoint> shuffleGateways(
      Topology topology, @Nullable Integer zone, RandomGenerator random) {
    List<Gateway> gateways = new ArrayList<>(listGateways(topology));
    int firstIndex = zone == null ? -1 : drawIndexForZone(topology, zone, random);
    if (firstIndex < 0) {
      Backports.shuffle(gateways, random);
    } else {
      Collections.swap(gateways, 0, firstIndex);
      Backports.shuffle(gateways.subList(1, gateways.size()), random);
    }
    List<Topology.Endpoint> order = new ArrayList<>(gateways.size());
    for (int index = 0; index < gateways.size(); index++) {
      for (int next = index; index > 0 && next < gateways.size(); next++) {
        if (!gateways.get(next).failureDomain.equals(gateways.get(index - 1).failureDomain)) {
          Collections.swap(gateways, index, next);
          break;
        }
      }
      order.add(gateways.get(index).endpoint);
    }
    return order;
  }

  /**
   * Returns the index of a gateway in the share of {@code zone}'s group, or -1 if there are too
   * few. Each leader then has a few busy links instead of many thin ones, whose calls cannot share
   * a packet (journal/gateway-calls.md). The shares are proportional to the groups' zones.
   */
  private static int drawIndexForZone(Topology topology, int zone, RandomGenerator random) {
    List<List<Integer>> groups = topology.listGroups();
    int gatewayCount = topology.listGateways().size();
    if (gatewayCount < MIN_GATEWAYS_PER_GROUP * groups.size()) {
      return -1;
    }
    int priorZoneCount = 0;
    for (List<Integer> group : groups) {
      if (group.contains(zone)) {
        int offset = random.nextInt(group.size() * gatewayCount);
        return (priorZoneCount * gatewayCount + offset) / topology.getZoneCount();
      }
      priorZoneCount += group.size();
    }
    return -1;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost as much as listing.
  private static List<Gateway> listGateways(Topology topology) {
    Listing cached = lastListing;
    if (cached == null || cached.topology != topology) {
      Map<String, String> domainsByUrl = new HashMap<>();
      for (Topology.Node node : topology.nodes()) {
        domainsByUrl.put(node.url(), Objects.requireNonNullElse(node.site(), node.host()));
      }
      cached =
          new Listing(
              topology,
              topology.listGateways().stream()
                  .map(it -> new Gateway(it, domainsByUrl.getOrDefault(it.url(), it.url())))
                  .toList());
      lastListing = cached;
    }
    return cached.gateways;
  }
}
