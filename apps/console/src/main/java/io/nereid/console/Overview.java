package io.nereid.console;

import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /api/overview}. It is unsigned: the nodes' own word about themselves.
 *
 * @param time the console's clock, in Unix milliseconds
 * @param problems with {@code warnings} and {@code sealedZones}, as {@code nereid status} finds
 *     them
 * @param ledger the last head that the ledger served, also while it is unreachable
 * @param zones by zone, the traffic of the last interval
 * @param history the whole network's traffic, oldest first
 */
record Overview(
    long time,
    List<Problem> problems,
    List<String> warnings,
    List<Integer> sealedZones,
    @Nullable LedgerHead ledger,
    List<Node> nodes,
    List<Traffic.Summary> zones,
    List<Sample> history) {
  /** A node's gauges by series, or the {@code error} that prevented its scrape. */
  record Node(
      NodeId name, @Nullable String server, @Nullable String error, Map<String, Double> gauges) {}

  /** The traffic of the interval that ended at {@code time}, in Unix milliseconds. */
  record Sample(long time, Traffic.Summary traffic) {}
}
