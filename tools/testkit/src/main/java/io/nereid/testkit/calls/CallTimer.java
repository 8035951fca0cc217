package io.nereid.testkit.calls;

import io.nereid.protocol.core.VerificationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Times calls one after another, and collects the results. */
final class CallTimer {
  private static final Path PROCESS_STATUS = Path.of("/proc/self/stat");
  private static final double MILLIS_PER_CLOCK_TICK = 10;

  private final Consumer<String> progress;
  private final List<Timing> timings = new ArrayList<>();

  CallTimer(Consumer<String> progress) {
    this.progress = progress;
  }

  List<Timing> listTimings() {
    return List.copyOf(timings);
  }

  /** Runs {@code operation} with each sample's index. It throws if the answer is wrong. */
  void timeCall(
      String call, Timing.Interface via, int size, int sampleCount, IntConsumer operation) {
    timeCall(
        call,
        via,
        size,
        sampleCount,
        operation,
        via == Timing.Interface.CLI ? CallTimer::readChildCpuMillis : Optional::empty);
  }

  /** {@code cpuMillis} reads the CPU clock of the process that does the work. */
  void timeCall(
      String call,
      Timing.Interface via,
      int size,
      int sampleCount,
      IntConsumer operation,
      Supplier<Optional<Double>> cpuMillis) {
    Optional<Double> initialCpu = cpuMillis.get();
    double[] millis = new double[sampleCount];
    for (int i = 0; i < sampleCount; i++) {
      long start = System.nanoTime();
      operation.accept(i);
      millis[i] = (System.nanoTime() - start) / 1e6;
    }
    Double cpu =
        initialCpu
            .flatMap(initial -> cpuMillis.get().map(total -> (total - initial) / sampleCount))
            .orElse(null);
    double first = millis[0];
    Arrays.sort(millis);
    Timing timing =
        new Timing(
            call,
            via,
            size,
            sampleCount,
            first,
            millis[sampleCount / 2],
            millis[sampleCount - 1],
            cpu);
    timings.add(timing);
    progress.accept(timing.toRow());
  }

  static void requireEqual(String name, long actual, long expected) {
    if (actual != expected) {
      throw new VerificationException(name + " is " + actual + ", expected " + expected);
    }
  }

  /** Returns the CPU time of this process's ended children, which only Linux reports. */
  private static Optional<Double> readChildCpuMillis() {
    if (!Files.exists(PROCESS_STATUS)) {
      return Optional.empty();
    }
    try {
      String status = Files.readString(PROCESS_STATUS);
      // After the command name, cutime and cstime have the indexes 13 and 14.
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      long ticks = Long.parseLong(fields[13]) + Long.parseLong(fields[14]);
      return Optional.of(ticks * MILLIS_PER_CLOCK_TICK);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
