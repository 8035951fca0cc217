package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.harness.SimulatedCluster;
import io.nereid.node.ClusterException;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each {@link Procedure} meets a fault at each of its steps. It finishes or refuses, and one repeat
 * after the fault finishes it. Every zone then pays, with its earlier payments intact.
 */
class ProcedureFaultsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long DEPOSIT = 1_000;

  /** A partition cuts one node off from all others, and from the operator. */
  enum Fault {
    /** All nodes and the command lose power, and the nodes start 2 s later. */
    KILL_ALL,
    PARTITION_LEDGER,
    PARTITION_LEADER,
    PARTITION_FOLLOWER,
    PARTITION_WATCHTOWER_0,
    PARTITION_WATCHTOWER_1,
    PARTITION_WATCHTOWER_2,
    PARTITION_WATCHTOWER_3
  }

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void finishesOrRefusesAndThenFinishes(Procedure.Kind kind) throws IOException {
    int stepCount = new Run(kind, Fault.KILL_ALL, -1).execute();
    assertThat(stepCount).isGreaterThanOrEqualTo(4);

    List<String> failures =
        IntStream.range(0, stepCount)
            .boxed()
            .flatMap(step -> listFaults(kind, step).map(fault -> Map.entry(fault, step)))
            .toList()
            .parallelStream()
            .flatMap(entry -> findFailure(kind, entry.getKey(), entry.getValue()).stream())
            .toList();

    assertThat(failures).isEmpty();
  }

  /** The partitioned node changes with the step, unless {@code nereid.allPartitions} is true. */
  private static Stream<Fault> listFaults(Procedure.Kind kind, int step) {
    Fault[] faults = Fault.values();
    return Boolean.getBoolean("nereid.allPartitions")
        ? Stream.of(faults)
        : Stream.of(Fault.KILL_ALL, faults[1 + (kind.ordinal() + step) % (faults.length - 1)]);
  }

  private Optional<String> findFailure(Procedure.Kind kind, Fault fault, int step) {
    try {
      assertThat(new Run(kind, fault, step).execute()).as("steps").isGreaterThan(step);
      return Optional.empty();
    } catch (IOException | RuntimeException | AssertionError e) {
      return Optional.of("%s at step %d: %s%n".formatted(fault, step, e));
    }
  }

  /** One network, on which {@code fault} begins at {@code faultStep}. */
  private final class Run {
    private final Simulation simulation = new Simulation(Long.getLong("nereid.seed", 1));
    private final Fault fault;
    private final int faultStep;
    private final SimulatedCluster cluster;
    private final SimulatedOperator operator;
    private final Procedure procedure;
    private final List<AsyncWallet> wallets;
    private final NodeId leader;
    private boolean isInjected;
    private int stepCount;

    Run(Procedure.Kind kind, Fault fault, int faultStep) throws IOException {
      this.fault = fault;
      this.faultStep = faultStep;
      cluster =
          new SimulatedCluster(
              simulation,
              SimulatedCluster.Options.ofZones(2)
                  .withWatchtowers(4)
                  .withGroupSize(kind.getGroupSize()));
      operator = new SimulatedOperator(cluster, directory.resolve(fault + "-" + faultStep));
      procedure = Procedure.create(kind, cluster, operator);
      wallets =
          List.of(
              SimulatedOperator.createWallet(cluster, 0),
              SimulatedOperator.createWallet(cluster, 1));
      cluster.deposit(wallets.getLast().getAddress(), DEPOSIT);
      assertPays(wallets.getLast(), wallets.getFirst(), 100);
      leader = cluster.waitForLeader(Procedure.ZONE);
    }

    /** Returns the number of steps that the first command has reached. */
    int execute() {
      procedure.prepare().run();
      boolean isFinished = tryCommand(this::injectFault);
      assertThat(isFinished || isInjected).as("finished without a fault").isTrue();
      simulation.runFor(Duration.ofSeconds(2));
      simulation.getNetwork().heal();
      operator.listPeers().forEach(operator::startNode);
      simulation.runFor(Duration.ofSeconds(5));
      operator.startCommand(_ -> {});
      if (!isFinished) {
        procedure.execute().run();
      }
      verifyNetwork();
      return stepCount;
    }

    private boolean tryCommand(IntConsumer stepListener) {
      try {
        operator.startCommand(stepListener);
        procedure.execute().run();
        return true;
      } catch (ClusterException | ApiException | CancellationException e) {
        if (!isInjected) {
          throw e;
        }
        return false;
      } finally {
        operator.killCommand();
      }
    }

    private void injectFault(int step) {
      stepCount++;
      if (step != faultStep) {
        return;
      }
      isInjected = true;
      switch (fault) {
        case KILL_ALL -> {
          operator.killCommand();
          operator.listPeers().forEach(node -> simulation.getHost(node).losePower());
        }
        case PARTITION_LEDGER -> isolateNode(NodeId.LEDGER);
        case PARTITION_LEADER -> isolateNode(leader);
        case PARTITION_FOLLOWER ->
            isolateNode(NodeId.ofReplica(Procedure.ZONE, (leader.index() + 1) % 3));
        default ->
            isolateNode(
                NodeId.ofWatchtower(fault.ordinal() - Fault.PARTITION_WATCHTOWER_0.ordinal()));
      }
    }

    private void isolateNode(NodeId node) {
      simulation.getNetwork().isolate(simulation.getHost(node));
    }

    private void verifyNetwork() {
      NetworkHealth health = operator.assessNetwork();
      Duration deadline = simulation.getElapsedTime().plus(TIMEOUT);
      while (!health.isHealthy() && simulation.getElapsedTime().compareTo(deadline) < 0) {
        health = operator.assessNetwork();
      }
      assertThat(health.problems()).isEmpty();
      assertThat(health.sealedZones()).isEmpty();
      assertPays(wallets.getFirst(), wallets.getLast(), 100);
      assertPays(wallets.getLast(), wallets.getFirst(), DEPOSIT);
      LedgerHead head = operator.await(() -> operator.getNetwork().getLedger().getHead(TIMEOUT));
      procedure.verify().accept(head);
    }

    private void assertPays(AsyncWallet payer, AsyncWallet payee, long amount) {
      Payment payment = new Payment(payee.getAddress(), amount, "payment of " + amount);
      PaymentResult result = cluster.await(payer.pay(payment, TIMEOUT));
      assertThat(result.status()).as("%s", result).isEqualTo(PaymentResult.Status.FINAL);
    }
  }
}
