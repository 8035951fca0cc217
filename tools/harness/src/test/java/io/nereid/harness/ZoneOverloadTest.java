package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A zone that is offered more than it releases. */
class ZoneOverloadTest {
  private static final int MAX_UNRELEASED = 2_048;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(1));

  @Test
  void holdsABoundedNumberOfUnreleasedPaymentsAndRecoversWithItsWatchtowers() {
    List<Account> recipients =
        Stream.generate(() -> new Account(cluster, 0, 0)).limit(200).toList();
    List<Account> cycle = IntStream.range(0, 800).mapToObj(it -> recipients.get(it % 200)).toList();
    List<Account> payers = Stream.generate(() -> new Account(cluster, 0, 1_000)).limit(4).toList();
    List<List<Submission>> batches = payers.stream().map(it -> it.signPipeline(cycle, 1)).toList();
    Account first = payers.getFirst();
    NodeId leader = cluster.waitForLeader(0);
    cluster.listWatchtowers(0).forEach(Host::pause);

    List<CompletableFuture<List<Outcome>>> responses = new ArrayList<>();
    for (List<Submission> batch : batches.subList(0, 3)) {
      responses.add(first.sendBatch(leader, batch));
      simulation.runFor(Duration.ofMillis(50));
    }
    CompletableFuture<?> refusal = first.send(leader, batches.getLast().getFirst());
    simulation.runFor(Duration.ofMillis(250));
    assertThat(refusal).as("a refusal while no retry would fit").isNotDone();
    cluster.listWatchtowers(0).forEach(Host::resume);
    simulation.runFor(Duration.ofMillis(300));

    assertThat(refusal).isDone();
    List<Outcome> outcomes = responses.stream().flatMap(it -> cluster.await(it).stream()).toList();
    assertThat(outcomes.subList(0, MAX_UNRELEASED)).hasOnlyElementsOfType(Outcome.Final.class);
    assertThat(outcomes.subList(MAX_UNRELEASED, outcomes.size()))
        .map(ZoneOverloadTest::getErrorCode)
        .containsExactlyElementsOf(Collections.nCopies(352, ErrorCode.OVERLOADED));

    // A gap in a pipeline is put down to the overload only while that is recent.
    List<Submission> afterGap = batches.getLast().subList(1, 2);
    assertThat(cluster.await(first.sendBatch(leader, afterGap)))
        .map(ZoneOverloadTest::getErrorCode)
        .containsExactly(ErrorCode.OVERLOADED);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.await(first.sendBatch(leader, afterGap)))
        .map(ZoneOverloadTest::getErrorCode)
        .containsExactly(ErrorCode.UNKNOWN_PRIOR_STATE);
    assertThat(cluster.await(first.sendBatch(leader, batches.getLast())))
        .hasOnlyElementsOfType(Outcome.Final.class);
  }

  private static ErrorCode getErrorCode(Outcome outcome) {
    if (outcome instanceof Outcome.Failed(ApiError error)) {
      return error.code();
    }
    throw new AssertionError("expected a failure, but got " + outcome);
  }
}
