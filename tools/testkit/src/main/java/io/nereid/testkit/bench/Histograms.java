package io.nereid.testkit.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.LongStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Histograms of microseconds, and their forms in a report. */
public final class Histograms {
  private Histograms() {}

  static Histogram create() {
    return new Histogram(3);
  }

  /** Returns a histogram with a precision of 1%, for those of which a report has many. */
  static Histogram createCoarse() {
    return new Histogram(2);
  }

  static void recordNanos(Histogram histogram, long nanos) {
    histogram.recordValue(Math.max(0, nanos) / 1_000);
  }

  static BenchReport.Percentiles summarize(Histogram histogram) {
    return new BenchReport.Percentiles(
        getMillis(histogram, 50),
        getMillis(histogram, 99),
        getMillis(histogram, 99.9),
        getMillis(histogram, 100));
  }

  public static BenchReport.Percentiles summarizeNanos(LongStream nanos) {
    Histogram histogram = create();
    nanos.forEach(value -> recordNanos(histogram, value));
    return summarize(histogram);
  }

  static double getMillis(Histogram histogram, double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1e3;
  }

  /** Returns the Base64 of HdrHistogram's compressed format. */
  static String encode(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  static Histogram decode(String encoded) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram is corrupt: " + e.getMessage(), e);
    }
  }
}
