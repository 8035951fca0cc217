package io.nereid.zone.leader;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.state.Batch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Gathers a leader's inputs into batches: collect, verify on the workers, propose. One round is
 * verified while earlier batches commit and are stored. Owned by the event loop.
 */
final class Sequencer {
  /** A batch holds up to twice as many, with the held requests. See {@link SegmentSizes}. */
  static final int MAX_SUBMISSIONS = 1_024;

  private static final int MAX_SEGMENT_TRANSFERS = 2_048;
  private static final int MAX_UNCOMMITTED_BATCHES = 4;

  /** Nobody waits for confirmations, so they wait this long for a batch with other input. */
  private static final long CONFIRMATION_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  /** A batch in the log, with the requests of its submissions and the reads that it orders. */
  record Proposal(
      Batch batch, List<Request> requests, List<Runnable> barriers, long proposedNanos) {}

  private final ZoneContext context;
  private final EventLoop loop;
  private final ZoneClock clock;
  private final LedgerFollower ledger;
  private final Links links;
  private final Admission admission;
  private final ReleaseQueue releases;
  private final BatchLog log;
  private final Pacer pacer;
  private final Deque<Proposal> uncommitted = new ArrayDeque<>();
  private List<Runnable> barriers = new ArrayList<>();
  private long lastStartNanos;
  private boolean scheduled;
  private boolean verifying;

  Sequencer(
      ZoneContext context,
      EventLoop loop,
      ZoneClock clock,
      LedgerFollower ledger,
      Links links,
      Admission admission,
      ReleaseQueue releases,
      BatchLog log) {
    this.context = context;
    this.loop = loop;
    this.clock = clock;
    this.ledger = ledger;
    this.links = links;
    this.admission = admission;
    this.releases = releases;
    this.log = log;
    lastStartNanos = loop.nanoTime();
    pacer = new Pacer(lastStartNanos, context.getZoneCount());
    loop.scheduleRepeating(Duration.ofNanos(CONFIRMATION_DELAY_NANOS), this::wake);
  }

  /** Runs {@code barrier} when a batch that starts after this call is applied. */
  void addBarrier(Runnable barrier) {
    barriers.add(barrier);
    wake();
  }

  /**
   * Runs {@code callback} when an empty batch commits, or never if the log is stalled. It does not
   * wait for room, because a recovering watchtower needs it before any block can be released.
   */
  void confirmLeadership(Runnable callback) {
    if (uncommitted.size() <= MAX_UNCOMMITTED_BATCHES) {
      append(
          new Batch(
              log.getRulesVersion(),
              clock.getTime(),
              Hash.generate(loop.getRandom()),
              releases.getDiscardableHeight(),
              ledger.getNetDebitCap(),
              null,
              null,
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of()),
          List.of(),
          List.of(callback));
    }
  }

  /** Schedules a round if there is input and room for it. */
  void wake() {
    if (scheduled
        || verifying
        || uncommitted.size() >= MAX_UNCOMMITTED_BATCHES
        || releases.isFull()
        || !hasInput()) {
      return;
    }
    scheduled = true;
    long delayNanos =
        admission.getQueueLength() >= MAX_SUBMISSIONS ? 0 : pacer.getDelayNanos(loop.nanoTime());
    long dueNanos = loop.nanoTime() + Math.max(0, delayNanos);
    if (delayNanos > 0) {
      loop.schedule(Duration.ofNanos(delayNanos), () -> startRound(dueNanos));
    } else {
      loop.execute(() -> startRound(dueNanos));
    }
  }

  /** Returns the proposal that the log is applying. */
  Proposal takeCommitted() {
    Proposal proposal = uncommitted.remove();
    context.metrics().commitTime.accept(loop.nanoTime() - proposal.proposedNanos);
    return proposal;
  }

  private boolean hasInput() {
    return admission.getQueueLength() > 0
        || !barriers.isEmpty()
        || ledger.hasInput()
        || links.hasArrivals()
        || (loop.nanoTime() - lastStartNanos >= CONFIRMATION_DELAY_NANOS
            && links.hasConfirmations());
  }

  private void startRound(long dueNanos) {
    scheduled = false;
    verifying = true;
    lastStartNanos = loop.nanoTime();

    Round round = new Round(context.getZone(), ledger.getRegistry());
    links.takeSegments(round, MAX_SEGMENT_TRANSFERS);
    admission.takeRequests(round, MAX_SUBMISSIONS);
    pacer.onStarted(dueNanos, lastStartNanos, round.getSignatureCount());
    List<Runnable> roundBarriers = barriers;
    barriers = new ArrayList<>();
    round.verify(loop, () -> propose(round, roundBarriers));
  }

  private void propose(Round round, List<Runnable> roundBarriers) {
    context.metrics().verificationTime.accept(loop.nanoTime() - lastStartNanos);
    long time = clock.getTime();
    List<Request> requests = admission.admit(round.requests, time, MAX_SUBMISSIONS);
    if (!requests.isEmpty()
        || !round.arrivals.isEmpty()
        || !round.confirmations.isEmpty()
        || !roundBarriers.isEmpty()
        || ledger.hasInput()) {
      Batch batch =
          new Batch(
              log.getRulesVersion(),
              time,
              Hash.generate(loop.getRandom()),
              releases.getDiscardableHeight(),
              ledger.getNetDebitCap(),
              ledger.takeEpochHeader(),
              ledger.takeUpdate(),
              links.listDownLinks(),
              round.arrivals,
              round.confirmations,
              requests.stream().map(request -> request.submission).toList(),
              Admission.listRefusals(requests));
      append(batch, requests, roundBarriers);
    }
    verifying = false;
    wake();
  }

  private void append(Batch batch, List<Request> requests, List<Runnable> batchBarriers) {
    uncommitted.add(new Proposal(batch, requests, batchBarriers, loop.nanoTime()));
    context.metrics().batchCount++;
    log.propose(batch);
  }
}
