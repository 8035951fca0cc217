package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.SplitReceipt;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Pins the bytes of an invoice with shares and of its payment, and which proofs are valid. */
class SplitVectorsTest {
  private record Case(String name, boolean valid, SplitReceipt proof) {}

  private final Scenario scenario = new Scenario();
  private final Address bob = scenario.bobAddress;
  private final Split.Part platform = createPart(21, 70);
  private final Split.Part operator = createPart(22, 30);
  private final Invoice invoice =
      Invoice.sign(createTerms(List.of(platform, operator)), scenario.bob);
  private final Split split = invoice.terms().toSplit();
  private final List<Submission> members = signMembers(split);

  @Test
  void matchesCheckedInVectors() throws IOException {
    Receipt first = signReceipt(members.get(0));
    Split reordered = createTerms(List.of(operator, platform)).toSplit();
    SplitMember third = members.get(2).terms().split();
    List<Case> cases =
        List.of(
            new Case("the merchant's receipt", true, new SplitReceipt(split, first)),
            new Case(
                "the last share's receipt",
                true,
                new SplitReceipt(split, signReceipt(members.get(2)))),
            new Case("other parts", false, new SplitReceipt(reordered, first)),
            new Case(
                "another reference",
                false,
                new SplitReceipt(new Split("order 20", split.parts()), first)),
            new Case("a plain payment", false, new SplitReceipt(split, scenario.receipt)),
            new Case(
                "a member with another part's index",
                false,
                signProof(third, third.deriveReference())),
            new Case(
                "a member with another count",
                false,
                signProof(new SplitMember(0, 2, third.hash()), "order 19")),
            new Case(
                "a first member with another reference",
                false,
                signProof(members.get(0).terms().split(), "order 20")),
            new Case(
                "another member's countersignature",
                false,
                new SplitReceipt(
                    split, new Receipt(first.debit(), signReceipt(members.get(1)).credit()))));

    for (Case vector : cases) {
      Throwable failure = catchThrowable(() -> scenario.verifier.verifySplitReceipt(vector.proof));
      assertThat(vector.valid ? failure == null : failure instanceof VerificationException)
          .as(vector.name)
          .isTrue();
    }
    assertThat(split.parts()).containsExactly(new Split.Part(bob, 900), platform, operator);
    assertThat(Invoice.parseUri(invoice.toUri())).isEqualTo(invoice);
    invoice.verify(scenario.networkId);
    PinnedFiles.assertCasesMatch(
        "test-vectors/splits.json",
        Map.of(
            "genesis",
            scenario.genesis,
            "payer_seed",
            scenario.alice.getSeed(),
            "merchant_seed",
            scenario.bob.getSeed(),
            "invoice",
            invoice,
            "invoice_message",
            new Bytes(Domain.INVOICE_V2.encode(invoice.terms())),
            "invoice_uri",
            invoice.toUri(),
            "split",
            split,
            "split_hash",
            split.computeHash(),
            "members",
            members),
        cases);
  }

  @Test
  void signatureCoversTheShares() {
    for (List<Split.Part> shares : Arrays.asList(List.of(platform), null)) {
      assertThatThrownBy(
              () ->
                  new Invoice(createTerms(shares), invoice.signature()).verify(scenario.networkId))
          .hasMessageContaining("not signed by merchant");
    }
  }

  @Test
  void rejectsInvalidShares() {
    Map.<String, List<Split.Part>>of(
            "share count is 0", List.of(),
            "share count is 16", Collections.nCopies(16, createPart(21, 1)),
            "sum of the shares", List.of(platform, createPart(22, 930)),
            "expected more than", List.of(platform, createPart(22, Long.MAX_VALUE)),
            "is the payee", List.of(new Split.Part(bob, 1)),
            "ledger account", List.of(new Split.Part(Address.ofLedgerAccount(bob.key()), 1)))
        .forEach(
            (message, shares) ->
                assertThatThrownBy(() -> createTerms(shares)).hasMessageContaining(message));
  }

  @Test
  void rejectsVersion2WithoutShares() {
    byte[] encoded =
        Codec.of(Invoice.class)
            .withVersion(2)
            .encode(Invoice.sign(createTerms(null), scenario.bob));

    assertThatThrownBy(
            () ->
                Invoice.parseUri(
                    "nereid:invoice/" + Base64.getUrlEncoder().encodeToString(encoded)))
        .hasMessageContaining("has no shares");
  }

  private static Split.Part createPart(int seed, long amount) {
    return new Split.Part(new Address(1, Scenario.createKey(seed).getPublicKey()), amount);
  }

  private Invoice.Terms createTerms(List<Split.Part> shares) {
    return new Invoice.Terms(
        scenario.networkId, bob, 1_000, "order 19", Scenario.TIME, "Two teas", shares);
  }

  private List<Submission> signMembers(Split parts) {
    return parts.signMembers(
        scenario.transfer.terms(),
        scenario.opening.totals(),
        new Random(1),
        terms -> SignedTransfer.sign(terms, scenario.alice));
  }

  /** Returns a proof with the first member's recipient and amount, which no honest zone signs. */
  private SplitReceipt signProof(SplitMember member, String reference) {
    Transfer first = members.get(0).terms();
    Transfer terms =
        Transfer.create(
                first.networkId(),
                first.sender(),
                bob,
                first.amount(),
                first.sequence(),
                first.priorStateHash(),
                first.expiresAt(),
                reference,
                scenario.opening)
            .withExtension(new Transfer.Extension(null, member))
            .withOpening(scenario.opening);
    return new SplitReceipt(
        split,
        signReceipt(new Submission(SignedTransfer.sign(terms, scenario.alice), scenario.opening)));
  }

  private Receipt signReceipt(Submission member) {
    return scenario.signReceipt(
        scenario.signBlock(0, List.of(new Entry.Debit(member.transfer(), member.opening(), 1))));
  }
}
