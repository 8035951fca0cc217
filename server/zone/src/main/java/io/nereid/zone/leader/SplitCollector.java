package io.nereid.zone.leader;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the verified members of each split until all have arrived. Owned by the event loop. */
final class SplitCollector {
  static final ApiError INCOMPLETE =
      ApiError.of(
          ErrorCode.INCOMPLETE_SPLIT,
          "the zone needs all matching transfers of the split together; submit them in one batch");

  /** What all members share. It keeps a split apart from the same payment signed again. */
  private record Key(
      Address sender,
      @Nullable Hash grantId,
      long firstSequence,
      long expiresAt,
      int count,
      Hash hash) {}

  private record Members(SortedMap<Integer, Request> byIndex, long deadlineNanos) {}

  private final EventLoop loop;

  /** Oldest first. */
  private final SequencedMap<Key, Members> incomplete = new LinkedHashMap<>();

  SplitCollector(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the members in order if {@code request} completes its split, and otherwise none. */
  List<Request> addMember(Request request) {
    Transfer terms = request.terms();
    SplitMember member = Objects.requireNonNull(terms.split());
    Key key =
        new Key(
            terms.sender(),
            terms.grantId(),
            terms.sequence() - member.index(),
            terms.expiresAt(),
            member.count(),
            member.hash());
    Members members =
        incomplete.computeIfAbsent(
            key,
            _ ->
                new Members(new TreeMap<>(), loop.nanoTime() + ZoneLimits.SPLIT_TIMEOUT.toNanos()));
    Request displaced = members.byIndex.put(member.index(), request);
    if (displaced != null) {
      displaced.fail(INCOMPLETE);
    }
    if (members.byIndex.size() == member.count()) {
      incomplete.remove(key);
      return List.copyOf(members.byIndex.values());
    }
    // The members of one request arrive together, so evicting the oldest lets no flood block them.
    if (incomplete.size() > ZoneLimits.MAX_INCOMPLETE_SPLITS) {
      failOldest();
    }
    return List.of();
  }

  void removeExpired() {
    while (!incomplete.isEmpty()
        && incomplete.firstEntry().getValue().deadlineNanos - loop.nanoTime() <= 0) {
      failOldest();
    }
  }

  private void failOldest() {
    incomplete
        .pollFirstEntry()
        .getValue()
        .byIndex
        .values()
        .forEach(request -> request.fail(INCOMPLETE));
  }
}
