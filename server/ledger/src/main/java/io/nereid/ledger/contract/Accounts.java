package io.nereid.ledger.contract;

import io.nereid.ledger.table.RowTable;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.api.DepositView;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import org.jspecify.annotations.Nullable;

/** The ledger accounts, and the signed orders that have moved money out of them. */
final class Accounts {
  /** A key, then its balance. Other tables name a key by its row, the account's number. */
  private final RowTable balances;

  /**
   * The first 128 bits of an order's id, then its ledger height. To suppress another account's
   * order takes a second preimage of those bits.
   */
  private final RowTable executedOrders;

  Accounts(TableSet tables) {
    balances = tables.openRowTable(4, 1);
    executedOrders = tables.openRowTable(2, 1);
  }

  /** Returns -1 if {@code account} has no number yet. */
  int findNumber(PublicKey account) {
    Hash key = account.value();
    return balances.findRow(key.word0(), key.word1(), key.word2(), key.word3());
  }

  /** Returns the number of {@code account}, and creates an empty account if there is none. */
  int assignNumber(PublicKey account) {
    int number = findNumber(account);
    return number >= 0 ? number : setBalance(account, 0);
  }

  PublicKey getKey(int number) {
    return new PublicKey(
        new Hash(
            balances.getKeyWord(number, 0),
            balances.getKeyWord(number, 1),
            balances.getKeyWord(number, 2),
            balances.getKeyWord(number, 3)));
  }

  long getBalance(PublicKey account) {
    int number = findNumber(account);
    return number < 0 ? 0 : balances.getValue(number, 0);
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
    setBalance(account, getBalance(account) - amount);
  }

  /** Cannot overflow: no zone pays more than it holds, and the supply fits 63 bits. */
  void credit(PublicKey account, long amount) {
    setBalance(account, Math.addExact(getBalance(account), amount));
  }

  private int setBalance(PublicKey account, long balance) {
    Hash key = account.value();
    return balances.putRow(key.word0(), key.word1(), key.word2(), key.word3(), balance);
  }
}
