package io.nereid.testkit.load;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.core.Int128;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The balance and the lengths of both chains that verified outcomes imply for each account. For a
 * shard's own accounts, it is complete once the other shards' parts are added.
 */
public final class ExpectedAccounts {
  /**
   * What one shard's payments imply for the accounts of another.
   *
   * @param rows an account and its columns, for each account that has changed
   */
  public record Part(List<long[]> rows, List<UnknownPayment> unknown) {}

  private static final List<String> COLUMNS = List.of("balance", "sequence", "credit_sequence");
  private static final int BALANCE = 0;
  private static final int SEQUENCE = 1;
  private static final int CREDIT_SEQUENCE = 2;

  private final long[] words;
  private final List<UnknownPayment> unknown = new ArrayList<>();

  /** By index in {@link #words}, how far unknown payments may have moved the value. */
  private final Map<Integer, Long> toleranceBelow = new HashMap<>();

  private final Map<Integer, Long> toleranceAbove = new HashMap<>();

  private ExpectedAccounts(int accountCount) {
    this.words = new long[accountCount * COLUMNS.size()];
  }

  static ExpectedAccounts of(AccountTable table, int accountCount, List<UnknownPayment> unknown) {
    ExpectedAccounts expected = new ExpectedAccounts(accountCount);
    for (int account = 0; account < accountCount; account++) {
      expected.words[getIndex(account, BALANCE)] = table.getBalance(account);
      expected.words[getIndex(account, SEQUENCE)] = table.getSequence(account);
      expected.words[getIndex(account, CREDIT_SEQUENCE)] = table.getCreditSequence(account);
    }
    expected.unknown.addAll(unknown);
    unknown.forEach(expected::addUnknownPayment);
    return expected;
  }

  public int getAccountCount() {
    return words.length / COLUMNS.size();
  }

  /** Returns a description of each way in which {@code view} differs from the expectation. */
  public List<String> listDifferences(int account, ChannelView view) {
    Int128[] actual = {
      view.balance(), Int128.of(view.sequence()), Int128.of(view.creditSequence())
    };
    List<String> differences = new ArrayList<>();
    for (int column = 0; column < actual.length; column++) {
      int index = getIndex(account, column);
      Int128 min = Int128.of(words[index]).subtract(toleranceBelow.getOrDefault(index, 0L));
      Int128 max = Int128.of(words[index]).add(toleranceAbove.getOrDefault(index, 0L));
      if (min.isGreaterThan(actual[column]) || actual[column].isGreaterThan(max)) {
        differences.add(
            "account %d: %s is %s, expected %s"
                .formatted(
                    account,
                    COLUMNS.get(column),
                    actual[column],
                    min.equals(max) ? min : min + " to " + max));
      }
    }
    return differences;
  }

  /** Returns the part for the accounts of {@code owner}, which must be another shard. */
  public Part getPart(Shard owner) {
    List<long[]> rows = new ArrayList<>();
    for (int account = owner.index(); account < getAccountCount(); account += owner.count()) {
      int row = getIndex(account, 0);
      if ((words[row + BALANCE] | words[row + SEQUENCE] | words[row + CREDIT_SEQUENCE]) != 0) {
        long[] values = new long[1 + COLUMNS.size()];
        values[0] = account;
        System.arraycopy(words, row, values, 1, COLUMNS.size());
        rows.add(values);
      }
    }
    return new Part(
        rows, unknown.stream().filter(it -> owner.ownsAccount(it.recipient())).toList());
  }

  /** Adds another shard's part for this shard's accounts. */
  public void add(Part part) {
    for (long[] values : part.rows) {
      for (int column = 0; column < COLUMNS.size(); column++) {
        words[getIndex(Math.toIntExact(values[0]), column)] += values[1 + column];
      }
    }
    part.unknown.forEach(this::addUnknownPayment);
  }

  private void addUnknownPayment(UnknownPayment payment) {
    widen(toleranceAbove, getIndex(payment.recipient(), BALANCE), payment.amount());
    widen(toleranceAbove, getIndex(payment.recipient(), CREDIT_SEQUENCE), 1);
    // A reclaim may have returned the amount.
    widen(toleranceAbove, getIndex(payment.sender(), CREDIT_SEQUENCE), 1);
    if (payment.debited()) {
      widen(toleranceAbove, getIndex(payment.sender(), BALANCE), payment.amount());
    } else {
      widen(toleranceBelow, getIndex(payment.sender(), BALANCE), payment.amount());
      widen(toleranceAbove, getIndex(payment.sender(), SEQUENCE), 1);
    }
  }

  /** Saturates, since an unfunded row of a trace may have any amount. */
  private static void widen(Map<Integer, Long> tolerances, int index, long amount) {
    tolerances.merge(index, amount, (a, b) -> a + Math.min(b, Long.MAX_VALUE - a));
  }

  private static int getIndex(int account, int column) {
    return account * COLUMNS.size() + column;
  }
}
