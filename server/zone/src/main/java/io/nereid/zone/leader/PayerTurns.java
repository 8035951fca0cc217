package io.nereid.zone.leader;

import io.nereid.protocol.core.Address;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps a payee that draws continuously from starving its payer. After the owner or a device has
 * lost a sequence to a draw, the channel's draws wait for the payer's next outcome. Owned by the
 * event loop.
 */
final class PayerTurns {
  /** It exists from a channel's first conflict until the gap after its last turn has passed. */
  private static final class Turn {
    final List<Request> deferred = new ArrayList<>();
    boolean isActive;

    /** The payer has lost a sequence during the gap, and has had no outcome since. */
    boolean isDue;

    Cancellable timer = () -> {};
  }

  private final EventLoop loop;
  private final Consumer<Request> onReady;
  private final Map<Address, Turn> turnsByChannel = new HashMap<>();

  PayerTurns(EventLoop loop, Consumer<Request> onReady) {
    this.loop = loop;
    this.onReady = onReady;
  }

  /** Reports that a draw has taken the sequence of a transfer of the owner or a device. */
  void onConflict(Address channel) {
    boolean isIdle = !turnsByChannel.containsKey(channel);
    Turn turn = turnsByChannel.computeIfAbsent(channel, _ -> new Turn());
    turn.isDue = !turn.isActive;
    if (isIdle) {
      startTurnIfDue(channel, turn);
    }
  }

  /** Reports that a block has the debit or the refusal of {@code request}. */
  void onDecided(Request request) {
    Turn turn = turnsByChannel.isEmpty() ? null : turnsByChannel.get(request.terms().sender());
    if (turn != null && !request.submission.transfer().hasPayeeSigner()) {
      turn.isDue = false;
      endTurn(request.terms().sender());
    }
  }

  /** See {@link SequenceReservations#tryDefer}. */
  boolean tryDefer(Request request) {
    Turn turn = turnsByChannel.isEmpty() ? null : turnsByChannel.get(request.terms().sender());
    if (turn == null || !turn.isActive || !request.submission.transfer().hasPayeeSigner()) {
      return false;
    }
    SequenceReservations.deferOrFail(request, turn.deferred);
    return true;
  }

  /** A payer can repeat an old conflict at any time, so a gap follows each turn. */
  void endTurn(Address channel) {
    Turn turn = turnsByChannel.get(channel);
    if (turn != null && turn.isActive) {
      turn.isActive = false;
      turn.timer.cancel();
      turn.deferred.forEach(onReady);
      turn.deferred.clear();
      loop.schedule(ZoneLimits.MIN_TURN_GAP, () -> startTurnIfDue(channel, turn));
    }
  }

  private void startTurnIfDue(Address channel, Turn turn) {
    if (turn.isDue) {
      turn.isDue = false;
      turn.isActive = true;
      turn.timer = loop.schedule(ZoneLimits.MAX_TURN_DURATION, () -> endTurn(channel));
    } else {
      turnsByChannel.remove(channel);
    }
  }
}
