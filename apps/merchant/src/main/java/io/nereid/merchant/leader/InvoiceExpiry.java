package io.nereid.merchant.leader;

import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Invoices;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.Sql;
import io.nereid.merchant.store.StoredInvoice;
import io.nereid.protocol.api.ChannelView;
import java.time.Duration;
import java.util.List;

/**
 * Expires invoices by the zone's clock, and only once every credit up to that time is recorded. So
 * neither a backlog nor this machine's clock makes a timely payment late.
 */
record InvoiceExpiry(Lease lease, ZoneMonitor zone, Signal eventSignal) {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** Covers a block that has its time but is not released yet. */
  private static final long GRACE_MILLIS = 5_000;

  private static final int BATCH_SIZE = 500;

  void expireInvoices() throws InterruptedException {
    ChannelView view = zone.findLatestView();
    // Gives the recorder time to reach the view.
    Thread.sleep(INTERVAL);
    while (view != null
        && !Thread.currentThread().isInterrupted()
        && lease.callFenced(sql -> expireBatch(sql, view)) > 0) {
      eventSignal.notifyWaiter();
    }
  }

  private int expireBatch(Sql sql, ChannelView view) {
    Events events = new Events(sql);
    if (events.readCursors().creditCursor() < view.creditSequence()) {
      return 0;
    }
    List<StoredInvoice> expired =
        new Invoices(sql).expireInvoices(view.zoneTime() - GRACE_MILLIS, BATCH_SIZE);
    events.appendEvents(expired.stream().map(Event::ofExpiry).toList(), zone.getNetworkTime());
    return expired.size();
  }
}
