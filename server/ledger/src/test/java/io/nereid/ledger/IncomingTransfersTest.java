package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static io.nereid.ledger.LedgerFixture.MALLORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger keeps the terms of the transfers that it may deliver. Alice pays Bob. */
class IncomingTransfersTest {
  private final LedgerFixture fixture = new LedgerFixture();
  private final LedgerCluster cluster = new LedgerCluster(1);
  private final Hash networkId = cluster.genesis.computeNetworkId();
  private final ModelZone zoneA = fixture.zones.get(0);
  private final ModelZone zoneB = fixture.zones.get(1);
  private final Address bob = zoneB.getAddress(BOB);

  @BeforeEach
  void fundAlice() {
    fixture.fund(zoneA, ALICE, 500);
    cluster.post(fixture.signDeposit(zoneA.getAddress(ALICE), 500));
    cluster.waitForBlocks(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"payments", "receipt", "exit", "challenge", "unopened"})
  void keepsTheTermsOfEachKindOfClaimAcrossACrash(String kind) {
    if (kind.equals("challenge") || kind.equals("unopened")) {
      includeClaim(fixture.signExit(zoneA, ALICE, null, null));
    }
    StateEvidence state = zoneA.signDebit(ALICE, bob, 70);
    DebitEvidence debit = state.debit();
    includeClaim(
        switch (kind) {
          case "payments" -> new Claim.Payments(List.of(debit), List.of());
          case "receipt" -> new Claim.Received(zoneB.signReceipt(debit));
          case "exit" -> fixture.signExit(zoneA, ALICE, state, null);
          case "challenge" -> LedgerFixture.createChallenge(state);
          default -> new Claim.Challenge(zoneA.getAddress(ALICE), null, null, debit);
        });
    cluster.ledger.crash();
    cluster.ledger.start();
    cluster.waitForBlocks(1);

    for (Map<String, String> query :
        List.of(createQuery(debit), Map.of("reference", " " + debit.terms().reference()))) {
      assertThat(listTransfers(signToken(bob, BOB, null), query))
          .containsExactly(IncomingTransfer.of(debit));
    }
  }

  @Test
  void servesNobodyButThePayee() {
    DebitEvidence debit = includeDebit();
    Map<String, String> query = createQuery(debit);

    assertThat(listTransfers(signToken(zoneB.getAddress(MALLORY), MALLORY, null), query)).isEmpty();
    assertThat(send(signToken(bob, MALLORY, null), query).status()).isEqualTo(401);
    assertThat(send(signToken(bob, BOB, null), Map.of()).status()).isEqualTo(400);
  }

  @Test
  void servesADelegateOnlyWithTheCreditsSignature() {
    DebitEvidence debit = includeDebit();
    DebitEvidence other = zoneA.signDebit(ALICE, bob, 1).debit();
    ReadAuthorization token = signDelegateToken();

    assertThat(listTransfers(token, createDelegateQuery(debit, debit)))
        .containsExactly(IncomingTransfer.of(debit));
    assertThat(
            List.of(
                createQuery(debit),
                createDelegateQuery(debit, other),
                Map.of("reference", debit.terms().reference())))
        .map(query -> send(token, query).status())
        .containsOnly(401);
  }

  @Test
  void listsEachReceiptOfALostZoneOnceAcrossACrash() {
    List<Receipt> receipts = IntStream.range(0, 101).mapToObj(_ -> signReceipt(bob)).toList();
    Receipt other = signReceipt(zoneB.getAddress(MALLORY));
    loseZoneOfBob();
    includeClaim(new Claim.Payments(List.of(), receipts.subList(0, 60)));
    includeClaim(new Claim.Received(other));
    includeClaim(new Claim.Payments(List.of(), receipts.subList(50, 101)));
    cluster.ledger.crash();
    cluster.ledger.start();
    cluster.waitForBlocks(1);

    assertThat(listReceipts(0)).isEqualTo(receipts.subList(0, 100));
    assertThat(listReceipts(100)).isEqualTo(receipts.subList(100, 101));
    assertThat(listReceipts(101)).isEmpty();
    assertThat(send(signDelegateToken(), Map.of("receipts_from", "0")).status()).isEqualTo(401);
  }

  /** The countersignature was lost, so a watchtower's claim of the debit stands in for it. */
  @Test
  void servesACreditOfALostZoneThatHasNoReceipt() {
    DebitEvidence debit = signReceipt(bob).debit();
    loseZoneOfBob();
    List<ClaimResult> results =
        cluster.await(
            callback ->
                cluster.client.submit(
                    List.of(new Claim.Payments(List.of(debit), List.of())), callback));
    if (!results.equals(List.of(ClaimResult.QUEUED))) {
      throw new IllegalStateException("results are " + results + ", expected one queued claim");
    }
    cluster.waitForBlocks(1);

    assertThat(listTransfers(signToken(bob, BOB, null), createQuery(debit))).isNotEmpty();
    cluster.ledger.crash();
    cluster.ledger.start();
    cluster.waitForBlocks(1);
    assertThat(listTransfers(signToken(bob, BOB, null), Map.of("transfers_from", "0")))
        .containsExactly(IncomingTransfer.of(debit));
    assertThat(listTransfers(signToken(bob, BOB, null), Map.of("transfers_from", "1"))).isEmpty();
    assertThat(send(signDelegateToken(), Map.of("transfers_from", "0")).status()).isEqualTo(401);
  }

  private Receipt signReceipt(Address payee) {
    return zoneB.signReceipt(zoneA.signDebit(ALICE, payee, 1).debit());
  }

  /** Settles both zones' books, and runs until the fallback of Bob's. */
  private void loseZoneOfBob() {
    includeClaim(zoneA.signBooks());
    includeClaim(zoneB.signBooks());
    includeClaim(fixture.signDeposit(bob, 1));
    includeClaim(fixture.signExit(zoneB, BOB, null, null));
    cluster.waitForBlocks(2L * cluster.genesis.challengeWindow() + 2);
  }

  private List<Receipt> listReceipts(int fromIndex) {
    return send(signToken(bob, BOB, null), Map.of("receipts_from", "" + fromIndex))
        .decodeJson(IncomingTransfer.Matches.class)
        .receipts();
  }

  private ReadAuthorization signDelegateToken() {
    return signToken(
        bob,
        MALLORY,
        Delegation.sign(
            new Delegation.Terms(networkId, bob, MALLORY.getPublicKey(), Long.MAX_VALUE), BOB));
  }

  private DebitEvidence includeDebit() {
    DebitEvidence debit = zoneA.signDebit(ALICE, bob, 70).debit();
    includeClaim(new Claim.Payments(List.of(debit), List.of()));
    return debit;
  }

  private void includeClaim(Claim claim) {
    assertThat(cluster.post(claim).status()).isEqualTo(ClaimResult.Status.QUEUED);
    cluster.waitForBlocks(1);
  }

  private static Map<String, String> createQuery(DebitEvidence debit) {
    return Map.of("id", debit.transfer().id().toString());
  }

  private Map<String, String> createDelegateQuery(DebitEvidence requested, DebitEvidence credited) {
    byte[] signature =
        Codec.of(Countersignature.class).encode(zoneB.signReceipt(credited).credit());
    return Map.of(
        "id", requested.transfer().id().toString(), "credit", new Bytes(signature).toString());
  }

  private ReadAuthorization signToken(Address channel, SigningKey key, Delegation delegation) {
    long expiresAt = cluster.headers.lastEntry().getValue().time() + 60_000;
    return ReadAuthorization.sign(
        new ReadAuthorization.Request(networkId, channel, expiresAt), key, delegation);
  }

  private List<IncomingTransfer> listTransfers(ReadAuthorization token, Map<String, String> query) {
    return send(token, query).decodeJson(IncomingTransfer.Matches.class).transfers();
  }

  private HttpResponse send(ReadAuthorization token, Map<String, String> query) {
    HttpRequest request =
        new HttpRequest(
            "GET",
            "/v1/incoming-transfers/" + token.request().channel(),
            query,
            Map.of("authorization", token.toHeader()),
            Bytes.EMPTY);
    return cluster.await(
        callback ->
            cluster
                .wallet
                .getHttpClient()
                .fetch(
                    cluster.topology.getNode(NodeId.LEDGER).url(),
                    request,
                    LedgerCluster.TIMEOUT,
                    callback,
                    failure -> {
                      throw new AssertionError(failure);
                    }));
  }
}
