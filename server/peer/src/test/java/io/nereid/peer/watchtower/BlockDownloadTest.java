package io.nereid.peer.watchtower;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Environment;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  private boolean isArriving;

  @BeforeEach
  void startNodes() {
    WATCHTOWERS.forEach(node -> simulation.addNode(Topologies.createNode(node), this::serve));
    replica =
        simulation.addNode(
            Topologies.createNode(NodeId.ofReplica(0, 0)),
            env ->
                dispatcher = new QueryDispatcher(env.loop(), wrapNetwork(env.network()), _ -> 0));
    simulation.runFor(Duration.ofSeconds(1));
  }

  /** 20 s is beyond the call's timeout. */
  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void asksOnceWhileTheAnswerIsArriving(int secondsPerAnswer) {
    answerDelays = _ -> Duration.ofSeconds(secondsPerAnswer);
    isArriving = true;

    assertThat(downloadBlocks()).isPresent();

    assertThat(answerCount).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 600", "true, 30000"})
  void failsOverFromASilentWatchtowerAndFromAnEndlessAnswer(boolean isEndless, int expectedMillis) {
    answerDelays = node -> node.index() == 0 ? Duration.ofHours(1) : Duration.ofMillis(10);
    isArriving = isEndless;
    long startNanos = replica.getLoop().nanoTime();

    assertThat(downloadBlocks()).isPresent();

    assertThat(Duration.ofNanos(replica.getLoop().nanoTime() - startNanos).toMillis())
        .isBetween((long) expectedMillis, expectedMillis + 700L);
  }

  /** The simulated network delivers whole messages, so this one adds their partial arrival. */
  private Network wrapNetwork(Network network) {
    return new Network() {
      @Override
      public NodeId getLocalNode() {
        return network.getLocalNode();
      }

      @Override
      public void sendBytes(NodeId destination, int topicId, byte[] payload) {
        network.sendBytes(destination, topicId, payload);
      }

      @Override
      public void subscribeBytes(int topicId, BiConsumer<NodeId, byte[]> receiver) {
        network.subscribeBytes(topicId, receiver);
      }

      @Override
      public boolean isReceivingFrom(NodeId peer) {
        return isArriving;
      }
    };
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
    simulation.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));
    return results.getFirst();
  }
}
