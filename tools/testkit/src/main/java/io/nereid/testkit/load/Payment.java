package io.nereid.testkit.load;

/**
 * One payment of a workload, between two account indexes.
 *
 * @param index its row in a trace, or its position in a generated workload
 * @param offsetNanos its scheduled send, from the start of the measured interval; negative during
 *     the warm-up
 * @param creditLimit how much of the sender's income since funding it may spend. In a trace, that
 *     is the income from earlier rows, which it also waits for if it needs them.
 * @param funded false if a sequential replay of the workload refuses it
 */
public record Payment(
    long index,
    long offsetNanos,
    int sender,
    int recipient,
    long amount,
    long creditLimit,
    boolean funded) {
  static final long NO_CREDIT_LIMIT = Long.MAX_VALUE;

  /** Returns a funded payment that depends on no other. */
  public static Payment of(long index, long offsetNanos, int sender, int recipient, long amount) {
    return new Payment(index, offsetNanos, sender, recipient, amount, NO_CREDIT_LIMIT, true);
  }

  public Payment withOffset(long newOffsetNanos) {
    return new Payment(index, newOffsetNanos, sender, recipient, amount, creditLimit, funded);
  }
}
