package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.ZoneKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReceiptTest {
  private static final Codec<Receipt> CODEC = Codec.of(Receipt.class);

  private final Scenario scenario = new Scenario();

  @Test
  void verifiesAfterBinaryAndJsonRoundTrips() {
    assertThat(CODEC.decode(CODEC.encode(scenario.receipt))).isEqualTo(scenario.receipt);
    assertThat(Json.decode(Json.encode(scenario.receipt), Receipt.class))
        .isEqualTo(scenario.receipt);
    scenario.verifier.verifyReceipt(scenario.receipt);
    scenario.verifier.verifyStateRecord(scenario.stateRecord);
    scenario.verifier.verifyCreditRecord(scenario.creditRecord);
  }

  @Test
  void rejectsEveryChangedByte() {
    byte[] bytes = CODEC.encode(scenario.receipt);
    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] changed = bytes.clone();
      changed[offset] ^= 1;
      assertThatThrownBy(
              () -> scenario.verifier.verifyReceipt(CODEC.decode(changed)), "offset %d", offset)
          .isInstanceOfAny(VerificationException.class, MalformedException.class);
    }
  }

  @Test
  void batchRejectsEveryChangedByteAndCachesNoInvalidHeader() {
    byte[] bytes = CODEC.encode(scenario.receipt);
    for (int offset = 0; offset < bytes.length; offset++) {
      EvidenceVerifier verifier = new EvidenceVerifier(scenario.verifier.getRegistry());
      byte[] changed = bytes.clone();
      changed[offset] ^= 1;
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(
                () ->
                    verifier.verifyAll(
                        List.of(scenario.receipt, CODEC.decode(changed)),
                        EvidenceVerifier::verifyReceipt),
                "offset %d",
                offset)
            .isInstanceOfAny(VerificationException.class, MalformedException.class);
      }
    }
    new EvidenceVerifier(scenario.verifier.getRegistry())
        .verifyAll(List.of(scenario.receipt), EvidenceVerifier::verifyReceipt);
  }

  @Test
  void disclosesNoTotalAndNoSalt() {
    String hex = new Bytes(CODEC.encode(scenario.receipt)).toString();
    CreditOpening creditOpening = scenario.creditRecord.credit().state().opening();
    assertThat(hex)
        .contains("%016x".formatted(1_250))
        .doesNotContain(
            "%x".formatted(987_654_321),
            "%x".formatted(987_654_321 - 1_250),
            "%x".formatted(123_456_789),
            "%x".formatted(123_456_789 + 1_250),
            scenario.opening.salt().toString(),
            creditOpening.salt().toString());
    assertThat(
            scenario
                .receipt
                .terms()
                .isOpenedBy(new StateOpening(scenario.opening.totals(), Hash.ZERO)))
        .isFalse();
  }

  @Test
  void rejectsCountersignatureOfSenderZone() {
    ProvenBlock forged = scenario.signBlock(0, scenario.creditBlock.getBlock().entries());
    assertThatThrownBy(() -> scenario.verifier.verifyReceipt(forged.getCreditRecord(1).toReceipt()))
        .hasMessageContaining("zone 0 signed for a channel of zone 1");
  }

  @Test
  void keepsOldKeyValidUpToCutOnly() {
    assertThat(isValidWithCut(2)).isTrue();
    assertThat(isValidWithCut(1)).isFalse();
  }

  @Test
  void acceptsConflictOnlyWithAnotherTransfer() {
    Outcome conflict = new Outcome.Conflict(scenario.receipt.debit());
    conflict.verify(scenario.refusedTransfer, scenario.verifier);
    assertThatThrownBy(() -> conflict.verify(scenario.transfer, scenario.verifier))
        .isInstanceOf(VerificationException.class);
    assertThatThrownBy(
            () ->
                new Outcome.Final(scenario.receipt)
                    .verify(scenario.refusedTransfer, scenario.verifier))
        .isInstanceOf(VerificationException.class);
  }

  @Test
  void rejectsPaymentReportedAsWithdrawal() {
    new Outcome.Pending(scenario.receipt.debit()).verify(scenario.transfer, scenario.verifier);
    Outcome withdrawal = new Outcome.Withdrawal(scenario.receipt.debit());
    assertThatThrownBy(() -> withdrawal.verify(scenario.transfer, scenario.verifier))
        .isInstanceOf(VerificationException.class)
        .hasMessageContaining("does not match recipient");
  }

  private boolean isValidWithCut(long cutHeight) {
    List<List<ZoneKey>> zones = new ArrayList<>(scenario.verifier.getRegistry().zones());
    zones.set(
        0,
        List.of(
            zones.getFirst().getFirst(),
            new ZoneKey(Scenario.createKey(20).getPublicKey(), cutHeight, Hash.ZERO, false)));
    try {
      new EvidenceVerifier(new KeyRegistry(scenario.networkId, zones))
          .verifyReceipt(scenario.receipt);
      return true;
    } catch (VerificationException e) {
      return false;
    }
  }
}
