package io.nereid.testkit.bench;

import io.nereid.testkit.load.PaymentResult;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The outcome and latency of each measured payment, in 8 bytes a row. */
final class ResultTable {
  private static final List<PaymentResult.Status> STATUSES = List.of(PaymentResult.Status.values());
  private static final int STATUS_BITS = 2;
  private static final int PAGE_ROWS = 1 << 16;

  /** Pages, since copying one large array would stall the load. A row of 0 is absent. */
  private final List<long[]> pages = new ArrayList<>();

  private long firstIndex = Long.MAX_VALUE;

  void recordResult(PaymentResult result) {
    long index = result.payment().index();
    firstIndex = Math.min(firstIndex, index);
    while (pages.size() <= index / PAGE_ROWS) {
      pages.add(new long[PAGE_ROWS]);
    }
    pages.get((int) (index / PAGE_ROWS))[(int) (index % PAGE_ROWS)] =
        ((result.latencyNanos() / 1_000) << STATUS_BITS) | (STATUSES.indexOf(result.status()) + 1L);
  }

  /** Returns 0 for a payment that has no result. */
  long getLatencyNanos(long index) {
    return index / PAGE_ROWS < pages.size()
        ? (pages.get((int) (index / PAGE_ROWS))[(int) (index % PAGE_ROWS)] >> STATUS_BITS) * 1_000
        : 0;
  }

  /** Rows count from the first measured payment. */
  void write(Path file) throws IOException {
    List<String> names =
        STATUSES.stream().map(status -> status.name().toLowerCase(Locale.ROOT)).toList();
    try (BufferedWriter out = Files.newBufferedWriter(file)) {
      out.write("row,outcome,latency_us\n");
      for (long index = firstIndex; index < (long) pages.size() * PAGE_ROWS; index++) {
        long row = pages.get((int) (index / PAGE_ROWS))[(int) (index % PAGE_ROWS)];
        if (row != 0) {
          String outcome = names.get((int) (row & ((1 << STATUS_BITS) - 1)) - 1);
          out.write((index - firstIndex) + "," + outcome + "," + (row >> STATUS_BITS) + "\n");
        }
      }
    }
  }
}
