package io.nereid.ledger.contract;

import io.nereid.ledger.table.BlobList;
import io.nereid.ledger.table.TableSet;
import io.nereid.ledger.table.VarintReader;
import io.nereid.ledger.table.VarintWriter;
import io.nereid.protocol.core.Int128;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The transfers that claims have proved. Those of one channel are a linked list of chunks, which is
 * named by the index of its newest chunk, its head.
 */
final class KnownDebits {
  /** The head of an empty list. */
  static final int NO_CHUNK = -1;

  private static final int CHUNK_SIZE = 64;

  private record Debit(long sequence, long amount) {}

  /** {@code maxSequence} covers the prior chunks too, so that a search can end at this one. */
  private record Header(int priorIndex, long maxSequence) {
    static Header read(VarintReader in) {
      return new Header(in.readInt() - 1, in.readLong());
    }
  }

  private final BlobList chunks;

  KnownDebits(TableSet tables) {
    chunks = tables.openBlobList();
  }

  /** Sets the amount of the state {@code sequence}, and returns the list's new head. */
  int putDebit(int head, long sequence, long amount) {
    int existing = findChunk(head, sequence);
    int index = existing == NO_CHUNK ? head : existing;
    Header header = readHeader(index);
    List<Debit> debits = readDebits(index);
    debits.removeIf(debit -> debit.sequence == sequence);
    boolean needsChunk = index == NO_CHUNK || debits.size() == CHUNK_SIZE;
    if (needsChunk) {
      debits.clear();
      index = chunks.size();
    }
    debits.addFirst(new Debit(sequence, amount));
    writeChunk(
        index,
        new Header(needsChunk ? head : header.priorIndex, Math.max(header.maxSequence, sequence)),
        debits);
    return needsChunk ? index : head;
  }

  boolean hasDebit(int head, long sequence) {
    return findChunk(head, sequence) != NO_CHUNK;
  }

  Int128 sumDebitsAfter(int head, long sequence) {
    Int128 total = Int128.ZERO;
    for (int index = head;
        index != NO_CHUNK && readHeader(index).maxSequence > sequence;
        index = readHeader(index).priorIndex) {
      for (Debit debit : readDebits(index)) {
        total = debit.sequence > sequence ? total.add(debit.amount) : total;
      }
    }
    return total;
  }

  private int findChunk(int head, long sequence) {
    for (int index = head;
        index != NO_CHUNK && readHeader(index).maxSequence >= sequence;
        index = readHeader(index).priorIndex) {
      if (readDebits(index).stream().anyMatch(debit -> debit.sequence == sequence)) {
        return index;
      }
    }
    return NO_CHUNK;
  }

  private Header readHeader(int index) {
    return index == NO_CHUNK ? new Header(NO_CHUNK, 0) : Header.read(chunks.readBlob(index));
  }

  private List<Debit> readDebits(int index) {
    List<Debit> debits = new ArrayList<>(CHUNK_SIZE);
    if (index != NO_CHUNK) {
      VarintReader in = chunks.readBlob(index);
      long sequence = Header.read(in).maxSequence;
      while (in.hasRemaining()) {
        sequence -= in.readLong();
        debits.add(new Debit(sequence, in.readLong()));
      }
    }
    return debits;
  }

  private void writeChunk(int index, Header header, List<Debit> debits) {
    debits.sort(Comparator.comparingLong(Debit::sequence).reversed());
    long sequence = header.maxSequence;
    VarintWriter out = new VarintWriter().writeLong(header.priorIndex + 1L).writeLong(sequence);
    for (Debit debit : debits) {
      out.writeLong(sequence - debit.sequence).writeLong(debit.amount);
      sequence = debit.sequence;
    }
    chunks.putBlob(index, out);
  }
}
