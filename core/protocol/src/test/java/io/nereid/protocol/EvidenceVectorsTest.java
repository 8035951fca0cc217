package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.evidence.StateRecord.Status;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.protocol.ledger.LedgerSummary;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.protocol.merkle.SumNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Pins {@code test-vectors/evidence.json}: what every verifier accepts and rejects. */
class EvidenceVectorsTest {
  /**
   * @param head the name of the ledger head that the verifier knows
   * @param claim an exit that carries the same evidence, which the ledger must judge alike
   */
  private record Case(
      String name,
      boolean valid,
      String type,
      String head,
      Object evidence,
      @Nullable Claim claim) {}

  private static final Hash SALT = Scenario.createHash(11);

  private final Scenario scenario = new Scenario();
  private final Map<String, LedgerHead> heads = new LinkedHashMap<>();
  private final List<Case> cases = new ArrayList<>();

  @Test
  void matchesCheckedInVectors() throws IOException {
    addKeyCases();
    addBindingCases();
    addStatusCases();
    addTitleCases();
    addHeadCases();
    for (Case vector : cases) {
      Throwable failure = Assertions.catchThrowable(() -> verify(vector));
      if (vector.valid) {
        assertThat(failure).as(vector.name).isNull();
      } else {
        assertThat(failure).as(vector.name).isInstanceOf(VerificationException.class);
      }
    }
    PinnedFiles.assertCasesMatch(
        "test-vectors/evidence.json", Map.of("genesis", scenario.genesis, "heads", heads), cases);
  }

  private void verify(Case vector) {
    EvidenceVerifier verifier = new EvidenceVerifier(heads.get(vector.head).toRegistry());
    switch (vector.evidence) {
      case Receipt receipt -> verifier.verifyReceipt(receipt);
      case StateRecord record -> verifier.verifyStateRecord(record);
      case CreditRecord record -> verifier.verifyCreditRecord(record);
      case TitleProof proof -> verifier.verifyTitle(proof);
      default -> ((LedgerHead) vector.evidence).verify(scenario.genesis);
    }
  }

  /** The scenario's debit and credit are in block 2 of their zones. */
  private void addKeyCases() {
    addKeyCase("live", true, zone -> createAccount(zone, false, 1, false, 0));
    addKeyCase("retired_above_books", false, zone -> createAccount(zone, true, 1, false, 0));
    addKeyCase("retired_within_books", true, zone -> createAccount(zone, true, 2, false, 0));
    addKeyCase("retired_and_sealed", true, zone -> createAccount(zone, true, 1, true, 0));
    addKeyCase("rebuilt_below", false, zone -> createAccount(zone, true, 0, false, 1));
    addKeyCase("rebuilt_above", true, zone -> createAccount(zone, true, 0, false, 2));
  }

  private void addKeyCase(String name, boolean valid, IntFunction<ZoneAccount> accountOfZone) {
    ZoneAccount liveSender = createAccount(0, false, 1, false, 0);
    ZoneAccount liveRecipient = createAccount(1, false, 1, false, 0);
    String sender = "sender_" + name;
    String recipient = "recipient_" + name;
    heads.put(sender, signHead(accountOfZone.apply(0), liveRecipient));
    heads.put(recipient, signHead(liveSender, accountOfZone.apply(1)));
    for (String head : List.of(sender, recipient)) {
      cases.add(new Case("a receipt at " + head, valid, "receipt", head, scenario.receipt, null));
    }
    addState("a state at " + sender, valid, sender, scenario.stateRecord.state());
    addCredit("a credit at " + recipient, valid, recipient, scenario.creditRecord.credit());
  }

  private void addBindingCases() {
    StateEvidence state = scenario.stateRecord.state();
    DebitEvidence debit = state.debit();
    Inclusion inclusion = debit.inclusion();
    Inclusion ofOtherKey =
        new Inclusion(
            inclusion.header().sign(scenario.zoneKeys.get(1)), inclusion.index(), inclusion.path());
    Inclusion ofOtherZone =
        scenario
            .signBlock(1, List.of(new Entry.Debit(scenario.transfer, scenario.opening, 1)))
            .getInclusion(0);
    Map<String, DebitEvidence> debits = new LinkedHashMap<>();
    debits.put("another link_sequence", new DebitEvidence(debit.transfer(), 2, inclusion));
    debits.put("another zone's key", new DebitEvidence(debit.transfer(), 1, ofOtherKey));
    debits.put("another zone's block", new DebitEvidence(debit.transfer(), 1, ofOtherZone));
    debits.put(
        "a refused transfer",
        new DebitEvidence(scenario.refusedTransfer, 1, scenario.debitBlock.getInclusion(0)));
    debits.put(
        "another sender's key",
        new DebitEvidence(SignedTransfer.sign(debit.terms(), scenario.bob), 1, inclusion));
    debits.forEach(
        (name, it) ->
            addState(
                "a state with " + name,
                false,
                "sender_live",
                new StateEvidence(it, state.opening())));
    addState(
        "a state with other totals",
        false,
        "sender_live",
        new StateEvidence(
            debit,
            new StateOpening(state.opening().totals().addCredit(1), state.opening().salt())));
    addCredit(
        "a credit with another entry's path",
        false,
        "sender_live",
        new CreditEvidence(
            scenario.creditRecord.credit().state(), scenario.creditBlock.getInclusion(0)));
  }

  private void addStatusCases() {
    heads.put(
        "reclaimed",
        signHead(
            createAccount(0, false, 1, false, 0, new ZoneAccount.Reclaimed(1, 1, Int128.of(1_250))),
            createAccount(1, false, 1, true, 0)));
    StateEvidence state = scenario.stateRecord.state();
    addStatus(state, Status.WITHDRAWAL, "sender_live", false);
    addStatus(state, Status.DELIVERED, "sender_live", false);
    addStatus(state, Status.DELIVERED, "recipient_retired_and_sealed", true);
    addStatus(state, Status.RECLAIMED, "sender_live", false);
    addStatus(state, Status.RECLAIMED, "recipient_retired_and_sealed", false);
    addStatus(state, Status.RECLAIMED, "reclaimed", true);

    Transfer terms = state.debit().terms();
    SignedTransfer sameZone =
        SignedTransfer.sign(
            Transfer.create(
                scenario.networkId,
                terms.sender(),
                new Address(0, scenario.bob.getPublicKey()),
                1_250,
                1,
                terms.priorStateHash(),
                Scenario.TIME,
                "",
                scenario.opening),
            scenario.alice);
    StateEvidence sameZoneState =
        scenario
            .signBlock(0, List.of(new Entry.Debit(sameZone, scenario.opening, 0)))
            .getStateEvidence(0);
    addStatus(sameZoneState, Status.PENDING, "reclaimed", true);
    addStatus(sameZoneState, Status.RECLAIMED, "reclaimed", false);
    addStatus(sameZoneState, Status.DELIVERED, "sender_retired_and_sealed", false);
  }

  private void addTitleCases() {
    addTitle("a title within the books", true, 700, 1_000, 1_000);
    addTitle("a tree above the books", false, 1_000_000, 1_000_000, 1_000);
    addTitle("a title above the tree's sum", false, 1_000_000, 1_000, 1_000);
    addTitle("books that do not balance", false, 1_000_000, 1_000_000, 1_000_000);
  }

  private void addHeadCases() {
    LedgerHead live = heads.get("sender_live");
    LedgerHeader header = live.signedHeader().header();
    addHead("a signed head", true, live);
    addHead(
        "a head with another summary",
        false,
        new LedgerHead(live.signedHeader(), heads.get("reclaimed").summary()));
    addHead(
        "a head signed by another key",
        false,
        new LedgerHead(
            new SignedLedgerHeader(header, scenario.alice.sign(Domain.LEDGER_HEADER, header)),
            live.summary()));
    addHead("a head of another network", false, signHead(Hash.ZERO, live.summary()));
  }

  private void addHead(String name, boolean valid, LedgerHead head) {
    cases.add(new Case(name, valid, "ledger_head", "sender_live", head, null));
  }

  private void addState(String name, boolean valid, String head, StateEvidence state) {
    Claim exit =
        new ExitOrder(scenario.networkId, scenario.aliceAddress).sign(scenario.alice, state, null);
    cases.add(
        new Case(
            name, valid, "state_record", head, new StateRecord(state, Status.PENDING, null), exit));
  }

  private void addCredit(String name, boolean valid, String head, CreditEvidence credit) {
    Claim exit =
        new ExitOrder(scenario.networkId, scenario.bobAddress).sign(scenario.bob, null, credit);
    CreditRecord record =
        new CreditRecord(credit, CreditRecord.Source.PAYMENT, scenario.receipt.debit());
    cases.add(new Case(name, valid, "credit_record", head, record, exit));
  }

  private void addStatus(StateEvidence state, Status status, String head, boolean valid) {
    String name =
        "status %s to zone %d at %s"
            .formatted(status, state.debit().terms().recipient().zone(), head);
    cases.add(
        new Case(name, valid, "state_record", head, new StateRecord(state, status, null), null));
  }

  /** The zone has received deposits of 1,000. */
  private void addTitle(String name, boolean valid, long title, long treeSum, long titlesTotal) {
    Hash sibling = SumNode.ofTitle(scenario.bobAddress, Int128.of(300), SALT).hash();
    Hash root =
        SumNode.hashChildren(
            sibling, SumNode.ofTitle(scenario.aliceAddress, Int128.of(title), SALT).hash());
    Books books =
        new Books(
            Int128.of(titlesTotal),
            Int128.ZERO,
            LinkTotals.ZERO.addReceived(1_000),
            Books.createEmpty(2).peers());
    Entry.Checkpoint checkpoint =
        new Entry.Checkpoint(6, new SumNode(root, Int128.of(treeSum)), books);
    SignedHeader block =
        new BlockHeader(
                scenario.networkId,
                0,
                0,
                3,
                Hash.ZERO,
                5,
                4,
                Scenario.TIME,
                1,
                checkpoint.computeLeaf(),
                books.computeHash())
            .sign(scenario.zoneKeys.getFirst());
    TitleProof proof =
        new TitleProof(
            new CheckpointEvidence(block, checkpoint),
            scenario.aliceAddress,
            Int128.of(title),
            SALT,
            1,
            List.of(sibling));
    cases.add(new Case(name, valid, "title_proof", "sender_live", proof, null));
  }

  /** A positive {@code cutHeight} registers a second key. */
  private ZoneAccount createAccount(
      int zone,
      boolean retired,
      long booksHeight,
      boolean sealed,
      long cutHeight,
      ZoneAccount.Reclaimed... reclaimed) {
    List<ZoneKey> keys = new ArrayList<>();
    keys.add(new ZoneKey(scenario.zoneKeys.get(zone).getPublicKey(), 0, Hash.ZERO, retired));
    if (cutHeight > 0) {
      keys.add(new ZoneKey(Scenario.createKey(12).getPublicKey(), cutHeight, SALT, false));
    }
    Int128 zero = Int128.ZERO;
    return new ZoneAccount(
        keys,
        zero,
        Int128.of(1_000_000),
        booksHeight,
        0,
        0,
        0,
        sealed ? 5 : 0,
        zero,
        zero,
        zero,
        zero,
        0,
        List.of(reclaimed));
  }

  private LedgerHead signHead(ZoneAccount sender, ZoneAccount recipient) {
    return signHead(scenario.networkId, new LedgerSummary(Int128.ZERO, List.of(sender, recipient)));
  }

  private static LedgerHead signHead(Hash networkId, LedgerSummary summary) {
    LedgerHeader header =
        new LedgerHeader(
            networkId, 9, Hash.ZERO, Scenario.TIME, 0, Hash.ZERO, Hash.ZERO, summary.computeHash());
    return new LedgerHead(
        new SignedLedgerHeader(header, Scenario.createKey(5).sign(Domain.LEDGER_HEADER, header)),
        summary);
  }
}
