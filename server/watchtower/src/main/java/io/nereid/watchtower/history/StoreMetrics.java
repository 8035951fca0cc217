package io.nereid.watchtower.history;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.watchtower.history.endpoint.SealedRevocations;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.read.StoredArchive;
import java.util.Optional;

/**
 * Registers the metrics and health checks of the store. Those of the acceptor come from its
 * updates.
 */
final class StoreMetrics {
  private StoreMetrics() {}

  static void registerStore(StoreContext context) {
    Metrics metrics = context.environment().metrics();
    HistoryStore store = context.store();
    metrics.registerGauge(
        "nereid_watchtower_log_bytes",
        "Bytes ever appended to the block log.",
        store.getLog()::getEndPosition);
    metrics.registerGauge(
        "nereid_watchtower_index_runs",
        "Files of the history index.",
        store.getIndex()::getRunCount);
    metrics.registerGauge(
        "nereid_watchtower_outdated_index_runs",
        "Index files of an earlier release that await their rebuild.",
        store.getIndex()::countOutdatedRuns);
    String indexBytes = "nereid_watchtower_index_bytes";
    String indexHelp = "Size of the history index, by tier.";
    metrics.registerGauge(
        indexBytes, indexHelp, () -> store.getIndex().countBytes(false), "tier", "local");
    metrics.registerGauge(
        indexBytes, indexHelp, () -> store.getIndex().countBytes(true), "tier", "archive");
    metrics.registerCounter(
        "nereid_watchtower_cached_states_read_total",
        "States of pages that came from the state cache instead of the log.",
        context.states()::getHitCount);
    context.reads().registerMetrics(metrics);
  }

  static void registerZone(Metrics metrics, StoredArchive archive, SealedRevocations revocations) {
    String[] labels = {"zone", Integer.toString(archive.getZone())};
    metrics.registerGauge(
        "nereid_watchtower_synced_height",
        "The last block that is synced.",
        () -> archive.getState().synced().height(),
        labels);
    metrics.registerGauge(
        "nereid_watchtower_released_height",
        "The last block that is actionable.",
        archive::getReleasedHeight,
        labels);
    metrics.registerGauge(
        "nereid_watchtower_active",
        "1 if this watchtower counts toward the zone's quorum.",
        () -> archive.getState().standing() == ReleaseTopics.Standing.ACTIVE ? 1 : 0,
        labels);
    metrics.registerGauge(
        "nereid_watchtower_recovering",
        "1 until this process is known to hold every block that an earlier one acknowledged.",
        () -> archive.getStatus().recovering() ? 1 : 0,
        labels);
    metrics.registerCounter(
        "nereid_watchtower_rejected_blocks_total",
        "Blocks that were invalid, void or in conflict with a stored one.",
        () -> archive.getState().rejectedCount(),
        labels);
    metrics.registerCounter(
        "nereid_watchtower_repaired_blocks_total",
        "Blocks received from peer watchtowers or from the zone's journals.",
        () -> archive.getState().repairedCount(),
        labels);
    metrics.registerHealthCheck(
        HealthCheck.LAGGING,
        () ->
            Optional.ofNullable(archive.getState().lostBlocks())
                .orElseGet(revocations::describeIncompleteCopy),
        labels);
    metrics.registerHealthCheck(
        HealthCheck.DIVERGED, () -> archive.getState().contradiction(), labels);
  }
}
