package io.nereid.watchtower.history;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksAccumulator;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.SumNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Produces a zone's valid blocks from random payments. Senders' signatures are placeholders. */
final class ScriptedZone {
  final int zone;
  final List<ProvenBlock> blocks = new ArrayList<>();
  final List<Books> books = new ArrayList<>();

  /** Nothing confirms such a payment, so its block stays in the watchtowers' logs. */
  boolean paysOtherZones = true;

  /** Keeps a benchmark's blocks from packing better than real ones. */
  boolean hasRandomPriorHashes;

  private final Hash networkId;
  private final int zoneCount;
  private final int channelCount;
  private final RandomGenerator random;
  private final Signature placeholder;
  private final Map<Address, Long> stateSequences = new HashMap<>();
  private final Map<Address, Long> creditSequences = new HashMap<>();
  private final List<Entry> entries = new ArrayList<>();
  private final BooksAccumulator accumulator;
  private final SigningKey key;
  private int generation;
  private long epoch;

  ScriptedZone(
      Genesis genesis, int zone, SigningKey key, int channelCount, RandomGenerator random) {
    this.networkId = genesis.computeNetworkId();
    this.zoneCount = genesis.zones().size();
    this.zone = zone;
    this.key = key;
    this.channelCount = channelCount;
    this.random = random;
    this.accumulator = new BooksAccumulator(Books.createEmpty(zoneCount));
    this.placeholder = key.sign(Domain.BOOKS, accumulator.toBooks());
  }

  /** The low half of the key's second word is {@code index}. Like a real key, it has few zeros. */
  static Address getChannel(int zone, int index) {
    Hash seed = new Hash(zone, index, 0, 0);
    long indexWord = seed.mixWith(2) << Integer.SIZE | index;
    return new Address(
        zone,
        new PublicKey(new Hash(seed.mixWith(1), indexWord, seed.mixWith(3), seed.mixWith(4))));
  }

  long getHeight() {
    return blocks.size();
  }

  int getGeneration() {
    return generation;
  }

  SignedBlock getBlock(long height) {
    return blocks.get((int) height - 1).getBlock();
  }

  /** Returns the states of {@code channel} in the blocks up to {@code height}. */
  List<StateRecord> listStates(Address channel, long height) {
    List<StateRecord> states = new ArrayList<>();
    for (ProvenBlock block : blocks.subList(0, (int) height)) {
      for (int index = 0; index < block.getHeader().entryCount(); index++) {
        if (block.getEntry(index) instanceof Entry.Debit debit
            && debit.transfer().terms().sender().equals(channel)) {
          states.add(block.getStateRecord(index));
        }
      }
    }
    return states;
  }

  BlockId getId(long height) {
    return height == 0 ? BlockId.EMPTY_CHAIN : BlockId.of(getBlock(height).header());
  }

  /**
   * Returns a zone that has this one's chain up to {@code height}, and signs with {@code newKey}.
   */
  ScriptedZone fork(Genesis genesis, long height, int newGeneration, SigningKey newKey) {
    ScriptedZone fork = new ScriptedZone(genesis, zone, newKey, channelCount, random);
    fork.generation = newGeneration;
    for (ProvenBlock block : blocks.subList(0, (int) height)) {
      block.getBlock().entries().forEach(fork::addEntry);
      fork.entries.clear();
      fork.blocks.add(block);
      fork.books.add(fork.accumulator.toBooks());
    }
    return fork;
  }

  /** Adds a payment between random channels; {@code recipientZone} may be the ledger's. */
  void addPayment(int recipientZone, String reference) {
    int index = random.nextInt(channelCount);
    Address sender = getChannel(zone, index);
    Address recipient =
        getChannel(recipientZone, (index + random.nextInt(1, channelCount)) % channelCount);
    StateOpening opening = new StateOpening(Totals.ZERO, Hash.generate(random));
    long sequence = stateSequences.getOrDefault(sender, 0L) + 1;
    Transfer terms =
        Transfer.create(
            networkId,
            sender,
            recipient,
            random.nextInt(1, 100),
            sequence,
            drawPriorHash(),
            0,
            reference,
            opening);
    SignedTransfer transfer = new SignedTransfer(terms, placeholder);
    long linkSequence = terms.isSameZone() ? 0 : accumulator.getLink(recipientZone).sentCount() + 1;
    addEntry(new Entry.Debit(transfer, opening, linkSequence));
    if (terms.isSameZone()) {
      addEntry(new Entry.Credit(transfer, 0, createOpening(recipient)));
    }
  }

  void addArrival(DebitSegment segment) {
    addEntry(new Entry.Arrival(segment.block(), segment.proof()));
    long linkSequence = segment.firstLinkSequence();
    for (SignedTransfer transfer : segment.transfers()) {
      addEntry(
          new Entry.Credit(transfer, linkSequence++, createOpening(transfer.terms().recipient())));
    }
  }

  void addReclaim(DebitEvidence debit) {
    Transfer terms = debit.terms();
    var position = new LedgerEvent.LinkPosition(terms.recipient().zone(), debit.linkSequence());
    var event =
        new LedgerEvent.Credited(terms.sender(), debit.transfer().id(), terms.amount(), position);
    addEntry(new Entry.LedgerCredit(event, createOpening(terms.sender())));
  }

  void addEntry(Entry entry) {
    entries.add(entry);
    accumulator.apply(entry);
    switch (entry) {
      case Entry.Debit debit ->
          stateSequences.merge(debit.transfer().terms().sender(), 1L, Long::sum);
      case Entry.Credit credit ->
          creditSequences.merge(credit.transfer().terms().recipient(), 1L, Long::sum);
      case Entry.LedgerCredit credit ->
          creditSequences.merge(credit.event().channel(), 1L, Long::sum);
      default -> {}
    }
  }

  ProvenBlock signCheckpoint(long nextEpoch) {
    addEntry(new Entry.Checkpoint(nextEpoch, SumNode.EMPTY, accumulator.toBooks()));
    ProvenBlock block = signBlock();
    epoch = nextEpoch;
    return block;
  }

  /** Signs a block of {@code paymentCount} payments to random zones. */
  ProvenBlock signPayments(int paymentCount) {
    for (int i = 0; i < paymentCount; i++) {
      addPayment(!paysOtherZones ? zone : random.nextInt(zoneCount), "");
    }
    return signBlock();
  }

  ProvenBlock signBlock() {
    MerkleTree tree = ProvenBlock.buildTree(entries);
    books.add(accumulator.toBooks());
    BlockHeader header =
        new BlockHeader(
            networkId,
            zone,
            generation,
            getHeight() + 1,
            getId(getHeight()).hash(),
            epoch,
            0,
            0,
            entries.size(),
            tree.getRoot(),
            books.getLast().computeHash());
    blocks.add(new ProvenBlock(new SignedBlock(header.sign(key), List.copyOf(entries)), tree));
    entries.clear();
    return blocks.getLast();
  }

  /** Frees the memory of the block before the last, which must not be read afterwards. */
  void discardPreviousBlock() {
    if (blocks.size() > 1) {
      blocks.set(blocks.size() - 2, blocks.getFirst());
      books.set(books.size() - 2, books.getFirst());
    }
  }

  private CreditOpening createOpening(Address channel) {
    long sequence = creditSequences.getOrDefault(channel, 0L) + 1;
    return new CreditOpening(sequence, drawPriorHash(), 0, Totals.ZERO, Hash.generate(random));
  }

  private Hash drawPriorHash() {
    return hasRandomPriorHashes ? Hash.generate(random) : Hash.ZERO;
  }
}
