package io.nereid.testkit.load;

/** Sees the visits of {@link WalletVisits}, on several threads. */
public interface VisitObserver {
  /** The reads that follow a payment. */
  enum Read {
    BALANCE,
    HISTORY
  }

  void onRequest();

  /** {@code cause} names the kind of request, and its status or its connection's failure. */
  void onRequestFailure(String cause);

  /** Reports a measured payment that is final, before its result and on the engine's loop. */
  void onReceipt(Payment payment, VisitTiming timing);

  /** Reports a measured visit's read. A failed one takes {@link LoadEngine#PAYMENT_TIMEOUT}. */
  void onRead(Read read, long latencyNanos);
}
