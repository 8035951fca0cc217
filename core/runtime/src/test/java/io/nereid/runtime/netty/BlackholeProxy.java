package io.nereid.runtime.netty;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;

/** A TCP proxy that can silently and permanently discard the traffic of its connections. */
final class BlackholeProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = Collections.synchronizedList(new ArrayList<>());
  private final Set<Socket> silenced = ConcurrentHashMap.newKeySet();
  private volatile boolean isPartitioned;
  private volatile int maxPacketBytes = Integer.MAX_VALUE;

  BlackholeProxy(int targetPort) throws IOException {
    runUntilClosed(
        () -> {
          while (true) {
            Socket client = listener.accept();
            Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            sockets.addAll(List.of(client, server));
            runUntilClosed(() -> forward(client, server));
            runUntilClosed(() -> forward(server, client));
          }
        });
  }

  int getPort() {
    return listener.getLocalPort();
  }

  int getConnectionCount() {
    return sockets.size() / 2;
  }

  /** A connection that loses bytes during the partition stays silent after it. */
  void setPartitioned(boolean partitioned) {
    isPartitioned = partitioned;
  }

  /** Silences the present connections, as a firewall does that has forgotten their flows. */
  void forgetConnections() {
    silenced.addAll(List.copyOf(sockets));
  }

  /** A longer write to the target is lost, and so is all that follows in its direction. */
  void setMaxPacketBytes(int byteCount) {
    maxPacketBytes = byteCount;
  }

  private Void forward(Socket source, Socket destination) throws IOException {
    byte[] buffer = new byte[8192];
    for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
      if (isPartitioned) {
        silenced.addAll(List.of(source, destination));
      } else if (count > maxPacketBytes && source.getLocalPort() == getPort()) {
        silenced.add(source);
      } else if (!silenced.contains(source)) {
        destination.getOutputStream().write(buffer, 0, count);
      }
    }
    return null;
  }

  private static void runUntilClosed(Callable<Void> task) {
    Thread.startVirtualThread(new FutureTask<>(task));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : List.copyOf(sockets)) {
      socket.close();
    }
  }
}
