package io.nereid.node.config;

import static java.util.Objects.requireNonNullElse;

import io.nereid.watchtower.history.log.StoreOptions;
import org.jspecify.annotations.Nullable;

/** The {@link StoreOptions} that a watchtower's {@code node.json} replaces. */
public record StoreSettings(
    @Nullable Integer flushRecords,
    @Nullable Long flushLogBytes,
    @Nullable Long cacheBytes,
    @Nullable Integer segmentBytes,
    @Nullable Integer localSegments,
    @Nullable Long localIndexBytes) {
  StoreOptions toOptions() {
    StoreOptions defaults = StoreOptions.DEFAULT;
    return new StoreOptions(
        requireNonNullElse(flushRecords, defaults.flushRecords()),
        requireNonNullElse(flushLogBytes, defaults.flushLogBytes()),
        requireNonNullElse(cacheBytes, defaults.cacheBytes()),
        requireNonNullElse(segmentBytes, defaults.segmentBytes()),
        requireNonNullElse(localSegments, defaults.localSegments()),
        requireNonNullElse(localIndexBytes, defaults.localIndexBytes()));
  }
}
