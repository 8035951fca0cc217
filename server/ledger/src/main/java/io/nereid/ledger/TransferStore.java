package io.nereid.ledger;

import io.nereid.ledger.table.RowTable;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.api.CanonicalReferences;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The terms of the transfers that the ledger may deliver, and the debits and receipts that may
 * raise an exit from a lost zone, for their payees. Instructions omit the reference, and the
 * contract never reads this store. Owned by the event loop.
 */
final class TransferStore {
  /** Exactly one component is present. */
  record Entry(@Nullable IncomingTransfer transfer, @Nullable Receipt receipt) {}

  /**
   * An entry for a store that lacks it and has room.
   *
   * @param isSettled true if both zones' books cover the transfer, so that no delivery needs it
   */
  record Addition(Entry entry, boolean isSettled) {
    static Addition ofDebit(DebitEvidence debit, boolean isSettled) {
      return new Addition(new Entry(IncomingTransfer.of(debit), null), isSettled);
    }

    static Addition ofReceipt(Receipt receipt) {
      return new Addition(new Entry(null, receipt), true);
    }
  }

  private static final Codec<Entry> CODEC =
      Codec.of(Entry.class).withVersion(2, Map.of(1, TransferEntryV1::read));

  private final CountedLog log;
  private final RowTable positionsById;

  /** The key is the hash of a recipient and a reference, and then the index of the match. */
  private final RowTable positionsByReference;

  private final PayeeIndex transfers;
  private final PayeeIndex receipts;

  /** Blocks while it reads {@code directory}. */
  TransferStore(EventLoop loop, Disk directory, FileIdentity identity) {
    TableSet tables = new TableSet(TableSet.Snapshot.EMPTY);
    this.positionsById = tables.openRowTable(2, 1);
    this.positionsByReference = tables.openRowTable(3, 1);
    this.transfers = new PayeeIndex(tables);
    this.receipts = new PayeeIndex(tables);
    this.log =
        new CountedLog(
            loop,
            directory,
            identity,
            (position, record) -> indexEntry(CODEC.decode(record), position));
  }

  int getEntryCount() {
    return log.getCount();
  }

  /** Once this is false for {@code addition}, it stays so. */
  boolean accepts(Addition addition) {
    IncomingTransfer transfer = addition.entry.transfer;
    if (transfer != null) {
      return (!addition.isSettled || transfers.getCount() < LedgerLimits.MAX_RECEIPTS)
          && findById(transfer.computeId()).isEmpty();
    }
    Hash id = Objects.requireNonNull(addition.entry.receipt).debit().transfer().id();
    return receipts.getCount() < LedgerLimits.MAX_RECEIPTS && !receipts.contains(id);
  }

  void applyAddition(Addition addition) {
    if (accepts(addition)) {
      appendEntry(addition.entry);
    }
  }

  void runWhenDurable(Runnable task) {
    log.runWhenDurable(task);
  }

  /** See {@link CountedLog#openReader}. */
  Iterator<Entry> openReader(int fromIndex, IntConsumer onBytesRead) {
    return log.openReader(fromIndex, CODEC::decode, onBytesRead);
  }

  /** Like {@link #findReceipts}, for the transfers. */
  List<Long> findTransfers(Address payee, long fromIndex) {
    return transfers.listPositions(payee, fromIndex, LedgerLimits.MAX_TRANSFER_MATCHES);
  }

  /** Returns the positions of a page of the receipts of {@code payee}, in the order of arrival. */
  List<Long> findReceipts(Address payee, long fromIndex) {
    return receipts.listPositions(payee, fromIndex, LedgerLimits.MAX_TRANSFER_MATCHES);
  }

  /** Returns the position of the transfer {@code id}, or none. */
  List<Long> findById(Hash id) {
    int row = positionsById.findRow(id.word0(), id.word1());
    return row < 0 ? List.of() : List.of(positionsById.getValue(row, 0));
  }

  /** Returns the positions of the first transfers with the canonical form of {@code reference}. */
  List<Long> findByReference(Address recipient, String reference) {
    return listMatches(hashReference(recipient, reference));
  }

  /** Blocks. Any thread may call it. */
  Entry readEntry(long position) {
    return CODEC.decode(log.read(position));
  }

  void appendEntry(Entry entry) {
    indexEntry(entry, log.append(CODEC.encode(entry)));
  }

  private void indexEntry(Entry entry, long position) {
    if (entry.transfer != null) {
      indexTransfer(entry.transfer, position);
    } else {
      Receipt receipt = Objects.requireNonNull(entry.receipt);
      receipts.addEntry(receipt.debit().transfer().id(), receipt.terms().recipient(), position);
    }
  }

  private List<Long> listMatches(Hash key) {
    List<Long> positions = new ArrayList<>();
    for (int row;
        (row = positionsByReference.findRow(key.word0(), key.word1(), positions.size())) >= 0; ) {
      positions.add(positionsByReference.getValue(row, 0));
    }
    return positions;
  }

  private void indexTransfer(IncomingTransfer transfer, long position) {
    Hash id = transfer.computeId();
    positionsById.putRow(id.word0(), id.word1(), position);
    transfers.addEntry(id, transfer.terms().recipient(), position);
    Hash key = hashReference(transfer.terms().recipient(), transfer.terms().reference());
    int matchCount = listMatches(key).size();
    if (matchCount < LedgerLimits.MAX_TRANSFER_MATCHES) {
      positionsByReference.putRow(key.word0(), key.word1(), matchCount, position);
    }
  }

  private static Hash hashReference(Address recipient, String reference) {
    String text = recipient + " " + CanonicalReferences.canonicalize(reference);
    return Domain.hashEncoded(text.getBytes(StandardCharsets.UTF_8));
  }
}
