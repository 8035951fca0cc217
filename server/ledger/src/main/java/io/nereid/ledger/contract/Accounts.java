package io.nereid.ledger.contract;

import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The ledger accounts, and the signed orders that have moved money out of them. */
final class Accounts {
  record Snapshot(List<Genesis.Account> accounts) {}

  private final Map<PublicKey, Long> balances = new LinkedHashMap<>();

  /**
   * The first 128 bits of an order's id, then its ledger height. To suppress another account's
   * order takes a second preimage of those bits.
   */
  private final RowTable executedOrders;

  Accounts(Snapshot snapshot, RowTable.Snapshot orders) {
    snapshot.accounts.forEach(account -> credit(account.key(), account.balance()));
    executedOrders = new RowTable(2, 1, orders);
  }

  Snapshot takeSnapshot() {
    List<Genesis.Account> accounts = new ArrayList<>(balances.size());
    balances.forEach((key, balance) -> accounts.add(new Genesis.Account(key, balance)));
    return new Snapshot(accounts);
  }

  RowTable.Snapshot takeTable() {
    return executedOrders.takeSnapshot();
  }

  long getBalance(PublicKey account) {
    return balances.getOrDefault(account, 0L);
  }

  @Nullable DepositView findOrder(Hash id) {
    int row = executedOrders.findRow(id.word0(), id.word1());
    return row < 0 ? null : new DepositView(id, executedOrders.getValue(row, 0));
  }

  /** Returns false if the order {@code id} was executed; otherwise requires its funds. */
  boolean checkOrder(Hash id, PublicKey account, long amount) {
    if (findOrder(id) != null) {
      return false;
    }
    requireFunds(account, amount);
    return true;
  }

  void requireFunds(PublicKey account, long amount) {
    if (amount > getBalance(account)) {
      throw new ClaimRejectedException(
          "amount is %d, but account %s holds %d", amount, account, getBalance(account));
    }
  }

  void executeOrder(Hash id, PublicKey account, long amount, long height) {
    executedOrders.putRow(id.word0(), id.word1(), height);
    balances.put(account, getBalance(account) - amount);
  }

  /** Cannot overflow: no zone pays more than it holds, and the supply fits 63 bits. */
  void credit(PublicKey account, long amount) {
    balances.merge(account, amount, Math::addExact);
  }
}
