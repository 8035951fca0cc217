package io.nereid.protocol.evidence;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.protocol.merkle.Multiproof;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Extracts the evidence of single entries from a block, which need not be in memory. Thread-safe if
 * the subclass is.
 */
public abstract class ProvenEntries {
  /** Rebuilding the tree of a segment up to this size is faster than reading the peer's block. */
  private static final int MAX_SMALL_SEGMENT_SIZE = 32;

  /** Other zones' blocks, whose Merkle paths save rebuilding the tree of a whole segment. */
  public interface PeerBlocks {
    PeerBlocks NONE = (unused, ignored) -> null;

    /** Returns the inclusion of entry {@code index}, or null if {@code block} is unavailable. */
    @Nullable Inclusion findInclusion(SignedHeader block, int index);
  }

  private final Map<Integer, MerkleTree> segmentTrees = new ConcurrentHashMap<>();

  public abstract Entry getEntry(int index);

  public abstract Inclusion getInclusion(int index);

  /** Returns the index of the last {@link Entry.Arrival} before {@code creditIndex}. */
  protected abstract int findArrivalIndex(int creditIndex);

  /** Returns the hash of the state that the {@link Entry.Credit} at {@code index} leads to. */
  protected Hash getCreditStateHash(int index) {
    return ((Entry.Credit) getEntry(index)).toCreditState().computeHash();
  }

  /** Returns the evidence of the {@link Entry.Debit} at {@code index}. */
  public StateEvidence getStateEvidence(int index) {
    Entry.Debit debit = (Entry.Debit) getEntry(index);
    return new StateEvidence(
        new DebitEvidence(debit.transfer(), debit.linkSequence(), getInclusion(index)),
        debit.opening());
  }

  /**
   * Returns the {@link Entry.Debit} at {@code index} as this block shows it: a cross-zone payment
   * is pending until a later block confirms it.
   */
  public StateRecord getStateRecord(int index) {
    StateEvidence state = getStateEvidence(index);
    Transfer terms = state.debit().terms();
    if (!terms.isSameZone()) {
      return new StateRecord(
          state,
          terms.isWithdrawal() ? StateRecord.Status.WITHDRAWAL : StateRecord.Status.PENDING,
          null);
    }
    return StateRecord.ofFinal(
        state, new Countersignature(getCreditStateHash(index + 1), getInclusion(index + 1)));
  }

  /** Returns the {@link Entry.Credit} or {@link Entry.LedgerCredit} at {@code index}. */
  public CreditRecord getCreditRecord(int index) {
    return getCreditRecord(index, PeerBlocks.NONE);
  }

  /** Like {@link #getCreditRecord(int)}, and faster if {@code peers} has the sender's block. */
  public CreditRecord getCreditRecord(int index, PeerBlocks peers) {
    if (getEntry(index) instanceof Entry.LedgerCredit credit) {
      CreditRecord.Source source =
          credit.event().reclaimed() == null
              ? CreditRecord.Source.DEPOSIT
              : CreditRecord.Source.RECLAIM;
      return new CreditRecord(
          new CreditEvidence(credit.toCreditState(), getInclusion(index)), source, null);
    }
    Entry.Credit credit = (Entry.Credit) getEntry(index);
    DebitEvidence debit =
        credit.linkSequence() == 0
            ? getStateEvidence(index - 1).debit()
            : getArrivedDebit(index, peers);
    return new CreditRecord(
        new CreditEvidence(credit.toCreditState(), getInclusion(index)),
        CreditRecord.Source.PAYMENT,
        debit);
  }

  /** Returns the countersignature of {@code linkSequence} in the confirmation at {@code index}. */
  public Countersignature getConfirmedCountersignature(
      int index, long linkSequence, PeerBlocks peers) {
    CreditSegment segment = ((Entry.Confirmation) getEntry(index)).segment();
    int offset = Math.toIntExact(linkSequence - segment.firstLinkSequence());
    Inclusion inclusion = findPeerInclusion(peers, segment.block(), segment.proof(), offset);
    return inclusion != null
        ? new Countersignature(segment.credits().get(offset).creditStateHash(), inclusion)
        : segment.getCountersignature(
            segmentTrees.computeIfAbsent(index, unused -> segment.rebuildTree()), offset);
  }

  private DebitEvidence getArrivedDebit(int creditIndex, PeerBlocks peers) {
    int arrivalIndex = findArrivalIndex(creditIndex);
    Entry.Arrival arrival = (Entry.Arrival) getEntry(arrivalIndex);
    int offset = creditIndex - arrivalIndex - 1;
    Inclusion inclusion = findPeerInclusion(peers, arrival.source(), arrival.proof(), offset);
    if (inclusion == null) {
      MerkleTree tree = segmentTrees.computeIfAbsent(arrivalIndex, this::rebuildArrivalTree);
      int index = arrival.proof().indices().get(offset);
      inclusion = new Inclusion(arrival.source(), index, tree.getPath(index));
    }
    Entry.Credit credit = (Entry.Credit) getEntry(creditIndex);
    return new DebitEvidence(credit.transfer(), credit.linkSequence(), inclusion);
  }

  private MerkleTree rebuildArrivalTree(int arrivalIndex) {
    Entry.Arrival arrival = (Entry.Arrival) getEntry(arrivalIndex);
    List<SignedTransfer> transfers = new ArrayList<>();
    for (int offset = 1; offset <= arrival.proof().indices().size(); offset++) {
      transfers.add(((Entry.Credit) getEntry(arrivalIndex + offset)).transfer());
    }
    long first = ((Entry.Credit) getEntry(arrivalIndex + 1)).linkSequence();
    return new DebitSegment(arrival.source(), arrival.proof(), first, transfers).rebuildTree();
  }

  /** Returns null for an index outside {@code block}, so that the tree's rebuild rejects it. */
  private static @Nullable Inclusion findPeerInclusion(
      PeerBlocks peers, SignedHeader block, Multiproof proof, int offset) {
    List<Integer> indices = proof.indices();
    if (indices.size() <= MAX_SMALL_SEGMENT_SIZE || offset >= indices.size()) {
      return null;
    }
    int index = indices.get(offset);
    return index < 0 || index >= block.header().entryCount()
        ? null
        : peers.findInclusion(block, index);
  }
}
