package io.nereid.watchtower.api;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.api.WatchtowerStatus.State;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Environment;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.watchtower.duty.Duties;
import io.nereid.watchtower.history.read.ArchiveStatus;
import io.nereid.watchtower.history.read.ZoneArchive;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routes that describe a watchtower. They need no authorization. */
final class StatusRoutes {
  private final Environment env;
  private final LedgerClient ledger;
  private final List<ZoneArchive> archives;
  private final Duties duties;

  StatusRoutes(Environment env, LedgerClient ledger, List<ZoneArchive> archives, Duties duties) {
    this.env = env;
    this.ledger = ledger;
    this.archives = archives;
    this.duties = duties;
  }

  void addRoutes() {
    Router router = env.router();
    router.addRoute(
        "GET", "/v1/status", (exchange, _) -> Responses.sendJson(exchange, getStatus()));
    router.addRoute(
        "GET", "/v1/ready", (exchange, _) -> Responses.sendJson(exchange, getStatusIfReady()));
  }

  private WatchtowerStatus getStatusIfReady() {
    WatchtowerStatus status = getStatus();
    if (duties.getFollowedHeight() == 0) {
      throw new ApiException(ErrorCode.UNAVAILABLE, status.node() + " has not read the ledger yet");
    }
    for (WatchtowerStatus.Zone zone : status.zones()) {
      if (zone.state() == State.RECOVERING || zone.state() == State.LEDGER_STALE) {
        throw new ApiException(
            ErrorCode.UNAVAILABLE,
            "zone " + zone.zone() + " is in state " + zone.state() + " on " + status.node());
      }
    }
    return status;
  }

  private WatchtowerStatus getStatus() {
    LedgerHead head = ledger.getHead();
    List<WatchtowerStatus.Zone> zones =
        archives.stream().map(archive -> describeZone(archive.getStatus(), head)).toList();
    return new WatchtowerStatus(
        env.network().getLocalNode().toString(),
        duties.getFollowedHeight() == 0
            || zones.stream().anyMatch(zone -> zone.state() == State.RECOVERING),
        head == null ? 0 : head.getHeight(),
        zones);
  }

  private static WatchtowerStatus.Zone describeZone(
      ArchiveStatus status, @Nullable LedgerHead head) {
    return new WatchtowerStatus.Zone(
        status.zone(),
        head == null || head.hasZone(status.zone()) ? getState(status) : State.UNREGISTERED,
        status.generation(),
        status.stored().height(),
        status.stored().hash(),
        status.actionableHeight(),
        status.incarnations());
  }

  private static State getState(ArchiveStatus status) {
    if (status.sealed()) {
      return State.SEALED;
    } else if (status.recovering()) {
      return State.RECOVERING;
    } else if (status.retired()) {
      return State.RETIRED;
    }
    return status.ledgerFresh() ? State.ACCEPTING : State.LEDGER_STALE;
  }
}
