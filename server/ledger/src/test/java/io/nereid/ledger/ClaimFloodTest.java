package io.nereid.ledger;

import static io.nereid.ledger.ClaimQueueTest.createAddress;
import static io.nereid.ledger.ClaimQueueTest.createDispute;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createGenesis;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.ledger.contract.Instruction.Payment;
import io.nereid.ledger.contract.Provenance;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.Claim;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * One owner's claims neither stall the ledger nor keep another's out. A linear scan for each claim
 * exceeds the timeout by far, and the tests take a few seconds without one.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClaimFloodTest {
  private static final int ZONE_COUNT = 48;
  private static final long BOOKS_HEIGHT = 1_000_000;
  private static final Address PAYER = createAddress(0, 1);
  private static final Address PAYEE = createAddress(0, 2);

  private final Contract contract = new Contract(createGenesis(ZONE_COUNT, WINDOW));
  private final ContractReader reader = new ContractReader(contract);
  private ClaimQueue queue =
      new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, WINDOW);

  @Test
  void claimAboutAnExitCostsLittleHoweverManyReceiptsItHas() {
    sealWithBooks();
    Dispute exit = createDispute(0, 2, true, 0, 5);
    offer(exit);
    apply(IntStream.rangeClosed(1, 100_000).mapToObj(it -> createReceipt(PAYER, it, 1 + it)));
    runBlock();

    assertThat(IntStream.range(0, 50_000))
        .allMatch(_ -> queue.offer(exit).equals(ClaimResult.DONE));
    assertThat(getExit(PAYEE).balance()).isEqualTo(Int128.of(100_005));
  }

  @Test
  void debitsThatAreFiledNewestFirstCostLittle() {
    int count = 300_000;
    sealWithBooks();
    offer(createDispute(0, 1, true, 0, count + 5));
    runBlock();
    apply(IntStream.range(0, count).mapToObj(it -> createReceipt(PAYER, count - it, 1)));

    assertThat(getExit(PAYER).balance()).isEqualTo(Int128.of(5));
  }

  @Test
  void sealRecordsDeferredPaymentsOverSeveralBlocks() {
    offer(createDispute(0, 1, true, 0, 20_005));
    runBlock();
    apply(IntStream.rangeClosed(1, 20_000).mapToObj(it -> createUnsettled(PAYER, it)));
    runBlocks(WINDOW);
    assertThat(getExit(PAYER).balance()).isEqualTo(Int128.of(20_005 - 4_096));

    runBlocks(4);
    assertThat(getExit(PAYER).balance()).isEqualTo(Int128.of(5));
  }

  @Test
  void deferredPaymentsAreBoundedOverAllZonesAndKeepOutNoExitsDebit() {
    for (int zone = 1; zone <= 4; zone++) {
      Address sender = createAddress(zone, 1);
      offer(createDispute(zone, 0, true, 0, 1));
      runBlock();
      IntStream.rangeClosed(1, 100_000)
          .mapToObj(it -> createUnsettled(sender, it))
          .gather(Gatherers.windowFixed(Claim.Payments.MAX_PAYMENTS))
          .forEach(batch -> contract.tryApply(new Instruction.Payments(batch)));
    }
    Address owner = createAddress(1, 3);
    Dispute exit = createDispute(1, 3, true, 1, 5);
    offer(
        new Dispute(owner, true, exit.observations(), List.of(createUnsettled(owner, 1).debit())));
    runBlock();

    assertThat(queue.offer(createClaim(createUnsettled(owner, 1)))).isEqualTo(ClaimResult.DONE);
    assertThat(queue.offer(createClaim(createUnsettled(createAddress(4, 2), 1))).message())
        .contains("no room");
  }

  @Test
  void oldReceiptsNeitherFillNorDelayTheLaneOfDeliveries() {
    sealWithBooks();
    IntStream.rangeClosed(1, 5_000)
        .forEach(sequence -> queue.offer(createClaim(createReceipt(PAYER, sequence, 1))));
    Instruction delivery = createClaim(createUnsettled(createAddress(0, 3), 1));
    offer(delivery);

    assertThat(runBlock()).contains(delivery);
  }

  @Test
  void floodDelaysNoPayeesDebitPastItsWindowInTheFallback() {
    sealWithBooks();
    offer(createDispute(0, 3, true, 0, 5));
    runBlocks(WINDOW);
    IntStream.rangeClosed(1, 5_000)
        .forEach(sequence -> queue.offer(createClaim(createReceipt(PAYER, sequence, 1))));
    offer(createClaim(createReceipt(createAddress(0, 3), 1, 1)));
    runBlocks(2);

    assertThat(getExit(createAddress(0, 3)).paidTotal()).isEqualTo(Int128.of(4));
  }

  @Test
  void exitsWithLargerStaleBalancesDelayAnExitOnlyByThoseBeforeIt() {
    IntStream.range(10, 810).forEach(owner -> offer(createDispute(0, owner, true, 0, 5_001)));
    offer(createDispute(0, 1, true, 0, 5_000));
    for (int block = 1; block <= 9; block++) {
      int first = 1_000 * block;
      IntStream.range(first, first + 200)
          .forEach(owner -> offer(createDispute(0, owner, true, 0, 5_001)));
      runBlock();
    }
    assertThat(reader.hasExit(PAYER)).isTrue();
  }

  @Test
  void exitThatTakesAFreedSlotIsNotEvictedByLargerStaleBalances() {
    queue = new ClaimQueue(contract, 1_000, WINDOW);
    IntStream.range(10, 1_010).forEach(owner -> offer(createDispute(0, owner, true, 0, 5_001)));
    runBlock();
    offer(createDispute(0, 1, true, 0, 5_000));
    IntStream.range(2_000, 4_000)
        .forEach(owner -> queue.offer(createDispute(0, owner, true, 0, 5_002)));
    runBlocks(6);

    assertThat(reader.hasExit(PAYER)).isTrue();
  }

  /** The owner retries in each block, but only after stale exits have taken the freed slots. */
  @Test
  void staleExitsThatRefillAFullLaneKeepNoRetriedExitOut() {
    queue = new ClaimQueue(contract, 1_000, WINDOW);
    IntStream.range(10, 1_010).forEach(owner -> offer(createDispute(0, owner, true, 0, 5_001)));
    // The ledger includes 200 exits in a block, so it drains the lane's capacity four times.
    for (int block = 1; block <= 20; block++) {
      queue.offer(createDispute(0, 1, true, 0, 5_000));
      runBlock();
      int first = 2_000 * block;
      IntStream.range(first, first + 200)
          .forEach(owner -> queue.offer(createDispute(0, owner, true, 0, 5_001)));
    }
    assertThat(reader.hasExit(PAYER)).as("the ledger has the retried exit").isTrue();
  }

  @Test
  void retriedExitWaitsOnlyForEarlierOnesWhileLargerExitsAreRetriedToo() {
    queue = new ClaimQueue(contract, 1_000, WINDOW);
    // 2,000 exits precede it, and the oldest get 100 of each block. The flood grows by 500 a block.
    for (int block = 0; block <= 20; block++) {
      IntStream.range(10, 2_010 + 500 * block)
          .forEach(owner -> queue.offer(createDispute(0, owner, true, 0, 5_001 + owner)));
      queue.offer(createDispute(0, 1, true, 0, 5_000));
      runBlock();
    }
    assertThat(reader.hasExit(PAYER)).isTrue();
  }

  private void sealWithBooks() {
    offer(ClaimQueueTest.createBooks(0, BOOKS_HEIGHT, 0));
    runBlock();
    offer(createDispute(0, 0, true, 0, 1));
    runBlocks(WINDOW + 1);
  }

  private static Payment createReceipt(Address sender, long sequence, long height) {
    Provenance block = new Provenance(sender.zone(), 0, height);
    Hash id = new Hash(sequence, (long) sender.zone() << 32 | sender.key().value().word3(), 0, 0);
    Address payee = new Address(sender.zone(), PAYEE.key());
    return new Payment(new Instruction.Debit(block, id, sender, sequence, payee, 1, 0), block, 1);
  }

  private static Payment createUnsettled(Address sender, long sequence) {
    return new Payment(createReceipt(sender, sequence, BOOKS_HEIGHT + 1).debit(), null, 0);
  }

  private static Instruction createClaim(Payment payment) {
    return new Instruction.Payments(List.of(payment));
  }

  private void apply(Stream<Payment> payments) {
    assertThat(payments.gather(Gatherers.windowFixed(Claim.Payments.MAX_PAYMENTS)))
        .allMatch(batch -> contract.tryApply(new Instruction.Payments(batch)));
  }

  private ExitView getExit(Address channel) {
    return Objects.requireNonNull(reader.findExit(channel));
  }

  private void offer(Instruction instruction) {
    assertThat(queue.offer(instruction)).isEqualTo(ClaimResult.QUEUED);
  }

  private List<Instruction> runBlock() {
    ClaimQueue.Selection selection = queue.fillBlock();
    contract.finishBlock(selection.windowsPaused());
    return selection.instructions();
  }

  private void runBlocks(int count) {
    IntStream.range(0, count).forEach(_ -> runBlock());
  }
}
