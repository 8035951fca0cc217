package io.nereid.testkit.chaos;

import io.nereid.cluster.ClusterOptions;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A TCP proxy for each pair of nodes. A blocked direction stalls without an error, like a route
 * that drops packets, and its delayed bytes arrive after the heal. Thread-safe.
 */
public final class PeerProxies implements ClusterOptions.PeerRouter, AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;

  private record Direction(NodeId source, NodeId destination) {}

  private final Set<Closeable> openSockets = ConcurrentHashMap.newKeySet();
  private final Set<Direction> blockedDirections = new HashSet<>();

  @Override
  public int getPeerPort(NodeId source, Topology.Node destination) {
    return forwardPort(0, source, destination);
  }

  /**
   * Forwards {@code port}, or any free one if it is 0, to {@code destination}; returns the port.
   */
  int forwardPort(int port, NodeId source, Topology.Node destination) {
    try {
      ServerSocket listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
      openSockets.add(listener);
      Thread.startVirtualThread(() -> acceptConnections(listener, source, destination));
      return listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stalls everything that {@code sources} send to {@code destinations}. */
  public synchronized void blockTraffic(List<NodeId> sources, List<NodeId> destinations) {
    for (NodeId source : sources) {
      destinations.forEach(
          destination -> blockedDirections.add(new Direction(source, destination)));
    }
  }

  /** Stalls both directions. */
  public void partitionNodes(List<NodeId> side, List<NodeId> otherSide) {
    blockTraffic(side, otherSide);
    blockTraffic(otherSide, side);
  }

  /** Ends {@link #partitionNodes} between these nodes only. */
  public synchronized void healTraffic(List<NodeId> side, List<NodeId> otherSide) {
    blockedDirections.removeIf(
        it ->
            (side.contains(it.source) && otherSide.contains(it.destination))
                || (otherSide.contains(it.source) && side.contains(it.destination)));
    notifyAll();
  }

  public synchronized void healAll() {
    blockedDirections.clear();
    notifyAll();
  }

  @Override
  public void close() {
    openSockets.forEach(this::closeSocket);
    healAll();
  }

  private void acceptConnections(ServerSocket listener, NodeId source, Topology.Node destination) {
    try {
      while (true) {
        Socket inbound = listener.accept();
        Thread.startVirtualThread(() -> connectPeer(inbound, source, destination));
      }
    } catch (IOException e) {
      closeSocket(listener);
    }
  }

  private void connectPeer(Socket inbound, NodeId source, Topology.Node destination) {
    Socket outbound = new Socket();
    openSockets.addAll(List.of(inbound, outbound));
    try {
      outbound.connect(new InetSocketAddress(destination.host(), destination.peerPort()));
    } catch (IOException e) {
      // The node is down. The dialling node sees a closed connection.
      List.of(inbound, outbound).forEach(this::closeSocket);
      return;
    }
    Thread.startVirtualThread(
        () -> forwardBytes(outbound, inbound, new Direction(destination.name(), source)));
    forwardBytes(inbound, outbound, new Direction(source, destination.name()));
  }

  private void forwardBytes(Socket from, Socket to, Direction direction) {
    try {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      OutputStream out = to.getOutputStream();
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
        waitUntilUnblocked(direction);
        out.write(buffer, 0, length);
      }
    } catch (IOException e) {
      closeSocket(from);
    }
    // A partition also hides that the connection has ended.
    waitUntilUnblocked(direction);
    List.of(from, to).forEach(this::closeSocket);
  }

  private synchronized void waitUntilUnblocked(Direction direction) {
    try {
      while (blockedDirections.contains(direction)) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void closeSocket(Closeable socket) {
    openSockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
