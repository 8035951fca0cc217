package io.nereid.zone.api;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.Reply;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneReads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The client loop's view of one term of a zone's leader. Owned by the client loop. */
final class ZoneFeed {
  /** Fewer cache misses do not pay for a call. */
  private static final int MIN_PREFETCH_COUNT = 8;

  private record HeadRead(Address channel, ChainName chain, LongConsumer callback) {}

  /** Owned by the replica's loop, except for its thread-safe methods. */
  private final Leader leader;

  private final ReplicaRelay relay;
  private final EventLoop loop;
  private final Hash networkId;
  private final ChannelWatchers watchers = new ChannelWatchers();
  private final RecentOutcomes outcomes;
  private final Deque<HeadRead> headReads = new ArrayDeque<>();
  private boolean isReadingHeads;
  private boolean isConfirmed;

  /** The group's clock, and this process's monotonic clock at that time. */
  private long timeMillis;

  private long timeNanos;

  ZoneFeed(Leader leader, ReplicaRelay relay, EventLoop loop, Hash networkId, long seed) {
    this.leader = leader;
    this.relay = relay;
    this.loop = loop;
    this.networkId = networkId;
    outcomes = new RecentOutcomes(seed);
  }

  int getZone() {
    return leader.getZone();
  }

  ChannelWatchers getWatchers() {
    return watchers;
  }

  RecentOutcomes getOutcomes() {
    return outcomes;
  }

  boolean isShedding() {
    return leader.isShedding();
  }

  void setStatus(boolean confirmed, long groupTimeMillis, long nowNanos) {
    isConfirmed = confirmed;
    timeMillis = groupTimeMillis;
    timeNanos = nowNanos;
  }

  GatewayTopics.ZoneStatus getStatus() {
    return new GatewayTopics.ZoneStatus(getZone(), isConfirmed);
  }

  long getTimeMillis() {
    return timeMillis + TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - timeNanos);
  }

  /**
   * Throws an {@link ApiException} unless {@code token} is valid now, apart from its signatures.
   */
  void requireScope(ReadAuthorization token) {
    token.requireScope(networkId, token.request().channel(), getTimeMillis());
  }

  /** Speeds up the admission of {@code submissions}, which must follow. */
  void prefetchSenders(List<Submission> submissions) {
    if (submissions.size() >= MIN_PREFETCH_COUNT) {
      List<PublicKey> keys = submissions.stream().map(it -> it.terms().sender().key()).toList();
      relay.runOnReplicaLoop(() -> leader.prefetchChannels(keys));
    }
  }

  /** Runs {@code read} on the replica's loop, or fails {@code reply} if the term has ended. */
  <T> void callReads(Reply<T> reply, BiConsumer<ZoneReads, Reply<T>> read) {
    relay.call(
        reply,
        result -> {
          leader.requireCurrent();
          read.accept(leader.getReads(), result);
        });
  }

  /** Passes on a head that covers every block that the watchers have got so far. */
  void readHead(Address channel, ChainName chain, LongConsumer callback) {
    headReads.add(new HeadRead(channel, chain, callback));
    if (!isReadingHeads) {
      isReadingHeads = true;
      loop.execute(this::readHeads);
    }
  }

  private void readHeads() {
    isReadingHeads = !headReads.isEmpty();
    if (!isReadingHeads) {
      return;
    }
    List<HeadRead> batch =
        Stream.generate(headReads::remove)
            .limit(Math.min(headReads.size(), ZoneLimits.MAX_HEADS_PER_CALL))
            .toList();
    relay.runOnReplicaLoop(
        () -> {
          long[] heads =
              batch.stream()
                  .mapToLong(it -> leader.getReads().readHead(it.channel, it.chain))
                  .toArray();
          relay.runOnClientLoop(
              () -> {
                for (int i = 0; i < heads.length; i++) {
                  batch.get(i).callback.accept(heads[i]);
                }
                readHeads();
              });
        });
  }
}
