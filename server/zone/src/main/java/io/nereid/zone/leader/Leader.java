package io.nereid.zone.leader;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Block;
import io.nereid.zone.state.Decision;
import io.nereid.zone.state.StateSnapshot;
import io.nereid.zone.state.ZoneState;
import io.nereid.zone.state.ZoneStateMachine;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership: it wires the stages of a payment together, and is dropped whole when the
 * term ends. Owned by the event loop.
 *
 * <pre>
 * Admission, Links, LedgerFollower -&gt; Sequencer -&gt; log -&gt; ZoneStateMachine
 *     -&gt; ReleaseQueue -&gt; Links, OutcomeSender, BooksPublisher, Clients
 * </pre>
 */
public final class Leader {
  private final ZoneContext context;
  private final ScopedLoop loop;
  private final ZoneStateMachine machine;
  private final LongSupplier groupClock;
  private final OpenReplies replies = new OpenReplies();

  private final LedgerFollower ledger;
  private final BooksPublisher books;
  private final ReleaseQueue releases;
  private final ClosingPublisher closings;
  private final OutcomeSender outcomes;
  private final Links links;
  private final Admission admission;
  private final RevocationQueue revocations;
  private final GrantOrders orders;
  private final GrantGate grantGate;
  private final ReadBarrier barrier;
  private final Sequencer sequencer;
  private final ZoneReads reads;
  private final DrawService draws;

  private boolean uploading;
  private boolean isUploadDue;
  private @Nullable ApiError stopError;

  /** Awaits its block's release. An upload that has started outlives the term. */
  private @Nullable StateSnapshot unreleasedSnapshot;

  /**
   * Starts to lead. {@code groupLeader} proposes a batch, and {@link #applyProposal} follows its
   * commit. It takes no input until block {@code firstHeight} is released.
   */
  public Leader(
      ZoneContext context,
      int generation,
      long firstHeight,
      SigningKey key,
      ZoneStateMachine machine,
      GroupLeader groupLeader) {
    GroupSequencer group = groupLeader.getSequencer();
    this.context = context;
    this.machine = machine;
    ZoneState state = machine.getState();
    loop = new ScopedLoop(context.env().loop());

    groupClock = group.getLog()::getTimeMillis;
    ZoneClock clock = new ZoneClock(loop, groupClock, state.getHead().time());
    ledger = new LedgerFollower(context, loop, machine, this::wakeSequencer);
    books = new BooksPublisher(context, state);
    releases =
        new ReleaseQueue(
            context,
            generation,
            key,
            machine.getReleasedHeight(),
            this::onReleased,
            group::confirmLeadership);
    closings = new ClosingPublisher(context, loop, state, generation, key, releases);
    grantGate = new GrantGate(state, releases);
    outcomes = new OutcomeSender(context, loop, releases, grantGate, this::resolveTakenSequence);
    links =
        new Links(
            context, loop, state, ledger, groupLeader.getLinks(), this::wakeSequencer, outcomes);
    admission =
        new Admission(
            context,
            loop,
            state,
            replies,
            links,
            clock,
            grantGate,
            ledger::getNetDebitCap,
            this::resolveTakenSequence,
            this::wakeSequencer);
    barrier = new ReadBarrier(state, releases, this::wakeSequencer);
    RevokedDelegates revoked = new RevokedDelegates(context, loop, state, barrier);
    revocations = new RevocationQueue(state, revoked, this::wakeSequencer);
    orders = new GrantOrders(context, state, replies, revoked, this::wakeSequencer);
    sequencer =
        new Sequencer(
            context,
            generation,
            firstHeight,
            state.getHead().height(),
            clock,
            ledger,
            links,
            admission,
            revocations,
            orders,
            releases,
            barrier,
            group);
    reads =
        new ZoneReads(
            context,
            loop,
            machine,
            key,
            clock,
            barrier,
            new PendingDebits(context, loop, links),
            revoked,
            replies);
    draws =
        new DrawService(
            loop,
            state,
            generation,
            key,
            barrier,
            reads,
            replies,
            admission.getReservations(),
            this::enqueueSubmission);
    context.clients().onTermStarted(this);

    List<Block> unreleased = machine.getUnreleasedBlocks();
    unreleased.forEach(releases::append);

    LedgerHead head = context.ledger().getHead();
    if (head != null) {
      ledger.setHead(head);
    }
    ledger.refreshRegistry();
    links.start(unreleased.isEmpty() ? state.getBooks() : null);
  }

  /** Returns whether the ledger is known to have sealed this zone. */
  public boolean isSealed() {
    LedgerHead head = context.ledger().getHead();
    return head != null && head.isSealed(context.getZone());
  }

  /** Returns false if no more submissions fit; {@code reply} then fails as overloaded. */
  public boolean checkCapacity(Reply<?> reply) {
    return admission.checkCapacity(reply);
  }

  /**
   * Returns whether the last {@link #checkCapacity} failed, and little has changed. Thread-safe.
   */
  public boolean isShedding() {
    return admission.isShedding();
  }

  /** See {@link ZoneState#prefetchChannels}. */
  public void prefetchChannels(List<PublicKey> keys) {
    machine.getState().prefetchChannels(keys);
  }

  /** {@code arrivalNanos} is when this process received {@code submission}. */
  public void submit(Submission submission, long arrivalNanos, Reply<Outcome> reply) {
    if (!grantGate.tryRejectUnprepared(submission.transfer(), reply)) {
      enqueueSubmission(submission, arrivalNanos, reply);
    }
  }

  private void enqueueSubmission(Submission submission, long arrivalNanos, Reply<Outcome> reply) {
    admission.enqueue(
        submission,
        arrivalNanos,
        grantGate.hideWinner(submission.transfer(), reply),
        reads.hasLookupCapacity());
  }

  /** Replies once a released block holds {@code revocation}. */
  public void revokeDelegate(Revocation revocation, Reply<Revocation> reply) {
    revocations.enqueue(revocation, replies.track(reply));
  }

  /** Returns the median of the replicas' clocks, which one wrong clock does not move. */
  public long getTimeMillis() {
    return groupClock.getAsLong();
  }

  public GrantOrders getOrders() {
    return orders;
  }

  public DrawService getDraws() {
    return draws;
  }

  public ZoneReads getReads() {
    return reads;
  }

  /** Throws an {@link ApiException} if the term has ended. */
  public void requireCurrent() {
    if (stopError != null) {
      throw new ApiException(stopError);
    }
  }

  public int getZone() {
    return context.getZone();
  }

  public long getReleasedHeight() {
    return releases.getReleasedHeight();
  }

  public int countDownLinks() {
    return links.listFailedLinks().size();
  }

  /** Describes the transfers that have been pending for too long, or returns null. */
  public @Nullable String findOverdueTransfers() {
    List<Integer> peers = links.listOverdueLinks(Link::getPendingAge, ZoneLimits.MAX_PENDING_AGE);
    return peers.isEmpty()
        ? null
        : "transfers to the zones "
            + peers
            + " have been pending for over "
            + ZoneLimits.MAX_PENDING_AGE.toSeconds()
            + " s";
  }

  /** Describes the links that have been down for too long, or returns null. */
  public @Nullable String findSilentLinks() {
    List<Integer> peers = links.listOverdueLinks(Link::getSilence, ZoneLimits.MAX_LINK_SILENCE);
    return peers.isEmpty()
        ? null
        : "the zones "
            + peers
            + " have been silent for over "
            + ZoneLimits.MAX_LINK_SILENCE.toSeconds()
            + " s";
  }

  /** Describes a block that two watchtowers have not stored in time, or returns null. */
  public @Nullable String findStalledRelease() {
    Duration age = releases.getOldestAge();
    return age.compareTo(ZoneLimits.MAX_UNRELEASED_AGE) <= 0
        ? null
        : "block "
            + (getReleasedHeight() + 1)
            + " has awaited two watchtowers for "
            + age.toSeconds()
            + " s";
  }

  /** Returns the watchtowers that answer, and of which any two release a block. */
  public List<NodeId> listQuorumWatchtowers() {
    return releases.listQuorumWatchtowers();
  }

  public void onLedgerHead(LedgerHead head) {
    ledger.onHead(head);
    links.refreshDownLinks();
  }

  /** Commit, then sign: executes the oldest proposal, which the log has just committed. */
  public void applyProposal() {
    Sequencer.Proposal proposal = sequencer.takeCommitted();
    long entriesPerUpload = context.options().entriesPerUpload();
    long uploadCount = machine.getState().getEntryCount() / entriesPerUpload;
    // A rebuild accepts a snapshot only if a signed digest follows it, as one does a checkpoint.
    StateSnapshot snapshot =
        isUploadDue && !uploading && machine.startsEpoch(proposal.batch())
            ? machine.takeSnapshot()
            : null;
    ZoneStateMachine.Result result = machine.execute(proposal.batch());
    ProvenBlock lastBlock = null;
    for (Block block : result.blocks()) {
      lastBlock = releases.append(block);
    }
    releases.runWhenReleased(() -> outcomes.onReleased(proposal.requests()));
    for (int i = 0; i < proposal.requests().size(); i++) {
      Request request = proposal.requests().get(i);
      admission.onApplied(
          request,
          result.decisions().get(i) instanceof Decision.Recorded(int entryIndex)
              ? Objects.requireNonNull(lastBlock).getEntry(entryIndex)
              : null);
      outcomes.onDecision(request, result.decisions().get(i), lastBlock);
    }
    releases.runWhenReleased(() -> admission.onReleased(proposal.requests()));
    int revocationCount = proposal.batch().revocations().size();
    releases.runWhenReleased(() -> revocations.onReleased(revocationCount));
    if (!result.orderResults().isEmpty()) {
      ProvenBlock block = lastBlock;
      releases.runWhenReleased(() -> orders.onReleased(result.orderResults(), block));
    }
    isUploadDue |= machine.getState().getEntryCount() / entriesPerUpload > uploadCount;
    if (snapshot != null) {
      uploadSnapshot(snapshot);
    }
    barrier.startReads();
    sequencer.wake();
  }

  /** Ends the term, and answers every open request with {@code error}. */
  public void stop(ApiError error) {
    loop.cancel();
    stopError = error;
    context.clients().onTermEnded(context.getZone(), error);

    sequencer.stop();
    links.stop();
    releases.stop();
    if (unreleasedSnapshot != null) {
      unreleasedSnapshot.close();
    }
    replies.failAll(error);
  }

  private void onReleased(ProvenBlock block, Books blockBooks) {
    links.onReleased(block, blockBooks);
    books.onReleased(block.getBlock().signedHeader(), blockBooks);
    closings.onReleased(block.getHeader());
    context.clients().onReleased(block);
    admission.onBlockReleased(block.getHeader().time());
    sequencer.wake();
  }

  private void uploadSnapshot(StateSnapshot snapshot) {
    isUploadDue = false;
    uploading = true;
    unreleasedSnapshot = snapshot;
    releases.runWhenReleased(
        () -> {
          unreleasedSnapshot = null;
          Runnable onDone =
              () -> {
                snapshot.close();
                uploading = false;
              };
          context
              .watchtowers()
              .uploadSnapshot(context.getZone(), snapshot.getHeight(), snapshot.toChunks(), onDone);
        });
  }

  private void wakeSequencer() {
    sequencer.wake();
  }

  private void resolveTakenSequence(Request request) {
    reads.resolveTakenSequence(
        request,
        outcome -> {
          if (outcome instanceof Outcome.Conflict conflict
              && conflict.winner().transfer().hasPayeeSigner()
              && !request.submission.transfer().hasPayeeSigner()
              && grantGate.isLogged(request.submission.transfer())) {
            admission.getReservations().getPayerTurns().onConflict(request.terms().sender());
          }
        });
  }
}
