package io.nereid.ledger;

import static io.nereid.ledger.ClaimQueueTest.createAddress;
import static io.nereid.ledger.ClaimQueueTest.createDispute;
import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createGenesis;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositBatch;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the ledger does not bound or prevent yet. */
class OpenLimitsTest {
  private static final int DEPOSITS_PER_BLOCK =
      ClaimQueue.MAX_DEPOSIT_BATCHES_PER_BLOCK * DepositBatch.MAX_ITEMS;

  private final Contract contract = new Contract(createGenesis(2, WINDOW, 10_000_000));
  private final ClaimQueue queue =
      new ClaimQueue(contract, ClaimQueue.DEFAULT_DISPUTE_CAPACITY, WINDOW);
  private int depositCount;

  /** A replica's default heap is sized for 1,500,000 channels. */
  @Test
  void dustDepositsOpenNoMoreChannelsThanAReplicaHolds() {
    makeDeposits(160, index -> index);
    assertThat(contract.summarize().pool()).isLessThanOrEqualTo(Int128.of(1_500_000));
  }

  @Test
  @ExpectedToFail(value = "journal/bug-ledger-heap-grows.md", withExceptions = AssertionError.class)
  void heapDoesNotGrowWithTheDepositsOfOneChannel() {
    makeDeposits(1, _ -> 0);
    long initialWords = countHeapWords();
    makeDeposits(10, _ -> 0);
    assertThat(countHeapWords()).isLessThan(2 * initialWords);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-challenge-flood-pauses-fallback.md",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "journal/bug-retired-key-redirects-transfer.md",
      withExceptions = AssertionError.class)
  void retiredKeyRedirectsNoTransferInFlight() {
    LedgerFixture ledger = new LedgerFixture();
    ModelZone sender = ledger.zones.get(0);
    ModelZone recipient = ledger.zones.get(1);
    ledger.fund(sender, ALICE, 100);
    ModelZone forger = sender.stealKey(ledger.genesis);
    DebitEvidence honest = sender.signDebit(ALICE, recipient.getAddress(BOB), 25).debit();
    ledger.include(sender.signBooks());
    ledger.retireKey(sender);
    ledger.runUntilSealed(sender);

    for (DebitEvidence debit :
        List.of(forger.signDebit(MALLORY, recipient.getAddress(MALLORY), 25).debit(), honest)) {
      ledger.submit(new Claim.Payments(List.of(debit), List.of()));
      ledger.acknowledge(recipient);
    }
    ledger.acknowledge(recipient);
    assertThat(recipient.getChannel(recipient.getAddress(BOB)).totals.computeBalance())
        .isEqualTo(Int128.of(25));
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

  private long countHeapWords() {
    return contract.takeTables().rowTables().stream()
        .flatMap(table -> table.pages().stream())
        .mapToLong(page -> page.length)
        .sum();
  }

  private void runBlocks(int count) {
    IntStream.range(0, count).forEach(_ -> contract.finishBlock(queue.fillBlock().windowsPaused()));
  }
}
