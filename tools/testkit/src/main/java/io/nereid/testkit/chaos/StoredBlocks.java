package io.nereid.testkit.chaos;

import io.nereid.cluster.LocalCluster;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.disk.LogCursor;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.block.BlockRecord;
import io.nereid.watchtower.history.log.HistoryStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the watchtowers' block logs for P2. They keep every block that a replica sent and they
 * accepted, also those that were never released.
 */
final class StoredBlocks {
  private StoredBlocks() {}

  /** Kills the cluster, since a log has one reader or writer. */
  static void recordBlocks(ChaosRun run) {
    LocalCluster cluster = run.getCluster();
    cluster.killAll();
    long blockCount = 0;
    for (NodeId node : cluster.listNodes()) {
      Path directory = cluster.getDataDirectory(node).resolve("state").resolve("blocks");
      if (node.role() == NodeId.Role.WATCHTOWER && Files.exists(directory)) {
        blockCount +=
            run.getClients()
                .call(
                    network ->
                        CompletableFuture.completedFuture(
                            recordLog(run, network.getLoop(), directory)));
      }
    }
    run.recordMeasurement("stored_blocks", blockCount);
  }

  private static long recordLog(ChaosRun run, EventLoop loop, Path directory) {
    long blockCount = 0;
    FileIdentity identity =
        HistoryStore.getLogIdentity(
            run.getCluster().getClientConfig().genesis().computeNetworkId());
    try (RecordLog log =
        RecordLog.openTolerant(
            loop, new LocalDisk(directory), identity, RecordLog.DEFAULT_SEGMENT_BYTES)) {
      LogCursor cursor = new LogCursor(log, 0);
      while (cursor.getPosition() < log.getEndPosition()) {
        byte[] record = cursor.readNext();
        // The log's other records have format versions above 127.
        if (record != null && record[0] > 0) {
          byte[] payload = BlockRecord.decodePayload(record, log::read);
          run.getChecker().recordSignedBlock(ReleaseTopics.BLOCKS.codec().decode(payload));
          blockCount++;
        }
      }
    }
    return blockCount;
  }
}
