package io.nereid.peer.watchtower;

/**
 * Limits retries to a tenth of the first attempts, so that they cannot multiply an overload. The
 * burst covers the calls that are open when a watchtower fails.
 */
public final class RetryBudget {
  private static final double MAX_BURST = 256;
  private static final double RETRIES_PER_CALL = 0.1;
  private static final double RETRIES_PER_SECOND = 20;

  private double balance = MAX_BURST;
  private long refilledNanos;

  public RetryBudget(long nowNanos) {
    refilledNanos = nowNanos;
  }

  public void recordCall() {
    balance = Math.min(MAX_BURST, balance + RETRIES_PER_CALL);
  }

  public boolean tryWithdraw(long nowNanos) {
    balance = Math.min(MAX_BURST, balance + (nowNanos - refilledNanos) * RETRIES_PER_SECOND / 1e9);
    refilledNanos = nowNanos;
    if (balance < 1) {
      return false;
    }
    balance--;
    return true;
  }
}
