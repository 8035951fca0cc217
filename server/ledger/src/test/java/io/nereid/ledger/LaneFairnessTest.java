package io.nereid.ledger;

import static io.nereid.ledger.ClaimQueueTest.createAddress;
import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.createGenesis;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Provenance;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.DepositBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No lane, zone or account starves another, with 48 zones that file books every fifth block. */
class LaneFairnessTest {
  private static final int ZONE_COUNT = 48;

  private final Contract contract = new Contract(createGenesis(ZONE_COUNT, 3_600));
  private final ClaimQueue queue =
      new ClaimQueue(contract, LedgerLimits.DEFAULT_DISPUTE_CAPACITY, 3_600);
  private long nextId = 1;

  @Test
  void includesBondTopUpWhileEveryMerchantWithdraws() {
    for (int merchant = 0; merchant < 400_000; merchant++) {
      Address channel = createAddress(merchant % ZONE_COUNT, merchant);
      offer(
          new Instruction.Withdrawal(
              new Instruction.Debit(
                  new Provenance(channel.zone(), 0, 1),
                  createId(),
                  channel,
                  1,
                  Address.ofLedgerAccount(channel.key()),
                  1,
                  1 + merchant / ZONE_COUNT)));
    }
    assertInNextBlock(new Instruction.TopUpBond(1, createId(), 1));
    assertInNextBlock(createDeposit(TREASURY.getPublicKey(), createAddress(1, 0)));
  }

  /** One deposit a week for each of 12,000,000 shoppers is 40 a block. */
  @Test
  void includesDepositsAndALiveZonesExitDuringAMassExit() {
    IntStream.range(0, 250_000).forEach(owner -> offer(createDispute(0, owner, true, 0)));
    for (int block = 0; block < 1_300; block++) {
      List<Instruction> deposits =
          IntStream.range(0, 40)
              .<Instruction>mapToObj(
                  owner -> createDeposit(TREASURY.getPublicKey(), createAddress(1 + owner, owner)))
              .toList();
      deposits.forEach(this::offer);
      assertThat(runBlock()).containsAll(deposits);
    }
    assertThat(new ContractReader(contract).isSilentOrSealed(0)).isTrue();
    assertInNextBlock(createDispute(7, 0, true, 0));
  }

  @Test
  void includesAnotherZonesClaimsWhileOneOwnerChallengesOwnExits() {
    int channelCount = 600;
    IntStream.range(0, channelCount).forEach(owner -> offer(createDispute(0, owner, true, 0)));
    IntStream.range(0, 5).forEach(_ -> runBlock());
    IntStream.range(0, channelCount).forEach(owner -> offer(createDispute(0, owner, false, 1)));
    assertInNextBlock(createDispute(7, 0, true, 0));
    assertInNextBlock(createDispute(7, 0, false, 1));
  }

  @Test
  void depositsKeepHalfOfEachBlockWhileOneOwnerTopsUpOwnExits() {
    int channelCount = 600;
    IntStream.range(0, channelCount).forEach(owner -> offer(createDispute(0, owner, true, 0)));
    IntStream.range(0, 5).forEach(_ -> runBlock());
    IntStream.range(0, 4_000)
        .forEach(owner -> offer(createDeposit(TREASURY.getPublicKey(), createAddress(1, owner))));
    for (int block = 0; block < 20; block++) {
      for (int owner = 0; owner < channelCount; owner++) {
        offer(ClaimQueueTest.createDispute(0, owner, false, 0, 2 + block));
      }
      assertThat(runBlock())
          .filteredOn(Instruction.Deposit.class::isInstance)
          .hasSizeGreaterThanOrEqualTo(90);
    }
  }

  @Test
  void oneAccountsDepositsAreBoundedAndKeepNoOtherAccountOut() {
    Address flooder = Address.ofLedgerAccount(createAddress(0, 1).key());
    assertInNextBlock(createDeposit(TREASURY.getPublicKey(), flooder));
    long queuedCount =
        IntStream.range(0, 70_000)
            .filter(
                _ -> queue.offer(createDeposit(flooder.key(), flooder)).equals(ClaimResult.QUEUED))
            .count();
    assertThat(queuedCount).isEqualTo(65_536);
    assertInNextBlock(createDeposit(TREASURY.getPublicKey(), createAddress(0, 2)));
  }

  @Test
  void depositBatchesFundTenThousandChannelsABlockDuringAMassExit() {
    IntStream.range(0, 1_000).forEach(owner -> offer(createDispute(0, owner, true, 0)));
    for (int batch = 0; batch < 30; batch++) {
      offer(
          new Instruction.Deposits(
              IntStream.range(0, DepositBatch.MAX_ITEMS)
                  .mapToObj(
                      owner -> createDeposit(TREASURY.getPublicKey(), createAddress(1, owner)))
                  .toList()));
    }
    assertInNextBlock(createDeposit(TREASURY.getPublicKey(), createAddress(2, 0)));
    assertThat(contract.summarize().pool()).isEqualTo(Int128.of(10_001));
  }

  @Test
  void paymentThatAFloodKeepsOutIsNotAnsweredAsDone() {
    assertInNextBlock(createDispute(0, 0, true, 0));
    assertThat(contract.tryApply(createPayments(100_000))).isTrue();

    ClaimResult result = queue.offer(createPayments(1));
    assertThat(result.status()).isEqualTo(ClaimResult.Status.REJECTED);
    assertThat(result.message()).contains("already wait for a seal");
  }

  private Instruction createPayments(int count) {
    Address channel = createAddress(0, 1);
    return new Instruction.Payments(
        IntStream.rangeClosed(1, count)
            .mapToObj(
                sequence ->
                    new Instruction.Debit(
                        new Provenance(0, 0, 1), createId(), channel, sequence, channel, 1, 0))
            .map(debit -> new Instruction.Payment(debit, null, 0))
            .toList());
  }

  private void offer(Instruction instruction) {
    assertThat(queue.offer(instruction)).isEqualTo(ClaimResult.QUEUED);
  }

  private void assertInNextBlock(Instruction instruction) {
    offer(instruction);
    assertThat(runBlock()).contains(instruction);
  }

  /** Zone 0 files no books. */
  private List<Instruction> runBlock() {
    long height = contract.getHeight();
    for (int zone = 1 + (int) (height % 5); zone < ZONE_COUNT; zone += 5) {
      offer(ClaimQueueTest.createBooks(zone, height + 1, height));
    }
    ClaimQueue.Selection selection = queue.fillBlock();
    contract.finishBlock(selection.windowsPaused());
    return selection.instructions();
  }

  private Hash createId() {
    return new Hash(nextId++, 0, 0, 0);
  }

  private Instruction.Deposit createDeposit(PublicKey account, Address recipient) {
    return new Instruction.Deposit(createId(), account, recipient, 1);
  }

  private static Instruction createDispute(
      int zone, int owner, boolean signedByOwner, long sequence) {
    return ClaimQueueTest.createDispute(zone, owner, signedByOwner, sequence, sequence + 1);
  }
}
