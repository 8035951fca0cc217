package io.nereid.runtime.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.membership.TestTriple.Disk;
import io.nereid.runtime.membership.TestTriple.Packet;
import io.nereid.runtime.membership.TestTriple.Process;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedules that lose a commit without one of the rules, and those that must not wait. */
class MembershipTest {
  private static final Membership.Heartbeat NO_HEARTBEAT =
      new Membership.Heartbeat(0, null, 0, true);

  private final TestTriple triple = new TestTriple(1);
  private final List<Process> initial = triple.startAll();
  private final Process a = initial.get(0);
  private final Process b = initial.get(1);
  private final Process c = initial.get(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoMembersRestartInTurnWhileTheThirdIsDownAndThenReadmitIt(boolean losesDisk) {
    leaveRecord(b, c);
    leaveRecord(c, b);
    commit(b, c);

    Process b1 = b.startSuccessor(losesDisk ? Disk.EMPTY : b.disk);
    commit(b1, c);
    Process c1 = c.startSuccessor(losesDisk ? Disk.EMPTY : c.disk);
    commit(b1, c1);
    Process b2 = b1.startSuccessor(losesDisk ? Disk.EMPTY : b1.disk);
    commit(b2, c1);

    Process a1 = a.startSuccessor(a.disk);
    a1.exchangeWith(b2);
    a1.exchangeWith(c1);
    b2.exchangeWith(c1);
    commit(a1, b2);
    commit(a1, c1);
  }

  @Test
  void oneReplyWithoutARecordIsNoBound() {
    commit(a, b);
    assertNoCommit(b.startSuccessor(Disk.EMPTY), c);
  }

  @Test
  void anExcludedMemberIsInNoQuorum() {
    leaveRecord(b, c);
    assertThat(b.tryCommitWith(a)).isFalse();
    commit(b.startSuccessor(Disk.EMPTY), c);
  }

  @Test
  void aRecordBoundsTheCommitsThatItsHolderLacks() {
    commit(a, b);
    leaveRecord(b, c);
    Process b1 = b.startSuccessor(Disk.EMPTY);
    assertNoCommit(b1, c);
    assertThat(b1.membership.isJoined()).isTrue();
  }

  @Test
  void aStartByARecordInheritsTheExclusion() {
    leaveRecord(b, c);
    Process b1 = b.startSuccessor(b.disk);
    b1.exchangeWith(c);
    assertNoCommit(b1, a);
    commit(b1.startSuccessor(Disk.EMPTY), c);
  }

  @Test
  void aReadmissionWaitsForTheHoldersConfirmation() {
    leaveRecord(b, c);
    Packet earlierConfirmation = c.createPacket(b.member);
    assertNoCommit(b, a);
    b.receive(earlierConfirmation);
    assertNoCommit(b, a);
    b.exchangeWith(c);
    commit(b, a);
    assertNoCommit(b.startSuccessor(Disk.EMPTY), c);
  }

  @Test
  void aWithdrawnRecordIsRefusedWhenItArrivesLate() {
    Packet record = delayRecord();
    b.exchangeWith(a);
    b.exchangeWith(c);
    commit(a, b);
    c.receive(record);
    assertNoCommit(b.startSuccessor(Disk.EMPTY), c);
  }

  @Test
  void aRecordForAnEarlierProcessOfItsHolderIsRefused() {
    Packet record = delayRecord();
    b.exchangeWith(a);
    b.exchangeWith(c);
    Process c1 = c.startSuccessor(c.disk);
    c1.exchangeWith(a);
    // A reply alone, without the heartbeat that would repeat the withdrawal's sequence.
    c1.receive(new Packet(b.member, c.member, c1.registry.getNumbers(), NO_HEARTBEAT, 0, null));
    commit(a, b);
    c1.receive(record);
    assertNoCommit(b.startSuccessor(Disk.EMPTY), c1);
  }

  @Test
  void aRecordOfAnEarlierProcessOfItsAuthorIsRefused() {
    Packet record = delayRecord();
    Process b1 = b.startSuccessor(b.disk);
    b1.exchangeWith(c);
    commit(b1, a);
    c.receive(record);
    assertNoCommit(b1.startSuccessor(Disk.EMPTY), c);
  }

  @Test
  void aNewProcessOfTheHolderGetsANewRecord() {
    leaveRecord(b, c);
    leaveRecord(c, b);
    commit(b, c);
    Process c1 = c.startSuccessor(Disk.EMPTY);
    c1.exchangeWith(b);
    Process b1 = b.startSuccessor(Disk.EMPTY);
    assertNoCommit(b1, c1);
    assertThat(b1.bound).isOne();
  }

  @Test
  void aDroppedRecordReturnsOnlyFromARunningAuthor() {
    Packet record = delayRecord();
    c.receive(record);
    c.membership.dropRecords();
    c.receive(record);
    assertThat(c.membership.getHeldRecord(b.member)).isNull();

    b.exchangeWith(c);
    commit(b.startSuccessor(Disk.EMPTY), c);
  }

  @Test
  void aHolderThatHasNotJoinedKeepsNoRecord() {
    Process c1 = c.startSuccessor(c.disk);
    c1.exchangeWith(b);
    leaveRecord(b, c1);
    assertThat(c1.membership.getHeldRecord(b.member)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderKeepsNoRecordOfAMemberThatItExcludes(boolean excludesFirst) {
    if (excludesFirst) {
      leaveRecord(c, a);
    }
    b.excludeThirdBeside(c);
    b.sendTo(c);
    if (!excludesFirst) {
      leaveRecord(c, a);
    }
    // The first process of C runs on, while the second one consents to the readmission.
    Process c1 = c.startSuccessor(c.disk);
    c1.exchangeWith(a);
    b.exchangeWith(a);
    b.exchangeWith(c1);
    commit(a, b);
    assertThat(c.membership.getHeldRecord(b.member)).isNull();
  }

  @Test
  void aMemberNeverExcludesBothPeers() {
    leaveRecord(b, c);
    b.excludeThirdBeside(a);
    assertThat(b.membership.isExcluded(a.member)).isTrue();
    assertThat(b.membership.isExcluded(c.member)).isFalse();
  }

  @Test
  void aMemberThatHearsNobodyExcludesNobody() {
    for (int tick = 0; tick < 2 * TestTriple.TIMEOUT_TICKS; tick++) {
      b.membership.tick();
    }
    assertThat(b.tryCommitWith(a)).isTrue();
    assertThat(b.tryCommitWith(c)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacedProcessIsRefusedAlsoAfterThePeersRestart(boolean restartsPeer) {
    Process b1 = b.startSuccessor(b.disk);
    b1.exchangeWith(c);
    commit(b1, a);
    Process peer = restartsPeer ? c.startSuccessor(c.disk) : c;
    assertNoCommit(b, peer);
    assertThat(b.registry.hasNumber()).isFalse();
  }

  @Test
  void aNumberIsAcceptedOnlyAfterItsSync() {
    Process b1 = b.startSuccessor(b.disk);
    triple.syncsAtOnce = false;
    b1.exchangeWith(c);
    assertThat(b1.membership.hasReplied(c.member)).isFalse();
    c.pendingSyncs.remove().run();
    c.sendTo(b1);
    assertThat(b1.membership.hasReplied(c.member)).isTrue();
  }

  @Test
  void aReplyIsDiscardedWhenTheOtherPeerKnowsALaterProcessOfItsSender() {
    leaveRecord(a, c);
    Process highB = b.startSuccessor(new Disk(withCounter(9), 0));
    highB.exchangeWith(a);
    Process a1 = a.startSuccessor(Disk.EMPTY);
    a1.exchangeWith(c);
    Process lowB = b.startSuccessor(b.disk);
    lowB.exchangeWith(c);
    lowB.exchangeWith(a1);
    a1.exchangeWith(c);
    commit(a1, lowB);
    assertNoCommit(highB, c);
  }

  @Test
  void aStartingProcessThatIsRefusedDiscardsItsReplies() {
    Process lowB = b.startSuccessor(b.disk);
    lowB.exchangeWith(a);
    Process highB = b.startSuccessor(lowB.disk);
    highB.exchangeWith(c);
    commit(highB, a);
    assertNoCommit(lowB, c);
    lowB.exchangeWith(a);
    lowB.exchangeWith(c);
    commit(lowB, a);
  }

  private ProcessNumbers withCounter(long counter) {
    return b.disk.numbers().with(b.member, counter << 30);
  }

  private Packet delayRecord() {
    b.excludeThirdBeside(c);
    return b.createPacket(c.member);
  }

  private static void leaveRecord(Process author, Process holder) {
    author.excludeThirdBeside(holder);
    author.exchangeWith(holder);
  }

  private static void commit(Process first, Process second) {
    first.exchangeWith(second);
    assertThat(first.tryCommitWith(second)).isTrue();
  }

  private static void assertNoCommit(Process first, Process second) {
    first.exchangeWith(second);
    assertThat(first.tryCommitWith(second)).isFalse();
  }
}
