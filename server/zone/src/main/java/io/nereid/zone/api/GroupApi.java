package io.nereid.zone.api;

import io.nereid.peer.api.ReadAuthorizer;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.Inbox;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.Router;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.Clients;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.replica.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a group replica's own port and its gateways, on a loop of their own. The methods here run
 * on the replica's event loop, and pass its leaders' events to that client loop.
 */
public final class GroupApi implements Clients {
  private static final int TICKS_PER_CONFIRMATION = 5;

  private static final int BLOCK_WEIGHT = 64;

  /** One term of a zone's leader. Owned by the replica's loop. */
  private static final class Term {
    final Leader leader;
    final ZoneFeed feed;
    int unconfirmedTickCount;
    boolean isConfirming;

    Term(Leader leader, ZoneFeed feed) {
      this.leader = leader;
      this.feed = feed;
    }

    /** It confirms also without streams, since a gateway routes history reads by that. */
    void confirmIfDue() {
      if (++unconfirmedTickCount >= TICKS_PER_CONFIRMATION && !isConfirming) {
        isConfirming = true;
        leader
            .getReads()
            .confirm(
                () -> {
                  isConfirming = false;
                  unconfirmedTickCount = 0;
                });
      }
    }

    boolean isConfirmed() {
      return unconfirmedTickCount <= 2 * TICKS_PER_CONFIRMATION && !leader.isSealed();
    }
  }

  private final EventLoop replicaLoop;
  private final ClientEnvironment env;
  private final Hash networkId;
  private final ReplicaRelay relay;
  private final GatewaySessions sessions;
  private final ReadAuthorizer authorizer;
  private final Map<Integer, Term> terms = new TreeMap<>();
  private final AtomicInteger unreadWeight = new AtomicInteger();
  private Cancellable timer = () -> {};
  private boolean isStarted;

  /** Must precede the client loop's first request. {@code replica} is of the group's first zone. */
  public GroupApi(Environment replica, ClientEnvironment env, Genesis genesis, Topology topology) {
    this.replicaLoop = replica.loop();
    this.env = env;
    networkId = genesis.computeNetworkId();
    relay = new ReplicaRelay(replica, env);
    sessions = new GatewaySessions(env, topology);
    authorizer = new ReadAuthorizer(env.loop());
    env.router().setFallback((exchange, _) -> relay.forwardExchange(exchange));
  }

  /** From now on the client loop may run, and only it may change its routes. */
  public void finishStart() {
    isStarted = true;
  }

  /** Adds the routes of one zone. {@code moveRedirect} names the group that has it, if another. */
  public void serveZone(
      ZoneContext context,
      Supplier<@Nullable Replica> currentReplica,
      Supplier<@Nullable ApiError> moveRedirect) {
    new StatusApi(context, currentReplica).addRoutes();
    LeaderCalls calls = new LeaderCalls(context, currentReplica, moveRedirect);
    if (isStarted) {
      relay.runOnClientLoop(() -> addClientRoutes(context, calls));
    } else {
      addClientRoutes(context, calls);
    }
  }

  private void addClientRoutes(ZoneContext context, LeaderCalls calls) {
    int zone = context.getZone();
    Router router =
        zone == env.network().getLocalNode().zone()
            ? env.router()
            : env.router().createChild(Topology.getPathPrefix(zone));
    new ZoneApi(context, env.loop(), relay, calls, () -> sessions.findFeed(zone))
        .addRoutes(router, sessions.getEndpoint().createService(zone, router), authorizer);
  }

  @Override
  public Inbox getCalls() {
    return relay.getCalls();
  }

  @Override
  public void onTermStarted(Leader leader) {
    if (terms.isEmpty()) {
      timer = replicaLoop.scheduleRepeating(GatewayTopics.HEARTBEAT_PERIOD, this::onTick);
    }
    ZoneFeed feed =
        new ZoneFeed(leader, relay, env.loop(), networkId, replicaLoop.getRandom().nextLong());
    Term term = new Term(leader, feed);
    terms.put(leader.getZone(), term);
    publishStatus(term);
    relay.runOnClientLoop(() -> sessions.startZone(feed));
  }

  @Override
  public void onTermEnded(int zone, ApiError error) {
    ZoneFeed feed = Objects.requireNonNull(terms.remove(zone)).feed;
    if (terms.isEmpty()) {
      timer.cancel();
    }
    relay.runOnClientLoop(
        () -> {
          sessions.stopZone(zone);
          feed.getWatchers().closeAll(error);
        });
  }

  @Override
  public void onReleased(ProvenBlock block) {
    Term term = terms.get(block.getHeader().zone());
    if (term != null) {
      int weight = BLOCK_WEIGHT + block.getHeader().entryCount();
      unreadWeight.addAndGet(weight);
      relay.runOnClientLoop(
          () -> {
            term.feed.getWatchers().onReleased(block);
            unreadWeight.addAndGet(-weight);
          });
    }
  }

  @Override
  public boolean isLagging() {
    return unreadWeight.get() >= ZoneLimits.MAX_UNREAD_BLOCK_WEIGHT;
  }

  @Override
  public void onRevoked(Revocation.Terms terms) {
    notifyFeed(terms.channel().zone(), feed -> feed.getWatchers().closeRevoked(terms));
  }

  @Override
  public void onLateReceipt(int zone, Receipt receipt) {
    notifyFeed(zone, feed -> feed.getOutcomes().encodeAndRecord(new Outcome.Final(receipt)));
  }

  @Override
  public void onCreditsRejected(int zone) {
    notifyFeed(zone, feed -> feed.getOutcomes().clear());
  }

  @Override
  public void completeRecords(
      int zone, List<StateRecord> records, Consumer<List<StateRecord>> callback) {
    notifyFeed(
        zone,
        feed -> {
          List<StateRecord> completed =
              records.stream().map(feed.getOutcomes()::completeRecord).toList();
          relay.runOnReplicaLoop(() -> callback.accept(completed));
        });
  }

  @Override
  public int countHeardGateways(Duration timeout) {
    return sessions.getEndpoint().countHeardGateways(timeout);
  }

  private void notifyFeed(int zone, Consumer<ZoneFeed> action) {
    Term term = terms.get(zone);
    if (term != null) {
      relay.runOnClientLoop(() -> action.accept(term.feed));
    }
  }

  /** The heartbeats start here, so that a replica whose loop hangs falls silent. */
  private void onTick() {
    for (Term term : terms.values()) {
      term.confirmIfDue();
      publishStatus(term);
    }
    relay.runOnClientLoop(sessions::onTick);
  }

  private void publishStatus(Term term) {
    boolean isConfirmed = term.isConfirmed();
    long timeMillis = term.leader.getTimeMillis();
    long nowNanos = replicaLoop.nanoTime();
    relay.runOnClientLoop(() -> term.feed.setStatus(isConfirmed, timeMillis, nowNanos));
  }
}
