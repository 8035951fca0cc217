package io.nereid.testkit.check;

import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import java.util.LinkedHashMap;
import java.util.Map;

/** What clients have learned about one channel. Every number only rises. */
final class ChannelRecord {
  final Address address;

  /** The transfers that were submitted and have no verdict, in order of submission. */
  final Map<Hash, Transfer> undecided = new LinkedHashMap<>();

  /** By sequence, the ids of the debits whose evidence was seen. */
  final FingerprintArray debitIds = new FingerprintArray();

  /** By sequence, {@link History#finalCount} when the transfer was first seen as final. */
  final FingerprintArray finalOrdinals = new FingerprintArray();

  long sequence;
  long creditSequence;

  /** The highest totals that the zone has shown in a view, a state or a credit. */
  Totals totals = Totals.ZERO;

  // Sums over distinct transfers and ledger events. They do not depend on the zone's arithmetic.
  Int128 spent = Int128.ZERO;
  Int128 debitedIncome = Int128.ZERO;

  Int128 finalIncome = Int128.ZERO;

  /** The payments that the ledger delivered in a frozen zone, and that are not final. */
  Int128 deliveredIncome = Int128.ZERO;

  Int128 deposited = Int128.ZERO;
  Int128 exitPayouts = Int128.ZERO;

  boolean exiting;

  ChannelRecord(Address address) {
    this.address = address;
  }

  /** Returns the lowest sequence whose debit exists but was not seen, or 0. */
  long findFirstMissingState() {
    for (long index = 1; index <= sequence; index++) {
      if (debitIds.get(index) == 0) {
        return index;
      }
    }
    return 0;
  }

  /** Returns what the owner is entitled to, before exit payouts. */
  Int128 computeTitle() {
    return deposited
        .add(totals.creditTotal().max(finalIncome))
        .add(deliveredIncome)
        .subtract(totals.debitTotal().max(spent));
  }
}
