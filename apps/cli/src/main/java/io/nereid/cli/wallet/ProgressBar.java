package io.nereid.cli.wallet;

import java.io.PrintWriter;

/** Redraws one line at a terminal, and otherwise prints a line for each tenth of the work. */
final class ProgressBar {
  private static final int WIDTH = 30;

  private final PrintWriter out;
  private final String label;
  private final long total;
  private final boolean interactive = Terminal.findConsole().isPresent();
  private long printedStep;

  ProgressBar(PrintWriter out, String label, long total) {
    this.out = out;
    this.label = label;
    this.total = total;
  }

  void update(long finished) {
    long step = finished * (interactive ? 200 : 10) / total;
    if (step > printedStep) {
      printedStep = step;
      int filled = (int) (finished * WIDTH / total);
      String line =
          "%s [%s%s] %d/%d"
              .formatted(label, "#".repeat(filled), "-".repeat(WIDTH - filled), finished, total);
      out.print(interactive ? "\r" + line : line + "\n");
      out.flush();
    }
  }

  void finish() {
    if (interactive) {
      out.println();
      out.flush();
    }
  }
}
