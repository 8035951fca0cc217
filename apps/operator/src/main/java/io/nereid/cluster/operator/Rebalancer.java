package io.nereid.cluster.operator;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans moves from the zones' loads: a group of its own for each hot zone, a group to lead for each
 * server, and then similar loads in the other groups. A zone moves at most once. No I/O.
 */
public final class Rebalancer {
  /** Every zone costs this many entries a second more, so that idle ones spread by their count. */
  private static final double BASE_LOAD = 10;

  /** A hot zone has a server's share of the load, and this multiple of a zone's. */
  private static final double HOT_ZONE_FACTOR = 2;

  /** A group gives zones only to one whose load is below its own by this factor. */
  private static final double MIN_IMBALANCE = 1.2;

  /** A zone with more of the two groups' difference would only reverse it. */
  private static final double MAX_SHARE_OF_DIFFERENCE = 0.75;

  /** One planned move. {@code servers} are those of a new group, as for {@code --on}. */
  public record Move(int zone, int targetGroup, List<String> servers, String reason) {
    public MovePlan toPlan(Topology topology, @Nullable Integer firstPort) {
      return servers.isEmpty()
          ? MovePlan.toGroup(topology, zone, targetGroup)
          : MovePlan.toNewGroup(topology, zone, servers, firstPort);
    }

    public String describe() {
      return (servers.isEmpty()
              ? "move-zone %d --to-group %d".formatted(zone, targetGroup)
              : "move-zone %d --on %s".formatted(zone, String.join(",", servers)))
          + "  # "
          + reason;
    }
  }

  private final List<Double> loads;
  private final Set<Integer> idleZones;

  /** By name, as for {@code --on}. */
  private final Map<String, String> servers = new LinkedHashMap<>();

  private final List<Move> moves = new ArrayList<>();
  private final Set<Integer> hotZones = new LinkedHashSet<>();
  private Topology topology;

  private Rebalancer(
      Topology topology, List<Double> loads, Set<Integer> idleZones, List<String> addedServers) {
    this.topology = topology;
    this.loads = loads;
    this.idleZones = idleZones;
    for (String server : addedServers) {
      MovePlan.parseServer(topology, server, null);
      servers.put(MovePlan.parseServerName(server), server);
    }
    topology.listServers().forEach(server -> servers.put(server, server));
  }

  /**
   * Returns the moves in their order.
   *
   * @param loads by zone, in block entries a second
   * @param idleZones sealed or unregistered
   * @param addedServers each {@code server-N=HOST[@SITE]}
   */
  public static List<Move> planMoves(
      Topology topology, List<Double> loads, Set<Integer> idleZones, List<String> addedServers) {
    Rebalancer planner = new Rebalancer(topology, loads, idleZones, addedServers);
    planner.isolateHotZones();
    planner.assignLeaders();
    planner.balanceGroups();
    return List.copyOf(planner.moves);
  }

  private void isolateHotZones() {
    List<Integer> zones =
        IntStream.range(0, loads.size()).boxed().filter(it -> !idleZones.contains(it)).toList();
    double total = sumLoads(zones);
    double minLoad =
        Math.max(
            total / Math.max(servers.size(), topology.listGroups().size()),
            HOT_ZONE_FACTOR * total / zones.size());
    sortByLoad(zones).reversed().stream()
        .filter(zone -> getLoad(zone) >= minLoad)
        .forEach(hotZones::add);
    for (int zone : hotZones) {
      List<Integer> group = topology.getGroup(zone);
      String reason = "zone %d has %.0f%% of the load".formatted(zone, 100 * getLoad(zone) / total);
      if (group.getFirst() != zone) {
        tryNewGroup(zone, listServersByLoad(zone), reason);
        continue;
      }
      // A group is named after its first zone, so the others leave.
      for (int other : listMovableZones(group).reversed()) {
        if (!hotZones.contains(other)
            && listOpenGroups().stream()
                .noneMatch(
                    target -> tryMove(new Move(other, target.getFirst(), List.of(), reason)))) {
          tryNewGroup(other, listServersByLoad(other), reason);
        }
      }
    }
  }

  private void assignLeaders() {
    for (String server : servers.keySet()) {
      List<List<Integer>> groups = listOpenGroups().reversed();
      for (int i = 0; i < groups.size() && listLedGroups(server).isEmpty(); i++) {
        List<Integer> movable = listMovableZones(groups.get(i));
        if (!movable.isEmpty()) {
          tryNewGroup(movable.getLast(), List.of(server), server + " leads no group");
        }
      }
    }
  }

  private void balanceGroups() {
    for (int plannedCount = -1; plannedCount < moves.size(); ) {
      plannedCount = moves.size();
      List<List<Integer>> groups = listOpenGroups();
      for (List<Integer> heavy : groups.reversed()) {
        if (groups.stream().anyMatch(light -> tryBalance(heavy, light))) {
          break;
        }
      }
    }
  }

  private boolean tryBalance(List<Integer> heavy, List<Integer> light) {
    double difference = sumLoads(heavy) - sumLoads(light);
    String reason =
        "the groups have %.0f and %.0f entries a second"
            .formatted(sumMeasured(heavy), sumMeasured(light));
    return sumLoads(heavy) >= MIN_IMBALANCE * sumLoads(light)
        && listMovableZones(heavy).stream()
            .filter(zone -> getLoad(zone) <= MAX_SHARE_OF_DIFFERENCE * difference)
            .sorted(Comparator.comparingDouble(zone -> Math.abs(getLoad(zone) - difference / 2)))
            .anyMatch(zone -> tryMove(new Move(zone, light.getFirst(), List.of(), reason)));
  }

  /**
   * Takes the first of {@code leaders} that has two allowed followers, those with the fewest zones.
   */
  private void tryNewGroup(int zone, List<String> leaders, String reason) {
    List<String> followers =
        servers.keySet().stream().sorted(Comparator.comparingInt(this::countHostedZones)).toList();
    for (String leader : leaders) {
      List<String> others = followers.stream().filter(it -> !it.equals(leader)).toList();
      for (int third = 1; third < others.size(); third++) {
        for (int second = 0; second < third; second++) {
          List<String> names =
              Stream.of(leader, others.get(second), others.get(third))
                  .map(
                      name ->
                          topology.listServers().contains(name)
                              ? name
                              : servers.getOrDefault(name, name))
                  .toList();
          if (tryMove(new Move(zone, zone, names, reason))) {
            return;
          }
        }
      }
    }
  }

  /** Returns false if the move would put two nodes of a quorum on one host or site. */
  private boolean tryMove(Move move) {
    try {
      topology = move.toPlan(topology, null).announce(topology, 0, 0).withMove(null);
    } catch (MalformedException e) {
      return false;
    }
    moves.add(move);
    return true;
  }

  /** Returns the groups that may take zones, the lightest first. */
  private List<List<Integer>> listOpenGroups() {
    return topology.listGroups().stream()
        .filter(group -> !hotZones.contains(group.getFirst()) && !idleZones.containsAll(group))
        .sorted(Comparator.comparingDouble(this::sumLoads))
        .toList();
  }

  /** Returns the lightest first. */
  private List<Integer> listMovableZones(List<Integer> group) {
    return sortByLoad(
        group.stream()
            .skip(1)
            .filter(
                zone ->
                    !idleZones.contains(zone)
                        && moves.stream().noneMatch(move -> move.zone == zone))
            .toList());
  }

  /** Sorts by the load that each server leads, without that of {@code movingZone}. */
  private List<String> listServersByLoad(int movingZone) {
    return servers.keySet().stream()
        .sorted(
            Comparator.comparingDouble(
                server ->
                    listLedGroups(server).stream()
                        .flatMap(List::stream)
                        .filter(zone -> zone != movingZone)
                        .mapToDouble(this::getLoad)
                        .sum()))
        .toList();
  }

  /** Replica 0 is a group's preferred leader. */
  private List<List<Integer>> listLedGroups(String server) {
    return topology.listGroups().stream()
        .filter(
            group ->
                server.equals(topology.getNode(NodeId.ofReplica(group.getFirst(), 0)).server()))
        .toList();
  }

  private int countHostedZones(String server) {
    return (int) topology.nodes().stream().filter(node -> server.equals(node.server())).count();
  }

  private List<Integer> sortByLoad(List<Integer> zones) {
    return zones.stream().sorted(Comparator.comparingDouble(this::getLoad)).toList();
  }

  private double sumLoads(List<Integer> zones) {
    return zones.stream().mapToDouble(this::getLoad).sum();
  }

  private double sumMeasured(List<Integer> zones) {
    return zones.stream().mapToDouble(loads::get).sum();
  }

  private double getLoad(int zone) {
    return idleZones.contains(zone) ? 0 : loads.get(zone) + BASE_LOAD;
  }
}
