package io.nereid.zone.leader;

import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Channel;
import io.nereid.zone.state.NetDebitReserve;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reserves the last part of the net debit cap for small shares, so that one large payment cannot
 * stop a zone's other payments until the next netting. A payment that can never fit beside the
 * reserve may occasionally borrow it; the others then wait for the netting, instead of being
 * refused.
 *
 * <p>The state machine may refuse or skip any proposal. So a payment whose verdict depends on
 * unapplied ones waits until they are applied. A sender counts for no more than its title, so
 * transfers that it cannot fund make nobody else wait. Owned by the event loop.
 */
final class OutflowShares {
  private enum Verdict {
    BELOW_RESERVE,
    WITHIN_SHARE,

    /** Within the share, but above the sender's title. It is left out of the total. */
    UNFUNDED_SHARE,

    /** Above both the share and the sender's title. */
    UNFUNDED,

    /** Above the title only together with copies or conflicting transfers that are proposed. */
    CONTESTED,
    LOAN,
    REFUSED,
    UNDECIDED
  }

  /** A request that waits until {@code proposalCount} proposals have been applied. */
  private record Waiter(Request request, long proposalCount) {}

  private final EventLoop loop;
  private final ZoneState state;
  private final Consumer<Request> onReady;

  /** By transfer id, since clients resubmit while they wait for the netting. */
  private final SequencedMap<Hash, Request> deferred = new LinkedHashMap<>();

  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Supplier<Int128> netDebitCap;

  /** The requests that the applied state does not show yet, and that may become debits. */
  private final IdentityHashMap<Request, Verdict> proposals = new IdentityHashMap<>();

  /** Their amounts by sender. */
  private final Map<Hash, Int128> proposedAmounts = new HashMap<>();

  private Int128 proposedTotal = Int128.ZERO;

  /** By sender, what it has sent since the outflow entered the reserve. */
  private final Map<Hash, Long> usedShares = new HashMap<>();

  private long proposalCount;
  private long appliedCount;
  private long loanStartTime;
  private boolean isReserveLent;

  OutflowShares(
      EventLoop loop, ZoneState state, Supplier<Int128> netDebitCap, Consumer<Request> onReady) {
    this.loop = loop;
    this.onReady = onReady;
    this.state = state;
    this.netDebitCap = netDebitCap;
  }

  /**
   * Returns true if {@code request} must wait, and then goes to {@code onReady}; or if it has
   * failed because it cannot wait.
   */
  boolean tryDefer(Request request, long batchTime) {
    if (!mayAddOutflow(request, batchTime)) {
      return false;
    }
    if (request.terms().split() != null) {
      return !admitSplitMember(request, batchTime);
    }
    if (isReserveLent) {
      Request displaced =
          deferred.size() < ZoneLimits.MAX_OUTFLOW_WAITERS
              ? deferred.put(request.submission.transfer().id(), request)
              : request;
      if (displaced != null) {
        displaced.fail(Admission.OVERLOADED);
      }
      return true;
    }
    Verdict verdict = decide(request, batchTime);
    // A proposed credit may fund it. It waits only once, since each wait costs a verification.
    boolean awaitsFunds =
        verdict == Verdict.CONTESTED
            || (verdict == Verdict.UNFUNDED
                && appliedCount < proposalCount
                && request.fundsWaitCount == 0);
    if (verdict != Verdict.UNDECIDED && !awaitsFunds) {
      return false;
    }
    request.fundsWaitCount += awaitsFunds ? 1 : 0;
    if (waiters.size() < ZoneLimits.MAX_OUTFLOW_WAITERS
        && request.fundsWaitCount <= ZoneLimits.MAX_FUNDS_WAIT_COUNT
        && loop.nanoTime() - request.arrivalNanos < ZoneLimits.MAX_UNDECIDED_TIME.toNanos()) {
      waiters.add(new Waiter(request, proposalCount));
    } else {
      request.fail(Admission.OVERLOADED);
    }
    return true;
  }

  /** A member cannot wait apart from its split, so a wait for the reserve becomes a refusal. */
  private boolean admitSplitMember(Request request, long batchTime) {
    Verdict verdict = decide(request, batchTime);
    if (verdict == Verdict.CONTESTED) {
      request.fail(Admission.OVERLOADED);
      return false;
    }
    if (isReserveLent || verdict == Verdict.UNDECIDED) {
      request.refusal = RefusalReason.NET_DEBIT_CAP;
    }
    return true;
  }

  /** Refuses a request that {@link #tryDefer} has passed, if it exceeds its sender's share. */
  void onProposed(Request request, long batchTime) {
    proposalCount++;
    if (request.refusal != null || !mayAddOutflow(request, batchTime)) {
      return;
    }
    Transfer terms = request.terms();
    Verdict verdict = decide(request, batchTime);
    if (verdict == Verdict.REFUSED || verdict == Verdict.UNFUNDED) {
      request.refusal =
          verdict == Verdict.REFUSED
              ? RefusalReason.NET_DEBIT_CAP
              : RefusalReason.INSUFFICIENT_FUNDS;
      return;
    }
    proposals.put(request, verdict);
    addProposedAmount(terms, verdict, Int128.of(terms.amount()));
    if (verdict == Verdict.LOAN) {
      isReserveLent = true;
      loanStartTime = loop.nanoTime();
      checkLoan(request);
    }
  }

  void onApplied(Request request, boolean isDebited) {
    appliedCount++;
    while (!waiters.isEmpty() && waiters.element().proposalCount <= appliedCount) {
      onReady.accept(waiters.remove().request);
    }
    Verdict verdict = proposals.remove(request);
    if (verdict == null) {
      return;
    }
    Transfer terms = request.terms();
    addProposedAmount(terms, verdict, Int128.ZERO.subtract(terms.amount()));
    boolean usesShare = verdict == Verdict.WITHIN_SHARE || verdict == Verdict.UNFUNDED_SHARE;
    if (usesShare && isDebited && isReserveInUse()) {
      usedShares.merge(terms.sender().key().value(), terms.amount(), Long::sum);
    }
  }

  private Verdict decide(Request request, long batchTime) {
    Transfer terms = request.terms();
    Int128 cap = netDebitCap.get();
    Int128 reserveStart = NetDebitReserve.computeStart(cap);
    long share =
        Math.max(
            1, cap.subtract(reserveStart).toLongSaturated() / ZoneLimits.OUTFLOW_SHARE_DIVISOR);
    Int128 outflow = state.getUnsettledOutflow();
    if (!usedShares.isEmpty() && reserveStart.isGreaterThan(outflow.add(share))) {
      usedShares.clear();
    }
    Int128 amount = Int128.of(terms.amount());
    Hash sender = terms.sender().key().value();
    Int128 senderTotal = proposedAmounts.getOrDefault(sender, Int128.ZERO).add(amount);
    Int128 freeShare = Int128.of(share - usedShares.getOrDefault(sender, 0L));
    Channel channel = state.getChannel(terms.sender());
    Int128 title = channel.computeTitle();
    if (senderTotal.isGreaterThan(title)) {
      if (!senderTotal.isGreaterThan(freeShare)) {
        return Verdict.UNFUNDED_SHARE;
      }
      // Unlike senderTotal, the opening counts each unapplied predecessor exactly once.
      Int128 chainTotal =
          request
              .submission
              .opening()
              .totals()
              .debitTotal()
              .subtract(channel.stateTotals().debitTotal());
      return chainTotal.max(amount).isGreaterThan(title) ? Verdict.UNFUNDED : Verdict.CONTESTED;
    }
    if (!outflow.add(proposedTotal).add(amount).isGreaterThan(reserveStart)) {
      return Verdict.BELOW_RESERVE;
    }
    if (!senderTotal.isGreaterThan(freeShare)) {
      return Verdict.WITHIN_SHARE;
    }
    if (NetDebitReserve.needsLoan(terms, cap)
        && !outflow.add(amount).isGreaterThan(cap)
        && batchTime - state.getLastLoanTime() >= ZoneLimits.MIN_LOAN_INTERVAL.toMillis()) {
      return Verdict.LOAN;
    }
    return outflow.add(amount).isGreaterThan(reserveStart) && amount.isGreaterThan(freeShare)
        ? Verdict.REFUSED
        : Verdict.UNDECIDED;
  }

  private void addProposedAmount(Transfer terms, Verdict verdict, Int128 amount) {
    if (verdict != Verdict.UNFUNDED_SHARE) {
      proposedTotal = proposedTotal.add(amount);
    }
    proposedAmounts.merge(
        terms.sender().key().value(),
        amount,
        (prior, added) -> prior.add(added).signum() == 0 ? null : prior.add(added));
  }

  private void checkLoan(Request loan) {
    isReserveLent =
        (proposals.containsKey(loan) || isReserveInUse())
            && loop.nanoTime() - loanStartTime < ZoneLimits.MAX_LOAN_DURATION.toNanos();
    if (isReserveLent) {
      loop.schedule(ZoneLimits.LOAN_CHECK_INTERVAL, () -> checkLoan(loan));
    }
    while (!isReserveLent && !deferred.isEmpty()) {
      onReady.accept(deferred.pollFirstEntry().getValue());
    }
  }

  private boolean isReserveInUse() {
    return state
        .getUnsettledOutflow()
        .isGreaterThan(NetDebitReserve.computeStart(netDebitCap.get()));
  }

  /** Returns false also for an expired or overdrawn transfer, which is refused in any state. */
  private static boolean mayAddOutflow(Request request, long batchTime) {
    Transfer terms = request.terms();
    return !terms.isSameZone()
        && !terms.isWithdrawal()
        && batchTime <= terms.expiresAt()
        && request.submission.opening().totals().computeBalance().signum() >= 0;
  }
}
