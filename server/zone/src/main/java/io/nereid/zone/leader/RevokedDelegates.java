package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Revocation;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a delegate is revoked. The watchtowers answer for the blocks up to a lookup, and
 * this leader releases every later one, so a cached answer is valid for the rest of the term. Owned
 * by the event loop.
 */
final class RevokedDelegates {
  private final ZoneContext context;
  private final ScopedLoop loop;
  private final ZoneState state;
  private final ReadBarrier barrier;

  private final SequencedMap<Revocation.Terms, Boolean> cache =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Revocation.Terms, Lookup> lookups = new HashMap<>();
  private final Deque<Lookup> unstartedLookups = new ArrayDeque<>();

  private static final class Lookup {
    final Revocation.Terms terms;
    final List<Reply<Boolean>> replies = new ArrayList<>();

    /** The watchtower's answer may predate this revocation. */
    boolean isRevokedMeanwhile;

    Lookup(Revocation.Terms terms) {
      this.terms = terms;
    }
  }

  RevokedDelegates(ZoneContext context, ScopedLoop loop, ZoneState state, ReadBarrier barrier) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.barrier = barrier;
  }

  /** Replies whether a released block holds a revocation with {@code terms}. */
  void readRevocation(Revocation.Terms terms, Reply<Boolean> reply) {
    Boolean cached = cache.get(terms);
    if (cached != null) {
      reply.succeed(cached);
      return;
    }
    Lookup lookup = lookups.get(terms);
    if (lookup == null) {
      if (lookups.size() >= ZoneLimits.MAX_DELEGATE_LOOKUPS) {
        reply.fail(
            ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many delegates await a check", 1_000));
        return;
      }
      lookup = new Lookup(terms);
      lookups.put(terms, lookup);
      unstartedLookups.add(lookup);
    }
    lookup.replies.add(reply);
    startLookups();
  }

  boolean isCachedAsRevoked(Revocation.Terms terms) {
    return cache.getOrDefault(terms, false);
  }

  /** Takes a revocation whose block this leader has just released. */
  void onRevoked(Revocation.Terms terms) {
    cacheAnswer(terms, true);
    Lookup lookup = lookups.get(terms);
    if (lookup != null) {
      lookup.isRevokedMeanwhile = true;
    }
    context.clients().onRevoked(terms);
  }

  private void startLookups() {
    while (!unstartedLookups.isEmpty()
        && lookups.size() - unstartedLookups.size() < ZoneLimits.MAX_CONCURRENT_DELEGATE_LOOKUPS) {
      Lookup lookup = unstartedLookups.remove();
      Consumer<@Nullable Boolean> onAnswer = loop.bind(answer -> finishLookup(lookup, answer));
      barrier.addRead(
          () -> state.getHead().height(),
          height -> context.watchtowers().queryRevocation(lookup.terms, height, onAnswer));
    }
  }

  private void finishLookup(Lookup lookup, @Nullable Boolean answer) {
    lookups.remove(lookup.terms);
    if (answer == null) {
      lookup.replies.forEach(reply -> reply.fail(ZoneReads.HISTORY_UNAVAILABLE));
    } else {
      boolean isRevoked = answer || lookup.isRevokedMeanwhile;
      cacheAnswer(lookup.terms, isRevoked);
      lookup.replies.forEach(reply -> reply.succeed(isRevoked));
    }
    startLookups();
  }

  private void cacheAnswer(Revocation.Terms terms, boolean isRevoked) {
    cache.put(terms, isRevoked);
    if (cache.size() > ZoneLimits.MAX_CACHED_DELEGATES) {
      cache.pollFirstEntry();
    }
  }
}
