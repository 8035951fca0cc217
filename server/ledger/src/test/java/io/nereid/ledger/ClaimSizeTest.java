package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ALICE;
import static io.nereid.ledger.LedgerFixture.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ClaimBatchFormat;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The largest claims are accepted, and count for their size. */
class ClaimSizeTest {
  private final LedgerCluster cluster = new LedgerCluster(1);
  private final ModelZone zone = new LedgerFixture().zones.getFirst();
  private final List<Receipt> receipts =
      Stream.generate(
              () -> zone.signReceipt(zone.signDebit(ALICE, zone.getAddress(BOB), 1).debit()))
          .limit(Claim.Payments.MAX_PAYMENTS)
          .toList();

  @Test
  void acceptsAFullPaymentsClaimInJson() {
    assertThat(cluster.post(new Claim.Payments(List.of(), receipts)).status())
        .isIn(ClaimResult.Status.QUEUED, ClaimResult.Status.DONE);
  }

  @Test
  void judgesAFullPaymentsClaimWithTheLongestPathsByItsContent() {
    Receipt receipt = receipts.getFirst();
    Inclusion inclusion =
        new Inclusion(
            receipt.debit().inclusion().block(), 0, Collections.nCopies(Integer.SIZE, Hash.ZERO));
    Receipt largest =
        new Receipt(
            new DebitEvidence(receipt.debit().transfer(), 0, inclusion),
            new Countersignature(Hash.ZERO, inclusion));
    byte[] body =
        Json.encode(new Claim.Payments(List.of(), Collections.nCopies(receipts.size(), largest)));

    byte[] response = cluster.send("POST", "/v1/claims", Map.of(), body).body().array();
    assertThat(Json.decode(response, ApiError.class).code()).isEqualTo(ErrorCode.CLAIM_REJECTED);
  }

  @Test
  void shedsRequestsByTheirReceiptsAndAnswersEveryClaimOfAnAdmittedOne() {
    Claim claim = new Claim.Payments(List.of(), receipts);
    List<List<ClaimResult>> responses = new ArrayList<>();
    for (int request = 0; request < 40; request++) {
      cluster.client.submit(
          Collections.nCopies(ClaimBatchFormat.MAX_CLAIMS / 8, claim), responses::add);
    }
    cluster.simulation.runUntil(() -> responses.size() == 40, LedgerCluster.TIMEOUT);

    assertThat(responses).allMatch(results -> results.size() == ClaimBatchFormat.MAX_CLAIMS / 8);
    assertThat(responses.stream().map(results -> results.getLast().status()))
        .contains(ClaimResult.Status.QUEUED, ClaimResult.Status.QUEUE_FULL);
  }
}
