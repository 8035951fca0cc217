package io.nereid.watchtower.archive;

import static io.nereid.watchtower.archive.ChunkModel.ARRIVAL_TAG;
import static io.nereid.watchtower.archive.ChunkModel.CONFIRMATION_TAG;
import static io.nereid.watchtower.archive.ChunkModel.CREDIT_TAG;
import static io.nereid.watchtower.archive.ChunkModel.DEBIT_TAG;
import static io.nereid.watchtower.archive.ChunkModel.OTHER_TAG;
import static io.nereid.watchtower.archive.ChunkModel.SAME_ZONE_CREDIT_TAG;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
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
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.Multiproof;
import io.nereid.runtime.net.Network;
import io.nereid.watchtower.archive.ChunkModel.Channel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link ChunkWriter}. It recomputes each block's Merkle root. */
final class ChunkReader {
  private final ChunkModel model = new ChunkModel();
  private final Decoder random;
  private final Decoder fields;

  private ChunkReader(byte[] chunk) {
    this.random = new Decoder(chunk);
    int fieldBytes = random.readInt();
    Ranges.require("field bytes", fieldBytes, 0, 2 * Network.MAX_MESSAGE_BYTES);
    try {
      this.fields = new Decoder(Zstd.decompress(random.readRaw(random.readLength()), fieldBytes));
    } catch (ZstdException e) {
      throw new MalformedException("cannot decompress a chunk: " + e.getMessage());
    }
  }

  /** Throws {@link MalformedException} for invalid input. No signature is checked. */
  static List<ProvenBlock> decodeChunk(byte[] chunk) {
    ChunkReader reader = new ChunkReader(chunk);
    List<ProvenBlock> blocks = new ArrayList<>();
    while (reader.fields.remaining() > 0) {
      blocks.add(reader.readBlock());
    }
    reader.random.requireEnd();
    return blocks;
  }

  private ProvenBlock readBlock() {
    SignedHeader partial = readHeader();
    model.header = partial.header();
    List<Entry> entries = new ArrayList<>();
    while (entries.size() < partial.header().entryCount()) {
      entries.add(readEntry(entries.isEmpty() ? null : entries.getLast()));
      model.applyEntry(entries.getLast());
    }
    MerkleTree tree = ProvenBlock.buildTree(entries);
    return new ProvenBlock(new SignedBlock(completeHeader(partial, tree.getRoot()), entries), tree);
  }

  private SignedHeader readHeader() {
    int zone = (int) readNumber();
    BlockHeader last = model.getLastHeader(zone);
    return new SignedHeader(
        new BlockHeader(
            readHash(last.networkId()),
            zone,
            (int) readNumber(),
            readNumber() + last.height(),
            readHash(last.computeHash()),
            readNumber() + last.epoch(),
            readNumber() + last.ledgerHeight(),
            readNumber() + last.time(),
            (int) readNumber(),
            Hash.ZERO,
            readHash(last.booksHash())),
        Signature.read(random));
  }

  private SignedHeader completeHeader(SignedHeader signed, Hash entriesRoot) {
    BlockHeader partial = signed.header();
    BlockHeader header =
        new BlockHeader(
            partial.networkId(),
            partial.zone(),
            partial.generation(),
            partial.height(),
            partial.priorHash(),
            partial.epoch(),
            partial.ledgerHeight(),
            partial.time(),
            partial.entryCount(),
            entriesRoot,
            partial.booksHash());
    model.applyHeader(header);
    return new SignedHeader(header, signed.signature());
  }

  private Entry readEntry(@Nullable Entry previous) {
    int tag = (int) readNumber();
    if (tag == SAME_ZONE_CREDIT_TAG && previous instanceof Entry.Debit debit) {
      return new Entry.Credit(debit.transfer(), 0, readCreditOpening(debit.transfer().terms()));
    }
    return switch (tag) {
      case DEBIT_TAG -> readDebit();
      case CREDIT_TAG -> readCredit();
      case ARRIVAL_TAG -> new Entry.Arrival(readPeerHeader(), readProof());
      case CONFIRMATION_TAG -> new Entry.Confirmation(readSegment());
      case OTHER_TAG -> Codec.of(Entry.class).read(fields);
      default -> throw new MalformedException("entry tag " + tag + " is invalid here");
    };
  }

  private Entry readDebit() {
    Transfer terms = readTerms();
    Signature signature = Signature.read(random);
    Totals last = Objects.requireNonNull(model.findChannel(terms.sender())).totals;
    StateOpening opening = new StateOpening(readTotals(last, terms.amount(), 0), Hash.read(random));
    return new Entry.Debit(
        completeTransfer(terms, readHash(terms.computeStateHash(opening)), signature),
        opening,
        readNumber() + model.predictDebitSequence(terms));
  }

  private Entry readCredit() {
    Transfer terms = readTerms();
    Signature signature = Signature.read(random);
    return new Entry.Credit(
        completeTransfer(terms, Hash.read(random), signature),
        readNumber() + model.predictCreditSequence(terms),
        readCreditOpening(terms));
  }

  private Transfer readTerms() {
    Hash networkId = readHash(model.header.networkId());
    Channel sender = readAddress();
    return new Transfer(
        networkId,
        sender.address,
        readAddress().address,
        readNumber(),
        readNumber() + sender.stateSequence,
        readHash(sender.stateHash),
        Hash.ZERO,
        readNumber() + model.header.time(),
        new String(fields.readRaw((int) readNumber()), StandardCharsets.UTF_8));
  }

  private static SignedTransfer completeTransfer(
      Transfer partial, Hash nextStateHash, Signature signature) {
    return new SignedTransfer(
        new Transfer(
            partial.networkId(),
            partial.sender(),
            partial.recipient(),
            partial.amount(),
            partial.sequence(),
            partial.priorStateHash(),
            nextStateHash,
            partial.expiresAt(),
            partial.reference()),
        signature);
  }

  private CreditOpening readCreditOpening(Transfer terms) {
    Channel recipient = Objects.requireNonNull(model.findChannel(terms.recipient()));
    return new CreditOpening(
        readNumber() + recipient.creditSequence,
        readHash(recipient.creditHash),
        readNumber() + recipient.stateSequence,
        readTotals(recipient.totals, 0, terms.amount()),
        Hash.read(random));
  }

  private CreditSegment readSegment() {
    SignedHeader block = readPeerHeader();
    Multiproof proof = readProof();
    long firstLinkSequence = readNumber();
    List<CreditSegment.Item> items = new ArrayList<>();
    for (long count = readNumber(); items.size() < count; ) {
      items.add(
          new CreditSegment.Item(
              readHash(
                  model.predictTransferId(block.header().zone(), firstLinkSequence + items.size())),
              Hash.read(random)));
    }
    return new CreditSegment(block, proof, firstLinkSequence, items);
  }

  private SignedHeader readPeerHeader() {
    return completeHeader(readHeader(), Hash.read(random));
  }

  private Multiproof readProof() {
    List<Integer> indices = new ArrayList<>();
    for (long count = readNumber(); indices.size() < count; ) {
      indices.add((int) (readNumber() + (indices.isEmpty() ? 0 : indices.getLast())));
    }
    List<Hash> siblings = new ArrayList<>();
    for (long count = readNumber(); siblings.size() < count; ) {
      siblings.add(Hash.read(random));
    }
    return new Multiproof(indices, siblings);
  }

  private Channel readAddress() {
    int code = (int) readNumber();
    if (code < 0) {
      return model.addChannel(new Address(-1 - code, new PublicKey(Hash.read(random))));
    }
    Ranges.require("channel index", code, 0, model.channels.size() - 1);
    return model.channels.get(code);
  }

  private Totals readTotals(Totals last, long debitAmount, long creditAmount) {
    return new Totals(
        readTotal(last.debitTotal().add(debitAmount)),
        readTotal(last.creditTotal().add(creditAmount)),
        readTotal(last.depositTotal()));
  }

  private Int128 readTotal(Int128 predicted) {
    return new Int128(readNumber() + predicted.high(), readNumber() + predicted.low());
  }

  private Hash readHash(Hash predicted) {
    return fields.readBoolean() ? predicted : Hash.read(random);
  }

  private long readNumber() {
    return Varints.readVarint(fields);
  }
}
