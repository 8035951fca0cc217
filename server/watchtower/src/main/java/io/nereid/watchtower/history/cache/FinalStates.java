package io.nereid.watchtower.history.cache;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.ProvenEntries;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Joins one zone's debits with their confirmations, as its blocks are released. It may omit any.
 */
final class FinalStates {
  private final Consumer<StateRecord> sink;

  /** By the recipient's zone, in link order. */
  private final Map<Integer, Deque<StateEvidence>> pendingDebits = new TreeMap<>();

  private int pendingCount;

  /** {@code sink} receives the records whose status cannot change any more. */
  FinalStates(Consumer<StateRecord> sink) {
    this.sink = sink;
  }

  void addBlock(ProvenBlock block) {
    for (int index = 0; index < block.getHeader().entryCount(); index++) {
      try {
        switch (block.getEntry(index)) {
          case Entry.Debit _ -> addDebit(block.getStateRecord(index));
          case Entry.Confirmation(CreditSegment segment) -> confirmDebits(block, index, segment);
          default -> {}
        }
      } catch (MalformedException | VerificationException e) {
        // Only a stolen key signs an invalid proof, which a read from the log then reports.
      }
    }
  }

  private void addDebit(StateRecord record) {
    if (record.status() != StateRecord.Status.PENDING) {
      sink.accept(record);
      return;
    }
    if (pendingCount == WatchtowerLimits.MAX_UNCACHED_DEBITS) {
      Collections.max(pendingDebits.values(), Comparator.comparingInt(Deque::size)).clear();
      pendingCount = pendingDebits.values().stream().mapToInt(Deque::size).sum();
    }
    pendingDebits
        .computeIfAbsent(record.terms().recipient().zone(), _ -> new ArrayDeque<>())
        .add(record.state());
    pendingCount++;
  }

  private void confirmDebits(ProvenBlock block, int index, CreditSegment segment) {
    Deque<StateEvidence> debits = pendingDebits.get(segment.getRecipientZone());
    while (debits != null
        && !debits.isEmpty()
        && debits.getFirst().debit().linkSequence() <= segment.getLastLinkSequence()) {
      StateEvidence state = debits.removeFirst();
      pendingCount--;
      long linkSequence = state.debit().linkSequence();
      if (linkSequence >= segment.firstLinkSequence()) {
        sink.accept(
            StateRecord.ofFinal(
                state,
                block.getConfirmedCountersignature(
                    index, linkSequence, ProvenEntries.PeerBlocks.NONE)));
      }
    }
  }
}
