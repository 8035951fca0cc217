package io.nereid.ledger;

import static io.nereid.ledger.ClaimQueueTest.createAddress;
import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deposits to a zone whose limit is 100 channels, with a reserve of 10. */
class DepositLimitTest {
  private static final long MINIMUM_WITHDRAWAL = 5;

  private final Contract contract = new Contract(createGenesis());
  private final ClaimQueue queue =
      new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, WINDOW);
  private int depositCount;

  @BeforeEach
  void fillZone() {
    queue.setMaxChannels(100);
    assertThat(queue.offer(createBatch(0, 100, 1))).isEqualTo(ClaimResult.QUEUED);
    finishBlock();
  }

  @Test
  void onlyDustToANewChannelOfTheFullZoneIsRejected() {
    ClaimResult result = queue.offer(createDeposit(0, 100, MINIMUM_WITHDRAWAL - 1));
    assertThat(result.status()).isEqualTo(ClaimResult.Status.REJECTED);
    assertThat(result.message())
        .contains("amount is 4, expected at least 5", "max_channels of 100");

    assertThat(queue.offer(createDeposit(0, 99, 1))).isEqualTo(ClaimResult.QUEUED);
    assertThat(queue.offer(createDeposit(1, 100, 1))).isEqualTo(ClaimResult.QUEUED);
    assertThat(queue.offer(createDeposit(0, 100, MINIMUM_WITHDRAWAL)))
        .isEqualTo(ClaimResult.QUEUED);
    finishBlock();
    assertThat(contract.summarize().pool()).isEqualTo(Int128.of(107));
  }

  @Test
  void queuedDepositsDoNotExceedTheReserveUntilTheLimitIsRaised() {
    Instruction first = createBatch(100, 110, MINIMUM_WITHDRAWAL);
    Instruction second = createBatch(110, 120, MINIMUM_WITHDRAWAL);
    assertThat(queue.offer(first)).isEqualTo(ClaimResult.QUEUED);
    assertThat(queue.offer(second)).isEqualTo(ClaimResult.QUEUED);
    finishBlock();

    assertThat(contract.summarize().pool()).isEqualTo(Int128.of(150));
    assertThat(queue.offer(first)).isEqualTo(ClaimResult.DONE);
    assertThat(queue.offer(second).status()).isEqualTo(ClaimResult.Status.REJECTED);

    queue.setMaxChannels(200);
    assertThat(queue.offer(second)).isEqualTo(ClaimResult.QUEUED);
    finishBlock();
    assertThat(contract.summarize().pool()).isEqualTo(Int128.of(200));
  }

  private Instruction createBatch(int firstOwner, int endOwner, long amount) {
    return new Instruction.Deposits(
        IntStream.range(firstOwner, endOwner)
            .mapToObj(it -> createDeposit(0, it, amount))
            .toList());
  }

  private Instruction.Deposit createDeposit(int zone, int owner, long amount) {
    return new Instruction.Deposit(
        new Hash(depositCount++, 0, 0, 0),
        TREASURY.getPublicKey(),
        createAddress(zone, owner),
        amount);
  }

  private void finishBlock() {
    contract.finishBlock(queue.fillBlock().windowsPaused());
  }

  private static Genesis createGenesis() {
    Genesis it = LedgerFixture.createGenesis(2, WINDOW, 10_000);
    return new Genesis(
        it.version(),
        it.name(),
        it.currency(),
        it.ledgerKey(),
        it.operatorKey(),
        it.blockIntervalMillis(),
        it.challengeWindow(),
        MINIMUM_WITHDRAWAL,
        it.zones(),
        it.accounts());
  }
}
