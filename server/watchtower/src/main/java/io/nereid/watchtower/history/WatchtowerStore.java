package io.nereid.watchtower.history;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.BlockTopics;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.QueryTopics.Request;
import io.nereid.peer.watchtower.QueryTopics.Response;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.ArchiveStatus;
import io.nereid.watchtower.acceptor.BlockInbox;
import io.nereid.watchtower.acceptor.Incarnations;
import io.nereid.watchtower.acceptor.LastBlockExchange;
import io.nereid.watchtower.acceptor.LeaderEndpoint;
import io.nereid.watchtower.acceptor.LedgerLease;
import io.nereid.watchtower.acceptor.PeerTopics;
import io.nereid.watchtower.acceptor.PeerTopics.ChainReport;
import io.nereid.watchtower.acceptor.PeerTopics.Heartbeat;
import io.nereid.watchtower.acceptor.StandingTracker;
import io.nereid.watchtower.acceptor.ZoneFence;
import io.nereid.watchtower.acceptor.ZoneRepair;
import io.nereid.watchtower.acceptor.ZoneStore;
import io.nereid.watchtower.block.BlockVerifier;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.history.endpoint.PublicReader;
import io.nereid.watchtower.history.endpoint.QueryEndpoint;
import io.nereid.watchtower.history.endpoint.ReadBarrier;
import io.nereid.watchtower.history.endpoint.SealedRevocations;
import io.nereid.watchtower.history.log.BlockStore;
import io.nereid.watchtower.history.log.IncompleteZones;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.watchtower.history.read.ReadPool;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.history.repair.BlockFetcher;
import io.nereid.watchtower.history.repair.SnapshotRepair;
import io.nereid.watchtower.history.repair.StoreRepair;
import io.nereid.watchtower.history.trim.LogTrimmer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens a watchtower's store, and routes messages, ticks and ledger heads to its zones. */
public final class WatchtowerStore {

  private static final Duration TICK_PERIOD = Duration.ofMillis(50);

  private record AssignedZone(
      ZoneStore store,
      LeaderEndpoint leaders,
      ZoneRepair repair,
      QueryEndpoint queries,
      PublicReader reader,
      LastBlockExchange lastBlocks) {}

  private final StoreContext context;
  private final Network network;
  private final WatchtowerClient watchtowers;
  private final StoreRepair storeRepair;
  private final Map<Integer, AssignedZone> zones = new TreeMap<>();
  private final Map<NodeId, List<StandingTracker>> sharedZones = new LinkedHashMap<>();

  /** Blocks while it replays the end of the log. */
  public WatchtowerStore(
      Environment environment,
      Genesis genesis,
      Topology topology,
      LedgerClient ledger,
      StoreOptions options,
      int keyGeneration) {
    EventLoop loop = environment.loop();
    this.network = environment.network();
    this.watchtowers = new WatchtowerClient(environment, topology);
    IncompleteZones.resetReturnedZones(
        environment.disk(), topology.listAssignedZones(network.getLocalNode()));
    BlockStore store =
        new BlockStore(loop, environment.disk(), network.getLocalNode(), genesis, options);
    this.context =
        new StoreContext(
            environment,
            topology,
            store,
            new BlockVerifier(loop, store.getKeys(), topology.getZoneCount()),
            new ReadPool(loop, store, options.cacheBytes(), this::repairCorruptBlock),
            new Incarnations(loop.getRandom(), network.getLocalNode(), keyGeneration),
            new LedgerLease(loop, ledger, genesis, this::applyLedgerHead));
    BlockFetcher fetcher = new BlockFetcher(context, this::findFence);
    this.storeRepair = new StoreRepair(context, fetcher, options, this::findRetainedHeights);
    BlockInbox.Budget inboxBudget = new BlockInbox.Budget();
    for (int zone : topology.listAssignedZones(network.getLocalNode())) {
      addZone(zone, fetcher, inboxBudget, ledger);
    }
    subscribeTopics();
    startTrimming(options);
    registerStoreMetrics(environment.metrics());
    loop.scheduleRepeating(TICK_PERIOD, this::tick);
    tick();
  }

  /** The identity names no node, so that any watchtower's backup can be restored on another. */
  public static FileIdentity getLogIdentity(Hash networkId) {
    return new FileIdentity(networkId, "watchtower/blocks");
  }

  /** Returns the archives of the assigned zones, in zone order. */
  public List<ZoneArchive> listArchives() {
    return zones.values().stream().map(zone -> zone.store.getArchive()).toList();
  }

  public List<PublicReader> listReaders() {
    return zones.values().stream().map(AssignedZone::reader).toList();
  }

  /** Returns this process's client of all watchtowers. */
  public WatchtowerClient getWatchtowers() {
    return watchtowers;
  }

  private void startTrimming(StoreOptions options) {
    // A zone's watchtowers reach a segment in turn, so the later ones find its blocks archived.
    int slot =
        options.sharedArchive() == null || zones.isEmpty()
            ? 0
            : context
                .topology()
                .getWatchtowers(zones.keySet().iterator().next())
                .indexOf(network.getLocalNode());
    new LogTrimmer(
            context,
            options.localSegments() + slot,
            this::findRetainedHeights,
            storeRepair::requestEvidencePass)
        .start();
  }

  /**
   * A rebuild replays from the snapshot, and a sealed zone is settled from its books on the ledger.
   */
  private @Nullable Map<Integer, Long> findRetainedHeights() {
    Map<Integer, Long> heights = new TreeMap<>();
    for (AssignedZone zone : zones.values()) {
      ArchiveStatus status = zone.store.getTracker().getStatus();
      if (!status.ledgerFresh()) {
        return null;
      }
      heights.put(
          status.zone(),
          status.sealed() ? status.booksHeight() : zone.queries.getSnapshots().getHeight() + 1);
    }
    return heights;
  }

  private void addZone(
      int zone, BlockFetcher fetcher, BlockInbox.Budget inboxBudget, LedgerClient ledger) {
    ZoneStore store = new ZoneStore(context, zone, inboxBudget);
    ZoneRepair repair = new ZoneRepair(context, fetcher, store);
    ReadBarrier barrier = new ReadBarrier(context, watchtowers, store);
    SealedRevocations revocations = new SealedRevocations(context, watchtowers, store);
    AssignedZone assigned =
        new AssignedZone(
            store,
            new LeaderEndpoint(context, store, repair),
            repair,
            new QueryEndpoint(context, store, barrier, revocations),
            new PublicReader(context, store, barrier, revocations),
            new LastBlockExchange(context.environment().loop(), ledger, store));
    zones.put(zone, assigned);
    new SnapshotRepair(context, watchtowers, assigned.queries.getSnapshots(), zone).scheduleCheck();
    for (NodeId peer : context.listPeers(zone)) {
      sharedZones.computeIfAbsent(peer, _ -> new ArrayList<>()).add(store.getTracker());
    }
    registerZoneMetrics(context.environment().metrics(), assigned);
  }

  private void subscribeTopics() {
    network.subscribeBytes(ReleaseTopics.BLOCKS.id(), this::receiveBlock);
    network.subscribe(
        ReleaseTopics.NOTICES,
        (sender, notice) ->
            findOwnZone(sender).ifPresent(zone -> zone.leaders.receiveNotice(sender, notice)));
    network.subscribe(QueryTopics.REQUESTS, this::receiveQuery);
    network.subscribe(PeerTopics.HEARTBEATS, this::receiveHeartbeat);
    network.subscribe(
        PeerTopics.REPAIR_REQUESTS,
        (sender, request) ->
            findSharedZone(sender, request.zone())
                .ifPresent(zone -> zone.repair.serveRequest(sender, request)));
    network.subscribe(
        BlockTopics.REQUESTS,
        (sender, request) ->
            findSharedZone(sender, request.zone())
                .ifPresent(zone -> zone.repair.serveFetch(sender, request)));
    network.subscribe(
        PeerTopics.REPAIR_RESPONSES,
        (sender, response) ->
            findSharedZone(sender, response.request().zone())
                .ifPresent(zone -> zone.repair.receiveResponse(response)));
  }

  private @Nullable ZoneFence findFence(int zone) {
    AssignedZone assigned = zones.get(zone);
    return assigned == null ? null : assigned.store.getTracker().getFence();
  }

  private Optional<AssignedZone> findOwnZone(NodeId sender) {
    return Optional.ofNullable(sender.role() == NodeId.Role.ZONE ? zones.get(sender.zone()) : null);
  }

  private Optional<AssignedZone> findSharedZone(NodeId sender, int zone) {
    return Optional.ofNullable(zones.get(zone)).filter(assigned -> assigned.repair.isPeer(sender));
  }

  private void receiveBlock(NodeId sender, byte[] payload) {
    findOwnZone(sender)
        .ifPresent(
            zone -> {
              SignedHeader signed = DecodedBlock.findZoneHeader(payload, sender.zone());
              if (signed != null) {
                zone.leaders.receiveBlock(sender, signed, payload);
              }
            });
  }

  private void receiveQuery(NodeId sender, Request request) {
    Consumer<@Nullable Bytes> responder =
        body ->
            network.send(sender, QueryTopics.RESPONSES, new Response(request.requestId(), body));
    AssignedZone zone = zones.get(request.zone());
    if (zone == null) {
      responder.accept(null);
    } else {
      zone.queries.answerQuery(sender, request, responder);
    }
  }

  private void receiveHeartbeat(NodeId sender, Heartbeat heartbeat) {
    if (!sharedZones.containsKey(sender)
        || !context.incarnations().acceptHeartbeat(sender, heartbeat)) {
      return;
    }
    for (ChainReport report : heartbeat.chains()) {
      findSharedZone(sender, report.zone())
          .filter(zone -> zone.store.getTracker().getSlotIncarnation(sender) != 0)
          .ifPresent(
              zone -> {
                zone.store.receiveReport(sender, report);
                zone.repair.receiveReport(sender, report);
              });
    }
  }

  private void applyLedgerHead(LedgerHead head) {
    List<Integer> registeredZones = zones.keySet().stream().filter(head::hasZone).toList();
    KeyRegistry registry = head.toRegistry();
    context.store().getArchive().setRegistry(registry);
    for (int zone : registeredZones) {
      Objects.requireNonNull(zones.get(zone))
          .store
          .applyFence(new ZoneFence(registry, head.getZone(zone), head.getDisputes(zone)));
    }
  }

  private void repairCorruptBlock(int zone, long height) {
    storeRepair.addCorruptBlock(zone, height);
  }

  private void tick() {
    context.lease().tick();
    context.store().tick();
    storeRepair.tick();
    for (AssignedZone zone : zones.values()) {
      zone.store.appendBlocks();
      zone.repair.tick();
      zone.lastBlocks.tick();
    }
    sharedZones.forEach(
        (peer, trackers) -> {
          List<ChainReport> reports = trackers.stream().map(StandingTracker::createReport).toList();
          network.send(
              peer, PeerTopics.HEARTBEATS, context.incarnations().createHeartbeat(peer, reports));
        });
  }

  private void registerStoreMetrics(Metrics metrics) {
    BlockStore store = context.store();
    metrics.registerGauge(
        "nereid_watchtower_log_bytes",
        "Bytes ever appended to the block log.",
        store.getLog()::getEndPosition);
    metrics.registerGauge(
        "nereid_watchtower_index_runs",
        "Files of the history index.",
        store.getIndex()::getRunCount);
    metrics.registerGauge(
        "nereid_watchtower_outdated_index_runs",
        "Index files of an earlier release that await their rebuild.",
        store.getIndex()::countOutdatedRuns);
    String indexBytes = "nereid_watchtower_index_bytes";
    String indexHelp = "Size of the history index, by tier.";
    metrics.registerGauge(
        indexBytes, indexHelp, () -> store.getIndex().countBytes(false), "tier", "local");
    metrics.registerGauge(
        indexBytes, indexHelp, () -> store.getIndex().countBytes(true), "tier", "archive");
    context.reads().registerMetrics(metrics);
  }

  private static void registerZoneMetrics(Metrics metrics, AssignedZone zone) {
    ZoneStore store = zone.store;
    String[] labels = {"zone", Integer.toString(store.getChain().getZone())};
    metrics.registerGauge(
        "nereid_watchtower_synced_height",
        "The last block that is synced.",
        store.getChain()::getSyncedHeight,
        labels);
    metrics.registerGauge(
        "nereid_watchtower_released_height",
        "The last block that is actionable.",
        store.getChain()::getReleasedHeight,
        labels);
    metrics.registerGauge(
        "nereid_watchtower_active",
        "1 if this watchtower counts toward the zone's quorum.",
        () -> store.getTracker().getStanding() == ReleaseTopics.Standing.ACTIVE ? 1 : 0,
        labels);
    metrics.registerGauge(
        "nereid_watchtower_recovering",
        "1 until this process is known to hold every block that an earlier one acknowledged.",
        () -> store.getTracker().getStatus().recovering() ? 1 : 0,
        labels);
    metrics.registerCounter(
        "nereid_watchtower_rejected_blocks_total",
        "Blocks that were invalid, void or in conflict with a stored one.",
        store::getRejectedCount,
        labels);
    metrics.registerCounter(
        "nereid_watchtower_repaired_blocks_total",
        "Blocks received from peer watchtowers or from the zone's journals.",
        zone.repair::getRepairedCount,
        labels);
    metrics.registerHealthCheck(
        HealthCheck.LAGGING,
        () ->
            Optional.ofNullable(zone.repair.describeLostBlocks())
                .orElseGet(zone.reader.getRevocations()::describeIncompleteCopy),
        labels);
    metrics.registerHealthCheck(
        HealthCheck.DIVERGED, store.getTracker()::describeContradiction, labels);
  }
}
