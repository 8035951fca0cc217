package io.nereid.runtime;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.Network;

/** Everything outside a server's logic: real in a process, or simulated in a test. */
public record Environment(
    EventLoop loop,
    Network network,
    Disk disk,
    Router router,
    Metrics metrics,
    RestartMemory restartMemory) {

  /** Creates an environment whose {@code restartMemory} retains nothing. */
  public Environment(EventLoop loop, Network network, Disk disk, Router router, Metrics metrics) {
    this(loop, network, disk, router, metrics, RestartMemory.NONE);
  }

  public Environment withDisk(Disk newDisk) {
    return new Environment(loop, network, newDisk, router, metrics, restartMemory);
  }
}
