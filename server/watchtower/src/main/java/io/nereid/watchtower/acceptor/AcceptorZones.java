package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.PeerTopics.ChainReport;
import io.nereid.watchtower.acceptor.PeerTopics.Heartbeat;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Routes messages, ticks and ledger heads to the acceptor's zones. Owned by the acceptor's loop.
 */
final class AcceptorZones {
  private record AssignedZone(
      ZoneStore store, LeaderEndpoint leaders, ZoneRepair repair, LastBlockExchange lastBlocks) {}

  private final AcceptorContext context;
  private final Network network;
  private final Map<Integer, AssignedZone> zones = new TreeMap<>();
  private final Map<NodeId, List<Integer>> sharedZones = new LinkedHashMap<>();
  private final Map<NodeId, ReportSelector> reportSelectors = new HashMap<>();
  private final LeaseLoans loans;

  /** While it is positive, history's leases date from before this process was superseded. */
  private int pendingDiscardCount;

  AcceptorZones(AcceptorContext context) {
    this.context = context;
    this.network = context.network();
    this.loans = new LeaseLoans(context.loop());
    BlockInbox.Budget inboxBudget = new BlockInbox.Budget();
    for (int zone : context.topology().listAssignedZones(network.getLocalNode())) {
      ZoneStore store = new ZoneStore(context, zone, inboxBudget);
      ZoneRepair repair = new ZoneRepair(context, store, zones.size());
      zones.put(
          zone,
          new AssignedZone(
              store,
              new LeaderEndpoint(context, store, repair),
              repair,
              new LastBlockExchange(context, store)));
      for (NodeId peer : context.listPeers(zone)) {
        sharedZones.computeIfAbsent(peer, _ -> new ArrayList<>()).add(zone);
      }
    }
  }

  void start() {
    network.subscribeBytes(ReleaseTopics.BLOCKS.id(), this::receiveBlock);
    network.subscribe(
        ReleaseTopics.NOTICES,
        (sender, notice) ->
            findOwnZone(sender).ifPresent(zone -> zone.leaders.receiveNotice(sender, notice)));
    network.subscribe(PeerTopics.HEARTBEATS, this::receiveHeartbeat);
    network.subscribe(
        PeerTopics.REPAIR_REQUESTS,
        (sender, request) ->
            findSharedZone(sender, request.zone())
                .ifPresent(zone -> zone.repair.serveRequest(sender, request)));
    network.subscribe(
        PeerTopics.REPAIR_RESPONSES,
        (sender, response) ->
            findSharedZone(sender, response.request().zone())
                .ifPresent(zone -> zone.repair.receiveResponse(response)));
    context.incarnations().start(loans::forgetPeer, this::restartZones);
    context.loop().scheduleRepeating(WatchtowerLimits.ACCEPTOR_TICK_PERIOD, this::tick);
    tick();
  }

  ZoneStore getStore(int zone) {
    return Objects.requireNonNull(zones.get(zone)).store;
  }

  AcceptorState createState(int zone) {
    AssignedZone assigned = Objects.requireNonNull(zones.get(zone));
    ZoneStore store = assigned.store;
    StandingTracker tracker = store.getTracker();
    return new AcceptorState(
        zone,
        tracker.getFence(),
        loans.getOwnLease(),
        tracker.getStanding(),
        store.getChain().getSyncedId(),
        store.isHistoryReplicated(),
        tracker.createRecoveryState(),
        tracker.describeContradiction(),
        assigned.repair.describeLostBlocks(),
        store.getRejectedCount(),
        assigned.repair.getRepairedCount());
  }

  void applyLedgerHead(LedgerHead head, KeyRegistry registry, Lease lease) {
    if (pendingDiscardCount == 0) {
      loans.setOwnLease(head, lease);
      zones.keySet().forEach(zone -> applyHead(zone, head, registry, lease));
    }
  }

  private void applyHead(int zone, LedgerHead head, KeyRegistry registry, Lease lease) {
    ZoneStore store = getStore(zone);
    store.getTracker().setLease(lease);
    // A borrowed head may be newer than the ledger's first answer.
    if (head.hasZone(zone) && store.getTracker().advanceLedgerHeight(head.getHeight())) {
      store.applyFence(new ZoneFence(registry, head.getZone(zone), head.getDisputes(zone)));
    }
    context.feed().markChanged(zone);
  }

  /** A first fence must be open, and must know the key of every stored block. */
  private void applyLoan(int zone) {
    LeaseLoans.Loan loan = loans.takeLoan(zone, context.listPeers(zone));
    ZoneStore store = getStore(zone);
    if (loan != null
        && (store.getTracker().getFence() != null
            || (loan.lease().isGranted()
                && loan.head().getZone(zone).getGeneration()
                    >= store.getChain().getLastGeneration()))) {
      applyHead(zone, loan.head(), loan.head().toRegistry(), loan.lease());
    }
  }

  /** The process that has superseded this one may have stored blocks, or closed a fence. */
  private void restartZones() {
    loans.discardLeases();
    for (AssignedZone zone : zones.values()) {
      zone.store.getTracker().restartRecovery();
      zone.store.getTracker().setLease(Lease.NONE);
    }
    pendingDiscardCount++;
    context
        .feed()
        .post(
            history -> {
              history.discardLease();
              context.loop().execute(() -> pendingDiscardCount--);
            });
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

  private void receiveHeartbeat(NodeId sender, Heartbeat heartbeat) {
    if (sharedZones.containsKey(sender)) {
      context
          .incarnations()
          .runIfCurrent(sender, heartbeat.numbers(), () -> applyHeartbeat(sender, heartbeat));
    }
  }

  private void applyHeartbeat(NodeId sender, Heartbeat heartbeat) {
    if (loans.receiveHeartbeat(sender, heartbeat.borrowedHeight(), heartbeat.offer())) {
      sharedZones.getOrDefault(sender, List.of()).forEach(this::applyLoan);
    }
    for (ChainReport report : heartbeat.chains()) {
      findSharedZone(sender, report.zone())
          .filter(zone -> zone.store.getTracker().getSlotIncarnation(sender) != 0)
          .ifPresent(
              zone -> {
                if (heartbeat.isReceiverKeyEstablished()) {
                  zone.store.getTracker().markKeyEstablished();
                }
                zone.store.receiveReport(sender, report);
                zone.repair.receiveReport(sender, report);
              });
    }
  }

  private void tick() {
    context.log().tick();
    zones.forEach(
        (zone, assigned) -> {
          assigned.store.appendBlocks();
          assigned.repair.tick();
          assigned.lastBlocks.tick();
          context.feed().markChanged(zone); // Parts of its state follow from timeouts.
        });
    context.catchUp().startRequests();
    if (context.incarnations().hasNumber()) {
      sharedZones.forEach(this::sendHeartbeat);
    }
  }

  private void sendHeartbeat(NodeId peer, List<Integer> peerZones) {
    network.send(
        peer,
        PeerTopics.HEARTBEATS,
        new Heartbeat(
            context.incarnations().getNumbers(),
            context.incarnations().isKeyEstablished(peer),
            loans.createRequest(peer),
            loans.createOffer(peer, peerZones),
            reportSelectors
                .computeIfAbsent(peer, _ -> new ReportSelector())
                .selectReports(
                    peerZones.stream()
                        .map(zone -> getStore(zone).getTracker().createReport())
                        .toList())));
  }
}
