package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Revocation;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Takes revocations from their requests to a released block. Owned by the event loop. */
final class RevocationQueue {
  private record Order(Revocation revocation, Reply<Revocation> reply) {}

  private final ZoneState state;
  private final RevokedDelegates revoked;
  private final Runnable onInput;
  private final Deque<Order> queue = new ArrayDeque<>();
  private final Map<Order, RoundVerifier.Check> roundChecks = new LinkedHashMap<>();

  /** The orders in batches that are not released yet, oldest first. */
  private final Deque<Order> proposed = new ArrayDeque<>();

  private long nextUnopenedTime;

  RevocationQueue(ZoneState state, RevokedDelegates revoked, Runnable onInput) {
    this.state = state;
    this.revoked = revoked;
    this.onInput = onInput;
  }

  void enqueue(Revocation revocation, Reply<Revocation> reply) {
    if (!revocation.terms().networkId().equals(state.getNetworkId())) {
      reply.fail(revocation.terms().toNetworkError(state.getNetworkId()));
    } else if (!state.getRules().isAtLeast(ExecutionRules.V2)) {
      reply.fail(
          ApiError.ofRetryable(
              ErrorCode.UNAVAILABLE, "the zone's rules_version is 1, expected 2 or more", 1_000));
    } else if (queue.size() >= ZoneLimits.MAX_QUEUED_REVOCATIONS) {
      failOverloaded(reply);
    } else {
      queue.add(new Order(revocation, reply));
      onInput.run();
    }
  }

  boolean hasInput() {
    return !queue.isEmpty();
  }

  void startRound(RoundVerifier verifier) {
    while (!queue.isEmpty() && roundChecks.size() < ZoneLimits.MAX_REVOCATIONS_PER_ROUND) {
      Order order = queue.remove();
      roundChecks.put(order, verifier.addCheck(1, order.revocation::addTo));
    }
  }

  /** Returns the revocations that the round's batch must hold. {@code time} is the batch's. */
  List<Revocation> finishRound(long time) {
    List<Revocation> accepted = new ArrayList<>();
    roundChecks.forEach(
        (order, check) -> {
          if (admitOrder(order, check.isValid(), time)) {
            proposed.add(order);
            accepted.add(order.revocation);
          }
        });
    roundChecks.clear();
    return accepted;
  }

  /** Completes the oldest {@code count} proposed orders, whose block is released. */
  void onReleased(int count) {
    for (int i = 0; i < count; i++) {
      Order order = proposed.remove();
      revoked.onRevoked(order.revocation.terms());
      order.reply.succeed(order.revocation);
    }
  }

  private boolean admitOrder(Order order, boolean isSigned, long time) {
    Revocation.Terms terms = order.revocation.terms();
    if (!isSigned) {
      order.reply.fail(order.revocation.toSignatureError());
      return false;
    }
    if (revoked.isCachedAsRevoked(terms)) {
      order.reply.succeed(order.revocation);
      return false;
    }
    if (state.findChannel(terms.channel().key()) == null) {
      if (time < nextUnopenedTime) {
        failOverloaded(order.reply);
        return false;
      }
      nextUnopenedTime = time + ZoneLimits.UNOPENED_REVOCATION_INTERVAL_MILLIS;
    }
    return true;
  }

  private static void failOverloaded(Reply<?> reply) {
    reply.fail(
        ApiError.ofRetryable(
            ErrorCode.OVERLOADED,
            "too many revocations are in progress",
            ZoneLimits.UNOPENED_REVOCATION_INTERVAL_MILLIS));
  }
}
