package io.nereid.merchant.leader;

import io.nereid.client.ChannelViewer;
import io.nereid.client.ZoneSealedException;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Samples the channel's view, for the zone's clock. Thread-safe. */
final class ZoneMonitor {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private record Sample(ChannelView view, long nanoTime) {}

  private final ChannelViewer viewer;
  private volatile @Nullable Sample sample;
  private volatile boolean isStarted;

  ZoneMonitor(ChannelViewer viewer) {
    this.viewer = viewer;
  }

  void sampleView() throws InterruptedException {
    try {
      sample = new Sample(viewer.getView(), System.nanoTime());
    } catch (ApiException | ZoneSealedException _) {
      // The credit feed reports it.
    }
    isStarted = true;
    Thread.sleep(INTERVAL);
  }

  /** Returns true once the first read has succeeded or failed. */
  boolean isStarted() {
    return isStarted;
  }

  @Nullable ChannelView findLatestView() {
    Sample latest = sample;
    return latest == null ? null : latest.view;
  }

  /** Returns a time that no later block is before. */
  long getMinBlockTime() {
    ChannelView view = findLatestView();
    return view == null ? 0 : view.computeMinBlockTime();
  }

  /** Returns 0 until the zone has answered. */
  long estimateTime() {
    Sample latest = sample;
    return latest == null
        ? 0
        : latest.view.zoneTime()
            + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - latest.nanoTime);
  }
}
