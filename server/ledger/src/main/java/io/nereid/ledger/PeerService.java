package io.nereid.ledger;

import io.nereid.ledger.contract.ContractReader;
import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.ledger.LedgerTopics.LinkTransfer;
import io.nereid.peer.ledger.LedgerTopics.Response;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.api.ExitPage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the {@link LedgerClient}s of zones and watchtowers. They retry what it drops, which is
 * every request while this copy does not lead.
 */
final class PeerService {
  private final EventLoop loop;
  private final Network network;
  private final SigningKey key;
  private final Chain chain;
  private final LedgerCopy copy;
  private final LeaderAnnouncer announcer;
  private final ClaimIntake intake;
  private final HoldRequests holdRequests = new HoldRequests();

  private final Topology topology;

  /** The monotonic time of each subscriber's last renewal. */
  private final Map<NodeId, Long> subscribers = new LinkedHashMap<>();

  /** The nodes whose newest header the log holds. No other node is sent a head or a block. */
  private final Set<NodeId> confirmedNodes = new HashSet<>();

  PeerService(
      Environment environment,
      Genesis genesis,
      Topology topology,
      SigningKey key,
      Chain chain,
      LedgerCopy copy) {
    this.loop = environment.loop();
    this.network = environment.network();
    this.key = key;
    this.chain = chain;

    this.intake = new ClaimIntake(environment, genesis, topology, chain, "node");
    this.topology = topology;
    this.copy = copy;
    this.announcer = new LeaderAnnouncer(environment, copy);
  }

  void start() {
    chain.addListener(this::pushHead);
    copy.addLeadershipListener(subscribers::clear);
    announcer.start();
    network.subscribe(LedgerTopics.REQUESTS, this::receiveRequest);
  }

  private void pushHead(LedgerHead head) {
    long now = loop.nanoTime();
    subscribers.values().removeIf(renewedAt -> now - renewedAt > LedgerLimits.SUBSCRIPTION_NANOS);
    byte[] payload = LedgerTopics.RESPONSES.codec().encode(new LedgerTopics.NewHead(head));
    for (NodeId subscriber : subscribers.keySet()) {
      network.sendBytes(subscriber, LedgerTopics.RESPONSES.id(), payload);
    }
  }

  private void receiveRequest(NodeId sender, LedgerTopics.Request request) {
    if (request instanceof LedgerTopics.Subscribe) {
      announcer.onSubscription(sender);
    }
    LedgerLeader leader = copy.getLeader();
    if (leader != null && !leader.isBacklogged()) {
      handleRequest(leader, sender, request);
    }
  }

  private void handleRequest(LedgerLeader leader, NodeId sender, LedgerTopics.Request request) {
    ContractReader reader = leader.getReader();
    switch (request) {
      case LedgerTopics.Subscribe subscribe -> subscribe(leader, sender, subscribe.known());
      case LedgerTopics.CheckHeader check ->
          chain
              .getRollbackGuard()
              .checkHeader(
                  leader,
                  check.header(),
                  () -> send(sender, new LedgerTopics.HeaderConfirmed(check)));
      case LedgerTopics.FetchBlocks fetch -> sendBlocks(sender, fetch);
      case LedgerTopics.FetchFreshHead(Hash nonce) ->
          leader.runWhenCommitted(() -> sendFreshHead(sender, nonce));
      case LedgerTopics.SubmitClaims submit -> submitClaims(leader, sender, submit);
      case LedgerTopics.StoreZoneBlocks store -> {
        if (isWatchtowerOfSealedZone(sender, store.zone())) {
          storeZoneBlocks(leader, sender, store);
        }
      }
      case LedgerTopics.FetchZoneBlocks fetch -> {
        if (isWatchtowerOfSealedZone(sender, fetch.zone())) {
          chain
              .getZoneBlocks()
              .tryReadBlocks(
                  fetch.zone(),
                  fetch.fromHeight(),
                  blocks -> send(sender, new LedgerTopics.ZoneBlocks(fetch, blocks)));
        }
      }
      case LedgerTopics.FetchExits fetch -> {
        if (hasZone(reader, fetch.zone())) {
          ExitPage page = reader.listExits(fetch.zone(), fetch.fromIndex(), fetch.limit());
          leader.runWhenCommitted(() -> send(sender, new LedgerTopics.Exits(fetch, page)));
        }
      }
      case LedgerTopics.LookUpReceiptHeights(long requestId, List<Address> channels) -> {
        if (channels.size() <= LedgerTopics.MAX_LOOKUP_ITEMS
            && channels.stream().allMatch(channel -> hasZone(reader, channel.zone()))) {
          List<Long> heights = channels.stream().map(reader::findMinReceiptHeight).toList();
          List<Long> sequences = channels.stream().map(reader::findOpenedSequence).toList();
          leader.runWhenCommitted(
              () -> send(sender, new LedgerTopics.ReceiptHeights(requestId, heights, sequences)));
        }
      }
      case LedgerTopics.LookUpDeliveries(long requestId, List<LinkTransfer> transfers) -> {
        if (transfers.size() <= LedgerTopics.MAX_LOOKUP_ITEMS) {
          List<Boolean> delivered = transfers.stream().map(it -> isDelivered(reader, it)).toList();
          leader.runWhenCommitted(
              () -> send(sender, new LedgerTopics.Deliveries(requestId, delivered)));
        }
      }
      case LedgerTopics.HoldExits hold -> {
        if (sender.role() == NodeId.Role.WATCHTOWER
            && hasZone(reader, hold.zone())
            && hasZone(reader, hold.watchtowerZone())) {
          leader.getQueue().requestHolds(hold.zone(), holdRequests.selectExits(sender, hold));
        }
      }
      case LedgerTopics.FetchCursors fetch -> {
        if (hasZone(reader, fetch.zone())) {
          CursorView cursors = reader.getCursors(fetch.zone());
          leader.runWhenCommitted(() -> send(sender, new LedgerTopics.Cursors(fetch, cursors)));
        }
      }
    }
  }

  private void storeZoneBlocks(
      LedgerLeader leader, NodeId sender, LedgerTopics.StoreZoneBlocks request) {
    var addition = new ZoneBlockStore.Addition(request.zone(), request.blocks());
    leader.addZoneBlocks(addition);
    leader.runWhenCommitted(
        () -> {
          if (chain.getZoneBlocks().containsAll(addition)) {
            send(sender, new LedgerTopics.ZoneBlocksStored(request.nonce()));
          }
        });
  }

  private static boolean isDelivered(ContractReader reader, LinkTransfer transfer) {
    return hasZone(reader, transfer.senderZone())
        && hasZone(reader, transfer.recipientZone())
        && reader.isDelivered(
            transfer.id(),
            transfer.senderZone(),
            transfer.recipientZone(),
            transfer.linkSequence());
  }

  private static boolean hasZone(ContractReader reader, int zone) {
    return zone >= 0 && zone < reader.getZoneCount();
  }

  /** Blocks hold channels' totals, which only the zone's own watchtowers may read. */
  private boolean isWatchtowerOfSealedZone(NodeId sender, int zone) {
    LedgerHead head = chain.getHead();
    return head != null
        && zone >= 0
        && head.isSealed(zone)
        && topology.getWatchtowers(zone).contains(sender);
  }

  private void subscribe(LedgerLeader leader, NodeId sender, @Nullable SignedLedgerHeader known) {
    if (known == null || confirmedNodes.contains(sender)) {
      addSubscriber(sender, known == null ? 0 : known.header().height());
    } else {
      chain
          .getRollbackGuard()
          .checkHeader(leader, known, () -> addSubscriber(sender, known.header().height()));
    }
  }

  private void addSubscriber(NodeId sender, long knownHeight) {
    confirmedNodes.add(sender);
    subscribers.put(sender, loop.nanoTime());
    LedgerHead head = chain.getHead();
    if (head != null && head.getHeight() > knownHeight) {
      send(sender, new LedgerTopics.NewHead(head));
    }
  }

  private void sendBlocks(NodeId sender, LedgerTopics.FetchBlocks fetch) {
    if (confirmedNodes.contains(sender)
        && fetch.fromHeight() > 0
        && fetch.fromHeight() <= chain.getHeight()) {
      chain.tryReadBlocks(
          fetch.fromHeight(),
          fetch.maxCount(),
          blocks -> send(sender, new LedgerTopics.Blocks(fetch, blocks)));
    }
  }

  private void sendFreshHead(NodeId sender, Hash nonce) {
    LedgerHead head = chain.getHead();
    if (head != null && confirmedNodes.contains(sender)) {
      LedgerTopics.Freshness freshness =
          new LedgerTopics.Freshness(nonce, head.signedHeader().header());
      send(
          sender,
          new LedgerTopics.FreshHead(nonce, head, key.sign(Domain.LEDGER_FRESHNESS, freshness)));
    }
  }

  private void submitClaims(LedgerLeader leader, NodeId sender, LedgerTopics.SubmitClaims submit) {
    int claimCount = submit.claims().size();
    if (claimCount > ClaimBatchFormat.MAX_CLAIMS) {
      return;
    }
    Consumer<List<ClaimResult>> respond =
        results -> send(sender, new LedgerTopics.ClaimResults(submit.requestId(), results));
    if (intake.tryAdmit(leader)) {
      intake.submit(
          leader,
          submit.claims(),
          sender.role() == NodeId.Role.WATCHTOWER,
          results -> leader.runWhenCommitted(() -> respond.accept(results)));
    } else {
      ClaimResult full =
          new ClaimResult(ClaimResult.Status.QUEUE_FULL, "too many claims await verification");
      respond.accept(Collections.nCopies(claimCount, full));
    }
  }

  private void send(NodeId destination, Response response) {
    network.send(destination, LedgerTopics.RESPONSES, response);
  }
}
