package io.nereid.watchtower.audit;

import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.watchtower.duty.Duties;
import io.nereid.watchtower.store.ZoneArchive;
import io.nereid.watchtower.store.ZoneHead;
import io.nereid.watchtower.store.ZoneHistory;
import io.nereid.watchtower.store.endpoint.PublicReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** This watchtower's own knowledge of the zones that are assigned to it. */
public final class ReportSource {
  private final Map<Integer, PublicReader> readers = new HashMap<>();
  private final Duties duties;

  public ReportSource(List<PublicReader> readers, Duties duties) {
    readers.forEach(reader -> this.readers.put(reader.getArchive().getZone(), reader));
    this.duties = duties;
  }

  boolean hasZone(int zone) {
    return readers.containsKey(zone);
  }

  void readReport(int zone, long epoch, Consumer<ZoneReport> callback) {
    PublicReader reader = Objects.requireNonNull(readers.get(zone));
    ZoneArchive archive = reader.getArchive();
    ExitAttestation exits = duties.findAttestation(zone, epoch);
    ZoneHead head = archive.getHead();
    ZoneReport unknown = new ZoneReport(null, 0, exits);
    // A recovering archive's checkpoints are valid, but its head need not be the zone's latest.
    boolean recovering = archive.getStatus().awaitingBackfill();
    reader.<ZoneReport>readForAudit(
        history -> {
          CheckpointEvidence checkpoint = history.readCheckpoint(epoch);
          if (checkpoint != null) {
            return new ZoneReport(new ZonePosition.Checkpoint(checkpoint), 0, exits);
          } else if (recovering) {
            return unknown;
          } else if (head == null) {
            return new ZoneReport(new ZonePosition.NoBlock(), 0, exits);
          }
          ZonePosition position = new ZonePosition.LatestBlock(head.block(), head.books());
          return new ZoneReport(position, findClosedEpoch(history, head), exits);
        },
        report -> callback.accept(report == null ? unknown : report));
  }

  private static long findClosedEpoch(ZoneHistory history, ZoneHead head) {
    long epoch = head.block().header().epoch();
    CheckpointEvidence closing = history.readCheckpoint(epoch);
    return Math.max(0, (closing == null ? epoch : closing.checkpoint().nextEpoch()) - 1);
  }
}
