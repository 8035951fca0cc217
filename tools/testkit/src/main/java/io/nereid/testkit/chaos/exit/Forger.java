package io.nereid.testkit.chaos.exit;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateEvidence;
import java.util.List;
import java.util.random.RandomGenerator;

/** What the holder of a zone's key can sign outside the zone. */
record Forger(SigningKey zoneKey, RandomGenerator random) {
  /** Returns a header of {@code honest}'s height and generation, with other entries. */
  SignedHeader forgeHeader(BlockHeader honest) {
    return replaceEntries(honest, honest.height(), Hash.generate(random)).sign(zoneKey);
  }

  /**
   * Returns a withdrawal with {@code honest}'s sequence and prior state, in a block at {@code
   * height}.
   */
  DebitEvidence forgeSuccessor(StateEvidence honest, SigningKey ownerKey, long height) {
    SignedTransfer transfer = signConflictingTransfer(honest, ownerKey);
    List<Entry> entries = List.of(new Entry.Debit(transfer, honest.opening(), 1));
    Hash root = ProvenBlock.buildTree(entries).getRoot();
    SignedHeader header =
        replaceEntries(honest.debit().inclusion().header(), height, root).sign(zoneKey);
    return ProvenBlock.of(new SignedBlock(header, entries)).getStateEvidence(0).debit();
  }

  /** Returns another successor of {@code honest}'s prior state, which any owner can sign. */
  static SignedTransfer signConflictingTransfer(StateEvidence honest, SigningKey ownerKey) {
    Transfer terms = honest.debit().terms();
    return SignedTransfer.sign(
        Transfer.create(
            terms.networkId(),
            terms.sender(),
            Address.ofLedgerAccount(ownerKey.getPublicKey()),
            terms.amount(),
            terms.sequence(),
            terms.priorStateHash(),
            terms.expiresAt(),
            "",
            honest.opening()),
        ownerKey);
  }

  static BlockHeader replaceEntries(BlockHeader header, long height, Hash entriesRoot) {
    return new BlockHeader(
        header.networkId(),
        header.zone(),
        header.generation(),
        height,
        header.priorHash(),
        header.epoch(),
        header.ledgerHeight(),
        header.time(),
        1,
        entriesRoot,
        header.booksHash());
  }
}
