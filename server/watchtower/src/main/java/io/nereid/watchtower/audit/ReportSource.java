package io.nereid.watchtower.audit;

import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.audit.HeadAttestation;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.audit.ZoneStatement;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.duty.Duties;
import io.nereid.watchtower.history.endpoint.PublicReader;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** This watchtower's own knowledge of the zones that are assigned to it. */
public final class ReportSource {
  /** A zone that is less far behind may be about to close the epoch with a failing checkpoint. */
  private static final int MIN_MISSED_EPOCHS = 2;

  private final Map<Integer, PublicReader> readers = new HashMap<>();
  private final Map<Integer, RecentCheckpoints> recentCheckpoints = new HashMap<>();
  private final Duties duties;
  private final Hash networkId;
  private final SigningKey key;

  public ReportSource(List<PublicReader> readers, Duties duties, Hash networkId, SigningKey key) {
    for (PublicReader reader : readers) {
      RecentCheckpoints recent = new RecentCheckpoints();
      reader.getArchive().addBlockListener(recent::addBlock);
      recentCheckpoints.put(reader.getArchive().getZone(), recent);
      this.readers.put(reader.getArchive().getZone(), reader);
    }
    this.duties = duties;
    this.networkId = networkId;
    this.key = key;
  }

  boolean hasZone(int zone) {
    return readers.containsKey(zone);
  }

  /** Returns the highest ledger block that any of the zones has seen. */
  long getHighestEpoch() {
    return readers.values().stream()
        .map(reader -> reader.getArchive().getHead())
        .filter(Objects::nonNull)
        .mapToLong(head -> head.block().header().epoch())
        .max()
        .orElse(0);
  }

  ZoneStatement signAbsence(ZoneStatement statement, int zone, LedgerHead ledger) {
    return statement.signAbsence(key, zone, ledger);
  }

  /**
   * Passes on a report, with an attestation of its position if the zone is down. The epochs up to
   * {@code latestEpoch} count as missed too, so that the first epoch of an outage has a proof.
   */
  void readAttestedReport(
      int zone,
      long epoch,
      LongSupplier latestEpoch,
      BiConsumer<ZoneReport, @Nullable HeadAttestation> callback) {
    readCurrentReport(
        zone,
        epoch,
        report ->
            callback.accept(report, attestHead(zone, epoch, latestEpoch.getAsLong(), report)));
  }

  /**
   * A checkpoint never changes. A head says that no later block exists, so it is reported only from
   * a read that follows an update.
   */
  private void readCurrentReport(int zone, long epoch, Consumer<ZoneReport> callback) {
    readReport(
        zone,
        epoch,
        report -> {
          if (!hasHead(report)) {
            callback.accept(report);
            return;
          }
          Objects.requireNonNull(readers.get(zone))
              .awaitUpdate(
                  WatchtowerLimits.AUDIT_UPDATE_TIMEOUT,
                  isUpdated -> {
                    if (isUpdated) {
                      readReport(zone, epoch, callback);
                    } else {
                      callback.accept(new ZoneReport(null, report.closedEpoch(), report.exits()));
                    }
                  });
        });
  }

  private static boolean hasHead(ZoneReport report) {
    return report.position() instanceof ZonePosition.LatestBlock
        || report.position() instanceof ZonePosition.NoBlock;
  }

  private @Nullable HeadAttestation attestHead(
      int zone, long epoch, long latestEpoch, ZoneReport report) {
    return isDown(zone, Math.max(epoch, latestEpoch), report)
        ? HeadAttestation.sign(
            key,
            new HeadAttestation.Message(
                networkId, zone, epoch, Objects.requireNonNull(report.position()).getHeight()))
        : null;
  }

  private boolean isDown(int zone, long latestEpoch, ZoneReport report) {
    return hasHead(report)
        && latestEpoch - report.closedEpoch() >= MIN_MISSED_EPOCHS
        && Objects.requireNonNull(recentCheckpoints.get(zone)).isLastConsistent();
  }

  private void readReport(int zone, long epoch, Consumer<ZoneReport> callback) {
    PublicReader reader = Objects.requireNonNull(readers.get(zone));
    ZoneArchive archive = reader.getArchive();
    ExitAttestation exits = duties.findAttestation(zone, epoch);
    ZoneHead head = archive.getHead();
    ZoneReport unknown = new ZoneReport(null, 0, exits);
    // A recovering archive's checkpoints are valid, but its head need not be the zone's latest.
    boolean recovering = archive.getStatus().awaitingBackfill();
    Function<LongFunction<@Nullable CheckpointEvidence>, ZoneReport> createReport =
        checkpoints -> {
          CheckpointEvidence checkpoint = checkpoints.apply(epoch);
          if (checkpoint != null) {
            return new ZoneReport(new ZonePosition.Checkpoint(checkpoint), 0, exits);
          } else if (recovering) {
            return unknown;
          } else if (head == null) {
            return new ZoneReport(new ZonePosition.NoBlock(), 0, exits);
          }
          ZonePosition position = new ZonePosition.LatestBlock(head.block(), head.books());
          return new ZoneReport(position, findClosedEpoch(checkpoints, head), exits);
        };
    RecentCheckpoints recent = Objects.requireNonNull(recentCheckpoints.get(zone));
    if (head != null && recent.covers(Math.min(epoch, head.block().header().epoch()))) {
      callback.accept(createReport.apply(recent::findCheckpoint));
    } else {
      reader.<ZoneReport>readForAudit(
          history -> createReport.apply(history::readCheckpoint),
          report -> callback.accept(report == null ? unknown : report));
    }
  }

  private static long findClosedEpoch(
      LongFunction<@Nullable CheckpointEvidence> checkpoints, ZoneHead head) {
    long epoch = head.block().header().epoch();
    CheckpointEvidence closing = checkpoints.apply(epoch);
    return Math.max(0, (closing == null ? epoch : closing.checkpoint().nextEpoch()) - 1);
  }
}
