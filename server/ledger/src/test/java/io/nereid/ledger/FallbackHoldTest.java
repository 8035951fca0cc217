package io.nereid.ledger;

import static io.nereid.ledger.ClaimQueueTest.createAddress;
import static io.nereid.ledger.ClaimQueueTest.createDispute;
import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createGenesis;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Provenance;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In the fallback, a challenge that must wait delays its own exit and no other. */
class FallbackHoldTest {
  private static final int FIRST_FLOODER = 10;

  private final Contract contract = new Contract(createGenesis(2, WINDOW));
  private final ClaimQueue queue =
      new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, WINDOW);
  private int round;

  @Test
  void challengesOfOtherExitsDelayNoPayoutInTheFallback() {
    queue.offer(new Instruction.RetireKey(0, 0));
    runBlocks(2 * WINDOW + 1);
    queue.offer(createDispute(0, 0, true, 0, 500));
    IntStream.rangeClosed(1, 199).forEach(it -> queue.offer(createDispute(0, it, true, 0, 999)));
    runBlocks(1);
    queue.offer(createDispute(0, 200, true, 0, 999));
    runBlocks(1);
    for (int block = 1; block <= 2 * WINDOW; block++) {
      for (int owner = 1; owner <= 200; owner++) {
        queue.offer(createDispute(0, owner, false, block, 999));
      }
      runBlocks(1);
    }
    assertThat(new ContractReader(contract).findExit(createAddress(0, 0)))
        .extracting(exit -> exit.blocksUntilDue())
        .isEqualTo(0L);
  }

  @Test
  void repeatedChallengeBehindAFloodHoldsOnlyItsOwnExit() {
    // One pass over the flood takes longer than a window.
    int floodCount = (WINDOW + 10) * Genesis.CLAIMS_PER_BLOCK;
    prepareExits(floodCount);
    runFlood(floodCount, WINDOW - 3);
    assertThat(queue.offer(createDispute(0, 1, false, 450, 500))).isEqualTo(ClaimResult.QUEUED);
    runFlood(floodCount, 3);
    assertThat(getExit(0).paidTotal()).isEqualTo(Int128.of(500));
    assertThat(getExit(1).phase()).isEqualTo(ExitView.Phase.CHALLENGE_WINDOW);

    runFlood(floodCount, 3 * WINDOW);
    assertThat(getExit(1).paidTotal()).isEqualTo(Int128.of(50));
  }

  @Test
  void challengeThatAFullLaneRefusesHoldsItsExit() {
    prepareExits(0);
    runBlocks(WINDOW - 2);
    IntStream.range(0, 4_096).forEach(index -> queue.offer(createPayment(1_000 + index, 0)));
    Instruction challenge = createPayment(2, 400);
    assertThat(queue.offer(challenge).status()).isEqualTo(ClaimResult.Status.QUEUE_FULL);
    runBlocks(WINDOW / 2);
    assertThat(getExit(0).paidTotal()).isEqualTo(Int128.of(500));

    assertThat(queue.offer(challenge)).isEqualTo(ClaimResult.QUEUED);
    runBlocks(2 * WINDOW);
    assertThat(getExit(1).paidTotal()).isEqualTo(Int128.of(99));
  }

  @Test
  void watchtowersChallengePrecedesAFlood() {
    prepareExits(2_000);
    runFlood(2_000, 2);
    queue.offer(createDispute(0, 1, false, 450, 500), true);
    runFlood(2_000, 1);
    assertThat(getExit(1).balance()).isEqualTo(Int128.of(50));
  }

  /** The fixture restores a replica from a snapshot at every block. */
  @Test
  void watchtowersRequestsHoldAnExitForAtMostAFallbackWindowAndOneMoreWindow() {
    LedgerFixture ledger = new LedgerFixture(3 * WINDOW, (_, _) -> List.of());
    ModelZone zone = ledger.zones.getFirst();
    ledger.fund(zone, ALICE, 100);
    ledger.include(ledger.signExit(zone, ALICE, null, null));
    ledger.runUntilSealed(zone);
    BitSet indices = BitSet.valueOf(new long[] {-1});
    for (int block = 0; block <= 7 * WINDOW; block++) {
      if (block == 6 * WINDOW) {
        assertThat(ledger.getBalance(ALICE)).isZero();
      }
      ledger.queue.requestHolds(zone.index, indices);
      ledger.runBlocks(1);
    }
    assertThat(ledger.getBalance(ALICE)).isEqualTo(100);
  }

  /** Exit 0 is honest. Exit 1 and those of the flood have had their first challenges. */
  private void prepareExits(int floodCount) {
    contract.tryApply(new Instruction.RetireKey(0, 0));
    runBlocks(2 * WINDOW + 1);
    List<Integer> staleOwners =
        IntStream.concat(
                IntStream.of(1), IntStream.range(FIRST_FLOODER, FIRST_FLOODER + floodCount))
            .boxed()
            .toList();
    contract.tryApply(createDispute(0, 0, true, 0, 500));
    staleOwners.forEach(owner -> contract.tryApply(createDispute(0, owner, true, 0, 500)));
    runBlocks(1);
    staleOwners.forEach(owner -> queue.offer(createDispute(0, owner, false, 1, 500)));
    runBlocks(1 + floodCount / Genesis.CLAIMS_PER_BLOCK);
    round = 1;
  }

  private void runFlood(int floodCount, int blockCount) {
    for (int block = 0; block < blockCount; block++) {
      round++;
      IntStream.range(FIRST_FLOODER, FIRST_FLOODER + floodCount)
          .forEach(owner -> queue.offer(createDispute(0, owner, false, round, 500)));
      runBlocks(1);
    }
  }

  /** Returns the claim of a debit of exit 1. */
  private static Instruction createPayment(long sequence, long amount) {
    Instruction.Debit debit =
        new Instruction.Debit(
            new Provenance(0, 0, 1),
            new Hash(sequence, 0, 0, 0),
            createAddress(0, 1),
            sequence,
            createAddress(0, 2),
            amount,
            0);
    return new Instruction.Payments(List.of(new Instruction.Payment(debit, null, 0)));
  }

  private ExitView getExit(int owner) {
    return Objects.requireNonNull(new ContractReader(contract).findExit(createAddress(0, owner)));
  }

  private void runBlocks(int count) {
    for (int block = 0; block < count; block++) {
      ClaimQueue.Selection selection = queue.fillBlock();
      assertThat(selection.instructions()).hasSizeLessThanOrEqualTo(Genesis.CLAIMS_PER_BLOCK);
      contract.finishBlock(selection.windowsPaused());
    }
  }
}
