package io.nereid.zone.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.zone.state.ZoneFixture.Owner;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneStateMachineTest {
  private final ZoneFixture home = new ZoneFixture(0);
  private final ZoneFixture away = new ZoneFixture(1);
  private final Owner alice = home.createOwner(10_000);
  private final Owner bob = home.createOwner(0);
  private final Owner carol = away.createOwner(10_000);
  private final EvidenceVerifier verifier =
      new EvidenceVerifier(KeyRegistry.fromGenesis(ZoneFixture.GENESIS));

  @Test
  void paysWithinZoneInOneBlock() {
    assertThat(home.submit(alice.sign(bob.address, 300))).isEqualTo("debited");
    verifier.verifyReceipt(home.blocks.getLast().getStateRecord(0).toReceipt());
    assertThat(home.submit(bob.sign(alice.address, 100))).isEqualTo("debited");
    assertThat(List.of(home.getTitle(alice), home.getTitle(bob))).containsExactly(9_800L, 200L);
  }

  @Test
  void signsOneSuccessorOfAState() {
    Submission first = alice.sign(bob.address, 1);
    Submission second = alice.sign(bob.address, 2);
    assertThat(home.submit(first)).isEqualTo("debited");
    assertThat(home.submit(second)).isEqualTo(Decision.Skipped.SEQUENCE_TAKEN);
    assertThat(home.submit(first)).isEqualTo(Decision.Skipped.SEQUENCE_TAKEN);
    assertThat(
            home.submit(
                alice.sign(
                    bob.address,
                    1,
                    2,
                    second.terms().nextStateHash(),
                    second.opening().totals().addDebit(1))))
        .isEqualTo(Decision.Skipped.UNKNOWN_PRIOR_STATE);
    assertThat(home.getTitle(alice)).isEqualTo(9_999);
  }

  @Test
  void refusesWithoutChangingTheChain() {
    Channel before = home.machine.getState().getChannel(alice.address);
    Totals totals = before.totals();
    Map<Submission, RefusalReason> cases =
        Map.of(
            alice.sign(bob.address, 10_001), RefusalReason.INSUFFICIENT_FUNDS,
            alice.sign(bob.address, 5, 1, before.stateHash(), totals.addDebit(4)),
                RefusalReason.INVALID_TOTALS,
            alice.sign(bob.address, 5, 1, before.stateHash(), totals.addDebit(5).addCredit(1)),
                RefusalReason.INVALID_TOTALS,
            alice.sign(bob.address, 5, 1, before.stateHash(), totals.addDebit(5).addDeposit(1)),
                RefusalReason.INVALID_TOTALS,
            alice.sign(carol.address, ZoneFixture.BOND + 1), RefusalReason.NET_DEBIT_CAP,
            alice.sign(Address.ofLedgerAccount(alice.address.key()), 99),
                RefusalReason.BELOW_MINIMUM_WITHDRAWAL);
    cases.forEach(
        (submission, reason) -> {
          assertThat(home.submit(submission)).isEqualTo(reason);
          verifier.verifyRefusal(
              submission.transfer(), reason, home.blocks.getLast().getInclusion(0));
        });
    assertThat(home.machine.getState().getChannel(alice.address)).isEqualTo(before);
    assertThat(home.submit(bob.sign(alice.address, 1))).isEqualTo(Decision.Skipped.UNKNOWN_CHANNEL);
  }

  @Test
  void neverSignsARefusedTransferEvenIfTheClockFallsBack() {
    Submission submission = alice.sign(carol.address, 10);
    home.downLinks = List.of(1);
    assertThat(home.submit(submission)).isEqualTo(RefusalReason.LINK_DOWN);
    home.downLinks = List.of();
    home.time = submission.terms().expiresAt();
    home.consumeLedgerBlock();
    assertThat(home.submit(submission)).isEqualTo(RefusalReason.LINK_DOWN);
    home.time++;
    home.consumeLedgerBlock();
    assertThat(home.machine.getState().findRefusal(submission.transfer().id())).isNull();
    home.time -= 60_000;
    assertThat(home.submit(submission)).isEqualTo(RefusalReason.EXPIRED);
  }

  @Test
  void appliesLinkInOrderExactlyOnce() {
    DebitSegment first = payAway(10);
    DebitSegment second = payAway(20);
    away.deliver(second);
    assertThat(away.getTitle(carol)).isEqualTo(10_000);
    away.deliver(first, first, second, first);
    assertThat(away.getTitle(carol)).isEqualTo(10_030);
    verifier.verifyCreditRecord(away.blocks.getLast().getCreditRecord(3));
  }

  @Test
  void consumesNothingFromALaterEpoch() {
    home.consumeLedgerBlock();
    DebitSegment segment = payAway(10);
    away.deliver(segment);
    assertThat(away.getTitle(carol)).isEqualTo(10_000);
    away.consumeLedgerBlock();
    away.deliver(segment);
    assertThat(away.getTitle(carol)).isEqualTo(10_010);
  }

  @Test
  void freesTheCapByInflowOrSettledBooks() {
    payAway(ZoneFixture.BOND);
    long height = home.blocks.size();
    assertThat(home.submit(alice.sign(carol.address, 1))).isEqualTo(RefusalReason.NET_DEBIT_CAP);
    away.submit(carol.sign(alice.address, 700));
    home.deliver(away.blocks.getLast().extractDebitSegments().get(0));
    payAway(700);
    home.consumeLedgerBlock(new LedgerEvent.BooksSettled(0, height));
    assertThat(home.machine.getState().getUnsettledOutflow()).isEqualTo(Int128.of(700));
    assertThat(home.submit(alice.sign(carol.address, ZoneFixture.BOND - 699)))
        .isEqualTo(RefusalReason.NET_DEBIT_CAP);
    payAway(ZoneFixture.BOND - 700);
  }

  @Test
  void stopsDebitsButNotCreditsAfterAnExit() {
    home.submit(alice.sign(bob.address, 500));
    home.consumeLedgerBlock(
        new LedgerEvent.ExitUpdated(bob.address, Int128.ZERO, Int128.of(500), 0, 0));
    assertThat(home.submit(bob.sign(alice.address, 1))).isEqualTo(RefusalReason.CHANNEL_EXITING);
    home.submit(alice.sign(bob.address, 40));
    home.consumeLedgerBlock(
        new LedgerEvent.ExitPaid(bob.address, Int128.of(500), Int128.of(500), Int128.ZERO));
    assertThat(home.getTitle(bob)).isEqualTo(40);
    assertThat(home.machine.getState().getBooks().titlesTotal()).isEqualTo(Int128.of(9_500));
  }

  @Test
  void provesTitlesAsOfTheCheckpoint() {
    List<Owner> owners = IntStream.rangeClosed(1, 20).mapToObj(home::createOwner).toList();
    home.consumeLedgerBlock();
    home.submit(alice.sign(owners.getFirst().address, 1_000));
    for (int i = 0; i < owners.size(); i++) {
      TitleProof proof = home.machine.proveTitle(owners.get(i).address, ZoneFixture.ZONE_KEY);
      verifier.verifyTitle(proof);
      assertThat(proof.title()).isEqualTo(Int128.of(i + 1));
      assertThat(proof.checkpoint().checkpoint().titlesRoot().sum()).isEqualTo(Int128.of(10_210));
    }

    TitleList list = home.machine.listTitles(ZoneFixture.ZONE_KEY).get();
    verifier.verifyTitleList(list);
    List<TitleList.Leaf> leaves = list.leaves();
    assertThatThrownBy(
            () ->
                verifier.verifyTitleList(
                    new TitleList(list.checkpoint(), leaves.subList(0, leaves.size() - 1))))
        .hasMessageContaining("with sum 10190");
  }

  @Test
  void preparesTheSameCheckpointInSlices() {
    ZoneFixture twin = new ZoneFixture(0);
    twin.createOwner(10_000);
    twin.createOwner(0);
    for (int epoch = 0; epoch < 6; epoch++) {
      Submission payment = alice.sign(bob.address, 1);
      for (ZoneFixture zone : List.of(home, twin)) {
        zone.random.setSeed(epoch);
        zone.consumeLedgerBlock(
            zone.random
                .ints(epoch == 0 ? 4_000 : 700, 0, 4_000)
                .mapToObj(
                    key ->
                        new LedgerEvent.Credited(
                            new Address(0, new PublicKey(new Hash(key, 0, 0, 0))),
                            Hash.ZERO,
                            1,
                            null))
                .toArray(LedgerEvent[]::new));
        zone.time += 1_900;
        zone.submit(payment);
      }
      for (int slice = 0; slice <= epoch; slice++) {
        home.machine.takeDeferredWork().forEach(Runnable::run);
      }
      assertThat(home.machine.proveTitle(alice.address, ZoneFixture.ZONE_KEY))
          .isNotNull()
          .isEqualTo(twin.machine.proveTitle(alice.address, ZoneFixture.ZONE_KEY));
      assertThat(Objects.requireNonNull(home.machine.listTitles(ZoneFixture.ZONE_KEY)).get())
          .isEqualTo(Objects.requireNonNull(twin.machine.listTitles(ZoneFixture.ZONE_KEY)).get());
      assertThat(home.blocks.getLast().getHeader()).isEqualTo(twin.blocks.getLast().getHeader());
    }
    assertThat(twin.machine.proveTitle(alice.address, ZoneFixture.ZONE_KEY)).isNotNull();
  }

  @Test
  void restoresAndReplaysTheSameState() {
    LedgerEvent[] deposits =
        IntStream.range(0, 3_000)
            .mapToObj(
                i ->
                    new LedgerEvent.Credited(
                        new Address(0, new PublicKey(Hash.generate(home.random))),
                        Hash.generate(home.random),
                        i + 1,
                        null))
            .toArray(LedgerEvent[]::new);
    home.consumeLedgerBlock(deposits);
    home.submit(alice.sign(bob.address, 20_000));
    StateSnapshot snapshot = home.machine.takeSnapshot();
    List<Bytes> chunks = toBytes(snapshot);
    payAway(5);
    home.submit(alice.sign(bob.address, 7));
    assertThat(toBytes(snapshot)).as("later writes must not reach a snapshot").isEqualTo(chunks);

    ZoneStateMachine rebuilt =
        new ZoneStateMachine(
            ZoneFixture.GENESIS,
            0,
            0,
            StateSnapshot.fromChunks(snapshot.toChunks().iterator()),
            99);
    assertThat(toBytes(rebuilt.takeSnapshot())).isEqualTo(chunks);
    home.blocks
        .subList((int) snapshot.getHeight(), home.blocks.size())
        .forEach(block -> rebuilt.replay(block.getBlock()));
    rebuilt.markReleased(Long.MAX_VALUE);
    home.machine.markReleased(Long.MAX_VALUE);
    assertThat(toBytes(rebuilt.takeSnapshot())).isEqualTo(toBytes(home.machine.takeSnapshot()));

    home.consumeLedgerBlock();
    BlockHeader incrementalCheckpoint = home.blocks.getLast().getHeader();
    home.machine = rebuilt;
    home.consumeLedgerBlock();
    assertThat(home.blocks.getLast().getHeader()).isEqualTo(incrementalCheckpoint);
  }

  @Test
  void aClosedLinkCreditsNothingAndDeliveredTransfersAreNotPending() {
    DebitSegment segment = payAway(5);
    payAway(6);
    away.consumeLedgerBlock(new LedgerEvent.LinkClosed(1, 0));
    away.consumeLedgerBlock();
    away.deliver(segment);
    assertThat(away.getTitle(carol)).isEqualTo(10_000);

    home.consumeLedgerBlock(new LedgerEvent.Delivered(0, 1, 1));
    assertThat(home.machine.getState().getPendingCount(1)).isEqualTo(1);
  }

  private DebitSegment payAway(long amount) {
    assertThat(home.submit(alice.sign(carol.address, amount))).isEqualTo("debited");
    return home.blocks.getLast().extractDebitSegments().get(1);
  }

  private static List<Bytes> toBytes(StateSnapshot snapshot) {
    return snapshot.toChunks().stream().map(Bytes::new).toList();
  }
}
