package io.nereid.cluster.deploy;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Assigns zones to groups, and groups to fixed triples of servers, so that each server leads one.
 *
 * @param groups the zones of each group
 */
public record GroupLayout(List<List<Integer>> groups, int serverCount) {
  private static final int TRIPLE_SIZE = NodeId.REPLICAS_PER_ZONE;
  private static final int ZONES_PER_TRIPLE = 16;

  /** Up to this count, each zone is assumed busy enough to pay for its own processes. */
  private static final int MAX_UNGROUPED_ZONES = 4;

  /** Returns the recommended server count, or 0 if each replica should be a process. */
  public static int getDefaultServerCount(int zoneCount) {
    return zoneCount <= MAX_UNGROUPED_ZONES
        ? 0
        : TRIPLE_SIZE * Math.ceilDiv(zoneCount, ZONES_PER_TRIPLE);
  }

  /** Each of {@code hotZones} gets a group of its own, and the others are assigned round-robin. */
  public static GroupLayout create(int zoneCount, int serverCount, List<Integer> hotZones) {
    if (serverCount <= 0 || serverCount % TRIPLE_SIZE != 0) {
      throw new MalformedException(
          "server count is " + serverCount + ", expected a positive multiple of " + TRIPLE_SIZE);
    }
    Ranges.require("server count", serverCount, TRIPLE_SIZE, (long) TRIPLE_SIZE * zoneCount);
    hotZones.forEach(zone -> Ranges.require("hot zone", zone, 0, zoneCount - 1));
    Set<Integer> hot = Set.copyOf(hotZones);
    List<Integer> others =
        IntStream.range(0, zoneCount).boxed().filter(zone -> !hot.contains(zone)).toList();
    int sharedCount = Math.min(others.size(), Math.max(1, serverCount - hot.size()));
    List<List<Integer>> groups = new ArrayList<>();
    hot.forEach(zone -> groups.add(List.of(zone)));
    for (int group = 0; group < sharedCount; group++) {
      groups.add(
          IntStream.iterate(group, index -> index < others.size(), index -> index + sharedCount)
              .mapToObj(others::get)
              .toList());
    }
    groups.sort(Comparator.comparing(List::getFirst));
    return new GroupLayout(List.copyOf(groups), serverCount);
  }

  public int getTripleCount() {
    return serverCount / TRIPLE_SIZE;
  }

  /** Returns the server of replica {@code replicaIndex} of a group. Replica 0 normally leads. */
  public int getServer(int groupIndex, int replicaIndex) {
    int tripleCount = getTripleCount();
    return TRIPLE_SIZE * (groupIndex % tripleCount)
        + (groupIndex / tripleCount + replicaIndex) % TRIPLE_SIZE;
  }

  /** Returns the group replicas that run on {@code server}. */
  public List<NodeId> listReplicas(int server) {
    return IntStream.range(0, groups.size())
        .boxed()
        .flatMap(
            group ->
                NodeId.listReplicas(groups.get(group).getFirst()).stream()
                    .filter(replica -> getServer(group, replica.index()) == server))
        .toList();
  }
}
