package io.nereid.watchtower.history.read;

import io.nereid.peer.api.PageQuery;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Blocking reads of a zone's actionable blocks, valid only inside {@link ZoneArchive#read}. A page
 * or list is bounded in bytes and work, and is empty only if nothing matches.
 */
public interface ZoneHistory {
  /** An entry of a zone's chain. */
  record Position(int zone, long height, int entryIndex) {}

  /** Returns the debit or refusal of transfer {@code id}, in any zone of this watchtower. */
  @Nullable Position findTransfer(Hash id);

  /** Returns the {@link StateRecord} or the refusal at a position of {@link #findTransfer}. */
  SupportLookup.Answer readTransfer(Position position);

  StatePage readStates(PageQuery query);

  CreditPage readCredits(PageQuery query);

  /** Returns the last sequence of the state chain, or 0, without reading a block. */
  long findStateHead(Address channel);

  /** Returns the last sequence of the credit chain, or 0, without reading a block. */
  long findCreditHead(Address channel);

  /** Returns whether the delegate of {@code terms} is revoked, without reading a block. */
  boolean isRevoked(Revocation.Terms terms);

  /** Returns the latest element of each chain. */
  ChannelEvidence readEvidence(Address channel);

  /** Returns the highest of each total in the channel's two chains. */
  default Totals readTotals(Address channel) {
    StateEvidence state = findLatestState(channel);
    CreditEvidence credit = findLatestCredit(channel);
    return (state == null ? Totals.ZERO : state.opening().totals())
        .merge(credit == null ? Totals.ZERO : credit.state().opening().totals());
  }

  /**
   * Returns what a claim needs of the latest state. {@link #readEvidence} adds the other zone's
   * half of the receipt, which costs another block and the rebuild of a Merkle tree.
   */
  @Nullable StateEvidence findLatestState(Address channel);

  /** Like {@link #findLatestState}, for the credit chain. */
  @Nullable CreditEvidence findLatestCredit(Address channel);

  /**
   * Returns debits of {@code channel} at {@code sequence}; only a stolen key signs more than one.
   * It reads no block, and returns none, if there are fewer than {@code minCount}.
   */
  List<DebitEvidence> listSuccessors(Address channel, long sequence, int minCount);

  /** Returns up to {@code limit} debits to {@code peerZone}, which may be the ledger's. */
  List<DebitEvidence> readDebits(int peerZone, long fromLinkSequence, int limit);

  /** Returns whether {@code peerZone} has confirmed debit {@code linkSequence} or a later one. */
  boolean hasConfirmationFrom(int peerZone, long linkSequence);

  /** Returns the receipts of up to {@code limit} credits from {@code peerZone}. */
  List<Receipt> readReceipts(int peerZone, long fromLinkSequence, int limit);

  /** Returns debit segments, from the one that contains {@code fromLinkSequence}. */
  List<DebitSegment> readDebitSegments(int peerZone, long fromLinkSequence);

  /** Returns credit segments, from the one that contains {@code fromLinkSequence}. */
  List<CreditSegment> readCreditSegments(int peerZone, long fromLinkSequence);

  /** Returns the first checkpoint whose {@code nextEpoch} is above {@code epoch}, if any. */
  @Nullable CheckpointEvidence readCheckpoint(long epoch);

  /** Returns the first of the actionable blocks {@code fromHeight} to {@code toHeight}. */
  List<ProvenBlock> readBlocks(long fromHeight, long toHeight);
}
