package io.nereid.zone.leader;

import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.leader.LinkUpdate.PeerUpdate;
import io.nereid.zone.leader.LinkUpdate.ZoneUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the links of all of a group's zones, over one {@link PeerGroup} for each group. Owned by
 * the event loop.
 */
final class GroupLinks {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLinks.class);
  private static final Duration TICK = Duration.ofMillis(100);

  private final ZoneContext context;
  private final EventLoop loop;
  private final long session;
  private final List<Integer> ownZones;

  /** Includes this group, unless it has only one zone. */
  private final List<PeerGroup> groups = new ArrayList<>();

  private final Map<Integer, PeerZone> peerZones = new HashMap<>();
  private final Map<Integer, Links> servingZones = new LinkedHashMap<>();
  private boolean isFlushScheduled;

  GroupLinks(ZoneContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
    session = loop.getRandom().nextLong(Long.MAX_VALUE);
    ownZones = context.topology().getGroup(context.getZone());
    for (List<Integer> zones : context.topology().listGroups()) {
      if (zones.size() > 1 || !zones.equals(ownZones)) {
        PeerGroup group = new PeerGroup(context, loop, this, zones);
        groups.add(group);
        group.listZones().forEach(zone -> peerZones.put(zone.getZone(), zone));
      }
    }
    loop.scheduleRepeating(TICK, this::tick);
  }

  long getSession() {
    return session;
  }

  PeerZone getPeerZone(int zone) {
    return Objects.requireNonNull(peerZones.get(zone));
  }

  /** Exchanges the totals of all links, which also tells the peers who leads. */
  void addZone(Links zone) {
    servingZones.put(zone.getZone(), zone);
    groups.forEach(PeerGroup::requestComplete);
    sendTotals();
  }

  void removeZone(Links zone) {
    servingZones.remove(zone.getZone());
    sendTotals();
  }

  /** Sends every group a complete update. */
  void sendTotals() {
    groups.forEach(PeerGroup::sendComplete);
  }

  /** Sends every group {@code update}, which has no link. */
  void broadcast(ZoneUpdate update) {
    groups.forEach(group -> group.enqueue(update));
  }

  void onUpdate(NodeId sender, LinkUpdate update) {
    PeerZone senderZone = peerZones.get(sender.zone());
    if (senderZone == null) {
      return;
    }
    try {
      adoptEpochHeader(update.epochHeader());
    } catch (VerificationException e) {
      LOG.warn("Dropped an update from {}: {}", sender, e.getMessage());
      return;
    }
    PeerGroup group = senderZone.getGroup();
    if (!group.acceptUpdate(sender, update)) {
      return;
    }
    for (ZoneUpdate zoneUpdate : update.zones()) {
      PeerZone source = peerZones.get(zoneUpdate.zone());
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
      groups.forEach(PeerGroup::discardUnsent);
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
    for (PeerGroup group : groups) {
      group.flush(newest);
    }
  }

  private void tick() {
    long nowNanos = loop.nanoTime();
    groups.forEach(group -> group.tick(nowNanos));
    servingZones.values().forEach(zone -> zone.tick(nowNanos));
  }
}
