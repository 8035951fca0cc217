package io.nereid.zone.leader;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.state.ZoneState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's links to all other zones. Owned by the event loop. */
final class Links {
  private static final Logger LOG = LoggerFactory.getLogger(Links.class);

  private final LedgerFollower ledger;
  private final int zone;

  /** By peer zone, skipping this one. */
  private final List<Link> links = new ArrayList<>();

  /** Rotates, so that a busy link cannot fill every batch. */
  private int firstLinkIndex;

  private List<Integer> loggedDownLinks = List.of();

  Links(
      ZoneContext context,
      ScopedLoop loop,
      ZoneState state,
      LedgerFollower ledger,
      Runnable onArrival,
      Link.CreditListener creditListener) {
    this.ledger = ledger;
    this.zone = context.getZone();
    for (int peer = 0; peer < context.getZoneCount(); peer++) {
      if (peer != zone) {
        links.add(new Link(context, loop, state, ledger, peer, onArrival, creditListener));
      }
    }
    loop.scheduleRepeating(
        Duration.ofSeconds(1), () -> context.metrics().oldestPendingAge = getOldestPendingAge());
    loop.scheduleRepeating(Link.TICK, this::tickLinks);
  }

  private void tickLinks() {
    ledger.refreshRegistry();
    links.forEach(Link::tick);
    List<Integer> downLinks = listFailedLinks();
    if (!downLinks.equals(loggedDownLinks)) {
      loggedDownLinks = downLinks;
      LOG.warn("The peer zones whose links are down are now {}", downLinks);
    }
  }

  /** Tells every peer about this leader, whose released blocks end with {@code books}. */
  void announce(@Nullable Books books) {
    for (Link link : links) {
      if (books != null) {
        link.onReleased(books.getPeer(link.getPeer()), null, null);
      }
      link.announce();
    }
  }

  Link getLink(int peer) {
    return links.get(peer < zone ? peer : peer - 1);
  }

  void onUpdate(NodeId sender, LinkUpdate update) {
    if (sender.zone() == zone || sender.zone() > links.size()) {
      return;
    }
    try {
      if (update.epochHeader() != null) {
        ledger.onPeerHeader(update.epochHeader());
      }
    } catch (VerificationException e) {
      LOG.warn("Dropped an update from {}: {}", sender, e.getMessage());
      return;
    }
    if (ledger.isRegistered(sender.zone())) {
      getLink(sender.zone()).onUpdate(sender, update);
    }
  }

  void onReleased(ProvenBlock block, Books books) {
    Map<Integer, DebitSegment> debits = block.extractDebitSegments();
    Map<Integer, CreditSegment> credits = block.extractCreditSegments();
    for (Link link : links) {
      link.onReleased(
          books.getPeer(link.getPeer()), debits.get(link.getPeer()), credits.get(link.getPeer()));
    }
  }

  List<Integer> listDownLinks() {
    return links.stream().filter(Link::isDown).map(Link::getPeer).toList();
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

  private Duration getOldestPendingAge() {
    return links.stream().map(Link::getPendingAge).max(Duration::compareTo).orElse(Duration.ZERO);
  }

  boolean hasArrivals() {
    return links.stream().anyMatch(link -> link.peekArrival() != null);
  }

  boolean hasConfirmations() {
    return links.stream().anyMatch(Link::hasConfirmations);
  }

  /** Moves segments to {@code round} until it has {@code maxTransfers} of each kind, or is full. */
  void takeSegments(Round round, int maxTransfers) {
    int arrivedCount = 0;
    int confirmedCount = 0;
    long byteCount = 0;
    firstLinkIndex = links.isEmpty() ? 0 : (firstLinkIndex + 1) % links.size();
    for (int i = 0; i < links.size(); i++) {
      Link link = links.get((firstLinkIndex + i) % links.size());
      DebitSegment debits;
      while (arrivedCount < maxTransfers
          && byteCount < SegmentSizes.BATCH_BYTES
          && (debits = link.peekArrival()) != null) {
        link.advanceArrival();
        arrivedCount += debits.transfers().size();
        byteCount += SegmentSizes.estimateBytes(debits);
        round.addArrival(link, debits);
      }
      CreditSegment credits;
      while (confirmedCount < maxTransfers
          && byteCount < SegmentSizes.BATCH_BYTES
          && (credits = link.pollConfirmation()) != null) {
        confirmedCount += credits.credits().size();
        byteCount += SegmentSizes.estimateBytes(credits);
        round.addConfirmation(link, credits);
      }
    }
  }
}
