package io.nereid.peer.watchtower;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Environment;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Downloads of blocks from three watchtowers whose answers take a given time. */
class BlockDownloadTest {
  private static final List<NodeId> WATCHTOWERS =
      IntStream.range(0, 3).mapToObj(NodeId::ofWatchtower).toList();

  private final Simulation simulation = new Simulation(1);
  private Function<NodeId, Duration> answerDelays;
  private QueryDispatcher dispatcher;
  private Host replica;
  private int answerCount;

  @BeforeEach
  void startNodes() {
    WATCHTOWERS.forEach(node -> simulation.addNode(Topologies.createNode(node), this::serve));
    replica =
        simulation.addNode(
            Topologies.createNode(NodeId.ofReplica(0, 0)),
            env -> dispatcher = new QueryDispatcher(env.loop(), env.network()));
    simulation.runFor(Duration.ofSeconds(1));
  }

  /** 7 s is beyond the first download's deadline. */
  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void fetchesEachAnswerOnceOverASlowLink(int secondsPerAnswer) {
    answerDelays = _ -> Duration.ofSeconds(secondsPerAnswer);
    downloadBlocks();
    simulation.runFor(Duration.ofSeconds(2));
    answerCount = 0;

    for (int i = 0; i < 5; i++) {
      assertThat(downloadBlocks()).isPresent();
    }

    assertThat(answerCount).isEqualTo(5);
  }

  @Test
  void keepsFailingOverQuicklyFromASlowWatchtower() {
    answerDelays = node -> Duration.ofMillis(node.index() == 0 ? 3_000 : 10);
    for (int i = 0; i < 3; i++) {
      long startNanos = replica.getLoop().nanoTime();

      assertThat(downloadBlocks()).isPresent();

      assertThat(Duration.ofNanos(replica.getLoop().nanoTime() - startNanos))
          .isBetween(Duration.ofMillis(600), Duration.ofMillis(700));
      simulation.runFor(Duration.ofSeconds(10));
    }
  }

  private void serve(Environment env) {
    env.network()
        .subscribe(
            QueryTopics.REQUESTS,
            (sender, request) -> {
              answerCount++;
              var response =
                  new QueryTopics.Response(request.requestId(), new Bytes(new byte[1 << 20]));
              env.loop()
                  .schedule(
                      answerDelays.apply(env.network().getLocalNode()),
                      () -> env.network().send(sender, QueryTopics.RESPONSES, response));
            });
  }

  private Optional<byte[]> downloadBlocks() {
    List<Optional<byte[]>> results = new ArrayList<>();
    replica
        .getLoop()
        .execute(
            () ->
                dispatcher.send(
                    WATCHTOWERS,
                    0,
                    new QueryTopics.Blocks(1),
                    ReadPriority.SETTLEMENT,
                    Function.identity(),
                    WatchtowerClient.BULK_TIMEOUT,
                    body -> results.add(Optional.ofNullable(body))));
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(30));
    return results.getFirst();
  }
}
