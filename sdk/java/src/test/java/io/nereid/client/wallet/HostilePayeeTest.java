package io.nereid.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Signer;
import io.nereid.client.TestWallet;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a zone answers to a payee that sends what no SDK would. */
class HostilePayeeTest extends DrawFixture {
  private final GrantChain mandate = createMandate(alice, "music");
  private final SigningKey shopKey = shop.getSigner().key();

  @Test
  void cannotSubmitAnOpeningOfItsOwn() {
    Draw draw = signDraw(mandate, 5, "a");
    for (long guess : new long[] {1_000, 1_001}) {
      StateOpening opening = new StateOpening(Totals.ZERO.addDeposit(guess).addDebit(5), Hash.ZERO);
      SignedTransfer transfer =
          SignedTransfer.sign(draw.terms().withOpening(opening), shopKey, mandate);

      assertThat(readError(post("/v1/transfers", new Submission(transfer, opening))).message())
          .contains("send it to /v1/draws");
      assertThat(
              readError(post("/v1/draws", new Draw(transfer, draw.encryptedOpening()))).message())
          .contains("encrypted_opening");
    }
    for (int length : new int[] {0, 15, 96}) {
      Draw forged = new Draw(draw.transfer(), new Bytes(new byte[length]));
      assertThat(readError(post("/v1/draws", forged)).code()).isEqualTo(ErrorCode.MALFORMED);
    }
    assertThat(alice.getBalance()).isEqualTo(1_000);
  }

  @Test
  void continuousCapturesDoNotBlockThePayersOwnPayments() {
    GrantChain hold = placeHold(alice, 500, LIFETIME, "ride");
    for (int i = 0; i < 500; i++) {
      var unused = getPayee().capture(hold, 1, "part-" + i, TestWallet.TIMEOUT);
    }

    for (int i = 0; i < 2; i++) {
      simulation.runFor(Duration.ofMillis(300));
      CompletableFuture<PaymentResult> payment = alice.startPayment(shop, 5, "tea-" + i);
      simulation.runFor(Duration.ofMillis(1_500));
      assertThat(payment).isDone();
    }
  }

  @Test
  void conflictNamesNoWinner() {
    Draw draw = signDraw(mandate, 5, "a");
    alice.pay(shop, 1, "b");

    assertThat(readError(post("/v1/draws", draw)).code()).isEqualTo(ErrorCode.SEQUENCE_TAKEN);
  }

  @Test
  void drawAboveThePaymentLimitIsRejected() {
    assertThat(readError(post("/v1/draws", signDraw(mandate, 61, "a"))).message())
        .contains("payment_limit");
  }

  @Test
  void refusalThatChargesNothingDoesNotShowWhetherTheFundsSuffice() {
    alice.pay(shop, 970, "sofa");
    cluster.listReplicas(1).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(List.of(charge(mandate, 30, "a"), charge(mandate, 31, "b")))
        .extracting(PaymentResult::reason)
        .containsOnly(AbandonReason.LINK_DOWN);
  }

  @Test
  void requestsNeedTheGranteesSignatureAndALoggedGrant() {
    SigningKey other = alice.getSigner().key();
    assertThat(
            List.of(
                post("/v1/draws/prepare", DrawRequest.sign(mandate, 1, "a", Hash.ZERO, other)),
                post("/v1/grant-status", GrantQuery.sign(mandate, Hash.ZERO, other))))
        .allMatch(response -> readError(response).code() == ErrorCode.BAD_SIGNATURE);

    GrantChain unlogged = new GrantChain(createTerms(2, shopKey, null).sign(other), null);
    assertThat(
            readError(
                    post(
                        "/v1/draws/prepare",
                        DrawRequest.sign(unlogged, 1, "a", Hash.ZERO, shopKey)))
                .code())
        .isEqualTo(ErrorCode.UNKNOWN_GRANT);
    assertThat(getStatus(unlogged).state()).isEqualTo(GrantStatus.State.NOT_LOGGED);
  }

  @Test
  void revokedDeviceCannotSearchTheHistoryWithAMandateOfItsOwn() {
    alice.pay(shop, 5, "secret");
    TestWallet phone = alice.addDevice(new DeviceOptions(new Limits(9, 9, 0), LIFETIME, ""));
    Signer thief = phone.getSigner();
    revokeDevice(phone);
    Grant device = thief.device().grant();
    GrantChain forged =
        new GrantChain(
            createTerms(1, thief.key(), device.terms().computeId()).sign(thief.key()), device);

    for (String reference : List.of("secret", "unpaid")) {
      DrawRequest request = DrawRequest.sign(forged, 1, reference, Hash.ZERO, thief.key());
      assertThat(post("/v1/draws/prepare", request).decodeJson(PreparedDraw.class))
          .isInstanceOf(PreparedDraw.Ended.class);
    }
  }

  private Grant.Terms createTerms(long number, SigningKey grantee, Hash deviceId) {
    Grant.Terms model = mandate.terms();
    return new Grant.Terms(
        model.networkId(),
        model.channel(),
        number,
        model.kind(),
        grantee.getPublicKey(),
        model.recipient(),
        deviceId,
        model.deadline(),
        model.startsAt(),
        model.expiresAt(),
        model.limits(),
        "");
  }
}
