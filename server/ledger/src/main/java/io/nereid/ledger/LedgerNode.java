package io.nereid.ledger;

import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DisputeSummary;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.metrics.Metrics;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The ledger, or one of its three copies: a durable chain of signed blocks, served to nodes and
 * over HTTP.
 */
public final class LedgerNode {
  private final Chain chain;
  private final LedgerCopy copy;
  private @Nullable Integer maxChannels;

  private LedgerNode(Chain chain, LedgerCopy copy) {
    this.chain = chain;
    this.copy = copy;
  }

  /**
   * Recovers the chain from the environment's disk and starts serving. Call it on the event loop.
   */
  public static LedgerNode start(
      Environment environment, Genesis genesis, Topology topology, SigningKey ledgerKey) {
    return start(
        environment,
        genesis,
        topology,
        ledgerKey,
        DisputeSummary.getDefaultFallbackWindow(genesis));
  }

  /** Starts a ledger whose sealed zones wait {@code fallbackWindow} blocks for attestations. */
  public static LedgerNode start(
      Environment environment,
      Genesis genesis,
      Topology topology,
      SigningKey ledgerKey,
      long fallbackWindow) {
    return start(environment, genesis, topology, ledgerKey, fallbackWindow, LedgerOptions.DEFAULT);
  }

  public static LedgerNode start(
      Environment environment,
      Genesis genesis,
      Topology topology,
      SigningKey ledgerKey,
      long fallbackWindow,
      LedgerOptions options) {
    Ranges.require("fallback_window", fallbackWindow, genesis.challengeWindow(), Long.MAX_VALUE);
    if (!ledgerKey.getPublicKey().equals(genesis.ledgerKey())) {
      throw new IllegalArgumentException(
          "ledgerKey is " + ledgerKey.getPublicKey() + ", expected " + genesis.ledgerKey());
    }
    Chain chain =
        new Chain(environment, genesis, ledgerKey, fallbackWindow, options.snapshotInterval());
    LedgerHead head = chain.getHead();
    if (head != null) {
      topology.requireZones(head);
    }
    LedgerCopy copy =
        new LedgerCopy(environment, genesis, topology.hasLedgerCopies(), chain, options);
    new PeerService(environment, genesis, topology, ledgerKey, chain, copy).start();
    new LedgerApi(environment, genesis, topology, chain, copy).start();
    LedgerNode node = new LedgerNode(chain, copy);
    copy.addLeadershipListener(
        () -> {
          node.configureLeader();
          LedgerLeader leader = copy.getLeader();
          if (leader != null) {
            node.registerLaneMetrics(environment.metrics(), leader.getQueue());
          }
        });
    node.registerMetrics(environment.metrics(), genesis, topology.getZoneCount());
    copy.start();
    return node;
  }

  /** Sets the channel count of a zone from which deposits open more only from a reserve. */
  public void setMaxChannels(int maxChannels) {
    this.maxChannels = maxChannels;
    configureLeader();
  }

  /** Returns the newest head in this copy's files, which an earlier process may have stored. */
  public @Nullable LedgerHead findHead() {
    return chain.getHead();
  }

  /** Passes each head that this copy has stored to {@code listener}, in any role. */
  public void addHeadListener(Consumer<LedgerHead> listener) {
    chain.addListener(listener);
  }

  /** Hands over any leadership, and then runs {@code onDone}. */
  public void prepareShutdown(Runnable onDone) {
    copy.prepareShutdown(onDone);
  }

  private void configureLeader() {
    LedgerLeader leader = copy.getLeader();
    if (leader != null && maxChannels != null) {
      leader.getQueue().setMaxChannels(maxChannels);
    }
  }

  /** Returns the newest durable head, or null before the first block. */
  public @Nullable LedgerHead getHead() {
    return chain.getHead();
  }

  private boolean isLeader() {
    return copy.getLeader() != null;
  }

  /** Only the leader exports the contract's gauges, since a copy that catches up shows old ones. */
  private void registerMetrics(Metrics metrics, Genesis genesis, int zoneCount) {

    metrics.registerGaugeWhile(
        this::isLeader,
        "nereid_ledger_challenge_window_blocks",
        "The challenge window, which is also the length of the seal countdown",
        genesis::challengeWindow);
    metrics.registerGauge(
        "nereid_ledger_height", "Height of the newest durable block", chain::getHeight);
    metrics.registerCounter(
        "nereid_ledger_paused_blocks_total",
        "Blocks in which no challenge window advanced",
        () -> chain.createReader().getPausedBlockCount());
    metrics.registerGauge(
        "nereid_ledger_caught_up",
        "1 if this process has the blocks of its peers, and knows a leader",
        () -> copy.isCaughtUp() ? 1 : 0);
    metrics.registerCounter(
        "nereid_ledger_fetched_blocks_total",
        "Blocks copied from a peer's files",
        chain::getFetchedBlockCount);
    metrics.registerCounter(
        "nereid_ledger_reloads_total",
        "Loads of the contract after a block that was not committed",
        chain::getReloadCount);
    metrics.registerGauge(
        "nereid_ledger_leader", "1 if this process makes the blocks", () -> isLeader() ? 1 : 0);
    registerZoneGauges(
        metrics,
        zoneCount,
        "slice",
        "Slice of the pool, in minor units",
        zone -> zone.slice().toLongSaturated());
    registerZoneGauges(
        metrics, zoneCount, "bond", "Bond, in minor units", zone -> zone.bond().toLongSaturated());
    registerZoneGauges(
        metrics,
        zoneCount,
        "payouts_waiting",
        "Due but unpaid, in minor units",
        zone -> zone.payoutsWaiting().toLongSaturated());
    registerZoneGauges(
        metrics, zoneCount, "open_exits", "Exits that are not paid", ZoneAccount::openExitCount);
    registerZoneGauges(
        metrics,
        zoneCount,
        "books_age_blocks",
        "Blocks since the last books claim",
        zone -> chain.getHeight() - zone.booksIncludedAt());
    registerZoneGauges(
        metrics,
        zoneCount,
        "unacknowledged_blocks",
        "Blocks since the seal countdown started",
        zone ->
            zone.unacknowledgedSince() == 0 ? 0 : chain.getHeight() - zone.unacknowledgedSince());
    registerZoneGauges(
        metrics, zoneCount, "sealed", "1 if the zone is sealed", zone -> zone.isSealed() ? 1 : 0);
    registerZoneGauges(
        metrics,
        zoneCount,
        "key_retired",
        "1 if the zone's newest key is retired",
        zone -> zone.isKeyRetired() ? 1 : 0);
    registerDisputeGauges(metrics, zoneCount);
  }

  private void registerLaneMetrics(Metrics metrics, ClaimQueue queue) {
    for (LedgerStatus.Lane described : queue.describeLanes()) {
      String lane = described.name();
      metrics.registerGaugeWhile(
          this::isLeader,
          "nereid_ledger_queue_depth",
          "Claims that wait for a block",
          () -> measureLane(lane, LedgerStatus.Lane::queueDepth),
          "lane",
          lane);
      metrics.registerCounter(
          "nereid_ledger_included_claims_total",
          "Claims included in blocks",
          () -> measureLane(lane, LedgerStatus.Lane::includedCount),
          "lane",
          lane);
    }
  }

  /** Returns 0 at a copy that does not lead. */
  private long measureLane(String name, ToLongFunction<LedgerStatus.Lane> measure) {
    LedgerLeader leader = copy.getLeader();
    return leader == null
        ? 0
        : leader.getQueue().describeLanes().stream()
            .filter(lane -> lane.name().equals(name))
            .mapToLong(measure)
            .sum();
  }

  private void registerDisputeGauges(Metrics metrics, int zoneCount) {
    registerHeadGauges(
        metrics,
        zoneCount,
        "frozen",
        "1 if the sealed zone's books are final",
        (head, zone) -> head.getDisputes(zone).isFrozen() ? 1 : 0);
    registerHeadGauges(
        metrics,
        zoneCount,
        "in_fallback",
        "1 if the zone's exits are paid without approval",
        (head, zone) -> head.getDisputes(zone).isInFallback() ? 1 : 0);
    registerHeadGauges(
        metrics,
        zoneCount,
        "unattested_blocks",
        "Blocks since the countdown to the fallback started",
        (head, zone) -> {
          long since = head.getDisputes(zone).unattestedSince();
          return since == 0 ? 0 : head.getHeight() - since;
        });
    registerHeadGauges(
        metrics,
        zoneCount,
        "attesting_slots",
        "Watchtower slots that have a key",
        (head, zone) ->
            head.getDisputes(zone).slots().stream().filter(slot -> slot.key() != null).count());
  }

  private void registerZoneGauges(
      Metrics metrics, int zoneCount, String name, String help, ToLongFunction<ZoneAccount> value) {
    registerHeadGauges(
        metrics, zoneCount, name, help, (head, zone) -> value.applyAsLong(head.getZone(zone)));
  }

  private void registerHeadGauges(
      Metrics metrics,
      int zoneCount,
      String name,
      String help,
      ToLongBiFunction<LedgerHead, Integer> value) {
    for (int i = 0; i < zoneCount; i++) {
      int zone = i;
      metrics.registerGaugeWhile(
          this::isLeader,
          "nereid_ledger_zone_" + name,
          help,
          () -> {
            LedgerHead head = getHead();
            return head == null || !head.hasZone(zone) ? 0 : value.applyAsLong(head, zone);
          },
          "zone",
          Integer.toString(zone));
    }
  }
}
