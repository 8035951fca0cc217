package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.runtime.membership.Membership;
import io.nereid.runtime.net.NodeId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from breaking promises that its disk may have forgotten. A replica cannot tell an
 * old disk from a current one, so this applies after every start; see journal/startup-guard.md.
 *
 * <p>{@link Membership} decides when the replies to its probes, and the record that one may carry,
 * bound every term in which it voted and every committed entry that it acknowledged.
 */
final class StartupGuard {
  static final Codec<Bound> RECORD = Codec.of(Bound.class);

  /** {@code version} is the lowest that the replicas which it describes support. */
  record Bound(int term, LogPosition last, int version) {}

  private final LogStore store;
  private final Map<NodeId, Bound> replies = new LinkedHashMap<>();
  private @Nullable Bound inheritedRecord;
  private boolean joined;
  private boolean caughtUp;

  StartupGuard(LogStore store) {
    this.store = store;
  }

  static Bound decodeRecord(Bytes record) {
    return RECORD.decode(record.array());
  }

  /** Bounds the promises of this process, and those of earlier ones that its log may still lack. */
  Bytes createRecord() {
    LogPosition last =
        (caughtUp ? Stream.<Bound>empty() : streamBounds())
            .map(Bound::last)
            .reduce(store.getLastPosition(), (a, b) -> a.isBehind(b) ? b : a);
    return new Bytes(RECORD.encode(new Bound(store.getTerm(), last, getLowestVersion())));
  }

  /** Replaces an earlier reply, since a peer's uncommitted entries can vanish from every log. */
  void recordReply(NodeId peer, Message.ProbeReply reply) {
    replies.put(peer, new Bound(reply.term(), reply.last(), reply.supportedVersion()));
  }

  /** Declares the replies so far to be a bound, together with {@code record} if there is one. */
  void join(@Nullable Bytes record) {
    joined = true;
    inheritedRecord = record == null ? null : decodeRecord(record);
  }

  /** Both peers' replies supersede the record, whose last entries may be in no log. */
  void dropRecord() {
    inheritedRecord = null;
  }

  /** Until this is true, the replica must not take part in Raft at all. */
  boolean hasBound() {
    return joined;
  }

  /** Returns the term up to which the replica must never vote again. */
  int getHighestTerm() {
    return streamBounds().mapToInt(Bound::term).max().orElse(0);
  }

  /** Returns the lowest version that a peer reported. A peer is probed again when it restarts. */
  int getLowestVersion() {
    return streamBounds().mapToInt(Bound::version).min().orElse(Integer.MAX_VALUE);
  }

  /** Returns whether the replica may help to elect a log that ends at {@code last}, or its own. */
  boolean isElectable(LogPosition last) {
    return caughtUp || (joined && streamBounds().noneMatch(bound -> last.isBehind(bound.last)));
  }

  /** Ends the restrictions if the {@code durable} log now covers what the peers reported. */
  void tryFinish(LogPosition durable) {
    caughtUp = isElectable(durable);
  }

  boolean isCaughtUp() {
    return caughtUp;
  }

  private Stream<Bound> streamBounds() {
    return Stream.concat(replies.values().stream(), Stream.ofNullable(inheritedRecord));
  }
}
