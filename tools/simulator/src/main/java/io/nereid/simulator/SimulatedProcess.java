package io.nereid.simulator;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.MultiplexedNetwork;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a host, from a start to a crash: its event loop and all else that dies with it. */
final class SimulatedProcess implements EventLoop {
  private static final int WORKER_COUNT = 2;
  private static final int MAX_OPERATIONS_BEFORE_KILL = 8;

  /** A task that waits for its time, and then for the process to be resumed. */
  private final class Timer implements Cancellable {
    private final Cancellable event;
    private boolean cancelled;

    Timer(long delayNanos, Runnable task) {
      Runnable taskUnlessCancelled =
          () -> {
            if (!cancelled) {
              task.run();
            }
          };
      event = scheduler.schedule(delayNanos, () -> deliver(taskUnlessCancelled));
    }

    @Override
    public void cancel() {
      cancelled = true;
      event.cancel();
    }
  }

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final Host host;
  private final SplittableRandom timingRandom;
  private final SplittableRandom applicationRandom;
  private final long nanoTimeOrigin;
  private final Router router = new Router();
  private final SimulatedMetrics metrics = new SimulatedMetrics();
  private final Set<HttpConnection> connections = new LinkedHashSet<>();
  private final List<Runnable> pendingBlockingWork = new ArrayList<>();
  private final Deque<Runnable> backlog = new ArrayDeque<>();

  /** While blocking work runs, the drive's read time at its start. */
  private @Nullable Long priorReadNanos;

  private @Nullable MultiplexedNetwork endpoint;
  private boolean alive = true;
  private boolean paused;

  SimulatedProcess(Simulation simulation, Host host, SplittableRandom random) {
    this.simulation = simulation;
    this.scheduler = simulation.getScheduler();
    this.host = host;
    this.timingRandom = random;
    this.applicationRandom = random.split();
    this.nanoTimeOrigin = host.selectNanoTimeOrigin(random.nextLong(1L << 50));
  }

  @Override
  public long currentTimeMillis() {
    return host.currentTimeMillis();
  }

  @Override
  public long nanoTime() {
    return nanoTimeOrigin + scheduler.getNanos() + getElapsedReadNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return applicationRandom;
  }

  @Override
  public boolean isHeapAboveTarget() {
    return host.isHeapAboveTarget();
  }

  @Override
  public int getWorkerCount() {
    return WORKER_COUNT;
  }

  @Override
  public void execute(Runnable task) {
    scheduleNanos(0, task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return new Timer(TimeUnit.NANOSECONDS.convert(delay), task);
  }

  @Override
  public <T> void compute(Supplier<T> work, Consumer<T> callback) {
    long maxDelayNanos = host.getMaxWorkerDelay().toNanos();
    scheduleNanos(
        drawDelay(maxDelayNanos),
        () -> {
          T result = work.get();
          scheduleNanos(drawDelay(maxDelayNanos), () -> callback.accept(result));
        });
  }

  @Override
  public void runBlocking(Runnable work, Runnable callback) {
    long latencyNanos = host.getDrive().getLatency().toNanos();
    pendingBlockingWork.add(work);
    scheduleNanos(
        drawDelay(latencyNanos),
        () -> {
          pendingBlockingWork.remove(work);
          priorReadNanos = host.getDrive().getReadNanos();
          try {
            work.run();
            scheduleNanos(getElapsedReadNanos() + drawDelay(latencyNanos), callback);
          } finally {
            priorReadNanos = null;
          }
        });
  }

  /** Blocking work sees the time that its own reads have taken. */
  private long getElapsedReadNanos() {
    return priorReadNanos == null ? 0 : host.getDrive().getReadNanos() - priorReadNanos;
  }

  private long drawDelay(long maxNanos) {
    return 1 + timingRandom.nextLong(maxNanos + 1);
  }

  private void scheduleNanos(long delayNanos, Runnable task) {
    scheduler.schedule(delayNanos, () -> deliver(task));
  }

  /** Runs {@code task} now, or after the backlog of a pause, or never if the process has ended. */
  void deliver(Runnable task) {
    if (!alive) {
      return;
    }
    if (paused || !backlog.isEmpty()) {
      backlog.add(task);
    } else {
      runTask(task);
    }
  }

  void runTask(Runnable task) {
    scheduler.trace(host.getIndex());
    try {
      task.run();
    } catch (UncheckedIOException e) {
      if (alive) {
        host.stopOnIoFailure(e);
      }
    } catch (ProcessKilledError e) {
      if (alive) {
        throw simulation.createFailure(host + " used a disk handle of an earlier process", e);
      }
    } catch (SimulationFailure e) {
      throw e;
    } catch (RuntimeException | Error e) {
      throw simulation.createFailure(host + " threw " + e, e);
    }
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    scheduler.schedule(0, this::runBacklog);
  }

  private void runBacklog() {
    if (!paused && !backlog.isEmpty()) {
      scheduler.schedule(0, this::runBacklog);
      runTask(backlog.remove());
    }
  }

  void kill(boolean resetConnections) {
    alive = false;
    backlog.clear();
    // Blocking work is one event, so only this leaves a write without its sync on the disk.
    if (!pendingBlockingWork.isEmpty() && timingRandom.nextBoolean()) {
      host.getDrive().interruptAfter(timingRandom.nextInt(MAX_OPERATIONS_BEFORE_KILL), () -> {});
      runTask(pendingBlockingWork.get(timingRandom.nextInt(pendingBlockingWork.size())));
    }
    if (resetConnections) {
      List.copyOf(connections).forEach(connection -> connection.resetFrom(this));
    }
  }

  boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  Host getHost() {
    return host;
  }

  Router getRouter() {
    return router;
  }

  SimulatedMetrics getMetrics() {
    return metrics;
  }

  MultiplexedNetwork getEndpoint() {
    if (endpoint == null) {
      endpoint = simulation.getNetwork().createEndpoint(this, host.getNodeId());
    }
    return endpoint;
  }

  Set<HttpConnection> getConnections() {
    return connections;
  }
}
