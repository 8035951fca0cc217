package io.nereid.testkit.chaos.fault;

import io.nereid.runtime.net.NodeId;
import java.util.List;

/** Wall clocks that jump, through {@link ClockAgent}. */
public final class ClockFaults {
  /** Below and above a transfer's lifetime of 30 s, in both directions. */
  private static final List<Integer> OFFSETS_MILLIS = List.of(-45_000, 8_000, -8_000, 40_000);

  private ClockFaults() {}

  /** Skews the leader one way, and a follower, a watchtower and the ledger the other way. */
  public static void skewClocks(Round round) {
    int offset = OFFSETS_MILLIS.get(round.variant() % OFFSETS_MILLIS.size());
    NodeId leader = round.findLeader();
    List<NodeId> others =
        List.of(
            round.chooseNode(Round.excludeNodes(round.listReplicas(), List.of(leader))),
            round.chooseNode(round.listWatchtowers(round.zone())),
            NodeId.LEDGER);
    String target = "%s by %+d ms, %s by %+d ms".formatted(leader, offset, others, -offset);
    try (var _ = round.run().beginFault("clock-skew", target)) {
      writeOffset(round, leader, offset);
      others.forEach(node -> writeOffset(round, node, -offset));
      round.holdFault();
      writeOffset(round, leader, 0);
      others.forEach(node -> writeOffset(round, node, 0));
    }
  }

  private static void writeOffset(Round round, NodeId node, int offsetMillis) {
    Agents.writeSetting(ClockAgent.class, round, node, offsetMillis);
  }
}
