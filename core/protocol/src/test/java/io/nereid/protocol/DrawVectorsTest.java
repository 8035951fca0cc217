package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantQuery;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.protocol.grant.SignedGrantStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Pins the bytes of a payee's requests, and the answers that it must accept. */
class DrawVectorsTest {
  private static final long TIME = Scenario.TIME;
  private static final Bytes ENCRYPTED_OPENING = new Bytes(new byte[96]);

  private record Case(
      String name, boolean valid, DrawRequest request, PreparedDraw answer, Bytes encoding) {}

  /** An answer to {@link #query}. */
  private record StatusCase(String name, boolean valid, SignedGrantStatus answer) {}

  private final Scenario scenario = new Scenario();
  private final SigningKey payee = scenario.bob;
  private final Hash nonce = Scenario.createHash(7);
  private final GrantChain mandate = createMandate(scenario.bobAddress);
  private final DrawRequest request = DrawRequest.sign(mandate, 1_250, "2027-01", nonce, payee);
  private final GrantQuery query = GrantQuery.sign(mandate, nonce, payee);
  private final Transfer terms = createTerms(request, TIME + 20_000);
  private final List<Case> cases = new ArrayList<>();

  @Test
  void matchesCheckedInVectors() throws IOException {
    addUnpaidCases();
    addPaidCases();
    addEndedCases();
    for (Case vector : cases) {
      Throwable failure =
          catchThrowable(() -> vector.answer.verify(vector.request, scenario.verifier));
      assertThat(vector.valid ? failure == null : failure instanceof VerificationException)
          .as("%s: %s", vector.name, failure)
          .isTrue();
      assertThat(Json.decode(Json.encode(vector.answer), PreparedDraw.class))
          .isEqualTo(vector.answer);
    }
    List<StatusCase> statusCases = createStatusCases();
    for (StatusCase vector : statusCases) {
      Throwable failure = catchThrowable(() -> vector.answer.verify(query, scenario.verifier));
      assertThat(vector.valid ? failure == null : failure instanceof VerificationException)
          .as("%s: %s", vector.name, failure)
          .isTrue();
    }
    Hash grantId = mandate.terms().computeId();
    Map<String, Object> fields = new TreeMap<>();
    fields.put("genesis", scenario.genesis);
    fields.put("payee_seed", payee.getSeed());
    fields.put("draw_request", request);
    fields.put(
        "draw_request_message",
        new Bytes(
            Domain.DRAW_REQUEST.encode(new DrawRequest.Terms(grantId, 1_250, "2027-01", nonce))));
    fields.put("draw", new Draw(SignedTransfer.sign(terms, payee, mandate), ENCRYPTED_OPENING));
    fields.put("grant_query", query);
    fields.put("status_cases", statusCases);
    PinnedFiles.assertCasesMatch("test-vectors/draws.json", fields, cases);
  }

  @Test
  void requestRejectsAReferenceThatASearchCouldMissOrMistakeForARefund() {
    for (String reference : List.of("", " a", "cafe\u0301", "refund:1")) {
      assertThatThrownBy(() -> DrawRequest.sign(mandate, 1, reference, nonce, payee))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("reference");
    }
  }

  private void addUnpaidCases() {
    SigningKey zoneKey = scenario.zoneKeys.get(0);
    PreparedDraw.Unpaid valid = signTerms(terms, nonce, zoneKey);
    addCase("terms on the head", true, request, valid);
    addCase("an earlier request's answer", false, request, signTerms(terms, Hash.ZERO, zoneKey));
    addCase(
        "another zone's signature",
        false,
        request,
        signTerms(terms, nonce, scenario.zoneKeys.get(1)));
    addCase(
        "a changed block_time",
        false,
        request,
        new PreparedDraw.Unpaid(terms, ENCRYPTED_OPENING, TIME + 1, valid.proof()));
    addCase(
        "an expiry over 30 s after block_time",
        false,
        request,
        signTerms(createTerms(request, TIME + 30_001), nonce, zoneKey));
    addCase("another amount", false, DrawRequest.sign(mandate, 1, "2027-01", nonce, payee), valid);
    addCase(
        "another reference", false, DrawRequest.sign(mandate, 1_250, "2027", nonce, payee), valid);
  }

  private void addPaidCases() {
    Receipt receipt = scenario.creditRecord.toReceipt();
    PreparedDraw paid = new PreparedDraw.Paid(new Outcome.Final(receipt));
    String reference = receipt.terms().reference();
    DrawRequest repeat = DrawRequest.sign(mandate, 1, reference, nonce, payee);
    addCase("the owner's payment of another amount", true, repeat, paid);
    addCase(
        "a pending payment",
        true,
        repeat,
        new PreparedDraw.Paid(new Outcome.Pending(receipt.debit())));
    addCase(
        "an outcome without a debit of its own",
        false,
        repeat,
        new PreparedDraw.Paid(new Outcome.Conflict(receipt.debit())));
    addCase("a payment of another reference", false, request, paid);
    GrantChain other = createMandate(new Address(0, payee.getPublicKey()));
    addCase(
        "a payment to another recipient",
        false,
        DrawRequest.sign(other, 1, reference, nonce, payee),
        paid);
  }

  private void addEndedCases() {
    SigningKey zoneKey = scenario.zoneKeys.get(0);
    PreparedDraw.Ended valid = PreparedDraw.Ended.sign(request, TIME, 0, zoneKey);
    GrantChain other = createMandate(new Address(0, payee.getPublicKey()));
    addCase("the grant's end", true, request, valid);
    addCase(
        "an end for an earlier request",
        false,
        DrawRequest.sign(mandate, 1_250, "2027-01", Hash.ZERO, payee),
        valid);
    addCase(
        "an end for another reference",
        false,
        DrawRequest.sign(mandate, 1_250, "2027", nonce, payee),
        valid);
    addCase(
        "another grant's end",
        false,
        DrawRequest.sign(other, 1_250, "2027-01", nonce, payee),
        valid);
    addCase(
        "an end with a changed block_time",
        false,
        request,
        new PreparedDraw.Ended(TIME + 1, valid.proof()));
    addCase(
        "an end that another zone has signed",
        false,
        request,
        PreparedDraw.Ended.sign(request, TIME, 0, scenario.zoneKeys.get(1)));
    addCase(
        "an end with the proof of unpaid terms",
        false,
        request,
        new PreparedDraw.Ended(TIME, signTerms(terms, nonce, zoneKey).proof()));
  }

  private List<StatusCase> createStatusCases() {
    SigningKey zoneKey = scenario.zoneKeys.get(0);
    GrantStatus active = new GrantStatus(GrantStatus.State.ACTIVE, TIME, 1_250, 750, TIME);
    GrantStatus ended = GrantStatus.ofInactive(GrantStatus.State.ENDED, TIME);
    GrantStatus larger = new GrantStatus(GrantStatus.State.ACTIVE, TIME, 1_250, 751, TIME);
    SignedGrantStatus valid = SignedGrantStatus.sign(query, active, 0, zoneKey);
    GrantQuery earlier = GrantQuery.sign(mandate, Hash.ZERO, payee);
    GrantQuery other =
        GrantQuery.sign(createMandate(new Address(0, payee.getPublicKey())), nonce, payee);
    return List.of(
        new StatusCase("an active grant's status", true, valid),
        new StatusCase(
            "an ended grant's status", true, SignedGrantStatus.sign(query, ended, 0, zoneKey)),
        new StatusCase("a changed state", false, new SignedGrantStatus(ended, valid.proof())),
        new StatusCase("a changed remainder", false, new SignedGrantStatus(larger, valid.proof())),
        new StatusCase(
            "an earlier query's status",
            false,
            SignedGrantStatus.sign(earlier, active, 0, zoneKey)),
        new StatusCase(
            "another grant's status", false, SignedGrantStatus.sign(other, ended, 0, zoneKey)),
        new StatusCase(
            "a status that another zone has signed",
            false,
            SignedGrantStatus.sign(query, ended, 0, scenario.zoneKeys.get(1))));
  }

  private void addCase(String name, boolean isValid, DrawRequest asked, PreparedDraw answer) {
    Bytes encoding = new Bytes(Codec.of(PreparedDraw.class).encode(answer));
    cases.add(new Case(name, isValid, asked, answer, encoding));
  }

  private static PreparedDraw.Unpaid signTerms(Transfer transfer, Hash nonce, SigningKey key) {
    return PreparedDraw.Unpaid.sign(transfer, ENCRYPTED_OPENING, TIME, nonce, 0, key);
  }

  private Transfer createTerms(DrawRequest asked, long expiresAt) {
    return asked.toTransfer(2, Scenario.createHash(3), expiresAt).withOpening(scenario.opening);
  }

  private GrantChain createMandate(Address recipient) {
    return new GrantChain(
        new Grant.Terms(
                scenario.networkId,
                scenario.aliceAddress,
                1,
                Grant.Kind.MANDATE,
                payee.getPublicKey(),
                recipient,
                null,
                TIME + 300_000,
                TIME,
                TIME + 86_400_000,
                new Limits(2_000, 2_000, 3_600_000),
                "music")
            .sign(scenario.alice),
        null);
  }
}
