package io.nereid.runtime.health;

import io.nereid.runtime.net.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * One reason why a network is not healthy.
 *
 * @param node the node that has the problem; absent if it is the whole {@code zone}'s
 * @param zone with a {@code node}, the zone in which it has the problem, if only one
 * @param check the problem's name in docs/runbooks.md
 * @param disqualifying whether {@code node} cannot be relied on for a quorum
 */
public record Problem(
    @Nullable NodeId node,
    @Nullable Integer zone,
    String check,
    boolean disqualifying,
    String message) {
  static Problem ofNode(NodeId node, String check, String message) {
    return new Problem(node, null, check, true, message);
  }

  static Problem ofZone(int zone, String check, String message) {
    return new Problem(null, zone, check, false, message);
  }

  @Override
  public String toString() {
    return (node == null ? "zone " + zone : node) + ": " + message;
  }
}
