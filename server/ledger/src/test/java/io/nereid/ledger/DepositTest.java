package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.INITIAL_BALANCE;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.TREASURY;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.ContractReader;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositBatch;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DepositTest {
  private final LedgerFixture fixture = new LedgerFixture();
  private final DepositBatch.Item toAlice =
      new DepositBatch.Item(new Address(0, ALICE.getPublicKey()), 5);
  private final DepositBatch.Item toBob =
      new DepositBatch.Item(new Address(1, BOB.getPublicKey()), 7);

  @Test
  void eachDepositOfABatchExecutesOnceInWhicheverClaimsCarryIt() {
    DepositBatch both = createBatch(toAlice, toBob);
    fixture.include(createBatch(toAlice).sign(TREASURY), both.sign(TREASURY));
    fixture.assertDone(createBatch(toBob, toAlice).sign(TREASURY));
    fixture.assertDone(both.toOrders().getLast().sign(TREASURY));
    assertThat(fixture.blocks.getLast())
        .isEqualTo(
            both.toOrders().stream()
                .map(
                    it ->
                        new LedgerEvent.Credited(it.recipient(), it.computeId(), it.amount(), null))
                .toList());
    assertThat(fixture.getBalance(TREASURY)).isEqualTo(INITIAL_BALANCE - 12);
  }

  @Test
  void invalidBatchChangesNothing() {
    DepositBatch.Item large = new DepositBatch.Item(toBob.recipient(), INITIAL_BALANCE);
    Address offCurve = new Address(0, PublicKey.parse("02" + "00".repeat(31)));
    fixture.assertRejected(createBatch(toAlice, large).sign(TREASURY), "amount is 1000005");
    fixture.assertRejected(createBatch(toAlice).sign(MALLORY), "sign");
    fixture.assertRejected(
        createBatch(toAlice, new DepositBatch.Item(offCurve, 1)).sign(TREASURY), "not a valid");
    assertThatThrownBy(() -> createBatch(toAlice, toAlice)).hasMessageContaining("occurs twice");
    assertThatThrownBy(() -> createBatch(toAlice, new DepositBatch.Item(offCurve, Long.MAX_VALUE)))
        .hasMessageContaining("amount is");
    fixture.runBlocks(1);
    assertThat(fixture.getBalance(TREASURY)).isEqualTo(INITIAL_BALANCE);
  }

  @Test
  void queuedDepositIsNotRejectedWhileItsAccountIsBrieflyEmpty() {
    fixture.include(fixture.signDeposit(toAccount(ALICE), 1));
    fixture.include(fixture.signDeposit(toAccount(BOB), 1));
    // The accounts alternate, and the block ends after a payment of Alice.
    fixture.submit(fixture.signDeposit(toAccount(MALLORY), 1));
    for (int index = 0; index < 100; index++) {
      fixture.submit(signOrder(ALICE, toAccount(BOB), index));
      fixture.submit(signOrder(BOB, toAccount(ALICE), index));
    }
    Claim last = signOrder(ALICE, toAlice.recipient(), 0);
    fixture.include(last);
    assertThat(fixture.getBalance(ALICE)).isZero();
    assertThat(fixture.submit(last)).isEqualTo(ClaimResult.QUEUED);
    fixture.runBlocks(1);
    fixture.assertDone(last);
  }

  @Test
  void snapshotIsUnaffectedByLaterDeposits() {
    Contract contract = fixture.contract;
    List<Instruction> deposits = new ArrayList<>();
    for (int index = 0; index < 10_000; index++) {
      deposits.add(
          new Instruction.Deposit(
              new Hash(index, 0, 0, 0),
              TREASURY.getPublicKey(),
              ClaimQueueTest.createAddress(0, index % 2_500),
              1));
    }
    assertThat(deposits.subList(0, 5_000)).allMatch(contract::tryApply);
    contract.finishBlock(false);
    Contract.Snapshot snapshot = contract.takeSnapshot();
    TableSet.Snapshot tables = contract.takeTables();
    assertThat(deposits.stream().filter(contract::tryApply).count()).isEqualTo(5_000);

    Contract restored = new Contract(fixture.genesis, snapshot, tables);
    ContractReader reader = new ContractReader(restored);
    assertThat(IntStream.range(0, 2_500))
        .allMatch(
            owner ->
                reader
                    .computeBalance(ClaimQueueTest.createDispute(0, owner, true, 0, 0))
                    .equals(Int128.of(2)));
    assertThat(deposits.stream().filter(restored::tryApply).toList())
        .isEqualTo(deposits.subList(5_000, 10_000));
  }

  private Claim signOrder(SigningKey account, Address recipient, long nonce) {
    return new DepositOrder(
            fixture.genesis.computeNetworkId(),
            account.getPublicKey(),
            recipient,
            1,
            new Hash(0, 0, 0, nonce))
        .sign(account);
  }

  private DepositBatch createBatch(DepositBatch.Item... items) {
    return new DepositBatch(
        fixture.genesis.computeNetworkId(), TREASURY.getPublicKey(), List.of(items), Hash.ZERO);
  }
}
