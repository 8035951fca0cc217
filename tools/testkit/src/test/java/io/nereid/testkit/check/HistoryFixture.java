package io.nereid.testkit.check;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.audit.ZoneStatement;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.protocol.ledger.LedgerSummary;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Two zones and a ledger that sign whatever a test asks for. Alice, in zone 0, has 1,000. */
final class HistoryFixture {
  static final long DEPOSIT = 1_000;

  private final Random random = new Random(1);
  private final SigningKey aliceKey = SigningKey.generate(random);
  private final SigningKey ledgerKey = SigningKey.generate(random);
  private final List<SigningKey> zoneKeys =
      List.of(SigningKey.generate(random), SigningKey.generate(random));
  private final SigningKey rebuiltKey = SigningKey.generate(random);
  private final Genesis genesis =
      new Genesis(
          1,
          "test",
          new Genesis.Currency("EUR", 2),
          ledgerKey.getPublicKey(),
          ledgerKey.getPublicKey(),
          2_000,
          3_600,
          1,
          zoneKeys.stream().map(key -> new Genesis.Zone(key.getPublicKey(), 1_000_000)).toList(),
          List.of());
  private final Hash networkId = genesis.computeNetworkId();
  private final List<ZoneKey> zone0Keys =
      new ArrayList<>(KeyRegistry.fromGenesis(genesis).zones().get(0));
  private Hash ledgerHash = Hash.ZERO;

  final Address alice = new Address(0, aliceKey.getPublicKey());
  final Address bob = new Address(1, SigningKey.generate(random).getPublicKey());
  final HistoryChecker checker = new HistoryChecker(genesis, () -> this.now);

  /** By zone, the last height. Blocks are two heights apart, so that no prior hash is needed. */
  final long[] heights = new long[2];

  long now;
  long pool = DEPOSIT;

  HistoryFixture() {
    addLedgerBlock(new LedgerEvent.Credited(alice, Hash.generate(random), DEPOSIT, null));
  }

  /** Returns Alice's payment to Bob, as the successor of {@code prior}. */
  Submission signTransfer(@Nullable Submission prior, long amount) {
    Totals totals = prior == null ? Totals.ZERO.addDeposit(DEPOSIT) : prior.opening().totals();
    StateOpening opening = new StateOpening(totals.addDebit(amount), Hash.generate(random));
    Transfer terms =
        Transfer.create(
            networkId,
            alice,
            bob,
            amount,
            prior == null ? 1 : prior.terms().sequence() + 1,
            prior == null
                ? Transfer.computeInitialStateHash(networkId, alice)
                : prior.terms().nextStateHash(),
            now + 20_000,
            "",
            opening);
    return new Submission(SignedTransfer.sign(terms, aliceKey), opening);
  }

  Submission submitTransfer(@Nullable Submission prior, long amount) {
    Submission submission = signTransfer(prior, amount);
    checker.recordSubmission(submission);
    return submission;
  }

  ProvenBlock signDebitBlock(Submission submission) {
    return signBlock(
        0,
        new Entry.Debit(
            submission.transfer(), submission.opening(), submission.terms().sequence()));
  }

  DebitEvidence signDebit(Submission submission) {
    return signDebitBlock(submission).getStateEvidence(0).debit();
  }

  /** Returns Bob's first credit. */
  CreditEvidence signCredit(Submission submission) {
    Totals totals = Totals.ZERO.addCredit(submission.terms().amount());
    return signCredit(submission, 1, CreditState.computeInitialHash(networkId, bob), totals);
  }

  CreditEvidence signCredit(Submission submission, long sequence, Hash priorHash, Totals totals) {
    CreditOpening opening =
        new CreditOpening(sequence, priorHash, 0, totals, Hash.generate(random));
    Entry.Credit entry = new Entry.Credit(submission.transfer(), sequence, opening);
    return new CreditEvidence(entry.toCreditState(), signBlock(1, entry).getInclusion(0));
  }

  /** Records that {@code submission} is final, and returns Bob's record of it. */
  CreditRecord finalizeTransfer(Submission submission) {
    CreditRecord record =
        new CreditRecord(
            signCredit(submission), CreditRecord.Source.PAYMENT, signDebit(submission));
    checker.recordOutcome(submission, new Outcome.Final(record.toReceipt()));
    return record;
  }

  /** Records a final payment of 100, and the reads that show it to both parties. */
  Submission completePayment() {
    Submission submission = submitTransfer(null, 100);
    checker.recordCredits(bob, 1, List.of(finalizeTransfer(submission)));
    return submission;
  }

  void recordPending(Submission submission) {
    checker.recordOutcome(submission, new Outcome.Pending(signDebit(submission)));
  }

  void readAsPending(Submission submission, boolean isFinalityUnknown) {
    StateEvidence state = new StateEvidence(signDebit(submission), submission.opening());
    checker.recordStatuses(
        checker.beginRead(alice),
        List.of(new StateRecord(state, StateRecord.Status.PENDING, null)),
        isFinalityUnknown);
  }

  /** Returns a proof that is valid, except that it has the books of no zone. */
  AuditProof createUnprovedAudit() {
    LedgerHead head = addLedgerBlock();
    ZoneStatement zone =
        new ZoneStatement(new ZonePosition.Unavailable(), ExitAttestation.NO_PAYOUTS);
    return AuditProof.of(head, head, List.of(zone, zone), List.of());
  }

  void recordRefusal(Submission submission) {
    Entry refusal = new Entry.Refusal(submission.transfer().id(), 0, RefusalReason.LINK_DOWN);
    checker.recordOutcome(
        submission,
        new Outcome.Refused(RefusalReason.LINK_DOWN, signBlock(0, refusal).getInclusion(0)));
  }

  void recordError(Submission submission, ErrorCode code) {
    checker.recordOutcome(submission, new Outcome.Failed(ApiError.of(code, "error")));
  }

  /** Returns a view of {@code channel} before its first state and credit. */
  ChannelView createEmptyView(Address channel, long blockHeight) {
    return new ChannelView(
        channel,
        0,
        Transfer.computeInitialStateHash(networkId, channel),
        0,
        CreditState.computeInitialHash(networkId, channel),
        Totals.ZERO,
        Int128.ZERO,
        false,
        blockHeight,
        now);
  }

  /** Registers generation 1 of zone 0, which signs its later blocks. */
  void rebuildZone(long cutHeight) {
    zone0Keys.add(new ZoneKey(rebuiltKey.getPublicKey(), cutHeight, Hash.ZERO, false));
    addLedgerBlock();
  }

  void payExit(Address channel, long amount) {
    pool -= amount;
    addLedgerBlock(
        new LedgerEvent.ExitUpdated(channel, Int128.ZERO, Int128.ZERO, 0, 0),
        new LedgerEvent.ExitPaid(channel, Int128.of(amount), Int128.of(amount), Int128.ZERO));
  }

  void depositTransfer(Submission submission) {
    Transfer terms = submission.terms();
    Hash id = submission.transfer().id();
    addLedgerBlock(
        new LedgerEvent.Credited(terms.recipient(), id, terms.amount(), null),
        new LedgerEvent.PaymentDelivered(terms.recipient(), id, terms.amount(), true));
  }

  LedgerHead addLedgerBlock(LedgerEvent... events) {
    LedgerSummary summary =
        new LedgerSummary(
            Int128.of(pool),
            List.of(
                createAccount(zone0Keys, pool),
                createAccount(KeyRegistry.fromGenesis(genesis).zones().get(1), 0)));
    LedgerHeader header =
        new LedgerHeader(
            networkId,
            checker.getLedgerHeight() + 1,
            ledgerHash,
            now,
            events.length,
            Hash.ZERO,
            LedgerBlock.hashEvents(List.of(events)),
            summary.computeHash());
    ledgerHash = header.computeHash();
    LedgerHead head =
        new LedgerHead(
            new SignedLedgerHeader(header, ledgerKey.sign(Domain.LEDGER_HEADER, header)), summary);
    checker.recordLedgerBlock(new LedgerBlock(head, List.of(events)));
    return head;
  }

  void forkLedger() {
    ledgerHash = Hash.generate(random);
    addLedgerBlock();
  }

  private static ZoneAccount createAccount(List<ZoneKey> keys, long slice) {
    Int128 zero = Int128.ZERO;
    return new ZoneAccount(
        List.copyOf(keys),
        Int128.of(slice),
        zero,
        0,
        0,
        0,
        0,
        0,
        Int128.of(slice),
        zero,
        zero,
        zero,
        0,
        List.of());
  }

  private ProvenBlock signBlock(int zone, Entry entry) {
    MerkleTree tree = ProvenBlock.buildTree(List.of(entry));
    int generation = zone == 0 ? zone0Keys.size() - 1 : 0;
    heights[zone] += 2;
    BlockHeader header =
        new BlockHeader(
            networkId,
            zone,
            generation,
            heights[zone],
            Hash.ZERO,
            0,
            0,
            now,
            1,
            tree.getRoot(),
            Hash.ZERO);
    SignedHeader signed = header.sign(generation == 0 ? zoneKeys.get(zone) : rebuiltKey);
    return new ProvenBlock(new SignedBlock(signed, List.of(entry)), tree);
  }
}
