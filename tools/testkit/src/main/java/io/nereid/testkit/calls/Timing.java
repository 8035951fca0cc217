package io.nereid.testkit.calls;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The time of one call through one interface.
 *
 * @param size the length of the chain, or the rows or events of the job; 0 if it has no size
 * @param cpuMillis the mean CPU time of a command's or a node's process, where the system reports
 *     it
 */
public record Timing(
    String call,
    Interface via,
    int size,
    int sampleCount,
    double firstMillis,
    double medianMillis,
    double maxMillis,
    @Nullable Double cpuMillis) {
  /** How the call is made. Only the SDK and the CLI include the verification of the answer. */
  public enum Interface {
    HTTP,
    SDK,
    CLI,
    /** An operation on a server's process. */
    NODE
  }

  public static final String HEADING =
      "%-34s %-4s %10s %11s %11s %11s %11s"
          .formatted("call", "via", "size", "first ms", "median ms", "max ms", "CPU ms");

  public String toRow() {
    return String.format(
        Locale.ROOT,
        "%-34s %-4s %,10d %,11.1f %,11.1f %,11.1f %11s",
        call,
        via,
        size,
        firstMillis,
        medianMillis,
        maxMillis,
        cpuMillis == null ? "" : String.format(Locale.ROOT, "%,.0f", cpuMillis));
  }
}
