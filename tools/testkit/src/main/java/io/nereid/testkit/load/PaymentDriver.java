package io.nereid.testkit.load;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.EventLoop;
import io.nereid.testkit.load.PaymentResult.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns payments into each sender's chain of pipelined transfers, and keeps the {@link
 * AccountTable} in step with the verified outcomes. Owned by the event loop.
 */
final class PaymentDriver implements SubmissionPath.Receiver {
  /** Bounds memory when the cluster is slower than the load. Further payments are misses. */
  private static final int MAX_OUTSTANDING = 500_000;

  private static final int MAX_PIPELINE_DEPTH = 4_096;

  /** Leaves 10 s of the protocol's limit for clock skew. */
  private static final long TRANSFER_LIFETIME_MILLIS = 20_000;

  /** An account with payments that are unsigned or undecided. */
  private static final class Sender {
    final Deque<Payment> unsigned = new ArrayDeque<>(2);

    /** Each extends the one before it, and the first extends the table's head. */
    final Deque<Attempt> undecided = new ArrayDeque<>(2);

    /** Restarts from 1 after a refusal, so that many refusals do not cost quadratic signing. */
    int depthLimit = MAX_PIPELINE_DEPTH;
  }

  private final LoadContext context;
  private final EventLoop loop;
  private final AccountTable accounts;
  private final long startTime;
  private final Consumer<PaymentResult> resultListener;
  private final SubmissionPath path;
  private final SplittableRandom saltSource;
  private final Map<Integer, Sender> senders = new LinkedHashMap<>();
  private final Set<Attempt> debitedAttempts = new LinkedHashSet<>();
  private final Set<Payment> walletPayments = new LinkedHashSet<>();

  /** By recipient, the amounts of trace rows that a sequential replay pays but this run did not. */
  private final Map<Integer, Long> missedIncome = new HashMap<>();

  /** By zone, the time of its newest block, which stays ahead after a leader with a fast clock. */
  private final long[] blockTimes;

  private int outstandingCount;

  /** Offsets count from {@code startTime}. {@code resultListener} must not offer a payment. */
  PaymentDriver(
      LoadContext context,
      SubmissionPath.Factory pathFactory,
      long startTime,
      Consumer<PaymentResult> resultListener) {
    this.context = context;
    this.loop = context.getLoop();
    this.accounts = context.accounts();
    this.startTime = startTime;
    this.blockTimes = new long[context.getZoneCount()];
    this.resultListener = resultListener;
    this.path = pathFactory.create(context, this);
    this.saltSource = new SplittableRandom(loop.getRandom().nextLong());
  }

  int getOutstandingCount() {
    return outstandingCount;
  }

  long getLeadNanos() {
    return path.getLeadNanos();
  }

  long getAdvanceNanos() {
    return path.getAdvanceNanos();
  }

  boolean isRamped(Payment payment) {
    return path.isRamped(payment);
  }

  /** Precedes {@link #offer} or {@link #decline} by {@link #getLeadNanos}. */
  void prepare(Payment payment) {
    path.prepare(payment, startTime + payment.offsetNanos());
  }

  void offer(Payment payment) {
    context.observer().onOffered(payment, getAgeNanos(payment));
    if (++outstandingCount > MAX_OUTSTANDING || path.isDropped(payment)) {
      finish(payment, Status.ABANDONED, "generator_backlog", null);
      return;
    }
    if (path.sendByWallet(payment)) {
      walletPayments.add(payment);
      return;
    }
    senders.computeIfAbsent(payment.sender(), _ -> new Sender()).unsigned.add(payment);
    advanceSender(payment.sender());
  }

  /** Counts {@code payment} as offered and missed, without signing it. */
  void decline(Payment payment) {
    context.observer().onOffered(payment, getAgeNanos(payment));
    outstandingCount++;
    finish(payment, Status.ABANDONED, "backpressure", null);
  }

  /** Ends every outstanding payment, and returns those whose transfer may still take effect. */
  List<UnknownPayment> abort() {
    List<Attempt> attempts = new ArrayList<>(debitedAttempts);
    List<Payment> unsigned = new ArrayList<>();
    for (Sender sender : senders.values()) {
      attempts.addAll(sender.undecided);
      unsigned.addAll(sender.unsigned);
    }
    senders.clear();
    List<UnknownPayment> unknown = new ArrayList<>();
    for (Attempt attempt : attempts) {
      Payment payment = attempt.payment;
      boolean debited = attempt.state == Attempt.State.DEBITED;
      unknown.add(
          new UnknownPayment(payment.sender(), payment.recipient(), payment.amount(), debited));
      closeAttempt(attempt);
      path.cancel(attempt);
      finish(payment, Status.UNKNOWN, debited ? "pending" : "timeout", null);
    }
    for (Payment payment : walletPayments) {
      unknown.add(
          new UnknownPayment(payment.sender(), payment.recipient(), payment.amount(), false));
      finish(payment, Status.UNKNOWN, "timeout", null);
    }
    walletPayments.clear();
    unsigned.forEach(payment -> finish(payment, Status.ABANDONED, "timeout", null));
    return unknown;
  }

  /** Signs as many of the account's payments as its pipeline and its known funds allow. */
  private void advanceSender(int account) {
    Sender sender = senders.get(account);
    if (sender == null) {
      return;
    }
    while (!sender.unsigned.isEmpty() && sender.undecided.size() < sender.depthLimit) {
      Payment payment = sender.unsigned.element();
      Attempt last = sender.undecided.peekLast();
      if (getAgeNanos(payment) > LoadEngine.PAYMENT_TIMEOUT.toNanos()) {
        finish(sender.unsigned.remove(), Status.ABANDONED, "timeout", null);
        continue;
      }
      if (last != null && last.isOverdrawn()) {
        break;
      }
      Attempt attempt = createAttempt(payment, last);
      if (attempt.isOverdrawn() && isIncomeExpected(payment)) {
        break;
      }
      sender.unsigned.remove();
      sender.undecided.add(attempt);
      path.send(attempt);
    }
    if (sender.unsigned.isEmpty() && sender.undecided.isEmpty()) {
      senders.remove(account);
    }
  }

  private boolean isIncomeExpected(Payment payment) {
    int account = payment.sender();
    return payment.funded()
        && payment.creditLimit() != Payment.NO_CREDIT_LIMIT
        && accounts.getIncome(account) + missedIncome.getOrDefault(account, 0L)
            < payment.creditLimit();
  }

  private Attempt createAttempt(Payment payment, @Nullable Attempt prior) {
    int account = payment.sender();
    Int128 priorDebitTotal =
        prior == null
            ? Int128.of(accounts.getDebitTotal(account))
            : prior.opening.totals().debitTotal();
    long laterIncome = Math.max(0, accounts.getIncome(account) - payment.creditLimit());
    Totals totals =
        new Totals(
            priorDebitTotal.add(payment.amount()),
            Int128.of(accounts.getCreditTotal(account) - laterIncome),
            Int128.of(accounts.getDepositTotal(account)));
    StateOpening opening = new StateOpening(totals, Hash.generate(saltSource));
    Transfer terms =
        Transfer.create(
            context.getNetwork().getNetworkId(),
            context.keys().getAddress(account),
            context.keys().getAddress(payment.recipient()),
            payment.amount(),
            (prior == null ? accounts.getSequence(account) : prior.terms.sequence()) + 1,
            prior == null ? accounts.getStateHash(account) : prior.terms.nextStateHash(),
            estimateZoneTime(account) + TRANSFER_LIFETIME_MILLIS,
            path.getReference(payment),
            opening);
    return new Attempt(payment, terms, opening);
  }

  private long estimateZoneTime(int account) {
    return Math.max(loop.currentTimeMillis(), blockTimes[context.keys().getZone(account)]);
  }

  private void observeBlockTime(Inclusion inclusion) {
    int zone = inclusion.header().zone();
    blockTimes[zone] = Math.max(blockTimes[zone], inclusion.header().time());
  }

  @Override
  public void onUnsigned(Attempt attempt, String reason) {
    if (attempt.state != Attempt.State.CLOSED) {
      abandon(attempt, reason, null);
      advanceSender(attempt.payment.sender());
    }
  }

  @Override
  public void onWalletReceipt(Payment payment, Receipt receipt, long ageNanos) {
    if (walletPayments.remove(payment)) {
      Transfer terms = receipt.terms();
      Int128 debitTotal = Int128.of(accounts.getDebitTotal(payment.sender()) + payment.amount());
      accounts.storeHead(payment.sender(), terms.sequence(), terms.nextStateHash(), debitTotal);
      accounts.addCredit(payment.recipient(), payment.amount());
      finish(
          payment, Status.FINAL, "", new Outcome.Final(receipt), getAgeNanos(payment) - ageNanos);
    }
  }

  @Override
  public void onWalletAbandonment(Payment payment, String reason) {
    if (walletPayments.remove(payment)) {
      finish(payment, Status.ABANDONED, reason, null);
    }
  }

  @Override
  public void accept(Attempt attempt, Outcome outcome) {
    if (attempt.state == Attempt.State.CLOSED) {
      return;
    }
    Payment payment = attempt.payment;
    switch (outcome) {
      case Outcome.Pending _ -> {
        confirmDebit(attempt);
        awaitCountersignature(attempt);
      }
      case Outcome.Final(Receipt receipt) -> {
        observeBlockTime(receipt.debit().inclusion());
        confirmDebit(attempt);
        closeAttempt(attempt);
        accounts.addCredit(payment.recipient(), payment.amount());
        finish(payment, Status.FINAL, "", outcome, getAgeNanos(payment) - attempt.outcomeAgeNanos);
        advanceSender(payment.recipient());
      }
      case Outcome.Delivered _ -> {
        confirmDebit(attempt);
        closeAttempt(attempt);
        finish(payment, Status.FINAL, "delivered", outcome);
      }
      case Outcome.Reclaimed _ -> {
        confirmDebit(attempt);
        closeAttempt(attempt);
        accounts.addDeposit(payment.sender(), payment.amount());
        finish(payment, Status.ABANDONED, "reclaimed", outcome);
      }
      case Outcome.Refused refused -> {
        observeBlockTime(refused.inclusion());
        abandon(attempt, refused.reason().name(), outcome);
      }
      case Outcome.Failed(ApiError error) -> {
        reportViolation(attempt, "is valid, but failed: " + error.message());
        abandon(attempt, error.code().name(), outcome);
      }
      case Outcome.Conflict _, Outcome.Withdrawal _ -> {
        String name = outcome.getClass().getSimpleName();
        reportViolation(attempt, "has the outcome " + name + ", but its channel has one writer");
        abandon(attempt, name, outcome);
      }
    }
    advanceSender(payment.sender());
  }

  /** A signed debit proves that its zone signed every earlier state of the chain too. */
  private void confirmDebit(Attempt attempt) {
    if (attempt.isOverdrawn()) {
      reportViolation(attempt, "was signed, although it overdraws the channel");
    }
    if (attempt.state != Attempt.State.UNDECIDED) {
      return;
    }
    int account = attempt.payment.sender();
    Sender sender = Objects.requireNonNull(senders.get(account));
    while (attempt.state == Attempt.State.UNDECIDED) {
      Attempt earliest = sender.undecided.remove();
      earliest.state = Attempt.State.DEBITED;
      if (earliest != attempt) {
        awaitCountersignature(earliest);
      }
      sender.depthLimit = Math.min(MAX_PIPELINE_DEPTH, sender.depthLimit + 1);
    }
    accounts.storeHead(
        account,
        attempt.terms.sequence(),
        attempt.terms.nextStateHash(),
        attempt.opening.totals().debitTotal());
  }

  private void abandon(Attempt attempt, String reason, @Nullable Outcome outcome) {
    if (attempt.state == Attempt.State.DEBITED) {
      reportViolation(attempt, "was abandoned with " + reason + " after its zone had signed it");
    } else {
      Sender sender = Objects.requireNonNull(senders.get(attempt.payment.sender()));
      for (Attempt last = sender.undecided.removeLast();
          last != attempt;
          last = sender.undecided.removeLast()) {
        closeAttempt(last);
        path.cancel(last);
        context.observer().onSuperseded(last.payment, last.terms);
        sender.unsigned.addFirst(last.payment);
        sender.depthLimit = 1;
      }
    }
    closeAttempt(attempt);
    finish(attempt.payment, Status.ABANDONED, reason.toLowerCase(Locale.ROOT), outcome);
  }

  private void awaitCountersignature(Attempt attempt) {
    attempt.awaitsCountersignature = true;
    debitedAttempts.add(attempt);
  }

  private void closeAttempt(Attempt attempt) {
    attempt.state = Attempt.State.CLOSED;
    if (attempt.awaitsCountersignature) {
      debitedAttempts.remove(attempt);
    }
  }

  private void finish(Payment payment, Status status, String reason, @Nullable Outcome outcome) {
    finish(payment, status, reason, outcome, Math.max(0, getAgeNanos(payment)));
  }

  private void finish(
      Payment payment, Status status, String reason, @Nullable Outcome outcome, long latencyNanos) {
    outstandingCount--;
    path.finish(payment);
    if (status != Status.FINAL
        && payment.funded()
        && payment.creditLimit() != Payment.NO_CREDIT_LIMIT) {
      missedIncome.merge(payment.recipient(), payment.amount(), Long::sum);
      loop.execute(() -> advanceSender(payment.recipient()));
    }
    PaymentResult result = new PaymentResult(payment, status, reason, latencyNanos, outcome);
    context.observer().onFinished(result);
    resultListener.accept(result);
  }

  private long getAgeNanos(Payment payment) {
    return loop.nanoTime() - startTime - payment.offsetNanos();
  }

  private void reportViolation(Attempt attempt, String description) {
    context
        .observer()
        .onViolation(
            "account %d: the transfer with sequence %d %s"
                .formatted(attempt.payment.sender(), attempt.terms.sequence(), description));
  }
}
