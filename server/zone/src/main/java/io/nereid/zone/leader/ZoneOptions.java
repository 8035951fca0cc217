package io.nereid.zone.leader;

import io.nereid.protocol.core.Ranges;
import io.nereid.replication.SnapshotPolicy;
import io.nereid.zone.state.ExecutionRules;

/**
 * How often a replica saves its state, and how large that state may grow.
 *
 * @param snapshots when it writes a snapshot and truncates its log
 * @param entriesPerUpload a leader uploads a snapshot to its watchtowers after this many block
 *     entries, which bounds the replay of a rebuild
 * @param maxChannels from this channel count on, a payment opens another only from a rationed
 *     reserve
 * @param maxGrants the grants that the channels share, beyond two each
 * @param maxRules the newest rules that it offers to its peers. Older ones stand for an earlier
 *     release in the simulation
 */
public record ZoneOptions(
    SnapshotPolicy snapshots,
    long entriesPerUpload,
    int maxChannels,
    int maxGrants,
    ExecutionRules maxRules) {
  public static final int DEFAULT_MAX_GRANTS = 500_000;

  public static final ZoneOptions DEFAULT =
      new ZoneOptions(SnapshotPolicy.DEFAULT, 2_000_000, 1_000_000);

  /** A channel takes up to 370 bytes, and 950 while snapshots share or replace its row. */
  private static final long HEAP_BYTES_PER_CHANNEL = 1_024;

  /** A grant takes about 330 bytes, and a channel's policy less. */
  private static final long HEAP_BYTES_PER_GRANT = 330;

  public ZoneOptions {
    Ranges.requirePositive("entries_per_upload", entriesPerUpload);
    Ranges.require("max_channels", maxChannels, 1, 100_000_000);
    Ranges.require("max_grants", maxGrants, 0, 100_000_000);
  }

  public ZoneOptions(
      SnapshotPolicy snapshots, long entriesPerUpload, int maxChannels, ExecutionRules maxRules) {
    this(snapshots, entriesPerUpload, maxChannels, DEFAULT_MAX_GRANTS, maxRules);
  }

  public ZoneOptions(SnapshotPolicy snapshots, long entriesPerUpload, int maxChannels) {
    this(snapshots, entriesPerUpload, maxChannels, ExecutionRules.LATEST);
  }

  public ZoneOptions withMaxGrants(int count) {
    return new ZoneOptions(snapshots, entriesPerUpload, maxChannels, count, maxRules);
  }

  public ZoneOptions withMaxRules(ExecutionRules rules) {
    return new ZoneOptions(snapshots, entriesPerUpload, maxChannels, maxGrants, rules);
  }

  /** Returns the smallest heap limit that is safe with {@code maxChannels}. */
  public long computeRequiredHeapBytes() {
    return getChannelCeiling() * HEAP_BYTES_PER_CHANNEL;
  }

  /** Returns the further heap for {@code maxGrants}, and two grants of every channel. */
  public long computeGrantHeapBytes() {
    return (2L * getChannelCeiling() + maxGrants) * HEAP_BYTES_PER_GRANT;
  }

  /** Bounds the channels that the transfers in flight from all peers open beyond the limit. */
  int getMaxOvershoot() {
    return maxChannels / 4;
  }

  /** Returns the channels beyond the overshoot that {@link ChannelReserve} rations. */
  int getReserveSize() {
    return maxChannels / 2 - getMaxOvershoot();
  }

  /** Returns the channel count from which no payment opens another. */
  int getChannelCeiling() {
    return maxChannels + getMaxOvershoot() + getReserveSize();
  }
}
