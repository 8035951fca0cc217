package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.rpc.ServiceClient;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.GrantStatus.State;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A hold reserves its total for its payee, until that is captured, voided or expired. */
class HoldTest extends DrawFixture {
  private final GrantChain hold = placeHold(alice, 900, Duration.ofSeconds(40), "ride");

  @Test
  void capturesInPartsAndVoidsTheRest() {
    assertThat(alice.pay(shop, 101, "tea").reason()).isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);
    assertThatThrownBy(() -> placeHold(alice, 101, LIFETIME, "hotel"))
        .hasMessageContaining("insufficient_funds");
    assertThat(alice.pay(shop, 100, "tea").status()).isEqualTo(Status.FINAL);
    assertThat(charge(createMandate(alice, "music"), 1, "a").reason())
        .isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);

    assertThat(capture(hold, 500, "fare").status()).isEqualTo(Status.FINAL);
    assertThat(capture(hold, 401, "tip").reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    assertThat(getStatus(hold).remainder()).isEqualTo(400);
    var tip = getPayee().capture(hold, 125, "tip", TIMEOUT);
    shop.join(getPayee().voidHold(hold, TIMEOUT));

    assertThat(shop.join(tip).status()).isEqualTo(Status.FINAL);
    assertThat(capture(hold, 1, "toll").reason()).isEqualTo(AbandonReason.GRANT_ENDED);
    assertThat(alice.pay(shop, 275, "rest").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void lastCaptureEndsTheHoldAndIsStillFound() {
    PaymentResult captured = capture(hold, 900, "fare");

    assertThat(getStatus(hold).state()).isEqualTo(State.ENDED);
    assertThat(capture(hold, 900, "fare").debit()).isEqualTo(captured.debit());
  }

  @Test
  void expiryReleasesTheRest() {
    capture(hold, 100, "fare");
    simulation.runFor(Duration.ofSeconds(45));

    assertThat(getStatus(hold).state()).isEqualTo(State.EXPIRED);
    assertThat(capture(hold, 1, "tip").reason()).isEqualTo(AbandonReason.GRANT_ENDED);
    assertThat(alice.pay(shop, 900, "rest").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void payerCannotEndIt() {
    assertThatThrownBy(() -> alice.join(alice.getCore().endMandate(hold.terms(), TIMEOUT)))
        .hasMessageContaining("expected a MANDATE");
    GrantRevocation revocation = GrantRevocation.sign(hold.terms(), alice.getSigner().key());

    assertThat(readError(post("/v1/grant-revocations", revocation)).code())
        .isEqualTo(ErrorCode.ORDER_REJECTED);
    assertThat(getStatus(hold).state()).isEqualTo(State.ACTIVE);
  }

  @Test
  void cancellationOfThePayersTransfersDoesNotStopACapture() {
    Draw draw = signDraw(hold, 900, "fare");
    StateOpening opening = new StateOpening(Totals.ZERO, Hash.ZERO);
    Transfer terms = draw.terms();
    Transfer cancellation =
        Transfer.create(
            terms.networkId(),
            terms.sender(),
            alice.getCore().getLedgerAccount(),
            1,
            terms.sequence(),
            terms.priorStateHash(),
            terms.expiresAt() + 5_000,
            "",
            opening);
    Submission submission =
        new Submission(SignedTransfer.sign(cancellation, alice.getSigner().key()), opening);

    assertThat(post("/v1/transfers", submission).decodeJson(Outcome.class))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(post("/v1/draws", draw).decodeJson(Outcome.class)).isInstanceOf(Outcome.Final.class);
  }

  @Test
  void payerThatPaysContinuouslyDoesNotStarveACapture() {
    alice.fund(100_000);
    List<CompletableFuture<PaymentResult>> payments = new ArrayList<>();
    CompletableFuture<PaymentResult> fare = null;
    for (int millis = 0; millis < 1_000; millis++) {
      payments.add(alice.startPayment(shop, 1, "spam-" + millis));
      simulation.runFor(Duration.ofMillis(1));
      fare = millis == 200 ? getPayee().capture(hold, 900, "fare", TIMEOUT) : fare;
    }

    assertThat(fare).isCompletedWithValueMatching(it -> it.status() == Status.FINAL);
    assertThat(alice.joinAll(payments))
        .extracting(PaymentResult::status)
        .containsOnly(Status.FINAL);
  }

  @Test
  void holdOfADeviceIsChargedToItAtOnceAndOutlivesIt() {
    TestWallet phone = alice.addDevice(new DeviceOptions(new Limits(50, 70, 0), LIFETIME, ""));
    assertThatThrownBy(() -> placeHold(phone, 51, LIFETIME, "a"))
        .hasMessageContaining("grant_limit");
    GrantChain parking = placeHold(phone, 50, LIFETIME, "a");
    assertThatThrownBy(() -> placeHold(phone, 21, LIFETIME, "b"))
        .hasMessageContaining("grant_limit");
    revokeDevice(phone);

    assertThat(capture(parking, 50, "parking").status()).isEqualTo(Status.FINAL);
  }

  @Test
  void longestHoldIsAcceptedAndVerifiedByItsPayee() {
    HoldOptions options = new HoldOptions(shop.getAddress(), 1, Duration.ofDays(30), "hotel");
    GrantEvidence evidence = alice.join(alice.getCore().placeHold(options, TIMEOUT));

    assertThat(shop.join(getPayee().verifyGrant(evidence, TIMEOUT)).state())
        .isEqualTo(State.ACTIVE);
    GrantEvidence forged = new GrantEvidence(hold, evidence.inclusion());
    assertThatThrownBy(() -> shop.join(getPayee().verifyGrant(forged, TIMEOUT)))
        .isInstanceOf(VerificationException.class);
    assertThatThrownBy(() -> new HoldOptions(shop.getAddress(), 1, Duration.ofDays(31), "hotel"))
        .hasMessageContaining("30 days");
  }

  @Test
  void payeeRejectsAHoldThatItCannotCaptureAtOnce() {
    Grant.Terms model = hold.terms();
    for (long number = 2; number <= 3; number++) {
      Grant.Terms terms =
          new Grant.Terms(
              model.networkId(),
              model.channel(),
              number,
              Grant.Kind.HOLD,
              model.grantee(),
              model.recipient(),
              null,
              model.deadline(),
              number == 2 ? model.expiresAt() : model.startsAt(),
              model.expiresAt(),
              new Limits(number == 2 ? 10 : 1, 10, 0),
              "");
      GrantEvidence evidence =
          post("/v1/grants", new GrantChain(terms.sign(alice.getSigner().key()), null))
              .decodeJson(GrantEvidence.class);

      assertThatThrownBy(() -> getPayee().verifyGrant(evidence, TIMEOUT))
          .hasMessageContaining("expected equal limits and a start");
    }
  }

  @Test
  void payeeRejectsAHoldThatPaysAnotherChannelUnlessItExpectsThat() {
    Address other = TestWallet.withHomeKey(cluster, 0).getAddress();
    HoldOptions options = new HoldOptions(other, shop.getAddress().key(), 10, LIFETIME, "ride");
    GrantEvidence evidence = alice.join(alice.getCore().placeHold(options, TIMEOUT));

    assertThatThrownBy(() -> getPayee().verifyGrant(evidence, TIMEOUT))
        .hasMessageContaining("recipient is " + other);
    assertThatThrownBy(() -> capture(evidence.grants(), 10, "fare"))
        .hasMessageContaining("recipient is " + other);
    Payee agent = getPayee().withRecipient(other);
    assertThat(shop.join(agent.capture(evidence.grants(), 10, "fare", TIMEOUT)).status())
        .isEqualTo(Status.FINAL);
  }

  @Test
  void policyLimitsNewHoldsAndAFreezeStopsCaptures() {
    SigningKey key = SigningKey.generate(simulation.getRandom());
    cluster.setPermissions(
        Permissions.INITIAL.withKey(
            new Permissions.ServiceKey("aml", Permissions.Role.COMPLIANCE, key.getPublicKey())));
    ServiceClient compliance = new ServiceClient(shop.getNetwork(), key);
    shop.join(compliance.setLimits(alice.getAddress(), new Limits(10, 10, 0), TIMEOUT));
    assertThatThrownBy(() -> placeHold(alice, 11, LIFETIME, "a"))
        .hasMessageContaining("policy_limit");

    shop.join(compliance.setFrozen(alice.getAddress(), true, TIMEOUT));
    assertThat(capture(hold, 1, "fare").reason()).isEqualTo(AbandonReason.CHANNEL_FROZEN);
    shop.join(getPayee().voidHold(hold, TIMEOUT));
    assertThat(listGrants()).isEmpty();
  }

  @Test
  void holdsThatKeepConflictingDelayThePayerByAtMostASecondAtOnce() {
    List<Draw> stale = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      stale.add(signDraw(placeHold(alice, 1, LIFETIME, "hostile-" + i), 1, "a"));
    }
    alice.pay(shop, 1, "winner");
    NodeId leader = cluster.waitForLeader(0);
    Duration longest = Duration.ZERO;
    for (int i = 0; i < 30; i++) {
      for (Draw draw : stale) {
        var unused = cluster.send(leader, SimulatedCluster.createPost("/v1/draws", draw), TIMEOUT);
      }
      simulation.runFor(Duration.ofMillis(300));
      Duration start = simulation.getElapsedTime();
      assertThat(alice.pay(shop, 1, "tea-" + i).status()).isEqualTo(Status.FINAL);
      longest = Collections.max(List.of(longest, simulation.getElapsedTime().minus(start)));
    }

    assertThat(longest).isBetween(Duration.ofMillis(500), Duration.ofMillis(1_100));
  }

  @Test
  void sealEndsTheHoldAndTheExitPaysWhatWasNotCaptured() {
    GrantChain hotel = placeHold(alice, 100, LIFETIME, "hotel");
    capture(hotel, 60, "night");
    cluster.listReplicas(0).forEach(Host::crash);
    alice.join(alice.getCore().exit(TIMEOUT));

    assertThat(alice.waitForExitPhase(ExitView.Phase.PAID).paidTotal()).isEqualTo(Int128.of(940));
    assertThat(getStatus(hotel).state()).isEqualTo(State.ZONE_SEALED);
    assertThat(capture(hotel, 1, "bar").status()).isEqualTo(Status.NOT_SENT);
    shop.join(getPayee().voidHold(hotel, TIMEOUT));
  }
}
