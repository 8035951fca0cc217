package io.nereid.merchant.leader;

import io.nereid.client.ZoneSealedException;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ChannelView;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the zone's clock running, by which invoices expire and payments fail. It stops shortly
 * after the last block, and an idle zone signs none while the ledger is down.
 */
record BlockRequester(ZoneMarkers markers, ZoneMonitor zone) {
  private static final Logger LOG = LoggerFactory.getLogger(BlockRequester.class);

  /** Twice this is below the time by which a view may lead the last block. */
  private static final Duration INTERVAL = Duration.ofSeconds(4);

  void requestBlockIfIdle() throws InterruptedException {
    ChannelView earlier = zone.findLatestView();
    Thread.sleep(INTERVAL);
    ChannelView view = zone.findLatestView();
    if (earlier != null
        && view != null
        && view.blockHeight() == earlier.blockHeight()
        && !zone.isSealed()) {
      try {
        // A new marker is the one entry of a block that moves no money.
        markers.setMarker("block " + UUID.randomUUID());
      } catch (ApiException | ZoneSealedException e) {
        LOG.debug("The zone signs no block: {}", e.getMessage());
      }
    }
  }
}
