package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static io.nereid.ledger.LedgerFixture.createGenesis;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Instruction.Dispute;
import io.nereid.ledger.contract.Observation;
import io.nereid.ledger.contract.Provenance;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.LedgerStatus;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.Attestation;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.protocol.ledger.WatchtowerSlot;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lanes and congestion. It offers unsigned instructions, so that it can offer very many. */
class ClaimQueueTest {
  private static final int ZONE_COUNT = 48;
  private static final int LONG_WINDOW = Genesis.DEFAULT_CHALLENGE_WINDOW;

  private Genesis genesis = createGenesis(ZONE_COUNT, WINDOW);
  private Contract contract = new Contract(genesis);
  private ClaimQueue queue =
      new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, WINDOW);
  private long nextId;

  @Test
  void lanesDivideABlockAndAFullChallengeLanePausesTheWindows() {
    IntStream.range(0, 180).forEach(owner -> offer(createDispute(0, owner, true, 0, 5)));
    runBlock();
    IntStream.range(0, 180).forEach(owner -> offer(createDispute(0, owner, false, 1, 5)));
    IntStream.range(0, 170).forEach(owner -> offer(createDispute(1, owner, true, 0, 5)));
    IntStream.range(0, 25).forEach(zone -> offer(createBooks(zone, 1)));
    IntStream.range(0, 25).forEach(zone -> offer(createDeposit(zone, 0, 1)));

    ClaimQueue.Selection congested = runBlock();
    assertThat(congested.windowsPaused()).isTrue();
    assertThat(listDepths()).containsExactly(15, 0, 0, 0, 31, 154, 0, 0, 0, 0);

    IntStream.range(0, 7).forEach(owner -> offer(createDispute(0, owner, false, 1, 6)));
    assertThat(runBlock().windowsPaused()).isFalse();
    assertThat(listDepths()).containsExactly(4, 0, 0, 0, 0, 0, 3, 0, 0, 0);
  }

  @Test
  void higherBooksReplaceQueuedBooksInTheirPosition() {
    runBlock();
    Instruction highest = createBooks(0, 9);
    Instruction other = createBooks(1, 1);
    List.of(createBooks(0, 5), other, highest, createBooks(0, 7)).forEach(this::offer);

    assertThat(runBlock().instructions()).containsExactly(highest, other);
  }

  @Test
  void approvalsAndPaymentsHaveRoomUnderAFlood() {
    offer(createDispute(0, 0, true, 0, 5));
    runBlock();
    IntStream.range(1, 400).forEach(owner -> offer(createDispute(0, owner, true, 0, 5)));
    Instruction closing =
        new Instruction.Closing(new Provenance(0, 0, 1), 0, List.of(createTotals(0, 0)));
    Instruction.Debit debit =
        new Instruction.Debit(
            new Provenance(1, 0, 1), createId(), createAddress(1, 0), 1, createAddress(0, 0), 1, 1);
    Instruction payments =
        new Instruction.Payments(List.of(new Instruction.Payment(debit, null, 0)));
    offer(payments);
    offer(closing);

    assertThat(runBlock().instructions()).startsWith(closing, payments);
  }

  @Test
  void exitsGoBySilenceThenZoneRotationThenBalance() {
    runBlocks(25);
    offer(createBooks(0, 1));
    runBlock();
    List<Instruction> expected =
        List.of(
            createDispute(1, 0, true, 0, 9),
            createDispute(2, 0, true, 0, 2),
            createDispute(1, 1, true, 0, 8),
            createDispute(0, 0, true, 0, 99));
    expected.reversed().forEach(this::offer);

    assertThat(runBlock().instructions()).isEqualTo(expected);
  }

  @Test
  void fullExitLaneEvictsDust() {
    queue = new ClaimQueue(contract, 3, WINDOW);
    IntStream.range(0, 3).forEach(owner -> offer(createDispute(0, owner, true, 0, 1)));
    assertThat(queue.offer(createDispute(0, 3, true, 0, 1)).status())
        .isEqualTo(ClaimResult.Status.QUEUE_FULL);

    Instruction larger = createDispute(0, 4, true, 0, 2);
    Instruction ofOtherZone = createDispute(1, 0, true, 0, 1);
    offer(larger);
    offer(ofOtherZone);
    assertThat(runBlock().instructions()).hasSize(3).contains(larger, ofOtherZone);
  }

  @Test
  void floodDelaysNoChallengePastItsWindowInTheFallback() {
    offer(new Instruction.RetireKey(0, 0));
    runBlocks(2 * WINDOW + 1);
    offer(createDispute(0, 0, true, 0, 500));
    runBlock();
    int floodCount = (WINDOW - 1) * Genesis.CLAIMS_PER_BLOCK;
    IntStream.range(0, floodCount).forEach(owner -> offer(createDispute(0, 1 + owner, true, 0, 2)));
    runBlocks(WINDOW - 1);

    // The last block of the window is next, and the challenge is behind 29 blocks of others.
    ContractReader reader = new ContractReader(contract);
    assertThat(Objects.requireNonNull(reader.findExit(createAddress(0, 0))).blocksUntilDue())
        .isEqualTo(1);
    IntStream.range(0, floodCount).forEach(owner -> offer(createDispute(2, owner, true, 0, 1)));
    IntStream.range(0, floodCount)
        .forEach(owner -> offer(createDispute(0, 1 + owner, false, 1, 2)));
    offer(createDispute(0, 0, false, 450, 500));
    runBlocks(WINDOW + 2);

    // The exits of zone 2 have 16 claims of each block.
    assertThat(reader.getPausedBlockCount())
        .isEqualTo(floodCount / (Genesis.CLAIMS_PER_BLOCK - 16));
    assertThat(Objects.requireNonNull(reader.findExit(createAddress(0, 0))).paidTotal())
        .isEqualTo(Int128.of(50));
  }

  /**
   * Every exit claims 4, and is entitled to 3. 47 zones keep netting, and 10 claims a block
   * deposit. Watchtowers challenge every exit too, unless they are too slow for that.
   */
  @ParameterizedTest
  @CsvSource({"false, false, 1400", "true, false, 1400", "true, true, 2200"})
  void massExitOfStaleStatesIsApprovedInsideTheWindowAndPaidExactly(
      boolean sealed, boolean challenged, int maxBlocks) {
    int exitCount = 250_000;
    genesis = createGenesis(ZONE_COUNT, LONG_WINDOW);
    contract = new Contract(genesis);
    queue = new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, Long.MAX_VALUE);
    ContractReader reader = new ContractReader(contract);
    offer(createDeposit(0, exitCount, 3L * exitCount));
    IntStream.range(0, 2)
        .forEach(
            slot ->
                offer(
                    new Instruction.SetSlot(
                        0, slot, new WatchtowerSlot(1, createAddress(0, slot).key(), false))));
    if (sealed) {
      offer(createDispute(0, 0, true, 0, 4));
      runBlocks(LONG_WINDOW + 1);
    }
    long startHeight = contract.getHeight();
    IntStream.range(sealed ? 1 : 0, exitCount)
        .forEach(owner -> offer(createDispute(0, owner, true, 0, 4)));

    int approvedCount;
    while ((approvedCount = contract.summarizeDisputes().getFirst().approvedExitCount())
        < exitCount) {
      long height = contract.getHeight() + 1;
      assertThat(height - startHeight).isLessThanOrEqualTo(maxBlocks);
      IntStream.range(1, ZONE_COUNT)
          .filter(zone -> (zone + height) % 5 == 0)
          .forEach(zone -> offer(createBooks(zone, height)));
      IntStream.range(0, 10).forEach(_ -> offer(createDeposit(1, 0, 1)));
      if (height % 3 == 0) {
        offerApprovals(reader, approvedCount, sealed);
      }
      for (Instruction included : runBlock().instructions()) {
        if (challenged && included instanceof Dispute exit && exit.signedByOwner()) {
          offer(createDispute(0, getOwner(exit.channel()), false, 1, 4));
        }
      }
    }

    runBlocks(LONG_WINDOW + 1);
    assertThat(IntStream.range(0, exitCount))
        .allMatch(owner -> reader.getAccount(createAddress(0, owner).key()).balance() == 3);
    assertThat(contract.summarize().zones().getFirst().slice()).isEqualTo(Int128.ZERO);
    assertThat(contract.summarize().zones().getFirst().isSealed()).isEqualTo(sealed);
  }

  private void offerApprovals(ContractReader reader, int firstIndex, boolean sealed) {
    List<ExitTotals> exits =
        reader.listExits(0, firstIndex, ExitTotals.MAX_PER_CLAIM).exits().stream()
            .map(exit -> createTotals(getOwner(exit.channel()), 1))
            .toList();
    if (exits.isEmpty()) {
      return;
    } else if (!sealed) {
      offer(new Instruction.Closing(new Provenance(0, 0, 1), firstIndex, exits));
      return;
    }
    for (int slot = 0; slot < 2; slot++) {
      offer(
          new Instruction.Attested(
              new Attestation(
                  Hash.ZERO,
                  0,
                  slot,
                  createAddress(0, slot).key(),
                  0,
                  Hash.ZERO,
                  firstIndex,
                  exits)));
    }
  }

  private static int getOwner(Address channel) {
    return (int) channel.key().value().word3();
  }

  private static ExitTotals createTotals(int owner, long debitTotal) {
    return new ExitTotals(
        createAddress(0, owner).key(), debitTotal, Int128.of(debitTotal), Int128.of(4));
  }

  private void offer(Instruction instruction) {
    assertThat(queue.offer(instruction)).isEqualTo(ClaimResult.QUEUED);
  }

  private ClaimQueue.Selection runBlock() {
    ClaimQueue.Selection selection = queue.fillBlock();
    assertThat(selection.instructions().size()).isLessThanOrEqualTo(Genesis.CLAIMS_PER_BLOCK);
    assertThat(contract.finishBlock(selection.windowsPaused()).size())
        .isLessThanOrEqualTo(
            Genesis.CLAIMS_PER_BLOCK + ExitTotals.MAX_PER_CLAIM + Contract.MAX_PAYOUTS_PER_BLOCK);
    return selection;
  }

  private void runBlocks(int count) {
    IntStream.range(0, count).forEach(_ -> runBlock());
  }

  private List<Integer> listDepths() {
    return queue.describeLanes().stream().map(LedgerStatus.Lane::queueDepth).toList();
  }

  private Hash createId() {
    return new Hash(nextId++, 0, 0, 0);
  }

  static Address createAddress(int zone, int owner) {
    return new Address(zone, new PublicKey(new Hash(0, 0, 0, owner)));
  }

  static Dispute createDispute(
      int zone, int owner, boolean signedByOwner, long debitTotal, long creditTotal) {
    Observation state =
        new Observation(
            new Provenance(zone, 0, 1),
            0,
            true,
            debitTotal,
            Int128.of(debitTotal),
            Int128.of(creditTotal));
    return new Dispute(createAddress(zone, owner), signedByOwner, List.of(state), List.of());
  }

  private Instruction createDeposit(int zone, int owner, long amount) {
    return new Instruction.Deposit(
        createId(), TREASURY.getPublicKey(), createAddress(zone, owner), amount);
  }

  private Instruction createBooks(int zone, long height) {
    return createBooks(zone, height, contract.getHeight());
  }

  static Instruction createBooks(int zone, long height, long consumed) {
    return new Instruction.Settlement(
        new BlockHeader(
            Hash.ZERO, zone, 0, height, Hash.ZERO, consumed, consumed, 0, 0, Hash.ZERO, Hash.ZERO),
        Books.createEmpty(ZONE_COUNT));
  }
}
