package io.nereid.watchtower.acceptor;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;

/**
 * The acceptor's event loop, and the network that it owns. Outside simulation, history shares
 * neither.
 */
public record AcceptorEnvironment(EventLoop loop, Network network) {}
