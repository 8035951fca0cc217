package io.nereid.testkit.simulation;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * P1: when the effect of a block leaves its zone, two watchtowers have synced that block and all
 * before it. It looks for the block's signature in what their disks made durable, and so relies on
 * no acknowledgement and no storage format.
 */
final class StoreThenRelease {
  private static final int QUORUM = 2;

  private final RunContext context;
  private final Map<Host, List<Bytes>> syncedWrites = new HashMap<>();
  private final Map<Hash, SignedHeader> sentHeaders = new HashMap<>();
  private final Set<Hash> releasedHashes = new HashSet<>();

  StoreThenRelease(RunContext context) {
    this.context = context;
    for (Host server : context.listServers()) {
      if (server.getNodeId().role() == NodeId.Role.WATCHTOWER) {
        List<Bytes> writes = new ArrayList<>();
        syncedWrites.put(server, writes);
        server.getDrive().addSyncObserver(writes::add);
      }
    }
  }

  /** Records a block on its way to the watchtowers. */
  void recordSent(SignedHeader signed) {
    sentHeaders.put(signed.header().computeHash(), signed);
  }

  void checkRelease(SignedHeader released, String route) {
    SignedHeader signed = released;
    while (signed != null && releasedHashes.add(signed.header().computeHash())) {
      BlockHeader header = signed.header();
      context.coverage().increment("zone.blocks_released");
      int copyCount = countCopies(signed);
      if (copyCount < QUORUM) {
        context.reportViolation(
            "P1",
            "StoreThenRelease",
            "block %d of zone %d was released by %s when %d watchtowers had synced it"
                .formatted(header.height(), header.zone(), route, copyCount));
      }
      signed = sentHeaders.get(header.priorHash());
    }
  }

  /** Counts up to a quorum. The newest writes come first, on all three disks in turn. */
  private int countCopies(SignedHeader signed) {
    List<Iterator<Bytes>> disks = new ArrayList<>();
    for (Host watchtower : context.cluster().listWatchtowers(signed.header().zone())) {
      disks.add(Objects.requireNonNull(syncedWrites.get(watchtower)).reversed().iterator());
    }
    int copyCount = 0;
    while (copyCount < QUORUM && !disks.isEmpty()) {
      Iterator<Bytes> writes = disks.removeFirst();
      if (!writes.hasNext()) {
        continue;
      }
      if (containsBytes(writes.next().array(), signed.signature().toBytes())) {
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
          && data[offset + 1] == pattern[1]
          && Arrays.equals(data, offset, offset + pattern.length, pattern, 0, pattern.length)) {
        return true;
      }
    }
    return false;
  }
}
