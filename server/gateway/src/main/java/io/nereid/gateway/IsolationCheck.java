package io.nereid.gateway;

import io.nereid.peer.api.LedgerOperations;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Detects that this gateway hears no leader although another gateway might. If the ledger shows
 * that every zone is down, the check passes: a load balancer must keep the gateways, since exits
 * need them. Owned by the core loop.
 */
final class IsolationCheck implements Reply<Bytes> {

  private final EventLoop loop;
  private final Backends backends;
  private long leaderNanos;
  private long ledgerNanos;

  /** The first ledger height that was read after the last leader fell silent. */
  private long silentSinceHeight = Long.MAX_VALUE;

  private boolean isAnyZoneRunning;

  IsolationCheck(EventLoop loop, Backends backends) {
    this.loop = loop;
    this.backends = backends;
    reset();
    loop.scheduleRepeating(GatewayLimits.ISOLATION_CHECK_PERIOD, this::onTick);
  }

  @Nullable String findFailure() {
    long now = loop.nanoTime();
    if (now - leaderNanos <= GatewayLimits.MAX_ISOLATION_TIME.toNanos()) {
      return null;
    } else if (now - ledgerNanos > GatewayLimits.MAX_ISOLATION_TIME.toNanos()) {
      return "this gateway hears neither a zone's leader nor the ledger";
    }
    return isAnyZoneRunning ? "this gateway hears no leader, although a zone is running" : null;
  }

  @Override
  public void succeed(Bytes result) {
    LedgerHead head;
    try {
      head = LedgerOperations.READ_HEAD.decodeResult(result);
    } catch (MalformedException _) {
      // A head that this release cannot read counts as silence.
      return;
    }
    ledgerNanos = loop.nanoTime();
    silentSinceHeight = Math.min(silentSinceHeight, head.getHeight());
    long minHeight =
        Math.max(silentSinceHeight, head.getHeight() - GatewayLimits.MAX_BOOKS_AGE_BLOCKS);
    isAnyZoneRunning =
        head.summary().zones().stream().anyMatch(zone -> zone.booksLedgerHeight() > minHeight);
  }

  @Override
  public void fail(ApiError error) {}

  private void onTick() {
    if (backends.listZones().stream().anyMatch(zone -> zone.replicas().hasLeader())) {
      reset();
    } else {
      backends.getLedgerHead().call(LedgerOperations.READ_HEAD, Bytes.EMPTY, this);
    }
  }

  private void reset() {
    leaderNanos = loop.nanoTime();
    ledgerNanos = leaderNanos;
    silentSinceHeight = Long.MAX_VALUE;
    isAnyZoneRunning = false;
  }
}
