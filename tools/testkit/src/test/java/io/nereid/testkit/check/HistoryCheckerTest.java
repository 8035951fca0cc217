package io.nereid.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.ledger.LedgerHead;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryCheckerTest {
  /** {@code invariant} must report the history. */
  record Case(String invariant, String name, Consumer<HistoryFixture> history) {
    @Override
    public String toString() {
      return invariant + ": " + name;
    }
  }

  static List<Case> listValidHistories() {
    return List.of(
        new Case("none", "a final payment", HistoryFixture::completePayment),
        new Case(
            "none",
            "a read that overlaps a payment may miss it",
            it -> {
              ReadStart start = it.checker.beginRead(it.bob);
              it.completePayment();
              it.checker.recordView(start, it.createEmptyView(it.bob, 0));
            }),
        new Case(
            "none",
            "a refusal resolves its pipeline and frees the state",
            it -> {
              Submission first = it.submitTransfer(null, 5);
              Submission second = it.submitTransfer(first, 5);
              it.recordRefusal(first);
              it.submitTransfer(second, 5);
              it.completePayment();
            }),
        new Case(
            "none",
            "an error with an unknown outcome decides nothing",
            it -> it.recordError(it.completePayment(), ErrorCode.OVERLOADED)),
        new Case(
            "none",
            "a forged copy does not condemn the original",
            it -> {
              Submission valid = it.completePayment();
              var forged =
                  new SignedTransfer(
                      valid.terms(), it.signTransfer(null, 1).transfer().signature());
              it.recordError(new Submission(forged, valid.opening()), ErrorCode.BAD_SIGNATURE);
            }),
        new Case(
            "none",
            "a signature above a rebuild's cut is void",
            it -> {
              it.checker.recordSignedBlock(it.signDebitBlock(it.signTransfer(null, 7)).getBlock());
              it.rebuildZone(1);
              it.completePayment();
            }),
        new Case(
            "none",
            "the 30 s start at the heal",
            it -> {
              Submission submission = it.submitTransfer(null, 5);
              it.checker.recordFault();
              it.now += 100_000;
              it.checker.recordHeal();
              it.now += 30_000;
              it.recordRefusal(submission);
              it.completePayment();
            }),
        new Case(
            "none",
            "a fault excuses a partial audit, a failed one and unknown finality",
            it -> {
              Submission payment = it.completePayment();
              it.checker.recordFault();
              it.checker.recordAudit(it.createUnprovedAudit());
              it.checker.recordAuditFailure(new IOException("timeout"));
              it.readAsPending(payment, true);
            }),
        new Case(
            "none",
            "both parties exit with their titles",
            it -> {
              it.completePayment();
              it.payExit(it.alice, 900);
              it.payExit(it.bob, 100);
              assertThat(it.checker.countExitsPaidExactly()).isEqualTo(2);
            }));
  }

  static List<Case> listInvalidHistories() {
    return List.of(
        new Case(
            "ValidEvidence",
            "the evidence is for another transfer",
            it ->
                it.checker.recordOutcome(
                    it.signTransfer(null, 1),
                    new Outcome.Pending(it.signDebit(it.signTransfer(null, 2))))),
        new Case(
            "ValidEvidence",
            "the zone signs a forged transfer",
            it -> {
              Submission valid = it.signTransfer(null, 1);
              var forged =
                  new SignedTransfer(
                      valid.terms(), it.signTransfer(null, 2).transfer().signature());
              it.recordPending(new Submission(forged, valid.opening()));
            }),
        new Case(
            "ValidEvidence",
            "an audit omits the zones",
            it -> {
              LedgerHead head = it.addLedgerBlock();
              it.checker.recordAudit(AuditProof.of(head, head, List.of(), List.of()));
            }),
        new Case(
            "ValidEvidence",
            "an audit leaves a zone unproved while only replicas are down",
            it -> {
              it.checker.recordReplicaFault();
              it.checker.recordAudit(it.createUnprovedAudit());
            }),
        new Case(
            "ValidEvidence",
            "no audit is served 30 s after the heal",
            it -> {
              it.checker.recordFault();
              it.checker.recordHeal();
              it.now += 30_001;
              it.checker.recordAuditFailure(new IOException("timeout"));
            }),
        new Case(
            "Finality",
            "a final payment is delivered as a deposit too",
            it -> it.depositTransfer(it.completePayment())),
        new Case(
            "Finality",
            "a rebuild drops a released block",
            it -> {
              it.completePayment();
              it.rebuildZone(1);
            }),
        new Case("Finality", "the ledger forks", HistoryFixture::forkLedger),
        new Case(
            "LinearizableReads",
            "the payee's view lacks a final payment",
            it -> {
              it.finalizeTransfer(it.submitTransfer(null, 100));
              it.checker.recordView(it.checker.beginRead(it.bob), it.createEmptyView(it.bob, 99));
            }),
        new Case(
            "LinearizableReads",
            "a final payment is read as pending",
            it -> it.readAsPending(it.completePayment(), false)),
        new Case(
            "LinearizableReads",
            "an earlier final payment is read as pending",
            it -> {
              Submission first = it.completePayment();
              it.finalizeTransfer(it.submitTransfer(first, 5));
              it.readAsPending(first, false);
            }),
        new Case(
            "LinearizableReads",
            "finality is unknown without a fault",
            it -> it.readAsPending(it.completePayment(), true)),
        new Case(
            "LinearizableReads",
            "finality is still unknown 30 s after the heal",
            it -> {
              Submission payment = it.completePayment();
              it.checker.recordFault();
              it.checker.recordHeal();
              it.now += 30_001;
              it.readAsPending(payment, true);
            }),
        new Case(
            "LinearizableReads",
            "a view is from an old block",
            it -> {
              it.recordRefusal(it.submitTransfer(null, 1));
              it.checker.recordView(
                  it.checker.beginRead(it.alice), it.createEmptyView(it.alice, 1));
            }),
        new Case(
            "LinearizableReads",
            "a page omits a credit",
            it -> {
              it.completePayment();
              it.checker.recordCreditPage(
                  it.checker.beginRead(it.bob), 1, new CreditPage(List.of(), 1));
            }),
        new Case(
            "ReadYourWrites",
            "the payer's evidence lacks a signed debit",
            it -> {
              it.recordPending(it.submitTransfer(null, 1));
              it.checker.recordEvidence(
                  it.checker.beginRead(it.alice), new ChannelEvidence(null, null));
            }),
        new Case(
            "NoEquivocation",
            "an unreleased block has another successor",
            it -> {
              it.checker.recordSignedBlock(it.signDebitBlock(it.signTransfer(null, 7)).getBlock());
              it.completePayment();
            }),
        new Case(
            "NoEquivocation",
            "one height has two headers",
            it -> {
              it.recordRefusal(it.submitTransfer(null, 1));
              it.heights[0] = 0;
              it.recordRefusal(it.submitTransfer(null, 2));
            }),
        new Case(
            "NoEquivocation",
            "a rebuilt zone replaces a state below its cut",
            it -> {
              it.checker.recordSignedBlock(it.signDebitBlock(it.signTransfer(null, 7)).getBlock());
              it.rebuildZone(2);
              it.completePayment();
            }),
        new Case(
            "Solvency",
            "an overdraft is signed",
            it -> it.recordPending(it.submitTransfer(null, HistoryFixture.DEPOSIT + 1))),
        new Case(
            "Solvency",
            "money leaves the pool without a payout",
            it -> {
              it.pool--;
              it.addLedgerBlock();
            }),
        new Case(
            "Conservation",
            "a link entry is applied twice",
            it -> {
              Submission submission = it.submitTransfer(null, 100);
              CreditRecord first = it.finalizeTransfer(submission);
              CreditEvidence second =
                  it.signCredit(
                      submission,
                      2,
                      first.credit().state().computeHash(),
                      Totals.ZERO.addCredit(200));
              it.checker.recordCredits(
                  it.bob, 2, List.of(new CreditRecord(second, first.source(), first.debit())));
              assertThat(it.checker.listViolations())
                  .singleElement()
                  .asString()
                  .contains("credited twice");
            }),
        new Case(
            "Conservation",
            "a debit never arrives",
            it -> it.recordPending(it.signTransfer(null, 100))),
        new Case(
            "GaplessChains",
            "a stream repeats an element",
            it -> {
              CreditRecord record = it.finalizeTransfer(it.submitTransfer(null, 100));
              it.checker.recordCredits(it.bob, 1, List.of(record, record));
            }),
        new Case(
            "GaplessChains",
            "a state extends one that was not signed",
            it -> {
              it.completePayment();
              it.recordPending(it.signTransfer(it.signTransfer(null, 100), 1));
            }),
        new Case(
            "GaplessChains",
            "a credit raises the total by another amount",
            it -> {
              Submission submission = it.submitTransfer(null, 100);
              Hash initialHash = it.createEmptyView(it.bob, 0).creditHash();
              CreditEvidence credit =
                  it.signCredit(submission, 1, initialHash, Totals.ZERO.addCredit(101));
              it.checker.recordCredits(
                  it.bob,
                  1,
                  List.of(
                      new CreditRecord(
                          credit, CreditRecord.Source.PAYMENT, it.signDebit(submission))));
            }),
        new Case(
            "AbandonedNeverApplied",
            "a refused transfer is signed",
            it -> {
              Submission submission = it.submitTransfer(null, 1);
              it.recordRefusal(submission);
              it.recordPending(submission);
            }),
        new Case(
            "AbandonedNeverApplied",
            "the successor of a refused transfer is signed",
            it -> {
              Submission first = it.submitTransfer(null, 1);
              Submission second = it.submitTransfer(first, 1);
              it.recordRefusal(first);
              it.recordPending(second);
            }),
        new Case(
            "AbandonedNeverApplied",
            "an expired transfer is signed",
            it -> {
              Submission submission = it.submitTransfer(null, 1);
              it.now = submission.terms().expiresAt() + 1;
              it.recordPending(submission);
            }),
        new Case(
            "KnownErrorHasNoEffect",
            "a rejected transfer is signed",
            it -> {
              Submission submission = it.submitTransfer(null, 1);
              it.recordError(submission, ErrorCode.INVALID_RECIPIENT);
              it.recordPending(submission);
            }),
        new Case(
            "TimelyResolution",
            "a verdict is late",
            it -> {
              Submission submission = it.submitTransfer(null, 1);
              it.now += 30_001;
              it.recordRefusal(submission);
            }),
        new Case(
            "TimelyResolution",
            "a later fault does not excuse a late verdict",
            it -> {
              Submission submission = it.submitTransfer(null, 1);
              it.now += 30_001;
              it.checker.recordFault();
              it.recordRefusal(submission);
            }),
        new Case(
            "TimelyResolution",
            "a transfer stays pending",
            it -> it.recordPending(it.submitTransfer(null, 1))),
        new Case(
            "ExactExits",
            "a stale exit is not challenged",
            it -> {
              it.completePayment();
              it.payExit(it.alice, HistoryFixture.DEPOSIT);
            }),
        new Case(
            "ExactExits",
            "an exit omits a credit",
            it -> {
              it.completePayment();
              it.payExit(it.bob, 99);
            }));
  }

  @ParameterizedTest
  @MethodSource("listValidHistories")
  void acceptsValidHistory(Case testCase) {
    assertThat(checkHistory(testCase)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listInvalidHistories")
  void reportsInvalidHistory(Case testCase) {
    assertThat(checkHistory(testCase))
        .extracting(Violation::invariant)
        .contains(testCase.invariant);
  }

  @Test
  void pendingReadViolationReportsTheFinalityLabel() {
    HistoryFixture fixture = new HistoryFixture();
    Submission payment = fixture.completePayment();

    fixture.readAsPending(payment, true);
    fixture.readAsPending(payment, false);

    assertThat(fixture.checker.finish())
        .extracting(Violation::description)
        .anyMatch(it -> it.endsWith("with nereid-finality: unknown outside any fault"))
        .anyMatch(it -> it.endsWith("without nereid-finality: unknown"));
  }

  @Test
  void transferTableKeepsFlagsWhenItGrows() {
    Random random = new Random(1);
    TransferTable table = new TransferTable();
    List<Hash> ids = Stream.generate(() -> Hash.generate(random)).limit(10_000).toList();
    ids.forEach(id -> table.addFlag(id, TransferTable.Flag.DEBITED));

    assertThat(ids)
        .allMatch(id -> table.hasFlag(id, TransferTable.Flag.DEBITED))
        .noneMatch(id -> table.hasFlag(id, TransferTable.Flag.FINAL));
    assertThat(table.hasFlag(Hash.generate(random), TransferTable.Flag.DEBITED)).isFalse();
  }

  private static List<Violation> checkHistory(Case testCase) {
    HistoryFixture fixture = new HistoryFixture();
    testCase.history.accept(fixture);
    return fixture.checker.finish();
  }
}
