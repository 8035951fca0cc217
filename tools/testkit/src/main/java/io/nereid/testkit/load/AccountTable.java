package io.nereid.testkit.load;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;

/**
 * What verified evidence says about each account, in 80 bytes and no objects. An account that was
 * never read starts from zero, so it holds only the changes that this generator caused. Owned by
 * the event loop.
 */
public final class AccountTable {
  public static final int MAX_ACCOUNTS = 100_000_000;

  private static final int STATE_HASH = 0;
  private static final int SEQUENCE = 4;
  private static final int CREDIT_SEQUENCE = 5;
  private static final int DEBIT_TOTAL = 6;
  private static final int CREDIT_TOTAL = 7;
  private static final int DEPOSIT_TOTAL = 8;
  private static final int FUNDED_CREDIT_TOTAL = 9;
  private static final int ROW_WORDS = 10;

  private final long[] words;

  AccountTable(int size) {
    this.words = new long[size * ROW_WORDS];
  }

  public Hash getStateHash(int account) {
    int offset = account * ROW_WORDS + STATE_HASH;
    return new Hash(words[offset], words[offset + 1], words[offset + 2], words[offset + 3]);
  }

  public long getSequence(int account) {
    return words[account * ROW_WORDS + SEQUENCE];
  }

  public long getCreditSequence(int account) {
    return words[account * ROW_WORDS + CREDIT_SEQUENCE];
  }

  public long getDebitTotal(int account) {
    return words[account * ROW_WORDS + DEBIT_TOTAL];
  }

  public long getCreditTotal(int account) {
    return words[account * ROW_WORDS + CREDIT_TOTAL];
  }

  public long getDepositTotal(int account) {
    return words[account * ROW_WORDS + DEPOSIT_TOTAL];
  }

  public long getBalance(int account) {
    return getDepositTotal(account) + getCreditTotal(account) - getDebitTotal(account);
  }

  /** Returns the credits since {@link #markFunded}. */
  long getIncome(int account) {
    return getCreditTotal(account) - words[account * ROW_WORDS + FUNDED_CREDIT_TOTAL];
  }

  void markFunded() {
    for (int row = 0; row < words.length; row += ROW_WORDS) {
      words[row + FUNDED_CREDIT_TOTAL] = words[row + CREDIT_TOTAL];
    }
  }

  void storeView(int account, ChannelView view) {
    storeHead(account, view.sequence(), view.stateHash(), view.totals().debitTotal());
    int row = account * ROW_WORDS;
    words[row + CREDIT_SEQUENCE] = view.creditSequence();
    words[row + CREDIT_TOTAL] = view.totals().creditTotal().toLongExact();
    words[row + DEPOSIT_TOTAL] = view.totals().depositTotal().toLongExact();
  }

  void storeHead(int account, long sequence, Hash stateHash, Int128 debitTotal) {
    int row = account * ROW_WORDS;
    words[row + STATE_HASH] = stateHash.word0();
    words[row + STATE_HASH + 1] = stateHash.word1();
    words[row + STATE_HASH + 2] = stateHash.word2();
    words[row + STATE_HASH + 3] = stateHash.word3();
    words[row + SEQUENCE] = sequence;
    words[row + DEBIT_TOTAL] = debitTotal.toLongExact();
  }

  void addCredit(int account, long amount) {
    words[account * ROW_WORDS + CREDIT_SEQUENCE]++;
    words[account * ROW_WORDS + CREDIT_TOTAL] += amount;
  }

  void addDeposit(int account, long amount) {
    words[account * ROW_WORDS + CREDIT_SEQUENCE]++;
    words[account * ROW_WORDS + DEPOSIT_TOTAL] += amount;
  }
}
