package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DelayedRejectionsTest {
  private final List<Integer> rejectedIndexes = new ArrayList<>();
  private boolean canAcceptRetries;
  private final DelayedRejections rejections = new DelayedRejections(() -> canAcceptRetries);

  @Test
  void failsAllInOrderAtTheFirstTickAtWhichRetriesFit() {
    IntStream.range(0, 3).forEach(this::reject);
    runTicks(3);
    assertThat(rejectedIndexes).isEmpty();

    canAcceptRetries = true;
    runTicks(1);

    assertThat(rejectedIndexes).containsExactly(0, 1, 2);
    assertThat(rejections.size()).isZero();
  }

  @Test
  void withholdsEachGroupForTenTicksAtMost() {
    for (int index = 0; index < 2; index++) {
      runTicks(7); // Ticks without a request do not count.
      reject(index);
      runTicks(9);
      assertThat(rejectedIndexes).hasSize(index);
      runTicks(1);
      assertThat(rejectedIndexes).hasSize(index + 1);
    }
  }

  @Test
  void answersAtOnceBeyondItsBound() {
    IntStream.rangeClosed(0, 65_536).forEach(this::reject);

    assertThat(rejectedIndexes).containsExactly(65_536);
    assertThat(rejections.size()).isEqualTo(65_536);
  }

  private void runTicks(int count) {
    IntStream.range(0, count).forEach(_ -> rejections.tick());
  }

  private void reject(int index) {
    rejections.reject(
        new Reply<Void>() {
          @Override
          public void succeed(Void result) {
            throw new AssertionError("request " + index + " succeeded");
          }

          @Override
          public void fail(ApiError error) {
            assertThat(error.code()).isEqualTo(ErrorCode.OVERLOADED);
            rejectedIndexes.add(index);
          }
        });
  }
}
