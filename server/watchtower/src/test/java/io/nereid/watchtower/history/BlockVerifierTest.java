package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.block.BlockVerifier;
import io.nereid.watchtower.block.DecodedBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Verifying one block of about 60 KB takes 1 ms of the loop's clock. */
class BlockVerifierTest {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final int BLOCK_COUNT = 200;

  private long nowNanos;
  private long nanosAfterNextReading;
  private int computeCount;

  private final EventLoop loop =
      new EventLoop() {
        @Override
        public long nanoTime() {
          long reading = nowNanos;
          nowNanos += nanosAfterNextReading;
          nanosAfterNextReading = 0;
          return reading;
        }

        @Override
        public void execute(Runnable task) {
          task.run();
        }

        @Override
        public <T> void compute(Supplier<T> work, Consumer<T> callback) {
          computeCount++;
          callback.accept(work.get());
        }

        @Override
        public int getWorkerCount() {
          return 1;
        }

        @Override
        public long currentTimeMillis() {
          throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator getRandom() {
          throw new UnsupportedOperationException();
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
          throw new UnsupportedOperationException();
        }

        @Override
        public void runBlocking(Runnable work, Runnable callback) {
          throw new UnsupportedOperationException();
        }
      };

  @ParameterizedTest
  @CsvSource({"5, 0, 0", "2, 90, 100", "1, 140, 150"})
  void loopVerifiesForAtMostAQuarterOfItsTime(
      int intervalMillis, int minComputeCount, int maxComputeCount) {
    StoreFixture fixture = new StoreFixture(1);
    byte[] payload =
        BlockReleaser.encodeBlock(fixture.zones.getFirst().signPayments(150).getBlock());
    BlockVerifier verifier = new BlockVerifier(loop, fixture.zones.size());
    List<DecodedBlock> blocks = new ArrayList<>();

    for (int i = 0; i < BLOCK_COUNT; i++) {
      nowNanos = MILLISECOND_NANOS * i * intervalMillis;
      nanosAfterNextReading = MILLISECOND_NANOS;
      verifier.verify(payload, fixture.zoneKeys.getFirst().getPublicKey(), blocks::add);
    }

    assertThat(blocks).hasSize(BLOCK_COUNT).doesNotContainNull();
    assertThat(computeCount).isBetween(minComputeCount, maxComputeCount);
  }
}
