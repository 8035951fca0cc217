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
import io.nereid.protocol.grant.GrantChain;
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
  private record PeerInclusion(SignedHeader header, Multiproof proof) {}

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
    int zone = (int) readNumber();
    SignedHeader partial = readHeader(zone, readHeight(zone));
    model.header = partial.header();
    List<@Nullable Entry> slots = new ArrayList<>();
    List<Integer> tags = new ArrayList<>();
    while (slots.size() < partial.header().entryCount()) {
      tags.add((int) readNumber());
      Entry entry = readEntry(tags.getLast(), slots.isEmpty() ? null : slots.getLast());
      slots.add(entry);
      if (entry != null) {
        model.applyEntry(entry);
      }
    }
    List<Entry> entries = new ArrayList<>(slots.size());
    for (int index = 0; index < slots.size(); index++) {
      Entry entry = slots.get(index);
      entries.add(
          entry != null
              ? entry
              : tags.get(index) == ARRIVAL_TAG ? readArrival(slots, index) : readConfirmation());
    }
    MerkleTree tree = ProvenBlock.buildTree(entries);
    SignedHeader signed = completeHeader(partial, tree.getRoot());
    model.applyHeader(signed.header());
    return new ProvenBlock(new SignedBlock(signed, entries), tree);
  }

  private long readHeight(int zone) {
    return readNumber() + model.getLastHeader(zone).height();
  }

  private SignedHeader readHeader(int zone, long height) {
    BlockHeader last = model.getLastHeader(zone);
    return new SignedHeader(
        new BlockHeader(
            readHash(last.networkId()),
            zone,
            (int) readNumber(),
            height,
            readHash(last.computeHash()),
            readNumber() + last.epoch(),
            readNumber() + last.ledgerHeight(),
            readNumber() + last.time(),
            (int) readNumber(),
            Hash.ZERO,
            readHash(last.booksHash())),
        Signature.read(random));
  }

  private static SignedHeader completeHeader(SignedHeader signed, Hash entriesRoot) {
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
    return new SignedHeader(header, signed.signature());
  }

  /** Returns null for an arrival or a confirmation, which follow the block's other entries. */
  private @Nullable Entry readEntry(int tag, @Nullable Entry previous) {
    if (tag == SAME_ZONE_CREDIT_TAG && previous instanceof Entry.Debit debit) {
      return new Entry.Credit(debit.transfer(), 0, readCreditOpening(debit.transfer().terms()));
    }
    return switch (tag) {
      case DEBIT_TAG, EXTENDED_DEBIT_TAG -> readDebit(tag == EXTENDED_DEBIT_TAG);
      case CREDIT_TAG, EXTENDED_CREDIT_TAG -> readCredit(tag == EXTENDED_CREDIT_TAG);
      case ARRIVAL_TAG, CONFIRMATION_TAG -> null;
      case OTHER_TAG -> Codec.of(Entry.class).read(fields);
      default -> throw new MalformedException("entry tag " + tag + " is invalid here");
    };
  }

  private Entry readDebit(boolean isExtended) {
    Transfer terms = readTerms(isExtended);
    GrantChain grants = readGrants(terms);
    Signature signature = Signature.read(random);
    Totals last = Objects.requireNonNull(model.findChannel(terms.sender())).totals;
    StateOpening opening = new StateOpening(readTotals(last, terms.amount(), 0), Hash.read(random));
    return new Entry.Debit(
        completeTransfer(terms, grants, readHash(terms.computeStateHash(opening)), signature),
        opening,
        readNumber() + model.predictDebitSequence(terms));
  }

  private Entry readCredit(boolean isExtended) {
    Transfer terms = readTerms(isExtended);
    GrantChain grants = readGrants(terms);
    Signature signature = Signature.read(random);
    return new Entry.Credit(
        completeTransfer(terms, grants, Hash.read(random), signature),
        readNumber() + model.predictCreditSequence(terms),
        readCreditOpening(terms));
  }

  private Transfer readTerms(boolean isExtended) {
    Hash networkId = readHash(model.header.networkId());
    Channel sender = readAddress();
    Transfer plain =
        new Transfer(
            networkId,
            sender.address,
            readAddress().address,
            readNumber(),
            readNumber() + sender.stateSequence,
            readHash(sender.stateHash),
            Hash.ZERO,
            readNumber() + model.header.time(),
            new String(fields.readRaw((int) readNumber()), StandardCharsets.UTF_8));
    return isExtended
        ? plain.withExtension(Codec.of(Transfer.Extension.class).read(fields))
        : plain;
  }

  private @Nullable GrantChain readGrants(Transfer terms) {
    return terms.grantId() == null ? null : Codec.of(GrantChain.class).read(fields);
  }

  private static SignedTransfer completeTransfer(
      Transfer partial, @Nullable GrantChain grants, Hash nextStateHash, Signature signature) {
    return new SignedTransfer(partial.withNextStateHash(nextStateHash), signature, grants);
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

  private Entry readArrival(List<@Nullable Entry> entries, int index) {
    int peerZone = (int) readNumber();
    List<Integer> indices = readIndices();
    PeerInclusion inclusion =
        readInclusion(
            peerZone, indices, ChunkModel.listArrivalLeaves(entries, index + 1, indices.size()));
    return new Entry.Arrival(inclusion.header, inclusion.proof);
  }

  private Entry readConfirmation() {
    int peerZone = (int) readNumber();
    List<Integer> indices = readIndices();
    long firstLinkSequence = readNumber() + model.predictConfirmationSequence(peerZone);
    List<CreditSegment.Item> items = new ArrayList<>();
    for (long count = readNumber(); items.size() < count; ) {
      items.add(
          new CreditSegment.Item(
              readHash(model.predictTransferId(peerZone, firstLinkSequence + items.size())),
              Hash.read(random)));
    }
    PeerInclusion inclusion =
        readInclusion(peerZone, indices, ChunkModel.listConfirmationLeaves(items));
    CreditSegment segment =
        new CreditSegment(inclusion.header, inclusion.proof, firstLinkSequence, items);
    model.applyConfirmation(segment);
    return new Entry.Confirmation(segment);
  }

  private PeerInclusion readInclusion(int peerZone, List<Integer> indices, List<Hash> leaves) {
    long height = readHeight(peerZone);
    if (fields.readBoolean()) {
      ChunkModel.PeerHeader known = model.findPeerHeader(peerZone, height);
      if (known == null) {
        throw new MalformedException(
            "the chunk lacks the header of block " + height + " of zone " + peerZone);
      }
      return new PeerInclusion(known.signed(), readProof(indices, known.block()));
    }
    SignedHeader partial = readHeader(peerZone, height);
    PeerBlock block = new PeerBlock(partial.header().entryCount());
    Multiproof proof = readProof(indices, block);
    SignedHeader signed = completeHeader(partial, readHash(block.applyProof(proof, leaves)));
    model.applyPeerHeader(signed, block);
    return new PeerInclusion(signed, proof);
  }

  private List<Integer> readIndices() {
    List<Integer> indices = new ArrayList<>();
    for (long count = readNumber(); indices.size() < count; ) {
      indices.add((int) (readNumber() + (indices.isEmpty() ? 0 : indices.getLast())));
    }
    return indices;
  }

  private Multiproof readProof(List<Integer> indices, PeerBlock block) {
    int count = (int) Ranges.require("sibling count", readNumber(), 0, fields.remaining());
    List<Hash> siblings = block.predictSiblings(indices, count);
    siblings.replaceAll(this::readHash);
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
