package io.nereid.watchtower.history;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.peer.watchtower.BlockTopics;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.QueryTopics.Request;
import io.nereid.peer.watchtower.QueryTopics.Response;
import io.nereid.peer.watchtower.ReadOrder;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.AcceptorEnvironment;
import io.nereid.watchtower.acceptor.AcceptorState;
import io.nereid.watchtower.acceptor.BlockAcceptor;
import io.nereid.watchtower.acceptor.History;
import io.nereid.watchtower.acceptor.Lease;
import io.nereid.watchtower.acceptor.LogEvent;
import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.acceptor.ZoneFence;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.history.cache.StateCache;
import io.nereid.watchtower.history.endpoint.PublicReader;
import io.nereid.watchtower.history.endpoint.QueryEndpoint;
import io.nereid.watchtower.history.endpoint.SealedRevocations;
import io.nereid.watchtower.history.endpoint.WitnessBarrier;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.log.LazyDirectory;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.watchtower.history.read.ArchiveStatus;
import io.nereid.watchtower.history.read.ReadPool;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.read.StoredArchive;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.history.repair.BlockFetcher;
import io.nereid.watchtower.history.repair.SnapshotRepair;
import io.nereid.watchtower.history.repair.StoreRepair;
import io.nereid.watchtower.history.trim.LogTrimmer;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Opens a watchtower's store, starts its acceptor, and routes the acceptor's updates, queries and
 * ledger heads to the history of each zone. Owned by history's loop.
 */
public final class WatchtowerStore implements History {
  /** With this, the state cache reaches about as far back as the local log. */
  private static final int LOG_BYTES_PER_CACHED_BYTE = 4;

  private record AssignedZone(StoredArchive archive, QueryEndpoint queries, PublicReader reader) {}

  private final StoreContext context;
  private final Network network;
  private final WatchtowerClient watchtowers;
  private final LedgerLease lease;
  private final BlockFetcher fetcher;
  private final StoreRepair storeRepair;
  private final Map<Integer, AssignedZone> zones = new TreeMap<>();

  /** Blocks while it replays the end of the log. */
  public WatchtowerStore(
      Environment environment,
      AcceptorEnvironment acceptorEnvironment,
      Genesis genesis,
      Topology topology,
      LedgerClient ledger,
      StoreOptions options,
      int keyGeneration) {
    EventLoop loop = environment.loop();
    this.network = environment.network();
    this.watchtowers = new WatchtowerClient(environment, topology);
    List<Integer> assignedZones = topology.listAssignedZones(network.getLocalNode());
    HistoryStore store =
        new HistoryStore(
            environment,
            acceptorEnvironment.loop(),
            genesis,
            assignedZones,
            options,
            (log, chains) ->
                new BlockAcceptor(
                    acceptorEnvironment,
                    this,
                    environment.metrics(),
                    topology,
                    log,
                    chains,
                    new AtomicFile(
                        environment.disk(),
                        "process-numbers",
                        new FileIdentity(genesis.computeNetworkId(), "watchtower")),
                    keyGeneration));
    this.context =
        new StoreContext(
            environment,
            topology,
            store,
            new ReadPool(loop, store, options.cacheBytes(), this::repairCorruptBlock),
            createStateCache(environment, topology, options),
            ledger);
    this.lease = new LedgerLease(loop, ledger, genesis, this::applyLedgerHead);
    this.fetcher = new BlockFetcher(context, this::findFence);
    this.storeRepair = new StoreRepair(context, fetcher, options, this::findRetainedHeights);
    assignedZones.forEach(this::addZone);
    network.subscribe(QueryTopics.REQUESTS, this::receiveQuery);
    network.subscribe(BlockTopics.REQUESTS, this::serveFetch);
    startTrimming(options);
    StoreMetrics.registerStore(context);
    store.getAcceptor().start(loop);
    loop.scheduleRepeating(WatchtowerLimits.HISTORY_TICK_PERIOD, this::tick);
    tick();
  }

  /** Only the watchtower at which a zone's reads start copies its states. */
  private static StateCache createStateCache(
      Environment environment, Topology topology, StoreOptions options) {
    NodeId node = environment.network().getLocalNode();
    return new StateCache(
        environment.loop(),
        new LazyDirectory(environment.disk(), "states"),
        options.segmentBytes() / LOG_BYTES_PER_CACHED_BYTE,
        options.localSegments(),
        topology.listAssignedZones(node).stream()
            .filter(
                zone ->
                    topology.getWatchtowers(zone).indexOf(node)
                        == ReadOrder.computeFirstIndex(topology, zone))
            .collect(Collectors.toSet()));
  }

  /** Returns the archives of the assigned zones, in zone order. */
  public List<ZoneArchive> listArchives() {
    return zones.values().stream().<ZoneArchive>map(zone -> zone.archive).toList();
  }

  public List<PublicReader> listReaders() {
    return zones.values().stream().map(AssignedZone::reader).toList();
  }

  /** Returns this process's client of all watchtowers. */
  public WatchtowerClient getWatchtowers() {
    return watchtowers;
  }

  @Override
  public void discardLease() {
    lease.discard();
  }

  @Override
  public LedgerClient getLedger() {
    return context.ledger();
  }

  @Override
  public void applyUpdate(List<LogEvent> events, List<AcceptorState> states) {
    context.store().applyEvents(events);
    states.forEach(state -> getArchive(state.zone()).setState(state));
    List<ProvenBlock> blocks = new ArrayList<>();
    for (LogEvent event : events) {
      if (event instanceof LogEvent.BlockReleased(StoredBlock stored)) {
        blocks.add(stored.block().proven());
        getArchive(blocks.getLast().getHeader().zone()).addRecentBlock(stored.block().id());
      }
    }
    blocks.forEach(context.states()::addBlock);
    // Last, so that listeners see the blocks and the states of one moment.
    blocks.forEach(block -> getArchive(block.getHeader().zone()).publishBlock(block));
  }

  @Override
  public void reportEquivocation(SignedHeader stored, SignedHeader other) {
    getArchive(stored.header().zone()).publishEquivocation(stored, other);
  }

  @Override
  public void readHeader(int zone, long height, Consumer<@Nullable SignedHeader> callback) {
    getArchive(zone).findHeader(height, callback);
  }

  @Override
  public void readPayloads(
      int zone, long fromHeight, long toHeight, Consumer<List<Bytes>> callback) {
    context
        .reads()
        .<List<Bytes>>read(
            zone,
            blocks -> blocks.readPayloads(fromHeight, toHeight),
            blocks -> callback.accept(blocks == null ? List.of() : blocks));
  }

  @Override
  public void fetchBlocks(
      int zone, long fromHeight, long toHeight, Consumer<List<DecodedBlock>> callback) {
    fetcher.fetchBlocks(zone, fromHeight, toHeight, callback);
  }

  private StoredArchive getArchive(int zone) {
    return Objects.requireNonNull(zones.get(zone)).archive;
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
      ArchiveStatus status = zone.archive.getStatus();
      if (!status.ledgerFresh()) {
        return null;
      }
      heights.put(
          status.zone(),
          status.sealed() ? status.booksHeight() : zone.queries.getSnapshots().getHeight() + 1);
    }
    return heights;
  }

  private void addZone(int zone) {
    StoredArchive archive =
        new StoredArchive(context, context.store().getAcceptor().getInitialState(zone));
    WitnessBarrier barrier = new WitnessBarrier(context, watchtowers, archive);
    SealedRevocations revocations = new SealedRevocations(context, watchtowers, archive);
    QueryEndpoint queries = new QueryEndpoint(context, archive, barrier, revocations);
    zones.put(
        zone,
        new AssignedZone(
            archive, queries, new PublicReader(context, archive, barrier, revocations)));
    new SnapshotRepair(context, watchtowers, queries.getSnapshots(), zone).scheduleCheck();
    StoreMetrics.registerZone(context.environment().metrics(), archive, revocations);
  }

  private void serveFetch(NodeId peer, BlockTopics.Request request) {
    if (zones.containsKey(request.zone()) && context.listPeers(request.zone()).contains(peer)) {
      readPayloads(
          request.zone(),
          request.fromHeight(),
          request.toHeight(),
          blocks ->
              network.send(
                  peer,
                  BlockTopics.RESPONSES,
                  new BlockTopics.Response(request.requestId(), blocks)));
    }
  }

  private @Nullable ZoneFence findFence(int zone) {
    AssignedZone assigned = zones.get(zone);
    return assigned == null ? null : assigned.archive.getState().fence();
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

  private void applyLedgerHead(LedgerHead head, Lease currentLease) {
    KeyRegistry registry = head.toRegistry();
    context.store().getArchive().setRegistry(registry);
    context.store().getAcceptor().applyLedgerHead(head, registry, currentLease);
  }

  private void repairCorruptBlock(int zone, long height) {
    storeRepair.addCorruptBlock(zone, height);
  }

  private void tick() {
    lease.tick();
    context.store().checkIndexBacklog();
    storeRepair.tick();
  }
}
