package io.nereid.testkit.simulation;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Signature;
import io.nereid.simulator.Host;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Everything that the servers' disks have made durable. A search for a signature in it relies on no
 * acknowledgement and no storage format.
 */
final class SyncedWrites {
  static final int QUORUM = 2;

  private final Map<Host, List<Bytes>> writesByHost = new HashMap<>();

  SyncedWrites(List<Host> servers) {
    for (Host server : servers) {
      List<Bytes> writes = new ArrayList<>();
      writesByHost.put(server, writes);
      server.getDrive().addSyncObserver(writes::add);
    }
  }

  /** Returns how many of {@code group}, up to a quorum, have synced {@code signature}. */
  int countCopies(List<Host> group, Signature signature) {
    // The newest writes come first, on all disks in turn, so a disk without a copy costs little.
    Deque<Iterator<Bytes>> disks = new ArrayDeque<>();
    for (Host host : group) {
      disks.add(Objects.requireNonNull(writesByHost.get(host)).reversed().iterator());
    }
    int copyCount = 0;
    while (copyCount < QUORUM && !disks.isEmpty()) {
      Iterator<Bytes> writes = disks.remove();
      if (!writes.hasNext()) {
        continue;
      }
      if (containsBytes(writes.next().array(), signature.toBytes())) {
        copyCount++;
      } else {
        disks.add(writes);
      }
    }
    return copyCount;
  }

  private static boolean containsBytes(byte[] data, byte[] pattern) {
    for (int offset = 0; offset <= data.length - pattern.length; offset++) {
      if (data[offset] == pattern[0]
          && Arrays.equals(data, offset, offset + pattern.length, pattern, 0, pattern.length)) {
        return true;
      }
    }
    return false;
  }
}
