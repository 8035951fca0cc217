package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static io.nereid.ledger.LedgerFixture.OPERATOR;
import static io.nereid.ledger.LedgerFixture.toAccount;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.queue.ExpiringOrders;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DatedOrder;
import io.nereid.protocol.ledger.DepositBatch;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.OperatorOrder;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rejection whose outcome is known never changes. */
class ExpiringOrderTest {
  enum OrderType {
    DEPOSIT,
    DEPOSITS,
    EXIT,
    TOP_UP
  }

  private final LedgerFixture fixture = new LedgerFixture();
  private final LedgerCluster cluster = new LedgerCluster(1);
  private final Hash networkId = fixture.genesis.computeNetworkId();
  private final ModelZone zone = fixture.zones.getFirst();
  private final Address channel = zone.getAddress(ALICE);
  private final DepositOrder deposit =
      new DepositOrder(networkId, ALICE.getPublicKey(), channel, 100, Hash.ZERO);
  private final ExitOrder exit = new ExitOrder(networkId, channel);

  @ParameterizedTest
  @CsvSource({"DEPOSIT, false", "DEPOSIT, true", "DEPOSITS, false", "EXIT, false", "TOP_UP, false"})
  void rejectedOrderNeedsANewSignature(OrderType type, boolean restartsLedger) {
    LongFunction<Claim> signer = height -> signOrder(type, height);
    Claim earlier = signer.apply(readHeight());
    cluster.waitForBlocks(1);
    Claim rejected = signer.apply(readHeight());
    assertThat(postRejected(rejected).outcomeKnown()).isTrue();
    if (restartsLedger) {
      cluster.ledger.losePower();
      cluster.ledger.start();
      cluster.waitForBlocks(1);
    }
    fundAll();

    assertThat(cluster.post(rejected)).isEqualTo(ClaimResult.EXPIRED);
    assertThat(cluster.post(earlier)).isEqualTo(ClaimResult.EXPIRED);
    cluster.waitForBlocks(400);
    assertThat(cluster.post(rejected)).isEqualTo(ClaimResult.EXPIRED);

    assertThat(cluster.post(signer.apply(readHeight()))).isEqualTo(ClaimResult.QUEUED);
    assertThat(cluster.post(rejected)).isEqualTo(ClaimResult.QUEUED);
    cluster.waitForBlocks(2);
    assertThat(cluster.post(rejected)).isEqualTo(ClaimResult.DONE);
  }

  @Test
  void finalRejectionOfAVoidSignatureVoidsALaterOne() {
    Claim first = deposit.signExpiring(ALICE, readHeight());
    postRejected(first);
    cluster.waitForBlocks(2);
    Claim delayed = deposit.signExpiring(ALICE, readHeight());
    assertThat(postRejected(first).outcomeKnown()).isTrue();
    fundAll();

    assertThat(cluster.post(delayed)).isEqualTo(ClaimResult.EXPIRED);
  }

  @Test
  void floodOfRejectionsKeepsEveryRejectionFinal() {
    ExpiringOrders orders = new ExpiringOrders(fixture.contract, fixture.genesis);
    ClaimResult rejection = new ClaimResult(ClaimResult.Status.REJECTED, "no funds");
    for (int index = 0; index < 150_000; index++) {
      fixture.runBlocks(index % 10_000 == 0 ? 1 : 0);
      DatedOrder order = new DatedOrder(new Hash(index, 0, 0, 0), fixture.contract.getHeight());
      assertThat(orders.admit(order, () -> rejection, () -> ClaimResult.EXPIRED))
          .isEqualTo(rejection);
    }
    assertThat(
            orders.admit(
                new DatedOrder(Hash.ZERO, 1), () -> ClaimResult.QUEUED, () -> ClaimResult.EXPIRED))
        .isEqualTo(ClaimResult.EXPIRED);
  }

  @Test
  void exitWithInvalidEvidenceCannotBeFiledWithOtherEvidence() {
    fundAll();
    long height = readHeight();
    Claim invalid =
        exit.signExpiring(ALICE, height, zone.signDebit(MALLORY, toAccount(ALICE), 1), null);

    assertThat(postRejected(invalid).outcomeKnown()).isTrue();
    assertThat(cluster.post(exit.signExpiring(ALICE, height, null, null)))
        .isEqualTo(ClaimResult.EXPIRED);
  }

  @Test
  void signatureCoversItsHeightAndAForgeryVoidsNothing() {
    fundAll();
    long height = readHeight();
    Claim.Expiring valid = deposit.signExpiring(ALICE, height);
    for (Claim forged :
        List.of(
            (Claim) valid.claim(),
            new Claim.Expiring(height - 1, valid.claim()),
            deposit.signExpiring(MALLORY, height))) {
      assertThat(postRejected(forged).message()).contains("signature is not valid");
    }
    assertThat(postError(deposit.signExpiring(ALICE, height + 100)).outcomeKnown()).isFalse();
    assertThat(cluster.post(valid)).isEqualTo(ClaimResult.QUEUED);
  }

  @Test
  void rejectionOfAnyOtherClaimHasNoKnownOutcome() {
    assertThat(postRejected(deposit.sign(ALICE)).outcomeKnown()).isFalse();
    Claim challenge =
        new Claim.Challenge(channel, zone.signDebit(ALICE, toAccount(ALICE), 1), null, null);
    assertThat(postRejected(challenge).outcomeKnown()).isFalse();
  }

  @Test
  void batchOfOnePlainDepositIsRejectedWithoutAKnownOutcomeAndCanBeRepeated() {
    byte[] batch = ClaimBatchFormat.CLAIMS.encode(List.of(deposit.sign(ALICE)));
    Supplier<byte[]> postBatch =
        () -> cluster.send("POST", "/v1/claims/batch", Map.of(), batch).body().array();

    ApiError error = Json.decode(postBatch.get(), ApiError.class);
    assertThat(error.code()).isEqualTo(ErrorCode.CLAIM_REJECTED);
    assertThat(error.outcomeKnown()).isFalse();

    fundAll();
    assertThat(ClaimBatchFormat.RESULTS.decode(postBatch.get()))
        .containsExactly(ClaimResult.QUEUED);
  }

  private Claim signOrder(OrderType type, long height) {
    return switch (type) {
      case DEPOSIT -> deposit.signExpiring(ALICE, height);
      case DEPOSITS ->
          new DepositBatch(
                  networkId,
                  ALICE.getPublicKey(),
                  List.of(new DepositBatch.Item(channel, 100)),
                  Hash.ZERO)
              .signExpiring(ALICE, height);
      case EXIT -> exit.signExpiring(ALICE, height, null, null);
      case TOP_UP ->
          new OperatorOrder(
                  networkId,
                  0,
                  new OperatorOrder.TopUpBond(LedgerFixture.INITIAL_BALANCE + 1, Hash.ZERO))
              .signExpiring(OPERATOR, height);
    };
  }

  private void fundAll() {
    for (Address recipient : List.of(toAccount(ALICE), channel, toAccount(OPERATOR))) {
      cluster.post(fixture.signDeposit(recipient, 100));
    }
    cluster.waitForBlocks(2);
  }

  private long readHeight() {
    return cluster.get("/v1/ledger/head", LedgerHead.class).getHeight();
  }

  private ApiError postRejected(Claim claim) {
    ApiError error = postError(claim);
    assertThat(error.code()).isEqualTo(ErrorCode.CLAIM_REJECTED);
    return error;
  }

  private ApiError postError(Claim claim) {
    return Json.decode(
        cluster.send("POST", "/v1/claims", Map.of(), Json.encode(claim)).body().array(),
        ApiError.class);
  }
}
