package io.nereid.watchtower.archive;

import static io.nereid.watchtower.archive.ChunkModel.ARRIVAL_TAG;
import static io.nereid.watchtower.archive.ChunkModel.CONFIRMATION_TAG;
import static io.nereid.watchtower.archive.ChunkModel.CREDIT_TAG;
import static io.nereid.watchtower.archive.ChunkModel.DEBIT_TAG;
import static io.nereid.watchtower.archive.ChunkModel.EXTENDED_CREDIT_TAG;
import static io.nereid.watchtower.archive.ChunkModel.EXTENDED_DEBIT_TAG;
import static io.nereid.watchtower.archive.ChunkModel.OTHER_TAG;
import static io.nereid.watchtower.archive.ChunkModel.SAME_ZONE_CREDIT_TAG;

import com.github.luben.zstd.Zstd;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.merkle.Multiproof;
import io.nereid.watchtower.archive.ChunkModel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes consecutive blocks without the hashes that can be recomputed. Keys, salts, signatures and
 * the other hashes go to one stream; everything else goes to a second, which is compressed.
 */
final class ChunkWriter {
  private static final int COMPRESSION_LEVEL = 3;

  private final ChunkModel model = new ChunkModel();
  private final Encoder random = new Encoder();
  private final Encoder fields = new Encoder();

  private ChunkWriter() {}

  static byte[] encodeChunk(List<SignedBlock> blocks) {
    ChunkWriter writer = new ChunkWriter();
    blocks.forEach(writer::writeBlock);
    byte[] compressed = Zstd.compress(writer.fields.toByteArray(), COMPRESSION_LEVEL);
    return new Encoder()
        .writeInt(writer.fields.size())
        .writeInt(compressed.length)
        .writeRaw(compressed)
        .writeRaw(writer.random.toByteArray())
        .toByteArray();
  }

  private void writeBlock(SignedBlock block) {
    writeNumber(block.header().zone());
    writeHeight(block.header());
    writeHeader(block.signedHeader());
    model.header = block.header();
    Entry previous = null;
    for (Entry entry : block.entries()) {
      writeEntry(entry, previous);
      model.applyEntry(entry);
      previous = entry;
    }
    // These come last, since an arrival's root is computed from the credits after it.
    for (int index = 0; index < block.entries().size(); index++) {
      writeLinkEvidence(block.entries(), index);
    }
    model.applyHeader(block.header());
  }

  private void writeHeight(BlockHeader header) {
    writeNumber(header.height() - model.getLastHeader(header.zone()).height());
  }

  /** Omits the zone, the height and the root of the entries. */
  private void writeHeader(SignedHeader signed) {
    BlockHeader header = signed.header();
    BlockHeader last = model.getLastHeader(header.zone());
    writeHash(header.networkId(), last.networkId());
    writeNumber(header.generation());
    writeHash(header.priorHash(), last.computeHash());
    writeNumber(header.epoch() - last.epoch());
    writeNumber(header.ledgerHeight() - last.ledgerHeight());
    writeNumber(header.time() - last.time());
    writeNumber(header.entryCount());
    writeHash(header.booksHash(), last.booksHash());
    signed.signature().writeTo(random);
  }

  private void writeEntry(Entry entry, @Nullable Entry previous) {
    switch (entry) {
      case Entry.Debit(SignedTransfer transfer, StateOpening opening, long linkSequence) -> {
        Transfer terms = transfer.terms();
        writeNumber(terms.findExtension() == null ? DEBIT_TAG : EXTENDED_DEBIT_TAG);
        Channel sender = writeTransfer(transfer);
        writeTotals(opening.totals(), sender.totals, terms.amount(), 0);
        opening.salt().writeTo(random);
        writeHash(terms.nextStateHash(), terms.computeStateHash(opening));
        writeNumber(linkSequence - model.predictDebitSequence(terms));
      }
      case Entry.Credit(SignedTransfer transfer, long linkSequence, CreditOpening opening) -> {
        if (linkSequence == 0
            && previous instanceof Entry.Debit debit
            && debit.transfer().equals(transfer)) {
          writeNumber(SAME_ZONE_CREDIT_TAG);
        } else {
          writeNumber(transfer.terms().findExtension() == null ? CREDIT_TAG : EXTENDED_CREDIT_TAG);
          writeTransfer(transfer);
          transfer.terms().nextStateHash().writeTo(random);
          writeNumber(linkSequence - model.predictCreditSequence(transfer.terms()));
        }
        writeCreditOpening(opening, transfer.terms());
      }
      case Entry.Arrival _ -> writeNumber(ARRIVAL_TAG);
      case Entry.Confirmation _ -> writeNumber(CONFIRMATION_TAG);
      default -> {
        writeNumber(OTHER_TAG);
        Codec.of(Entry.class).write(fields, entry);
      }
    }
  }

  /** Omits the next state's hash, and returns the sender. */
  private Channel writeTransfer(SignedTransfer transfer) {
    Transfer terms = transfer.terms();
    writeHash(terms.networkId(), model.header.networkId());
    Channel sender = writeAddress(terms.sender());
    writeAddress(terms.recipient());
    writeNumber(terms.amount());
    writeNumber(terms.sequence() - sender.stateSequence);
    writeHash(terms.priorStateHash(), sender.stateHash);
    writeNumber(terms.expiresAt() - model.header.time());
    byte[] reference = terms.reference().getBytes(StandardCharsets.UTF_8);
    writeNumber(reference.length);
    fields.writeRaw(reference);
    transfer.signature().writeTo(random);
    // With the fields, since a grant's payments repeat these bytes.
    Transfer.Extension extension = terms.findExtension();
    if (extension != null) {
      Codec.of(Transfer.Extension.class).write(fields, extension);
    }
    if (transfer.grants() != null) {
      Codec.of(GrantChain.class).write(fields, transfer.grants());
    }
    return sender;
  }

  private void writeCreditOpening(CreditOpening opening, Transfer terms) {
    Channel recipient = Objects.requireNonNull(model.findChannel(terms.recipient()));
    writeNumber(opening.creditSequence() - recipient.creditSequence);
    writeHash(opening.priorCreditHash(), recipient.creditHash);
    writeNumber(opening.stateSequence() - recipient.stateSequence);
    writeTotals(opening.totals(), recipient.totals, 0, terms.amount());
    opening.salt().writeTo(random);
  }

  private void writeLinkEvidence(List<Entry> entries, int index) {
    if (entries.get(index) instanceof Entry.Arrival(SignedHeader source, Multiproof proof)) {
      writeNumber(source.header().zone());
      writeIndices(proof.indices());
      writeInclusion(
          source, proof, ChunkModel.listArrivalLeaves(entries, index + 1, proof.indices().size()));
    } else if (entries.get(index) instanceof Entry.Confirmation(CreditSegment segment)) {
      writeSegment(segment);
    }
  }

  private void writeSegment(CreditSegment segment) {
    int peerZone = segment.getRecipientZone();
    long linkSequence = segment.firstLinkSequence();
    writeNumber(peerZone);
    writeIndices(segment.proof().indices());
    writeNumber(linkSequence - model.predictConfirmationSequence(peerZone));
    writeNumber(segment.credits().size());
    for (CreditSegment.Item item : segment.credits()) {
      writeHash(item.transferId(), model.predictTransferId(peerZone, linkSequence++));
      item.creditStateHash().writeTo(random);
    }
    writeInclusion(
        segment.block(), segment.proof(), ChunkModel.listConfirmationLeaves(segment.credits()));
    model.applyConfirmation(segment);
  }

  /** Writes a peer's header, unless the chunk has it, and the siblings of {@code proof}. */
  private void writeInclusion(SignedHeader signed, Multiproof proof, List<Hash> leaves) {
    writeHeight(signed.header());
    ChunkModel.PeerHeader known =
        model.findPeerHeader(signed.header().zone(), signed.header().height());
    if (known != null && known.signed().equals(signed)) {
      fields.writeBoolean(true);
      writeSiblings(proof, known.block());
      return;
    }
    fields.writeBoolean(false);
    writeHeader(signed);
    PeerBlock block = new PeerBlock(signed.header().entryCount());
    writeSiblings(proof, block);
    writeHash(signed.header().entriesRoot(), block.applyProof(proof, leaves));
    model.applyPeerHeader(signed, block);
  }

  private void writeIndices(List<Integer> indices) {
    writeNumber(indices.size());
    long lastIndex = 0;
    for (int index : indices) {
      writeNumber(index - lastIndex);
      lastIndex = index;
    }
  }

  private void writeSiblings(Multiproof proof, PeerBlock block) {
    List<Hash> siblings = proof.siblings();
    writeNumber(siblings.size());
    List<Hash> predicted = block.predictSiblings(proof.indices(), siblings.size());
    for (int i = 0; i < siblings.size(); i++) {
      writeHash(siblings.get(i), predicted.get(i));
    }
  }

  private Channel writeAddress(Address address) {
    Channel channel = model.findChannel(address);
    if (channel != null) {
      writeNumber(channel.index);
      return channel;
    }
    writeNumber(-1L - address.zone());
    address.key().value().writeTo(random);
    return model.addChannel(address);
  }

  private void writeTotals(Totals totals, Totals last, long debitAmount, long creditAmount) {
    writeTotal(totals.debitTotal(), last.debitTotal().add(debitAmount));
    writeTotal(totals.creditTotal(), last.creditTotal().add(creditAmount));
    writeTotal(totals.depositTotal(), last.depositTotal());
  }

  private void writeTotal(Int128 total, Int128 predicted) {
    writeNumber(total.high() - predicted.high());
    writeNumber(total.low() - predicted.low());
  }

  private void writeHash(Hash hash, Hash predicted) {
    fields.writeBoolean(hash.equals(predicted));
    if (!hash.equals(predicted)) {
      hash.writeTo(random);
    }
  }

  private void writeNumber(long value) {
    Varints.writeVarint(fields, value);
  }
}
