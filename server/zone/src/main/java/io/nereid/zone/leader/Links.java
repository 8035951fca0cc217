package io.nereid.zone.leader;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.leader.LinkUpdate.Credits;
import io.nereid.zone.leader.LinkUpdate.Debits;
import io.nereid.zone.leader.LinkUpdate.PeerUpdate;
import io.nereid.zone.leader.LinkUpdate.ZoneUpdate;
import io.nereid.zone.state.ZoneState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's links to all other zones. A round visits only those that have input. Owned by the
 * event loop.
 */
final class Links {
  private static final Logger LOG = LoggerFactory.getLogger(Links.class);

  private final ZoneContext context;
  private final EventLoop loop;
  private final ZoneState state;
  private final LedgerFollower ledger;
  private final GroupLinks group;
  private final Runnable onInput;
  private final int zone;

  /** By peer zone, skipping this one. */
  private final List<Link> links = new ArrayList<>();

  // The links that may have input. They take turns, so that a busy one cannot fill every batch.
  private final SequencedSet<Link> arrivalLinks = new LinkedHashSet<>();
  private final SequencedSet<Link> confirmationLinks = new LinkedHashSet<>();

  /** Null until this leader knows its released books. */
  private @Nullable Books releasedBooks;

  private int announcedAllowance;

  /** The links that were down at the last tick. */
  private List<Integer> downLinks = List.of();

  private List<Integer> loggedDownLinks = List.of();

  Links(
      ZoneContext context,
      ScopedLoop loop,
      ZoneState state,
      LedgerFollower ledger,
      GroupLinks group,
      Runnable onInput,
      Link.CreditListener creditListener) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.ledger = ledger;
    this.group = group;
    this.onInput = onInput;
    this.zone = context.getZone();
    for (int peer = 0; peer < context.getZoneCount(); peer++) {
      if (peer != zone) {
        links.add(new Link(context, loop, state, this, group.getPeerZone(peer), creditListener));
      }
    }
  }

  /** Tells every peer about this leader, whose released blocks end with {@code books}. */
  void start(@Nullable Books books) {
    releasedBooks = books;
    announcedAllowance = computeAllowance();
    refreshDownLinks();
    group.addZone(this);
  }

  void stop() {
    group.removeZone(this);
  }

  int getZone() {
    return zone;
  }

  LedgerFollower getLedger() {
    return ledger;
  }

  Link getLink(int peer) {
    return links.get(peer < zone ? peer : peer - 1);
  }

  /** Returns the route to each zone, this one included. */
  List<FairQueue.Route> listRoutes() {
    List<FairQueue.Route> routes = new ArrayList<>(links);
    routes.add(zone, FairQueue.Route.LOCAL);
    return routes;
  }

  /** Returns the totals of the link to {@code peer} in the released blocks. */
  LinkTotals getReleasedTotals(int peer) {
    return releasedBooks == null ? LinkTotals.ZERO : releasedBooks.getPeer(peer);
  }

  void tick(long nowNanos) {
    ledger.refreshRegistry();
    long oldestPendingNanos = 0;
    for (Link link : links) {
      link.tick(nowNanos);
      oldestPendingNanos = Math.max(oldestPendingNanos, link.getPendingNanos(nowNanos));
    }
    context.metrics().oldestPendingAge = Duration.ofNanos(oldestPendingNanos);
    announceAllowance();
    refreshDownLinks();
    List<Integer> failedLinks = listFailedLinks();
    if (!failedLinks.equals(loggedDownLinks)) {
      loggedDownLinks = failedLinks;
      LOG.warn("The peer zones whose links are down are now {}", failedLinks);
    }
  }

  /** Pushes a released block's segments. Those for one group share the block's header. */
  void onReleased(ProvenBlock block, Books books) {
    // A new leader's first totals tell the peers which of its predecessor's segments were lost.
    if (releasedBooks == null) {
      group.sendTotals();
    }
    releasedBooks = books;
    announceAllowance();
    Map<Integer, DebitSegment> debits = block.extractDebitSegments();
    Map<Integer, CreditSegment> credits = block.extractCreditSegments();
    Set<Integer> peers = new TreeSet<>(debits.keySet());
    peers.addAll(credits.keySet());
    Map<PeerGroup, List<PeerUpdate>> updatesByGroup = new LinkedHashMap<>();
    for (int peer : peers) {
      DebitSegment debitSegment = debits.get(peer);
      CreditSegment creditSegment = credits.get(peer);
      LinkTotals totals = books.getPeer(peer);
      updatesByGroup
          .computeIfAbsent(group.getPeerZone(peer).getGroup(), _ -> new ArrayList<>())
          .add(
              new PeerUpdate(
                  peer,
                  totals.sentCount(),
                  totals.receivedCount(),
                  debitSegment == null ? null : Debits.fromSegment(debitSegment),
                  creditSegment == null ? null : Credits.fromSegment(creditSegment),
                  List.of(),
                  List.of()));
    }
    SignedHeader header = block.getBlock().signedHeader();
    updatesByGroup.forEach(
        (peerGroup, updates) -> peerGroup.enqueue(createUpdate(header, updates)));
  }

  /** Sends {@code peer} questions about its channels, or answers about this zone's. */
  void sendRecipients(PeerZone peer, List<PublicKey> queries, List<LinkUpdate.Answer> answers) {
    peer.getGroup().enqueue(createUpdate(null, List.of(describeLink(peer, queries, answers))));
  }

  ZoneUpdate describeLinks(List<PeerZone> peers) {
    return createUpdate(
        null,
        peers.stream()
            .filter(peer -> peer.getZone() != zone)
            .map(peer -> describeLink(peer, List.of(), List.of()))
            .toList());
  }

  private PeerUpdate describeLink(
      PeerZone peer, List<PublicKey> queries, List<LinkUpdate.Answer> answers) {
    LinkTotals totals = getReleasedTotals(peer.getZone());
    return new PeerUpdate(
        peer.getZone(), totals.sentCount(), totals.receivedCount(), null, null, queries, answers);
  }

  private ZoneUpdate createUpdate(@Nullable SignedHeader block, List<PeerUpdate> updates) {
    return new ZoneUpdate(zone, true, computeAllowance(), block, updates);
  }

  private void announceAllowance() {
    if (announcedAllowance != computeAllowance()) {
      announcedAllowance = computeAllowance();
      group.broadcast(createUpdate(null, List.of()));
    }
  }

  private int computeAllowance() {
    return links.isEmpty() ? 0 : ChannelLimit.computeAllowance(context, state);
  }

  /** Finds the links that have gone down. One that is up again leaves the list at once. */
  void refreshDownLinks() {
    long nowNanos = loop.nanoTime();
    downLinks = new ArrayList<>();
    for (Link link : links) {
      if (link.isDown(nowNanos)) {
        downLinks.add(link.getPeer());
      }
    }
  }

  List<Integer> listDownLinks() {
    return downLinks.isEmpty()
        ? List.of()
        : downLinks.stream().filter(peer -> getLink(peer).isDown()).toList();
  }

  /** Returns the down links, without those to a zone that is being added. */
  List<Integer> listFailedLinks() {
    return listDownLinks().stream().filter(ledger::isRegistered).toList();
  }

  /** Returns the peers of the links whose {@code age} exceeds {@code maxAge}. */
  List<Integer> listOverdueLinks(Function<Link, Duration> age, Duration maxAge) {
    return links.stream()
        .filter(link -> age.apply(link).compareTo(maxAge) > 0)
        .map(Link::getPeer)
        .toList();
  }

  void onArrival(Link link) {
    arrivalLinks.add(link);
    onInput.run();
  }

  void onConfirmation(Link link) {
    confirmationLinks.add(link);
  }

  void wakeSequencer() {
    onInput.run();
  }

  boolean hasArrivals() {
    for (Link link : arrivalLinks) {
      if (link.peekArrival() != null) {
        return true;
      }
    }
    return false;
  }

  boolean hasConfirmations() {
    return !confirmationLinks.isEmpty() && ledger.hasCurrentRegistry();
  }

  /** Moves segments to {@code round} until it is full. */
  void takeSegments(Round round) {
    for (int count = arrivalLinks.size(); count > 0 && round.hasArrivalCapacity(); count--) {
      Link link = arrivalLinks.removeFirst();
      DebitSegment debits;
      while (round.hasArrivalCapacity() && (debits = link.peekArrival()) != null) {
        link.advanceArrival();
        round.addArrival(link, debits);
      }
      if (link.hasDebits()) {
        arrivalLinks.add(link);
      }
    }
    while (hasConfirmations() && round.hasConfirmationCapacity()) {
      Link link = confirmationLinks.removeFirst();
      CreditSegment credits;
      while (round.hasConfirmationCapacity() && (credits = link.pollConfirmation()) != null) {
        round.addConfirmation(link, credits);
      }
      if (link.hasConfirmations()) {
        confirmationLinks.add(link);
      }
    }
  }
}
