package io.nereid.testkit.bench;

import io.nereid.testkit.load.Payment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The final payments that still lack their merchants' latencies, in 28 bytes each. */
final class ReceiptLog {
  /** Receives the entries in the order in which they were added. */
  interface Reader {
    void onEntry(Payment payment, long payerNanos);
  }

  private static final int ENTRY_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;
  private static final int PAGE_BYTES = ENTRY_BYTES << 12;

  /** Pages, since copying one large array would stall the load. */
  private final List<ByteBuffer> pages = new ArrayList<>();

  void add(Payment payment, long payerNanos) {
    if (pages.isEmpty() || !pages.getLast().hasRemaining()) {
      pages.add(ByteBuffer.allocate(PAGE_BYTES));
    }
    pages
        .getLast()
        .putInt(Math.toIntExact(payment.index()))
        .putLong(payment.offsetNanos())
        .putInt(payment.sender())
        .putInt(payment.recipient())
        .putLong(payerNanos);
  }

  /** The payments have no amounts. */
  void read(Reader reader) {
    for (ByteBuffer page : pages) {
      for (ByteBuffer in = page.duplicate().flip(); in.hasRemaining(); ) {
        reader.onEntry(
            Payment.of(in.getInt(), in.getLong(), in.getInt(), in.getInt(), 0), in.getLong());
      }
    }
  }
}
