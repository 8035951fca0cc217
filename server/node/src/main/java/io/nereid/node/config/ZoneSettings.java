package io.nereid.node.config;

import static java.util.Objects.requireNonNullElse;

import io.nereid.replication.SnapshotPolicy;
import io.nereid.zone.leader.ZoneOptions;
import org.jspecify.annotations.Nullable;

/** The {@link ZoneOptions} that a replica's {@code node.json} replaces. */
public record ZoneSettings(
    @Nullable SnapshotPolicy snapshots,
    @Nullable Long entriesPerUpload,
    @Nullable Integer maxChannels,
    @Nullable Integer maxGrants) {
  ZoneOptions toOptions() {
    ZoneOptions defaults = ZoneOptions.DEFAULT;
    return new ZoneOptions(
            requireNonNullElse(snapshots, defaults.snapshots()),
            requireNonNullElse(entriesPerUpload, defaults.entriesPerUpload()),
            requireNonNullElse(maxChannels, defaults.maxChannels()))
        .withMaxGrants(requireNonNullElse(maxGrants, defaults.maxGrants()));
  }
}
