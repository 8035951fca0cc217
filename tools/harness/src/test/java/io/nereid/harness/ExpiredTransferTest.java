package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** An expired transfer has a known outcome, and only a transfer that can never be signed has. */
class ExpiredTransferTest extends ZoneFixture {
  @Test
  void isRefusedWhileItsLinkIsFull() {
    Account payer = new Account(cluster, 0, 100);
    pay(alice, carol, 1);
    cluster.listWatchtowers(1).forEach(Host::pause);
    var _ =
        alice.sendBatch(
            cluster.waitForLeader(0), alice.signPipeline(Collections.nCopies(1_000, carol), 1));
    simulation.runFor(Duration.ofMillis(100));
    var _ =
        alice.sendBatch(
            cluster.waitForLeader(0), alice.signPipeline(Collections.nCopies(1_000, carol), 1));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(getError(payer.submit(payer.sign(carol, 1))).code()).isEqualTo(ErrorCode.OVERLOADED);

    assertThat(payer.submit(sign(payer, carol.address, -1_000)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.EXPIRED));
  }

  @Test
  void isRefusedAfterAGapInItsPipelineWhileTheZoneSheds() {
    pay(alice, carol, 1);
    Account payer = new Account(cluster, 0, 100);
    ChannelView view = payer.readView();
    Submission expired =
        payer.sign(
            carol.address,
            1,
            view.sequence() + 3,
            Hash.ZERO,
            view.totals(),
            payer.getTime() - 1_000);
    NodeId leader = cluster.waitForLeader(0);
    cluster.listWatchtowers(1).forEach(Host::pause);
    var _ = alice.sendBatch(leader, alice.signPipeline(Collections.nCopies(100, carol), 1));
    simulation.runFor(Duration.ofSeconds(1));
    var _ = alice.sendBatch(leader, alice.signPipeline(Collections.nCopies(1_000, carol), 1));
    simulation.runFor(Duration.ofMillis(100));

    assertThat(payer.decodeOutcome(expired, cluster.await(payer.send(leader, expired))))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(
            simulation
                .getHost(leader)
                .getMetrics()
                .getValue("nereid_zone_submissions_total", "outcome", "overloaded"))
        .isPositive();
  }

  @Test
  void unexpiredTransferIsRefusedWhileTheRecipientsZoneCreditsNothing() {
    Account payer = new Account(cluster, 0, 100);
    pay(alice, carol, 1);
    cluster.listWatchtowers(1).forEach(Host::pause);
    var _ =
        alice.sendBatch(
            cluster.waitForLeader(0), alice.signPipeline(Collections.nCopies(1_000, carol), 1));
    simulation.runFor(Duration.ofSeconds(11));

    assertThat(payer.submit(payer.sign(carol, 1)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusalReason.LINK_DOWN));

    cluster.listWatchtowers(1).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(2));
    pay(payer, carol, 2);
  }

  @Test
  void hasAKnownOutcomeIfItsChannelHasReceivedNothing() {
    Submission payment = sign(bob, carol.address, 5_000);
    assertThat(getError(bob.submit(payment)).outcomeKnown()).isFalse();

    simulation.runFor(Duration.ofSeconds(6));

    ApiError error = getError(bob.submit(payment));
    assertThat(error.code()).isEqualTo(ErrorCode.UNKNOWN_CHANNEL);
    assertThat(error.outcomeKnown()).isTrue();
  }

  @Test
  void transferToAnAbsentZoneHasAKnownOutcomeOnlyAfterItsExpiry() {
    Address recipient = new Address(2, carol.address.key());
    Submission payment = sign(alice, recipient, 5_000);
    assertThat(getError(alice.submit(payment)).outcomeKnown()).isFalse();
    assertThat(getError(alice.submit(sign(alice, recipient, 3_600_000))).outcomeKnown()).isFalse();

    simulation.runFor(Duration.ofSeconds(6));

    ApiError error = getError(alice.submit(payment));
    assertThat(error.code()).isEqualTo(ErrorCode.INVALID_RECIPIENT);
    assertThat(error.outcomeKnown()).isTrue();
  }

  @Test
  void transferToAZoneThatCanNeverExistHasAKnownOutcome() {
    Address recipient = new Address(Genesis.MAX_ZONES, carol.address.key());

    assertThat(getError(alice.submit(sign(alice, recipient, 20_000))).outcomeKnown()).isTrue();
  }

  private static Submission sign(Account sender, Address recipient, long lifetimeMillis) {
    ChannelView view = sender.readView();
    return sender.sign(
        recipient,
        1,
        view.sequence() + 1,
        view.stateHash(),
        view.totals(),
        sender.getTime() + lifetimeMillis);
  }

  private static ApiError getError(Outcome outcome) {
    assertThat(outcome).isInstanceOf(Outcome.Failed.class);
    return ((Outcome.Failed) outcome).error();
  }
}
