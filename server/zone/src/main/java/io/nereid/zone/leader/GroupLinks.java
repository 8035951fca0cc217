package io.nereid.zone.leader;

import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.LinkUpdate.PeerUpdate;
import io.nereid.zone.leader.LinkUpdate.ZoneUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the links of all of a group's zones, over one {@link PeerGroup} for each group. Owned by
 * the event loop.
 */
final class GroupLinks {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLinks.class);

  private final ZoneContext context;
  private final EventLoop loop;
  private final long session;

  /** By first zone. Includes this group, unless it has had only one zone. */
  private final Map<Integer, PeerGroup> groups = new LinkedHashMap<>();

  private final Map<Integer, PeerZone> peerZones = new HashMap<>();
  private final Map<Integer, Links> servingZones = new LinkedHashMap<>();
  private Topology topology;
  private boolean isFlushScheduled;

  GroupLinks(ZoneContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
    session = loop.getRandom().nextLong(Long.MAX_VALUE);
    topology = context.getNewestTopology();
    assignZones();
    loop.scheduleRepeating(ZoneLimits.LINK_TICK, this::tick);
  }

  /** A moving zone stays with its group until the other one serves it. */
  private void assignZones() {
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      List<Integer> candidates = topology.listServingGroups(zone);
      PeerZone known = peerZones.get(zone);
      if (known != null && !candidates.contains(known.getGroup().getFirstZone())) {
        known.moveTo(getGroup(candidates.getFirst()));
      } else if (known == null && zone != context.getZone()) {
        addPeerZone(zone, getGroup(candidates.getFirst()));
      }
      if (zone != context.getZone()) {
        candidates.forEach(this::getGroup);
      }
    }
  }

  private PeerGroup getGroup(int firstZone) {
    PeerGroup group = groups.get(firstZone);
    if (group == null) {
      group = new PeerGroup(context, loop, this, firstZone);
      groups.put(firstZone, group);
      if (firstZone == context.getZone()) {
        addPeerZone(firstZone, group);
      }
    }
    return group;
  }

  private void addPeerZone(int zone, PeerGroup group) {
    PeerZone added = new PeerZone(zone, group, loop);
    peerZones.put(zone, added);
    group.addZone(added);
  }

  long getSession() {
    return session;
  }

  PeerZone getPeerZone(int zone) {
    if (zone == context.getZone()) {
      getGroup(zone); // The log may hold a second zone before the topology shows it.
    }
    return Objects.requireNonNull(peerZones.get(zone));
  }

  /** Exchanges the totals of all links, which also tells the peers who leads. */
  void addZone(Links zone) {
    servingZones.put(zone.getZone(), zone);
    groups.values().forEach(PeerGroup::requestComplete);
    sendTotals();
  }

  void removeZone(Links zone) {
    servingZones.remove(zone.getZone());
    sendTotals();
  }

  /** Sends every group a complete update. */
  void sendTotals() {
    groups.values().forEach(PeerGroup::sendComplete);
  }

  /** Sends every group {@code update}, which has no link. */
  void broadcast(ZoneUpdate update) {
    groups.values().forEach(group -> group.enqueue(update));
  }

  void onUpdate(NodeId sender, LinkUpdate update) {
    PeerGroup group = groups.get(sender.zone());
    if (group == null) {
      return;
    }
    try {
      adoptEpochHeader(update.epochHeader());
    } catch (VerificationException e) {
      LOG.warn("Dropped an update from {}: {}", sender, e.getMessage());
      return;
    }

    if (!group.acceptUpdate(sender, update)) {
      return;
    }
    for (ZoneUpdate zoneUpdate : update.zones()) {
      PeerZone source = peerZones.get(zoneUpdate.zone());
      if (source != null
          && !source.getGroup().equals(group)
          && zoneUpdate.isServing()
          && topology.listServingGroups(source.getZone()).contains(sender.zone())) {
        source.moveTo(group);
      }
      // A certificate speaks only for the zones of its own group.
      if (source != null && source.getGroup().equals(group)) {
        deliverUpdate(source, zoneUpdate);
      }
    }
    group.markZonesHeard();
  }

  private void deliverUpdate(PeerZone source, ZoneUpdate update) {
    boolean wasFull = source.getAllowance() == 0;
    source.onUpdate(update);
    for (PeerUpdate linkUpdate : update.links()) {
      Links target = servingZones.get(linkUpdate.peer());
      if (target != null && target.getZone() != update.zone()) {
        target.getLink(update.zone()).onUpdate(update.block(), linkUpdate);
      }
    }
    if (wasFull && update.allowance() > 0) {
      for (Links target : servingZones.values()) {
        if (target.getZone() != update.zone()) {
          target.getLink(update.zone()).getChannels().onAllowanceGranted();
        }
      }
    }
  }

  /** Accepts a header that a peer passed on, so that a group cut off from the ledger keeps up. */
  private void adoptEpochHeader(@Nullable SignedLedgerHeader header) {
    if (header == null) {
      return;
    }
    List<LedgerFollower> outdated =
        servingZones.values().stream()
            .map(Links::getLedger)
            .filter(ledger -> ledger.getNewestEpoch() < header.header().height())
            .toList();
    if (!outdated.isEmpty()) {
      header.verify(context.genesis());
      outdated.forEach(ledger -> ledger.adoptHeader(header));
    }
  }

  /** Returns the state of all this group's zones, and of their links to {@code peers}. */
  List<ZoneUpdate> describeZones(List<PeerZone> peers) {
    List<ZoneUpdate> updates = new ArrayList<>();
    Set<Integer> ownZones = new LinkedHashSet<>(topology.listServedZones(context.getZone()));
    ownZones.addAll(servingZones.keySet());
    for (int zone : ownZones) {
      Links links = servingZones.get(zone);
      updates.add(
          links == null
              ? new ZoneUpdate(zone, false, 0, null, List.of())
              : links.describeLinks(peers));
    }
    return updates;
  }

  /** Flushes after the current task, so that all the blocks of a round share one message. */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    // A group that serves no zone, such as the old replicas of a rebuilt one, must not attract the
    // peers' updates.
    if (servingZones.isEmpty()) {
      groups.values().forEach(PeerGroup::discardUnsent);
      return;
    }
    SignedLedgerHeader newest = null;
    for (Links zone : servingZones.values()) {
      SignedLedgerHeader header = zone.getLedger().getNewestHeader();
      if (newest == null
          || (header != null && header.header().height() > newest.header().height())) {
        newest = header;
      }
    }
    for (PeerGroup group : groups.values()) {
      group.flush(newest);
    }
  }

  @SuppressWarnings("ReferenceEquality") // The instance changes only with the topology.
  private void followMoves(long nowNanos) {
    if (topology != context.getNewestTopology()) {
      topology = context.getNewestTopology();
      assignZones();
    }
    ZoneMove move = topology.move();
    PeerZone moving = move == null ? null : peerZones.get(move.zone());
    // Updates hold only changes, so the one that showed the zone in its new group may be past.
    if (moving != null
        && (!moving.isServing()
            || nowNanos - moving.getHeardNanos() > ZoneLimits.LINK_SILENCE_NANOS)) {
      topology.listServingGroups(moving.getZone()).forEach(it -> getGroup(it).requestComplete());
    }
  }

  private void tick() {
    long nowNanos = loop.nanoTime();
    followMoves(nowNanos);
    groups.values().forEach(group -> group.tick(nowNanos));
    servingZones.values().forEach(zone -> zone.tick(nowNanos));
  }
}
