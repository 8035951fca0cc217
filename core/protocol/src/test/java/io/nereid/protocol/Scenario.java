package io.nereid.protocol;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.CreditState;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.List;

/** A fixed network in which Alice, in zone 0, pays Bob, in zone 1. */
final class Scenario {
  static final long TIME = 1_800_000_000_000L;

  final SigningKey alice = createKey(1);
  final SigningKey bob = createKey(2);
  final List<SigningKey> zoneKeys = List.of(createKey(3), createKey(4));
  final Genesis genesis =
      new Genesis(
          1,
          "vectors",
          new Genesis.Currency("EUR", 2),
          createKey(5).getPublicKey(),
          createKey(6).getPublicKey(),
          2_000,
          3_600,
          100,
          zoneKeys.stream().map(key -> new Genesis.Zone(key.getPublicKey(), 1_000_000)).toList(),
          List.of(new Genesis.Account(alice.getPublicKey(), 5_000_000)));
  final Hash networkId = genesis.computeNetworkId();
  final Address aliceAddress = new Address(0, alice.getPublicKey());
  final Address bobAddress = new Address(1, bob.getPublicKey());
  final EvidenceVerifier verifier = new EvidenceVerifier(KeyRegistry.fromGenesis(genesis));
  final StateOpening opening =
      new StateOpening(Totals.ZERO.addDeposit(987_654_321).addDebit(1_250), createHash(7));
  final SignedTransfer transfer = signTransfer("order 17 \u00e9");
  final SignedTransfer refusedTransfer = signTransfer("");
  final ProvenBlock debitBlock =
      signBlock(
          0,
          List.of(
              new Entry.Refusal(refusedTransfer.id(), TIME, RefusalReason.LINK_DOWN),
              new Entry.Debit(transfer, opening, 1),
              new Entry.LedgerNotice(new LedgerEvent.BooksSettled(0, 1))));
  final DebitSegment segment = debitBlock.extractDebitSegments().get(1);
  final ProvenBlock creditBlock =
      signBlock(
          1,
          List.of(
              new Entry.Arrival(segment.block(), segment.proof()),
              new Entry.Credit(
                  transfer,
                  1,
                  new CreditOpening(
                      1,
                      CreditState.computeInitialHash(networkId, bobAddress),
                      0,
                      Totals.ZERO.addCredit(1_250).addDeposit(123_456_789),
                      createHash(8)))));
  final CreditRecord creditRecord = creditBlock.getCreditRecord(1);
  final Receipt receipt = creditRecord.toReceipt();
  final StateRecord stateRecord =
      StateRecord.ofFinal(debitBlock.getStateEvidence(1), receipt.credit());

  static Hash createHash(int value) {
    return new Hash(value, value, value, value);
  }

  static SigningKey createKey(int value) {
    return new SigningKey(createHash(value));
  }

  SignedTransfer signTransfer(String reference) {
    return SignedTransfer.sign(
        Transfer.create(
            networkId,
            aliceAddress,
            bobAddress,
            1_250,
            1,
            Transfer.computeInitialStateHash(networkId, aliceAddress),
            TIME + 20_000,
            reference,
            opening),
        alice);
  }

  /** Returns the receipt of the only debit in {@code debits}, which is to zone 1. */
  Receipt signReceipt(ProvenBlock debits) {
    DebitSegment sent = debits.extractDebitSegments().get(1);
    Entry credit =
        new Entry.Credit(sent.transfers().get(0), 1, creditRecord.credit().state().opening());
    return signBlock(1, List.of(new Entry.Arrival(sent.block(), sent.proof()), credit))
        .getCreditRecord(1)
        .toReceipt();
  }

  ProvenBlock signBlock(int zone, List<Entry> entries) {
    MerkleTree tree = ProvenBlock.buildTree(entries);
    BlockHeader header =
        new BlockHeader(
            networkId,
            zone,
            0,
            2,
            createHash(9),
            5,
            4,
            TIME,
            entries.size(),
            tree.getRoot(),
            Books.createEmpty(2).computeHash());
    return new ProvenBlock(new SignedBlock(header.sign(zoneKeys.get(zone)), entries), tree);
  }
}
