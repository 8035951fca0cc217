package io.nereid.zone.leader;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.ChannelGrants;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a payer from starving a capture. A draw takes two requests, and so loses every race with a
 * channel that pays continuously. After a hold's conflict, the channel's other transfers wait until
 * that hold has had its turn. That takes precedence over {@link PayerTurns}. Owned by the event
 * loop.
 */
final class SequenceReservations {
  /** It exists from a channel's first conflict until the gap after its last turn has passed. */
  private static final class Turns {
    final Set<Hash> waitingHolds = new LinkedHashSet<>();
    final List<Request> deferred = new ArrayList<>();
    @Nullable Hash currentHold;
    Cancellable timer = () -> {};
  }

  private final EventLoop loop;
  private final ZoneState state;
  private final Consumer<Request> onReady;
  private final PayerTurns payerTurns;

  private final Map<Address, Turns> turnsByChannel = new HashMap<>();

  private final Set<Hash> recentHolds = new HashSet<>();

  SequenceReservations(EventLoop loop, ZoneState state, Consumer<Request> onReady) {
    this.loop = loop;
    this.state = state;
    this.onReady = onReady;
    payerTurns = new PayerTurns(loop, onReady);
  }

  PayerTurns getPayerTurns() {
    return payerTurns;
  }

  /** Reports that another transfer has taken the sequence of a capture under a logged hold. */
  void onConflict(Address channel, Hash holdId) {
    if (recentHolds.contains(holdId)) {
      return;
    }
    boolean isIdle = !turnsByChannel.containsKey(channel);
    Turns turns = turnsByChannel.computeIfAbsent(channel, _ -> new Turns());
    turns.waitingHolds.add(holdId);
    removeEndedHolds(channel, turns);
    if (isIdle) {
      startTurn(channel, turns);
    }
  }

  /** Reports that a capture has its outcome, so that its hold needs no turn. */
  void onDecided(Address channel, Hash holdId) {
    Turns turns = turnsByChannel.get(channel);
    if (turns != null && !turns.waitingHolds.remove(holdId) && holdId.equals(turns.currentHold)) {
      endTurn(channel, turns);
    }
  }

  /** Returns true if {@code request} must wait and then goes to {@code onReady}, or has failed. */
  boolean tryDefer(Request request) {
    Turns turns = turnsByChannel.isEmpty() ? null : turnsByChannel.get(request.terms().sender());
    if (turns == null || turns.currentHold == null) {
      return payerTurns.tryDefer(request);
    }
    if (turns.currentHold.equals(request.terms().grantId())) {
      return false;
    }
    deferOrFail(request, turns.deferred);
    return true;
  }

  static void deferOrFail(Request request, List<Request> deferred) {
    if (deferred.size() < ZoneLimits.MAX_DEFERRED_PER_CHANNEL) {
      deferred.add(request);
    } else {
      request.fail(Admission.OVERLOADED);
    }
  }

  private void startTurn(Address channel, Turns turns) {
    removeEndedHolds(channel, turns);
    if (turns.waitingHolds.isEmpty()) {
      turnsByChannel.remove(channel);
      return;
    }
    Hash holdId = turns.waitingHolds.iterator().next();
    turns.waitingHolds.remove(holdId);
    turns.currentHold = holdId;
    payerTurns.endTurn(channel);
    turns.timer = loop.schedule(ZoneLimits.MAX_TURN_DURATION, () -> endTurn(channel, turns));
    recentHolds.add(holdId);
    loop.schedule(ZoneLimits.MIN_HOLD_INTERVAL, () -> recentHolds.remove(holdId));
  }

  /** A payer could otherwise queue any number of holds of its own, by voiding each in turn. */
  private void removeEndedHolds(Address channel, Turns turns) {
    ChannelGrants row = state.getGrants(channel.key());
    turns.waitingHolds.removeIf(id -> row.findGrant(id) == null);
  }

  private void endTurn(Address channel, Turns turns) {
    turns.timer.cancel();
    turns.currentHold = null;
    turns.deferred.forEach(onReady);
    turns.deferred.clear();
    loop.schedule(ZoneLimits.MIN_TURN_GAP, () -> startTurn(channel, turns));
  }
}
