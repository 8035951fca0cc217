package io.nereid.watchtower.acceptor;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import java.util.concurrent.Executor;

/**
 * The acceptor's event loop, and the network that it owns. Outside simulation, history shares
 * neither.
 *
 * @param historyExecutor runs a task on history's loop, after any delay
 */
public record AcceptorEnvironment(EventLoop loop, Network network, Executor historyExecutor) {}
