package io.nereid.protocol;

import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.DepositOrder;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pins {@code test-vectors/protocol.json}, which every SDK must reproduce. */
class TestVectorsTest {
  @Test
  void matchesCheckedInVectors() throws IOException {
    Scenario scenario = new Scenario();
    ReadAuthorization.Request request =
        new ReadAuthorization.Request(scenario.networkId, scenario.aliceAddress, Scenario.TIME);
    Delegation delegation =
        Delegation.sign(
            new Delegation.Terms(
                scenario.networkId,
                scenario.aliceAddress,
                scenario.bob.getPublicKey(),
                Scenario.TIME),
            scenario.alice);
    DepositOrder deposit =
        new DepositOrder(
            scenario.networkId,
            scenario.alice.getPublicKey(),
            scenario.aliceAddress,
            10_000,
            Scenario.createHash(10));
    Map<String, Object> vectors = new LinkedHashMap<>();
    vectors.put("genesis", scenario.genesis);
    vectors.put("network_id", scenario.networkId);
    vectors.put("sender_seed", scenario.alice.getSeed());
    vectors.put("recipient_seed", scenario.bob.getSeed());
    vectors.put("submission", new Submission(scenario.transfer, scenario.opening));
    vectors.put("transfer_message", new Bytes(scenario.transfer.terms().encodeMessage()));
    vectors.put("transfer_id", scenario.transfer.id());
    vectors.put("receipt", scenario.receipt);
    vectors.put("receipt_bytes", new Bytes(Codec.of(Receipt.class).encode(scenario.receipt)));
    vectors.put("state_record", scenario.stateRecord);
    vectors.put("credit_record", scenario.creditRecord);
    vectors.put("refused_transfer", scenario.refusedTransfer);
    vectors.put(
        "refused_outcome",
        new Outcome.Refused(RefusalReason.LINK_DOWN, scenario.debitBlock.getInclusion(0)));
    vectors.put("empty_books_hash", Books.createEmpty(2).computeHash());
    vectors.put("read_request", request);
    vectors.put(
        "owner_authorization", ReadAuthorization.sign(request, scenario.alice, null).toHeader());
    vectors.put("delegation", delegation);
    vectors.put(
        "delegate_authorization",
        ReadAuthorization.sign(request, scenario.bob, delegation).toHeader());
    vectors.put(
        "revocation",
        Revocation.sign(
            new Revocation.Terms(
                scenario.networkId, scenario.aliceAddress, scenario.bob.getPublicKey()),
            scenario.alice));
    vectors.put("deposit_claim", deposit.sign(scenario.alice));
    vectors.put("expiring_deposit_claim", deposit.signExpiring(scenario.alice, 7));
    vectors.put("deposit_id", deposit.computeId());
    PinnedFiles.assertMatches("test-vectors/protocol.json", Json.toPrettyString(vectors) + "\n");
  }
}
