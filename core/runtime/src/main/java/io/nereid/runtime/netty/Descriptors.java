package io.nereid.runtime.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Shares the process's file descriptors, so that no number of connections keeps a node from opening
 * its next log segment.
 *
 * @param limit the process's {@code RLIMIT_NOFILE}
 */
public record Descriptors(long limit) {
  private static final int MAX_PEER_HANDSHAKES = 1024;

  /** For files, established peer connections and peer handshakes. */
  private static final int MAX_RESERVED = 3072;

  public static Descriptors ofProcess() {
    return new Descriptors(getSystem().getMaxFileDescriptorCount());
  }

  /** Counts the open descriptors, which takes milliseconds when there are thousands. */
  public long countOpen() {
    try {
      return getSystem().getOpenFileDescriptorCount();
    } catch (InternalError noDescriptorForTheListing) {
      return limit;
    }
  }

  public int getMaxHttpConnections() {
    return Math.clamp(limit - Math.min(limit / 2, MAX_RESERVED), 1, Integer.MAX_VALUE);
  }

  int getMaxPeerHandshakes() {
    return Math.clamp(limit / 8, 1, MAX_PEER_HANDSHAKES);
  }

  private static UnixOperatingSystemMXBean getSystem() {
    return (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  }
}
