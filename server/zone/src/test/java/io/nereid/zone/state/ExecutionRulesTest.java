package io.nereid.zone.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutionRulesTest {
  /** What the first release derives from the batches of the constructor. */
  private static final Hash RELEASED_HEAD =
      Hash.parse("27c0e6f81514676aa5b06d7174caa567a48e557c631aab8e3fbc25415ec7cfc0");

  private final ZoneFixture zone = new ZoneFixture(0);

  ExecutionRulesTest() {
    zone.rulesVersion = 1;
    ZoneFixture.Owner alice = zone.createOwner(10_000);
    ZoneFixture.Owner bob = zone.createOwner(0);
    zone.submit(alice.sign(bob.address, 300));
    zone.submit(bob.sign(alice.address, 301));
    zone.submit(alice.sign(new ZoneFixture(1).createOwner(0).address, 5));
    zone.consumeLedgerBlock();
  }

  @Test
  void batchesOfTheFirstVersionYieldTheReleasedBlocks() {
    assertThat(zone.machine.getState().getHead().hash()).isEqualTo(RELEASED_HEAD);
  }

  @Test
  void anUpgradeIsSignedAndNeverReverts() {
    zone.rulesVersion = 2;
    zone.deliver();
    assertThat(zone.blocks.getLast().getEntry(0))
        .isInstanceOfSatisfying(
            Entry.StateDigest.class, entry -> assertThat(entry.rulesVersion()).isEqualTo(2));
    zone.rulesVersion = 1;
    zone.consumeLedgerBlock();

    ZoneStateMachine replayed = new ZoneFixture(0).machine;
    zone.blocks.forEach(block -> replayed.replay(block.getBlock()));
    assertThat(replayed.getState().getRules()).isEqualTo(ExecutionRules.V2);
    assertThat(replayed.getState().computeDigest())
        .isEqualTo(zone.machine.getState().computeDigest());
  }

  @Test
  void aReplayCrossesTheChangeOfTheDigest() {
    for (int version = 2; version <= 3; version++) {
      zone.rulesVersion = version;
      zone.submit(zone.createOwner(10).sign(zone.createOwner(0).address, 3));
      zone.consumeLedgerBlock();
    }

    ZoneStateMachine replayed = new ZoneFixture(0).machine;
    zone.blocks.forEach(block -> replayed.replay(block.getBlock()));
    assertThat(replayed.getState().getRules()).isEqualTo(ExecutionRules.V3);
    assertThat(replayed.getState().computeDigest())
        .isEqualTo(zone.machine.getState().computeDigest());
  }

  @Test
  void onlyVersion4CancelsTransfers() {
    ZoneFixture.Owner alice = zone.createOwner(100);
    Address shop = zone.createOwner(0).address;
    Hash head = zone.machine.getState().getChannel(alice.address).stateHash();
    zone.rulesVersion = 3;
    zone.consumeLedgerBlock();
    assertThat(zone.submit(alice.sign(shop, 1, 1, head, Totals.ZERO)))
        .isEqualTo(RefusalReason.INVALID_TOTALS);

    zone.rulesVersion = 4;
    zone.consumeLedgerBlock();
    Submission earlyCancellation = alice.sign(shop, 1, 1, head, Totals.ZERO);
    Submission delayedCancellation = alice.sign(shop, 1, 1, head, Totals.ZERO);
    zone.time += 1_000;
    Submission inFlight = alice.sign(shop, 5);
    Submission cancellation = alice.sign(shop, 1, 1, head, Totals.ZERO);
    // A later expiry replaces the channel's row, and an earlier one does not.
    for (Submission submission :
        List.of(earlyCancellation, cancellation, delayedCancellation, inFlight)) {
      assertThat(zone.submit(submission)).isEqualTo(RefusalReason.EXPIRED);
    }
    assertThat(zone.submit(zone.createOwner(10).sign(shop, 5))).isEqualTo("debited");
    zone.time++;
    assertThat(zone.submit(alice.sign(shop, 5))).isEqualTo("debited");

    ZoneStateMachine replayed = new ZoneFixture(0).machine;
    zone.blocks.forEach(block -> replayed.replay(block.getBlock()));
    assertThat(replayed.getState().computeDigest())
        .isEqualTo(zone.machine.getState().computeDigest());
  }

  @Test
  void refusesABatchOfANewerVersion() {
    zone.rulesVersion = ExecutionRules.LATEST.getVersion() + 1;
    assertThatThrownBy(zone::deliver).isInstanceOf(NewerVersionException.class);
    assertThat(zone.machine.getState().getHead().hash()).isEqualTo(RELEASED_HEAD);
  }
}
