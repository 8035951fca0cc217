package io.nereid.testkit.check;

import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.LedgerEvent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * P3: each transfer and deposit is credited exactly once. At the end, each channel's totals equal
 * the sums of the individual debits and ledger events that the history holds.
 */
final class Conservation extends Invariant {
  /** The debits that have no countersignature yet. */
  private final Map<Hash, Transfer> unmatchedDebits = new LinkedHashMap<>();

  Conservation(History history) {
    super("P3", history);
  }

  /** Returns the recipients of the debits of {@code zone} that are neither final nor delivered. */
  List<Address> listPendingRecipients(int zone) {
    return unmatchedDebits.entrySet().stream()
        .filter(it -> !history.deliveries.containsKey(it.getKey()))
        .map(Map.Entry::getValue)
        .filter(terms -> terms.sender().zone() == zone)
        .map(Transfer::recipient)
        .distinct()
        .toList();
  }

  @Override
  void onDebit(DebitEvidence debit) {
    if (!history.transfers.hasFlag(debit.transfer().id(), TransferTable.Flag.FINAL)) {
      unmatchedDebits.put(debit.transfer().id(), debit.terms());
    }
  }

  @Override
  void onCountersigned(Hash sourceId, Hash creditStateHash) {
    if (history.transfers.hasFlag(sourceId, TransferTable.Flag.FINAL)) {
      unmatchedDebits.remove(sourceId);
    }
    require(
        history.transfers.mergeCredit(sourceId, creditStateHash),
        "transfer or deposit %s was credited twice",
        sourceId);
  }

  @Override
  void onFinished() {
    Map<Address, Int128> deliveredIncome = new HashMap<>();
    unmatchedDebits.forEach(
        (id, terms) -> {
          LedgerEvent.PaymentDelivered delivery = history.deliveries.get(id);
          if (delivery != null) {
            require(
                delivery.channel().equals(terms.recipient()) && delivery.amount() == terms.amount(),
                "%s does not match %s",
                delivery,
                terms);
            deliveredIncome.merge(terms.recipient(), Int128.of(terms.amount()), Int128::add);
          }
        });
    for (ChannelRecord channel : history.channels.values()) {
      Totals totals = channel.totals;
      Int128 delivered = deliveredIncome.getOrDefault(channel.address, Int128.ZERO);
      requireTotal(channel, "debit_total", totals.debitTotal(), channel.spent);
      requireTotal(
          channel, "credit_total", totals.creditTotal(), channel.debitedIncome.subtract(delivered));
      // A sealed zone never credits the deposits that it missed.
      if (!history.isSealed(channel.address.zone())
          || totals.depositTotal().isGreaterThan(channel.deposited)) {
        requireTotal(channel, "deposit_total", totals.depositTotal(), channel.deposited);
      }
    }
  }

  private void requireTotal(ChannelRecord channel, String name, Int128 actual, Int128 expected) {
    require(
        actual.equals(expected),
        "%s has the %s %s, but the history adds up to %s",
        channel.address,
        name,
        actual,
        expected);
  }
}
