package io.nereid.simulator;

import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.net.NodeId;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A simulated machine. Its drive and wall clock outlive the processes that run on it. */
public final class Host {
  public static final Duration DEFAULT_MAX_WORKER_DELAY = Duration.ofNanos(100_000);

  /** The wall-clock time at which every simulation starts, on a host without skew. */
  public static final long START_TIME_MILLIS = 1_800_000_000_000L;

  private final Simulation simulation;
  private final int index;
  private final String name;
  private final @Nullable NodeId nodeId;
  private final Consumer<Host> factory;
  private final SplittableRandom random;
  private final SimulatedDrive drive;
  private final List<UncheckedIOException> ioFailures = new ArrayList<>();
  private @Nullable SimulatedProcess process;
  private long clockSkewMillis;
  private @Nullable Long nanoTimeOrigin;
  private boolean isHeapAboveTarget;
  private Duration executorDelay = Duration.ZERO;
  private Duration maxWorkerDelay = DEFAULT_MAX_WORKER_DELAY;

  Host(
      Simulation simulation,
      int index,
      String name,
      @Nullable NodeId nodeId,
      Consumer<Host> factory,
      SplittableRandom random) {
    this.simulation = simulation;
    this.index = index;
    this.name = name;
    this.nodeId = nodeId;
    this.factory = factory;
    this.random = random;
    this.drive = new SimulatedDrive(name, simulation.getScheduler(), random.split());
  }

  public String getName() {
    return name;
  }

  public NodeId getNodeId() {
    if (nodeId == null) {
      throw new IllegalStateException(name + " is a client host and has no NodeId");
    }
    return nodeId;
  }

  /** Returns the environment of a server's current process. */
  public Environment getEnvironment() {
    SimulatedProcess current = getProcess();
    return new Environment(
        current, current.getEndpoint(), getDisk(), current.getRouter(), current.getMetrics());
  }

  public EventLoop getLoop() {
    return getProcess();
  }

  /**
   * Returns an executor of the current process that stands for the queue of a busy second thread.
   */
  public Executor createDelayedExecutor() {
    EventLoop loop = getLoop();
    return task -> loop.schedule(executorDelay, task);
  }

  /** Sets the delay of the next tasks of {@link #createDelayedExecutor}. */
  public void setExecutorDelay(Duration delay) {
    executorDelay = delay;
  }

  /** Sets the bound of the random delay before a worker's task, and of that before its callback. */
  public void setMaxWorkerDelay(Duration delay) {
    maxWorkerDelay = delay;
  }

  Duration getMaxWorkerDelay() {
    return maxWorkerDelay;
  }

  public HttpClient getHttpClient() {
    SimulatedProcess client = getProcess();
    return (baseUrl, request, timeout, listener) ->
        new HttpConnection(simulation.getNetwork(), client, baseUrl, request, listener)
            .open(timeout);
  }

  public SimulatedMetrics getMetrics() {
    return getProcess().getMetrics();
  }

  /** Returns the root directory, valid until the next crash. It works on a stopped host too. */
  public Disk getDisk() {
    return drive.openRoot();
  }

  /** Returns the controls for disk faults. */
  public SimulatedDrive getDrive() {
    return drive;
  }

  /** Returns true unless the host is stopped. A paused host is running. */
  public boolean isRunning() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Returns the exceptions that stopped this host's processes, oldest first. */
  public List<UncheckedIOException> listIoFailures() {
    return Collections.unmodifiableList(ioFailures);
  }

  /** Starts a new process and runs the factory in it, unless the host is running. */
  public void start() {
    if (process == null) {
      process = new SimulatedProcess(simulation, this, random.split());
      process.runTask(() -> factory.accept(this));
    }
  }

  /** Kills the process, if there is one, and starts another. */
  public void restart() {
    crash();
    start();
  }

  /** Kills the process. The page cache survives, and its connections are reset. */
  public void crash() {
    stopProcess(true);
  }

  /** Kills the process, and drops, keeps or tears what is unsynced. Peers get no reset. */
  public void losePower() {
    stopProcess(false);
    nanoTimeOrigin = null;
    drive.losePower();
  }

  private void stopProcess(boolean resetConnections) {
    SimulatedProcess stopped = process;
    if (stopped != null) {
      process = null;
      stopped.kill(resetConnections);
      if (resetConnections && nodeId != null) {
        simulation.getNetwork().closeConnections(this);
      }
      drive.invalidateHandles();
    }
  }

  /**
   * Runs {@code fault}, which must stop this host, in place of the disk change or sync that follows
   * the next {@code operationCount} ones. Any earlier stop cancels it.
   */
  public void injectDiskFault(int operationCount, Consumer<Host> fault) {
    drive.interruptAfter(operationCount, () -> fault.accept(this));
  }

  /** Makes the host's processes see a collector that lags, or one that keeps up. */
  public void setHeapAboveTarget(boolean isAbove) {
    isHeapAboveTarget = isAbove;
  }

  boolean isHeapAboveTarget() {
    return isHeapAboveTarget;
  }

  /** Suspends the process, if there is one. Its timers and input wait for {@link #resume}. */
  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Sets the offset of the wall clock from true time. Monotonic time is unaffected. */
  public void setClockSkew(Duration skew) {
    clockSkewMillis = skew.toMillis();
  }

  /** Moves the wall clock by {@code step}, which may be negative. */
  public void stepClock(Duration step) {
    clockSkewMillis += step.toMillis();
  }

  @Override
  public String toString() {
    return name;
  }

  long currentTimeMillis() {
    return START_TIME_MILLIS + simulation.getScheduler().getNanos() / 1_000_000 + clockSkewMillis;
  }

  /** A client's processes share the monotonic clock until a power loss, as they do on Linux. */
  long selectNanoTimeOrigin(long candidate) {
    if (nanoTimeOrigin == null || nodeId != null) {
      nanoTimeOrigin = candidate;
    }
    return nanoTimeOrigin;
  }

  void stopOnIoFailure(UncheckedIOException failure) {
    ioFailures.add(failure);
    crash();
  }

  int getIndex() {
    return index;
  }

  @Nullable SimulatedProcess findProcess() {
    return process;
  }

  private SimulatedProcess getProcess() {
    if (process == null) {
      throw new IllegalStateException(
          name + " is stopped", ioFailures.isEmpty() ? null : ioFailures.getLast());
    }
    return process;
  }
}
