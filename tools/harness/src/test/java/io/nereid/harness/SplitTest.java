package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A zone signs all members of a split or none, however they reach it. */
class SplitTest extends ZoneFixture {
  private final Account dave = new Account(cluster, 1, 0);

  @Test
  void paysEveryPartOnceInAnyOrderAndAcrossARestart() {
    List<Submission> members = signSplit(900, 90, 10);

    assertThat(submitBatch(members.reversed())).containsOnly("final");
    waitForLeader(0).restart();

    assertThat(submitBatch(members)).containsOnly("final");
    assertThat(submitBatch(members.subList(1, 2))).containsOnly("final");
    assertThat(listBalances()).containsExactly(9_000L, 900L, 90L, 10L);
  }

  @Test
  void refusesOnlyTheFirstMemberIfTheLastLacksFunds() {
    List<Submission> members = signSplit(9_000, 990, 11);

    assertThat(submitBatch(members))
        .containsExactly(
            RefusalReason.INSUFFICIENT_FUNDS,
            ErrorCode.UNKNOWN_PRIOR_STATE,
            ErrorCode.UNKNOWN_PRIOR_STATE);

    alice.submit(alice.sign(bob, 1));
    assertThat(submitBatch(members).getFirst()).isEqualTo("conflict");
    assertThat(listBalances()).containsExactly(9_999L, 1L, 0L, 0L);
  }

  @Test
  void paysNobodyWhileTheLinkOfOneMemberIsDown() {
    network.partition(replicas, cluster.listReplicas(1));
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(submitBatch(signSplit(900, 90, 10)).getFirst()).isEqualTo(RefusalReason.LINK_DOWN);

    assertThat(listBalances()).containsExactly(10_000L, 0L, 0L, 0L);
  }

  @Test
  void incompleteOrMixedMembersDecideNothing() {
    List<Submission> members = signSplit(900, 90, 10);
    List<Submission> others = signSplit(900, 80, 20);

    assertThat(submitBatch(members.subList(0, 2))).containsOnly(ErrorCode.INCOMPLETE_SPLIT);
    assertThat(submitBatch(List.of(members.get(0), others.get(1), others.get(2))))
        .containsOnly(ErrorCode.INCOMPLETE_SPLIT);

    assertThat(alice.readBalance()).isEqualTo(10_000);
    assertThat(submitBatch(members)).containsOnly("final");
  }

  @Test
  void waitsForItsPredecessorAndReleasesItsSuccessor() {
    Submission predecessor = alice.sign(bob, 1);
    Transfer first = alice.signAfter(predecessor, bob, 1).terms();
    List<Submission> members = signSplit(first, predecessor.opening().totals(), 900, 90, 10);
    List<Submission> batch = new ArrayList<>(members);
    batch.addFirst(alice.signAfter(members.getLast(), bob, 1));
    batch.add(predecessor);

    assertThat(submitBatch(batch)).containsOnly("final");
  }

  @Test
  void upgradedNetworkRejectsASplitUntilItIsEnabled() {
    cluster.setPermissions(Permissions.NONE);

    assertThat(submitBatch(signSplit(900, 90, 10))).containsOnly(ErrorCode.NOT_ENABLED);
  }

  private List<Submission> signSplit(long... amounts) {
    return signSplit(alice.sign(bob, 1).terms(), alice.readView().totals(), amounts);
  }

  private List<Submission> signSplit(Transfer first, Totals priorTotals, long... amounts) {
    Split split =
        new Split(
            "order-1",
            List.of(
                new Split.Part(bob.address, amounts[0]),
                new Split.Part(carol.address, amounts[1]),
                new Split.Part(dave.address, amounts[2])));
    return split.signMembers(
        first, priorTotals, simulation.getRandom(), terms -> SignedTransfer.sign(terms, alice.key));
  }

  /** Returns for each submission a status, a refusal's reason or an error's code. */
  private List<Object> submitBatch(List<Submission> batch) {
    return cluster.await(alice.sendBatch(cluster.waitForLeader(0), batch)).stream()
        .<Object>map(
            outcome ->
                switch (outcome) {
                  case Outcome.Final _ -> "final";
                  case Outcome.Conflict _ -> "conflict";
                  case Outcome.Refused refused -> refused.reason();
                  case Outcome.Failed failed -> failed.error().code();
                  default -> outcome;
                })
        .toList();
  }

  private List<Long> listBalances() {
    return Stream.of(alice, bob, carol, dave).map(Account::readBalance).toList();
  }
}
