package io.nereid.protocol.evidence;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A signed block with its Merkle tree, from which evidence is extracted. Thread-safe. */
public final class ProvenBlock extends ProvenEntries {
  private final SignedBlock block;
  private final MerkleTree tree;
  private final List<Hash> creditHashes;

  /** Wraps {@code block}, whose entries have the Merkle tree {@code tree}. */
  public ProvenBlock(SignedBlock block, MerkleTree tree) {
    this(block, tree, List.of());
  }

  /**
   * {@code creditHashes} is empty, or has the hash of each {@link Entry.Credit}'s state at that
   * entry's index, which saves computing it again.
   */
  public ProvenBlock(SignedBlock block, MerkleTree tree, List<Hash> creditHashes) {
    BlockHeader header = block.header();
    if (block.entries().size() != header.entryCount()
        || !tree.getRoot().equals(header.entriesRoot())) {
      throw new VerificationException(
          "the entries of block "
              + header.height()
              + " of zone "
              + header.zone()
              + " do not match its header");
    }
    this.block = block;
    this.tree = tree;
    this.creditHashes = creditHashes;
  }

  /** Hashes the entries and checks them against the header. The signature is not checked. */
  public static ProvenBlock of(SignedBlock block) {
    return new ProvenBlock(block, buildTree(block.entries()));
  }

  public static MerkleTree buildTree(List<Entry> entries) {
    Hash[] leaves = new Hash[entries.size()];
    Arrays.setAll(leaves, index -> entries.get(index).computeLeaf());
    return MerkleTree.fromLeaves(leaves);
  }

  public SignedBlock getBlock() {
    return block;
  }

  public BlockHeader getHeader() {
    return block.header();
  }

  @Override
  public Entry getEntry(int index) {
    return block.entries().get(index);
  }

  @Override
  public Inclusion getInclusion(int index) {
    return new Inclusion(block.signedHeader(), index, tree.getPath(index));
  }

  @Override
  protected Hash getCreditStateHash(int index) {
    return creditHashes.isEmpty() ? super.getCreditStateHash(index) : creditHashes.get(index);
  }

  @Override
  protected int findArrivalIndex(int creditIndex) {
    int index = creditIndex;
    while (!(getEntry(index) instanceof Entry.Arrival)) {
      index--;
    }
    return index;
  }

  /** Returns this block's cross-zone debits, by recipient zone. */
  public Map<Integer, DebitSegment> extractDebitSegments() {
    Map<Integer, DebitSegment> segments = new TreeMap<>();
    groupIndices(
            entry ->
                entry instanceof Entry.Debit debit
                        && debit.linkSequence() > 0
                        && !debit.transfer().terms().isWithdrawal()
                    ? debit.transfer().terms().recipient().zone()
                    : null)
        .forEach(
            (zone, indices) -> {
              List<SignedTransfer> transfers = new ArrayList<>(indices.size());
              for (int index : indices) {
                transfers.add(((Entry.Debit) getEntry(index)).transfer());
              }
              long first = ((Entry.Debit) getEntry(indices.get(0))).linkSequence();
              segments.put(
                  zone,
                  new DebitSegment(block.signedHeader(), tree.prove(indices), first, transfers));
            });
    return segments;
  }

  /** Returns this block's cross-zone credits, by sender zone. */
  public Map<Integer, CreditSegment> extractCreditSegments() {
    Map<Integer, CreditSegment> segments = new TreeMap<>();
    groupIndices(
            entry ->
                entry instanceof Entry.Credit credit && credit.linkSequence() > 0
                    ? credit.transfer().terms().sender().zone()
                    : null)
        .forEach(
            (zone, indices) -> {
              List<CreditSegment.Item> items = new ArrayList<>(indices.size());
              for (int index : indices) {
                Entry.Credit credit = (Entry.Credit) getEntry(index);
                items.add(
                    new CreditSegment.Item(credit.transfer().id(), getCreditStateHash(index)));
              }
              long first = ((Entry.Credit) getEntry(indices.get(0))).linkSequence();
              segments.put(
                  zone, new CreditSegment(block.signedHeader(), tree.prove(indices), first, items));
            });
    return segments;
  }

  private Map<Integer, List<Integer>> groupIndices(Function<Entry, @Nullable Integer> zoneOf) {
    Map<Integer, List<Integer>> groups = new HashMap<>();
    for (int index = 0; index < block.entries().size(); index++) {
      Integer zone = zoneOf.apply(getEntry(index));
      if (zone != null) {
        groups.computeIfAbsent(zone, unused -> new ArrayList<>()).add(index);
      }
    }
    return groups;
  }
}
