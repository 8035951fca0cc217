package io.nereid.testkit.chaos.fault;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.check.probe.DirectClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A funded channel outside the load, whose payments a scenario watches one by one. Calls block. */
final class DirectPayer {
  private final ChaosRun run;
  private final DirectClient client;
  private final Address channel;
  private long lastLatencyMillis;

  DirectPayer(ChaosRun run, int zone) {
    this.run = run;
    this.client = new DirectClient(run.getClients().getProbeContext());
    this.channel = run.getClients().addFundedChannel(zone, SigningKey.generate(run.getRandom()));
    callLeader(
        leader ->
            client
                .readView(leader, channel)
                .thenApply(view -> Optional.of(view).filter(it -> it.creditSequence() > 0)));
  }

  /** Pays an address that has no channel, and repeats that transfer until it has a verdict. */
  Outcome payNewChannel(int zone, long amount) {
    Address recipient = run.getClients().addChannel(zone, SigningKey.generate(run.getRandom()));
    ChannelView head =
        callLeader(leader -> client.readView(leader, channel).thenApply(Optional::of));
    Submission submission =
        run.getClients()
            .call(
                _ ->
                    CompletableFuture.completedFuture(client.signPayment(head, recipient, amount)));
    AtomicLong sendTime = new AtomicLong();
    return callLeader(
        leader -> {
          sendTime.compareAndSet(0, System.nanoTime());
          return client
              .submit(leader, submission)
              .thenApply(
                  outcome -> {
                    lastLatencyMillis = Waits.measureMillis(sendTime.get());
                    return Optional.of(outcome).filter(it -> !(it instanceof Outcome.Pending));
                  });
        });
  }

  /** Returns the time from the last payment's first submission to its verdict. */
  long getLastLatencyMillis() {
    return lastLatencyMillis;
  }

  /** Repeats {@code call} while it fails or yields nothing. */
  private <T> T callLeader(Function<NodeId, CompletableFuture<Optional<T>>> call) {
    List<T> results = new ArrayList<>();
    Waits.waitUntil(
        "an answer about " + channel,
        () -> {
          NodeId leader = run.getCluster().waitForLeader(channel.zone());
          run.getClients()
              .call(_ -> call.apply(leader).exceptionally(_ -> Optional.empty()))
              .ifPresent(results::add);
          return !results.isEmpty();
        });
    return results.getFirst();
  }
}
