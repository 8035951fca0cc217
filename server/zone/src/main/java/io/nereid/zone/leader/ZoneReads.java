package io.nereid.zone.leader;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.ChannelHistory;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.SearchRead;
import io.nereid.peer.watchtower.KnownHead;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.Channel;
import io.nereid.zone.state.ZoneState;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads, each behind the {@link ReadBarrier}. History comes from the watchtowers.
 * Owned by the event loop.
 */
public final class ZoneReads {
  static final ApiError HISTORY_UNAVAILABLE =
      ApiError.ofRetryable(ErrorCode.UNAVAILABLE, "the zone's watchtowers did not answer", 200);

  private static final ApiError TOO_MANY_PAGES =
      ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many large pages are being read", 100);

  /**
   * Clients date transfers by the time in a view, and the next leader is bound only by the last
   * block's. If this leader's clock is ahead, a later date would block the channel until it
   * arrives.
   */
  private static final long MAX_TIME_LEAD_MILLIS = ChannelView.MAX_TIME_LEAD_MILLIS;

  private final ZoneContext context;
  private final ScopedLoop loop;
  private final ZoneStateMachine machine;
  private final ZoneState state;
  private final SigningKey key;
  private final ZoneClock clock;
  private final ReadBarrier barrier;
  private final PendingDebits pendingDebits;
  private final RevokedDelegates revoked;
  private final OpenReplies replies;
  private final OpenReplies lookups = new OpenReplies();
  private int fetchedRecordCount;
  private long largePageTime;

  ZoneReads(
      ZoneContext context,
      ScopedLoop loop,
      ZoneStateMachine machine,
      SigningKey key,
      ZoneClock clock,
      ReadBarrier barrier,
      PendingDebits pendingDebits,
      RevokedDelegates revoked,
      OpenReplies replies) {
    this.context = context;
    this.loop = loop;
    this.largePageTime = loop.nanoTime();
    this.machine = machine;
    this.state = machine.getState();
    this.key = key;
    this.clock = clock;
    this.barrier = barrier;
    this.pendingDebits = pendingDebits;
    this.revoked = revoked;
    this.replies = replies;
  }

  /** Returns the length of a chain in the executed state, which may not be released yet. */
  public long readHead(Address address, ChainName chain) {
    Channel channel = state.getChannel(address);
    return chain == ChainName.STATES ? channel.sequence() : channel.creditSequence();
  }

  /** See {@link ChannelHistory#readRevocation}. */
  public void readRevocation(Revocation.Terms terms, Reply<Boolean> reply) {
    revoked.readRevocation(terms, replies.track(reply));
  }

  public void readChannel(Address channel, Reply<ChannelView> reply) {
    barrier.addRead(() -> createView(channel), replies.track(reply)::succeed);
  }

  public void readChannels(List<Address> channels, Reply<List<ChannelView>> reply) {
    barrier.addRead(
        () -> channels.stream().map(this::createView).toList(), replies.track(reply)::succeed);
  }

  /** Runs {@code callback} once a read that starts now could be answered. */
  public void confirm(Runnable callback) {
    barrier.addRead(() -> true, _ -> callback.run());
  }

  public void readStates(PageQuery query, Reply<StatePage> reply) {
    readStates(query, ReadPriority.HISTORY, replies.track(reply));
  }

  public void readCredits(PageQuery query, Reply<CreditPage> reply) {
    Reply<CreditPage> tracked = replies.track(reply);
    barrier.addRead(() -> createView(query.channel()), view -> queryCredits(view, query, tracked));
  }

  /** Reads both heads as of one view, since each further view would wait for another batch. */
  public void readEvidence(Address channel, Reply<ChannelEvidence> reply) {
    Reply<ChannelEvidence> tracked = replies.track(reply);
    barrier.addRead(
        () -> createView(channel),
        view ->
            queryStates(
                view,
                PageQuery.ofSingle(channel, Math.max(1, view.sequence())),
                ReadPriority.HISTORY,
                tracked.continueWith(states -> queryEvidence(view, states, tracked))));
  }

  private void queryEvidence(ChannelView view, StatePage states, Reply<ChannelEvidence> reply) {
    StateRecord state = states.states().isEmpty() ? null : states.states().getFirst();
    queryCredits(
        view,
        PageQuery.ofSingle(view.channel(), Math.max(1, view.creditSequence())),
        reply.continueWith(
            page ->
                reply.succeed(
                    new ChannelEvidence(
                        state, page.credits().isEmpty() ? null : page.credits().getFirst()))));
  }

  /** Signs the matches, so that a gateway cannot remove one. */
  public void searchStates(SearchRead read, Reply<SignedSearch> reply) {
    Hash networkId = read.token().request().networkId();
    int generation = machine.getGeneration();
    Reply<SignedSearch> tracked = replies.track(reply);
    readStates(
        read.toPageQuery(),
        ReadPriority.HISTORY,
        tracked.continueWith(
            page ->
                loop.compute(
                    () -> SignedSearch.sign(networkId, read.query(), page, generation, key),
                    tracked::succeed)));
  }

  public void listGrants(Address channel, Reply<GrantList> reply) {
    barrier.addRead(
        () -> state.getGrants(channel.key()).toList(createView(channel).zoneTime()),
        replies.track(reply)::succeed);
  }

  public void readTitleProof(Address channel, Reply<TitleProof> reply) {
    readCheckpoint(
        () -> machine.proveTitle(channel, key), "the proof of channel " + channel, reply);
  }

  /** Replies with a task for a worker thread, which completes the list. */
  public void readTitleList(Reply<Supplier<TitleList>> reply) {
    readCheckpoint(() -> machine.listTitles(key), "the list of titles", reply);
  }

  private <T> void readCheckpoint(
      Supplier<@Nullable T> reader, String description, Reply<T> reply) {
    Reply<T> tracked = replies.track(reply);
    barrier.addRead(
        () -> Optional.ofNullable(reader.get()),
        proof ->
            proof.ifPresentOrElse(
                tracked::succeed,
                () ->
                    tracked.fail(
                        ApiError.ofRetryable(
                            ErrorCode.UNAVAILABLE,
                            description + " needs a later checkpoint",
                            context.genesis().blockIntervalMillis() / 4))));
  }

  /** Reads the outcome of the transfer {@code transferId}, which names {@code sequence}. */
  public void readOutcome(Address sender, long sequence, Hash transferId, Reply<Outcome> reply) {
    Reply<Outcome> tracked = replies.track(reply);
    readStates(
        PageQuery.ofSingle(sender, sequence),
        ReadPriority.RESUBMISSION,
        tracked.continueWith(
            page -> {
              if (!page.states().isEmpty()) {
                tracked.succeed(Outcome.fromRecord(transferId, page.states().getFirst()));
                return;
              }
              barrier.addRead(
                  () -> Optional.ofNullable(state.findRefusal(transferId)),
                  reason ->
                      tracked.fail(
                          reason
                              .map(
                                  value ->
                                      ApiError.of(
                                          ErrorCode.TRANSFER_REFUSED,
                                          "transfer "
                                              + transferId
                                              + " was refused: "
                                              + value.name().toLowerCase(Locale.ROOT)))
                              .orElseGet(
                                  () ->
                                      ApiError.of(
                                          ErrorCode.NOT_FOUND,
                                          "the channel has no state "
                                              + sequence
                                              + "; submit the transfer to get its outcome"))));
            }));
  }

  boolean hasLookupCapacity() {
    return lookups.size() < ZoneLimits.MAX_OPEN_LOOKUPS;
  }

  /** Answers a resubmission, or a transfer that lost its sequence to another. */
  void resolveTakenSequence(Request request, Consumer<Outcome> onResolved) {
    if (!hasLookupCapacity()) {
      request.fail(Admission.OVERLOADED);
    } else {
      readOutcome(
          request.terms().sender(),
          request.terms().sequence(),
          request.submission.transfer().id(),
          lookups.track(
              request.continueWith(
                  outcome -> {
                    onResolved.accept(outcome);
                    request.succeed(outcome);
                  })));
    }
  }

  private void readStates(PageQuery query, ReadPriority priority, Reply<StatePage> reply) {
    barrier.addRead(
        () -> createView(query.channel()), view -> queryStates(view, query, priority, reply));
  }

  void queryStates(
      ChannelView view, PageQuery query, ReadPriority priority, Reply<StatePage> reply) {
    if (query.from() > view.sequence()) {
      reply.succeed(new StatePage(List.of(), view.sequence()));
      return;
    }
    KnownHead head = new KnownHead(view.blockHeight(), view.sequence());
    this.<StatePage>fetchPage(
        query,
        view.sequence(),
        reply.continueWith(page -> pendingDebits.resolvePage(page, priority, reply)),
        callback -> context.watchtowers().queryStates(query, head, priority, callback));
  }

  private void queryCredits(ChannelView view, PageQuery query, Reply<CreditPage> reply) {
    if (query.from() > view.creditSequence()) {
      reply.succeed(new CreditPage(List.of(), view.creditSequence()));
      return;
    }
    KnownHead head = new KnownHead(view.blockHeight(), view.creditSequence());
    fetchPage(
        query,
        view.creditSequence(),
        reply,
        callback -> context.watchtowers().queryCredits(query, head, callback));
  }

  /** Runs {@code sendQuery}, unless the page is large and must wait. */
  private <T> void fetchPage(
      PageQuery query,
      long headSequence,
      Reply<T> reply,
      Consumer<Consumer<@Nullable T>> sendQuery) {
    // A wallet needs a lookup before it can pay, and most match few records.
    long maxCount = query.isLookup() ? 0 : Math.min(query.limit(), headSequence - query.from() + 1);
    int recordCount = maxCount > ZoneLimits.MAX_SMALL_PAGE_RECORDS ? (int) maxCount : 0;
    if (recordCount > 0 && !tryAdmitLargePage(recordCount)) {
      reply.fail(TOO_MANY_PAGES);
      return;
    }
    fetchedRecordCount += recordCount;
    sendQuery.accept(
        loop.bind(
            page -> {
              fetchedRecordCount -= recordCount;
              if (page == null) {
                reply.fail(HISTORY_UNAVAILABLE);
              } else {
                reply.succeed(page);
              }
            }));
  }

  private boolean tryAdmitLargePage(int recordCount) {
    long now = loop.nanoTime();
    if (fetchedRecordCount + recordCount > ZoneLimits.MAX_FETCHED_RECORDS
        || (now - largePageTime < ZoneLimits.THROTTLED_PAGE_INTERVAL.toNanos()
            && loop.isHeapAboveTarget())) {
      return false;
    }
    largePageTime = now;
    return true;
  }

  ChannelView createView(Address address) {
    Channel channel = state.getChannel(address);
    return new ChannelView(
        address,
        channel.sequence(),
        channel.stateHash(),
        channel.creditSequence(),
        channel.creditHash(),
        channel.totals(),
        channel.computeTitle(),
        channel.exiting(),
        state.getHead().height(),
        Math.min(clock.getTime(), state.getHead().time() + MAX_TIME_LEAD_MILLIS));
  }
}
