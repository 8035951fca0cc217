package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Futures;
import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.testkit.check.probe.FinalReads;
import io.nereid.testkit.check.probe.ProbeContext;
import io.nereid.zone.leader.LinkUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Destroys a zone with the disks of all its watchtowers. Only evidence that survives can be paid
 * exactly, so the owners first store theirs, and the checker reads the zone's history. By then the
 * zone's books are old, and its links have transfers in flight in both directions.
 */
final class TotalLoss {
  private static final Duration MAX_STEP_DELAY = Duration.ofMillis(1_500);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration EVIDENCE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final RunContext context;
  private final Supervisor supervisor;
  private final Partitions partitions;
  private final Wallets wallets;
  private final TrafficObserver traffic;
  private final ProbeContext probes;
  private final int zone;
  private final List<Host> servers;
  private final List<Cancellable> outages = new ArrayList<>();

  private Duration deadline = Duration.ZERO;

  TotalLoss(
      RunContext context,
      Supervisor supervisor,
      Partitions partitions,
      Wallets wallets,
      TrafficObserver traffic,
      ProbeContext probes,
      int zone) {
    this.context = context;
    this.supervisor = supervisor;
    this.partitions = partitions;
    this.wallets = wallets;
    this.traffic = traffic;
    this.probes = probes;
    this.zone = zone;
    this.servers =
        Stream.concat(
                context.cluster().listReplicas(zone).stream(),
                context.cluster().listWatchtowers(zone).stream())
            .toList();
  }

  void start(Runnable onDone) {
    // The servers still read the ledger, which keeps the watchtowers' leases.
    outages.add(
        partitions.dropMessages(
            message ->
                isServer(message.source())
                    && message.decode(LedgerTopics.REQUESTS).orElse(null)
                        instanceof LedgerTopics.SubmitClaims));
    context.schedule(context.drawDuration(MAX_STEP_DELAY), () -> cutLinks(onDone));
  }

  private void cutLinks(Runnable onDone) {
    outages.add(
        partitions.dropMessages(
            message ->
                (isServer(message.source()) || isServer(message.destination()))
                    && isLinkTraffic(message)));
    context.schedule(
        context.drawDuration(MAX_STEP_DELAY.dividedBy(3)),
        () -> {
          wallets.suspendZone(zone);
          deadline = context.getSimulation().getElapsedTime().plus(EVIDENCE_TIMEOUT);
          collectEvidence(onDone);
        });
  }

  private boolean isServer(NodeId node) {
    return servers.stream().map(Host::getNodeId).anyMatch(node::equals);
  }

  private static boolean isLinkTraffic(SentMessage message) {
    return message.topicId() == LinkUpdate.TOPIC.id()
        || message
            .decode(QueryTopics.REQUESTS)
            .map(QueryTopics.Request::query)
            .filter(
                it ->
                    it instanceof QueryTopics.DebitSegments
                        || it instanceof QueryTopics.CreditSegments)
            .isPresent();
  }

  /** Repeats until the zone has signed no transfer that the evidence may lack. */
  private void collectEvidence(Runnable onDone) {
    // A pending state cannot be read while its recipient's zone is lost too.
    if (isSealed() || context.getSimulation().getElapsedTime().compareTo(deadline) > 0) {
      context.traceEvent("zone " + zone + " keeps its disks, since its evidence is incomplete");
      finish(onDone);
      return;
    }
    long transferHeight = traffic.getLastTransferHeight(zone);
    List<Address> channels =
        wallets.listChannels().stream().filter(it -> it.zone() == zone).toList();
    boolean isReleased =
        context.checker().beginRead(channels.getFirst()).blockHeight() >= transferHeight;
    CompletableFuture<Void> reads =
        CompletableFuture.allOf(
            new FinalReads(probes).readWholeChains(channels, ATTEMPT_TIMEOUT),
            wallets.storeEvidence(zone, ATTEMPT_TIMEOUT));
    // A wallet that crashes never answers.
    Futures.observe(
        probes.network().getLoop(),
        Futures.limitWait(probes.network().getLoop(), reads, ATTEMPT_TIMEOUT)
            .handle((_, _) -> true),
        _ -> {
          if (isReleased
              && reads.state() == Future.State.SUCCESS
              && traffic.getLastTransferHeight(zone) == transferHeight
              && servers.stream().noneMatch(supervisor::isHeld)) {
            destroyServers();
            finish(onDone);
          } else {
            context.schedule(RETRY_DELAY, () -> collectEvidence(onDone));
          }
        },
        _ -> {});
  }

  private void destroyServers() {
    context.traceEvent("zone " + zone + " and its watchtowers lose all their disks");
    context.coverage().increment("incident.history_loss");
    context.checker().recordLostHistory(zone);
    for (Host server : servers) {
      supervisor.tryHold(server);
      server.losePower();
      server.getDrive().wipe();
    }
    repeatExitsAfterSeal();
  }

  private void repeatExitsAfterSeal() {
    if (isSealed()) {
      context.schedule(context.drawDuration(MAX_STEP_DELAY), () -> wallets.repeatExits(zone));
    } else {
      context.schedule(RETRY_DELAY, this::repeatExitsAfterSeal);
    }
  }

  private boolean isSealed() {
    return context.isGaugeSet(context.getLedgerHost(), "nereid_ledger_zone_sealed", zone);
  }

  private void finish(Runnable onDone) {
    outages.forEach(Cancellable::cancel);
    wallets.exitZone(zone);
    onDone.run();
  }
}
