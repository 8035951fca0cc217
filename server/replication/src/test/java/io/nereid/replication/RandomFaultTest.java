package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.Environment;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs {@link FaultSchedule}. {@code -Dseeds=50000} runs more seeds. */
class RandomFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("seeds", 300);

  @Test
  void keepsEveryAppliedCommandAndResumesAfterHealing() {
    assertThat(listFailures(UnaryOperator.identity())).isEmpty();
  }

  @Test
  void losesCommandsWithoutTheStartupGuard() {
    assertThat(listFailures(RandomFaultTest::disableGuard))
        .anyMatch(failure -> failure.contains("replicas diverged"));
  }

  @Test
  void replaysASeed() {
    assertThat(FaultSchedule.run(7, UnaryOperator.identity()))
        .isEqualTo(FaultSchedule.run(7, UnaryOperator.identity()));
  }

  private static List<String> listFailures(UnaryOperator<Environment> decorator) {
    List<String> failures =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> findFailure(seed, decorator))
            .flatMap(Optional::stream)
            .toList();
    System.out.printf("%d of %d seeds failed%n", failures.size(), SEED_COUNT);
    return failures;
  }

  private static Optional<String> findFailure(long seed, UnaryOperator<Environment> decorator) {
    try {
      FaultSchedule.run(seed, decorator);
      return Optional.empty();
    } catch (AssertionError failure) {
      Throwable cause = failure;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      return Optional.of("seed " + seed + ": " + cause + " at " + cause.getStackTrace()[0]);
    }
  }

  /** Empties every probe reply, so that a restarted replica trusts its own disk. */
  private static Environment disableGuard(Environment env) {
    Network network =
        new Network() {
          @Override
          public NodeId getLocalNode() {
            return env.network().getLocalNode();
          }

          @Override
          public void sendBytes(NodeId destination, int topicId, byte[] payload) {
            PeerSessions.Packet packet = PeerSessions.TOPIC.codec().decode(payload);
            if (packet.message() instanceof Message.ProbeReply reply) {
              var empty = new Message.ProbeReply(0, LogPosition.START, 1, reply.timeMillis(), null);
              packet = new PeerSessions.Packet(packet.logHash(), packet.numbers(), empty);
            }
            env.network().send(destination, PeerSessions.TOPIC, packet);
          }

          @Override
          public void subscribeBytes(int topicId, BiConsumer<NodeId, byte[]> receiver) {
            env.network().subscribeBytes(topicId, receiver);
          }
        };
    return new Environment(env.loop(), network, env.disk(), env.router(), env.metrics());
  }
}
