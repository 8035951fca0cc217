package io.nereid.zone.api;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.Network;
import java.util.concurrent.Executor;

/**
 * The runtime of the loop that serves a group replica's clients and gateways.
 *
 * @param network carries the gateways' topics
 * @param router that of the replica's own port, and not the router of the replica's event loop
 * @param executor runs tasks on {@code loop}
 * @param replicaExecutor runs tasks on the replica's event loop
 */
public record ClientEnvironment(
    EventLoop loop, Network network, Router router, Executor executor, Executor replicaExecutor) {}
