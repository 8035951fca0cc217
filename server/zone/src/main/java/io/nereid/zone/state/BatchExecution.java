package io.nereid.zone.state;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Cancellation;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns one batch's inputs into entries, and applies each before it decides the next. */
final class BatchExecution {
  private final ZoneState state;
  private final Batch batch;
  private final long time;
  private final long minimumWithdrawal;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Hash> leaves = new ArrayList<>();
  private final List<Hash> creditHashes = new ArrayList<>();
  private final List<OrderResult> orderResults = new ArrayList<>();

  BatchExecution(ZoneState state, Batch batch, long time, long minimumWithdrawal) {
    this.state = state;
    this.batch = batch;
    this.time = time;
    this.minimumWithdrawal = minimumWithdrawal;
  }

  List<Entry> getEntries() {
    return entries;
  }

  List<OrderResult> getOrderResults() {
    return orderResults;
  }

  /** See {@link Block#creditHashes}. */
  List<Hash> getCreditHashes() {
    return creditHashes;
  }

  MerkleTree buildTree() {
    return MerkleTree.fromLeaves(leaves.toArray(Hash[]::new));
  }

  /** Starts the block with the digest of the state. */
  void appendDigest() {
    append(state.createDigestEntry(state.getRules()));
  }

  /** Executes the batch and returns a decision for each submission. */
  List<Decision> run() {
    if (batch.ledgerUpdate() != null) {
      consumeLedgerUpdate(batch.ledgerUpdate());
    }
    batch.revocations().forEach(revocation -> append(new Entry.DelegateRevoked(revocation)));
    batch.orders().forEach(this::executeOrder);
    prefetchChannels();
    batch.confirmations().forEach(this::consumeConfirmation);
    batch.arrivals().forEach(this::consumeArrival);
    List<Decision> decisions = new ArrayList<>(batch.submissions().size());
    @Nullable RefusalReason[] leaderRefusals = new RefusalReason[batch.submissions().size()];
    batch.refusals().forEach(refusal -> leaderRefusals[refusal.index()] = refusal.reason());
    while (decisions.size() < batch.submissions().size()) {
      Submission submission = batch.submissions().get(decisions.size());
      if (submission.terms().split() == null) {
        decisions.add(decide(submission, List.of(), leaderRefusals[decisions.size()]));
      } else {
        decisions.addAll(decideSplit(decisions.size(), leaderRefusals));
      }
    }
    return decisions;
  }

  /** Decides the whole split that starts at {@code start}, or skips the single member there. */
  private List<Decision> decideSplit(int start, @Nullable RefusalReason[] leaderRefusals) {
    Submission first = batch.submissions().get(start);
    int end =
        Math.min(
            start + Objects.requireNonNull(first.terms().split()).count(),
            batch.submissions().size());
    List<Submission> members = batch.submissions().subList(start, end);
    if (!Split.isComplete(members.stream().map(Submission::terms).toList())) {
      return List.of(skipMember(first, Decision.Skipped.INCOMPLETE_SPLIT));
    }
    RefusalReason leaderRefusal =
        Arrays.stream(leaderRefusals, start, end).filter(Objects::nonNull).findFirst().orElse(null);
    List<Submission> successors = members.subList(1, members.size());
    Decision decision = decide(first, successors, leaderRefusal);
    boolean isAccepted =
        decision instanceof Decision.Recorded(int index)
            && entries.get(index) instanceof Entry.Debit;
    List<Decision> decisions = new ArrayList<>(List.of(decision));
    for (Submission member : successors) {
      decisions.add(
          isAccepted ? accept(member) : skipMember(member, Decision.Skipped.UNKNOWN_PRIOR_STATE));
    }
    return List.copyOf(decisions);
  }

  private Decision skipMember(Submission member, Decision.Skipped cause) {
    return state.isSequenceTaken(member.terms()) ? Decision.Skipped.SEQUENCE_TAKEN : cause;
  }

  private void executeOrder(GrantOrder order) {
    OrderDecision decision = GrantRules.decideOrder(state, order, time);
    orderResults.add(new OrderResult(decision, entries.size()));
    if (decision instanceof OrderDecision.Logged(Entry entry)) {
      append(entry);
    }
  }

  private void prefetchChannels() {
    List<PublicKey> keys = new ArrayList<>();
    for (DebitSegment segment : batch.arrivals()) {
      segment.transfers().forEach(transfer -> keys.add(transfer.terms().recipient().key()));
    }
    for (Submission submission : batch.submissions()) {
      keys.add(submission.terms().sender().key());
      if (submission.terms().isSameZone()) {
        keys.add(submission.terms().recipient().key());
      }
    }
    state.prefetchChannels(keys);
  }

  private void consumeLedgerUpdate(Batch.LedgerUpdate update) {
    ChainHead head = state.getHead();
    if (update.fromHeight() != head.ledgerHeight() + 1 || update.toHeight() > head.epoch()) {
      return;
    }
    for (LedgerEvent event : update.events()) {
      switch (event) {
        case LedgerEvent.Credited credited -> {
          Channel channel = state.getChannel(credited.channel());
          append(
              new Entry.LedgerCredit(
                  credited, openCredit(channel, channel.totals().addDeposit(credited.amount()))));
        }
        case LedgerEvent.ExitUpdated exit -> {
          if (!state.getChannel(exit.channel()).exiting()) {
            append(new Entry.LedgerNotice(event));
          }
        }
        case LedgerEvent.ExitPaid _,
            LedgerEvent.BooksSettled _,
            LedgerEvent.LinkClosed _,
            LedgerEvent.Delivered _ ->
            append(new Entry.LedgerNotice(event));
        default -> {}
      }
    }
    state.advanceLedgerHeight(update.toHeight());
  }

  private void consumeConfirmation(CreditSegment segment) {
    int peer = segment.getRecipientZone();
    if (segment.firstLinkSequence() == state.getConfirmedCount(peer) + 1
        && segment.getLastLinkSequence() <= state.getLink(peer).sentCount()) {
      append(new Entry.Confirmation(segment));
    }
  }

  /**
   * The cursor check makes a link exactly-once; the epoch check keeps the audit's cut consistent.
   */
  private void consumeArrival(DebitSegment segment) {
    long linkSequence = segment.firstLinkSequence();
    if (linkSequence != state.getLink(segment.getSourceZone()).receivedCount() + 1
        || state.isLinkClosed(segment.getSourceZone())
        || segment.block().header().epoch() > state.getHead().epoch()) {
      return;
    }
    append(new Entry.Arrival(segment.block(), segment.proof()));
    for (SignedTransfer transfer : segment.transfers()) {
      appendCredit(transfer, linkSequence++);
    }
  }

  /** {@code successors} are the other members of its split, each of which can refuse it. */
  private Decision decide(
      Submission submission, List<Submission> successors, @Nullable RefusalReason leaderRefusal) {
    Transfer terms = submission.terms();
    Channel channel = state.findChannel(terms.sender().key());
    if (channel == null) {
      return Decision.Skipped.UNKNOWN_CHANNEL;
    }
    if (terms.sequence() <= channel.sequence()) {
      return Decision.Skipped.SEQUENCE_TAKEN;
    }
    ChannelGrants grants = state.getGrants(channel.key());
    if (terms.grantId() != null && grants.findGrant(terms.grantId()) == null) {
      return Decision.Skipped.GRANT_ABSENT;
    }
    RefusalReason earlier = state.findRefusal(submission.transfer().id());
    if (earlier != null || time > terms.expiresAt()) {
      return refuse(submission, earlier != null ? earlier : RefusalReason.EXPIRED);
    }
    if (terms.sequence() != channel.sequence() + 1
        || !terms.priorStateHash().equals(channel.stateHash())) {
      return Decision.Skipped.UNKNOWN_PRIOR_STATE;
    }
    if (Cancellation.isCancellation(submission.opening())
        && state.getRules().isAtLeast(ExecutionRules.V4)
        && !submission.transfer().hasPayeeSigner()) {
      return cancelTransfers(submission);
    }
    // A payer could otherwise block its holds' captures, by cancelling every 30 s.
    boolean isDraw = submission.transfer().hasPayeeSigner();
    RefusalReason reason =
        !isDraw && state.refusals.isCancelled(terms)
            ? RefusalReason.EXPIRED
            : TransferRules.findRefusal(
                state, channel, grants, submission, batch, time, minimumWithdrawal);
    if (reason == null && !successors.isEmpty()) {
      reason =
          TransferRules.findSplitRefusal(
              state, channel, grants, submission, successors, batch, time, minimumWithdrawal);
    }
    if (leaderRefusal != null
        && (reason == null || (isDraw && reason == RefusalReason.INSUFFICIENT_FUNDS))) {
      reason = leaderRefusal; // See TransferRules.findRefusal.
    }
    if (reason == null) {
      return accept(submission);
    }
    return state.refusals.isFull()
        ? Decision.Skipped.REFUSAL_TABLE_FULL
        : refuse(submission, reason);
  }

  private Decision cancelTransfers(Submission cancellation) {
    if (state.refusals.isFull()) {
      return Decision.Skipped.REFUSAL_TABLE_FULL;
    }
    Transfer terms = cancellation.terms();
    append(
        new Entry.Refusal(
            Cancellation.computeRefusalId(terms.sender()),
            terms.expiresAt(),
            RefusalReason.EXPIRED));
    return refuse(cancellation, RefusalReason.EXPIRED);
  }

  private Decision refuse(Submission submission, RefusalReason reason) {
    return new Decision.Recorded(
        append(
            new Entry.Refusal(submission.transfer().id(), submission.terms().expiresAt(), reason)));
  }

  private Decision accept(Submission submission) {
    Transfer terms = submission.terms();
    long linkSequence =
        terms.isSameZone() ? 0 : state.getLink(terms.recipient().zone()).sentCount() + 1;
    int index = append(new Entry.Debit(submission.transfer(), submission.opening(), linkSequence));
    if (terms.isSameZone()) {
      appendCredit(submission.transfer(), 0);
    } else if (NetDebitReserve.needsLoan(terms, batch.netDebitCap())) {
      state.recordLoan(time);
    }
    return new Decision.Recorded(index);
  }

  private void appendCredit(SignedTransfer transfer, long linkSequence) {
    Channel channel = state.getChannel(transfer.terms().recipient());
    append(
        new Entry.Credit(
            transfer,
            linkSequence,
            openCredit(channel, channel.totals().addCredit(transfer.terms().amount()))));
  }

  private CreditOpening openCredit(Channel channel, Totals totals) {
    return new CreditOpening(
        channel.creditSequence() + 1,
        channel.creditHash(),
        channel.sequence(),
        totals,
        deriveSalt(batch.seed(), entries.size()));
  }

  private int append(Entry entry) {
    leaves.add(state.apply(entry));
    creditHashes.add(
        entry instanceof Entry.Credit credit
            ? state.getChannel(credit.transfer().terms().recipient()).creditHash()
            : Hash.ZERO);
    entries.add(entry);
    return entries.size() - 1;
  }

  static Hash deriveSalt(Hash seed, int index) {
    return Domain.SALT.hashWith(out -> seed.writeTo(out).writeInt(index));
  }
}
