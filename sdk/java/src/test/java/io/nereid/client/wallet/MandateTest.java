package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantStatus.State;
import io.nereid.protocol.grant.Limits;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A payee charges an offline payer within a mandate's limits, once for each reference. */
class MandateTest extends DrawFixture {
  private final GrantChain mandate = createMandate(alice, "music");

  @Test
  void chargesWithinItsLimitsInEachPeriod() {
    alice.getHost().crash();
    assertThat(charge(mandate, 61, "a").reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    PaymentResult first = charge(mandate, 60, "a");
    assertThat(List.of(first.status(), first.duplicate())).containsExactly(Status.FINAL, false);
    assertThat(charge(mandate, 41, "b").reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    assertThat(getStatus(mandate).remainder()).isEqualTo(40);

    simulation.runFor(Duration.ofSeconds(55));
    assertThat(getStatus(mandate).remainder()).isEqualTo(100);
    assertThat(charge(mandate, 41, "b").status()).isEqualTo(Status.FINAL);
    alice.getHost().restart();
    assertThat(List.of(alice.getBalance(), shop.getBalance())).containsExactly(899L, 101L);
  }

  @Test
  void payerAndPayeeShareReferences() {
    PaymentResult paid = alice.pay(shop, 5, "caf\u00e9");
    PaymentResult repeat = charge(mandate, 5, " cafe\u0301");
    assertThat(List.of(repeat.debit(), repeat.duplicate())).containsExactly(paid.debit(), true);
    assertThatThrownBy(() -> charge(mandate, 6, "caf\u00e9"))
        .isInstanceOf(ReferenceConflictException.class);

    PaymentResult charged = charge(mandate, 7, "tea");
    assertThat(alice.pay(shop, 7, "tea").debit()).isEqualTo(charged.debit());
    assertThat(alice.pay(shop, 1, "cake").status()).isEqualTo(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(13);
  }

  @Test
  void twoServersAndThePayerPayEachReferenceOnceTogether() {
    List<CompletableFuture<PaymentResult>> results = new ArrayList<>();
    for (TestWallet server : List.of(shop, shop.restoreFromKey())) {
      for (int i = 0; i < 20; i++) {
        results.add(server.getCore().getPayee().charge(mandate, 1, "order-" + i, TIMEOUT));
      }
    }
    results.addAll(alice.startPayments(shop, "order-", 10));

    assertThat(shop.joinAll(results)).extracting(PaymentResult::status).containsOnly(Status.FINAL);
    assertThat(shop.getBalance()).isEqualTo(20);
  }

  @Test
  void chargesOnceWhereverThePayeeCrashes() {
    for (int i = 0; i < 40; i++) {
      var unused = getPayee().charge(mandate, 1, "order-" + i, TIMEOUT);
      simulation.runFor(Duration.ofNanos(i * 500_000L));
      shop.getHost().crash();
      shop.getHost().restart();
      assertThat(charge(mandate, 1, "order-" + i).status()).isEqualTo(Status.FINAL);
    }
    assertThat(shop.getBalance()).isEqualTo(40);
  }

  @Test
  void refusalAfterACrashCoversTheDrawThatAGatewayHasKept() {
    alice.pay(shop, 990, "sofa");
    List<HttpRequest> kept = new ArrayList<>();
    shop.rewriteRequests(
        request -> {
          if (!request.path().equals("/v1/draws")) {
            return request;
          }
          kept.add(request);
          return SimulatedCluster.createPost("/v1/missing", "");
        });
    assertThat(shop.join(getPayee().charge(mandate, 10, "a", Duration.ofSeconds(1))).status())
        .isEqualTo(Status.UNKNOWN);
    shop.rewriteRequests(request -> request).getHost().restart();
    assertThat(shop.join(getPayee().getCharge(mandate, "a", TIMEOUT)).status())
        .isEqualTo(Status.UNKNOWN);
    assertThatThrownBy(() -> charge(mandate, 9, "a"))
        .isInstanceOf(ReferenceConflictException.class);

    GrantChain hold = placeHold(alice, 10, LIFETIME, "ride");
    assertThat(charge(mandate, 10, "a").reason()).isEqualTo(AbandonReason.INSUFFICIENT_FUNDS);
    shop.join(getPayee().voidHold(hold, TIMEOUT));

    assertThat(cluster.fetch(cluster.waitForLeader(0), kept.getFirst()).decodeJson(Outcome.class))
        .isInstanceOf(Outcome.Refused.class);
    assertThat(shop.join(getPayee().getCharge(mandate, "a", TIMEOUT)).status())
        .isEqualTo(Status.NOT_FOUND);
  }

  @Test
  void lookupCoversTheChargesThatAreInProgress() {
    var unused = getPayee().charge(mandate, 1, "a", TIMEOUT);
    CompletableFuture<PaymentResult> queued = getPayee().charge(mandate, 1, "b", TIMEOUT);
    PaymentLookup lookup = shop.join(getPayee().getCharge(mandate, "b", TIMEOUT));

    assertThat(List.of(lookup.status(), shop.join(queued).status())).containsOnly(Status.FINAL);
  }

  @Test
  void drawSurvivesALeaderChange() {
    Draw draw = signDraw(mandate, 5, "a");
    simulation.getHost(cluster.waitForLeader(0)).crash();

    for (int i = 0; i < 2; i++) {
      assertThat(post("/v1/draws", draw).decodeJson(Outcome.class).findDebit().transfer())
          .isEqualTo(draw.transfer());
    }
  }

  @Test
  void endedMandateChargesNothingButStillReportsItsPayments() {
    assertThat(createMandate(alice.restoreFromKey(), "music")).isEqualTo(mandate);
    charge(mandate, 5, "a");
    Draw prepared = signDraw(mandate, 5, "b");
    alice.join(alice.getCore().endMandate(mandate.terms(), TIMEOUT));

    assertThat(readError(post("/v1/draws", prepared)).code()).isEqualTo(ErrorCode.GRANT_ENDED);
    assertThat(charge(mandate, 5, "b").reason()).isEqualTo(AbandonReason.GRANT_ENDED);
    assertThat(charge(mandate, 5, "a").duplicate()).isTrue();
    assertThat(getStatus(mandate).state()).isEqualTo(State.ENDED);
    alice.join(alice.getCore().endMandate(mandate.terms(), TIMEOUT));

    GrantChain renewed = createMandate(alice, "music");
    assertThat(charge(renewed, 5, "a").duplicate()).isTrue();
    shop.join(getPayee().endMandate(renewed, TIMEOUT));
    assertThat(listGrants()).isEmpty();
  }

  @Test
  void mandateOfADeviceSpendsItsLimitsAndEndsWithIt() {
    TestWallet phone = alice.addDevice(new DeviceOptions(new Limits(50, 70, 0), LIFETIME, ""));
    assertThatThrownBy(() -> createMandate(phone, "music")).hasMessageContaining("another signer");
    GrantChain video = createMandate(phone, "video");

    assertThat(charge(video, 51, "a").reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    assertThat(charge(video, 50, "a").status()).isEqualTo(Status.FINAL);
    assertThat(phone.pay(shop, 21, "b").reason()).isEqualTo(AbandonReason.GRANT_LIMIT);
    phone.join(phone.getCore().endMandate(mandate.terms(), TIMEOUT));
    revokeDevice(phone);
    assertThat(charge(video, 1, "c").reason()).isEqualTo(AbandonReason.GRANT_ENDED);
  }

  @Test
  void exitEndsTheMandateAndPaysTheRest() {
    charge(mandate, 60, "a");
    alice.join(alice.getCore().exit(TIMEOUT));

    assertThat(alice.waitForExitPhase(ExitView.Phase.PAID).paidTotal()).isEqualTo(Int128.of(940));
    assertThat(getStatus(mandate).state()).isEqualTo(State.EXITED);
    assertThat(charge(mandate, 1, "b").reason()).isEqualTo(AbandonReason.GRANT_ENDED);
  }
}
