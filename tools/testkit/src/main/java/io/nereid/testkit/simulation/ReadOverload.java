package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.testkit.check.probe.DirectClient;
import io.nereid.testkit.check.probe.ProbeContext;
import io.nereid.zone.leader.LinkUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Asks every watchtower for more history than its slow storage can read, while links lose their
 * segments. A payment between zones then completes only through a read in that overload.
 */
record ReadOverload(
    RunContext context, Partitions partitions, ProbeContext probes, Wallets wallets) {
  private static final Duration READ_LATENCY = Duration.ofMillis(40);

  /** A watchtower's four threads make 100 disk reads a second, and a page needs several. */
  private static final Duration REQUEST_PERIOD = Duration.ofMillis(10);

  private static final Duration RETRY_DELAY = Duration.ofMillis(300);
  private static final Duration FILL_TIME = Duration.ofSeconds(2);

  private static final Duration PROGRESS_BOUND = Duration.ofSeconds(30);

  /**
   * P4: a transfer that is submitted while the queues are full gets its verdict. Wallets are not
   * used, since this flood takes the turns of their own channels.
   */
  void checkProgress() {
    context.traceEvent("the read overload begins");
    List<Cancellable> faults = new ArrayList<>();
    faults.add(
        partitions.dropMessages(
            message ->
                message.decode(LinkUpdate.TOPIC).filter(LinkUpdate::hasSegments).isPresent()));
    for (NodeId watchtower : context.cluster().getTopology().listNames(NodeId.Role.WATCHTOWER)) {
      faults.add(overloadWatchtower(watchtower));
    }
    context.getSimulation().runFor(FILL_TIME);
    List<Address> live =
        wallets.listChannels().stream().filter(it -> !wallets.isExiting(it.zone())).toList();
    List<CompletableFuture<Outcome>> verdicts = new ArrayList<>();
    for (Address sender : live) {
      live.stream()
          .filter(it -> it.zone() != sender.zone())
          .findFirst()
          .ifPresent(recipient -> verdicts.add(pay(sender, recipient)));
    }
    if (!context
        .getSimulation()
        .tryRunUntil(() -> verdicts.stream().allMatch(Future::isDone), PROGRESS_BOUND)) {
      context.reportViolation("P4", "OverloadProgress", "a transfer is still pending after 30 s");
    } else {
      verdicts.forEach(
          it ->
              context
                  .coverage()
                  .add("overload.payments", it.join() instanceof Outcome.Final ? 1 : 0));
    }
    faults.forEach(Cancellable::cancel);
    context.traceEvent("the read overload has ended");
  }

  private CompletableFuture<Outcome> pay(Address sender, Address recipient) {
    ServerGroup replicas = probes.network().getZone(sender.zone()).getReplicas();
    Duration timeout = PROGRESS_BOUND.multipliedBy(2);
    return probes
        .network()
        .createReader(ReadCredentials.ofOwner(sender.zone(), wallets.getKey(sender)), replicas)
        .getView(timeout)
        .thenApply(view -> new DirectClient(probes).signPayment(view, recipient, 1))
        .thenCompose(
            submission ->
                Futures.repeatUntilPresent(
                    probes.network().getLoop(),
                    () ->
                        replicas
                            .postJson("/v1/transfers", submission, Outcome.class, timeout)
                            .thenCompose(this::awaitRetryIfPending)));
  }

  private CompletableFuture<Optional<Outcome>> awaitRetryIfPending(Outcome outcome) {
    return outcome instanceof Outcome.Pending
        ? Futures.delay(probes.network().getLoop(), RETRY_DELAY).thenApply(_ -> Optional.empty())
        : CompletableFuture.completedFuture(Optional.of(outcome));
  }

  private Cancellable overloadWatchtower(NodeId watchtower) {
    DirectClient client = new DirectClient(probes);
    List<Integer> zones = context.cluster().getTopology().listAssignedZones(watchtower);
    List<HttpRequest> pages =
        wallets.listChannels().stream()
            .filter(channel -> zones.contains(channel.zone()))
            .map(
                channel ->
                    client.createRead(
                        channel, "/credits", Map.of("limit", "2", "consistency", "stale")))
            .toList();
    if (pages.isEmpty()) {
      return () -> {};
    }
    SimulatedDrive drive = context.getSimulation().getHost(watchtower).getDrive();
    drive.setReadLatency(READ_LATENCY);
    EventLoop loop = probes.network().getLoop();
    Cancellable requests =
        loop.scheduleRepeating(
            REQUEST_PERIOD,
            () ->
                Futures.observe(
                    loop,
                    client.tryRead(watchtower, context.drawElement(pages)),
                    isServed ->
                        context
                            .coverage()
                            .increment(
                                isServed ? "overload.pages_served" : "overload.pages_refused"),
                    _ -> {}));
    return () -> {
      requests.cancel();
      drive.setReadLatency(SimulatedDrive.DEFAULT_READ_LATENCY);
    };
  }
}
