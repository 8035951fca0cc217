package io.nereid.testkit.load;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Draws a run's progress: as a bar that is redrawn on a terminal, and as lines elsewhere. */
public final class ProgressPrinter {
  private static final int BAR_WIDTH = 30;

  private final PrintWriter out;
  private final boolean terminal;
  private LoadObserver.@Nullable Phase currentPhase;
  private long phaseStartTime;
  private long lastPrintTime;
  private boolean phaseComplete;

  public ProgressPrinter(PrintWriter out, boolean terminal) {
    this.out = out;
    this.terminal = terminal;
  }

  public synchronized void printLine(String text) {
    out.println((terminal ? "\r\033[K" : "") + text);
    out.flush();
  }

  public synchronized void printProgress(LoadObserver.Phase phase, long completed, long total) {
    long now = System.nanoTime();
    if (phase != currentPhase) {
      currentPhase = phase;
      phaseStartTime = now;
      lastPrintTime = now;
      phaseComplete = false;
    }
    long interval = Duration.ofMillis(terminal ? 100 : 10_000).toNanos();
    if (phaseComplete || (completed < total && now - lastPrintTime < interval)) {
      return;
    }
    lastPrintTime = now;
    phaseComplete = completed >= total;
    double share = phaseComplete ? 1 : (double) completed / total;
    String text =
        String.format(
            Locale.ROOT,
            "%-17s [%-" + BAR_WIDTH + "s] %3d%% %6.1f s",
            phase.name().toLowerCase(Locale.ROOT).replace('_', ' '),
            "#".repeat((int) (share * BAR_WIDTH)),
            (int) (share * 100),
            (now - phaseStartTime) / 1e9);
    if (terminal && !phaseComplete) {
      out.print("\r" + text);
      out.flush();
    } else {
      printLine(text);
    }
  }
}
