package io.nereid.cluster;

import io.nereid.node.ClusterException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds loopback TCP ports below the ephemeral range, which no outgoing connection can take.
 *
 * <p>A node's ports look free while it starts or is down. So this JVM binds the UDP ports of the
 * same numbers until it exits, as a lock that callers in every process observe.
 */
public final class FreePorts {
  private static final int FIRST_PORT = 10_000;
  private static final int FIRST_EPHEMERAL_PORT = 16_384;
  private static final int MAX_ATTEMPTS = 200;

  /** An unreachable socket would be closed by the garbage collector. */
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private FreePorts() {}

  /** Returns the first of {@code count} consecutive free ports, which no other call gets. */
  public static synchronized int findRange(int count) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST_PORT, FIRST_EPHEMERAL_PORT - count);
      if (tryReserveRange(first, count)) {
        return first;
      }
    }
    throw new ClusterException(
        "found no range of " + count + " free ports below " + FIRST_EPHEMERAL_PORT);
  }

  private static boolean tryReserveRange(int first, int count) {
    List<DatagramSocket> sockets = new ArrayList<>();
    try {
      for (int port = first; port < first + count; port++) {
        // The lock comes first, since the TCP probe could make the port's owner fail to listen.
        sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
    } catch (IOException inUse) {
      sockets.forEach(DatagramSocket::close);
      return false;
    }
    RESERVATIONS.addAll(sockets);
    return true;
  }
}
