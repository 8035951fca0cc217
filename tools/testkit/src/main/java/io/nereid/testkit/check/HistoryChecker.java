package io.nereid.testkit.check;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.audit.ZoneStatement;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.testkit.check.TransferTable.Flag;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Checks what clients send and get back against the promises P1 to P5. It uses the protocol's types
 * alone, and keeps fingerprints instead of the history itself.
 *
 * <p>The order of the calls is the history's order: call {@link #beginRead} before a read is sent,
 * and record a response after it arrives. Thread-safe. It has no thread or clock of its own.
 */
public final class HistoryChecker {
  private final History history;
  private final ValidEvidence evidence;

  public HistoryChecker(Genesis genesis, LongSupplier clockMillis) {
    this.history = new History(genesis, clockMillis);
    this.evidence = new ValidEvidence(history);
  }

  /**
   * Records a valid transfer that its client retries until it has a verdict. For any other, such as
   * a forged one, record only the outcomes.
   */
  public synchronized void recordSubmission(Submission submission) {
    history.addSubmission(submission.transfer());
  }

  /** Records any answer to {@code submission}; an HTTP error is an {@link Outcome.Failed}. */
  public synchronized void recordOutcome(Submission submission, Outcome outcome) {
    SignedTransfer transfer = submission.transfer();
    switch (outcome) {
      case Outcome.Final(Receipt receipt) -> {
        Countersignature credit = receipt.credit();
        if (recordOwnDebit(submission, receipt.debit())
            && evidence.verify(
                List.of(credit.inclusion()), it -> it.verifyCountersignature(transfer, credit))) {
          history.addCountersignature(transfer, credit);
        }
      }
      case Outcome.Pending(DebitEvidence debit) -> recordOwnDebit(submission, debit);
      case Outcome.Withdrawal(DebitEvidence debit) -> recordOwnDebit(submission, debit);
      case Outcome.Reclaimed _ ->
          reportViolation("P1", "Finality", "transfer " + transfer.id() + " was reclaimed");
      case Outcome.Delivered(DebitEvidence debit) -> {
        if (recordOwnDebit(submission, debit)) {
          history.addFlag(transfer.id(), Flag.DELIVERED);
        }
      }
      case Outcome.Refused(RefusalReason reason, Inclusion inclusion) -> {
        if (evidence.verify(
            List.of(inclusion), it -> it.verifyRefusal(transfer, reason, inclusion))) {
          history.addHeader(inclusion.header());
          history.addAbandonment(transfer.id(), transfer.terms());
        }
      }
      case Outcome.Conflict(DebitEvidence winner) -> {
        if (evidence.verify(
            List.of(winner.inclusion()), it -> it.verifyConflict(transfer, winner))) {
          history.addDebit(winner);
          history.addAbandonment(transfer.id(), transfer.terms());
        }
      }
      case Outcome.Failed(ApiError error) -> {
        // A copy with a wrong signature or opening says nothing about a valid one with its id.
        if (error.outcomeKnown()
            && transfer.terms().isOpenedBy(submission.opening())
            && transfer.hasValidSignature()) {
          history.addFlag(transfer.id(), Flag.REJECTED);
        }
      }
    }
  }

  /** Returns what a linearizable read of {@code channel} that is sent now must reflect. */
  public synchronized ReadStart beginRead(Address channel) {
    ChannelRecord known = history.getChannel(channel);
    return new ReadStart(
        channel,
        known.sequence,
        history.finalCount,
        known.creditSequence,
        history.releasedHeights[channel.zone()],
        known.finalIncome);
  }

  public synchronized void recordView(ReadStart start, ChannelView view) {
    history.addView(start, view);
  }

  /** Records an unfiltered page of the state chain. */
  public synchronized void recordStatePage(ReadStart start, long from, StatePage page) {
    recordStates(start.channel(), from, page.states());
    recordStateHead(
        start,
        page.states().isEmpty() ? Math.min(page.headSequence(), from - 1) : page.headSequence());
  }

  /**
   * Records the statuses in an answer. {@code isFinalityUnknown} excuses a pending one only if a
   * fault or a seal can have silenced the recipient's zone.
   */
  public synchronized void recordStatuses(
      ReadStart start, List<StateRecord> records, boolean isFinalityUnknown) {
    records.stream()
        .filter(record -> record.status() == StateRecord.Status.PENDING)
        .filter(record -> !(isFinalityUnknown && mayBeSilent(record.terms().recipient().zone())))
        .forEach(
            record ->
                history.notifyInvariants(
                    it -> it.onPendingState(start, record.terms(), isFinalityUnknown)));
  }

  /** Records an unfiltered page of the credit chain. */
  public synchronized void recordCreditPage(ReadStart start, long from, CreditPage page) {
    recordCredits(start.channel(), from, page.credits());
    recordCreditHead(
        start,
        page.credits().isEmpty() ? Math.min(page.headSequence(), from - 1) : page.headSequence());
  }

  /** Records an answer that is not labelled as stale. */
  public synchronized void recordEvidence(ReadStart start, ChannelEvidence latest) {
    recordStoredEvidence(start.channel(), latest);
    recordStateHead(start, latest.state() == null ? 0 : latest.state().terms().sequence());
    recordCreditHead(start, latest.credit() == null ? 0 : latest.credit().getCreditSequence());
  }

  /** Records evidence that may be stale. */
  public synchronized void recordStoredEvidence(Address channel, ChannelEvidence latest) {
    if (latest.state() != null) {
      recordStates(channel, latest.state().terms().sequence(), List.of(latest.state()));
    }
    if (latest.credit() != null) {
      recordCredits(channel, latest.credit().getCreditSequence(), List.of(latest.credit()));
    }
  }

  /** Records states of a stream or a stale page, which must be consecutive from {@code from}. */
  public synchronized void recordStates(Address channel, long from, List<StateRecord> records) {
    long nextSequence = from;
    for (StateRecord record : records) {
      Transfer terms = record.terms();
      long expected = nextSequence++;
      history.notifyInvariants(
          it -> it.onChainElement(channel, expected, terms.sender(), terms.sequence()));
      DebitEvidence debit = record.state().debit();
      Countersignature credit = record.credit();
      List<Inclusion> inclusions =
          credit == null
              ? List.of(debit.inclusion())
              : List.of(debit.inclusion(), credit.inclusion());
      if (evidence.verify(inclusions, it -> it.verifyStateRecord(record))) {
        history.addDebit(debit);
        history.addOpening(terms, record.state().opening().totals());
        if (credit != null) {
          history.addCountersignature(debit.transfer(), credit);
        } else if (record.status() == StateRecord.Status.DELIVERED) {
          history.addFlag(debit.transfer().id(), Flag.DELIVERED);
        }
      }
    }
  }

  /** Records credits of a stream or a stale page, which must be consecutive from {@code from}. */
  public synchronized void recordCredits(Address channel, long from, List<CreditRecord> records) {
    long nextSequence = from;
    for (CreditRecord record : records) {
      CreditEvidence credit = record.credit();
      long expected = nextSequence++;
      history.notifyInvariants(
          it ->
              it.onChainElement(
                  channel, expected, credit.state().channel(), record.getCreditSequence()));
      Receipt receipt = record.toReceipt();
      List<Inclusion> inclusions =
          receipt == null
              ? List.of(credit.inclusion())
              : List.of(credit.inclusion(), receipt.debit().inclusion());
      if (evidence.verify(inclusions, it -> it.verifyCreditRecord(record))) {
        if (receipt != null) {
          history.addDebit(receipt.debit());
          history.addCountersignature(receipt.debit().transfer(), receipt.credit());
        }
        history.addCredit(credit);
      }
    }
  }

  /** Records a view of a channel that was requested after the revocation of its grant returned. */
  public synchronized void recordGrantEnd(Hash grantId, ChannelView view) {
    history.grantLimits.recordEnd(grantId, view.sequence());
  }

  /** Likewise for a policy with {@code limits}, which no later order changes. */
  public synchronized void recordPolicyLimits(Limits limits, ChannelView view) {
    history.grantLimits.recordPolicy(view.channel(), limits, view.sequence());
  }

  /** Records the abandonment of a draw that only one store has tried, and that none tries again. */
  public synchronized void recordAbandonedDraw(Address payer, Address recipient, String reference) {
    history.drawnOnce.recordAbandonment(payer, recipient, reference);
  }

  /** Records, for P2 alone, a header that left a replica and may never be released. */
  public synchronized void recordSignedHeader(SignedHeader signed) {
    history.notifyInvariants(it -> it.onHeaderSigned(signed.header()));
  }

  /** Records, for P2 alone, a block that left a replica and may never be released. */
  public synchronized void recordSignedBlock(SignedBlock block) {
    BlockHeader header = block.header();
    recordSignedHeader(block.signedHeader());
    for (Entry entry : block.entries()) {
      history.notifyInvariants(
          it -> {
            switch (entry) {
              case Entry.Debit debit -> it.onDebitSigned(header, debit.transfer());
              case Entry.Credit credit -> it.onCreditSigned(header, credit.toCreditState());
              case Entry.LedgerCredit credit -> it.onCreditSigned(header, credit.toCreditState());
              case Entry.Arrival arrival -> it.onHeaderSigned(arrival.source().header());
              default -> {}
            }
          });
    }
  }

  /**
   * Records a cut, which must be recent and prove every live zone, unless a fault other than a
   * {@link #recordReplicaFault replica fault} explains that.
   */
  public synchronized void recordAudit(AuditProof proof) {
    verifyAudit(proof, history.auditFault.isOpen());
  }

  /** Records a cut that must be recent and prove every live zone, whatever the faults. */
  public synchronized void recordCompleteAudit(AuditProof proof) {
    verifyAudit(proof, false);
  }

  /** Records that no watchtower served a cut. */
  public synchronized void recordAuditFailure(Throwable failure) {
    if (!history.auditFault.isOpen()) {
      reportViolation("P3", "ValidEvidence", "no watchtower served an audit: " + failure);
    }
  }

  /** Records a ledger block. The first call for each height must be in order, from 1. */
  public synchronized void recordLedgerBlock(LedgerBlock block) {
    long height =
        Ranges.require("ledger height", block.head().getHeight(), 1, getLedgerHeight() + 1);
    if (evidence.runCheck("P1", () -> block.verify(history.genesis))) {
      history.addLedgerHead(block.head());
    }
    if (height > getLedgerHeight()) {
      history.addLedgerBlock(block);
    }
  }

  /**
   * Records that every state of the sealed {@code zone} has been recorded. It can sign no other, so
   * its remaining submissions are abandoned.
   */
  public synchronized void recordSealedHistory(int zone) {
    history.abandonUndecided(zone);
  }

  /** Records that no server holds the history of {@code zone}, all of which has been recorded. */
  public synchronized void recordLostHistory(int zone) {
    history.lostZones.add(zone);
  }

  public synchronized boolean isHistoryLost(int zone) {
    return history.lostZones.contains(zone);
  }

  /** Returns the recipients of the transfers from {@code zone} that are still pending. */
  public synchronized List<Address> listPendingRecipients(int zone) {
    return history.conservation.listPendingRecipients(zone);
  }

  /** Returns whether {@code channel} got a delivery whose countersignature no client has seen. */
  public synchronized boolean hasUnmatchedDelivery(Address channel) {
    return history.getChannel(channel).deliveredIncome.signum() > 0;
  }

  /**
   * Suspends the 30 s bound of P4, and the need for a complete audit, until {@link #recordHeal}.
   */
  public synchronized void recordFault() {
    recordReplicaFault();
    history.auditFault.recordFault();
  }

  /** Like {@link #recordFault}, for replicas and gateways, without which the audit must go on. */
  public synchronized void recordReplicaFault() {
    history.notifyInvariants(Invariant::onFaultStarted);
    history.healedAt = History.NOT_HEALED;
    history.anyFault.recordFault();
  }

  /** Records that no fault is active any more. */
  public synchronized void recordHeal() {
    history.healedAt = Math.min(history.healedAt, history.clockMillis.getAsLong());
    history.anyFault.recordHeal();
    history.auditFault.recordHeal();
  }

  /** Adds a violation that the caller found, such as of a scenario's own promise. */
  public synchronized void reportViolation(String promise, String invariant, String description) {
    history.violations.add(new Violation(promise, invariant, description));
  }

  /**
   * Runs the checks that need an idle network, and returns every violation. Before it, record every
   * ledger block, the head of each channel in {@link #listChannels}, and the states from {@link
   * #findFirstMissingState}. Withdrawals, reclaims and exits must have had time to be paid.
   */
  public synchronized List<Violation> finish() {
    evidence.runDeferredChecks();
    history.notifyInvariants(Invariant::onFinished);
    return listViolations();
  }

  /** Returns the violations so far, at most 10 for each invariant. */
  public synchronized List<Violation> listViolations() {
    return history.violations.toList();
  }

  public synchronized List<Address> listChannels() {
    return List.copyOf(history.channels.keySet());
  }

  /** Returns the lowest sequence of a state that exists but was not recorded, or 0. */
  public synchronized long findFirstMissingState(Address channel) {
    return history.getChannel(channel).findFirstMissingState();
  }

  /** Returns the height of the last {@link #recordLedgerBlock}. */
  public synchronized long getLedgerHeight() {
    return history.ledgerBlockCount;
  }

  /** Returns the number of distinct payments that were seen with all three signatures. */
  public synchronized long getFinalCount() {
    return history.finalCount;
  }

  /** Returns the number of submissions that are neither final, reclaimed nor abandoned. */
  public synchronized int getUnresolvedCount() {
    return history.resolution.getUnresolvedCount();
  }

  /** Returns the number of exits on the ledger whose payouts equal the title that is known. */
  public synchronized long countExitsPaidExactly() {
    return history.channels.values().stream()
        .filter(channel -> channel.exiting && ExactExits.isPaidExactly(channel))
        .count();
  }

  private boolean mayBeSilent(int zone) {
    return history.anyFault.isOpen() || history.isSealed(zone);
  }

  private void verifyAudit(AuditProof proof, boolean mayBePartial) {
    AuditVerifier verifier = new AuditVerifier(history.genesis);
    Runnable check =
        mayBePartial ? () -> verifier.verifyPartial(proof) : () -> verifier.verify(proof);
    if (evidence.runCheck("P3", check)) {
      history.addLedgerHead(proof.ledger());
      history.addLedgerHead(proof.latestLedger());
      for (ZoneStatement zone : proof.zones()) {
        BlockHeader header = zone.position().findHeader();
        if (header != null) {
          history.addHeader(header);
        }
      }
    }
  }

  private boolean recordOwnDebit(Submission submission, DebitEvidence debit) {
    Hash id = submission.transfer().id();
    // The signature of a recorded submission is the caller's own, and costs the most to verify.
    boolean isSignatureTrusted =
        history.transfers.hasFlag(id, Flag.SUBMITTED)
            && debit.transfer().equals(submission.transfer());
    boolean isValid =
        evidence.verify(
            List.of(debit.inclusion()),
            verifier -> {
              Outcome signed =
                  debit.terms().isWithdrawal()
                      ? new Outcome.Withdrawal(debit)
                      : new Outcome.Pending(debit);
              signed.verify(submission.transfer(), verifier);
              if (!isSignatureTrusted) {
                verifier.verifyDebit(debit);
              }
            });
    if (isValid) {
      history.addDebit(debit);
      if (debit.terms().isOpenedBy(submission.opening())) {
        history.addOpening(debit.terms(), submission.opening().totals());
      }
    }
    return isValid;
  }

  private void recordStateHead(ReadStart start, long sequence) {
    history.mergeHeads(start.channel(), sequence, 0, Totals.ZERO);
    history.notifyInvariants(it -> it.onStateHead(start, sequence));
  }

  private void recordCreditHead(ReadStart start, long creditSequence) {
    history.mergeHeads(start.channel(), 0, creditSequence, Totals.ZERO);
    history.notifyInvariants(it -> it.onCreditHead(start, creditSequence));
  }
}
