package io.nereid.simulator;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic world of hosts, disks and a network in virtual time. One thread drives it, and
 * the same seed with the same calls replays the same run.
 */
public final class Simulation {
  private final long seed;
  private final SplittableRandom seedSource;
  private final SplittableRandom scenarioRandom;
  private final Scheduler scheduler = new Scheduler();
  private final SimulatedNetwork network;
  private final Map<String, Host> hostsByName = new LinkedHashMap<>();

  public Simulation(long seed) {
    this.seed = seed;
    this.seedSource = new SplittableRandom(seed);
    this.scenarioRandom = seedSource.split();
    this.network = new SimulatedNetwork(scheduler, seedSource.split());
  }

  /** Adds and starts a server. {@code factory} builds its logic now and at every restart. */
  public Host addNode(Topology.Node node, Consumer<Environment> factory) {
    Host host =
        addHost(node.name().toString(), node.name(), h -> factory.accept(h.getEnvironment()));
    network.register(node, host);
    host.start();
    return host;
  }

  /** Makes {@code groupReplica} the host of {@code node}, which is in another zone of its group. */
  public void addZoneNode(Topology.Node node, Host groupReplica) {
    network.register(node, groupReplica);
  }

  /**
   * Adds a stopped second host with the identity of {@code node}. It receives nothing until {@link
   * #addZoneNode} gives it the node's address.
   */
  public Host addSpareHost(NodeId node, Consumer<Environment> factory) {
    return addHost(node + "-spare", node, host -> factory.accept(host.getEnvironment()));
  }

  /** Adds and starts a host that has a loop, a disk and an HTTP client, but no {@link NodeId}. */
  public Host addClient(String name, Consumer<Host> factory) {
    Host host = addHost(name, null, factory);
    host.start();
    return host;
  }

  private Host addHost(String name, @Nullable NodeId nodeId, Consumer<Host> factory) {
    Host host = new Host(this, hostsByName.size(), name, nodeId, factory, seedSource.split());
    if (hostsByName.putIfAbsent(name, host) != null) {
      throw new IllegalArgumentException("the simulation already has a host named " + name);
    }
    return host;
  }

  public Host getHost(NodeId nodeId) {
    Host host = network.findHost(nodeId);
    return host != null ? host : getHost(nodeId.toString());
  }

  public Host getHost(String name) {
    Host host = hostsByName.get(name);
    if (host == null) {
      throw new IllegalArgumentException("the simulation has no host named " + name);
    }
    return host;
  }

  /** Returns the hosts in the order in which they were added. */
  public List<Host> listHosts() {
    return List.copyOf(hostsByName.values());
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the generator for a scenario's own choices. */
  public RandomGenerator getRandom() {
    return scenarioRandom;
  }

  public Duration getElapsedTime() {
    return Duration.ofNanos(scheduler.getNanos());
  }

  /** Returns a hash of every task's time and host, and of all bytes sent or written so far. */
  public long getTraceHash() {
    return scheduler.getTraceHash();
  }

  /** Schedules a step of the scenario, which no host's crash or pause affects. */
  public Cancellable schedule(Duration delay, Runnable task) {
    return scheduler.schedule(delay.toNanos(), task);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /**
   * Runs until {@code condition} holds, which is checked after every event.
   *
   * @throws SimulationFailure if it does not hold within {@code timeout}
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw createFailure("the condition did not hold within " + timeout, null);
    }
  }

  /** Like {@link #runUntil}, but returns false on a timeout. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = scheduler.getNanos() + timeout.toNanos();
    try {
      while (!condition.getAsBoolean()) {
        if (!scheduler.runNextEvent(deadlineNanos)) {
          return condition.getAsBoolean();
        }
      }
      return true;
    } catch (SimulationFailure e) {
      throw e;
    } catch (RuntimeException | AssertionError e) {
      throw createFailure("the scenario threw " + e, e);
    }
  }

  SimulationFailure createFailure(String description, @Nullable Throwable cause) {
    StringBuilder message = new StringBuilder();
    message.append("seed ").append(seed).append(" at ").append(getElapsedTime());
    message.append(": ").append(description);
    for (Host host : hostsByName.values()) {
      if (!host.isRunning() && !host.listIoFailures().isEmpty()) {
        message.append("\n  ").append(host).append(" is stopped; its last I/O failure: ");
        message.append(host.listIoFailures().getLast().getMessage());
      }
    }
    return new SimulationFailure(message.toString(), cause);
  }

  Scheduler getScheduler() {
    return scheduler;
  }
}
