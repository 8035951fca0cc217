package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.InlineLoop;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class VerifierTest {
  private final Simulation simulation = new Simulation(1);
  private final List<Runnable> stalledWork = new ArrayList<>();
  private final Verifier verifier =
      new Verifier(
          new InlineLoop(simulation.addClient("leader", _ -> {}).getLoop()) {
            @Override
            public <T> void compute(Supplier<T> work, Consumer<T> callback) {
              stalledWork.add(() -> callback.accept(work.get()));
            }
          });
  private int verifiedRoundCount;

  @Test
  void repeatsTheSmallTaskOfAStalledWorkerAndIgnoresItsLateResult() {
    Verifier.Check valid = verifier.addCheck(31, _ -> {});
    Verifier.Check invalid =
        verifier.addCheck(
            1,
            _ -> {
              throw new VerificationException("forged");
            });
    verifier.verifyFullBatches();
    verifier.verify(() -> verifiedRoundCount++);
    assertThat(verifiedRoundCount).isZero();

    simulation.runFor(Duration.ofMillis(3));
    assertThat(verifiedRoundCount).isEqualTo(1);

    verifier.addCheck(100, _ -> {});
    verifier.verify(() -> verifiedRoundCount++);
    stalledWork.getFirst().run();
    assertThat(verifiedRoundCount).isEqualTo(1);
    assertThat(valid.isValid()).isTrue();
    assertThat(invalid.isValid()).isFalse();
  }

  @Test
  void waitsForTheWorkerOfALargeTask() {
    Verifier.Check check = verifier.addCheck(100, _ -> {});
    verifier.verify(() -> verifiedRoundCount++);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(verifiedRoundCount).isZero();

    stalledWork.forEach(Runnable::run);
    assertThat(verifiedRoundCount).isEqualTo(1);
    assertThat(check.isValid()).isTrue();
  }
}
