package io.nereid.watchtower.history;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.acceptor.Lease;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A watchtower's view of the ledger. It is fresh for half a challenge window after each request for
 * a head that the ledger answered. Owned by the event loop.
 */
final class LedgerLease {
  private final EventLoop loop;
  private final LedgerClient ledger;
  private final BiConsumer<LedgerHead, Lease> onHead;
  private final long leaseNanos;
  private final long renewalNanos;
  private @Nullable Cancellable request;
  private long requestNanos;
  private Lease lease = Lease.NONE;

  /** {@code onHead} receives the first fresh head, and every later head, with the current lease. */
  LedgerLease(
      EventLoop loop, LedgerClient ledger, Genesis genesis, BiConsumer<LedgerHead, Lease> onHead) {
    this.loop = loop;
    this.ledger = ledger;
    this.onHead = onHead;
    this.leaseNanos =
        TimeUnit.MILLISECONDS.toNanos(
            (long) genesis.blockIntervalMillis() * genesis.challengeWindow() / 2);
    this.renewalNanos =
        Math.min(
            leaseNanos / WatchtowerLimits.RENEWALS_PER_LEASE,
            WatchtowerLimits.MAX_LEASE_RENEWAL_PERIOD.toNanos());
    ledger.followHead(
        head -> {
          if (lease.isGranted()) {
            onHead.accept(head, lease);
          }
        });
  }

  void discard() {
    if (request != null) {
      request.cancel();
      request = null;
    }
    lease = Lease.NONE;
    tick();
  }

  void tick() {
    long nowNanos = loop.nanoTime();
    // The lease runs from the request, so a request that has waited long is worth little.
    if (request != null && nowNanos - requestNanos < leaseNanos / 2) {
      return;
    }
    if (request != null) {
      request.cancel();
    } else if (lease.isFresh(nowNanos + leaseNanos - renewalNanos)) {
      return;
    }
    requestNanos = nowNanos;
    request =
        ledger.fetchFreshHead(
            head -> {
              request = null;
              lease = new Lease(true, nowNanos + leaseNanos);
              onHead.accept(Objects.requireNonNullElse(ledger.getHead(), head), lease);
            });
  }
}
