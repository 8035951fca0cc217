package io.nereid.zone.leader;

import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.state.ZoneState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reserves the last part of the net debit cap for small shares, so that one large payment cannot
 * stop a zone's other payments until the next netting. A payment that can never fit beside the
 * reserve may occasionally borrow it; the others then wait for the netting, instead of being
 * refused. Owned by the event loop.
 */
final class OutflowShares {
  private static final int RESERVE_DIVISOR = 16;

  /** One channel may use this fraction of the reserve. */
  private static final int SHARE_DIVISOR = 64;

  /** A netting takes about two ledger blocks, so loans delay under 1% of the payments. */
  private static final Duration MIN_LOAN_INTERVAL = Duration.ofMinutes(10);

  /** Bounds the wait while the ledger is unreachable. */
  private static final Duration MAX_LOAN_DURATION = Duration.ofSeconds(10);

  private static final Duration LOAN_CHECK_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_DEFERRED_REQUESTS = 8_192;

  private final EventLoop loop;
  private final ZoneState state;
  private final Consumer<Request> onReady;
  private final Deque<Request> deferred = new ArrayDeque<>();
  private final Supplier<Int128> netDebitCap;

  /** By sender, the amounts that the applied state does not show yet. */
  private final Map<Hash, Int128> proposedAmounts = new HashMap<>();

  /** By sender, what it has sent since the outflow entered the reserve. */
  private final Map<Hash, Long> usedShares = new HashMap<>();

  private long loanStartTime;
  private boolean isReserveLent;

  OutflowShares(
      EventLoop loop, ZoneState state, Supplier<Int128> netDebitCap, Consumer<Request> onReady) {
    this.loop = loop;
    this.onReady = onReady;
    this.loanStartTime = loop.nanoTime() - MIN_LOAN_INTERVAL.toNanos();
    this.state = state;
    this.netDebitCap = netDebitCap;
  }

  /** Returns true if {@code request} must wait for the reserve. It then goes to {@code onReady}. */
  boolean tryDefer(Request request) {
    return isReserveLent
        && isOutflow(request.terms())
        && deferred.size() < MAX_DEFERRED_REQUESTS
        && deferred.add(request);
  }

  /** Refuses a request that is about to be proposed, if it exceeds its sender's share. */
  void onProposed(Request request) {
    Transfer terms = request.terms();
    if (!isOutflow(terms)) {
      return;
    }
    Hash sender = terms.sender().key().value();
    Int128 proposed = proposedAmounts.merge(sender, Int128.of(terms.amount()), Int128::add);
    Int128 cap = netDebitCap.get();
    long reserve = cap.toLongSaturated() / RESERVE_DIVISOR;
    long share = Math.max(1, reserve / SHARE_DIVISOR);
    Int128 outflow = state.getUnsettledOutflow();
    if (!usedShares.isEmpty() && cap.subtract(reserve).isGreaterThan(outflow.add(share))) {
      usedShares.clear();
    }
    Int128 excess = outflow.add(proposed).subtract(cap.subtract(reserve));
    if (request.refusal != null || excess.signum() <= 0) {
      return;
    }
    if (!cap.subtract(reserve).isGreaterThan(Int128.of(terms.amount()))
        && !excess.isGreaterThan(Int128.of(reserve))
        && !proposed.isGreaterThan(state.getChannel(terms.sender()).computeTitle())
        && loop.nanoTime() - loanStartTime >= MIN_LOAN_INTERVAL.toNanos()) {
      isReserveLent = true;
      loanStartTime = loop.nanoTime();
      checkLoan(sender, cap.subtract(reserve));
    } else if (excess.min(proposed).isGreaterThan(Int128.of(share))
        || terms.amount() > share - usedShares.getOrDefault(sender, 0L)) {
      request.refusal = RefusalReason.NET_DEBIT_CAP;
    } else {
      usedShares.merge(sender, terms.amount(), Long::sum);
    }
  }

  void onApplied(Transfer terms) {
    if (isOutflow(terms)) {
      proposedAmounts.computeIfPresent(
          terms.sender().key().value(),
          (_, amount) ->
              amount.equals(Int128.of(terms.amount())) ? null : amount.subtract(terms.amount()));
    }
  }

  private void checkLoan(Hash borrower, Int128 reserveStart) {
    isReserveLent =
        (proposedAmounts.containsKey(borrower)
                || state.getUnsettledOutflow().isGreaterThan(reserveStart))
            && loop.nanoTime() - loanStartTime < MAX_LOAN_DURATION.toNanos();
    if (isReserveLent) {
      loop.schedule(LOAN_CHECK_INTERVAL, () -> checkLoan(borrower, reserveStart));
    }
    while (!isReserveLent && !deferred.isEmpty()) {
      onReady.accept(deferred.remove());
    }
  }

  private static boolean isOutflow(Transfer terms) {
    return !terms.isSameZone() && !terms.isWithdrawal();
  }
}
