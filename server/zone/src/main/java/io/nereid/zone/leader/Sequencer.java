package io.nereid.zone.leader;

import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.GrantOrder;
import io.nereid.zone.state.ZoneBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one zone's inputs into a batch for each round of its group. Owned by the event loop.
 *
 * <p>It takes no input until the key's first block is released. Until then, replicas that lost all
 * three disks look like new ones, so they must sign nothing that a second start would not repeat.
 */
final class Sequencer {
  /** A batch in the log, with the requests of its submissions. */
  record Proposal(Batch batch, List<Request> requests, long proposedNanos) {}

  private final ZoneContext context;
  private final EventLoop loop;
  private final int generation;
  private final long firstHeight;
  private final ZoneClock clock;
  private final LedgerFollower ledger;
  private final Links links;
  private final Admission admission;
  private final RevocationQueue revocations;
  private final GrantOrders orders;
  private final ReleaseQueue releases;
  private final ReadBarrier reads;
  private final GroupSequencer group;
  private final Deque<Proposal> uncommitted = new ArrayDeque<>();

  /** The round that takes inputs, if any. */
  private @Nullable Round round;

  /** The round that awaits its last signatures. Null in the round of the first batch. */
  private @Nullable Round closedRound;

  private boolean isFirstBatchProposed;
  private long lastStartNanos;

  Sequencer(
      ZoneContext context,
      int generation,
      long firstHeight,
      long headHeight,
      ZoneClock clock,
      LedgerFollower ledger,
      Links links,
      Admission admission,
      RevocationQueue revocations,
      GrantOrders orders,
      ReleaseQueue releases,
      ReadBarrier reads,
      GroupSequencer group) {
    this.context = context;
    this.loop = context.env().loop();
    this.generation = generation;
    this.firstHeight = firstHeight;
    this.isFirstBatchProposed = headHeight >= firstHeight;
    this.clock = clock;
    this.ledger = ledger;
    this.links = links;
    this.admission = admission;
    this.revocations = revocations;
    this.orders = orders;
    this.releases = releases;
    this.reads = reads;
    this.group = group;
    lastStartNanos = loop.nanoTime();
    group.addZone(this);
  }

  /** Schedules a round if there is input and room for it. */
  void wake() {
    group.wake(this);
  }

  void stop() {
    group.removeZone(this);
  }

  /** Returns the proposal that the log is applying. */
  Proposal takeCommitted() {
    Proposal proposal = uncommitted.remove();
    long nowNanos = loop.nanoTime();
    context.metrics().commitTime.accept(nowNanos - proposal.proposedNanos);
    for (Request request : proposal.requests) {
      request.proposedNanos = proposal.proposedNanos;
      request.committedNanos = nowNanos;
    }
    return proposal;
  }

  boolean isReady() {
    if (round != null) {
      return true;
    }
    if (isAwaitingFirstRelease()) {
      return !isFirstBatchProposed;
    }
    if (context.clients().isLagging()) {
      // The ledger would seal a zone that does not answer it.
      return !releases.isFull() && ledger.hasInput();
    }
    return !releases.isFull()
        && (admission.getQueueLength() > 0
            || (reads.hasReads() && uncommitted.isEmpty())
            || revocations.hasInput()
            || orders.hasInput()
            || ledger.hasInput()
            || links.hasArrivals()
            || (loop.nanoTime() - lastStartNanos >= ZoneLimits.CONFIRMATION_DELAY.toNanos()
                && links.hasConfirmations()));
  }

  /** Returns whether transfers wait, and may enter a round. */
  boolean hasTransfers() {
    return (admission.getQueueLength() > 0 || links.hasArrivals()) && isReady();
  }

  boolean hasFullBatch() {
    return round != null && !round.hasRequestCapacity();
  }

  /** Adds the waiting transfers to the next round, and their signatures to {@code verifier}. */
  void collectInputs(RoundVerifier verifier) {
    if (isAwaitingFirstRelease()) {
      return;
    }
    if (round == null) {
      round = new Round(context.getZone(), ledger.getRegistry(), verifier);
    }
    links.takeSegments(round);
    admission.takeRequests(round);
  }

  /** Takes the round's last inputs. */
  void closeRound(RoundVerifier verifier) {
    lastStartNanos = loop.nanoTime();
    collectInputs(verifier);
    closedRound = round;
    round = null;
    if (closedRound != null) {
      revocations.startRound(verifier);
      orders.startRound(verifier);
    }
  }

  /** Returns the batch of the verified round, which must be proposed, or null if it is empty. */
  @Nullable ZoneBatch finishRound() {
    Round verified = closedRound;
    if (verified == null) {
      isFirstBatchProposed = true;
      return addProposal(
          Batch.createFirst(
              group.getLog().getRulesVersion(),
              Hash.generate(loop.getRandom()),
              ledger.getNetDebitCap()),
          List.of());
    }
    closedRound = null;
    verified.collectResults();
    for (Request request : verified.requests) {
      request.takenNanos = lastStartNanos;
    }
    context.metrics().verificationTime.accept(loop.nanoTime() - lastStartNanos);
    long time = clock.getTime();
    List<Request> requests = admission.admit(verified, time, ZoneLimits.MAX_SUBMISSIONS);
    List<Revocation> accepted = revocations.finishRound(time);
    List<GrantOrder> grantOrders = orders.finishRound();

    if (requests.isEmpty()
        && accepted.isEmpty()
        && grantOrders.isEmpty()
        && verified.arrivals.isEmpty()
        && verified.confirmations.isEmpty()
        && !ledger.hasInput()) {
      // Otherwise the probe leaves with the next blocks, in the same packet.
      if (uncommitted.isEmpty()) {
        reads.startReads();
      }
      return null;
    }
    Batch batch =
        new Batch(
            group.getLog().getRulesVersion(),
            time,
            Hash.generate(loop.getRandom()),
            releases.getDiscardableHeight(),
            ledger.getNetDebitCap(),
            ledger.takeEpochHeader(),
            ledger.takeUpdate(),
            links.listDownLinks(),
            verified.arrivals,
            verified.confirmations,
            requests.stream().map(request -> request.submission).toList(),
            Admission.listRefusals(requests),
            accepted,
            grantOrders);
    return addProposal(batch, requests);
  }

  /** The first version of the rules has no block that is independent of its inputs. */
  private boolean isAwaitingFirstRelease() {
    return releases.getReleasedHeight() < firstHeight
        && group.getLog().getRulesVersion() >= ExecutionRules.V2.getVersion();
  }

  private ZoneBatch addProposal(Batch batch, List<Request> requests) {
    uncommitted.add(new Proposal(batch, requests, loop.nanoTime()));
    context.metrics().batchCount++;
    return new ZoneBatch(context.getZone(), generation, batch);
  }
}
