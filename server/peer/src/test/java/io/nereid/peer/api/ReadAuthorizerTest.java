package io.nereid.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadAuthorizerTest {
  private final Simulation simulation = new Simulation(1);
  private final ReadAuthorizer authorizer =
      new ReadAuthorizer(simulation.addClient("node", _ -> {}).getLoop());
  private final List<Duration> completionTimes = new ArrayList<>();

  @Test
  void consecutiveChecksOfOneClientWaitForNoBatch() {
    for (int count = 1; count <= 20; count++) {
      startCheck();
      simulation.runFor(Duration.ofMillis(3));
      assertThat(completionTimes).hasSize(count);
    }
  }

  @Test
  void threeThousandChecksASecondShareAHundredBatches() {
    for (int index = 0; index < 3_000; index++) {
      startCheck();
      simulation.runFor(Duration.ofSeconds(1).dividedBy(3_000));
    }
    simulation.runFor(Duration.ofMillis(11));

    assertThat(completionTimes).hasSize(3_000);
    assertThat(new HashSet<>(completionTimes)).hasSizeBetween(100, 105);
  }

  private void startCheck() {
    authorizer.verifyRequest(
        _ -> {},
        ApiError.of(ErrorCode.UNAUTHORIZED, "invalid"),
        new Reply<>() {
          @Override
          public void succeed(Boolean isValid) {
            completionTimes.add(simulation.getElapsedTime());
          }

          @Override
          public void fail(ApiError error) {
            throw new AssertionError(error.message());
          }
        });
  }
}
