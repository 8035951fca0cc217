package io.nereid.cluster;

import io.nereid.node.ClusterException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One process of a local cluster, across its restarts. Thread-safe. */
final class NodeHandle {
  private static final Duration POLL_PERIOD = Duration.ofMillis(5);
  private static final int LOG_TAIL_LINES = 25;

  private ClusterManifest.Node entry;
  private @Nullable ProcessHandle process;
  private @Nullable Process child;
  private Duration earlierCpuTime = Duration.ZERO;
  private Duration currentCpuTime = Duration.ZERO;

  /** Adopts the process {@code entry.pid()} only if it runs this node, since pids are reused. */
  NodeHandle(ClusterManifest.Node entry) {
    this.entry = entry;
    this.process =
        ProcessHandle.of(entry.pid())
            .filter(
                handle ->
                    handle.info().commandLine().orElse("").endsWith(entry.command().getLast()))
            .orElse(null);
  }

  synchronized ClusterManifest.Node getEntry() {
    return entry;
  }

  synchronized boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** The process must have been started by this object, and must have ended. */
  synchronized int getExitCode() {
    return Objects.requireNonNull(child).onExit().join().exitValue();
  }

  synchronized Process start() {
    if (isRunning()) {
      throw new ClusterException(
          entry.getProcessName() + " is already running as process " + entry.pid());
    }
    try {
      Process started =
          new ProcessBuilder(entry.command())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(new File(entry.log())))
              .start();
      child = started;
      process = started.toHandle();
      entry = entry.withPid(started.pid());
      earlierCpuTime = earlierCpuTime.plus(currentCpuTime);
      currentCpuTime = Duration.ZERO;
      return started;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the CPU time of all runs. That of an ended run is as of its last sample. */
  synchronized Duration sampleCpuTime() {
    if (process != null) {
      currentCpuTime = process.info().totalCpuDuration().orElse(currentCpuTime);
    }
    return earlierCpuTime.plus(currentCpuTime);
  }

  /** Sends SIGKILL if {@code force} is set, else SIGTERM, and does not wait. */
  synchronized void terminate(boolean force) {
    sampleCpuTime();
    if (process != null) {
      var _ = force ? process.destroyForcibly() : process.destroy();
    }
  }

  /** Sends a signal such as {@code STOP}, for which Java has no call. */
  synchronized void sendSignal(String signal) {
    try {
      if (!isRunning()
          || new ProcessBuilder("sh", "-c", "kill -" + signal + " " + entry.pid())
                  .start()
                  .onExit()
                  .join()
                  .exitValue()
              != 0) {
        throw new ClusterException(
            "cannot send SIG" + signal + " to " + entry.getProcessName() + ": it is not running");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until the process has ended or {@code System.nanoTime()} reaches {@code deadline}. */
  void waitForExit(long deadline) {
    while (isRunning() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }

  String readLogTail() {
    try {
      List<String> lines =
          new String(Files.readAllBytes(Path.of(getEntry().log())), StandardCharsets.UTF_8)
              .lines()
              .toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
