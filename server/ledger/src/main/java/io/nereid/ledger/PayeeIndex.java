package io.nereid.ledger;

import io.nereid.ledger.table.RowTable;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The positions of one kind of entry in a {@link TransferStore}, by payee. Owned by the event loop.
 */
final class PayeeIndex {
  private final RowTable transferIds;
  private final RowTable countsByPayee;

  /** The key is the hash of a payee, and then the index of the entry. */
  private final RowTable positionsByPayee;

  PayeeIndex(TableSet tables) {
    this.transferIds = tables.openRowTable(2, 0);
    this.countsByPayee = tables.openRowTable(2, 1);
    this.positionsByPayee = tables.openRowTable(3, 1);
  }

  int getCount() {
    return transferIds.getRowCount();
  }

  boolean contains(Hash id) {
    return transferIds.findRow(id.word0(), id.word1()) >= 0;
  }

  void addEntry(Hash id, Address payee, long position) {
    transferIds.putRow(id.word0(), id.word1());
    Hash key = hashPayee(payee);
    long count = countEntries(key);
    positionsByPayee.putRow(key.word0(), key.word1(), count, position);
    countsByPayee.putRow(key.word0(), key.word1(), count + 1);
  }

  List<Long> listPositions(Address payee, long fromIndex, int limit) {
    Hash key = hashPayee(payee);
    return LongStream.range(fromIndex, countEntries(key))
        .limit(limit)
        .mapToInt(index -> positionsByPayee.findRow(key.word0(), key.word1(), index))
        .mapToObj(row -> positionsByPayee.getValue(row, 0))
        .toList();
  }

  private long countEntries(Hash key) {
    int row = countsByPayee.findRow(key.word0(), key.word1());
    return row < 0 ? 0 : countsByPayee.getValue(row, 0);
  }

  private static Hash hashPayee(Address payee) {
    return Domain.hashEncoded(payee.toString().getBytes(StandardCharsets.UTF_8));
  }
}
