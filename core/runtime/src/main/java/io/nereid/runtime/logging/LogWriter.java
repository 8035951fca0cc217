package io.nereid.runtime.logging;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * Writes log lines, on its own thread once that is started, so that a full pipe never blocks an
 * event loop. Lines beyond a bounded queue are dropped and counted. Thread-safe.
 */
public final class LogWriter {
  public static final LogWriter STANDARD_ERROR = new LogWriter(line -> System.err.println(line));

  static final int MAX_QUEUED_CHARS = 4 << 20;

  private final Consumer<String> sink;

  /** The line that is being written stays at the head. */
  private final Deque<String> lines = new ArrayDeque<>();

  private volatile boolean hasThread;
  private long queuedChars;
  private long droppedCount;
  private long progressNanos;

  LogWriter(Consumer<String> sink) {
    this.sink = sink;
  }

  /** A process that calls this must call {@link #flush} before it exits. */
  public synchronized void startThread() {
    if (!hasThread) {
      hasThread = true;
      Thread.ofPlatform().daemon().name("log-writer").start(this::writeQueuedLines);
    }
  }

  void write(String line) {
    if (hasThread) {
      enqueueLine(line);
    } else {
      sink.accept(line);
    }
  }

  /** Waits until the queue is empty, for {@code timeout} at most. */
  public synchronized void flush(Duration timeout) {
    long deadline = System.nanoTime() + timeout.toNanos();
    try {
      while (!lines.isEmpty() && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Describes the backlog, if no line of it has been written for {@code limit}. */
  public synchronized @Nullable String findStall(Duration limit) {
    Duration stall = Duration.ofNanos(System.nanoTime() - progressNanos);
    return lines.isEmpty() || stall.compareTo(limit) < 0
        ? null
        : "standard error has accepted no line for %d s; %d lines wait, and %d were dropped"
            .formatted(stall.toSeconds(), lines.size(), droppedCount);
  }

  private synchronized void enqueueLine(String line) {
    if (lines.isEmpty()) {
      progressNanos = System.nanoTime();
    } else if (queuedChars + line.length() > MAX_QUEUED_CHARS) {
      droppedCount++;
      return;
    }
    lines.add(line);
    queuedChars += line.length();
    notifyAll();
  }

  private void writeQueuedLines() {
    try {
      while (true) {
        sink.accept(waitForLine());
        removeLine();
      }
    } catch (InterruptedException e) {
      hasThread = false;
    }
  }

  private synchronized String waitForLine() throws InterruptedException {
    while (lines.isEmpty()) {
      wait();
    }
    return lines.element();
  }

  private synchronized void removeLine() {
    queuedChars -= lines.remove().length();
    progressNanos = System.nanoTime();
    if (lines.isEmpty() && droppedCount > 0) {
      new JsonLogger(LogWriter.class.getName(), Level.WARN, this::enqueueLine)
          .warn("Dropped {} log lines while standard error was blocked", droppedCount);
      droppedCount = 0;
    }
    notifyAll();
  }
}
