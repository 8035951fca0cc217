package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.ledger.contract.ClaimVerifier;
import io.nereid.ledger.contract.Contract;
import io.nereid.ledger.contract.EvidenceV1;
import io.nereid.ledger.contract.Instruction;
import io.nereid.ledger.contract.Provenance;
import io.nereid.ledger.queue.ClaimQueue;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerBlock;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Logs of version 1 of the rules, and what the current rules do with the state that they leave. */
class RulesUpgradeTest {
  private record LoggedBlock(ClaimQueue.Selection selection, Hash eventsHash, Hash summaryHash) {}

  private final List<DebitEvidence> debits = new ArrayList<>();

  /**
   * The first release wrote these from three runs of its random model, with reclaims, held exits,
   * rebuilds and seals.
   */
  @Test
  void replaysReleasedLogsToTheirOwnEventsAndSummaries() throws IOException {
    List<List<LoggedBlock>> logs;
    try (InputStream in = new GZIPInputStream(getClass().getResourceAsStream("rules-v1-logs.gz"))) {
      logs = Codec.of(LoggedBlock.class).toListCodec().toListCodec().decode(in.readAllBytes());
    }
    assertThat(logs).hasSize(3);
    for (List<LoggedBlock> log : logs) {
      Contract contract =
          new Contract(LedgerFixture.createGenesis(LedgerFixture.ZONE_COUNT, WINDOW));
      for (LoggedBlock block : log) {
        assertThat(block.selection.instructions()).allMatch(contract::tryApply);
        assertThat(LedgerBlock.hashEvents(contract.finishBlock(block.selection.windowsPaused())))
            .isEqualTo(block.eventsHash);
        assertThat(contract.summarize().computeHash()).isEqualTo(block.summaryHash);
      }
    }
  }

  @Test
  void exitInItsWindowNeedsClosingTotalsAndItsZoneGetsAWholeCountdown() {
    LedgerFixture ledger =
        upgrade(
            (verifier, zones) -> {
              ModelZone zone = zones.getFirst();
              zone.signCredit(zone.signDebit(ALICE, zone.getAddress(BOB), 90).debit());
              zone.ledgerHeight = 2;
              zone.getChannel(zone.getAddress(ALICE)).exiting = true;
              return List.of(
                  List.of(createExit(zone, null)), List.of(verifier.verify(zone.signBooks())));
            },
            WINDOW - 5);
    ModelZone zone = ledger.zones.getFirst();
    ledger.runBlocks(WINDOW - 1);
    assertThat(ledger.getExit(zone, ALICE).phase())
        .isEqualTo(ExitView.Phase.AWAITING_ACKNOWLEDGEMENT);

    ledger.acknowledge(zone);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(10);
  }

  @Test
  void exitThatWasPaidInFullStartsNoCountdownUntilItIsOwedMore() {
    LedgerFixture ledger =
        upgrade(
            (verifier, zones) -> {
              ModelZone zone = zones.getFirst();
              zone.ledgerHeight = 2;
              return List.of(
                  List.of(createExit(zone, null)), List.of(verifier.verify(zone.signBooks())));
            },
            2 * WINDOW);
    ModelZone zone = ledger.zones.getFirst();
    zone.getChannel(zone.getAddress(ALICE)).exiting = true;
    assertThat(ledger.getBalance(ALICE)).isEqualTo(100);
    ledger.runBlocks(2 * WINDOW);
    assertThat(ledger.getAccount(0).isSealed()).isFalse();
    assertThat(ledger.getAccount(0).unacknowledgedSince()).isZero();

    ledger.include(ledger.signDeposit(zone.getAddress(ALICE), 7));
    ledger.runBlocks(WINDOW - 2);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(100);
    assertThat(ledger.getAccount(0).unacknowledgedSince()).isPositive();
    ledger.acknowledge(zone);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(107);
    assertThat(ledger.getAccount(0).isSealed()).isFalse();
  }

  @Test
  void heldExitIsPaidLessThePaymentThatHeldIt() {
    LedgerFixture ledger =
        upgrade(
            (_, zones) -> {
              ModelZone zone = zones.getFirst();
              return List.of(
                  List.of(
                      createExit(zone, zone.signDebit(ALICE, zone.getAddress(BOB), 1).debit())));
            },
            3 * WINDOW);
    assertThat(ledger.getAccount(0).openExitCount()).isEqualTo(1);

    ledger.runBlocks(WINDOW + 1);
    assertThat(ledger.getBalance(ALICE)).isEqualTo(99);
  }

  @Test
  void transferThatWasNotReclaimedYetIsDeliveredAndAReclaimedOneIsNot() {
    LedgerFixture ledger =
        upgrade(
            (verifier, zones) -> {
              ModelZone zone = zones.getFirst();
              debits.add(zone.signDebit(ALICE, zones.get(1).getAddress(BOB), 10).debit());
              debits.add(zone.signDebit(ALICE, zones.get(1).getAddress(BOB), 25).debit());
              Instruction.Close close =
                  (Instruction.Close) verifier.verify(new Claim.Close(debits.getFirst()));
              List<List<Instruction>> blocks =
                  new ArrayList<>(List.of(List.of(close, verifier.verify(zone.signBooks()))));
              blocks.addAll(Collections.nCopies(2 * WINDOW, List.of()));
              blocks.add(List.of(new Instruction.ReclaimV1(close.debit())));
              return blocks;
            },
            0);
    ledger.include(new Claim.Payments(debits, List.of()));
    ledger.runBlocks(WINDOW);
    ledger.include(ledger.signExit(ledger.zones.get(1), BOB, null, null));
    ledger.runBlocks(WINDOW);

    assertThat(ledger.getBalance(BOB)).isEqualTo(25);
    assertThat(List.of(ledger.getSlice(0), ledger.getSlice(1))).containsExactly(75L, 0L);
  }

  @Test
  void refusesALogOfLaterRules() {
    Instruction activation = new Instruction.ActivateRules(Contract.RULES_VERSION + 1, WINDOW);
    assertThatThrownBy(() -> new LedgerFixture().contract.tryApply(activation))
        .isInstanceOf(NewerVersionException.class);
  }

  /** Upgrades after Alice's deposit of 100, the blocks of {@code history} and some empty ones. */
  private static LedgerFixture upgrade(
      BiFunction<ClaimVerifier, List<ModelZone>, List<List<Instruction>>> history,
      int emptyBlockCount) {
    return new LedgerFixture(
        WINDOW,
        (genesis, zones) -> {
          List<List<Instruction>> blocks = new ArrayList<>();
          blocks.add(
              List.of(
                  new Instruction.Deposit(
                      Hash.ZERO,
                      LedgerFixture.TREASURY.getPublicKey(),
                      zones.getFirst().getAddress(ALICE),
                      100)));
          blocks.addAll(
              history.apply(new ClaimVerifier(genesis, KeyRegistry.fromGenesis(genesis)), zones));
          blocks.addAll(Collections.nCopies(emptyBlockCount, List.of()));
          return blocks;
        });
  }

  private static Instruction createExit(ModelZone zone, @Nullable DebitEvidence unopened) {
    EvidenceV1 evidence = new EvidenceV1(Int128.ZERO, Int128.ZERO, 0, unopened);
    return new Instruction.DisputeV1(
        zone.getAddress(ALICE),
        true,
        List.of(new Instruction.ObservationV1(new Provenance(0, 0, 1), evidence)));
  }
}
