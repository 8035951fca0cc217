package io.nereid.runtime;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.Network;

/** Everything outside a server's logic: real in a process, or simulated in a test. */
public record Environment(
    EventLoop loop, Network network, Disk disk, Router router, Metrics metrics) {}
