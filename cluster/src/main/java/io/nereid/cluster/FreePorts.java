package io.nereid.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports below the ephemeral range, which no outgoing connection can take. */
public final class FreePorts {
  private static final int FIRST_PORT = 10_000;
  private static final int FIRST_EPHEMERAL_PORT = 16_384;
  private static final int MAX_ATTEMPTS = 200;

  private FreePorts() {}

  /**
   * Returns the first of {@code count} consecutive free ports. It is random, so callers rarely
   * race.
   */
  public static int findRange(int count) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST_PORT, FIRST_EPHEMERAL_PORT - count);
      if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new ClusterException(
        "found no range of " + count + " free ports below " + FIRST_EPHEMERAL_PORT);
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
