package io.nereid.testkit.load;

import java.time.Duration;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The accounts of a run, and its payments. Account {@code i} is in zone {@code i mod zones}. */
public interface Workload {
  long DEFAULT_BALANCE = 1_000_000;

  int getAccountCount();

  long getInitialBalance(int account);

  /** Returns false if no account of {@code shard} ever pays {@code account}. */
  default boolean mayPay(Shard shard, int account) {
    return true;
  }

  /** Returns the new wallets and their float, or null if there are none. */
  default LaunchWorkload.@Nullable Accounts getLaunchAccounts() {
    return null;
  }

  /** Returns false if the initial balances are too large to pass the zones' net debit caps. */
  default boolean allowsCrossZoneFunding() {
    return true;
  }

  /** Returns true if a payment is now a miss, unsigned, whenever its submitter is backlogged. */
  default boolean obeysBackpressure() {
    return false;
  }

  /** Returns the payments a second, or infinity if that is not known in advance. */
  default double computeMeanRate() {
    return Double.POSITIVE_INFINITY;
  }

  /** Returns the length of the measured interval. */
  Duration getDuration();

  /** Returns how long the payments with negative offsets take. */
  Duration getWarmUp();

  /** Returns the payments that the accounts of {@code shard} send, in order of their offsets. */
  Iterator<Payment> iteratePayments(Shard shard);

  /** Returns the zone with the most debits and credits. */
  int findBusiestZone();
}
