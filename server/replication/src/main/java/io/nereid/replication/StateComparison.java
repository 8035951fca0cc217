package io.nereid.replication;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.net.NodeId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares this replica's progress and state digests with those that its peers report. */
final class StateComparison {
  /** Even an idle zone's log grows by this many entries in a few ledger blocks. */
  private static final int SAMPLE_INTERVAL = 4;

  /** Covers the delay between the reports of two peers, at 1,000 entries a second. */
  private static final int MAX_SAMPLES = 512;

  private static final int MAX_REPORTED_SAMPLES = 64;

  /** 5 s. That a silent peer once agreed says nothing about the present state. */
  private static final int RESULT_TIMEOUT_TICKS = 100;

  /** Of a peer's samples, the newest that this replica could compare with its own. */
  private record Result(long index, boolean isEqual) {}

  private final NavigableMap<Long, Hash> samples = new TreeMap<>();
  private final Map<NodeId, Message.Status> reports = new LinkedHashMap<>();
  private final Map<NodeId, Result> results = new LinkedHashMap<>();
  private final Map<NodeId, Long> reportTicks = new LinkedHashMap<>();
  private long tickCount;
  private long lagTargetIndex;
  private long lagTicks;

  static boolean isSampled(long index) {
    return index % SAMPLE_INTERVAL == 0;
  }

  void recordSample(long index, Hash digest) {
    samples.put(index, digest);
    if (samples.size() > MAX_SAMPLES) {
      samples.pollFirstEntry();
    }
  }

  List<Message.Sample> listRecentSamples() {
    return samples.descendingMap().entrySet().stream()
        .limit(MAX_REPORTED_SAMPLES)
        .map(sample -> new Message.Sample(sample.getKey(), sample.getValue()))
        .toList();
  }

  void recordReport(NodeId peer, Message.Status report) {
    reports.put(peer, report);
    reportTicks.put(peer, tickCount);
    report.samples().stream()
        .filter(sample -> samples.containsKey(sample.index()))
        .findFirst()
        .ifPresent(
            sample ->
                results.put(
                    peer,
                    new Result(
                        sample.index(), sample.digest().equals(samples.get(sample.index())))));
  }

  /** A restarted peer may have another state. */
  void forgetPeer(NodeId peer) {
    reports.remove(peer);
    results.remove(peer);
  }

  int countReportingPeers() {
    return (int)
        reportTicks.values().stream().filter(it -> tickCount - it <= RESULT_TIMEOUT_TICKS).count();
  }

  /** Returns whether this replica differs from a peer, and agrees with none. */
  boolean isDivergent() {
    return !results.isEmpty() && results.values().stream().noneMatch(Result::isEqual);
  }

  /** Returns whether both peers differ from this replica, and each agrees with the other. */
  boolean isOutvoted() {
    return results.size() == NodeId.REPLICAS_PER_ZONE - 1
        && isDivergent()
        && reports.values().stream().allMatch(Message.Status::agreesWithOtherPeer);
  }

  /** Returns whether this replica agrees with the peer that is not {@code recipient}. */
  boolean agreesWithOtherPeer(NodeId recipient) {
    return results.entrySet().stream()
        .anyMatch(result -> !result.getKey().equals(recipient) && result.getValue().isEqual);
  }

  String describeDivergence() {
    return "the state differs from that of "
        + results.entrySet().stream()
            .map(result -> result.getKey() + " at index " + result.getValue().index)
            .collect(Collectors.joining(" and "));
  }

  void tick(long appliedIndex) {
    tickCount++;
    results
        .keySet()
        .removeIf(peer -> tickCount - reportTicks.getOrDefault(peer, 0L) > RESULT_TIMEOUT_TICKS);
    long peerIndex =
        reports.values().stream().mapToLong(Message.Status::appliedIndex).max().orElse(0);
    if (appliedIndex >= Math.min(lagTargetIndex, peerIndex)) {
      lagTargetIndex = peerIndex;
      lagTicks = 0;
    } else {
      lagTicks++;
    }
  }

  /** Returns for how long an entry that a peer has applied has been missing here. */
  long getLagMillis() {
    return lagTicks * RaftLog.TICK.toMillis();
  }
}
