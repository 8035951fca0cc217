package io.nereid.peer.ledger;

import io.nereid.peer.ledger.LedgerTopics.Blocks;
import io.nereid.peer.ledger.LedgerTopics.CheckHeader;
import io.nereid.peer.ledger.LedgerTopics.ClaimResults;
import io.nereid.peer.ledger.LedgerTopics.Cursors;
import io.nereid.peer.ledger.LedgerTopics.Deliveries;
import io.nereid.peer.ledger.LedgerTopics.Exits;
import io.nereid.peer.ledger.LedgerTopics.FetchBlocks;
import io.nereid.peer.ledger.LedgerTopics.FetchCursors;
import io.nereid.peer.ledger.LedgerTopics.FetchExits;
import io.nereid.peer.ledger.LedgerTopics.FetchFreshHead;
import io.nereid.peer.ledger.LedgerTopics.FetchZoneBlocks;
import io.nereid.peer.ledger.LedgerTopics.FreshHead;
import io.nereid.peer.ledger.LedgerTopics.Freshness;
import io.nereid.peer.ledger.LedgerTopics.HeaderConfirmed;
import io.nereid.peer.ledger.LedgerTopics.LinkTransfer;
import io.nereid.peer.ledger.LedgerTopics.LookUpDeliveries;
import io.nereid.peer.ledger.LedgerTopics.LookUpReceiptHeights;
import io.nereid.peer.ledger.LedgerTopics.NewHead;
import io.nereid.peer.ledger.LedgerTopics.ReceiptHeights;
import io.nereid.peer.ledger.LedgerTopics.Request;
import io.nereid.peer.ledger.LedgerTopics.Response;
import io.nereid.peer.ledger.LedgerTopics.StoreZoneBlocks;
import io.nereid.peer.ledger.LedgerTopics.SubmitClaims;
import io.nereid.peer.ledger.LedgerTopics.Subscribe;
import io.nereid.peer.ledger.LedgerTopics.ZoneBlock;
import io.nereid.peer.ledger.LedgerTopics.ZoneBlocks;
import io.nereid.peer.ledger.LedgerTopics.ZoneBlocksStored;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's connection to the ledger. It verifies every head and block against the genesis. Create
 * one per node, since it is the only receiver of the ledger's responses. Owned by the event loop.
 */
public final class LedgerClient {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerClient.class);
  private static final Duration RETRY_PERIOD = Duration.ofMillis(500);
  private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Network network;
  private final Genesis genesis;
  private final List<Consumer<LedgerHead>> followers = new ArrayList<>();
  private final List<Call<FetchBlocks, List<LedgerBlock>>> blockCalls = new ArrayList<>();
  private final List<Call<FetchFreshHead, LedgerHead>> freshHeadCalls = new ArrayList<>();
  private final List<Call<FetchExits, ExitPage>> exitCalls = new ArrayList<>();
  private final List<Call<FetchCursors, CursorView>> cursorCalls = new ArrayList<>();
  private final List<Call<StoreZoneBlocks, Hash>> storeCalls = new ArrayList<>();
  private final List<Call<FetchZoneBlocks, List<ZoneBlock>>> zoneBlockCalls = new ArrayList<>();
  private final List<Call<CheckHeader, CheckHeader>> checkCalls = new ArrayList<>();
  private final Map<Long, Consumer<@Nullable Response>> openRequests = new HashMap<>();
  private NodeId leader = NodeId.LEDGER;
  private @Nullable LedgerHead head;
  private long headReceivedNanos;
  private @Nullable SignedLedgerHeader storedHeader;

  public LedgerClient(Environment environment, Genesis genesis) {
    this.loop = environment.loop();
    this.network = environment.network();
    this.genesis = genesis;
    network.subscribe(LedgerTopics.RESPONSES, this::receiveResponse);
  }

  /** Passes each newer head to {@code follower}, for ever. Heights may be skipped. */
  public void followHead(Consumer<LedgerHead> follower) {
    if (followers.isEmpty()) {
      renewSubscription();
      loop.scheduleRepeating(LedgerTopics.RENEWAL_PERIOD, this::renewSubscription);
    }
    followers.add(follower);
  }

  /**
   * Shows the ledger a header from this node's disk. A ledger that has lost that block then stops,
   * even if every node restarted with it and none has a head in memory. Until the ledger confirms
   * the header, this client accepts no head and no block.
   */
  public void reportStoredHeader(SignedLedgerHeader header) {
    if (storedHeader != null && storedHeader.header().height() > header.header().height()) {
      return; // Another zone of the group has shown a later one.
    }
    storedHeader = header;
    List.copyOf(checkCalls).forEach(Call::cancel);
    new Call<>(
        checkCalls,
        new CheckHeader(header),
        _ -> {
          renewSubscription();
          blockCalls.forEach(call -> sendRequest(call.request));
          freshHeadCalls.forEach(call -> sendRequest(call.request));
        });
  }

  /** Returns the newest head that this client has seen. */
  public @Nullable LedgerHead getHead() {
    return head;
  }

  /** Returns the time of the newest head plus the monotonic time since its arrival, if any. */
  public OptionalLong estimateTimeMillis() {
    return head == null
        ? OptionalLong.empty()
        : OptionalLong.of(
            head.signedHeader().header().time()
                + TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - headReceivedNanos));
  }

  /**
   * Passes a bounded, non-empty run of blocks that starts at {@code fromHeight} to {@code
   * callback}, once. It retries until the ledger has that block.
   */
  public Cancellable fetchBlocks(long fromHeight, Consumer<List<LedgerBlock>> callback) {
    Ranges.requirePositive("fromHeight", fromHeight);
    return new Call<>(blockCalls, new FetchBlocks(fromHeight, Integer.MAX_VALUE), callback);
  }

  /** Passes the block {@code height} to {@code callback}. It retries until the ledger has it. */
  public Cancellable fetchBlock(long height, Consumer<LedgerBlock> callback) {
    Ranges.requirePositive("height", height);
    return new Call<>(
        blockCalls, new FetchBlocks(height, 1), blocks -> callback.accept(blocks.getFirst()));
  }

  /**
   * Passes to {@code callback} up to {@link ExitPage#MAX_EXITS} exits of {@code zone}, from the
   * 0-based {@code fromIndex}. It retries until the ledger answers. The page is not signed.
   */
  public Cancellable fetchExits(int zone, long fromIndex, int limit, Consumer<ExitPage> callback) {
    Hash nonce = Hash.generate(loop.getRandom());
    return new Call<>(exitCalls, new FetchExits(nonce, zone, fromIndex, limit), callback);
  }

  /** Passes the cursors of {@code zone}, which are not signed, to {@code callback}. It retries. */
  public Cancellable fetchCursors(int zone, Consumer<CursorView> callback) {
    return new Call<>(
        cursorCalls, new FetchCursors(Hash.generate(loop.getRandom()), zone), callback);
  }

  /** Passes to {@code callback} a head that was the newest at some time after this call. */
  public Cancellable fetchFreshHead(Consumer<LedgerHead> callback) {
    return new Call<>(
        freshHeadCalls, new FetchFreshHead(Hash.generate(loop.getRandom())), callback);
  }

  /**
   * Runs {@code callback} once the ledger has synced a sealed zone's {@code blocks}. It retries.
   */
  public Cancellable storeZoneBlocks(int zone, List<ZoneBlock> blocks, Runnable callback) {
    StoreZoneBlocks request = new StoreZoneBlocks(Hash.generate(loop.getRandom()), zone, blocks);
    return new Call<>(storeCalls, request, _ -> callback.run());
  }

  /**
   * Passes a run of unverified blocks of a sealed zone to {@code callback}. It retries until the
   * ledger has block {@code fromHeight}.
   */
  public Cancellable fetchZoneBlocks(
      int zone, long fromHeight, Consumer<List<ZoneBlock>> callback) {
    return new Call<>(zoneBlockCalls, new FetchZoneBlocks(zone, fromHeight), callback);
  }

  /** Sends {@code claim} once. The caller retries until it sees the effect in a block. */
  public void submit(Claim claim) {
    submit(List.of(claim), _ -> {});
  }

  /**
   * Sends at most {@link ClaimBatchFormat#MAX_CLAIMS} claims, once. {@code callback} runs exactly
   * once: with a result for each claim, or with an empty list after a timeout.
   */
  public void submit(List<Claim> claims, Consumer<List<ClaimResult>> callback) {
    Ranges.require("claim count", claims.size(), 1, ClaimBatchFormat.MAX_CLAIMS);
    sendOnce(
        requestId -> new SubmitClaims(requestId, claims),
        response ->
            callback.accept(response instanceof ClaimResults it ? it.results() : List.of()));
  }

  /** Passes to {@code callback} which receipts the channels need, or null without an answer. */
  public void lookUpReceiptHeights(
      List<Address> channels, Consumer<@Nullable ReceiptHeights> callback) {
    sendOnce(
        requestId -> new LookUpReceiptHeights(requestId, channels),
        response -> callback.accept(response instanceof ReceiptHeights it ? it : null));
  }

  /**
   * Passes to {@code callback}, for each transfer, whether the ledger has finished it; or null if
   * the ledger does not answer.
   */
  public void lookUpDeliveries(
      List<LinkTransfer> transfers, Consumer<@Nullable List<Boolean>> callback) {
    sendOnce(
        requestId -> new LookUpDeliveries(requestId, transfers),
        response -> callback.accept(response instanceof Deliveries it ? it.delivered() : null));
  }

  /** Asks once to keep the fallback from paying the exits of {@code zone} at {@code indices}. */
  public void holdExits(int zone, int watchtowerZone, int checkedCount, BitSet indices) {
    sendRequest(
        new LedgerTopics.HoldExits(
            zone, watchtowerZone, checkedCount, new Bytes(indices.toByteArray())));
  }

  /** Runs {@code callback} exactly once: with the response, or with null after a timeout. */
  private void sendOnce(LongFunction<Request> request, Consumer<@Nullable Response> callback) {
    // Random, so that a response to an earlier process matches nothing.
    long requestId = loop.getRandom().nextLong(Long.MAX_VALUE);
    Cancellable timeout = loop.schedule(SUBMIT_TIMEOUT, () -> finishRequest(requestId, null));
    openRequests.put(
        requestId,
        response -> {
          timeout.cancel();
          callback.accept(response);
        });
    sendRequest(request.apply(requestId));
  }

  private void finishRequest(long requestId, @Nullable Response response) {
    Consumer<@Nullable Response> callback = openRequests.remove(requestId);
    if (callback != null) {
      callback.accept(response);
    }
  }

  private void renewSubscription() {
    boolean headIsNewer = storedHeader == null || getHeight() > storedHeader.header().height();
    Request request =
        new Subscribe(head != null && headIsNewer ? head.signedHeader() : storedHeader);
    network.listLedgerNodes().forEach(copy -> network.send(copy, LedgerTopics.REQUESTS, request));
  }

  private long getHeight() {
    return head == null ? 0 : head.getHeight();
  }

  private void sendRequest(Request request) {
    network.send(leader, LedgerTopics.REQUESTS, request);
  }

  private void receiveResponse(NodeId sender, Response response) {
    if (sender.role() != NodeId.Role.LEDGER) {
      return;
    }
    switch (response) {
      case NewHead(LedgerHead newHead) -> {
        if (checkCalls.isEmpty()
            && newHead.getHeight() > getHeight()
            && isVerified(() -> newHead.verify(genesis))) {
          advanceHead(newHead);
        }
      }
      case Blocks(FetchBlocks request, List<LedgerBlock> blocks) -> receiveBlocks(request, blocks);
      case Exits(FetchExits request, ExitPage page) -> completeCalls(exitCalls, request, page);
      case Cursors(FetchCursors request, CursorView cursors) ->
          completeCalls(cursorCalls, request, cursors);
      case ZoneBlocks(FetchZoneBlocks request, List<ZoneBlock> blocks) ->
          completeCalls(zoneBlockCalls, request, blocks);
      case ZoneBlocksStored(Hash nonce) ->
          List.copyOf(storeCalls).stream()
              .filter(call -> call.request.nonce().equals(nonce))
              .forEach(call -> call.complete(nonce));
      case HeaderConfirmed(CheckHeader request) -> completeCalls(checkCalls, request, request);
      case LedgerTopics.Leading _ -> leader = sender;
      case FreshHead fresh -> receiveFreshHead(fresh);
      case ClaimResults results -> finishRequest(results.requestId(), response);
      case ReceiptHeights heights -> finishRequest(heights.requestId(), response);
      case Deliveries deliveries -> finishRequest(deliveries.requestId(), response);
    }
  }

  private void receiveBlocks(FetchBlocks request, List<LedgerBlock> blocks) {
    if (blocks.isEmpty() || blockCalls.stream().noneMatch(call -> call.request.equals(request))) {
      return;
    }
    loop.compute(
        () ->
            isVerified(() -> LedgerBlock.verifyConsecutive(blocks, request.fromHeight(), genesis)),
        verified -> {
          if (verified && checkCalls.isEmpty()) {
            advanceHead(blocks.getLast().head());
            completeCalls(blockCalls, request, blocks);
          }
        });
  }

  private <R extends Request, T> void completeCalls(List<Call<R, T>> calls, R request, T result) {
    for (Call<R, T> call : List.copyOf(calls)) {
      if (call.request.equals(request)) {
        call.complete(result);
      }
    }
  }

  private void receiveFreshHead(FreshHead fresh) {
    for (Call<FetchFreshHead, LedgerHead> call : List.copyOf(freshHeadCalls)) {
      if (checkCalls.isEmpty()
          && call.request.nonce().equals(fresh.nonce())
          && isVerified(() -> verifyFreshness(fresh))) {
        advanceHead(fresh.head());
        call.complete(fresh.head());
      }
    }
  }

  private void verifyFreshness(FreshHead fresh) {
    fresh.head().verify(genesis);
    Freshness freshness = new Freshness(fresh.nonce(), fresh.head().signedHeader().header());
    if (!genesis.ledgerKey().verify(Domain.LEDGER_FRESHNESS, freshness, fresh.signature())) {
      throw new VerificationException("the ledger did not sign nonce " + fresh.nonce());
    }
  }

  private void advanceHead(LedgerHead newHead) {
    long priorHeight = getHeight();
    if (newHead.getHeight() <= priorHeight) {
      return;
    }
    head = newHead;
    headReceivedNanos = loop.nanoTime();
    // A request for a block that did not exist yet need not wait for its retry timer.
    for (Call<FetchBlocks, List<LedgerBlock>> call : blockCalls) {
      long fromHeight = call.request.fromHeight();
      if (fromHeight > priorHeight && fromHeight <= newHead.getHeight()) {
        sendRequest(call.request);
      }
    }
    List.copyOf(followers).forEach(follower -> follower.accept(newHead));
  }

  private static boolean isVerified(Runnable verification) {
    try {
      verification.run();
      return true;
    } catch (VerificationException e) {
      LOG.warn("Dropped a response from the ledger: {}", e.getMessage());
      return false;
    }
  }

  /** A request that is sent again until it is completed or cancelled. */
  private final class Call<R extends Request, T> implements Cancellable {
    final R request;
    private final List<Call<R, T>> activeCalls;
    private final Consumer<T> callback;
    private final Cancellable retryTimer;

    Call(List<Call<R, T>> activeCalls, R request, Consumer<T> callback) {
      this.activeCalls = activeCalls;
      this.request = request;
      this.callback = callback;
      this.retryTimer = loop.scheduleRepeating(RETRY_PERIOD, this::send);
      // The zones of a group ask for the same blocks, and one response completes all their calls.
      boolean isShared = activeCalls.stream().anyMatch(call -> call.request.equals(request));
      activeCalls.add(this);
      if (!isShared) {
        send();
      }
    }

    private void send() {
      // The ledger serves blocks only to nodes that have shown it their newest header.
      if (followers.isEmpty()) {
        renewSubscription();
      }
      sendRequest(request);
    }

    void complete(T result) {
      if (activeCalls.contains(this)) {
        cancel();
        callback.accept(result);
      }
    }

    @Override
    public void cancel() {
      retryTimer.cancel();
      activeCalls.remove(this);
    }
  }
}
