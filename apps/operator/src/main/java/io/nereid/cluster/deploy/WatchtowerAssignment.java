package io.nereid.cluster.deploy;

import static java.util.Objects.requireNonNull;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives each zone of a new network its least loaded eligible watchtowers. */
final class WatchtowerAssignment {
  private static final int MAX_WATCHTOWERS = 10_000;

  /**
   * Zones that get the same watchtowers, so that their blocks share each message and write. They
   * run on the same hosts as {@code firstZone}.
   */
  private record Unit(int firstZone, @Nullable String region) {}

  private final List<NetworkSpec.Machine> pool;
  private final Placement.Isolation isolation;
  private final int[] unitCounts;

  private WatchtowerAssignment(List<NetworkSpec.Machine> pool, Placement.Isolation isolation) {
    this.pool = pool;
    this.isolation = isolation;
    this.unitCounts = new int[pool.size()];
  }

  /** Returns the watchtowers of each zone. Zones with a region choose first. */
  static List<List<NodeId>> assignWatchtowers(
      NetworkSpec spec, List<Topology.Node> nodes, Placement.Isolation isolation) {
    List<NetworkSpec.Machine> pool = spec.watchtowers();
    Ranges.require("watchtower count", pool.size(), Topology.WATCHTOWERS_PER_ZONE, MAX_WATCHTOWERS);
    List<Unit> unitsByZone = listUnits(spec);
    List<Unit> units =
        unitsByZone.stream()
            .distinct()
            .sorted(Comparator.comparing(unit -> unit.region == null))
            .toList();
    List<Set<String>> replicaHosts = units.stream().map(it -> listHosts(nodes, it)).toList();
    WatchtowerAssignment assignment = new WatchtowerAssignment(pool, isolation);
    Map<Unit, List<NodeId>> chosen = new HashMap<>();
    for (int index = 0; index < units.size(); index++) {
      Unit unit = units.get(index);
      Set<String> laterHosts = new HashSet<>();
      replicaHosts.subList(index + 1, units.size()).forEach(laterHosts::addAll);
      chosen.put(
          unit,
          assignment.chooseWatchtowers(
              unitsByZone.indexOf(unit), unit.region, replicaHosts.get(index), laterHosts));
    }
    return unitsByZone.stream().map(unit -> requireNonNull(chosen.get(unit))).toList();
  }

  /**
   * Returns each zone's unit. If the pool has three watchtowers for each triple of servers, every
   * triple gets its own. Its groups share them, or divide them if there are more.
   */
  private static List<Unit> listUnits(NetworkSpec spec) {
    List<NetworkSpec.Zone> zones = spec.listZones();
    int[] firstZones = IntStream.range(0, zones.size()).toArray();
    GroupLayout layout = spec.findGroupLayout();
    if (layout != null) {
      int tripleCount = layout.getTripleCount();
      int setCount = spec.watchtowers().size() / Topology.WATCHTOWERS_PER_ZONE;
      List<List<Integer>> groups = layout.groups();
      for (int group = 0; group < groups.size(); group++) {
        int triple = group % tripleCount;
        int ownSetCount = Math.ceilDiv(setCount - triple, tripleCount);
        int firstGroup =
            setCount < tripleCount
                ? group
                : triple + tripleCount * (group / tripleCount % ownSetCount);
        groups.get(group).forEach(zone -> firstZones[zone] = groups.get(firstGroup).getFirst());
      }
    }
    return IntStream.range(0, zones.size())
        .mapToObj(zone -> new Unit(firstZones[zone], zones.get(zone).region()))
        .toList();
  }

  private static Set<String> listHosts(List<Topology.Node> nodes, Unit unit) {
    return nodes.stream()
        .filter(node -> node.name().isReplicaOf(unit.firstZone))
        .map(Topology.Node::host)
        .collect(Collectors.toSet());
  }

  /**
   * Among equally loaded watchtowers, this takes those that later units could use least: in the
   * site that has the most of them, and on {@code laterHosts}, which run those units' replicas.
   */
  private List<NodeId> chooseWatchtowers(
      int zone, @Nullable String region, Set<String> replicaHosts, Set<String> laterHosts) {
    int minUnitCount = Arrays.stream(unitCounts).min().orElseThrow();
    Map<@Nullable String, Integer> spareCountBySite = new HashMap<>();
    IntStream.range(0, pool.size())
        .filter(index -> unitCounts[index] == minUnitCount)
        .forEach(index -> spareCountBySite.merge(pool.get(index).site(), 1, Integer::sum));
    List<Integer> candidates =
        IntStream.range(0, pool.size())
            .boxed()
            .filter(index -> region == null || region.equals(pool.get(index).region()))
            .sorted(
                Comparator.<Integer>comparingInt(index -> unitCounts[index])
                    .thenComparingInt(
                        index -> -spareCountBySite.getOrDefault(pool.get(index).site(), 0))
                    .thenComparing(index -> !laterHosts.contains(pool.get(index).host())))
            .toList();
    Set<String> usedHosts = new HashSet<>(replicaHosts);
    Set<@Nullable String> usedSites = new HashSet<>();
    List<NodeId> chosen = new ArrayList<>();
    for (int index : candidates) {
      NetworkSpec.Machine machine = pool.get(index);
      if ((isolation == Placement.Isolation.SHARED_HOST || !usedHosts.contains(machine.host()))
          && (machine.site() == null || usedSites.add(machine.site()))) {
        usedHosts.add(machine.host());
        unitCounts[index]++;
        chosen.add(NodeId.ofWatchtower(index));
        if (chosen.size() == Topology.WATCHTOWERS_PER_ZONE) {
          return List.copyOf(chosen);
        }
      }
    }
    boolean hasSites = pool.stream().map(NetworkSpec.Machine::site).anyMatch(Objects::nonNull);
    throw new MalformedException(
        "zone %d needs %d watchtowers%s%s on distinct hosts that run none of its replicas, but only %s qualify"
            .formatted(
                zone,
                Topology.WATCHTOWERS_PER_ZONE,
                region == null ? "" : " in region '" + region + "'",
                hasSites ? " in three sites," : "",
                chosen));
  }
}
