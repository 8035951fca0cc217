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
  record Snapshot(List<Genesis.Account> accounts, List<DepositView> executedOrders) {}

  private final Map<PublicKey, Long> balances = new LinkedHashMap<>();
  private final Map<Hash, DepositView> executedOrders = new LinkedHashMap<>();

  Accounts(Snapshot snapshot) {
    snapshot.accounts.forEach(account -> credit(account.key(), account.balance()));
    snapshot.executedOrders.forEach(order -> executedOrders.put(order.id(), order));
  }

  Snapshot takeSnapshot() {
    List<Genesis.Account> accounts = new ArrayList<>(balances.size());
    balances.forEach((key, balance) -> accounts.add(new Genesis.Account(key, balance)));
    return new Snapshot(accounts, List.copyOf(executedOrders.values()));
  }

  long getBalance(PublicKey account) {
    return balances.getOrDefault(account, 0L);
  }

  @Nullable DepositView findOrder(Hash id) {
    return executedOrders.get(id);
  }

  /** Returns false if the order {@code id} was executed; otherwise requires its funds. */
  boolean checkOrder(Hash id, PublicKey account, long amount) {
    if (executedOrders.containsKey(id)) {
      return false;
    }
    if (amount > getBalance(account)) {
      throw new ClaimRejectedException(
          "amount is %d, but account %s holds %d", amount, account, getBalance(account));
    }
    return true;
  }

  void executeOrder(Hash id, PublicKey account, long amount, long height) {
    executedOrders.put(id, new DepositView(id, height));
    balances.put(account, getBalance(account) - amount);
  }

  /** Cannot overflow: no zone pays more than it holds, and the supply fits 63 bits. */
  void credit(PublicKey account, long amount) {
    balances.merge(account, amount, Math::addExact);
  }
}
