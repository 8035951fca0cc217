package io.nereid.ledger;

import static io.nereid.ledger.ClaimQueueTest.createAddress;
import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createGenesis;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.DepositBatch;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The default channel limit, at its full size. */
class OpenLimitsTest {
  private static final int DEPOSITS_PER_BLOCK =
      LedgerLimits.MAX_DEPOSIT_BATCHES_PER_BLOCK * DepositBatch.MAX_ITEMS;

  private final Contract contract = new Contract(createGenesis(2, WINDOW, 10_000_000));
  private final ClaimQueue queue =
      new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, WINDOW);
  private int depositCount;

  /** A replica's default heap is sized for 1,500,000 channels. */
  @Test
  void dustDepositsOpenNoMoreChannelsThanAReplicaHolds() {
    makeDeposits(160, index -> index);
    assertThat(contract.summarize().pool()).isLessThanOrEqualTo(Int128.of(1_500_000));
  }

  private void makeDeposits(int blockCount, IntUnaryOperator ownerOfDeposit) {
    for (int count = 0; count < blockCount * DEPOSITS_PER_BLOCK; count += DepositBatch.MAX_ITEMS) {
      List<Instruction.Deposit> items =
          IntStream.range(depositCount, depositCount + DepositBatch.MAX_ITEMS)
              .mapToObj(
                  index ->
                      new Instruction.Deposit(
                          new Hash(index, 0, 0, 0),
                          TREASURY.getPublicKey(),
                          createAddress(0, ownerOfDeposit.applyAsInt(index)),
                          1))
              .toList();
      depositCount += items.size();
      if (!queue.offer(new Instruction.Deposits(items)).equals(ClaimResult.QUEUED)) {
        return;
      }
      runBlocks(depositCount % DEPOSITS_PER_BLOCK == 0 ? 1 : 0);
    }
  }

  private void runBlocks(int count) {
    IntStream.range(0, count).forEach(_ -> contract.finishBlock(queue.fillBlock().windowsPaused()));
  }
}
