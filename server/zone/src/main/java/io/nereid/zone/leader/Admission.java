package io.nereid.zone.leader;

import io.nereid.crypto.Ed25519;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.Channel;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which submissions enter the log. Before verification it sheds overload and rejects what
 * no state could make valid; after it, it orders pipelined transfers. Owned by the event loop.
 */
final class Admission {
  static final ApiError OVERLOADED =
      ApiError.ofRetryable(
          ErrorCode.OVERLOADED, "the zone is overloaded; submit the same transfer again", 100);

  private final ZoneContext context;
  private final EventLoop loop;
  private final ZoneState state;
  private final ZoneClock clock;
  private final GrantGate grantGate;
  private final OpenReplies replies;
  private final Consumer<Request> onSequenceTaken;
  private final DelayLimit limit;
  private final DelayedRejections rejections;
  private final ChannelLimit channelLimit;
  private final FairQueue fairQueue;
  private final OutflowShares outflowShares;
  private final SplitCollector splits;
  private final SequenceReservations reservations;
  private final RefusalShares refusalShares = new RefusalShares();
  private final Deque<Request> queue = new ArrayDeque<>();

  /** The next states of the transfers that are proposed but not applied. */
  private final Set<Hash> proposedStates = new HashSet<>();

  /** By the prior state that they wait for, oldest first. */
  private final Map<Hash, Held> held = new LinkedHashMap<>();

  private long releasedBlockTime;
  private int verifyingCount;
  private int admittedSignatureCount;
  private int loggedCount;
  private long sheddingEndNanos;
  private volatile boolean isShedding;

  private record Held(Request request, long deadlineNanos) {}

  Admission(
      ZoneContext context,
      EventLoop loop,
      ZoneState state,
      OpenReplies replies,
      Links links,
      ZoneClock clock,
      GrantGate grantGate,
      Supplier<Int128> netDebitCap,
      Consumer<Request> onSequenceTaken,
      Runnable onQueued) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.clock = clock;
    this.grantGate = grantGate;
    this.replies = replies;
    this.onSequenceTaken = onSequenceTaken;
    Consumer<Request> onReady =
        request -> {
          queue.add(request);
          onQueued.run();
        };
    this.channelLimit = new ChannelLimit(context, loop, state, links, onReady);
    this.fairQueue = new FairQueue(loop, links.listRoutes(), this::startRequest);
    Consumer<Request> onResumed =
        request -> {
          request.startNanos = loop.nanoTime(); // Its wait is no sign of congestion.
          onReady.accept(request);
        };
    this.outflowShares = new OutflowShares(loop, state, netDebitCap, onResumed);
    this.reservations = new SequenceReservations(loop, state, onResumed);
    this.splits = new SplitCollector(loop);
    this.limit = new DelayLimit(loop.nanoTime());
    this.sheddingEndNanos = loop.nanoTime();
    this.rejections =
        new DelayedRejections(
            () -> countUnreleased() <= getMaxUnreleased() / 2 && fairQueue.isHalfEmpty());
    loop.scheduleRepeating(
        ZoneLimits.ADMISSION_TICK,
        () -> {
          expireHeld();
          splits.removeExpired();
          fairQueue.drain();
          rejections.tick();
          updateShedding();
        });
  }

  /** Returns false if it will fail {@code reply}. */
  boolean checkCapacity(Reply<?> reply) {
    if (updateShedding()) {
      shedRequest(reply);
      return false;
    }
    return true;
  }

  boolean isShedding() {
    return isShedding;
  }

  private boolean updateShedding() {
    boolean isFull =
        replies.size() - rejections.size() >= ZoneLimits.MAX_OPEN_REQUESTS
            || countUnreleased() >= getMaxUnreleased();
    if (isShedding != isFull) {
      isShedding = isFull;
    }
    return isFull;
  }

  void enqueue(
      Submission submission, long arrivalNanos, Reply<Outcome> reply, boolean hasLookupCapacity) {
    // One batch request can be larger than the limit.
    if (!checkCapacity(reply)) {
      return;
    }
    Transfer terms = submission.terms();
    Channel channel = state.findChannel(terms.sender().key());
    boolean isResubmission = channel != null && terms.sequence() <= channel.sequence();
    // Neither a lookup nor the refusal of an expired transfer adds to a link or a table.
    boolean needsShare = !isResubmission && clock.getTime() <= terms.expiresAt();
    if ((isResubmission && !hasLookupCapacity)
        || (needsShare && channel != null && followsShedTransfer(terms, channel))) {
      rejections.reject(replies.track(reply));
      return;
    }
    if (needsShare
        && (refusalShares.isShareUsed(submission.transfer()) || !fairQueue.hasCapacity(terms))) {
      shedRequest(reply);
      return;
    }
    ApiError error = findError(submission);
    if (error != null) {
      reply.fail(error);
      return;
    }
    Request request = new Request(replies, reply, submission, arrivalNanos);
    if (needsShare) {
      fairQueue.enqueue(request);
    } else {
      startRequest(request);
    }
  }

  private int countUnreleased() {
    return queue.size() + verifyingCount + loggedCount;
  }

  private long getMaxUnreleased() {
    return limit.getMaxLength(ZoneLimits.MIN_UNRELEASED_LIMIT);
  }

  private void startRequest(Request request) {
    if (!channelLimit.tryEnqueue(request)) {
      context.metrics().shedCount++;
      rejections.reject(request);
    }
  }

  SequenceReservations getReservations() {
    return reservations;
  }

  int getQueueLength() {
    return queue.size();
  }

  void takeRequests(Round round) {
    while (!queue.isEmpty() && round.hasRequestCapacity()) {
      round.addRequest(queue.remove());
      verifyingCount++;
    }
  }

  /** Returns the valid requests of {@code round}, and the held ones, that its batch may hold. */
  List<Request> admit(Round round, long batchTime, int maxCount) {
    List<Request> verified = round.requests;
    state.prefetchChannels(verified.stream().map(it -> it.terms().sender().key()).toList());
    refusalShares.removeExpired(batchTime);
    List<Request> admitted = new ArrayList<>(verified.size());
    admittedSignatureCount = 0;
    for (Request first : verified) {
      Request request = first;
      while (request != null
          && ((request.terms().split() == null || isDecidedAlone(request))
              ? tryAdmit(request, batchTime, admitted)
              : tryAdmitSplit(request, batchTime, maxCount, admitted))) {
        Held successor =
            held.isEmpty() ? null : held.remove(admitted.getLast().terms().nextStateHash());
        request = successor == null ? null : successor.request;
        if (request != null && admittedSignatureCount >= maxCount) {
          queue.addFirst(request);
          break;
        }
      }
    }
    verifyingCount -= round.countTakenRequests();
    loggedCount += admitted.size();
    return admitted;
  }

  private boolean tryAdmit(Request request, long batchTime, List<Request> admitted) {
    if (!isAdmissible(request, batchTime)) {
      return false;
    }
    admitted.add(request);
    admittedSignatureCount += request.submission.transfer().countSignatures();
    request.isProposed = true;
    outflowShares.onProposed(request, batchTime);
    proposedStates.add(request.terms().nextStateHash());
    return true;
  }

  /**
   * Returns whether a split's member gets its answer without the others. If one under an ended
   * grant waited for them, its error would show whether its sequence is taken.
   */
  private boolean isDecidedAlone(Request member) {
    return state.findChannel(member.terms().sender().key()) == null
        || state.isSequenceTaken(member.terms())
        || !grantGate.isLogged(member.submission.transfer());
  }

  /** The state machine skips the admitted members of a split if a later one is not admitted. */
  private boolean tryAdmitSplit(
      Request request, long batchTime, int maxCount, List<Request> admitted) {
    List<Request> members = splits.addMember(request);
    if (admittedSignatureCount >= maxCount) {
      members.reversed().forEach(queue::addFirst);
      return false;
    }
    for (int index = 0; index < members.size(); index++) {
      if (!tryAdmit(members.get(index), batchTime, admitted)) {
        // The first may be held for its predecessor, and then completes the split again.
        members.subList(index + 1, members.size()).forEach(splits::addMember);
        return false;
      }
    }
    return !members.isEmpty();
  }

  /** Returns the refusals that {@link #admit} has decided for one of its results. */
  static List<Batch.Refusal> listRefusals(List<Request> admitted) {
    List<Batch.Refusal> refusals = new ArrayList<>();
    for (int index = 0; index < admitted.size(); index++) {
      RefusalReason reason = admitted.get(index).refusal;
      if (reason != null) {
        refusals.add(new Batch.Refusal(index, reason));
      }
    }
    return refusals;
  }

  /** {@code entry} is the request's debit or refusal, or null if it was skipped. */
  void onApplied(Request request, @Nullable Entry entry) {
    if (entry instanceof Entry.Refusal) {
      refusalShares.recordRefusal(request.submission.transfer());
    }
    if (entry != null) {
      reservations.getPayerTurns().onDecided(request);
    }
    outflowShares.onApplied(request, entry instanceof Entry.Debit);
    channelLimit.onApplied(request);
    proposedStates.remove(request.terms().nextStateHash());
  }

  void onBlockReleased(long blockTime) {
    releasedBlockTime = blockTime;
  }

  /** Reports that the outcomes of one result of {@link #admit} are released. */
  void onReleased(List<Request> admitted) {
    if (!admitted.isEmpty()) {
      loggedCount -= admitted.size();
      limit.recordCompletions(admitted.size(), loop.nanoTime());
      updateShedding();
    }
  }

  private void shedRequest(Reply<?> reply) {
    context.metrics().shedCount++;
    sheddingEndNanos = loop.nanoTime() + ZoneLimits.SHEDDING_NANOS;
    rejections.reject(replies.track(reply));
  }

  /** Returns false after it has answered, diverted or held {@code request}. */
  private boolean isAdmissible(Request request, long batchTime) {
    Transfer terms = request.terms();
    Channel channel = state.findChannel(terms.sender().key());
    if (channel == null) {
      // Block time never falls, so no later block can hold the transfer either.
      request.failUnknownChannel(releasedBlockTime > terms.expiresAt());
    } else if (terms.sequence() <= channel.sequence()) {
      onSequenceTaken.accept(request);
    } else if (grantGate.tryReject(request)) {
      return false;
    } else if (!request.isRecipientValid) {
      request.fail(createKeyError(terms.recipient()));
    } else if (terms.expiresAt() - batchTime > Transfer.MAX_LIFETIME_MILLIS) {
      String message =
          "expires_at is "
              + terms.expiresAt()
              + ", more than "
              + Transfer.MAX_LIFETIME_MILLIS
              + " ms after the zone's time "
              + batchTime;
      request.fail(new ApiError(ErrorCode.EXPIRY_TOO_FAR, message, false, 0, null, batchTime));
    } else if (terms.priorStateHash().equals(channel.stateHash())
        || proposedStates.contains(terms.priorStateHash())
        || batchTime > terms.expiresAt()) {
      if (reservations.tryDefer(request) || outflowShares.tryDefer(request, batchTime)) {
        return false;
      } else if (channelLimit.tryPropose(request)) {
        return true;
      }
      request.fail(OVERLOADED);
    } else if (held.size() >= ZoneLimits.MAX_HELD_REQUESTS
        || held.putIfAbsent(
                terms.priorStateHash(),
                new Held(request, loop.nanoTime() + ZoneLimits.PREDECESSOR_TIMEOUT.toNanos()))
            != null) {
      request.failUnknownPriorState();
    }
    return false;
  }

  /** Such a transfer would be verified, and then held in vain. */
  private boolean followsShedTransfer(Transfer terms, Channel channel) {
    return terms.sequence() > channel.sequence() + 1
        && sheddingEndNanos - loop.nanoTime() > 0
        && !fairQueue.contains(terms.priorStateHash());
  }

  private void expireHeld() {
    Iterator<Held> oldest = held.values().iterator();
    while (oldest.hasNext()) {
      Held next = oldest.next();
      if (next.deadlineNanos - loop.nanoTime() > 0) {
        return;
      }
      oldest.remove();
      next.request.failUnknownPriorState();
    }
  }

  private static ApiError createKeyError(Address recipient) {
    return ApiError.of(
        ErrorCode.INVALID_RECIPIENT, "the recipient's key " + recipient.key() + " can never sign");
  }

  private @Nullable ApiError findError(Submission submission) {
    Transfer terms = submission.terms();
    Address recipient = terms.recipient();
    if (!terms.networkId().equals(state.getNetworkId())) {
      return ApiError.of(
          ErrorCode.WRONG_NETWORK,
          "network_id is " + terms.networkId() + ", expected " + state.getNetworkId());
    }
    if (terms.sender().zone() != state.getZone()) {
      return ApiError.of(
          ErrorCode.WRONG_ZONE,
          "the sender is in zone "
              + terms.sender().zone()
              + ", and this is zone "
              + state.getZone());
    }
    if (!recipient.isLedgerAccount() && recipient.zone() >= context.getZoneCount()) {
      // The operator can add the zone at any time, and a later leader would sign a copy.
      boolean isOutcomeKnown =
          recipient.zone() >= Genesis.MAX_ZONES || releasedBlockTime > terms.expiresAt();
      String message =
          "the recipient's zone is "
              + recipient.zone()
              + ", expected 0 to "
              + (context.getZoneCount() - 1);
      return new ApiError(ErrorCode.INVALID_RECIPIENT, message, isOutcomeKnown, 0, null, null);
    }
    if (!Ed25519.isWellFormedPublicKey(recipient.key().toBytes())) {
      return createKeyError(recipient);
    }
    return terms.findExtension() == null
        ? null
        : GrantGate.findError(submission.transfer(), areGrantsEnabled());
  }

  private boolean areGrantsEnabled() {
    return context.permissions().get().grantsEnabled()
        && state.getRules().isAtLeast(ExecutionRules.V4);
  }
}
